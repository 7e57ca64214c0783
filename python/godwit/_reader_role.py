"""The role of the one thread that polls a channel's socket."""

import contextlib
import os
import threading
import weakref
from os import EFD_NONBLOCK, eventfd, eventfd_read, eventfd_write  # type: ignore[attr-defined]


class ReaderRole:
    """Guarded by the lock of `state_change`, on which the other threads wait."""

    def __init__(self, state_change: threading.Condition) -> None:
        self.thread_id: int | None = None
        self.wakeup_descriptor = eventfd(0, EFD_NONBLOCK | os.O_CLOEXEC)  # The reader polls it too.
        self._state_change = state_change
        self._is_wakeup_pending = False
        weakref.finalize(self, os.close, self.wakeup_descriptor).atexit = False

    def release(self) -> bool:
        """Returns True if the calling thread was the reader. It can be repeated after an
        interruption."""
        if self.thread_id != threading.get_ident():
            return False
        self._state_change.notify_all()
        if self._is_wakeup_pending:
            with contextlib.suppress(BlockingIOError):
                eventfd_read(self.wakeup_descriptor)
            self._is_wakeup_pending = False
        self.thread_id = None
        return True

    def wake_all_threads(self) -> None:
        self._state_change.notify_all()
        if self.thread_id is not None:
            self._is_wakeup_pending = True
            eventfd_write(self.wakeup_descriptor, 1)
