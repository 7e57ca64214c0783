"""The daemon works within the restrictions of its systemd unit."""

import signal
import subprocess
import sys
from pathlib import Path

import godwit
import pytest

from local_cluster import wait_until
from namespace_cluster import NamespaceCluster
from smb.samba_programs import run_smbclient

SANDBOX_COMMAND = [sys.executable, Path(__file__).with_name("unit_sandbox.py")]

pytestmark = pytest.mark.skipif(not NamespaceCluster.is_supported(),
                                reason="capabilities and network namespaces need root")


@pytest.mark.parametrize("statement", ["import socket; socket.socket(socket.AF_IRDA)",
                                       "import os; os.chroot('/')"])
def test_sandbox_kills_a_process_at_a_forbidden_call(statement):
    result = subprocess.run([*SANDBOX_COMMAND, sys.executable, "-c", statement])
    assert result.returncode == -signal.SIGSYS


def test_sandboxed_nodes_serve_users_and_take_over_an_address(exit_stack, tmp_path, connect):
    cluster = NamespaceCluster(tmp_path, "192.0.2.{}/24", command_prefix=SANDBOX_COMMAND)
    exit_stack.callback(cluster.stop)
    exit_stack.callback(cluster.print_logs)
    cluster.start()
    session = connect(cluster, 0)
    session.mkdir("data", "directory")
    session.set_acl("data", "directory", [godwit.AclEntry("Everyone", godwit.Rights.FULL)])
    run_smbclient(cluster, f"put {__file__} directory/a; rename directory/a directory/b; ls")
    handle = session.open("data", "directory/b", "rw", "rw")
    connect(cluster, 2).open("data", "directory/b", "rw", "rw").lock(0, 1)

    cluster.kill_node(2)
    handle.lock(0, 1, timeout=15)
    wait_until(lambda: any("192.0.2.102" in cluster.list_interface_addresses(node_id)
                           for node_id in (0, 1)))
    assert handle.read(0, 1 << 16) == Path(__file__).read_bytes()
    handle.close()
    session.delete("data", "directory/b")
    assert cluster.get_active_node_ids() == {0, 1}
