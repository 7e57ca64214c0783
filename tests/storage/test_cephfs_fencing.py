"""Failover under `cephfs` fencing, on a real CephFS with Ceph's default timeouts."""

import datetime
import json
import os
import signal
import subprocess
import time

import godwit
import pytest

from ceph_storage import CEPHFS_AGENT
from local_cluster import LOCK_RELEASE_TIMEOUT, wait_until

# Below the 60 s after which Ceph itself gives up on a silent client.
GRANT_TIMEOUT = 45


def run_agent(ceph, *lines, environment=None, options=()):
    return subprocess.run([CEPHFS_AGENT, "--conf", ceph.config_path, *options],
                          input="\n".join(lines), capture_output=True, text=True, env=environment)


def list_blocklist_years(ceph):
    """Returns the year in which each entry expires, by address."""
    blocklist = json.loads(ceph.run_ceph("osd", "dump", "--format=json"))["blocklist"]
    return {address: int(expiry[:4]) for address, expiry in blocklist.items()}


def queue_waiter(cluster, connect, holder_id):
    """Returns a handle on `holder_id` that holds a lock, and another node's request for it."""
    holder, waiter = (
        connect(cluster, node_id % cluster.node_count).open(
            "data", "file", access="rw", share_mode="rw", disposition="open_if")
        for node_id in (holder_id, holder_id + 1))
    holder.lock(0, 5)
    holder.write(0, b"saved")
    holder.flush()
    request = waiter.lock_async(0, 5)
    assert request.wait_until_queued()
    return holder, waiter, request


@pytest.fixture
def mount_client(ceph, tmp_path, exit_stack):
    """A function (*options) that returns the mount point of a new client."""
    def mount(*options):
        client = "agent" + os.urandom(4).hex()
        ceph.mount_client(client, tmp_path / client, options)
        exit_stack.callback(ceph.unmount_client, client)
        return tmp_path / client

    return mount


@pytest.mark.parametrize("node_count, is_master", [(2, True), (3, True), (3, False)])
def test_a_silent_host_is_fenced_and_returns(start_ceph_cluster, ceph, connect, node_count,
                                             is_master):
    cluster = start_ceph_cluster(node_count)
    node_id = (cluster.get_status()["recovery_master"] + (not is_master)) % node_count
    _, waiter, request = queue_waiter(cluster, connect, node_id)
    old_entries = list_blocklist_years(ceph)
    os.kill(ceph.get_client_pid(cluster.clients[node_id]), signal.SIGSTOP)
    cluster.pause_node(node_id)

    request.result(GRANT_TIMEOUT)
    assert waiter.read(0, 5) == b"saved"
    (address,) = list_blocklist_years(ceph).keys() - old_entries.keys()
    assert list_blocklist_years(ceph)[address] > datetime.date.today().year + 10
    # Its kill timer has fired, and closing its files would wait for the stopped ceph-fuse.
    cluster.processes[node_id].wait(GRANT_TIMEOUT)
    cluster.remount_client(node_id)
    cluster.start_node(node_id)


def test_a_node_exits_when_its_client_is_fenced(start_ceph_cluster, ceph, connect):
    cluster = start_ceph_cluster()
    _, _, request = queue_waiter(cluster, connect, 1)
    ceph.evict_client(cluster.clients[1])
    assert cluster.processes[1].wait(GRANT_TIMEOUT) != 0
    request.result(GRANT_TIMEOUT)
    cluster.remount_client(1)
    cluster.start_node(1)


def test_a_restart_of_the_metadata_server_costs_no_lock(start_ceph_cluster, ceph, connect):
    cluster = start_ceph_cluster()
    holder, _, request = queue_waiter(cluster, connect, 1)
    generation = cluster.get_status()["generation"]
    ceph.restart_mds(delay=5)
    holder.write(0, b"later")
    holder.flush()
    wait_until(lambda: len(cluster.get_active_node_ids()) == 3, GRANT_TIMEOUT)
    assert cluster.get_status()["generation"] == generation and not request.done()
    holder.unlock(0, 5)
    request.result(GRANT_TIMEOUT)


def test_a_clean_exit_needs_no_fence_and_a_crash_of_all_nodes_no_administrator(
        start_ceph_cluster, ceph):
    cluster = start_ceph_cluster(2)
    old_entries = list_blocklist_years(ceph)
    cluster.terminate_node(1)
    cluster.start_node(1)
    for node_id in (0, 1):
        cluster.processes[node_id].send_signal(signal.SIGINT)
    assert [process.wait() for process in cluster.processes.values()] == [0, 0]
    for node_id in (0, 1):
        cluster.start_node(node_id)
    assert list_blocklist_years(ceph) == old_entries

    cluster.kill_node(0, 1)
    for node_id in (0, 1):
        cluster.processes[node_id].wait()
        cluster.remount_client(node_id)
    for node_id in (0, 1):
        cluster.start_process(node_id)
    wait_until(lambda: cluster.run_cli("status", check=False).stdout.count("active") == 2, 60)
    assert len(list_blocklist_years(ceph).keys() - old_entries.keys()) == 2


def test_a_share_is_served_only_through_a_mount_that_a_fence_covers(
        start_ceph_cluster, mount_client, connect):
    listed, unlisted = mount_client(), mount_client()
    cluster = start_ceph_cluster(1, settings=[f'cluster.cephfs_mounts=["{listed}"]'])
    for mount_point in (listed, unlisted):
        (mount_point / mount_point.name).mkdir()
        cluster.run_cli("share", "add", mount_point.name, mount_point / mount_point.name,
                        "--write=admin")
    session = connect(cluster)
    assert session.listdir(listed.name) == []
    with pytest.raises(godwit.Error, match="BAD_NETWORK_NAME"):
        session.listdir(unlisted.name)
    log_path = cluster.directory / "nodes/0/godwitd.log"
    wait_until(lambda: "cluster.cephfs_mounts" in log_path.read_text())


def test_the_agent_fences_one_client_and_can_repeat_that(ceph, mount_client):
    fenced, other = mount_client(), mount_client()
    name = run_agent(ceph, "action=identify", f"path={fenced}").stdout.strip()
    for _ in range(2):
        assert run_agent(ceph, "action=off", name).returncode == 0
    with pytest.raises(OSError):
        (fenced / fenced.name).write_bytes(b"late")
    (other / other.name).write_bytes(b"data")
    assert run_agent(ceph, "action=identify", f"path={fenced}").returncode == 1


def test_the_agent_refuses_what_it_cannot_fence(ceph, mount_client, tmp_path):
    name = run_agent(ceph, "action=identify", f"path={mount_client()}").stdout.strip()
    reconnecting_mount = mount_client("--client-reconnect-stale=true")
    old_entries = list_blocklist_years(ceph)
    for lines, expected in [
            (["action=off"], "no recorded mount"),
            (["action=off", "mount=node1"], "is invalid"),
            (["action=off", name.rpartition("/")[0] + "/0"], "is invalid"),
            (["action=off", "mount=" + "0" * 36 + name[42:]], "belongs to Ceph cluster"),
            (["action=identify", f"path={tmp_path}"], "not on a usable CephFS mount"),
            (["action=identify", f"path={reconnecting_mount}"], "reconnects after a fence"),
            (["action=remount", f"path={tmp_path}"], "/etc/fstab"),
            (["action=reboot"], "is invalid")]:
        result = run_agent(ceph, *lines)
        assert result.returncode == 1 and expected in result.stderr, lines
    assert list_blocklist_years(ceph) == old_entries


def test_the_agent_has_systemd_replace_a_fenced_mount(ceph, mount_client, tmp_path):
    mount_point = mount_client()
    run_agent(ceph, "action=off", run_agent(ceph, "action=identify", f"path={mount_point}").stdout)
    (tmp_path / "fstab").write_text(f"none {mount_point} fuse.ceph _netdev 0 0\n")
    for name in ("umount", "systemctl"):
        (tmp_path / name).write_text(f'#!/bin/sh\necho {name} "$@" >>{tmp_path}/commands\n')
        (tmp_path / name).chmod(0o755)
    environment = os.environ | {"LIBMOUNT_FSTAB": str(tmp_path / "fstab"),
                                "PATH": f"{tmp_path}:{os.environ['PATH']}"}
    result = run_agent(ceph, "action=remount", f"path={mount_point}/cluster",
                       environment=environment, options=["--unit-directory", tmp_path])
    assert result.returncode == 0, result.stderr
    [drop_in] = tmp_path.glob("*.mount.d/godwit.conf")
    assert drop_in.read_text() == "[Mount]\nOptions=_netdev,ceph.client_oc=false\n"
    assert (tmp_path / "commands").read_text().splitlines() == [
        "systemctl daemon-reload",
        f"umount --namespace=1 --lazy --no-canonicalize {mount_point}",
        f"systemctl start {mount_point}"]


def test_a_silent_reader_of_the_cluster_directory_only_delays_a_release(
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
    time.sleep(8)
    assert not request.done(), "a lock was released without a log entry"
    os.kill(ceph.get_client_pid(client), signal.SIGCONT)
    request.result(LOCK_RELEASE_TIMEOUT)
