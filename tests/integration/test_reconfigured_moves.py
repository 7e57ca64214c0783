"""Sessions and public addresses move correctly after a change of the configuration."""

import re
import socket
import subprocess
import tomllib

import pytest

from local_cluster import get_program_path, run_program, wait_until
from namespace_cluster import NamespaceCluster


def open_exclusively(session):
    return session.open("data", "model", "rw", "", "open_if")


def get_node_config_path(cluster, node_id):
    return cluster.directory / "nodes" / str(node_id) / "godwitd.toml"


def remove_public_addresses(path):
    path.write_text(re.sub(r"(?s)public_addresses = \[.*?\]", "", path.read_text()))


def test_session_returns_to_a_node_with_a_new_client_address(start_cluster, connect):
    cluster = start_cluster(restart=True)
    remove_public_addresses(cluster.config_path)
    session = connect(cluster, 0, timeout=10)
    handle = open_exclusively(session)
    old_address = tomllib.loads(cluster.config_path.read_text())["nodes"][0]["address"]
    node_paths = [get_node_config_path(cluster, node_id) for node_id in range(3)]
    for path in [cluster.config_path, *node_paths]:
        path.write_text(path.read_text().replace(old_address, old_address.replace(".1:", ".51:")))
    cluster.run_cli("node", "restart", 0)
    wait_until(lambda: handle.write(0, b"new") and session.node_id == 0)


def test_clients_follow_a_move_after_the_authority_was_replaced(
    fresh_cluster, connect, exit_stack, tmp_path
):
    session = connect(fresh_cluster, 0, timeout=10)
    handle = open_exclusively(session)
    process = exit_stack.enter_context(subprocess.Popen(
        [get_program_path("godwit"), "--config", fresh_cluster.config_path, "--node", "0", "lock",
         "data/job", "--", "sh", "-c", "echo; cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE))
    process.stdout.readline()
    for options in ([], ["--finish"]):
        fresh_cluster.run_cli("certificate", "replace-authority", *options,
                              "--dir", fresh_cluster.directory)
    fresh_cluster.terminate_node(0)
    handle.write(0, b"new")
    process.stdin.close()
    assert process.wait(30) == 0

    # An invalid file leaves the last valid authority in use.
    administrator = connect(fresh_cluster)
    pid = next(node.pid for node in administrator.administer("cluster_status").nodes
               if node.id == session.node_id)
    previous_id = session.node_id
    (fresh_cluster.directory / "tls/ca.pem").rename(tmp_path / "ca.pem")
    exit_stack.callback((tmp_path / "ca.pem").rename, fresh_cluster.directory / "tls/ca.pem")
    subprocess.run(["kill", str(pid)], check=True)
    wait_until(lambda: handle.write(0, b"new") and session.node_id != previous_id)


class ClusterWithoutAddresses(NamespaceCluster):
    """Two nodes with `public_interface` but no public address, and a host for a third."""

    def _create_network(self):
        self.node_count = 3
        super()._create_network()
        self.node_count = 2

    def _create_configuration(self):
        super()._create_configuration()
        for path in [self.config_path, *self.directory.glob("nodes/*/godwitd.toml")]:
            remove_public_addresses(path)


def is_listening(address):
    with socket.socket() as connection:
        connection.settimeout(1)
        return connection.connect_ex((address, 4455)) == 0


def test_first_public_address_fails_over_without_a_restart(exit_stack, tmp_path):
    if not NamespaceCluster.is_supported():
        pytest.skip("the interface backend needs root, to create network namespaces")
    cluster = ClusterWithoutAddresses(tmp_path, "192.0.2.{}/24")
    exit_stack.callback(cluster.stop)
    exit_stack.callback(cluster.print_logs)
    cluster.start()
    run_program("godwit", "cluster", "add-node", "--dir", cluster.directory, "--host", "192.0.2.12",
                "--public-address", "192.0.2.102/24", "--set", "2:testing.host_id=host-2")
    cluster.run_cli("node", "reload")
    cluster.start_node(2)
    wait_until(lambda: "192.0.2.102" in cluster.list_interface_addresses(2))
    cluster.run_cli("node", "drain", 2)
    wait_until(lambda: "192.0.2.102" not in cluster.list_interface_addresses(2))
    wait_until(lambda: is_listening("192.0.2.102"), 10)
