"""A persistent handle keeps its locks until 12 s after its node's last heartbeat."""

import os
import signal
import time
from pathlib import Path

from administration.helpers import open_file
from expected_failure import expect_failure, known_issue
from local_cluster import wait_until
from name_helpers import get_status
from smb.test_persistent_handles import PATHS, PersistentClient, open_and_lock
from test_fence_agents import start_cluster_with_agent

pytestmark = known_issue


def test_persistent_locks_outlast_a_restart_beside_a_paused_node(
        start_cluster, connect, connect_smb):
    cluster = start_cluster_with_agent(start_cluster, 3, "sleep 1")
    cluster.run_cli("share", "set", "data", "--continuously-available", "yes")
    session, client = connect(cluster, 0), connect_smb(cluster, 1, PersistentClient)
    for path in PATHS:
        open_and_lock(client, path, share="rw")
    handles = [open_file(session, path) for path in PATHS]
    time.sleep(5)  # Each handle gets its further backups.
    pid = cluster.get_node_status(1)["pid"]
    cluster.pause_node(2)
    os.kill(pid, signal.SIGKILL)
    failure_time = time.monotonic()
    wait_until(lambda: not Path(f"/proc/{pid}").exists())
    cluster.start_node(1)
    wait_until(lambda: session.administer("cluster_status").nodes[2].state == "down")
    statuses = {get_status(handle.lock, 0, 1) for handle in handles}
    assert time.monotonic() - failure_time < 11
    with expect_failure():
        assert statuses == {"LOCK_NOT_GRANTED"}
