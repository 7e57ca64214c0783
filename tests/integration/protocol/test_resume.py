"""The end and the resumption of sessions, on the wire."""

import time

import pytest

from godwit import Status
from local_cluster import wait_until
from protocol.raw_client import WAIT_FOREVER_MS

RANGES = [{"offset": 0, "length": 10}]


def test_orderly_close_releases_session_at_once(connect_raw, path, is_file_open):
    client = connect_raw().log_on()
    client.open_file(path)
    assert is_file_open()
    client.socket.close()
    wait_until(lambda: not is_file_open(), timeout=5)
    connect_raw().resume_session(client, expected=Status.USER_SESSION_DELETED)


def test_reset_keeps_session_for_ten_seconds(connect_raw, path, is_file_open):
    client = connect_raw().log_on()
    client.open_file(path)
    start_time = time.monotonic()
    client.reset_connection()
    wait_until(lambda: not is_file_open())
    assert 10 <= time.monotonic() - start_time < 15

    new_client = connect_raw().resume_session(client, expected=Status.USER_SESSION_DELETED)
    new_client.call(session_setup=new_client.get_credentials())


@pytest.mark.parametrize(("operation", "expected_lock_count"), [("lock", 3), ("unlock", 1)])
def test_l15_repeated_request_is_applied_once(connect_raw, path, operation, expected_lock_count):
    client = connect_raw().log_on()
    body = {"handle_id": client.open_file(path).open.handle_id, "ranges": RANGES}
    client.call(lock=body)
    acknowledged = client.call(lock=body)
    lost = client.call(**{operation: body})
    client.reset_connection()

    resumed = connect_raw().resume_session(client, acknowledged.sequence_number)
    resumed.send_request(id=lost.id, **{operation: body})
    assert resumed.receive_response() == lost
    for _ in range(expected_lock_count):
        resumed.call(unlock=body)
    resumed.call(Status.RANGE_NOT_LOCKED, unlock=body)


def test_repeated_read_runs_again(connect_raw, path):
    client = connect_raw().log_on()
    handle_id = client.open_file(path).open.handle_id
    written = client.call(write={"handle_id": handle_id}, data=b"text")
    read = {"handle_id": handle_id, "length": 4}
    read_id = client.call(read=read).id
    client.reset_connection()
    resumed = connect_raw().resume_session(client, written.sequence_number)
    assert resumed.call(id=read_id, read=read).data == b"text"


def test_waiter_keeps_its_position_across_resume(connect_raw, session, path):
    holder = session.open("data", path, "rw", "rw", "create")
    holder.lock(0, 10)
    client = connect_raw().log_on()
    opened = client.open_file(path)
    lock = {"handle_id": opened.open.handle_id, "ranges": RANGES, "timeout_ms": WAIT_FOREVER_MS}
    interim = client.call(Status.PENDING, lock=lock)
    later_waiter = session.open("data", path, "rw", "rw").lock_async(0, 10)
    assert later_waiter.wait_until_queued()
    client.reset_connection()

    resumed = connect_raw().resume_session(client, opened.sequence_number)
    resumed.send_request(id=interim.id, lock=lock)
    assert resumed.receive_response() == interim
    holder.unlock(0, 10)
    final = resumed.receive_response()
    assert (final.id, final.status) == (interim.id, Status.SUCCESS)
    assert not later_waiter.done()


def test_resume_takes_over_open_connection(connect_raw, path, is_file_open):
    client = connect_raw().log_on()
    opened = client.open_file(path)
    resumed = connect_raw().resume_session(client, opened.sequence_number)
    with pytest.raises(ConnectionError):
        client.receive_response()
    client.socket.close()
    resumed.call(flush={"handle_id": opened.open.handle_id})
    resumed.socket.close()
    wait_until(lambda: not is_file_open(), timeout=5)


def test_dropped_resume_attempt_keeps_session(connect_raw, path, is_file_open):
    client = connect_raw().log_on()
    opened = client.open_file(path)
    connect_raw().resume_session(client, opened.sequence_number).socket.close()
    time.sleep(0.5)
    assert is_file_open()
    connect_raw().resume_session(client, opened.sequence_number).call(logoff={})


def test_other_node_does_not_report_live_session_as_lost(connect_raw):
    client = connect_raw(0).log_on()
    connect_raw(1).resume_session(client, expected=Status.FILE_NOT_AVAILABLE)
    client.call(echo={})
