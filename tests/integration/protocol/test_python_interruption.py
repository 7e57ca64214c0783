"""KeyboardInterrupt at any line of a request's path leaves no request unanswered."""

import itertools
import linecache
import sys

import pytest

import godwit
from godwit.proto.client_pb2 import Request
from local_cluster import wait_until

MODULE_SUFFIXES = ("/_channel.py", "/_reader_role.py", "/_session_state.py", "/_call.py")


def run_interrupted(function, line_count):
    """Raises KeyboardInterrupt in `function` at the given line. Returns False if it has fewer."""
    remaining_counts = itertools.count(line_count, -1)

    def trace(frame, event, _):
        if not frame.f_code.co_filename.endswith(MODULE_SUFFIXES):
            return None
        # The interpreter handles no signal between the end of a block and its lock's release.
        line = linecache.getline(frame.f_code.co_filename, frame.f_lineno).strip()
        if event == "line" and not line.startswith("with ") and next(remaining_counts) == 0:
            raise KeyboardInterrupt
        return trace

    sys.settrace(trace)
    try:
        function()
    except KeyboardInterrupt:
        return True
    finally:
        sys.settrace(None)
    return False


def test_pending_request_gets_its_answer(session, path):
    handle = session.open("data", path, "rw", disposition="create")

    def lock_interrupted(line_count):
        pending = handle.lock_async(line_count, 1)
        is_interrupted = run_interrupted(pending.result, line_count)
        pending.result(timeout=30)
        handle.unlock(line_count, 1)  # It acknowledges all earlier responses.
        return is_interrupted

    # Once a second the monitor thread can dispatch the response first, which shortens the path.
    for line_count in itertools.count():
        if not any(lock_interrupted(line_count) for _ in range(3)):
            break
    assert line_count > 30


def test_interrupted_open_leaves_no_handle(session, path):
    session.open("data", path, disposition="create").close()
    handles = []

    def open_exclusively():
        try:
            session.open("data", path, share_mode="").close()
        except godwit.SharingViolation:
            return False
        return True

    request = {"tree_id": session.connect_tree("data"), "path": path, "access": 1}
    for line_count in itertools.count():
        if not run_interrupted(
            lambda: handles.append(session._channel.execute(Request(open=request))), line_count
        ):
            break
        wait_until(open_exclusively)
    assert line_count > 60 and len(handles) == 1


def test_timeout_error_of_a_signal_handler_reaches_the_program(session, path, monkeypatch):
    handle = session.open("data", path, "rw", disposition="create")
    handle.write(0, b"saved")

    def raise_timeout(*_):
        monkeypatch.undo()
        raise TimeoutError("the alarm has expired")

    monkeypatch.setattr(session._channel._connection, "send_frame", raise_timeout)
    with pytest.raises(TimeoutError, match="alarm"):
        handle.read(0, 5)
    assert handle.read(0, 5) == b"saved"
