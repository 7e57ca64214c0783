"""Durable handles reconnect through any node, unless another client has needed the file first."""

import struct

import pytest

from smb.leasing_client import BATCH_OPLOCK, LEASE, Break, LeasingClient
from smb.raw_client import EXCLUSIVE, FAIL_IMMEDIATELY, UNLOCK, Command, Status, encode_read

REQUEST_RESILIENCY = 0x1401D4
# With so many files, each node is the location master of some.
PATHS = [f"file-{index}" for index in range(24)]


def read_data(client, file_id):
    return client.execute_request(Command.READ, encode_read(file_id, 100)).body[16:]


def send_sequenced_lock(client, file_id, flags, sequence):
    body = struct.pack("<HHI16sQQI4x", 48, 1, 1 << 4 | sequence, file_id, 0, 10, flags)
    client.send_request(Command.LOCK, body)
    return client.receive_final_response().status


def open_and_lock(client, path, **options):
    handle = client.open_durable(path, **options)
    assert client.write_data(handle.file_id, 0, b"written") == Status.SUCCESS
    assert send_sequenced_lock(client, handle.file_id, EXCLUSIVE | FAIL_IMMEDIATELY, 1) == 0
    return handle


def check_restored(client, path, handle):
    restored = client.reconnect_handle(path, handle)
    assert restored.status == Status.SUCCESS
    assert (restored.caching, restored.oplock_level) == (handle.caching, handle.oplock_level)
    assert read_data(client, restored.file_id) == b"written"
    # The first is a replay, which must not add a second lock.
    assert send_sequenced_lock(client, restored.file_id, EXCLUSIVE | FAIL_IMMEDIATELY, 1) == 0
    assert send_sequenced_lock(client, restored.file_id, UNLOCK, 2) == Status.SUCCESS
    assert send_sequenced_lock(client, restored.file_id, UNLOCK, 3) == Status.RANGE_NOT_LOCKED
    return restored


@pytest.fixture
def replace_connection(connect_leasing):
    """Logs on through `node_id`, which ends the session of `client` before it returns."""
    return lambda cluster, client, node_id: connect_leasing(
        cluster, node_id, previous_session_id=client.session_id)


@pytest.mark.parametrize("node_id", [0, 1])
@pytest.mark.parametrize("oplock_level", [LEASE, BATCH_OPLOCK])
def test_handle_is_restored_once_with_its_lock_and_share_mode(
        cluster, connect_leasing, replace_connection, path, node_id, oplock_level):
    old_client = connect_leasing(cluster, 0)
    handle = open_and_lock(old_client, path, share="r", oplock_level=oplock_level)
    client = replace_connection(cluster, old_client, node_id)
    check_restored(client, path, handle)
    other = connect_leasing(cluster, 2)
    assert other.reconnect_handle(path, handle).status == Status.OBJECT_NAME_NOT_FOUND
    other.send_open(path)
    client.acknowledge_break(client.receive_break())
    assert other.receive_open().status == Status.SHARING_VIOLATION


def test_handles_of_one_lease_move_together(cluster, connect_leasing, replace_connection, path):
    old_client = connect_leasing(cluster, 0)
    first = open_and_lock(old_client, path)
    second = old_client.open_durable(path, key=first.key)
    client = replace_connection(cluster, old_client, 1)
    assert client.write_data(check_restored(client, path, first).file_id, 0, b"x") == Status.SUCCESS
    assert client.reconnect_handle(path, second).caching == "RHW"


@pytest.mark.parametrize("node_id", [0, 1])
def test_conflicting_open_closes_a_disconnected_handle_without_a_lock(
        cluster, connect_leasing, replace_connection, path, node_id):
    old_client = connect_leasing(cluster, 0)
    handle = old_client.open_durable(path, share="")
    client = replace_connection(cluster, old_client, node_id)
    other = connect_leasing(cluster, 2)
    file_id = other.open_file(path)
    assert other.lock_range(file_id) == Status.SUCCESS
    assert other.close_file(file_id) == Status.SUCCESS
    assert client.reconnect_handle(path, handle).status == Status.OBJECT_NAME_NOT_FOUND


def test_second_writer_waits_for_the_reconnection_of_an_editor(
        cluster, connect_leasing, replace_connection, path):
    old_client, other = connect_leasing(cluster, 0), connect_leasing(cluster, 0)
    handle = old_client.open_durable(path, share="r")
    client = replace_connection(cluster, old_client, 0)
    other.send_open(path)
    assert other.receive_response().status == Status.PENDING
    assert client.reconnect_handle(path, handle).status == Status.SUCCESS
    client.acknowledge_break(client.receive_break())
    assert other.receive_open().status == Status.SHARING_VIOLATION


@pytest.mark.parametrize("is_written", [False, True])
def test_only_a_change_closes_a_disconnected_reader(
        cluster, connect_leasing, replace_connection, path, is_written):
    old_client, other = connect_leasing(cluster, 0), connect_leasing(cluster, 2)
    handle = old_client.open_durable(path, "RH", access="r")
    client = replace_connection(cluster, old_client, 1)
    file_id = other.open_file(path)
    if is_written:
        assert other.write_data(file_id, 0, b"new") == Status.SUCCESS
    status = client.reconnect_handle(path, handle).status
    assert status == (Status.OBJECT_NAME_NOT_FOUND if is_written else Status.SUCCESS)
    assert other.write_data(file_id, 0, b"newer") == Status.SUCCESS
    assert client.take_breaks() == ([] if is_written else [Break(handle.key, "RH", "", True)])


def test_durability_needs_handle_caching_but_resiliency_does_not(
        cluster, connect_leasing, replace_connection, path):
    old_client = connect_leasing(cluster, 0)
    refused = old_client.open_leased(path, "RW", DHnQ=bytes(16))
    assert not refused.is_durable
    handles = {state: old_client.open_leased(f"{path}-{state}", state) for state in ("RH", "RW")}
    for handle in handles.values():
        assert old_client.control_file(handle.file_id, REQUEST_RESILIENCY, bytes(8))[0] == 0
    client = replace_connection(cluster, old_client, 1)
    assert client.reconnect_handle(path, refused).status == Status.OBJECT_NAME_NOT_FOUND
    for state, handle in handles.items():
        assert client.reconnect_handle(f"{path}-{state}", handle).caching == state


@pytest.mark.parametrize("failure", ["kill_node", "terminate_node"])
@pytest.mark.usefixtures("without_connection_moves")  # Its client must be disconnected.
def test_handles_survive_their_node(fresh_cluster, connect_leasing, failure):
    old_client = connect_leasing(fresh_cluster, 0)
    handles = {path: open_and_lock(old_client, path, share="") for path in PATHS}
    getattr(fresh_cluster, failure)(0)
    client = connect_leasing(fresh_cluster, 1)
    for path, handle in handles.items():
        check_restored(client, path, handle)


def test_reader_outlasts_the_restoration_of_a_lock_until_a_conflict(fresh_cluster, connect_leasing):
    locker, reader = connect_leasing(fresh_cluster, 1), connect_leasing(fresh_cluster, 2)
    locked_handles, handles = {}, {}
    for path in ("kept", "deleted"):
        locked_handles[path] = locker.open_durable(path, "RH")
        assert locker.lock_range(locked_handles[path].file_id) == Status.SUCCESS
        handles[path] = reader.open_durable(path, "RH", access="r", share="rw")
        assert handles[path].caching == "RH"
    assert reader.execute_request(Command.LOGOFF, struct.pack("<H2x", 4)).status == Status.SUCCESS
    fresh_cluster.kill_node(1)
    locker = connect_leasing(fresh_cluster, 0)
    for path, handle in locked_handles.items():
        restored = locker.reconnect_handle(path, handle)
        # The write follows the restoration's break.
        assert locker.write_data(restored.file_id, 0, b"written") == Status.SUCCESS
    assert locker.open_leased("deleted", "", access="d").status == Status.SUCCESS
    reader = connect_leasing(fresh_cluster, 2)
    assert reader.reconnect_handle("deleted", handles["deleted"]).status == (
        Status.OBJECT_NAME_NOT_FOUND)
    restored = reader.reconnect_handle("kept", handles["kept"])
    assert (restored.status, restored.caching) == (Status.SUCCESS, "")


def test_request_that_needs_the_file_first_wins_after_a_crash(fresh_cluster, connect_leasing):
    old_client, other = connect_leasing(fresh_cluster, 0), connect_leasing(fresh_cluster, 2)
    handles = {path: open_and_lock(old_client, path) for path in PATHS}
    waiting_paths = PATHS[:12]
    for path in waiting_paths:
        other.send_open(path, "")
        old_client.receive_break()
    fresh_cluster.kill_node(0)
    opened = [other.receive_open() for _ in waiting_paths]
    opened += [other.open_leased(path, "") for path in PATHS[12:]]
    assert {other.close_file(handle.file_id) for handle in opened} == {Status.SUCCESS}
    client = connect_leasing(fresh_cluster, 1)
    statuses = {client.reconnect_handle(path, handle).status for path, handle in handles.items()}
    assert statuses == {Status.OBJECT_NAME_NOT_FOUND}


def test_another_user_cannot_reconnect(
        fresh_cluster, connect_leasing, replace_connection, connect_socket):
    fresh_cluster.run_cli("user", "add", "ada", input="password of ada\n")
    fresh_cluster.run_cli("share", "access", "data", "ada", "write")
    old_client = connect_leasing(fresh_cluster, 0)
    handle = open_and_lock(old_client, "file")
    client = replace_connection(fresh_cluster, old_client, 1)
    for node_id in (0, 1):
        other = connect_socket(fresh_cluster, node_id, LeasingClient)
        assert other.log_on("ada", "password of ada") == other.connect_tree() == Status.SUCCESS
        assert other.reconnect_handle("file", handle).status == Status.ACCESS_DENIED
    check_restored(client, "file", handle)
