"""A node dies in each step of a move of SMB connections."""

import os
import shutil
import signal
import socket
import struct
from concurrent.futures import ThreadPoolExecutor

import pytest

import local_cluster
from fault.runner.injector import create_control
from local_cluster import get_program_path, is_process_stopped, run_cluster, wait_until
from namespace_cluster import NamespaceCluster
from smb.channel_client import ChannelClient
from smb.raw_client import EXCLUSIVE, UNLOCK, Command, Status, encode_create, encode_lock
from smb.samba_programs import get_credentials
from smb.test_connection_moves import SUBNETS, MovingAddress, find_holder, queue_lock
from smb.test_durable_handles import PATHS, check_restored, open_and_lock

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="TCP_REPAIR needs CAP_NET_ADMIN")

SOURCE_STEPS = ["connections_frozen", "committed", "yielded", "connections_exported"]
DESTINATION_STEPS = ["prepared", "imported", "adopted", "connections_restored", "address_arrivals"]


@pytest.fixture
def control(tmp_path_factory, monkeypatch):
    """Makes `godwit cluster start` run instrumented daemons, and returns their common control."""
    if not get_program_path("godwitd-instrumented").exists():
        pytest.skip("the target `fault_tools` is not built")
    directory = tmp_path_factory.mktemp("build")
    (directory / "bin").mkdir()
    shutil.copy(get_program_path("godwit"), directory / "bin")
    (directory / "bin" / "godwitd").symlink_to(get_program_path("godwitd-instrumented"))
    monkeypatch.setattr(local_cluster, "BUILD_DIRECTORY", directory)
    monkeypatch.setenv("GODWIT_FAULT_CONTROL", str(directory / "control"))
    return create_control(directory / "control")


@pytest.mark.parametrize("step", SOURCE_STEPS + DESTINATION_STEPS)
def test_client_continues_or_is_reset(control, start_cluster, connect_leasing, step):
    cluster = start_cluster()
    address, client = MovingAddress(cluster).address, connect_leasing(cluster, 1)
    file_id = client.open_file("file", share="")
    assert client.lock_range(file_id) == Status.SUCCESS
    control.signal_at_event(signal.SIGKILL, f"handover.{step}")
    # A native session on node 1 would pass through the same steps first.
    cluster.run_cli("--node", 2, "node", "drain", 1, check=False)
    wait_until(lambda: control.event_signal == 0)
    wait_until(lambda: len(cluster.get_active_node_ids()) == (2 if step in SOURCE_STEPS else 1))
    survivor = min(cluster.get_active_node_ids())
    wait_until(lambda: find_holder(cluster, address) in cluster.get_active_node_ids())
    if step in ("prepared", "imported"):
        assert client.write_data(file_id, 0, b"x") == Status.SUCCESS
        assert client.close_file(file_id) == Status.SUCCESS
    other = connect_leasing(cluster, survivor)
    # No node has kept a copy of the handle.
    wait_until(lambda: other.try_open("file") == Status.SUCCESS)
    assert other.lock_range(other.open_file("file")) == Status.SUCCESS
    if step not in ("prepared", "imported"):
        with pytest.raises(ConnectionError):
            client.write_data(file_id, 0, b"x")


@pytest.mark.parametrize("step", SOURCE_STEPS + DESTINATION_STEPS[2:])
def test_durable_handle_survives_a_crash_during_its_move(
        control, start_cluster, connect_leasing, step):
    cluster = start_cluster()
    address, client = MovingAddress(cluster).address, connect_leasing(cluster, 1)
    handles = {path: open_and_lock(client, path) for path in PATHS}
    readers = {f"read-{path}": client.open_durable(f"read-{path}", caching="RH") for path in PATHS}
    control.signal_at_event(signal.SIGKILL, f"handover.{step}")
    cluster.run_cli("--node", 2, "node", "drain", 1, check=False)
    wait_until(lambda: control.event_signal == 0)
    wait_until(lambda: len(cluster.get_active_node_ids()) == (2 if step in SOURCE_STEPS else 1))
    wait_until(lambda: find_holder(cluster, address) in cluster.get_active_node_ids())
    client = connect_leasing(cluster, min(cluster.get_active_node_ids()))
    for path, handle in handles.items():
        check_restored(client, path, handle)
    for path, handle in readers.items():
        restored = client.reconnect_handle(path, handle)
        # Only the source knows of a break during the move, so the reader's caching can end.
        assert restored.status == Status.SUCCESS and restored.caching in ("RH", "")
        # Only one node has restored it.
        assert client.close_file(restored.file_id) == Status.SUCCESS
        assert client.reconnect_handle(path, handle).status == Status.OBJECT_NAME_NOT_FOUND


def test_waiting_client_is_reset_if_its_socket_is_lost_with_the_source(
        control, start_cluster, connect_smb):
    cluster = start_cluster()
    MovingAddress(cluster)
    client, holder = connect_smb(cluster, 1), connect_smb(cluster, 2)
    assert holder.lock_range(holder.open_file("file")) == Status.SUCCESS
    queue_lock(client, client.open_file("file"))
    control.signal_at_event(signal.SIGKILL, "handover.connections_exported")
    cluster.run_cli("--node", 2, "node", "drain", 1, check=False)
    with pytest.raises(ConnectionError):
        client.receive_frame()


def queue_lock_in_compound(client):
    client.send_compound((Command.CREATE, encode_create("file")),
                         (Command.LOCK, encode_lock(b"\xff" * 16, 0, 10, EXCLUSIVE)))
    client.receive_frame()


def reset_channels_in_drain(control, cluster, step, channels):
    pid = cluster.get_node_status(1)["pid"]
    control.signal_at_event(signal.SIGSTOP, f"handover.{step}")
    with ThreadPoolExecutor(1) as executor:
        executor.submit(cluster.run_cli, "--node", 0, "node", "drain", 1)
        wait_until(lambda: is_process_stopped(pid))
        for channel in channels:
            channel.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            channel.close()
        os.kill(pid, signal.SIGCONT)


@pytest.mark.parametrize("step", ["connections_frozen", "connections_detached"])
@pytest.mark.parametrize("send_request", [
    lambda client: None, lambda client: queue_lock(client, client.open_file("file")),
    queue_lock_in_compound], ids=["idle", "lock", "compound"])
@pytest.mark.parametrize("is_oldest_lost", [False, True])
def test_session_outlives_a_frozen_channel(
        control, start_cluster, connect_smb, connect_socket, is_oldest_lost, send_request, step):
    cluster = start_cluster(2, arguments=["--set", "smb.multichannel=true"])
    address, first = MovingAddress(cluster).address, connect_smb(cluster, 1, ChannelClient)
    channel = connect_socket(cluster, 1, ChannelClient)
    assert channel.bind_session(first, *get_credentials(cluster)) == Status.SUCCESS
    lost, survivor = (first, channel) if is_oldest_lost else (channel, first)
    file_id = survivor.open_file("file")
    assert survivor.lock_range(file_id) == Status.SUCCESS
    send_request(lost)
    reset_channels_in_drain(control, cluster, step, [lost])
    assert find_holder(cluster, address) == 0
    assert survivor.lock_range(file_id, flags=UNLOCK) == Status.SUCCESS
    wait_until(lambda: survivor.lock_range(file_id) == Status.SUCCESS)


@pytest.mark.parametrize("step", ["connections_frozen", "connections_detached"])
@pytest.mark.parametrize("lost_count", [2, 3])
def test_lock_lasts_until_the_last_frozen_channel_is_lost(
        control, start_cluster, connect_smb, connect_socket, lost_count, step):
    cluster = start_cluster(2, arguments=["--set", "smb.multichannel=true"])
    MovingAddress(cluster)
    first, other = connect_smb(cluster, 1, ChannelClient), connect_smb(cluster, 0)
    channels = [first, *(connect_socket(cluster, 1, ChannelClient) for _ in range(2))]
    for channel in channels[1:]:
        assert channel.bind_session(first, *get_credentials(cluster)) == Status.SUCCESS
    file_id, other_file_id = first.open_file("file"), other.open_file("file")
    assert first.lock_range(file_id) == Status.SUCCESS
    for channel in channels[:lost_count]:
        queue_lock_in_compound(channel)
    reset_channels_in_drain(control, cluster, step, channels[:lost_count])
    for survivor in channels[lost_count:]:
        assert other.lock_range(other_file_id) == Status.LOCK_NOT_GRANTED
        assert survivor.lock_range(file_id, flags=UNLOCK) == Status.SUCCESS
    wait_until(lambda: other.lock_range(other_file_id) == Status.SUCCESS)


@pytest.mark.parametrize("family", SUBNETS)
def test_start_removes_the_route_of_an_interrupted_move(control, tmp_path, connect_smb, family):
    if not NamespaceCluster.is_supported():
        pytest.skip("network namespaces are not available")
    with run_cluster(tmp_path, NamespaceCluster, SUBNETS[family], node_count=2) as cluster:
        MovingAddress(cluster)
        connect_smb(cluster, 1)
        permanent_routes = cluster.list_permanent_routes(0)
        control.signal_at_event(signal.SIGKILL, "handover.connections_restored")
        cluster.run_cli("--node", 0, "--timeout", 1, "node", "drain", 1, check=False)
        wait_until(lambda: control.event_signal == 0)
        assert cluster.list_permanent_routes(0) > permanent_routes
        cluster.start_node(0)
        wait_until(lambda: cluster.list_permanent_routes(0) == permanent_routes)
