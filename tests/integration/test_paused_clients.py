"""A client that hangs keeps its locks while its host answers."""

import os
import signal
import subprocess
import sys
import time

import pytest

import godwit
from administration.helpers import make_set_arguments, open_file, query_cli
from local_cluster import BUILD_DIRECTORY, is_process_stopped, wait_until
from namespace_cluster import NamespaceCluster, run_ip
from protocol.raw_client import RawClient
from smb import raw_client as smb
from smb.samba_programs import get_credentials

MIB = 1 << 20
# Beyond the 60 s after which a silent host's connection ends, and a moved session expired.
PAUSE_SECONDS = 66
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


def test_paused_clients_keep_their_opens_until_they_disconnect(start_cluster, connect):
    cluster = start_cluster(4)
    names = ("native reader", "smb reader", "moved", "moved from a stopped node")
    for name in names:
        (cluster.share_directory / name).write_bytes(bytes(MIB))
    native_reader = RawClient(cluster, 0).log_on()
    handle_id = native_reader.open_file("native reader", share_access=0).open.handle_id
    smb_reader = smb.RawClient(cluster.get_node_status(0)["smb_address"])
    smb_reader.log_on(*get_credentials(cluster))
    smb_reader.connect_tree()
    file_id = smb_reader.open_file("smb reader", share="")
    moved_client = RawClient(cluster, 1).log_on()
    moved_client.open_file("moved", share_access=0)
    unobserved_client = RawClient(cluster, 3).log_on()
    unobserved_client.open_file("moved from a stopped node", share_access=0)
    observer = connect(cluster, 2)

    for _ in range(32):
        native_reader.send_request(read={"handle_id": handle_id, "length": MIB})
        smb_reader.send_request(smb.Command.READ, smb.encode_read(file_id, MIB), MIB)
    cluster.run_cli("node", "drain", 1)
    cluster.terminate_node(3)
    time.sleep(PAUSE_SECONDS)

    for name in names:
        with pytest.raises(godwit.SharingViolation):
            observer.open("data", name)
    # These responses exceed the sockets' buffers, so the connections are still open.
    assert all(len(native_reader.receive_response().data) == MIB for _ in range(32))
    moved_client.reset_connection()
    wait_until(lambda: not query_cli(cluster, "who", "data/moved")["handles"],
               description="the end of the moved session")


def start_paused_client(start_cluster, connect, exit_stack, probe_port):
    """Returns the cluster, the process that has a lock through node 0, and another's handle."""
    cluster = start_cluster(
        2, arguments=make_set_arguments("testing.paused_client_timeout_ms=2000"))
    handle = open_file(connect(cluster, 1), "file")
    client = exit_stack.enter_context(subprocess.Popen(
        [sys.executable, "-c", CLIENT_PROGRAM, cluster.config_path, probe_port],
        env={"PYTHONPATH": str(BUILD_DIRECTORY / "python")}))
    exit_stack.callback(client.kill)
    wait_until(lambda: is_process_stopped(client.pid))
    return cluster, client, handle


@pytest.mark.parametrize("probe_port", ["open", "blocked"])
def test_paused_client_keeps_its_lock_after_a_stop(start_cluster, connect, exit_stack, probe_port):
    cluster, _, handle = start_paused_client(start_cluster, connect, exit_stack, probe_port)
    cluster.terminate_node(0)
    with pytest.raises(godwit.LockNotGranted):
        handle.lock(0, 1, timeout=8)


def test_paused_client_that_exits_after_a_stop_loses_its_lock(start_cluster, connect, exit_stack):
    cluster, client, handle = start_paused_client(start_cluster, connect, exit_stack, "open")
    time.sleep(6)  # Its node connects to its probe port after 5 s.
    cluster.terminate_node(0)
    client.kill()
    handle.lock(0, 1, timeout=30)


def test_paused_client_keeps_its_lock_through_a_short_outage(memory_directory, connect, exit_stack):
    if not NamespaceCluster.is_supported():
        pytest.skip("network namespaces need root")
    cluster = NamespaceCluster(memory_directory, "192.0.2.{}/24", node_count=2,
                               settings=["testing.paused_client_timeout_ms=2000"])
    exit_stack.callback(cluster.stop)
    cluster.start()
    cluster, _, handle = start_paused_client(lambda *_, **__: cluster, connect, exit_stack, "open")
    time.sleep(6)  # Its node connects to its probe port after 5 s.
    rule = "to 192.0.2.1 ipproto tcp sport 32768-65534 unreachable"
    run_ip(f"-n {cluster._namespace}-1 rule add {rule}")
    os.kill(cluster.get_node_status(0)["pid"], signal.SIGTERM)
    with pytest.raises(godwit.LockNotGranted):
        handle.lock(0, 1, timeout=8)
