"""Durable handles that end before their timeout."""

import time
from concurrent.futures import ThreadPoolExecutor

from expected_failure import expect_failure, known_issue
from local_cluster import wait_until
from smb.raw_client import Status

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
