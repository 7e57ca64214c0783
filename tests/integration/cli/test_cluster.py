"""`godwit cluster`, `status` and `node`."""

import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest

from local_cluster import LocalCluster, get_program_path, run_program, wait_until


def get_pids(cluster):
    return [node["pid"] for node in cluster.get_status()["nodes"]]


def run_cluster_command(directory, *arguments):
    return run_program("godwit", "cluster", *arguments, "--dir", directory, check=False)


def test_status_fields(cluster):
    status = cluster.get_status()
    assert set(status) == {"generation", "recovery_master", "nodes"}
    assert [node["state"] for node in status["nodes"]] == ["active"] * 3
    assert set(status["nodes"][0]) == {"id", "pid", "state", "public_addresses", "smb_address"}
    assert cluster.run_cli("status").stdout.count("active") == 3


def test_status_does_not_wait_for_paused_nodes(fresh_cluster):
    for pid in get_pids(fresh_cluster)[:2]:
        os.kill(pid, signal.SIGSTOP)
    start_time = time.monotonic()
    assert 2 in fresh_cluster.get_active_node_ids()
    assert time.monotonic() - start_time < 2.0  # The timeout of one connection attempt.


def test_secrets_are_private(cluster):
    for name in ["client.toml", "tls/ca.key", "nodes/0/node.key", "nodes/0/admin.password",
                 "nodes/0/cluster.secret"]:
        assert (cluster.directory / name).stat().st_mode & 0o077 == 0, name


def test_administrator_uses_files_created_on_storage(shared_session, test_directory,
                                                     storage_directory):
    (storage_directory / "private").mkdir(mode=0o700)
    (storage_directory / "private" / "old").touch(mode=0o600)
    directory = f"{test_directory}/private"
    with shared_session.open("data", f"{directory}/old", access="rw") as handle:
        handle.write(0, b"text")
    shared_session.rename("data", f"{directory}/old", f"{directory}/new")
    assert (storage_directory / "private" / "new").read_text() == "text"


def test_stop_ends_dead_paused_and_running_nodes(fresh_cluster):
    pids = get_pids(fresh_cluster)
    os.kill(pids[0], signal.SIGKILL)
    os.kill(pids[1], signal.SIGSTOP)
    for _ in range(2):
        fresh_cluster.stop()
        assert not any(Path(f"/proc/{pid}").exists() for pid in pids)


def test_start_reuses_directory(fresh_cluster):
    config, pids = fresh_cluster.config_path.read_text(), get_pids(fresh_cluster)
    fresh_cluster.run_cli("put", "-", "data/file", input="text")
    fresh_cluster.start()
    assert get_pids(fresh_cluster) == pids
    fresh_cluster.stop()
    fresh_cluster.start()
    assert fresh_cluster.config_path.read_text() == config
    assert fresh_cluster.run_cli("get", "data/file", "-").stdout == "text"


def test_killed_node_is_restarted(start_cluster):
    cluster = start_cluster(restart=True)
    old_pid = get_pids(cluster)[1]
    cluster.kill_node(1)
    wait_until(lambda: get_pids(cluster)[1] not in (old_pid, None))
    wait_until(lambda: cluster.get_active_node_ids() == {0, 1, 2})


def test_start_node_keeps_no_restart(fresh_cluster):
    fresh_cluster.kill_node(1)
    fresh_cluster.start_node(1)
    assert fresh_cluster.get_active_node_ids() == {0, 1, 2}
    fresh_cluster.kill_node(1)
    result = fresh_cluster.run_cli("status", "--node", 1, "--timeout", 2, check=False)
    assert result.returncode == 7 and "refused" in result.stderr


@pytest.mark.parametrize("command, expected_message", [
    ("start --nodes 0", "--nodes 0"),
    ("start --nodes 4", "has 3 nodes"),
    ("start --nodes 3 --set 2:log_level=loud", "log_level"),
    ("start --nodes 3 --set 3:log_level=info", "--set"),
    ("start-node 3", "expected 0 to 2"),
])
def test_invalid_argument_changes_nothing(cluster, command, expected_message):
    def read_configs():
        return {path: path.read_text() for path in cluster.directory.glob("nodes/*/*.toml")}

    configs = read_configs()
    result = run_cluster_command(cluster.directory, *command.split())
    assert result.returncode == 2 and expected_message in result.stderr
    assert read_configs() == configs


def test_failed_start_shows_log_and_stops_nodes(fresh_cluster):
    fresh_cluster.stop()
    (fresh_cluster.directory / "nodes/2/node.key").unlink()
    result = run_cluster_command(fresh_cluster.directory, "start", "--nodes", 3)
    assert result.returncode == 1 and "node.key" in result.stderr
    assert fresh_cluster.run_cli("status", "--timeout", 0.5, check=False).returncode == 7


def test_confirm_dead_releases_locks_after_fencing_failure(start_cluster, connect):
    settings = ["cluster.fencing=command", 'cluster.fence_agent=["/bin/false"]',
                "2:testing.host_id=other", "nodes.2.fence_parameters.plug=b"]
    cluster = start_cluster(arguments=[f"--set={setting}" for setting in settings])
    handle = connect(cluster, 2).open(
        "data", "file", access="rw", share_mode="rw", disposition="create")
    handle.lock(0, 1, exclusive=True)
    assert cluster.run_cli("node", "confirm-dead", 2, check=False).returncode == 2
    cluster.kill_node(2)
    wait_until(lambda: "confirm-dead 2" in cluster.run_cli("status").stdout)
    cluster.run_cli("node", "confirm-dead", 2)
    cluster.run_cli("lock", "--wait", 15, "data/file", "--", "true")


def test_created_node_directories_are_self_contained(tmp_path, exit_stack):
    network = f"127.0.{1 + os.getpid() % 255}"
    for name in ["cluster", "data"]:
        (tmp_path / "storage" / name).mkdir(parents=True)
    arguments = ["create", "--storage", tmp_path / "storage", "--set", "state_directory=state",
                 "--host", f"{network}.1", "--public-address", f"{network}.101/8",
                 "--host", f"{network}.2", "--public-address", f"{network}.102/8"]
    refused = run_cluster_command(tmp_path / "office", *arguments, "--set", "1:cluster.fencng=x")
    assert refused.returncode == 2 and 'unknown key "cluster.fencng"' in refused.stderr
    assert run_cluster_command(tmp_path / "office", *arguments).returncode == 0
    assert run_cluster_command(tmp_path / "office", *arguments).returncode == 6
    for node_id in range(2):
        directory = shutil.move(tmp_path / f"office/nodes/{node_id}", tmp_path / f"host{node_id}")
        options = ["--config", directory / "godwitd.toml"]
        run_program("godwitd", *options, "--create-cluster")
        daemon = exit_stack.enter_context(subprocess.Popen([get_program_path("godwitd"), *options]))
        exit_stack.callback(daemon.kill)
    wait_until(lambda: LocalCluster(tmp_path / "office").get_active_node_ids() == {0, 1})
