"""Share modes and locks between SMB clients and native clients on different nodes."""

import concurrent.futures
import struct

import godwit
import pytest

from local_cluster import LOCK_RELEASE_TIMEOUT, wait_until
from smb.raw_client import (
    EMPTY_BODY, EXCLUSIVE, UNLOCK, Command, Status, encode_lock, encode_read, encode_write
)


def hold_lock(client, path):
    file_id = client.open_file(path)
    assert client.lock_range(file_id) == Status.SUCCESS
    return file_id


def queue_lock(client, path):
    file_id = client.open_file(path)
    assert client.lock_range(file_id, flags=EXCLUSIVE) == Status.PENDING
    return file_id


def test_share_modes_apply_between_protocols_and_nodes(cluster, connect, connect_smb, path):
    first, second, native = connect_smb(cluster, 0), connect_smb(cluster, 1), connect(cluster, 2)
    file_id = first.open_file(path, "rw", "r")
    assert second.try_open(path, "w") == Status.SHARING_VIOLATION
    with pytest.raises(godwit.SharingViolation):
        native.open("data", path, "w", "rwd")
    assert first.close_file(file_id) == Status.SUCCESS
    with native.open("data", path, "w", ""):
        assert second.try_open(path, "r") == Status.SHARING_VIOLATION
    assert second.try_open(path, "w") == Status.SUCCESS
    native.delete("data", path)
    assert first.try_open(path, "r") == Status.DELETE_PENDING


def test_locks_are_mandatory_between_protocols_and_nodes(cluster, connect, connect_smb, path):
    hold_lock(connect_smb(cluster, 0), path)
    other = connect_smb(cluster, 1)
    file_id = other.open_file(path)
    handle = connect(cluster, 2).open("data", path, "rw", "rwd")
    with pytest.raises(godwit.LockNotGranted):
        handle.lock(9, 1)
    with pytest.raises(godwit.LockConflict):
        handle.write(9, b"x")
    handle.lock(10, 10)
    for offset in (9, 10):
        assert other.lock_range(file_id, offset, 1) == Status.LOCK_NOT_GRANTED
        assert other.write_data(file_id, offset, b"x") == Status.FILE_LOCK_CONFLICT
    assert other.write_data(file_id, 20, b"x") == Status.SUCCESS


def test_increments_under_a_blocking_lock_are_not_lost(cluster, connect_smb, path):
    clients = [connect_smb(cluster, index % 3) for index in range(6)]
    assert clients[0].write_data(clients[0].open_file(path), 0, bytes(4)) == Status.SUCCESS

    def increment_counter(client):
        file_id = client.open_file(path)
        for _ in range(100):
            if client.lock_range(file_id, flags=EXCLUSIVE) != Status.SUCCESS:
                assert client.receive_response().status == Status.SUCCESS
            read = client.execute_request(Command.READ, encode_read(file_id, 4))
            value = struct.pack("<I", struct.unpack("<I", read.body[16:])[0] + 1)
            assert client.write_data(file_id, 0, value) == Status.SUCCESS
            assert client.lock_range(file_id, flags=UNLOCK) == Status.SUCCESS

    with concurrent.futures.ThreadPoolExecutor(len(clients)) as executor:
        list(executor.map(increment_counter, clients))
    assert (cluster.share_directory / path).read_bytes() == struct.pack("<I", 600)


def test_waiters_beyond_the_request_limit_can_be_cancelled(cluster, connect_smb, path):
    hold_lock(connect_smb(cluster, 0), path)
    client = connect_smb(cluster, 1)
    body = encode_lock(client.open_file(path), 0, 10, EXCLUSIVE)
    interim_responses = [client.execute_request(Command.LOCK, body) for _ in range(300)]
    for interim in interim_responses:
        cancel = client.encode_request(Command.CANCEL, EMPTY_BODY, message_id=interim.message_id)
        client.send_frame(cancel)
        final = client.receive_response()
        assert (final.status, final.message_id) == (Status.CANCELLED, interim.message_id)


def test_disconnect_releases_the_locks(cluster, connect_smb, path):
    holder, waiter = connect_smb(cluster, 0), connect_smb(cluster, 1)
    hold_lock(holder, path)
    queue_lock(waiter, path)
    holder.close()
    assert waiter.receive_response().status == Status.SUCCESS


def test_logon_ends_the_previous_session_that_it_names(cluster, connect_smb, path):
    previous = connect_smb(cluster)
    file_id = hold_lock(previous, path)
    hold_lock(connect_smb(cluster, previous_session_id=previous.session_id), path)
    assert previous.write_data(file_id, 0, b"x") == Status.USER_SESSION_DELETED


@pytest.mark.parametrize("fault", ["kill_node", "pause_node"])
def test_node_fault_releases_its_locks_in_order_and_keeps_the_others(
    fresh_cluster, connect, connect_smb, fault
):
    holder, first, third = (connect_smb(fresh_cluster, node_id) for node_id in range(3))
    native = connect(fresh_cluster, 2)
    holder_id = hold_lock(holder, "file")
    holder.open_file("released", "rw", "")
    first.open_file("kept", "rw", "")
    first_id = queue_lock(first, "file")
    handle = native.open("data", "file", "rw", "rwd")
    second = handle.lock_async(0, 10)
    assert second.wait_until_queued(10)
    queue_lock(third, "file")

    getattr(fresh_cluster, fault)(0)
    if fault == "pause_node":
        holder.send_frame(holder.encode_request(Command.WRITE, encode_write(holder_id, 0, b"old")))
    first.socket.settimeout(LOCK_RELEASE_TIMEOUT)
    assert first.receive_response().status == Status.SUCCESS
    assert first.write_data(first_id, 0, b"new") == Status.SUCCESS
    if fault == "pause_node":
        fresh_cluster.resume_node(0)
    with pytest.raises(ConnectionError):
        holder.receive_response()
    assert (fresh_cluster.share_directory / "file").read_bytes() == b"new"

    assert third.try_open("released") == Status.SUCCESS
    assert third.try_open("kept") == Status.SHARING_VIOLATION
    assert not second.done()
    assert first.lock_range(first_id, flags=UNLOCK) == Status.SUCCESS
    wait_until(second.done)
    handle.unlock(0, 10)
    assert third.receive_response().status == Status.SUCCESS
