"""Fence agents and hooks while the node that runs them is slow, fails or loses its storage."""

import json
import os
import signal
import time

import pytest

from administration.helpers import make_set_arguments, open_file
from local_cluster import wait_until

RELEASE_TIMEOUT = 15


def start_cluster_with_agent(start_cluster, node_count, script):
    return start_cluster(node_count, arguments=make_set_arguments(
        "cluster.fencing=command", f"cluster.fence_agent={json.dumps(['/bin/sh', '-c', script])}",
        *(f"{node_id}:testing.host_id=host-{node_id}" for node_id in range(node_count))))


def list_nodes_by_role(cluster):
    """Returns the node IDs, with the recovery master first."""
    master = cluster.get_status()["recovery_master"]
    return sorted(range(cluster.node_count), key=lambda node_id: node_id != master)


def is_process_running(pid):
    try:
        with open(f"/proc/{pid}/stat") as file:
            return file.read().rpartition(") ")[2][0] != "Z"
    except (FileNotFoundError, ProcessLookupError):
        return False


def test_agent_that_exceeds_its_timeout_succeeds_with_more_time(start_cluster, connect):
    cluster = start_cluster(arguments=make_set_arguments(
        "cluster.fencing=command", 'cluster.fence_agent=["/bin/sleep", "1.5"]',
        "cluster.fence_agent_timeout_ms=1000", "2:testing.host_id=other"))
    open_file(connect(cluster, 2), "file").lock(0, 1)
    waiter = open_file(connect(cluster, 0), "file").lock_async(0, 1)
    assert waiter.wait_until_queued(10)
    cluster.pause_node(2)
    waiter.result(30)


def test_masters_failure_during_a_slow_fence_does_not_postpone_the_release(start_cluster, connect):
    check_release_during_slow_fence(start_cluster, connect, 1, RELEASE_TIMEOUT - 7)


def test_third_member_repeats_a_fence_whose_two_members_have_failed(start_cluster, connect):
    check_release_during_slow_fence(start_cluster, connect, 2, RELEASE_TIMEOUT)


def check_release_during_slow_fence(start_cluster, connect, failure_count, timeout):
    """Pauses the master, and with `failure_count` 2 also the second member that runs the agent.
    The lock must be released within `timeout` seconds of that."""
    cluster = start_cluster_with_agent(start_cluster, 5, "sleep 8")
    *node_ids, victim = list_nodes_by_role(cluster)
    survivor = node_ids[failure_count]
    session = connect(cluster, survivor)
    pids = [cluster.get_node_status(node_id)["pid"] for node_id in node_ids[:failure_count]]
    for index in range(100):
        handle = open_file(session, f"file{index}")
        file = {"share": "data", "path": f"file{index}"}
        record = session.administer("inspect", subject="RECORD", file=file).record
        if record.location_master == survivor:
            break
    open_file(connect(cluster, victim), file["path"]).lock(0, 1)
    waiter = handle.lock_async(0, 1)
    assert waiter.wait_until_queued(10)
    cluster.pause_node(victim)
    time.sleep(7)
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    wait_until(waiter.done, timeout, "the release")
    waiter.result()


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM])
def test_agent_ends_with_its_daemon(start_cluster, tmp_path, signal_number):
    pid_path = tmp_path / "pid"
    cluster = start_cluster_with_agent(start_cluster, 2, f"sleep 9 & echo $! >> {pid_path}; wait")
    master, victim = list_nodes_by_role(cluster)
    master_pid = cluster.get_node_status(master)["pid"]
    cluster.pause_node(victim)
    wait_until(lambda: pid_path.exists() and pid_path.read_text())
    os.kill(master_pid, signal_number)
    wait_until(lambda: not is_process_running(master_pid))
    wait_until(lambda: not is_process_running(int(pid_path.read_text())), 3, "the agent's end")


def test_node_is_not_admitted_while_a_non_member_runs_its_agent(
        mount_slow_storage, start_mounted_cluster, tmp_path):
    storages = [mount_slow_storage() for _ in range(2)]
    agent = json.dumps(["/bin/sh", "-c", f"cd {tmp_path}; touch started; sleep 2; touch ended"])
    cluster = start_mounted_cluster(
        [storage.mount_point for storage in storages],
        ["cluster.fencing=command", f"cluster.fence_agent={agent}",
         "cluster.fence_agent_timeout_ms=4000"])
    cluster.kill_node(0, 1)
    for node_id in (0, 1):
        cluster.processes[node_id].wait()
    [host_path] = storages[0].backing_directory.glob("cluster/incarnations/1.*.host")
    for node_id in (0, 1):
        cluster.start_process(node_id)
    wait_until((tmp_path / "started").exists)
    host_path.with_suffix(".dead").touch()
    wait_until(lambda: not host_path.exists(), description="the admission of node 1")
    assert (tmp_path / "ended").exists()


def test_master_with_slow_storage_does_not_delay_a_release(
        mount_slow_storage, start_mounted_cluster, connect):
    storages = [mount_slow_storage(thread_count=32) for _ in range(3)]
    cluster = start_mounted_cluster(
        [storage.mount_point for storage in storages],
        ["cluster.fencing=command", 'cluster.fence_agent=["/bin/true"]'])
    master, survivor, victim = list_nodes_by_role(cluster)
    open_file(connect(cluster, victim), "file").lock(0, 1)
    waiter = open_file(connect(cluster, survivor), "file").lock_async(0, 1)
    assert waiter.wait_until_queued(10)
    storages[master].set_delay(0.7)
    try:
        cluster.kill_node(victim)
        wait_until(waiter.done, RELEASE_TIMEOUT, "the release")
    finally:
        storages[master].set_delay(0)
    waiter.result()


def test_hook_on_blocked_storage_stops_no_node(mount_slow_storage, start_cluster, connect):
    storage = mount_slow_storage(thread_count=32)
    hook_path = storage.backing_directory / "hook"
    hook_path.write_text("#!/bin/sh\n")
    hook_path.chmod(0o755)
    cluster = start_cluster(arguments=make_set_arguments(
        f'hooks.monitor=["{storage.mount_point}/hook"]', "hooks.monitor_interval_ms=200"))
    holder = open_file(connect(cluster, 0), "file")
    holder.lock(0, 1)
    with storage.add_rule(block=True) as rule:
        rule.wait_until_blocked()
        time.sleep(7)  # A stuck record loop ends its process within 6 s.
    holder.unlock(0, 1)
