"""No process of a `godwit lock` command runs under another client's lock."""

import contextlib
import os
import pty
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

import godwit
from local_cluster import get_program_path, wait_until
from protocol.raw_client import get_node_address
from protocol.tcp_proxy import TcpProxy

SHELL = ["sh", "-c", '"$@"; exit $?', "sh"]
WORKER = ["sh", "-c", "echo $$; exec sleep 60"]


def get_process_state(pid):
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0]
    return "Z"


def get_parent_pid(pid):
    return int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[1])


def list_lease_markers(cluster, node_id):
    return list(cluster.directory.glob(f"storage/cluster/incarnations/{node_id}.*.client-lease"))


def has_ended(pid):
    return get_process_state(pid) in "ZX"


@pytest.fixture
def start_worker(start_cli):
    """A function (config_path, path, *prefix) that returns `godwit lock` and its worker's ID."""

    def start_command(config_path, path, *prefix):
        process = start_cli(config_path, "--node", 0, "lock", path, "--", *prefix, *WORKER)
        return process, int(process.stdout.readline())

    return start_command


@pytest.mark.parametrize("prefix", [
    SHELL,
    [*SHELL, "timeout", "60"],
    ["sh", "-c", '(setsid "$@" &); sleep 60', "sh"],
    pytest.param(["setpriv", "--reuid=65534"],
                 marks=pytest.mark.skipif(os.geteuid() != 0, reason="setpriv needs root")),
])
@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM])
def test_descendants_end_before_the_release(cluster, shared_session, test_directory, start_worker,
                                            prefix, signal_number):
    path = f"{test_directory}/lock"
    process, worker_pid = start_worker(cluster.config_path, f"data/{path}", *prefix)
    with shared_session.open("data", path, "rw", "rw") as handle:
        process.send_signal(signal_number)
        handle.lock(0, 1, timeout=30)
        assert has_ended(worker_pid)


@pytest.mark.parametrize("is_nested", [False, True])
def test_other_process_groups_end_with_the_node(fresh_cluster, start_worker, is_nested):
    inner_lock = [get_program_path("godwit"), "--config", fresh_cluster.config_path, "--node", 1,
                  "lock", "data/inner", "--", *SHELL]
    process, worker_pid = start_worker(fresh_cluster.config_path, "data/lock",
                                       *(inner_lock if is_nested else [*SHELL, "timeout", "60"]))
    fresh_cluster.kill_node(0)
    assert process.wait() == 7
    assert has_ended(worker_pid)


def test_command_ends_with_the_node_while_godwit_is_paused(fresh_cluster, start_worker):
    process, worker_pid = start_worker(fresh_cluster.config_path, "data/lock")
    process.send_signal(signal.SIGSTOP)
    fresh_cluster.kill_node(0)
    wait_until(lambda: has_ended(worker_pid), 15)
    process.send_signal(signal.SIGCONT)
    assert process.wait() == 7


@pytest.fixture
def disconnected_worker_pid(fresh_cluster, start_worker, exit_stack):
    """Of a holder whose node is killed while its connection stays open and silent."""
    host, port = get_node_address(fresh_cluster, 0)
    proxy = TcpProxy((host, port))
    exit_stack.callback(proxy.close)
    config_path = fresh_cluster.directory / "proxied.toml"
    config_path.write_text(fresh_cluster.config_path.read_text().replace(
        f"{host}:{port}", f"127.0.0.1:{proxy.port}"))
    _, worker_pid = start_worker(config_path, "data/lock")
    proxy.relays[0].is_suspended = True
    fresh_cluster.kill_node(0)
    return worker_pid


def test_next_command_waits_for_holder_that_misses_the_crash(fresh_cluster,
                                                             disconnected_worker_pid):
    result = fresh_cluster.run_cli("--node", 1, "lock", "data/lock", "--", "sh", "-c",
                                   f"cat /proc/{disconnected_worker_pid}/stat; true")
    assert result.stdout.rpartition(")")[2].split()[:1] in ([], ["Z"])


def test_other_client_waits_for_holder_that_misses_the_crash(fresh_cluster, connect, request):
    handle = connect(fresh_cluster, 1).open("data", "lock", "rw", "rw", "open_if")
    worker_pid = request.getfixturevalue("disconnected_worker_pid")
    handle.lock(0, 1, timeout=30)
    assert get_process_state(worker_pid) in "TZX"


def test_moved_session_keeps_the_lease_of_its_previous_node(fresh_cluster, start_worker):
    _, worker_pid = start_worker(fresh_cluster.config_path, "data/lock")
    guard_pid = get_parent_pid(worker_pid)
    fresh_cluster.run_cli("node", "drain", 2)
    os.kill(guard_pid, signal.SIGSTOP)  # So it confirms no lease at the new node.
    try:
        fresh_cluster.run_cli("node", "drain", 0)
        assert list_lease_markers(fresh_cluster, 1)
    finally:
        os.kill(guard_pid, signal.SIGCONT)


def test_node_withdraws_its_lease_marker_after_the_command(fresh_cluster, start_worker):
    process, _ = start_worker(fresh_cluster.config_path, "data/lock")
    assert list_lease_markers(fresh_cluster, 0)
    process.terminate()
    wait_until(lambda: not list_lease_markers(fresh_cluster, 0))


def test_command_ends_with_the_node_while_the_guard_is_paused(fresh_cluster, connect, start_worker):
    handle = connect(fresh_cluster, 1).open("data", "lock", "rw", "rw", "open_if")
    process, worker_pid = start_worker(fresh_cluster.config_path, "data/lock")
    guard_pid = get_parent_pid(worker_pid)
    os.kill(guard_pid, signal.SIGSTOP)
    try:
        fresh_cluster.kill_node(0)
        handle.lock(0, 1, timeout=30)
        assert has_ended(worker_pid)
    finally:
        os.kill(guard_pid, signal.SIGCONT)
    assert process.wait() == 7


def test_lock_outlasts_the_command_if_the_guard_is_killed(cluster, shared_session, test_directory,
                                                          start_worker):
    path = f"{test_directory}/lock"
    process, worker_pid = start_worker(cluster.config_path, f"data/{path}", *SHELL)
    process.send_signal(signal.SIGSTOP)  # It kills the descendants only after the lock request.
    os.kill(get_parent_pid(get_parent_pid(worker_pid)), signal.SIGKILL)
    with shared_session.open("data", path, "rw", "rw") as handle:
        try:
            with pytest.raises(godwit.LockNotGranted):
                handle.lock(0, 1, timeout=1)
        finally:
            process.send_signal(signal.SIGCONT)
        handle.lock(0, 1, timeout=30)
        assert has_ended(worker_pid)


def test_command_that_ends_during_a_pause_keeps_its_exit_code(cluster, remote_directory, start_cli):
    process = start_cli(cluster.config_path, "lock", f"{remote_directory}/lock", "--",
                        "sh", "-c", "echo $$ $PPID; cat")
    command_pid, parent_pid = map(int, process.stdout.readline().split())
    os.kill(parent_pid, signal.SIGSTOP)
    process.stdin.close()
    wait_until(lambda: has_ended(command_pid))
    time.sleep(3.5)  # Beyond the lease that it has confirmed.
    os.kill(parent_pid, signal.SIGCONT)
    assert process.wait() == 0


def test_stopping_node_disconnects_before_its_locks_are_released(start_slow_cluster, connect,
                                                                 start_worker):
    cluster, storage = start_slow_cluster()
    _, worker_pid = start_worker(cluster.config_path, "data/lock")
    waiter = connect(cluster, 1).open("data", "lock", "rw", "rw").lock_async(0, 1)
    assert waiter.wait_until_queued()
    with storage.add_rule("flush", path="*.dead", block=True, max_count=1) as rule:
        os.kill(cluster.get_node_status(0)["pid"], signal.SIGINT)
        rule.wait_until_blocked()
        with contextlib.suppress(TimeoutError, godwit.Error):
            waiter.result(1)
        assert get_process_state(worker_pid) in "TZX"


def test_descendants_end_with_the_guard(cluster, remote_directory, start_cli):
    process = start_cli(cluster.config_path, "lock", f"{remote_directory}/lock", "--",
                        "sh", "-c", "sleep 60 & echo $! $PPID; wait")
    worker_pid, guard_pid = map(int, process.stdout.readline().split())
    os.kill(guard_pid, signal.SIGKILL)
    assert process.wait() == 128 + signal.SIGKILL
    assert has_ended(worker_pid)


def test_command_gets_the_terminal_and_returns_it(cluster, remote_directory, exit_stack):
    terminal, device = (exit_stack.enter_context(open(end, "r+b", 0)) for end in pty.openpty())
    script = '"$@" sh -c "read line; echo got-\\$line; exec sleep 60"; echo code-$?; read line'
    # A test run in the background of a shell has inherited SIGINT as ignored.
    shell = subprocess.Popen(
        ["env", "--default-signal=INT", "setsid", "--ctty", "sh", "-c", script, "sh",
         get_program_path("godwit"), "--config", cluster.config_path, "lock",
         f"{remote_directory}/lock", "--"],
        stdin=device, stdout=device, stderr=device)
    exit_stack.callback(shell.kill)
    for keys, expected_output in [(b"first\n", b"got-first"), (b"\x03", b"code-130")]:
        terminal.write(keys)
        output = b""
        while expected_output not in output:
            output += terminal.read(100)
    terminal.write(b"second\n")
    assert shell.wait(30) == 0


@pytest.fixture
def start_proxied_command(cluster, remote_directory, start_cli, exit_stack, tmp_path):
    """A function (*command) that returns `godwit lock` and the proxy of its connection."""
    host, port = get_node_address(cluster, 0)
    proxy = TcpProxy((host, port))
    exit_stack.callback(proxy.close)
    config_path = cluster.directory / f"proxied_{proxy.port}.toml"
    config_path.write_text(cluster.config_path.read_text().replace(
        f"{host}:{port}", f"127.0.0.1:{proxy.port}"))
    return lambda *command: (
        start_cli(config_path, "--node", 0, "lock", f"{remote_directory}/lock", "--", *command),
        proxy)


def reset_and_await_resume(proxy):
    relay_count = len(proxy.relays)
    proxy.reset_connections()
    wait_until(lambda: len(proxy.relays) > relay_count)
    time.sleep(0.5)


def test_shell_with_job_control_sees_no_stop(start_proxied_command):
    process, proxy = start_proxied_command(
        "bash", "-c", "set -m; sh -c 'echo started; cat; echo first'; echo second")
    assert process.stdout.readline() == b"started\n"
    for _ in range(3):
        reset_and_await_resume(proxy)
    assert process.communicate(timeout=30)[0].split() == [b"first", b"second"]


def test_resume_continues_no_process_that_another_has_stopped(start_proxied_command):
    process, proxy = start_proxied_command(*SHELL, "setsid", *WORKER)
    worker_pid = int(process.stdout.readline())
    os.kill(worker_pid, signal.SIGSTOP)
    wait_until(lambda: get_process_state(worker_pid) == "T")
    reset_and_await_resume(proxy)
    assert get_process_state(worker_pid) == "T"


def test_resume_continues_a_process_that_was_changing_its_group(start_proxied_command):
    program = ("import os\ngroup = os.getpgrp()\nprint(os.getpid(), flush=True)\n"
               "while True: os.setpgid(0, 0); os.setpgid(0, group)")
    process, proxy = start_proxied_command(*SHELL, sys.executable, "-c", program)
    worker_pid = int(process.stdout.readline())
    for _ in range(12):
        reset_and_await_resume(proxy)
        wait_until(lambda: get_process_state(worker_pid) != "T", 10)


@pytest.mark.parametrize("prefix", [[], SHELL, [*SHELL, "setsid"]])
def test_termination_ends_stopped_process(cluster, remote_directory, start_worker, prefix):
    process, worker_pid = start_worker(cluster.config_path, f"{remote_directory}/lock", *prefix)
    os.kill(worker_pid, signal.SIGSTOP)
    wait_until(lambda: get_process_state(worker_pid) == "T")
    process.terminate()
    assert process.wait(15) == 128 + signal.SIGTERM
    assert has_ended(worker_pid)


def test_ignored_signal_is_no_interruption(cluster, remote_directory, exit_stack):
    process = exit_stack.enter_context(subprocess.Popen(
        ["nohup", get_program_path("godwit"), "--config", cluster.config_path, "lock",
         f"{remote_directory}/lock", "--", "sh", "-c", "sleep 60 & echo $! $PPID; cat"],
        stdin=subprocess.PIPE, stdout=subprocess.PIPE))
    worker_pid, guard_pid = map(int, process.stdout.readline().split())
    os.kill(guard_pid, signal.SIGHUP)
    process.stdin.close()
    assert process.wait(15) == 0
    assert not has_ended(worker_pid)
    os.kill(worker_pid, signal.SIGKILL)


@pytest.mark.skipif(os.geteuid() != 0, reason="unshare needs root")
def test_descendants_end_in_pid_namespace_with_outer_proc(cluster, remote_directory):
    result = subprocess.run(
        ["unshare", "--pid", "--fork", "--kill-child", *SHELL, get_program_path("godwit"),
         "--config", cluster.config_path, "lock", f"{remote_directory}/lock", "--", "sh", "-c",
         "setsid sh -c 'kill $PPID; exec sleep 60' & wait"], timeout=15)
    assert result.returncode == 128 + signal.SIGTERM
