"""The witness service (MS-SWN), through Samba's rpcclient and smbtorture."""

import os
import re
import resource
import socket
import struct
import subprocess

import pytest

from local_cluster import wait_until
from smb.samba_programs import get_credentials, get_smb_address
from smb.test_persistent_handles import PersistentClient, get_share_capabilities

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="the endpoint mapper has port 135")

CLUSTER_CAPABILITY = 0x40


@pytest.fixture
def witness_cluster(start_cluster):
    cluster = start_cluster(arguments=["--set=smb.witness_port=135"])
    wait_until(lambda: all(node["public_addresses"] for node in cluster.get_status()["nodes"]))
    return cluster


def get_public_address(cluster, node_id):
    return get_smb_address(cluster, node_id).rsplit(":", 1)[0]


def get_fixed_address(cluster, node_id):
    return f"{get_public_address(cluster, 2).rpartition('.')[0]}.{node_id + 1}"


def make_command(cluster, address, options="sign", credentials=None):
    user = "%".join(credentials or get_credentials(cluster))
    return ["rpcclient", "-s", "/dev/null", "-U", user, f"ncacn_ip_tcp:{address}[{options}]"]


def list_interfaces(*arguments, **options):
    command = [*make_command(*arguments, **options), "-c", "GetInterfaceList"]
    return subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


class WitnessClient:
    """An rpcclient that has registered `address` at node 2."""

    def __init__(self, exit_stack, cluster, address, timeout=30):
        self.process = exit_stack.enter_context(subprocess.Popen(
            ["timeout", "60", "stdbuf", "-oL",
             *make_command(cluster, get_fixed_address(cluster, 2))],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1))
        exit_stack.callback(self.process.terminate)
        self.send(f"RegisterEx --net=files --ip={address} --client=desktop --timeout={timeout}")
        self.handle = self.read_until(r"0:[-0-9a-f]{36}")[0]

    def send(self, command):
        print(command, file=self.process.stdin)

    def read_until(self, pattern):
        return next(match for line in self.process.stdout if (match := re.search(pattern, line)))

    def wait_for_notification(self):
        self.send(f"AsyncNotify {self.handle}")
        return self.read_until(r"\S+ -> \w+|Flags.*|WERR_\w+")[0]


@pytest.mark.parametrize("options", ["sign", "seal", "spnego,sign", "spnego,seal"])
def test_other_nodes_are_witnesses(witness_cluster, options):
    address = get_public_address(witness_cluster, 1)
    output = list_interfaces(witness_cluster, address, options).stdout
    assert output.splitlines() == [
        f"{' ' if node_id == 1 else '*'}+ node{node_id} "
        f"{get_fixed_address(witness_cluster, node_id)} V2" for node_id in range(3)]


def test_it_needs_a_logon(witness_cluster):
    address, (user, _) = get_fixed_address(witness_cluster, 0), get_credentials(witness_cluster)
    for options, credentials in [("", ("", "")), ("sign", ("", "")), ("sign", (user, "wrong")),
                                 ("connect", None)]:
        result = list_interfaces(witness_cluster, address, options, credentials)
        assert result.returncode != 0 and "node0" not in result.stdout


def test_malformed_pdu_ends_only_its_connection(witness_cluster):
    address = get_fixed_address(witness_cluster, 0)
    for kind, size, token_size in [(11, 0, 0), (11, 24, 200), (0, 48, 16), (16, 40, 16),
                                   (99, 16, 0)]:
        with socket.create_connection((address, 135), timeout=10) as connection:
            header = struct.pack("<BBBBIHHI", 5, 0, kind, 3, 0x10, size, token_size, 1)
            connection.sendall((header + b"\x0a\x05" * 16)[:max(size, 16)])
            assert connection.recv(100) == b""
    assert list_interfaces(witness_cluster, address).returncode == 0


def test_client_learns_that_its_address_has_a_new_node(exit_stack, witness_cluster):
    address = get_public_address(witness_cluster, 1)
    client = WitnessClient(exit_stack, witness_cluster, address)
    witness_cluster.kill_node(1)
    assert client.wait_for_notification() == f"{address} -> Unavailable"
    assert client.wait_for_notification() == f"{address} -> Available"
    client.send(f"UnRegister {client.handle}")
    client.send(f"AsyncNotify {client.handle}")
    assert "WERR_NOT_FOUND" in client.process.communicate()[0]


def test_drain_moves_only_the_clients_of_a_fixed_address(exit_stack, witness_cluster):
    fixed, public = (WitnessClient(exit_stack, witness_cluster, get_address(witness_cluster, 1), 1)
                     for get_address in (get_fixed_address, get_public_address))
    witness_cluster.run_cli("node", "drain", 1)
    assert get_fixed_address(witness_cluster, 0) in fixed.wait_for_notification()
    assert public.wait_for_notification() == "WERR_TIMEOUT"


def test_drain_moves_the_clients_of_an_address_that_must_stay(exit_stack, start_cluster,
                                                              connect_smb):
    cluster = start_cluster(arguments=["--set=smb.witness_port=135",
                                       "--set=smb.connection_moves=false"])
    wait_until(lambda: all(node["public_addresses"] for node in cluster.get_status()["nodes"]))
    connect_smb(cluster, 1)
    client = WitnessClient(exit_stack, cluster, get_public_address(cluster, 1))
    cluster.run_cli("--timeout", 1, "node", "drain", 1, check=False)
    assert get_fixed_address(cluster, 0) in client.wait_for_notification()


def test_registration_outlasts_one_of_its_clients_connections(exit_stack, witness_cluster):
    address = get_public_address(witness_cluster, 1)
    first, second = (WitnessClient(exit_stack, witness_cluster, address) for _ in range(2))
    first.process.communicate()
    witness_cluster.kill_node(1)
    second.handle = first.handle
    assert second.wait_for_notification() == f"{address} -> Unavailable"


def test_only_a_continuously_available_share_has_a_witness(witness_cluster, connect_smb):
    client = connect_smb(witness_cluster, 0, PersistentClient)
    assert not get_share_capabilities(client) & CLUSTER_CAPABILITY
    witness_cluster.run_cli("share", "set", "data", "--continuously-available", "yes")
    assert get_share_capabilities(client) & CLUSTER_CAPABILITY


def test_connections_beyond_1024_displace_no_other(witness_cluster, exit_stack):
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    address = get_fixed_address(witness_cluster, 0)
    connections = [exit_stack.enter_context(socket.create_connection((address, 135)))
                   for _ in range(1100)]
    assert list_interfaces(witness_cluster, address).returncode == 0
    with pytest.raises(BlockingIOError):
        connections[0].recv(1, socket.MSG_DONTWAIT)
