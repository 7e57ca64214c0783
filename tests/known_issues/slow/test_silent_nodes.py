"""A silent node may delay the requests that do not conflict with its clients for about 0.3 s."""

import functools
import os
import signal
import subprocess
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor

import pytest

from administration.helpers import open_file, read_log
from expected_failure import expect_failure, known_issue
from known_issues.slow.responses import is_answered
from local_cluster import wait_until
from namespace_cluster import NamespaceCluster
from smb.raw_client import RawClient, Status
from smb.samba_programs import get_credentials
from smb.test_application_instances import InstanceClient
from test_unrelated_locks import unfenceable_cluster, wait_for_eviction  # noqa: F401

pytestmark = known_issue

PATHS = [f"entry{index}" for index in range(24)]  # Each node is the master of some.
MAX_DELAY = 1.5


def measure_longest_call(functions):
    """Calls `functions` concurrently, and returns the seconds until all have returned."""
    start_time = time.monotonic()
    with ThreadPoolExecutor(len(functions)) as executor:
        list(executor.map(lambda function: function(), functions))
    return time.monotonic() - start_time


@pytest.fixture
def silent_cluster(unfenceable_cluster, connect, exit_stack):  # noqa: F811
    """A client of node 2 has locked byte 0 of `locked`. That node is evicted, but not fenced."""
    open_file(connect(unfenceable_cluster, 2), "locked").lock(0, 1)
    unfenceable_cluster.pause_node(2)
    exit_stack.callback(unfenceable_cluster.resume_node, 2)
    wait_for_eviction(connect(unfenceable_cluster, 0), 2)
    return unfenceable_cluster


def test_directory_deletion_does_not_wait_for_a_drained_node(fresh_cluster, connect, exit_stack):
    fresh_cluster.run_cli("node", "drain", 2)
    deletions = []
    for path in PATHS:
        session = connect(fresh_cluster, 0)
        session.mkdir("data", path)
        session.mkdir("data", f"{path}/empty")
        deletions.append(functools.partial(session.delete, "data", f"{path}/empty"))
    fresh_cluster.pause_node(2)
    exit_stack.callback(fresh_cluster.resume_node, 2)
    duration = measure_longest_call(deletions)
    with expect_failure():
        assert duration < MAX_DELAY


def test_reader_does_not_wait_for_a_reader_of_a_degraded_node(run_new_cluster, connect, exit_stack):
    cluster = run_new_cluster(NamespaceCluster, "192.0.2.{}/24", node_count=4)
    pid = cluster.get_node_status(3)["pid"]
    settings = tomllib.loads((cluster.directory / "nodes/3/godwitd.toml").read_text())
    port = settings["nodes"][3]["peer_address"].rpartition(":")[2]
    reader, session = RawClient("192.0.2.13:445"), connect(cluster, 0)  # Its fixed address.
    exit_stack.callback(reader.close)
    assert reader.log_on(*get_credentials(cluster)) == reader.connect_tree() == Status.SUCCESS
    command = ["nsenter", f"--target={pid}", "--net", "nft"]
    subprocess.run([*command, f"""table ip loss {{ chain input {{
        type filter hook input priority 0;
        tcp sport {port} numgen random mod 100 < 45 drop;
        tcp dport {port} numgen random mod 100 < 45 drop; }}; }}"""], check=True)
    wait_until(lambda: "this node is degraded" in read_log(cluster, 3), 60)
    subprocess.run([*command, "flush ruleset"], check=True)
    time.sleep(4)
    for path in PATHS:
        (cluster.share_directory / path).touch()
        reader.open_file(path, access="r")
    os.kill(pid, signal.SIGSTOP)
    duration = measure_longest_call(
        [functools.partial(open_file, session, path, "r", "rwd") for path in PATHS])
    with expect_failure():
        assert duration < MAX_DELAY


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
