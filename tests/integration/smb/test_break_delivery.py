"""No change is acknowledged while a connected client may still cache the previous state."""

import struct
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from protocol.tcp_proxy import TcpProxy
from smb.leasing_client import LeasingClient
from smb.raw_client import (EMPTY_BODY, EXCLUSIVE, FAIL_IMMEDIATELY, UNLOCK, Command, Status,
                            encode_create, encode_lock, encode_write)
from smb.samba_programs import get_credentials, get_smb_address


@pytest.mark.parametrize("node_id", [0, 1])
@pytest.mark.parametrize("command", [Command.WRITE, Command.LOCK], ids=["write", "lock"])
def test_change_during_a_handle_break_follows_the_read_break(
        cluster, connect_leasing, path, node_id, command):
    holder, changer, deleter = (connect_leasing(cluster, index) for index in (0, node_id, 2))
    file_id = changer.open_file(path)
    assert holder.open_leased(path, "RH", access="r", share="rw").caching == "RH"
    deleter.send_open(path, "", access="d")
    handle_break = holder.receive_break()
    assert handle_break.retained == "R"

    changer.send_request(command, encode_write(file_id, 0, b"new") if command == Command.WRITE
                         else encode_lock(file_id, 0, 1, EXCLUSIVE | FAIL_IMMEDIATELY))
    assert changer.receive_response().status == Status.PENDING
    holder.acknowledge_break(handle_break)
    assert changer.receive_response().status == Status.SUCCESS
    assert [notification.retained for notification in holder.take_breaks()] == [""]


def start_handle_break(cluster, connect_leasing, path, holders):
    """Gives each holder a lease, and returns its handle and its unacknowledged break."""
    handles = [holder.open_leased(path, "RH", share="rw") for holder in holders]
    assert all(handle.caching == "RH" for handle in handles)
    connect_leasing(cluster, 2).send_open(path, "", access="d")
    return [(handle, holder.receive_break()) for holder, handle in zip(holders, handles)]


@pytest.mark.parametrize("node_id", [0, 1])
def test_holders_that_write_before_they_acknowledge_do_not_deadlock(
        cluster, connect_leasing, path, node_id):
    holders = connect_leasing(cluster, 0), connect_leasing(cluster, node_id)
    breaks = start_handle_break(cluster, connect_leasing, path, holders)
    for holder, (handle, _) in zip(holders, breaks):
        holder.send_request(Command.WRITE, encode_write(handle.file_id, 0, b"new"))
    for holder in holders:
        assert holder.receive_final_response().status == Status.SUCCESS
    for holder, (_, handle_break) in zip(holders, breaks):
        [read_break] = holder.take_breaks()
        assert (read_break.retained, read_break.needs_acknowledgement) == ("", True)
        # After a timeout, these would fail.
        holder.acknowledge_break(handle_break)
        holder.acknowledge_break(read_break)


def test_closed_session_releases_its_locks_despite_a_write_behind_a_break(
        cluster, connect_leasing, connect, path):
    writer = connect_leasing(cluster, 1)
    file_id = writer.open_file(path)
    assert writer.lock_range(writer.open_file(f"{path}.lock"), 0, 1) == Status.SUCCESS
    start_handle_break(cluster, connect_leasing, path, [connect_leasing(cluster, 0)])
    writer.send_request(Command.WRITE, encode_write(file_id, 0, b"new"))
    assert writer.receive_response().status == Status.PENDING
    writer.close()
    connect(cluster, 2).open("data", f"{path}.lock", "rw", "rwd").lock(0, 1, timeout=20)


def test_stop_moves_a_session_whose_write_is_behind_a_break(
        fresh_cluster, connect_leasing, connect):
    session = connect(fresh_cluster, 1)
    handle, locked_handle = (session.open("data", name, "rw", "rwd", "open_if")
                             for name in ("file", "locked"))
    locked_handle.lock(0, 1)
    start_handle_break(fresh_cluster, connect_leasing, "file", [connect_leasing(fresh_cluster, 0)])
    with ThreadPoolExecutor() as executor:
        write = executor.submit(handle.write, 0, b"new")
        time.sleep(0.3)
        fresh_cluster.terminate_node(1)
        assert write.result() == 3
    locked_handle.unlock(0, 1)


def test_stop_moves_a_session_whose_directory_rename_waits_for_a_break(
        fresh_cluster, connect_leasing, connect):
    session, holder = connect(fresh_cluster, 1), connect_leasing(fresh_cluster, 0)
    locked_handle = session.open("data", "locked", "rw", "rwd", "open_if")
    locked_handle.lock(0, 1)
    session.mkdir("data", "directory")
    document = holder.open_leased("directory/document", "RH", access="r")
    with ThreadPoolExecutor() as executor:
        rename = executor.submit(session.rename, "data", "directory", "renamed")
        holder.receive_break()
        fresh_cluster.terminate_node(1)
        holder.close_file(document.file_id)
        rename.result()
    assert session.listdir("data", "renamed") == ["document"]
    locked_handle.unlock(0, 1)


@pytest.mark.parametrize("caching", ["R", "RH"])
def test_break_is_repeated_on_another_connection(
        cluster, connect_leasing, exit_stack, path, caching):
    host, port = get_smb_address(cluster, 0).split(":")
    proxy = TcpProxy((host, int(port)))
    exit_stack.callback(proxy.close)
    first = LeasingClient(f"127.0.0.1:{proxy.port}")
    exit_stack.callback(first.close)
    assert first.log_on(*get_credentials(cluster)) == first.connect_tree() == Status.SUCCESS
    second, writer = connect_leasing(cluster, 0), connect_leasing(cluster, 1)
    file_id = writer.open_file(path)
    key = first.open_leased(path, caching, access="r").key
    assert second.open_leased(path, caching, access="r", key=key).caching == caching

    proxy.drop_responses()
    assert writer.write_data(file_id, 0, b"new") == Status.SUCCESS
    connect_leasing(cluster, 0, previous_session_id=first.session_id)
    assert [notification.retained for notification in second.take_breaks()] == [""]


def test_cancel_that_directly_follows_an_open_ends_it(cluster, connect_leasing, path):
    holder, client = connect_leasing(cluster, 0), connect_leasing(cluster, 1)
    for name in (f"{path}{index}" for index in range(8)):
        assert holder.open_leased(name).caching == "RHW"
        message_id = client.message_id
        frames = [client.encode_request(Command.CREATE, encode_create(name)),
                  client.encode_request(Command.CANCEL, EMPTY_BODY, message_id=message_id)]
        client.socket.sendall(b"".join(struct.pack(">I", len(frame)) + frame for frame in frames))
        for notification in holder.take_breaks():
            assert notification.previous == "RHW"
        assert client.receive_final_response().status == Status.CANCELLED


def test_cancel_applies_to_a_later_request_of_a_compound(cluster, connect_leasing, path):
    holder, client = connect_leasing(cluster, 0), connect_leasing(cluster, 1)
    holder_id, file_id = holder.open_file(path), client.open_file(path)
    assert holder.lock_range(holder_id, 0) == holder.lock_range(holder_id, 10) == Status.SUCCESS
    client.send_compound(*[(Command.LOCK, encode_lock(file_id, offset, 10, EXCLUSIVE))
                           for offset in (0, 10)])
    first, second = client.receive_response(), client.receive_response()
    assert first.status == second.status == Status.PENDING
    client.cancel_request(second.async_id)
    assert client.take_breaks() == []  # The node has received the CANCEL.
    assert holder.lock_range(holder_id, 0, flags=UNLOCK) == Status.SUCCESS
    assert client.receive_response().status == Status.SUCCESS
    assert client.receive_response().status == Status.CANCELLED
