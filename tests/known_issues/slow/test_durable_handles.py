"""Durable handles that end too early or too late."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from administration.helpers import open_file
from expected_failure import expect_failure, known_issue
from local_cluster import wait_until
from smb.raw_client import Status
from test_request_order import create_file_of_master

pytestmark = known_issue

FILE_COUNT = 24  # Each node is the master of some.
BACKUP_DELAY = 5


def list_reconnection_statuses(cluster, connect_leasing, handles, *failed_node_ids):
    cluster.kill_node(*failed_node_ids)
    wait_until(lambda: all(cluster.get_node_status(node_id)["state"] == "down"
                           for node_id in failed_node_ids))
    client = connect_leasing(cluster, 0)
    return [client.reconnect_handle(path, handle).status for path, handle in handles.items()]


def test_new_handles_survive_two_simultaneous_crashes(start_cluster, connect_leasing):
    cluster = start_cluster(4)
    client = connect_leasing(cluster, 1)
    handles = {path: client.open_durable(path) for path in map(str, range(FILE_COUNT))}
    for handle in handles.values():
        assert client.lock_range(handle.file_id) == Status.SUCCESS
    statuses = list_reconnection_statuses(cluster, connect_leasing, handles, 1, 2)
    with expect_failure():
        assert set(statuses) == {Status.SUCCESS}


def test_handle_with_300_locks_survives_a_crash(fresh_cluster, connect_leasing):
    client = connect_leasing(fresh_cluster, 1)
    handle = client.open_durable("file")
    for offset in range(300):
        assert client.lock_range(handle.file_id, offset, 1) == Status.SUCCESS
    time.sleep(BACKUP_DELAY)
    statuses = list_reconnection_statuses(fresh_cluster, connect_leasing, {"file": handle}, 1)
    with expect_failure():
        assert statuses == [Status.SUCCESS]


def test_handle_survives_a_crash_after_another_clients_rename(
        fresh_cluster, connect_leasing, connect):
    client = connect_leasing(fresh_cluster, 1)
    handle = client.open_durable("file", "RH")
    with ThreadPoolExecutor() as executor:
        rename = executor.submit(connect(fresh_cluster, 2).rename, "data", "file", "new")
        client.acknowledge_break(client.receive_break())
        rename.result()
    time.sleep(BACKUP_DELAY)
    statuses = list_reconnection_statuses(fresh_cluster, connect_leasing, {"new": handle}, 1)
    with expect_failure():
        assert statuses == [Status.SUCCESS]


def test_closed_handle_is_not_restored_after_a_conflict(fresh_cluster, connect_leasing, connect):
    """Node 1 hangs before it has sent the removal of the handle's backup."""
    session, client = connect(fresh_cluster, 0), connect_leasing(fresh_cluster, 1)
    path = create_file_of_master(session, 0)
    open_file(session, path, "r", "rw")  # The record stays on node 0.
    handle = client.open_durable(path, "RH", share="r")
    pid = fresh_cluster.get_node_status(1)["pid"]
    time.sleep(BACKUP_DELAY)
    assert client.close_file(handle.file_id) == Status.SUCCESS
    os.kill(pid, signal.SIGSTOP)
    open_file(session, path).close()
    wait_until(lambda: session.administer("cluster_status").nodes[1].state == "down")
    status = connect_leasing(fresh_cluster, 0).reconnect_handle(path, handle).status
    with expect_failure():
        assert status != Status.SUCCESS
