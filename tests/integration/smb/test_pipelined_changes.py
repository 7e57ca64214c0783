"""Overlapping changes that one handle sends without awaiting the answers land in order."""

import socket
import struct

import pytest

from name_helpers import write_file
from smb.raw_client import (EMPTY_BODY, UNLOCK, Command, Control, Status, encode_lock, encode_read,
                            encode_write)

ALLOCATION_CLASS = 19


def read_data(client, file_id):
    return client.execute_request(Command.READ, encode_read(file_id, 100)).body[16:]


def receive_statuses(client, count):
    return {client.receive_final_response().status for _ in range(count)}


def send_zeroing(client, file_id, offset, end_offset):
    client.send_request(Command.IOCTL, struct.pack(
        "<H2xI16sII12xII4xQQ", 57, Control.SET_ZERO_DATA, file_id, 120, 16, 0, 1, offset,
        end_offset))


def send_zero_allocation(client, file_id):
    client.send_request(Command.SET_INFO, struct.pack(
        "<HBBIH6x16s8x", 33, 1, ALLOCATION_CLASS, 8, 96, file_id))


@pytest.mark.parametrize("change", ["zeroing", "allocation"])
@pytest.mark.parametrize("suffix", ["", ":stream"])
def test_write_follows_an_earlier_change(start_slow_cluster, connect_leasing, suffix, change):
    cluster, storage = start_slow_cluster(1)
    client = connect_leasing(cluster)
    file_id = client.open_file(f"file{suffix}")
    assert client.write_data(file_id, 0, b"older") == Status.SUCCESS
    storage.set_delay(0.005)
    client.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    if change == "zeroing":
        send_zeroing(client, file_id, 0, 5)
    else:
        send_zero_allocation(client, file_id)
    client.send_request(Command.WRITE, encode_write(file_id, 0, b"newer"))
    assert receive_statuses(client, 2) == {Status.SUCCESS}
    assert read_data(client, file_id) == b"newer"


def test_writes_keep_their_order_after_a_replacement_of_one_link(
        fresh_cluster, connect, connect_leasing):
    session, client = connect(fresh_cluster, 1), connect_leasing(fresh_cluster, 0)
    for path in ("file", "new"):
        write_file(session, path, b"")
    session.link("data", "file", "archive")
    file_id = client.open_file("file")
    session.rename("data", "new", "file", replace=True)
    for _ in range(100):
        for index in range(8):
            client.send_request(Command.WRITE, encode_write(file_id, 0, b"%d" % index))
        assert receive_statuses(client, 8) == {Status.SUCCESS}
        assert read_data(client, file_id) == b"7"


def send_copy(client, file_id, resume_key, *chunks):
    """Each chunk is (source offset, target offset, length)."""
    data = resume_key + struct.pack("<I4x", len(chunks)) + b"".join(
        struct.pack("<QQI4x", *chunk) for chunk in chunks)
    client.send_request(Command.IOCTL, struct.pack(
        "<H2xI16sII12xII4x", 57, Control.COPY_CHUNKS_WRITE, file_id, 120, len(data), 12, 1) + data)


@pytest.mark.parametrize("change, expected_data", [
    ("write", b"newer"), ("zeroing", b"old\0\0"), ("allocation", b""), ("copy", b"oldol")])
@pytest.mark.parametrize("chunks", [[(0, 0, 5)], [(0, 0, 1), (1, 1, 1), (4, 4, 1), (2, 2, 2)]],
                         ids=["one_run", "three_runs"])
def test_change_and_close_follow_an_earlier_copy(
        start_slow_cluster, connect_leasing, chunks, change, expected_data):
    cluster, storage = start_slow_cluster(1)
    client = connect_leasing(cluster)
    source_id, file_id = client.open_file("source"), client.open_file("file")
    assert client.write_data(source_id, 0, b"older") == Status.SUCCESS
    resume_key = client.control_file(source_id, Control.REQUEST_RESUME_KEY)[1][:24]
    storage.set_delay(0.005)
    client.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    send_copy(client, file_id, resume_key, *chunks)
    if change == "write":
        client.send_request(Command.WRITE, encode_write(file_id, 0, b"newer"))
    elif change == "zeroing":
        send_zeroing(client, file_id, 3, 5)
    elif change == "allocation":
        send_zero_allocation(client, file_id)
    else:
        send_copy(client, file_id, resume_key, (0, 3, 2))
    client.send_request(Command.CLOSE, struct.pack("<H6x16s", 24, file_id))
    assert receive_statuses(client, 3) == {Status.SUCCESS}
    assert (storage.backing_directory / "data/file").read_bytes() == expected_data


def test_unlock_follows_an_earlier_copy(start_slow_cluster, connect_leasing):
    cluster, storage = start_slow_cluster(1)
    client = connect_leasing(cluster)
    source_id, file_id = client.open_file("source"), client.open_file("file")
    assert client.write_data(source_id, 0, b"older") == Status.SUCCESS
    resume_key = client.control_file(source_id, Control.REQUEST_RESUME_KEY)[1][:24]
    assert client.lock_range(file_id) == Status.SUCCESS
    storage.set_delay(0.05)
    client.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    send_copy(client, file_id, resume_key, (0, 0, 5))
    client.send_request(Command.LOCK, encode_lock(file_id, 0, 10, UNLOCK))
    while (response := client.receive_final_response()).body != EMPTY_BODY:  # The copy's.
        assert response.status == Status.SUCCESS
    assert response.status == Status.SUCCESS
    assert (storage.backing_directory / "data/file").read_bytes() == b"older"


@pytest.mark.parametrize("end", ["logoff", "tree_disconnect", "source_close", "source_write"])
def test_end_of_a_handle_follows_an_earlier_copy(start_slow_cluster, connect_leasing, end):
    cluster, storage = start_slow_cluster(1)
    client = connect_leasing(cluster)
    source_id, file_id = client.open_file("source"), client.open_file("file")
    assert client.write_data(source_id, 0, b"abcdef") == Status.SUCCESS
    resume_key = client.control_file(source_id, Control.REQUEST_RESUME_KEY)[1][:24]
    storage.set_delay(0.05)
    client.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    send_copy(client, file_id, resume_key, (3, 0, 3), (0, 3, 3))
    client.send_request(Command.WRITE, encode_write(file_id, 5, b"X"))  # It waits for the copy.
    client.send_request(*{
        "logoff": (Command.LOGOFF, EMPTY_BODY),
        "tree_disconnect": (Command.TREE_DISCONNECT, EMPTY_BODY),
        "source_close": (Command.CLOSE, struct.pack("<H6x16s", 24, source_id)),
        "source_write": (Command.WRITE, encode_write(source_id, 0, b"newer!"))}[end])
    assert receive_statuses(client, 3) == {Status.SUCCESS}
    assert (storage.backing_directory / "data/file").read_bytes() == b"defabX"
