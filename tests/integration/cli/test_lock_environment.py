"""`godwit lock` ends only its own command, and only if the lock is in doubt."""

import os
import re
import select
import signal
import subprocess
import sys
import time

import pytest

from cli.test_lock_processes import SHELL, WORKER, get_parent_pid, get_process_state, has_ended
from local_cluster import get_program_path, wait_until


@pytest.mark.parametrize(("target", "signal_number", "expected_code"), [
    ("guard", signal.SIGKILL, 128 + signal.SIGKILL), ("guard", signal.SIGSTOP, 7),
    ("godwit", signal.SIGKILL, -signal.SIGKILL), ("godwit", signal.SIGTERM, 128 + signal.SIGTERM)])
def test_inherited_child_survives(cluster, remote_directory, exit_stack, target, signal_number,
                                  expected_code):
    process = exit_stack.enter_context(subprocess.Popen(
        ["sh", "-c", 'sleep 100 & echo $!; exec "$@"', "sh", get_program_path("godwit"),
         "--config", cluster.config_path, "lock", f"{remote_directory}/lock", "--", *WORKER],
        stdin=subprocess.DEVNULL, stdout=subprocess.PIPE))
    exit_stack.callback(process.kill)
    service_pid, worker_pid = (int(process.stdout.readline()) for _ in range(2))
    pid = get_parent_pid(worker_pid) if target == "guard" else process.pid
    os.kill(pid, signal_number)
    wait_until(lambda: has_ended(worker_pid))
    if signal_number == signal.SIGSTOP:
        os.kill(pid, signal.SIGCONT)
    assert process.wait(30) == expected_code
    assert not has_ended(service_pid)
    os.kill(service_pid, signal.SIGKILL)


def test_command_survives_drain_with_slow_sync(start_slow_cluster, start_cli):
    cluster, storage = start_slow_cluster(2)
    process = start_cli(cluster.config_path, "--node", 0, "lock", "data/lock", "--",
                        "sh", "-c", "echo; cat")
    process.stdout.readline()
    with storage.add_rule("fsync", path="data/lock", block=True) as rule:
        drain = start_cli(cluster.config_path, "--node", 1, "--timeout", 60, "node", "drain", 0)
        rule.wait_until_blocked()
        time.sleep(12)  # The fifth attempt to move the session lasts longer than a lease.
    assert drain.wait() == 0
    process.communicate()
    assert process.returncode == 0


def test_command_ends_before_a_forced_close_releases_its_lock(cluster, shared_session, start_cli,
                                                              test_directory):
    path = f"{test_directory}/lock"
    process = start_cli(cluster.config_path, "lock", f"data/{path}", "--", *WORKER)
    worker_pid = int(process.stdout.readline())
    output = cluster.run_cli("who", f"data/{path}", "--json").stdout
    [session_id] = set(re.findall(r'"session": ?"(\w+)"', output))
    guard_pid = get_parent_pid(worker_pid)
    with shared_session.open("data", path, "rw", "rw") as handle:
        os.kill(guard_pid, signal.SIGSTOP)
        try:
            close = start_cli(cluster.config_path, "session", "close", session_id)
            handle.lock(0, 1, timeout=30)
            assert has_ended(worker_pid)
        finally:
            os.kill(guard_pid, signal.SIGCONT)
    assert (close.wait(), process.wait()) == (0, 7)


@pytest.mark.parametrize("move", [None, "drain", "stop"])
def test_command_ends_before_a_forced_close_of_its_handle(start_cluster, connect, start_cli,
                                                          move):
    cluster = start_cluster(2)
    process = start_cli(cluster.config_path, "--node", "1", "lock", "data/lock", "--", *WORKER)
    worker_pid = int(process.stdout.readline())
    output = cluster.run_cli("who", "data/lock", "--json").stdout
    [handle_id] = set(re.findall(r'"handle": ?"([^"]+)"', output))
    with connect(cluster, 0).open("data", "lock", "rw", "rw") as handle:
        close = start_cli(cluster.config_path, "--node", "0", "handle", "close", handle_id)
        if move:
            log_path = cluster.directory / "nodes/1/godwitd.log"
            wait_until(lambda: "force_close" in log_path.read_text())
            cluster.run_cli("node", "drain", "1") if move == "drain" else cluster.terminate_node(1)
        handle.lock(0, 1, timeout=30)
        assert has_ended(worker_pid)
    assert (close.wait(), process.wait()) == (0, 7)


def test_resume_continues_a_process_that_its_parent_has_continued(proxy, start_cli,
                                                                  remote_directory):
    """The parent does so between the group's stop and its own, as an inner `godwit lock` can."""
    script = """if True:
        import os, signal, subprocess, sys
        worker = subprocess.Popen(["sleep", "100"])
        print(worker.pid)
        for _ in sys.stdin:
            worker.send_signal(signal.SIGSTOP)
            os.waitid(os.P_PID, worker.pid, os.WSTOPPED)
            print()
            while ") T" not in open(f"/proc/{os.getppid()}/stat").read():
                pass
            worker.send_signal(signal.SIGCONT)
            print()"""
    process = start_cli(proxy.config_path, "lock", f"{remote_directory}/lock", "--",
                        *SHELL, *SHELL, "setsid", sys.executable, "-uc", script)
    worker_pid = int(process.stdout.readline())
    leader_pid = os.getpgid(get_parent_pid(get_parent_pid(worker_pid)))
    for _ in range(5):
        process.stdin.write(b"\n")
        process.stdout.readline()
        proxy.reset_connections()
        # The parent misses the group's stop if it gets no processor before its own.
        while not select.select([process.stdout], [], [], 2)[0]:
            proxy.reset_connections()
        assert process.stdout.readline()
        wait_until(lambda: "T" not in map(get_process_state, [worker_pid, leader_pid]))


def test_stopped_node_does_not_await_the_lease_of_a_moved_command(start_cluster, start_cli):
    cluster = start_cluster()
    process = start_cli(cluster.config_path, "--node", "1", "lock", "data/lock", "--", *WORKER)
    worker_pid = int(process.stdout.readline())
    incarnations = cluster.directory / "storage/cluster/incarnations"
    assert list(incarnations.glob("1.*.client-lease"))
    cluster.terminate_node(1)
    assert not list(incarnations.glob("1.*.client-lease"))
    assert list(incarnations.glob("*.client-lease")) and not has_ended(worker_pid)
