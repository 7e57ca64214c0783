"""A forced drain or a stop keeps the locks of the SMB handles that can reconnect."""

import contextlib
import struct
import time

import pytest

import godwit
from smb.leasing_client import LeasingClient
from smb.raw_client import HEADER, UNLOCK, Status
from smb.samba_programs import get_credentials

RANGE = (0, 10)


class LinuxClient(LeasingClient):
    """The process ID in its negotiation identifies it as Linux's, which gets no durable handle."""

    def send_frame(self, payload):
        if HEADER.unpack_from(payload)[4] == 0:
            payload = payload[:32] + struct.pack("<I", 1234) + payload[36:]
        super().send_frame(payload)


def stop_node(cluster):
    cluster.terminate_node(1)


def drain_node(cluster):
    cluster.run_cli("node", "drain", 1, "--force")


def open_and_lock(client, native_session, **contexts):
    """Returns a handle with a lock but without caching, and a native request that awaits it."""
    other_handle = native_session.open("data", "file", "rw", "rwd", "open_if")
    handle = client.open_leased("file", **contexts)
    assert client.lock_range(handle.file_id, *RANGE) == Status.SUCCESS
    waiter = other_handle.lock_async(*RANGE, timeout=60)
    assert waiter.wait_until_queued(timeout=30)
    return handle, waiter


def is_waiting(waiter):
    time.sleep(0.5)
    return not waiter.done()


@pytest.mark.parametrize("client_class", [LeasingClient, LinuxClient])
@pytest.mark.parametrize("vacate_node, next_node_id", [(stop_node, 0), (stop_node, 2),
                                                       (drain_node, 0), (drain_node, 2)])
def test_lock_stays_until_its_handle_reconnects(
        fresh_cluster, connect, connect_smb, client_class, vacate_node, next_node_id):
    old_client = connect_smb(fresh_cluster, 1, client_class)
    handle, waiter = open_and_lock(old_client, connect(fresh_cluster, 0), DHnQ=bytes(16))
    assert old_client.write_data(handle.file_id, 0, b"old") == Status.SUCCESS
    vacate_node(fresh_cluster)
    assert is_waiting(waiter)

    client = connect_smb(fresh_cluster, next_node_id, client_class,
                         previous_session_id=old_client.session_id)
    reconnected = client.reconnect_handle("file", handle)
    assert reconnected.status == Status.SUCCESS
    assert (reconnected.key, reconnected.caching) == (handle.key, "")
    assert connect_smb(fresh_cluster, 0, client_class).reconnect_handle(
        "file", handle).status == Status.OBJECT_NAME_NOT_FOUND
    assert client.write_data(reconnected.file_id, 3, b"new") == Status.SUCCESS
    assert is_waiting(waiter)
    assert client.lock_range(reconnected.file_id, *RANGE, flags=UNLOCK) == Status.SUCCESS
    waiter.result()
    assert (fresh_cluster.share_directory / "file").read_bytes() == b"oldnew"


def test_lock_ends_if_only_another_user_reconnects(
        fresh_cluster, connect, connect_leasing, connect_socket):
    fresh_cluster.run_cli("user", "add", "other", input="other password\n")
    fresh_cluster.run_cli("share", "access", "data", "other", "write")
    handle, waiter = open_and_lock(connect_leasing(fresh_cluster, 1), connect(fresh_cluster, 0),
                                   DHnQ=bytes(16))
    stop_node(fresh_cluster)
    client = connect_socket(fresh_cluster, 0, LeasingClient)
    assert client.log_on("other", "other password") == client.connect_tree() == Status.SUCCESS
    assert client.reconnect_handle("file", handle).status == Status.ACCESS_DENIED
    waiter.result()
    status = connect_leasing(fresh_cluster, 0).reconnect_handle("file", handle).status
    assert status == Status.OBJECT_NAME_NOT_FOUND


def test_logon_at_a_drained_node_ends_its_connection(fresh_cluster, connect_socket):
    """Its client then connects to the address's new holder, in time for its retained handles."""
    client = connect_socket(fresh_cluster, 1, LeasingClient)
    drain_node(fresh_cluster)
    with pytest.raises(ConnectionError):
        client.log_on(*get_credentials(fresh_cluster))


@contextlib.contextmanager
def run_set_up():
    """Keeps a failed set-up from counting as the expected failure."""
    try:
        yield
    except AssertionError as error:
        raise RuntimeError("the set-up failed") from error


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="an SMB connection cannot move, and this handle cannot reconnect")
def test_stop_keeps_lock_of_handle_that_is_not_durable(fresh_cluster, connect, connect_leasing):
    with run_set_up():
        _, waiter = open_and_lock(connect_leasing(fresh_cluster, 1), connect(fresh_cluster, 0))
        stop_node(fresh_cluster)
    assert is_waiting(waiter)


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="an open closes a disconnected handle with write caching")
def test_drain_keeps_lock_of_handle_with_write_caching(fresh_cluster, connect, connect_leasing):
    with run_set_up():
        client = connect_leasing(fresh_cluster, 1)
        assert client.lock_range(client.open_durable("file").file_id, *RANGE) == Status.SUCCESS
        drain_node(fresh_cluster)
    status = "SUCCESS"
    try:
        connect(fresh_cluster, 0).open("data", "file", "rw", "rwd").lock(*RANGE)
    except godwit.LockNotGranted as error:
        status = error.status.name
    assert status == "LOCK_NOT_GRANTED"
