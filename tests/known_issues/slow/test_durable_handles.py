"""Durable handles that end before their timeout."""

from expected_failure import expect_failure, known_issue
from local_cluster import wait_until
from smb.raw_client import Status

pytestmark = known_issue

FILE_COUNT = 24  # Each node is the master of some.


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
