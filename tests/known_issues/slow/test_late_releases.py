"""P3's 15 s from a node's failure to the release of its locks."""

import os
import signal
import time

from administration.helpers import open_file
from expected_failure import expect_failure, known_issue
from local_cluster import LOCK_RELEASE_TIMEOUT, wait_until
from test_cephfs_fencing import queue_waiter
from test_fence_agents import list_nodes_by_role, start_cluster_with_agent
from test_request_order import create_file_of_master

pytestmark = known_issue


def test_release_is_in_time_after_both_fencing_members_have_failed(start_cluster, connect):
    cluster = start_cluster_with_agent(start_cluster, 5, "sleep 9")
    *fencing_ids, survivor_id, _, holder_id = list_nodes_by_role(cluster)
    pids = [cluster.get_node_status(node_id)["pid"] for node_id in fencing_ids]
    session = connect(cluster, survivor_id)
    path = create_file_of_master(session, survivor_id)
    open_file(connect(cluster, holder_id), path).lock(0, 1)
    request = open_file(session, path).lock_async(0, 1)
    assert request.wait_until_queued(10)
    cluster.pause_node(holder_id)
    failure_time = time.monotonic()
    time.sleep(10)  # Both run the agent.
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    request.result(60)
    with expect_failure():
        assert time.monotonic() - failure_time < LOCK_RELEASE_TIMEOUT


def test_release_is_in_time_beside_a_silent_cephfs_client(
        start_ceph_cluster, ceph, connect, tmp_path, exit_stack):
    cluster = start_ceph_cluster(3)
    _, _, request = queue_waiter(cluster, connect, 1)
    client = "reader" + os.urandom(4).hex()
    ceph.mount_client(client, tmp_path / client)
    exit_stack.callback(ceph.unmount_client, client)
    for name in ("temporary", "log"):
        os.listdir(tmp_path / client / cluster.storage_directories[0].name / "cluster" / name)
    os.kill(ceph.get_client_pid(client), signal.SIGSTOP)
    exit_stack.callback(os.kill, ceph.get_client_pid(client), signal.SIGCONT)
    cluster.kill_node(1)
    with expect_failure():
        wait_until(request.done, LOCK_RELEASE_TIMEOUT, "the release")
