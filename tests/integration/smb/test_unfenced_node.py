"""A silent node that cannot be fenced affects no durable handle of another node."""

import pytest

from administration.helpers import make_set_arguments, open_file
from local_cluster import wait_until
from smb.raw_client import UNLOCK, Command, Status, encode_close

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


@pytest.mark.usefixtures("without_connection_moves")  # Its client must be disconnected.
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


def open_durable_handle_without_backup(client):
    handle = client.open_durable("locked", "RHW")
    for offset in range(300):  # A backup has fewer locks, so only a handover preserves them.
        assert client.lock_range(handle.file_id, offset * 10) == Status.SUCCESS
    return handle


@pytest.mark.parametrize("is_closing", [False, True], ids=["open", "closing"])
@pytest.mark.usefixtures("without_connection_moves")  # Its client must be disconnected.
def test_stop_hands_over_handles_beside_a_close_that_waits_for_the_fence(
        unfenceable_cluster, client, connect, connect_leasing, exit_stack, is_closing):
    cluster = unfenceable_cluster
    silent, deleter = connect(cluster, 3), connect(cluster, 0)
    handle = open_durable_handle_without_backup(client)
    file_ids = []
    for path in PATHS:
        open_file(deleter, path).close()
        open_file(silent, path, "r", "rwd")
        file_ids.append(client.open_file(path, "r", "rwd"))
        deleter.delete("data", path)
    silence_node(cluster, exit_stack)
    if is_closing:
        for file_id in file_ids:
            client.send_request(Command.CLOSE, encode_close(file_id))
    cluster.terminate_node(1)  # An incomplete handover exceeds its timeout.
    assert connect_leasing(cluster, 0).reconnect_handle("locked", handle).status == Status.SUCCESS
    cluster.kill_paused_node(3)
    cluster.run_cli("--node", 0, "node", "confirm-dead", 3)
    wait_until(lambda: not any(cluster.share_directory.glob("file-*")), 10, "the deletions")
