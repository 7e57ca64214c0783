"""A disconnected durable handle keeps its share mode and locks, whatever its lease has become."""

import struct
import time

import pytest

from smb.drain_helpers import RANGE, drain_node, stop_node
from smb.leasing_client import LinuxClient
from smb.raw_client import UNLOCK, Status

REQUEST_RESILIENCY = 0x1401D4
GRACE_SECONDS = 14


def open_and_share(client, other, path, **options):
    """Returns a durable handle with a lock, and the ID of another client's reading handle."""
    handle = client.open_durable(path, **options)
    assert client.lock_range(handle.file_id, *RANGE) == Status.SUCCESS
    other.send_open(path, "", access="r")
    client.acknowledge_break(client.receive_break())
    return handle, other.receive_open().file_id


def refuse_writer(client, other, path):
    """Returns a durable handle that denies writing, and has lost its handle caching by that."""
    handle = client.open_durable(path, share="r")
    other.send_open(path, "")
    notification = client.receive_break()
    assert notification.retained == "RW"
    client.acknowledge_break(notification)
    assert other.receive_open().status == Status.SHARING_VIOLATION
    return handle


def request_resiliency(client, file_id, timeout_seconds):
    request = struct.pack("<I4x", timeout_seconds * 1000)
    assert client.control_file(file_id, REQUEST_RESILIENCY, request)[0] == Status.SUCCESS


@pytest.fixture
def replace_connection(connect_leasing):
    """Logs on through `node_id`, which ends the session of `client` before it returns."""
    return lambda cluster, client, node_id: connect_leasing(
        cluster, node_id, client_class=type(client), previous_session_id=client.session_id)


@pytest.mark.parametrize("other_id", [0, 1, 2])
@pytest.mark.parametrize("node_id", [0, 1])
def test_lock_stays_after_another_client_has_opened_the_file(
        cluster, connect_leasing, replace_connection, path, node_id, other_id):
    old_client, other = connect_leasing(cluster, 0), connect_leasing(cluster, other_id)
    handle, other_file_id = open_and_share(old_client, other, path)
    client = replace_connection(cluster, old_client, node_id)
    assert other.lock_range(other_file_id, *RANGE) == Status.LOCK_NOT_GRANTED
    assert other.lock_range(other_file_id, 100, 1) == Status.SUCCESS  # This breaks the lease.
    reconnected = client.reconnect_handle(path, handle)
    assert (reconnected.status, reconnected.caching) == (Status.SUCCESS, "")
    assert other.lock_range(other_file_id, *RANGE) == Status.LOCK_NOT_GRANTED
    assert client.lock_range(reconnected.file_id, *RANGE, flags=UNLOCK) == Status.SUCCESS
    assert other.lock_range(other_file_id, *RANGE) == Status.SUCCESS


@pytest.mark.parametrize("node_id", [0, 1])
def test_first_open_waits_for_a_locked_handle(
        cluster, connect_leasing, replace_connection, path, node_id):
    old_client, other = connect_leasing(cluster, 0), connect_leasing(cluster, 2)
    handle = old_client.open_durable(path)
    assert old_client.lock_range(handle.file_id, *RANGE) == Status.SUCCESS
    client = replace_connection(cluster, old_client, node_id)
    other.send_open(path, "")
    assert other.receive_response().status == Status.PENDING
    reconnected = client.reconnect_handle(path, handle)
    assert (reconnected.status, reconnected.caching) == (Status.SUCCESS, "RHW")
    client.acknowledge_break(client.receive_break())
    assert other.lock_range(other.receive_open().file_id, *RANGE) == Status.LOCK_NOT_GRANTED


@pytest.mark.parametrize("node_id", [0, 1])
def test_share_mode_stays_after_a_refused_open(
        cluster, connect_leasing, replace_connection, path, node_id):
    old_client, other = connect_leasing(cluster, 0), connect_leasing(cluster, 2)
    handle = refuse_writer(old_client, other, path)
    client = replace_connection(cluster, old_client, node_id)
    assert other.try_open(path) == Status.SHARING_VIOLATION
    reconnected = client.reconnect_handle(path, handle)
    assert (reconnected.status, reconnected.caching) == (Status.SUCCESS, "RW")
    assert other.try_open(path) == Status.SHARING_VIOLATION


@pytest.mark.parametrize("vacate_node", [stop_node, drain_node])
@pytest.mark.usefixtures("without_connection_moves")  # Its client must be disconnected.
def test_refused_open_gives_no_writer_the_file_after_a_drain(
        fresh_cluster, connect_leasing, vacate_node):
    old_client, other = connect_leasing(fresh_cluster, 1), connect_leasing(fresh_cluster, 0)
    handle = refuse_writer(old_client, other, "file")
    vacate_node(fresh_cluster)
    assert other.try_open("file") == Status.SHARING_VIOLATION
    client = connect_leasing(fresh_cluster, 2)
    assert client.reconnect_handle("file", handle).status == Status.SUCCESS
    assert other.try_open("file") == Status.SHARING_VIOLATION


def test_refused_open_costs_no_handle_in_a_crash(fresh_cluster, connect_leasing):
    old_client, other = connect_leasing(fresh_cluster, 1), connect_leasing(fresh_cluster, 0)
    handles = {path: refuse_writer(old_client, other, path) for path in ("kept", "needed")}
    for handle in handles.values():  # The answer follows the backup.
        assert old_client.lock_range(handle.file_id, flags=UNLOCK) == Status.RANGE_NOT_LOCKED
    fresh_cluster.kill_node(1)
    client = connect_leasing(fresh_cluster, 2)
    reconnected = client.reconnect_handle("kept", handles["kept"])
    assert (reconnected.status, reconnected.caching) == (Status.SUCCESS, "RW")
    other.open_leased("needed", "")
    status = client.reconnect_handle("needed", handles["needed"]).status
    assert status == Status.OBJECT_NAME_NOT_FOUND


@pytest.mark.parametrize("caching", ["RH", "RHW"])
@pytest.mark.parametrize("vacate_node", [stop_node, drain_node])
@pytest.mark.usefixtures("without_connection_moves")  # Its client must be disconnected.
def test_conflicting_open_waits_for_a_drained_client(
        fresh_cluster, connect_leasing, vacate_node, caching):
    old_client, other = connect_leasing(fresh_cluster, 1), connect_leasing(fresh_cluster, 0)
    handle = old_client.open_durable("file", caching, share="r")
    vacate_node(fresh_cluster)
    other.send_open("file", "")
    assert other.receive_response().status == Status.PENDING
    client = connect_leasing(fresh_cluster, 2)
    reconnected = client.reconnect_handle("file", handle)
    assert (reconnected.status, reconnected.caching) == (Status.SUCCESS, caching)
    client.acknowledge_break(client.receive_break())
    assert other.receive_open().status == Status.SHARING_VIOLATION


@pytest.mark.usefixtures("without_connection_moves")  # Its client must be disconnected.
def test_write_ends_only_the_caching_of_a_drained_reader(fresh_cluster, connect_leasing):
    old_client, other = connect_leasing(fresh_cluster, 1), connect_leasing(fresh_cluster, 0)
    handle = old_client.open_durable("file", "RH", access="r")
    file_id = other.open_file("file")
    stop_node(fresh_cluster)
    assert other.write_data(file_id, 0, b"new") == Status.SUCCESS
    reconnected = connect_leasing(fresh_cluster, 2).reconnect_handle("file", handle)
    assert (reconnected.status, reconnected.caching) == (Status.SUCCESS, "")


@pytest.mark.usefixtures("without_connection_moves")  # Its client must be disconnected.
def test_drained_node_can_be_switched_off(fresh_cluster, connect_leasing):
    old_client, other = connect_leasing(fresh_cluster, 1), connect_leasing(fresh_cluster, 0)
    handle, other_file_id = open_and_share(old_client, other, "file")
    drain_node(fresh_cluster)
    fresh_cluster.kill_node(1)
    client = connect_leasing(fresh_cluster, 2)
    assert client.reconnect_handle("file", handle).status == Status.SUCCESS
    assert other.lock_range(other_file_id, *RANGE) == Status.LOCK_NOT_GRANTED


def test_lock_of_linux_stays_without_any_lease(cluster, connect_leasing, replace_connection, path):
    old_client = connect_leasing(cluster, 0, client_class=LinuxClient)
    other = connect_leasing(cluster, 2)
    handle = old_client.open_leased(path, DHnQ=bytes(16))
    assert not handle.is_durable and old_client.lock_range(handle.file_id) == Status.SUCCESS
    client = replace_connection(cluster, old_client, 1)
    assert other.lock_range(other.open_file(path)) == Status.LOCK_NOT_GRANTED
    assert client.reconnect_handle(path, handle).status == Status.SUCCESS


@pytest.mark.parametrize("node_id", [0, 1])
def test_resilient_handle_needs_no_lease(
        cluster, connect_leasing, replace_connection, path, node_id):
    old_client, other = connect_leasing(cluster, 0), connect_leasing(cluster, 2)
    handle = old_client.open_leased(path, oplock_level=0)
    request_resiliency(old_client, handle.file_id, 60)
    assert old_client.lock_range(handle.file_id) == Status.SUCCESS
    client = replace_connection(cluster, old_client, node_id)
    other_file_id = other.open_file(path)
    assert other.lock_range(other_file_id) == Status.LOCK_NOT_GRANTED
    reconnected = client.reconnect_handle(path, handle)
    assert client.lock_range(reconnected.file_id, flags=UNLOCK) == Status.SUCCESS
    assert other.lock_range(other_file_id) == Status.SUCCESS


def test_resilient_handle_outlasts_a_break_after_the_grace_period(
        cluster, connect_leasing, replace_connection, path):
    old_client, other = connect_leasing(cluster, 0), connect_leasing(cluster, 2)
    reading = old_client.open_durable(f"{path}-RH", "RH", share="r")
    writing = old_client.open_durable(f"{path}-RHW")
    for handle in (reading, writing):
        request_resiliency(old_client, handle.file_id, 60)
    assert old_client.lock_range(writing.file_id, *RANGE) == Status.SUCCESS
    client = replace_connection(cluster, old_client, 1)
    time.sleep(GRACE_SECONDS + 1)

    other.send_open(f"{path}-RH", "")
    assert other.receive_open().status == Status.SHARING_VIOLATION
    reconnected = client.reconnect_handle(f"{path}-RH", reading)
    assert (reconnected.status, reconnected.caching) == (Status.SUCCESS, "")

    other.send_open(f"{path}-RHW", "", access="r")
    assert other.receive_response().status == Status.PENDING
    time.sleep(1)
    reconnected = client.reconnect_handle(f"{path}-RHW", writing)
    assert (reconnected.status, reconnected.caching) == (Status.SUCCESS, "RHW")
    client.acknowledge_break(client.receive_break())
    assert other.lock_range(other.receive_open().file_id, *RANGE) == Status.LOCK_NOT_GRANTED


def test_lock_ends_with_the_grace_period_unless_its_handle_is_resilient(
        cluster, connect_leasing, replace_connection, path):
    old_client, other = connect_leasing(cluster, 0), connect_leasing(cluster, 2)
    durable, durable_rival_id = open_and_share(old_client, other, f"{path}-durable")
    resilient, resilient_rival_id = open_and_share(old_client, other, f"{path}-resilient")
    request_resiliency(old_client, resilient.file_id, 60)
    start_time = time.monotonic()
    client = replace_connection(cluster, old_client, 1)
    while other.lock_range(durable_rival_id, *RANGE) == Status.LOCK_NOT_GRANTED:
        assert time.monotonic() - start_time < 2 * GRACE_SECONDS
        time.sleep(0.1)
    assert time.monotonic() - start_time >= GRACE_SECONDS
    status = client.reconnect_handle(f"{path}-durable", durable).status
    assert status == Status.OBJECT_NAME_NOT_FOUND
    assert other.lock_range(resilient_rival_id, *RANGE) == Status.LOCK_NOT_GRANTED
    assert client.reconnect_handle(f"{path}-resilient", resilient).status == Status.SUCCESS
