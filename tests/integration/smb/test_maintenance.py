"""SMB sessions whose connections cannot move."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import wait_until
from protocol.raw_client import get_node_address
from smb.drain_helpers import DISCONNECTION_EXIT_CODE
from smb.raw_client import RawClient, Status
from smb.samba_programs import get_credentials, get_smb_address, run_smbclient

pytestmark = pytest.mark.usefixtures("without_connection_moves")


def check_disconnection(cluster, *arguments):
    result = cluster.run_cli("node", *arguments, check=False)
    assert result.returncode == DISCONNECTION_EXIT_CODE, result.stderr
    assert "node 1 has disconnected 1 sessions" in result.stderr


@pytest.mark.parametrize("arguments", ["restart 1", "restart --all", "ban 1 --force"])
def test_command_fails_if_it_disconnects_a_client(start_cluster, connect_smb, arguments):
    cluster = start_cluster(2, restart=True)
    client = connect_smb(cluster, 1)
    client.open_file("file")
    check_disconnection(cluster, *arguments.split())
    with pytest.raises(ConnectionError):
        client.receive_response()
    cluster.run_cli("node", *arguments.split())  # Only its own disconnections count.


def test_drain_waits_for_a_session_unless_it_is_forced(fresh_cluster, connect_smb):
    address = get_smb_address(fresh_cluster, 1)
    client, other_client = connect_smb(fresh_cluster, 1), connect_smb(fresh_cluster, 0)
    file_id = client.open_file("file", "rw", "")
    result = fresh_cluster.run_cli("--timeout", 2, "node", "drain", 1, check=False)
    assert result.returncode != 0 and "--force" in result.stderr
    assert client.write_data(file_id, 0, b"x") == Status.SUCCESS

    check_disconnection(fresh_cluster, "drain", 1, "--force")
    with pytest.raises(ConnectionError):
        client.receive_response()
    assert other_client.try_open("file") == Status.SUCCESS
    assert "blocks available" in run_smbclient(fresh_cluster, "ls", address=address)


def test_logon_waits_for_a_node_that_is_about_to_serve(fresh_cluster, exit_stack):
    host, native_port = get_node_address(fresh_cluster, 1)
    fresh_cluster.run_cli("node", "drain", 1)
    client = RawClient(f"{host}:{native_port + 1}")
    exit_stack.callback(client.close)
    with ThreadPoolExecutor() as executor:
        logon = executor.submit(client.log_on, *get_credentials(fresh_cluster))
        time.sleep(0.5)
        assert not logon.done()
        fresh_cluster.run_cli("node", "enable", 1)
        assert logon.result() == Status.SUCCESS


def test_failback_waits_for_smb_session(fresh_cluster, exit_stack):
    def get_home_addresses():
        return fresh_cluster.get_node_status(1)["public_addresses"]

    wait_until(get_home_addresses)
    address = get_smb_address(fresh_cluster, 1)
    fresh_cluster.run_cli("node", "drain", 1)
    client = RawClient(address)
    exit_stack.callback(client.close)
    assert client.log_on(*get_credentials(fresh_cluster)) == Status.SUCCESS

    fresh_cluster.run_cli("node", "enable", 1)
    time.sleep(1)
    assert get_home_addresses() == []
    assert client.connect_tree() == Status.SUCCESS
    client.close()
    wait_until(get_home_addresses)


def test_no_session_starts_at_a_released_address(fresh_cluster, exit_stack):
    wait_until(lambda: fresh_cluster.get_node_status(1)["public_addresses"])
    address = get_smb_address(fresh_cluster, 1)
    fresh_cluster.run_cli("node", "drain", 1)
    client = RawClient(address)
    exit_stack.callback(client.close)
    fresh_cluster.run_cli("node", "enable", 1)
    wait_until(lambda: fresh_cluster.get_node_status(1)["public_addresses"])
    with pytest.raises(ConnectionError):
        client.log_on(*get_credentials(fresh_cluster))
