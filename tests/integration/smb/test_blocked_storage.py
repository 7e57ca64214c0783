"""A file that the storage blocks stops neither its connection nor the client's credits."""

import os
import signal
import time

import pytest

from smb.raw_client import (
    ASYNC, EMPTY_BODY, EXCLUSIVE, UNLOCK, Command, Status, encode_close, encode_create, encode_lock,
    encode_read, encode_write
)

MIB = 1 << 20
RELATED_FILE_ID = b"\xff" * 16


@pytest.fixture
def slow_cluster(start_slow_cluster):
    cluster, storage = start_slow_cluster(1)
    for name in ("blocked", "other"):
        (cluster.share_directory / name).write_bytes(bytes(MIB))
    return cluster, storage


def receive_responses(client, count):
    return [client.receive_response() for _ in range(count)]


@pytest.mark.parametrize("operation, request_count, size",
                         [("read", 40, MIB), ("write", 40, MIB), ("read", 1000, 1)])
def test_other_requests_pass_blocked_transfers(slow_cluster, connect_smb, operation, request_count,
                                               size):
    cluster, storage = slow_cluster
    client, holder = connect_smb(cluster), connect_smb(cluster)
    blocked_id, other_id = client.open_file("blocked"), client.open_file("other")
    assert client.lock_range(other_id, 100, 1) == Status.SUCCESS
    assert holder.lock_range(holder.open_file("other"), 200, 1) == Status.SUCCESS
    waiter = client.execute_request(Command.LOCK, encode_lock(other_id, 200, 1, EXCLUSIVE))
    assert waiter.status == Status.PENDING
    unlock = encode_lock(other_id, 100, 1, UNLOCK)
    request = ((Command.READ, encode_read(blocked_id, size)) if operation == "read" else
               (Command.WRITE, encode_write(blocked_id, 0, bytes(size))))

    with storage.add_rule(operation, path="data/blocked", block=True):
        blocked_ids = {client.send_request(*request, size) for _ in range(request_count)}
        expected = {
            client.send_request(Command.ECHO, EMPTY_BODY): Status.SUCCESS,
            client.send_request(Command.READ, encode_read(other_id, 10)): Status.SUCCESS,
            client.send_request(Command.LOCK, unlock): Status.SUCCESS,
            waiter.message_id: Status.CANCELLED,
        } | dict.fromkeys(blocked_ids, Status.PENDING)
        client.cancel_request(waiter.async_id)
        responses = {}
        while {key: response.status for key, response in responses.items()} != expected:
            response = client.receive_response()
            responses[response.message_id] = response
    assert sum(response.credit_count for response in responses.values()) >= request_count

    final_responses = receive_responses(client, request_count)
    assert {response.message_id for response in final_responses} == blocked_ids
    for response in final_responses:
        assert (response.status, response.credit_count) == (Status.SUCCESS, 0)
        assert response.flags & ASYNC
        assert response.async_id == responses[response.message_id].async_id


@pytest.mark.parametrize("paths", [["directory/blocked"] * 1500,
                                   [f"directory/blocked{index}" for index in range(1500)]],
                         ids=["one file", "one directory"])
def test_blocked_lookups_leave_storage_threads(slow_cluster, connect_smb, paths):
    cluster, storage = slow_cluster
    (cluster.share_directory / "directory").mkdir()
    for path in set(paths):
        (cluster.share_directory / path).touch()
    clients = [connect_smb(cluster) for _ in range(10)]
    with storage.add_rule(path="data/directory/blocked*", block=True):
        for index, path in enumerate(paths):
            clients[index % 10].send_request(Command.CREATE, encode_create(path, access="r"))
        for client in clients:
            assert {response.status for response in receive_responses(client, 150)} == {
                Status.PENDING}
        client = connect_smb(cluster)
        response = client.execute_request(Command.READ, encode_read(client.open_file("other"), 10))
        assert response.status == Status.SUCCESS
    for client in clients:
        assert {response.status for response in receive_responses(client, 150)} == {Status.SUCCESS}


def test_each_unanswered_request_of_a_compound_gets_an_interim_response(slow_cluster, connect_smb):
    cluster, storage = slow_cluster
    client = connect_smb(cluster)
    with storage.add_rule("read", path="data/blocked", block=True):
        create_id, read_id, close_id = client.send_compound(
            (Command.CREATE, encode_create("blocked")),
            (Command.READ, encode_read(RELATED_FILE_ID, 10)),
            (Command.CLOSE, encode_close(RELATED_FILE_ID)))
        statuses = {}
        while statuses != {create_id: Status.SUCCESS, read_id: Status.PENDING,
                           close_id: Status.PENDING}:
            response = client.receive_response()
            statuses[response.message_id] = response.status
    read_response, close_response = receive_responses(client, 2)
    assert (read_response.message_id, read_response.body[16:26]) == (read_id, bytes(10))
    assert (close_response.message_id, close_response.status) == (close_id, Status.SUCCESS)


def test_backlog_of_a_blocked_file_is_limited(slow_cluster, connect_smb):
    cluster, storage = slow_cluster
    client = connect_smb(cluster)
    blocked_id, other_id = client.open_file("blocked"), client.open_file("other")
    for _ in range(32):  # Each response grants 256 credits.
        client.execute_request(Command.ECHO, EMPTY_BODY)
    with storage.add_rule("read", path="data/blocked", block=True):
        for _ in range(400):
            client.send_request(Command.READ, encode_read(blocked_id, MIB), MIB)
        statuses = {response.status for response in receive_responses(client, 400)}
        assert statuses == {Status.PENDING, Status.INSUFFICIENT_RESOURCES}
        response = client.execute_request(Command.READ, encode_read(other_id, 10))
        assert response.status == Status.SUCCESS


def test_tree_connect_to_a_blocked_share_fails_before_clients_time_out(slow_cluster, connect_smb):
    cluster, storage = slow_cluster
    (storage.mount_point / "archive").mkdir()
    cluster.run_cli("share", "add", "archive", storage.mount_point / "archive", "--write", "*")
    client = connect_smb(cluster)
    with storage.add_rule(path="archive*", block=True):
        assert client.connect_tree("archive") == Status.FILE_NOT_AVAILABLE
    assert client.connect_tree("archive") == Status.SUCCESS


@pytest.mark.usefixtures("without_connection_moves")  # Its client must be disconnected.
def test_blocked_close_keeps_no_other_sessions_durable_handle_from_its_handover(
        start_slow_cluster, connect_leasing):
    cluster, storage = start_slow_cluster(3)
    writer, client = connect_leasing(cluster, 1), connect_leasing(cluster, 1)
    file_id = writer.open_file("blocked")
    handle = client.open_durable("locked", "RHW")
    for offset in range(300):  # A backup has fewer locks, so only a handover preserves them.
        assert client.lock_range(handle.file_id, offset * 10) == Status.SUCCESS
    pid = cluster.get_node_status(1)["pid"]
    with storage.add_rule("fsync", path="data/blocked", block=True) as rule:
        assert writer.write_data(file_id, 0, b"data") == Status.SUCCESS
        os.kill(pid, signal.SIGTERM)
        rule.wait_until_blocked()
        time.sleep(20)  # The handover starts after 10 s, and the node would exit after 30 s.
        os.kill(pid, signal.SIGKILL)
    assert connect_leasing(cluster, 0).reconnect_handle("locked", handle).status == Status.SUCCESS


def test_disconnection_of_an_idle_tree_passes_a_blocked_write(slow_cluster, connect_smb):
    cluster, storage = slow_cluster
    client = connect_smb(cluster)
    blocked_id = client.open_file("blocked")
    with storage.add_rule("write", path="data/blocked", block=True):
        client.send_request(Command.WRITE, encode_write(blocked_id, 0, b"data"))
        assert client.receive_response().status == Status.PENDING
        assert client.connect_tree() == Status.SUCCESS
        assert client.execute_request(Command.TREE_DISCONNECT, EMPTY_BODY).status == Status.SUCCESS
    assert client.receive_response().status == Status.SUCCESS
