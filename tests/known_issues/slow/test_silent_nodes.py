"""A silent node may delay the requests that do not conflict with its clients for about 0.3 s."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from administration.helpers import open_file, read_log
from expected_failure import expect_failure, known_issue
from known_issues.slow.responses import is_answered
from local_cluster import wait_until
from smb.raw_client import Status
from smb.test_application_instances import InstanceClient
from test_unrelated_locks import unfenceable_cluster, wait_for_eviction  # noqa: F401

pytestmark = known_issue


@pytest.fixture
def silent_cluster(unfenceable_cluster, connect, exit_stack):  # noqa: F811
    """A client of node 2 has locked byte 0 of `locked`. That node is evicted, but not fenced."""
    open_file(connect(unfenceable_cluster, 2), "locked").lock(0, 1)
    unfenceable_cluster.pause_node(2)
    exit_stack.callback(unfenceable_cluster.resume_node, 2)
    wait_for_eviction(connect(unfenceable_cluster, 0), 2)
    return unfenceable_cluster


def test_durable_lock_does_not_wait_for_a_backup_among_three_nodes(
        fresh_cluster, connect_leasing, exit_stack):
    def lock_file(client, handle):
        status = client.lock_range(handle.file_id)
        return client.receive_response().status if status == Status.PENDING else status

    clients = [connect_leasing(fresh_cluster, 0) for _ in range(24)]
    handles = [client.open_durable(f"file{index}") for index, client in enumerate(clients)]
    time.sleep(5)  # Each handle gets its further backups.
    fresh_cluster.pause_node(2)
    exit_stack.callback(fresh_cluster.resume_node, 2)
    wait_until(lambda: any("suspecting node 2" in read_log(fresh_cluster, node_id)
                           for node_id in range(2)))
    start_time = time.monotonic()
    with ThreadPoolExecutor(len(clients)) as executor:
        assert set(executor.map(lock_file, clients, handles)) == {Status.SUCCESS}
    with expect_failure():
        assert time.monotonic() - start_time < 1.5


def test_throttled_node_is_degraded(start_cluster, connect):
    """Node 3 runs for 10 ms in every 140 ms, as under a processor quota."""
    cluster = start_cluster(4)
    pid = cluster.get_node_status(3)["pid"]
    time.sleep(4)
    deadline = time.monotonic() + 25
    while time.monotonic() < deadline:
        os.kill(pid, signal.SIGSTOP)
        time.sleep(0.13)
        os.kill(pid, signal.SIGCONT)
        time.sleep(0.01)
    with expect_failure():
        assert "this node is degraded" in read_log(cluster, 3)


def test_nonblocking_lock_is_answered_during_a_failed_fence(silent_cluster, connect):
    request = open_file(connect(silent_cluster, 0), "locked").lock_async(0, 1, timeout=0)
    with expect_failure():
        wait_until(request.done, 15, "an answer")


def test_application_instance_does_not_wait_for_a_failed_fence(silent_cluster, connect_smb):
    client = connect_smb(silent_cluster, 0, InstanceClient)
    client.close_file(client.open_file("disk"))
    time.sleep(1)
    with expect_failure():
        assert is_answered(client, lambda: client.open_instance("disk", os.urandom(16)))
