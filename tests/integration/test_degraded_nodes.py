"""Nodes that run but cannot serve: their storage is not mounted, or a peer link is stalled."""

import contextlib
import errno
import json
import os
import signal
import subprocess
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor

import pytest

import godwit
from administration.helpers import make_set_arguments
from local_cluster import LOCK_RELEASE_TIMEOUT, get_program_path, wait_until
from name_helpers import get_status
from protocol.tcp_proxy import TcpProxy
from smb.drain_helpers import connect_at_public_address


def test_start_on_unmounted_storage_fails_at_once_and_names_the_path(start_cluster):
    cluster = start_cluster(1, restart=True)
    cluster.stop()
    storage = cluster.directory / "storage"
    storage.rename(cluster.directory / "unmounted")
    storage.mkdir()
    with pytest.raises(AssertionError, match="(?s)node 0 exited.*storage/cluster.*mounted"):
        cluster.start_node(0)
    assert not list(storage.iterdir())


def test_an_unmounted_share_is_not_served_from_the_local_disk(mount_point, start_cluster, connect):
    cluster = start_cluster(1)
    cluster.run_cli("share", "add", "second", mount_point, "--write=admin", "--file-system-id=1")
    connect(cluster).mkdir("second", "before")
    subprocess.run(["umount", "--lazy", mount_point], check=True)
    with pytest.raises(godwit.NotFound):
        connect(cluster).mkdir("second", "after")
    assert not list(mount_point.iterdir())
    log_path = cluster.directory / "nodes/0/godwitd.log"
    message = (f'"{mount_point}": '
               "the directory lacks the share's volume ID: its volume is not mounted")
    wait_until(lambda: message in log_path.read_text())


def test_an_open_file_is_replaced_after_its_volume_was_mounted_again(
    mount_point, start_cluster, connect
):
    cluster = start_cluster(1)
    cluster.run_cli("share", "add", "second", mount_point, "--write=admin")
    session = connect(cluster)
    for name in ("document", "temporary"):
        with session.open("second", name, "w", "", "create") as file:
            file.write(0, name.encode())
    with session.open("second", "document", "r", "rwd") as reader:
        subprocess.run(["mount", "--bind", mount_point, mount_point], check=True)
        try:
            session.rename("second", "temporary", "document", replace=True)
            assert reader.read(0, 20) == b"document"
        finally:
            subprocess.run(["umount", "--lazy", mount_point], check=True)
    assert (mount_point / "document").read_bytes() == b"temporary"


def test_a_refusing_node_is_restarted_at_growing_intervals(start_cluster, connect):
    cluster = start_cluster(1, restart=True)
    log_directory = cluster.directory / "storage" / "cluster" / "log"
    contents = {path: path.read_bytes() for path in log_directory.iterdir()}
    for path in contents:
        path.write_bytes(b"damaged")
    cluster.kill_node(0)
    time.sleep(8)
    # The intervals are 2, 4 and 8 s.
    log_text = next(cluster.directory.glob("nodes/0/*.log")).read_text()
    assert 1 <= log_text.count("exit_code=1\n") <= 3
    for path, content in contents.items():
        path.write_bytes(content)
    wait_until(lambda: cluster.run_cli("status", check=False).returncode == 0)
    connect(cluster).mkdir("data", "directory")


@contextlib.contextmanager
def exhaust_reserve(cluster, storage):
    """Fills the cluster directory's volume, and changes the mode of node 2 until that waits."""
    reserve = storage.backing_directory / "cluster/reserve"
    wait_until(lambda: len(list(reserve.glob("*"))) == 32)
    with storage.add_rule("create", path="cluster/temporary/*", error=errno.ENOSPC):
        for command in ["drain", "enable"] * 40:
            # A command takes a file for its view and each round of moves, and can use up the rest.
            file_count = len(list(reserve.iterdir()))
            with contextlib.suppress(subprocess.TimeoutExpired):
                result = cluster.run_cli("--node", 0, "node", command, 2, check=False,
                                         timeout=60 if file_count > 5 else 2)
                is_waiting = "after --timeout" in result.stderr and not any(reserve.iterdir())
                assert result.returncode == 0 or is_waiting, result.stderr
            if file_count == 0:
                break
        assert file_count == 0
        yield


def test_changes_of_mode_on_a_full_volume_leave_room_for_a_failover(start_slow_cluster, connect):
    cluster, storage = start_slow_cluster()
    connect(cluster, 1).open("data", "file", "rw", "rw", "create").lock(0, 1)
    waiter = connect(cluster, 0).open("data", "file", "rw", "rw").lock_async(0, 1)
    with exhaust_reserve(cluster, storage):
        cluster.kill_node(1)
        wait_until(waiter.done, LOCK_RELEASE_TIMEOUT, "the release")
    waiter.result()


def test_stop_keeps_locks_after_the_reserve_is_exhausted(start_slow_cluster, connect, exit_stack):
    cluster, storage = start_slow_cluster()
    connect(cluster, 1).open("data", "file", "rw", "rw", "create").lock(0, 1)
    handle = connect(cluster, 0).open("data", "file", "rw", "rw")
    wait_until(lambda: len(cluster.get_node_status(1)["public_addresses"]) == 1)
    node = cluster.get_node_status(1)
    exit_stack.enter_context(connect_at_public_address(cluster, node["smb_address"]))
    [address] = node["public_addresses"]
    with exhaust_reserve(cluster, storage):
        os.kill(node["pid"], signal.SIGTERM)
        # The locks of SMB clients are retained for 14 s.
        wait_until(lambda: any(address in cluster.get_node_status(node_id)["public_addresses"]
                               for node_id in (0, 2)), 14, "the move of the address")
        wait_until(lambda: not os.path.exists(f"/proc/{node['pid']}"), 60, "the exit")
    wait_until(lambda: 1 not in cluster.get_active_node_ids())
    assert get_status(handle.lock, 0, 1) == "LOCK_NOT_GRANTED"


def test_stop_of_a_drained_node_keeps_locks_without_a_reserve(start_slow_cluster, connect):
    cluster, storage = start_slow_cluster(4)
    for node_id in (0, 1):
        cluster.run_cli("node", "drain", node_id)
    with exhaust_reserve(cluster, storage):
        cluster.kill_node(2, 3)
        wait_until(lambda: cluster.get_node_status(3)["state"] == "down")
        session = connect(cluster, 1)
        session.open("data", "file", "rw", "rw", "create").lock(0, 1)
        handle = connect(cluster, 0).open("data", "file", "rw", "rw")
        assert session.node_id == 1
        pid = cluster.get_node_status(1)["pid"]
        os.kill(pid, signal.SIGTERM)
        wait_until(lambda: not os.path.exists(f"/proc/{pid}"), 60, "the exit")
    wait_until(lambda: cluster.get_node_status(1)["state"] == "down")
    assert get_status(handle.lock, 0, 1) == "LOCK_NOT_GRANTED"


def test_lock_command_outlasts_a_clock_step_on_slow_storage(
        start_slow_cluster, faulty_environment, monkeypatch, exit_stack, tmp_path):
    step_path = tmp_path / "step"
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", faulty_environment["LD_PRELOAD"])
        patch.setenv("CLOCK_STEP_FILE", str(step_path))
        cluster, storage = start_slow_cluster(1)
    command = exit_stack.enter_context(subprocess.Popen(
        [get_program_path("godwit"), "--config", cluster.config_path, "lock", "data/file", "--",
         "sh", "-c", "echo started; read line"], stdin=subprocess.PIPE, stdout=subprocess.PIPE))
    assert command.stdout.readline() == b"started\n"
    storage.set_delay(0.35)
    exit_stack.callback(storage.set_delay, 0)
    for offset_seconds in (0, 60, 120, 180):
        step_path.write_bytes(bytes(offset_seconds))
        time.sleep(3.3)
        assert command.poll() is None, f"offset_seconds={offset_seconds}"


def test_lock_command_outlasts_a_drain_on_a_full_volume(start_slow_cluster):
    cluster, storage = start_slow_cluster(2)
    with cluster.connect() as session:
        session.open("data", "file", "rw", "rw", "create").close()
    storage.add_rule("create", path="cluster/incarnations/*", error=errno.ENOSPC)
    cluster.run_cli("--node", 0, "lock", "data/file", "--", get_program_path("godwit"),
                    "--config", cluster.config_path, "--node", 1, "node", "drain", 0)


@pytest.mark.parametrize("stopped_clocks, confirms_lease", [
    ("", "false"), ("boot", "false"), ("boot,wall", "true")])
def test_resumed_node_without_peers_and_storage_grants_nothing(
        start_slow_cluster, connect, faulty_environment, monkeypatch, exit_stack, stopped_clocks,
        confirms_lease):
    cluster, storage = start_slow_cluster(2, arguments=make_set_arguments(
        "cluster.fencing=command", 'cluster.fence_agent=["/bin/true"]',
        "1:testing.host_id=second", "testing.kill_timer=false",
        f"cluster.confirm_lease={confirms_lease}"))
    cluster.stop()
    with monkeypatch.context() as patch:
        if stopped_clocks:
            patch.setenv("LD_PRELOAD", faulty_environment["LD_PRELOAD"])
            patch.setenv("STOPPED_CLOCKS", stopped_clocks)
        cluster.start_node(0)
    old_handle = connect(cluster, 0).open("data", "file", "rw", "rw", "create")
    cluster.pause_node(0)
    cluster.start_node(1)
    connect(cluster, 1).open("data", "file", "rw", "rw").lock(0, 1)
    cluster.pause_node(1)
    exit_stack.callback(cluster.resume_node, 1)
    with storage.add_rule(path="cluster/*", block=True):
        cluster.resume_node(0)
        pending = old_handle.lock_async(0, 1)
        deadline = time.monotonic() + (10 if stopped_clocks else 1)
        while not pending.done() and time.monotonic() < deadline:
            time.sleep(0.02)
        assert not pending.done(), f"the second lock has result={pending.result()}"


@pytest.fixture
def peer_proxies(fresh_cluster, exit_stack):
    """Proxies on node 2's connections to the other nodes' peer addresses, without heartbeats."""
    fresh_cluster.stop()
    [path] = fresh_cluster.directory.glob("nodes/2/*.toml")
    text = path.read_text()
    proxies = []
    for node in tomllib.loads(text)["nodes"][:2]:
        host, _, port = node["peer_address"].rpartition(":")
        proxies.append(TcpProxy((host, int(port))))
        exit_stack.callback(proxies[-1].close)
        text = text.replace(node["peer_address"], f"127.0.0.1:{proxies[-1].port}")
    fresh_cluster.start_node(0)
    fresh_cluster.start_node(1)
    path.write_text(text)
    fresh_cluster.start_node(2)
    return proxies


def test_a_peer_connection_that_delivers_nothing_is_replaced(fresh_cluster, peer_proxies, connect):
    session = connect(fresh_cluster, 0)
    generation = fresh_cluster.get_status()["generation"]
    peer_proxies[0].drop_responses()
    session.commit("test", put={b"key": b"value"})
    assert any(relay.has_dropped_response for relay in peer_proxies[0].relays)
    assert fresh_cluster.get_status()["generation"] == generation


def test_node_with_slow_peer_links_delays_no_other_nodes_request_beyond_15_s(
        fresh_cluster, peer_proxies, connect, exit_stack):
    """Each message waits 1 s, as for two retransmissions. Node 2 masters a third of the path."""
    path = "/".join(["d"] * 150)
    (fresh_cluster.share_directory / path).mkdir(parents=True)
    executor = exit_stack.enter_context(ThreadPoolExecutor())
    session = connect(fresh_cluster, 0)
    for relay in (relay for proxy in peer_proxies for relay in proxy.relays):
        relay.delay = 1
        exit_stack.callback(setattr, relay, "delay", 0)
    request = executor.submit(session.stat, "data", path)
    wait_until(request.done, LOCK_RELEASE_TIMEOUT, "the stat")
    request.result()


def test_a_slow_node_hands_its_sessions_over_and_status_says_why(
        fresh_cluster, peer_proxies, connect, exit_stack):
    (fresh_cluster.share_directory / "file").touch()
    file = connect(fresh_cluster, 2).open("data", "file", "rw", "")
    for relay in (relay for proxy in peer_proxies for relay in proxy.relays):
        relay.delay = 0.1
        exit_stack.callback(setattr, relay, "delay", 0)
    wait_until(lambda: "Node 2 is degraded: its messages" in fresh_cluster.run_cli("status").stdout,
               15, "the degradation")

    def has_moved():
        report = json.loads(fresh_cluster.run_cli("--node", 0, "who", "data/file", "--json").stdout)
        return [handle["node"] for handle in report["handles"]] in ([0], [1])

    wait_until(has_moved, 15, "the move")
    file.write(0, b"still open")
    assert fresh_cluster.get_active_node_ids() == {0, 1}


def test_a_node_without_peer_links_is_evicted_and_stays_out(fresh_cluster, peer_proxies, connect):
    session = connect(fresh_cluster, 0)
    for proxy in peer_proxies:
        proxy.close()
        proxy.reset_connections()
    start_time = time.monotonic()
    session.commit("test", put={b"key": b"value"})
    assert time.monotonic() - start_time < 20  # The timeout of a commit's step is 30 s.
    status = session.administer("cluster_status")
    assert [node.id for node in status.nodes if node.state == "active"] == [0, 1]
    time.sleep(5)
    assert session.administer("cluster_status").generation == status.generation
