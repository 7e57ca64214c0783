"""A client whose operations return status names, so that a test reads as a list of answers."""

import functools
import threading
from concurrent.futures import ThreadPoolExecutor

import godwit
from godwit.proto.client_pb2 import Request

SUCCESS = "SUCCESS"
SHARED, EXCLUSIVE = False, True
ANSWER_TIMEOUT = 30.0
CONTENT = bytes(range(100))


def get_status(function, *arguments, **options):
    """Calls `function` and returns the name of its NTSTATUS."""
    try:
        function(*arguments, **options)
    except godwit.Error as error:
        return godwit.Status(error.status).name
    return SUCCESS


def return_status(method):
    return functools.wraps(method)(lambda *args, **options: get_status(method, *args, **options))


def run_concurrently(function, *argument_lists):
    """Returns `list(map(function, *argument_lists))`, starting all calls at the same time."""
    barrier = threading.Barrier(len(argument_lists[0]))

    def run_after_barrier(*arguments):
        barrier.wait()
        return function(*arguments)

    with ThreadPoolExecutor(barrier.parties) as executor:
        return list(executor.map(run_after_barrier, *argument_lists))


def add_share_alias(session, name, **access_lists):
    """Exports the directory of the share "data" a second time, as `name`."""
    data = next(share for share in session.administer("share_list").shares if share.name == "data")
    share = {"name": name, "path": data.path, "file_system_id": data.file_system_id, **access_lists}
    session.administer("share_set", create=True, **share)


class Actor:
    """Uses its most recently opened handle. Names are relative to `directory`."""

    def __init__(self, session, directory, exit_stack):
        self.session = session
        self.directory = directory
        self.handle = None
        self.pending_lock = None
        self._exit_stack = exit_stack

    def get_path(self, name):
        return f"{self.directory}/{name}" if name else self.directory

    @return_status
    def open(self, mode, name="file", disposition="open", share="data", **options):
        """`mode` is "ACCESS/SHARE_MODE"."""
        access, share_mode = mode.split("/")
        self.handle = self.session.open(
            share, self.get_path(name), access, share_mode, disposition, **options
        )
        self._exit_stack.callback(get_status, self.handle.close)

    @return_status
    def close(self):
        self.handle.close()

    @return_status
    def lock(self, exclusive, offset=0, length=10, timeout=0):
        self.handle.lock(offset, length, exclusive, timeout)

    @return_status
    def unlock(self, offset=0, length=10):
        self.handle.unlock(offset, length)

    def probe_lock(self, exclusive, offset=0, length=10):
        """Returns the status of a lock request, without keeping the lock."""
        status = self.lock(exclusive, offset, length)
        if status == SUCCESS:
            self.handle.unlock(offset, length)
        return status

    def queue_lock(self, exclusive, offset=0, length=10, timeout=None):
        """Sends a lock request and asserts that it has to wait."""
        self.pending_lock = self.handle.lock_async(offset, length, exclusive, timeout)
        assert self.pending_lock.wait_until_queued(ANSWER_TIMEOUT)

    @return_status
    def finish_lock(self):
        self.pending_lock.result(ANSWER_TIMEOUT)

    def is_waiting(self):
        try:
            get_status(self.pending_lock.result, timeout=0.05)
        except TimeoutError:
            return True
        return False

    @return_status
    def send_request(self, operation, **fields):
        """Bypasses the validation and the status translation of godwit.Handle."""
        self.session.call(Request(**{operation: {"handle_id": self.handle.id, **fields}}))

    def read(self, offset=0, length=10):
        return self.send_request("read", offset=offset, length=length)

    @return_status
    def write(self, offset=0, length=10):
        self.handle.write(offset, b"w" * length)

    @return_status
    def set_delete_pending(self, is_delete_pending=True):
        self.handle.set_info(is_delete_pending=is_delete_pending)

    @return_status
    def rename(self, new_name, replace=False):
        self.handle.rename(self.get_path(new_name), replace)

    @return_status
    def link(self, name, new_name, replace=False):
        self.session.link("data", self.get_path(name), self.get_path(new_name), replace)

    @return_status
    def delete(self, name="file"):
        self.session.delete("data", self.get_path(name))

    def create_file(self, name, content=b"", is_read_only=None):
        with self.session.open("data", self.get_path(name), "w", "", "open_if") as handle:
            handle.write(0, content)
            handle.set_info(is_read_only=is_read_only)

    def make_directory(self, name):
        self.session.mkdir("data", self.get_path(name))

    def read_file(self, name="file"):
        with self.session.open("data", self.get_path(name), "r", "rwd") as handle:
            return handle.read(0, 4096)

    def list_names(self, name=""):
        return sorted(self.session.listdir("data", self.get_path(name)))
