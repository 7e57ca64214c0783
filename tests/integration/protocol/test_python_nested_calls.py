"""A finalizer or a signal handler can use a session at any line of another request's path."""

import itertools
import sys
import threading

import godwit
from local_cluster import wait_until
from protocol.test_python_interruption import MODULE_SUFFIXES


def run_with_nested_call(function, nested_function, line_count):
    """Calls `nested_function` at the given line of `function`. Returns False if it has fewer."""
    remaining_counts = itertools.count(line_count, -1)
    results = []

    def trace(frame, event, _):
        if not frame.f_code.co_filename.endswith(
                (*MODULE_SUFFIXES, "/_connection.py", "/_decoder.py")):
            return None
        if event == "line" and next(remaining_counts) == 0:
            nested_function()
        return trace

    def run_traced():
        sys.settrace(trace)
        results.append(function())

    thread = threading.Thread(target=run_traced, daemon=True)
    thread.start()
    thread.join(30)
    assert results, f"no result with a nested call at line_count={line_count}"
    return next(remaining_counts) < 0


def test_both_requests_are_executed_once(session, path):
    log = session.open("data", path, "ra", disposition="create")
    for line_count in itertools.count():
        other = session.open("data", f"{path}.other", "r", "", "open_if")
        if not run_with_nested_call(lambda: log.write(0, b"x"), other.close, line_count):
            break
    assert line_count > 60
    assert log.read(0, 10_000) == b"x" * (line_count + 1)


def test_nested_close_of_the_session_ends_the_request(cluster, connect, path):
    def read_file():
        try:
            handle.read(0, 1)
        except godwit.SessionLost:
            pass

    for line_count in itertools.count():
        session = connect(cluster)
        handle = session.open("data", path, "r", "", "open_if")
        if not run_with_nested_call(read_file, session.close, line_count):
            break


def test_reconnection_thread_does_not_wait_for_itself(session, path, is_file_open, monkeypatch):
    handles = [session.open("data", path, disposition="create")]
    errors = []
    attach = godwit._setup._attach

    def close_and_attach(*arguments):
        if handles:
            try:
                handles.pop().close()
            except godwit.Retry as error:
                errors.append(error)
        return attach(*arguments)

    monkeypatch.setattr(godwit._setup, "_attach", close_and_attach)
    with session._channel._mutex:
        session._channel._handle_connection_failure()
    wait_until(lambda: errors and not is_file_open())
