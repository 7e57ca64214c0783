"""`godwit lock`, and the C++ example that locks."""

import concurrent.futures
import signal
import time

import pytest

from local_cluster import LOCK_RELEASE_TIMEOUT, run_program, wait_until


@pytest.fixture
def hold_lock(start_cli):
    """A function that returns a process which holds a lock until its input ends."""

    def start_holder(config_path, *arguments, script="cat"):
        holder = start_cli(config_path, "lock", *arguments, "--", "sh", "-c", f"echo; {script}")
        assert holder.stdout.readline() == b"\n"
        return holder

    return start_holder


@pytest.fixture
def path(remote_directory):
    return f"{remote_directory}/lock"


def test_passes_arguments_and_exit_code(cluster, path):
    words = ["--json", "status", "--", "", "[a,b]", "$(id)"]
    output = cluster.run_cli("lock", path, "--", "printf", "%s\n", *words).stdout
    assert output.splitlines() == words
    assert cluster.run_cli("lock", path, "--", "sh", "-c", "exit 42", check=False).returncode == 42
    assert cluster.run_cli("lock", path, "--", "/absent", check=False).returncode == 127


def test_fencing_tokens_increase(cluster, path):
    command = ["lock", path, "--", "printenv", "GODWIT_FENCING_TOKEN"]
    first, second = ([int(part) for part in cluster.run_cli(*command).stdout.split(":")]
                     for _ in range(2))
    assert first < second


def test_conflicts_and_waits_across_nodes(cluster, hold_lock, start_cli, path):
    holder = hold_lock(cluster.config_path, "--node", 0, "--shared", "--length", 10, path)
    for option, expected_exit_code in [("-n", 4), ("-w0.1", 4), ("-ns", 0), ("--offset=10", 0)]:
        result = cluster.run_cli("lock", "--node", 1, option, path, "--", "true", check=False)
        assert result.returncode == expected_exit_code, option
    waiter = start_cli(cluster.config_path, "lock", "--node", 2, "-v", path, "--", "echo", "ran")
    assert b"waiting" in waiter.stderr.readline()
    holder.stdin.close()
    assert waiter.communicate()[0] == b"ran\n"


def test_forwards_sigterm(cluster, hold_lock, path):
    holder = hold_lock(cluster.config_path, path)
    holder.terminate()
    assert holder.wait() == 128 + signal.SIGTERM


def test_command_continues_after_connection_reset(proxy, hold_lock, path):
    holder = hold_lock(proxy.config_path, path)
    proxy.reset_connections()
    wait_until(lambda: len(proxy.relays) > 1)
    assert holder.communicate(b"input") == (b"input", b"")
    assert holder.returncode == 0


def test_command_ends_before_a_closed_proxy_costs_its_lock(cluster, proxy, hold_lock, path,
                                                           tmp_path):
    log = tmp_path / "log"
    holder = hold_lock(proxy.config_path, path,
                       script=f"while :; do echo first >>{log}; sleep 0.01; done")
    proxy.close()
    for relay in proxy.relays:
        relay.close_server_side()
    cluster.run_cli("lock", path, "--", "sh", "-c", f"echo next >>{log}")
    assert holder.wait() == 7
    assert log.read_text().split()[-1] == "next"


def test_command_is_killed_with_its_node(fresh_cluster, hold_lock):
    holder = hold_lock(fresh_cluster.config_path, "--node", 1, "data/lock", script="cat; echo ran")
    fresh_cluster.kill_node(1)
    assert holder.wait(LOCK_RELEASE_TIMEOUT) == 7
    assert holder.stdout.read() == b""  # The end of the pipe shows that `cat` was killed too.


def test_command_ends_before_paused_node_loses_lock(fresh_cluster, hold_lock, tmp_path):
    log = tmp_path / "log"
    holder = hold_lock(fresh_cluster.config_path, "--node", 1, "data/lock", script=(
        f"trap 'echo signal >>{log}' TERM; while :; do echo first >>{log}; sleep 0.01; done"))
    fresh_cluster.pause_node(1)
    fresh_cluster.run_cli("lock", "--node", 2, "data/lock", "--", "sh", "-c", f"echo next >>{log}")
    assert holder.wait() == 7
    lines = log.read_text().split()
    assert "signal" in lines and lines[-1] == "next"


def test_command_outlives_lease_and_short_pause(fresh_cluster, hold_lock):
    holder = hold_lock(fresh_cluster.config_path, "--node", 1, "data/lock", script="sleep 4")
    fresh_cluster.pause_node(1)
    time.sleep(1)
    fresh_cluster.resume_node(1)
    assert holder.wait() == 0


def test_example_loses_no_update(cluster, test_directory):
    def increment_counter(_):
        result = run_program("increment-counter", cluster.config_path, f"{test_directory}/counter")
        return int(result.stdout)

    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        assert sorted(pool.map(increment_counter, range(40))) == list(range(1, 41))
