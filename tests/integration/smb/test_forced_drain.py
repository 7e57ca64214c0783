"""What a forced drain or a stop lets an SMB client complete before it closes the connection."""

import contextlib
import socket
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import wait_until
from smb.drain_helpers import RANGE, drain_node, open_and_lock, stop_node
from smb.raw_client import (EXCLUSIVE, FAIL_IMMEDIATELY, UNLOCK, Command, Status, encode_create,
                            encode_lock, encode_read)

DISPOSITION_CLASS = 13
READ_SIZE = 1 << 19  # More than a socket's receive buffer, and too little to pause the requests.

pytestmark = [pytest.mark.parametrize("vacate_node", [stop_node, drain_node]),
              pytest.mark.usefixtures("without_connection_moves")]


@pytest.fixture
def start_drain(fresh_cluster, vacate_node):
    """A function that returns the drain's future once node 1 has ceased to be active."""
    with ThreadPoolExecutor() as executor:
        def start():
            drain = executor.submit(vacate_node, fresh_cluster)
            wait_until(lambda: fresh_cluster.get_node_status(1)["state"] != "active")
            return drain

        yield start


def receive_remaining_statuses(client):
    """Returns the last status of each message ID."""
    statuses = {}
    with contextlib.suppress(ConnectionError):
        while True:
            response = client.receive_response()
            statuses[response.message_id] = response.status
    return statuses


def is_locked(client, file_id):
    response = client.execute_request(Command.READ, encode_read(file_id, 1))
    return response.status == Status.FILE_LOCK_CONFLICT


def test_queued_grant_is_delivered(fresh_cluster, connect_leasing, vacate_node):
    (fresh_cluster.share_directory / "large").write_bytes(bytes(READ_SIZE))
    (fresh_cluster.share_directory / "file").write_bytes(b"data")
    client, observer = connect_leasing(fresh_cluster, 1), connect_leasing(fresh_cluster, 0)
    handle, observed_id = client.open_durable("file", "RH"), observer.open_file("file")
    client.send_request(Command.READ, encode_read(client.open_file("large"), READ_SIZE), READ_SIZE)
    assert client.socket.recv(1, socket.MSG_PEEK)
    lock_id = client.send_request(
        Command.LOCK, encode_lock(handle.file_id, *RANGE, EXCLUSIVE | FAIL_IMMEDIATELY))
    wait_until(lambda: is_locked(observer, observed_id))
    with ThreadPoolExecutor() as executor:
        drain = executor.submit(vacate_node, fresh_cluster)
        log_path = fresh_cluster.directory / "nodes/1/godwitd.log"
        wait_until(lambda: "closing a session" in log_path.read_text())
        assert receive_remaining_statuses(client).get(lock_id) == Status.SUCCESS
    drain.result()


def test_grant_of_an_unfinished_compound_is_delivered(fresh_cluster, connect_leasing, vacate_node):
    client, observer = connect_leasing(fresh_cluster, 1), connect_leasing(fresh_cluster, 0)
    handle = client.open_durable("file", "RH")
    unprotected_id = client.open_file("unprotected")
    assert client.lock_range(unprotected_id, *RANGE) == Status.SUCCESS
    client.open_leased("cached")
    observer.open_leased("leased")
    with ThreadPoolExecutor() as executor:
        drain = executor.submit(vacate_node, fresh_cluster)
        client.acknowledge_break(client.receive_break())
        # The unlock lets the drain proceed, while the open waits for the observer.
        lock_id, *_ = client.send_compound(
            (Command.LOCK, encode_lock(handle.file_id, *RANGE, EXCLUSIVE | FAIL_IMMEDIATELY)),
            (Command.CREATE, encode_create("leased")))
        observer.receive_break()
        client.send_request(Command.LOCK, encode_lock(unprotected_id, *RANGE, UNLOCK))
        assert receive_remaining_statuses(client).get(lock_id) == Status.SUCCESS
    drain.result()


def test_client_that_cannot_reconnect_sends_its_cached_writes(
        fresh_cluster, connect_leasing, start_drain):
    client = connect_leasing(fresh_cluster, 1)
    handle = client.open_leased("file")
    drain = start_drain()
    notification = client.receive_break()
    assert notification.retained == "RH"
    assert client.open_leased("other").caching == "RH"
    assert client.lock_range(handle.file_id, *RANGE) == Status.SUCCESS
    assert client.write_data(handle.file_id, 0, b"cached") == Status.SUCCESS
    client.acknowledge_break(notification)
    assert client.lock_range(handle.file_id, *RANGE, flags=UNLOCK) == Status.SUCCESS
    drain.result()
    assert (fresh_cluster.share_directory / "file").read_bytes() == b"cached"


def test_client_that_cannot_reconnect_completes_its_transaction(
        fresh_cluster, connect, connect_leasing, start_drain):
    client, idle_client = connect_leasing(fresh_cluster, 1), connect_leasing(fresh_cluster, 1)
    handle, waiter = open_and_lock(client, connect(fresh_cluster, 0))
    idle_handle = idle_client.open_leased("other")
    drain = start_drain()
    idle_client.acknowledge_break(idle_client.receive_break())
    assert idle_client.lock_range(idle_handle.file_id, *RANGE) == Status.PENDING
    assert client.lock_range(handle.file_id, 100, 10) == Status.SUCCESS
    assert client.write_data(handle.file_id, 0, b"new") == Status.SUCCESS
    assert not waiter.done()
    assert client.lock_range(handle.file_id, 100, 10, flags=UNLOCK) == Status.SUCCESS
    assert client.lock_range(handle.file_id, *RANGE, flags=UNLOCK) == Status.SUCCESS
    assert receive_remaining_statuses(idle_client) == {}
    drain.result()
    waiter.result()


def test_handle_with_a_pending_deletion_keeps_its_lock(fresh_cluster, connect_leasing, vacate_node):
    old_client = connect_leasing(fresh_cluster, 1)
    handle = old_client.open_durable("file", access="rwd")
    assert old_client.lock_range(handle.file_id, *RANGE) == Status.SUCCESS
    assert old_client.set_info(handle.file_id, DISPOSITION_CLASS, b"\1") == Status.SUCCESS
    vacate_node(fresh_cluster)
    client = connect_leasing(fresh_cluster, 2)
    reconnected = client.reconnect_handle("file", handle)
    assert reconnected.status == Status.SUCCESS
    assert client.lock_range(reconnected.file_id, *RANGE, flags=UNLOCK) == Status.SUCCESS
    assert client.close_file(reconnected.file_id) == Status.SUCCESS
    assert not (fresh_cluster.share_directory / "file").exists()


def test_handle_that_deletes_on_close_refuses_a_save_until_its_reconnection(
        fresh_cluster, connect_leasing, vacate_node):
    handle = connect_leasing(fresh_cluster, 1).open_durable("file", "RH", "rwd", options=0x1000)
    vacate_node(fresh_cluster)
    client = connect_leasing(fresh_cluster, 2)
    assert client.try_open("file") == Status.DELETE_PENDING
    reconnected = client.reconnect_handle("file", handle)
    assert reconnected.status == client.close_file(client.open_file("file", "r")) == Status.SUCCESS
    assert client.close_file(reconnected.file_id) == Status.SUCCESS
    assert not (fresh_cluster.share_directory / "file").exists()


def test_reconnection_keeps_the_deletion_that_its_client_has_requested(
        fresh_cluster, connect_leasing, vacate_node):
    old_client = connect_leasing(fresh_cluster, 1)
    handle = old_client.open_durable("file", "RH", "rwd", options=0x1000)
    assert old_client.set_info(handle.file_id, DISPOSITION_CLASS, b"\1") == Status.SUCCESS
    vacate_node(fresh_cluster)
    client = connect_leasing(fresh_cluster, 2)
    assert client.reconnect_handle("file", handle).status == Status.SUCCESS
    assert client.try_open("file") == Status.DELETE_PENDING


def test_durable_handle_survives_the_drains_unanswered_break(
        fresh_cluster, connect_leasing, vacate_node):
    old_client = connect_leasing(fresh_cluster, 1)
    handle = old_client.open_durable("file")
    old_client.open_leased("file", key=handle.key)
    vacate_node(fresh_cluster)
    reconnected = connect_leasing(fresh_cluster, 2).reconnect_handle("file", handle)
    assert (reconnected.status, reconnected.caching) == (Status.SUCCESS, "RHW")
