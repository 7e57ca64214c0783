"""Public addresses move, with their SMB clients, until the nodes have similar numbers of those."""

import contextlib
import json
import os
import time

import pytest

from local_cluster import run_cluster, run_program, wait_until
from namespace_cluster import NamespaceCluster
from smb.raw_client import RawClient, Status
from smb.samba_programs import get_credentials, get_smb_address

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="TCP_REPAIR needs CAP_NET_ADMIN")

ADDRESSES = [f"192.0.2.{100 + index}" for index in range(12)]


class Office(NamespaceCluster):
    """Three nodes with four addresses each, and a host for a fourth."""

    def __init__(self, directory, exit_stack):
        super().__init__(directory, "192.0.2.{}/24", address_count=len(ADDRESSES))
        self._exit_stack = exit_stack
        self._files = []
        self._client_counts = {}

    def _create_network(self):
        self.node_count = 4
        super()._create_network()
        self.node_count = 3

    def log_on(self, counts):
        """Logs on at all addresses in proportion to `counts`. Each client locks its own file."""
        port, credentials = get_smb_address(self).rpartition(":")[2], get_credentials(self)
        self._client_counts = dict(zip(ADDRESSES, counts))
        for _, address in sorted((index / count, address)
                                 for address, count in self._client_counts.items()
                                 for index in range(count)):
            client = self._exit_stack.enter_context(
                contextlib.closing(RawClient(f"{address}:{port}")))
            assert client.log_on(*credentials) == client.connect_tree() == Status.SUCCESS
            file_id = client.open_file(f"file{len(self._files)}", share="")
            assert client.lock_range(file_id) == Status.SUCCESS
            self._files.append((client, file_id))

    def count_clients(self):
        return [sum(self._client_counts[address] for address in node["public_addresses"])
                for node in self.get_status()["nodes"]]

    def count_moves(self):
        return sum(path.read_text().count("handed SMB connections over")
                   for path in self.directory.glob("nodes/*/*.log"))

    def check_clients(self):
        for client, file_id in self._files:
            assert client.write_data(file_id, 0, b"x") == Status.SUCCESS


@pytest.fixture
def office(memory_directory, exit_stack):
    cluster = exit_stack.enter_context(run_cluster(memory_directory, Office, exit_stack))
    wait_until(lambda: [len(node["public_addresses"])
                        for node in cluster.get_status()["nodes"]] == [4, 4, 4])
    return cluster


def test_added_drained_and_returning_nodes_get_even_loads(office):
    office.log_on([10] * 12)
    run_program("godwit", "cluster", "add-node", "--dir", office.directory, "--host", "192.0.2.13",
                "--set", "3:testing.host_id=host-3")
    office.run_cli("node", "reload")
    office.start_node(3)
    wait_until(lambda: office.count_clients() == [30, 30, 30, 30])
    time.sleep(2)  # Another move would begin in this time.
    assert office.count_moves() == 3

    office.run_cli("node", "drain", 1)
    assert office.count_clients() == [40, 0, 40, 40]
    office.run_cli("node", "enable", 1)
    wait_until(lambda: office.count_clients() == [30, 30, 30, 30])
    assert office.count_moves() == 9
    office.check_clients()


def test_command_evens_out_a_difference_that_is_tolerated(office):
    office.log_on([40, 20, 20, 8, 20, 20, 24, 20, 20, 24, 20, 20])
    time.sleep(3)  # A move would begin in this time.
    assert office.count_clients() == [96, 80, 80]
    nodes = json.loads(office.run_cli("cluster", "rebalance", "--json").stdout)
    assert [node["client_count"] for node in nodes] == office.count_clients() == [88, 88, 80]
    time.sleep(3)  # The address does not return when the command's request has expired.
    assert office.count_clients() == [88, 88, 80]
    office.check_clients()
