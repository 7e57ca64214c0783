"""The return of a public address to a host that was cut off."""

import socket
import struct
from unittest import mock

import pytest

from local_cluster import wait_until
from namespace_cluster import NamespaceCluster
from smb.raw_client import RawClient, Status
from smb.samba_programs import get_credentials

ADDRESS = "192.0.2.101"  # Its home is node 1.


def connect_from_port(cluster, port):
    connection = socket.create_connection((ADDRESS, 445), timeout=10, source_address=("", port))
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    with mock.patch("socket.create_connection", return_value=connection):
        client = RawClient(f"{ADDRESS}:445")
    assert client.log_on(*get_credentials(cluster)) == Status.SUCCESS
    assert client.connect_tree() == Status.SUCCESS
    return client


def test_connection_from_a_reused_port_survives_the_failback(tmp_path, exit_stack):
    if not NamespaceCluster.is_supported():
        pytest.skip("the interface backend needs root, to create network namespaces")
    cluster = NamespaceCluster(tmp_path, "192.0.2.{}/24")
    exit_stack.callback(cluster.stop)
    cluster.start()

    def has_address(node_id):
        return ADDRESS in cluster.list_interface_addresses(node_id)

    wait_until(lambda: has_address(1))
    previous_client = connect_from_port(cluster, 20000)
    cluster.set_link_state(1, "down")
    previous_client.close()
    wait_until(lambda: has_address(0) or has_address(2))
    client = connect_from_port(cluster, 20000)
    exit_stack.callback(client.close)
    file_id = client.open_file("file")
    cluster.set_link_state(1, "up")
    wait_until(lambda: has_address(1))
    assert client.write_data(file_id, 0, b"x") == Status.SUCCESS
