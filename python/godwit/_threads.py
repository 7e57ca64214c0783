"""The library's background threads, which end before the interpreter does.

The interpreter terminates a daemon thread that wakes later. If that thread frees its OpenSSL state
while the exiting process runs OPENSSL_cleanup, the process crashes or hangs.
"""

import contextlib
import os
import select
import threading
import time
import weakref
from collections.abc import Callable
from os import eventfd, eventfd_write  # type: ignore[attr-defined]

# Nothing interrupts a TCP connect, which has a timeout of 2 s, or a name resolution.
_JOIN_TIMEOUT = 3.0


class _ExitEvent:
    def __init__(self) -> None:
        self.is_set = False
        self.descriptor = eventfd(0, os.O_CLOEXEC)
        weakref.finalize(self, os.close, self.descriptor).atexit = False


class _BackgroundThread(threading.Thread):
    def __init__(self, name: str, target: Callable[[], None]) -> None:
        super().__init__(target=target, name=name, daemon=True)
        # The threads of one process share a descriptor. After a fork, no other thread is listed.
        threads = _list_threads()
        self.exit_event: _ExitEvent = threads[0].exit_event if threads else _ExitEvent()

    def run(self) -> None:
        with contextlib.suppress(SystemExit):  # An application's excepthook would report it.
            super().run()


def _list_threads() -> list[_BackgroundThread]:
    return [thread for thread in threading.enumerate() if isinstance(thread, _BackgroundThread)]


def start_thread(name: str, target: Callable[[], None]) -> None:
    _BackgroundThread(name, target).start()


def exit_if_requested() -> None:
    """Ends a background thread after `request_exit`. Does nothing on any other thread."""
    thread = threading.current_thread()
    if isinstance(thread, _BackgroundThread) and thread.exit_event.is_set:
        raise SystemExit


def poll_descriptors(events: dict[int, int], timeout: float) -> bool:
    """Returns True if a descriptor has one of its `events`. `request_exit` ends a background thread
    that waits here."""
    poller = select.poll()
    for descriptor, mask in events.items():
        poller.register(descriptor, mask)
    if isinstance(thread := threading.current_thread(), _BackgroundThread):
        poller.register(thread.exit_event.descriptor, select.POLLIN)
    is_ready = bool(poller.poll(timeout * 1000))
    exit_if_requested()
    return is_ready


def request_exit() -> None:
    for event in {thread.exit_event for thread in _list_threads()}:
        event.is_set = True
        eventfd_write(event.descriptor, 1)


def join_threads() -> None:
    deadline = time.monotonic() + _JOIN_TIMEOUT
    while (threads := _list_threads()) and (timeout := deadline - time.monotonic()) > 0:
        request_exit()  # A thread can have started another.
        if threads[0].is_alive():
            threads[0].join(timeout)
