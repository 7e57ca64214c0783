"""A stop that leaves no node to take its handles first requests the clients' cached writes."""

import contextlib
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import wait_until
from smb.leasing_client import LeasingClient
from smb.raw_client import Command, Status, encode_write
from smb.samba_programs import get_credentials, get_smb_address

DATA = b"cached"


def write_at_break(client, handle):
    notification = client.receive_break()
    client.send_request(Command.WRITE, encode_write(handle.file_id, 0, DATA))
    assert client.receive_final_response().status == Status.SUCCESS
    with contextlib.suppress(ConnectionError):
        client.acknowledge_break(notification)


def get_pids(cluster):
    return [node["pid"] for node in cluster.get_status()["nodes"]]


def wait_for_exit(pid):
    wait_until(lambda: not os.path.exists(f"/proc/{pid}"), description="the exit")


@pytest.mark.parametrize("open_method", ["open_leased", "open_durable"])
def test_stop_of_the_only_node_breaks_write_caching(start_cluster, connect_leasing, open_method):
    cluster = start_cluster(1)
    client = connect_leasing(cluster, 0)
    handle = getattr(client, open_method)("file")
    assert handle.caching == "RHW"
    [pid] = get_pids(cluster)
    os.kill(pid, signal.SIGTERM)
    write_at_break(client, handle)
    wait_for_exit(pid)
    assert (cluster.share_directory / "file").read_bytes() == DATA


def test_last_stop_grants_no_write_caching_to_a_durable_open(start_cluster, connect_leasing):
    cluster = start_cluster(1)
    holder, client = connect_leasing(cluster, 0), connect_leasing(cluster, 0)
    holder.open_leased("held")
    [pid] = get_pids(cluster)
    os.kill(pid, signal.SIGTERM)
    holder.receive_break()  # The stop waits for its acknowledgement.
    assert client.open_durable("file").caching == "RH"
    holder.close()
    wait_for_exit(pid)


def test_stop_of_all_nodes_breaks_write_caching(fresh_cluster, connect_leasing):
    clients = [connect_leasing(fresh_cluster, node_id) for node_id in range(3)]
    handles = [client.open_leased(f"file{index}") for index, client in enumerate(clients)]
    pids = get_pids(fresh_cluster)
    for pid in pids:
        os.kill(pid, signal.SIGTERM)
    with ThreadPoolExecutor() as executor:
        list(executor.map(write_at_break, clients, handles))
    for index, pid in enumerate(pids):
        wait_for_exit(pid)
        assert (fresh_cluster.share_directory / f"file{index}").read_bytes() == DATA


@pytest.mark.usefixtures("without_connection_moves")  # Its client must be disconnected.
def test_last_node_awaits_a_durable_handle_of_the_previous_one(start_cluster, connect_leasing):
    cluster = start_cluster(2)
    handle = connect_leasing(cluster, 1).open_durable("file")
    last_pid = get_pids(cluster)[0]
    cluster.terminate_node(1)
    client = connect_leasing(cluster, 0)
    os.kill(last_pid, signal.SIGTERM)
    time.sleep(0.5)
    handle = client.reconnect_handle("file", handle)
    assert handle.status == Status.SUCCESS
    write_at_break(client, handle)
    wait_for_exit(last_pid)
    assert (cluster.share_directory / "file").read_bytes() == DATA


@pytest.mark.usefixtures("without_connection_moves")  # Its client must be disconnected.
def test_timeout_of_the_last_stop_starts_after_the_addresses_have_moved(
        start_cluster, connect_leasing, exit_stack):
    """An unanswered break keeps node 1's address for 5 s of its stop. Node 0 is drained, so it
    then serves."""
    cluster = start_cluster(2)
    cluster.run_cli("node", "drain", 0)
    host = wait_until(lambda: cluster.get_node_status(1)["public_addresses"])[-1]
    address = f"{host}:{get_smb_address(cluster, 1).rpartition(':')[2]}"

    def connect_to_address():
        client = exit_stack.enter_context(contextlib.closing(LeasingClient(address)))
        assert client.log_on(*get_credentials(cluster)) == client.connect_tree() == Status.SUCCESS
        return client

    client = connect_to_address()
    assert client.open_leased("cached").caching == "RHW"
    handle = client.open_durable("file")
    last_pid, first_pid = get_pids(cluster)
    os.kill(first_pid, signal.SIGTERM)
    connect_leasing(cluster, 0).open_leased("unacknowledged")  # It prevents an early exit.
    os.kill(last_pid, signal.SIGTERM)
    wait_for_exit(first_pid)
    time.sleep(1.5)
    client = connect_to_address()
    handle = client.reconnect_handle("file", handle)
    assert handle.status == Status.SUCCESS
    write_at_break(client, handle)
    wait_for_exit(last_pid)
    assert (cluster.share_directory / "file").read_bytes() == DATA
