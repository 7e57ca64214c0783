"""The locks of a client that is paused while its node stops."""

import subprocess
import sys

import godwit
import pytest

from administration.helpers import make_set_arguments, open_file
from local_cluster import BUILD_DIRECTORY, is_process_stopped, wait_until
from smb.drain_helpers import run_set_up

CLIENT_PROGRAM = """
import os, signal, socket, sys
import godwit

if sys.argv[2] == "blocked":  # A port without a listener rejects the probe, as a firewall does.
    rejecting_socket = socket.socket()
    rejecting_socket.bind(("127.0.0.1", 0))
    godwit._connection.Connection.open_probe_port = lambda _: rejecting_socket.getsockname()[1]
handle = godwit.connect(sys.argv[1], node=0).open("data", "file", "rw", share_mode="rwd")
handle.lock(0, 1)
os.kill(os.getpid(), signal.SIGSTOP)
"""


@pytest.mark.parametrize("probe_port", ["open", pytest.param("blocked", marks=pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="it cannot be told from a vanished client"))])
def test_paused_client_keeps_its_lock_after_a_stop(start_cluster, connect, exit_stack, probe_port):
    with run_set_up():
        cluster = start_cluster(
            2, arguments=make_set_arguments("testing.paused_client_timeout_ms=2000"))
        handle = open_file(connect(cluster, 1), "file")
        client = exit_stack.enter_context(subprocess.Popen(
            [sys.executable, "-c", CLIENT_PROGRAM, cluster.config_path, probe_port],
            env={"PYTHONPATH": str(BUILD_DIRECTORY / "python")}))
        exit_stack.callback(client.kill)
        wait_until(lambda: is_process_stopped(client.pid))
        cluster.terminate_node(0)
    try:
        handle.lock(0, 1, timeout=8)
    except godwit.LockNotGranted:
        return
    raise AssertionError("another client has got the paused client's lock")
