"""A silent node that cannot be fenced affects no durable handle of another node."""

import pytest

from administration.helpers import make_set_arguments
from local_cluster import wait_until
from smb.raw_client import UNLOCK, Status

# With so many files, the silent node is the master of some, and has the backups of some.
PATHS = [f"file-{index}" for index in range(24)]


def silence_node(cluster, exit_stack):
    cluster.pause_node(3)
    exit_stack.callback(cluster.resume_node, 3)
    wait_until(lambda: cluster.get_node_status(3)["state"] == "fencing")


@pytest.fixture
def unfenceable_cluster(start_cluster):
    return start_cluster(4, arguments=make_set_arguments(
        "testing.kill_timer=false", "cluster.fencing=command", 'cluster.fence_agent=["/bin/false"]',
        "3:testing.host_id=other"))


@pytest.fixture
def client(unfenceable_cluster, connect_leasing):
    return connect_leasing(unfenceable_cluster, 1)


@pytest.fixture
def handles(unfenceable_cluster, client, exit_stack):
    """The client's locked handles with write caching. Node 3 is then silent."""
    handles = {path: client.open_durable(path, "RHW") for path in PATHS}
    for handle in handles.values():
        assert client.lock_range(handle.file_id) == Status.SUCCESS
    silence_node(unfenceable_cluster, exit_stack)
    return handles


def test_unlock_does_not_wait_for_the_node_with_the_backup(client, handles):
    for handle in handles.values():
        assert client.lock_range(handle.file_id, flags=UNLOCK) == Status.SUCCESS


def test_handles_survive_a_stop(unfenceable_cluster, connect_leasing, handles):
    unfenceable_cluster.terminate_node(1)
    successor = connect_leasing(unfenceable_cluster, 0)
    for path, handle in handles.items():
        reconnected = successor.reconnect_handle(path, handle)
        assert reconnected.status == Status.SUCCESS
        assert successor.lock_range(reconnected.file_id, flags=UNLOCK) == Status.SUCCESS


def test_handles_reconnect_beside_the_silent_nodes_readers(
        unfenceable_cluster, client, connect_leasing, exit_stack):
    reader = connect_leasing(unfenceable_cluster, 3)
    for path in PATHS:
        reader.open_file(path, "r")
    handles = {path: client.open_durable(path, "RH", access="r") for path in PATHS}
    silence_node(unfenceable_cluster, exit_stack)
    client.close()
    successor = connect_leasing(unfenceable_cluster, 0, previous_session_id=client.session_id)
    for path, handle in handles.items():
        assert successor.reconnect_handle(path, handle).status == Status.SUCCESS
