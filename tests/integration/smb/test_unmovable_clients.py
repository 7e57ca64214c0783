"""One client, or a destination's lack of something, costs no other client its connection."""

import contextlib
import os
import shutil
import signal
import socket
import struct
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from administration.helpers import read_log
from local_cluster import get_program_path, run_cluster, wait_until
from namespace_cluster import NamespaceCluster, run_ip
from slow_storage import SlowStorage
from smb.drain_helpers import DISCONNECTION_EXIT_CODE
from smb.raw_client import (Command, RawClient, Status, answer_challenge, encode_close,
                            encode_read, encode_text)
from smb.test_connection_moves import SUBNETS, MovingAddress, find_holder
from smb.test_previous_versions import LABELS, open_version, read_data

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="TCP_REPAIR needs CAP_NET_ADMIN")


@contextlib.contextmanager
def keep_document_open(client):
    file_id = client.open_file("document", share="")
    yield
    assert client.write_data(file_id, 0, b"new") == Status.SUCCESS


def test_previous_version_moves(start_cluster, connect_smb):
    cluster = start_cluster(2, arguments=["--set", "smb.snapshot_directory=.snapshots"])
    directory = cluster.share_directory / ".snapshots" / LABELS[0]
    directory.mkdir(parents=True)
    (directory / "plan").write_text("old")
    moving, reader = MovingAddress(cluster), connect_smb(cluster, 1)
    _, file_id = open_version(reader, "plan", LABELS[0])
    moving.move_away_and_back()
    assert read_data(reader, file_id) == b"old"


def test_stop_disconnects_only_the_client_of_a_deleted_share(fresh_cluster, connect_smb):
    directory = fresh_cluster.share_directory.parent / "retired"
    directory.mkdir()
    fresh_cluster.run_cli("share", "add", "retired", directory, "--write=*")
    MovingAddress(fresh_cluster)
    reader = connect_smb(fresh_cluster, 1)
    assert reader.connect_tree("retired") == Status.SUCCESS
    file_id = reader.open_file("notes", "r")
    fresh_cluster.run_cli("share", "remove", "retired")
    shutil.rmtree(directory)
    with keep_document_open(connect_smb(fresh_cluster, 1)):
        fresh_cluster.terminate_node(1)
    with pytest.raises(ConnectionError):
        reader.close_file(file_id)


@pytest.mark.parametrize("command", ["drain", "ban"])
def test_forced_command_exits_with_0_if_all_clients_move(fresh_cluster, connect_smb, command):
    MovingAddress(fresh_cluster)
    with keep_document_open(connect_smb(fresh_cluster, 1)):
        fresh_cluster.run_cli("node", command, 1, "--force")


def test_refused_address_has_no_warning_for_each_session(start_cluster, connect_smb):
    cluster = start_cluster(2)
    directory = cluster.share_directory.parent / "retired"
    directory.mkdir()
    cluster.run_cli("share", "add", "retired", directory, "--write=*")
    MovingAddress(cluster)
    for _ in range(30):
        client = connect_smb(cluster, 1)
        assert client.connect_tree("retired") == client.try_open("notes") == Status.SUCCESS
    shutil.rmtree(directory)
    cluster.run_cli("--node", 0, "--timeout", 1, "node", "drain", 1, check=False)
    wait_until(lambda: "from moving" in read_log(cluster, 1))
    assert read_log(cluster, 1).count("warning") < 30


def test_blocked_tree_connect_moves(fresh_cluster, connect_smb, exit_stack, tmp_path):
    storage = exit_stack.enter_context(
        SlowStorage(tmp_path / "backing", tmp_path / "archive", thread_count=32))
    fresh_cluster.run_cli("share", "add", "archive", storage.mount_point, "--write=*")
    moving, client = MovingAddress(fresh_cluster), connect_smb(fresh_cluster, 1)
    path = encode_text(r"\\server\archive")
    with storage.add_rule(block=True):
        client.send_request(Command.TREE_CONNECT, struct.pack("<H2xHH", 9, 72, len(path)) + path)
        moving.move()
    assert client.receive_response().status == Status.SUCCESS


def test_throttled_logons_do_not_keep_their_address(fresh_cluster, connect_smb):
    address, is_finished = MovingAddress(fresh_cluster).address, threading.Event()
    durations = []

    def repeat_logons():
        while not is_finished.is_set():
            start_time = time.monotonic()
            with contextlib.suppress(OSError), contextlib.closing(RawClient(address)) as client:
                client.log_on("service", "its previous password")
            durations.append(time.monotonic() - start_time)

    with keep_document_open(connect_smb(fresh_cluster, 1)), ThreadPoolExecutor(8) as executor:
        try:
            for _ in range(8):
                executor.submit(repeat_logons)
            wait_until(lambda: max(durations, default=0) > 2, description="the throttle")
            fresh_cluster.terminate_node(1)
        finally:
            is_finished.set()


def test_drain_waits_for_a_slow_logon(fresh_cluster, connect_smb, connect_socket):
    fresh_cluster.run_cli("user", "add", "ada", input="password")
    MovingAddress(fresh_cluster)
    connect_smb(fresh_cluster, 1)  # An address without a session is released at once.
    client, *others = (connect_socket(fresh_cluster, 1) for _ in range(13))
    # The throttle delays the attempt after these by up to 3 s.
    for other in others:
        assert other.negotiate_dialect().status == Status.SUCCESS
        token, _ = answer_challenge(other.request_challenge(), "ada", "wrong")
        other.send_request(Command.SESSION_SETUP,
                           struct.pack("<H10xHH8x", 25, 88, len(token)) + token)
    assert others[0].receive_response().status == Status.LOGON_FAILURE
    with ThreadPoolExecutor(1) as executor:
        drain = executor.submit(fresh_cluster.run_cli, "--node", 0, "node", "drain", 1)
        assert client.log_on("ada", "password") == Status.SUCCESS
    drain.result()
    assert client.connect_tree("IPC$") == Status.SUCCESS


def test_full_destination_refuses_the_connections(start_cluster, connect_smb):
    cluster = start_cluster(2)
    cluster.restart_with_descriptor_limit(512)  # For about 180 connections.
    moving = MovingAddress(cluster)
    clients = [connect_smb(cluster, node_id) for node_id in (0, 1) for _ in range(100)]
    assert cluster.run_cli("--timeout", 3, "node", "drain", 1, check=False).returncode != 0
    assert find_holder(cluster, moving.address) == 1
    for client in clients[:90]:
        client.close()
    wait_until(lambda: find_holder(cluster, moving.address) == 0, timeout=60)
    for client in clients[90:]:
        assert client.close_file(client.open_file("file")) == Status.SUCCESS


def test_move_waits_until_large_responses_are_delivered(fresh_cluster, connect_leasing):
    moving, size, read_count = MovingAddress(fresh_cluster), 1 << 20, 3
    (fresh_cluster.share_directory / "file").write_bytes(bytes(size))
    clients = [connect_leasing(fresh_cluster, 1) for _ in range(100)]
    for client in clients:
        file_id = client.open_file("file", "r")
        for _ in range(read_count):
            client.send_request(Command.READ, encode_read(file_id, size), size)
    log_path = next(fresh_cluster.directory.glob("nodes/1/*.log"))
    for client in clients:
        client.socket.recv(1, socket.MSG_PEEK)
    fresh_cluster.run_cli("--timeout", 1, "node", "drain", 1, check=False)
    wait_until(lambda: "postponing a move" in log_path.read_text())
    assert find_holder(fresh_cluster, moving.address) == 1
    for client in clients:
        for _ in range(read_count):
            assert client.receive_final_response().status == Status.SUCCESS
    wait_until(lambda: find_holder(fresh_cluster, moving.address) not in (1, None), timeout=60)


class SeparateSubnetCluster(NamespaceCluster):
    """Its hosts have only public addresses in the clients' subnet."""

    PUBLIC_SUBNETS = {"192.0.2.{}/24": "198.51.100.{}/24", "2001:db8::{}/64": "2001:db8:1::{}/64"}

    def _get_public_subnet(self):
        return self.PUBLIC_SUBNETS[self._subnet]

    def _create_network(self):
        super()._create_network()
        run_ip(f"address add {self._get_public_subnet().format(1)} dev eth0"
               + " nodad" * (":" in self._subnet))


@pytest.mark.parametrize("family", SUBNETS)
def test_connections_move_to_a_host_without_an_address_in_their_subnet(tmp_path, connect_smb,
                                                                       family):
    if not NamespaceCluster.is_supported():
        pytest.skip("network namespaces are not available")
    with run_cluster(tmp_path, SeparateSubnetCluster, SUBNETS[family]) as cluster:
        moving = MovingAddress(cluster)
        with keep_document_open(connect_smb(cluster, 1)):
            moving.move_away_and_back()


@pytest.mark.parametrize("ending", ["close", "signal"])
def test_restart_waits_for_a_share_mode_that_cannot_move(start_cluster, connect_smb, ending):
    cluster = start_cluster(arguments=["--set=smb.connection_moves=false"])
    MovingAddress(cluster)
    client, other = connect_smb(cluster, 1), connect_smb(cluster, 2)
    file_id = client.open_file("document", share="r")
    with subprocess.Popen([get_program_path("godwit"), "--config", cluster.config_path, "--node",
                           "2", "--timeout", "2", "node", "restart", "1"],
                          stderr=subprocess.PIPE, text=True) as restart:
        if ending == "close":
            assert "sessions that cannot move" in restart.stderr.read() and restart.wait() != 0
            assert other.try_open("document") == Status.SHARING_VIOLATION
            assert client.close_file(file_id) == Status.SUCCESS
        else:
            wait_until(lambda: cluster.get_node_status(1)["state"] == "draining")
            restart.terminate()
            os.kill(cluster.get_node_status(1)["pid"], signal.SIGTERM)
            time.sleep(1)  # A stop that did not wait would disconnect the client meanwhile.
            assert other.try_open("document") == Status.SHARING_VIOLATION
            assert client.close_file(file_id) == Status.SUCCESS
    with pytest.raises(ConnectionError):
        client.receive_frame()
    state = "active" if ending == "close" else "down"
    wait_until(lambda: cluster.get_node_status(1)["state"] == state)


@pytest.mark.parametrize("command", [Command.CLOSE, Command.TREE_DISCONNECT])
@pytest.mark.parametrize("exclusion", ["share mode", "lock"])
def test_restart_waits_for_the_response_that_releases_a_file(start_slow_cluster, connect_leasing,
                                                             exclusion, command):
    cluster, storage = start_slow_cluster(arguments=["--set=smb.connection_moves=false"])
    client = connect_leasing(cluster, 1)
    file_id = client.open_file("document", share="rwd" if exclusion == "lock" else "r")
    if exclusion == "lock":
        assert client.lock_range(file_id) == Status.SUCCESS
    assert client.write_data(file_id, 0, b"new") == Status.SUCCESS
    with ThreadPoolExecutor(1) as executor:
        with storage.add_rule("fsync", path="data/document", block=True) as rule:
            client.send_request(command, encode_close(file_id) if command == Command.CLOSE
                                else struct.pack("<H2x", 4))
            rule.wait_until_blocked()
            restart = executor.submit(cluster.run_cli, "--node", 2, "node", "restart", 1,
                                      check=False)
            wait_until(lambda: cluster.get_node_status(1)["state"] == "draining")
            time.sleep(0.7)  # A drain that did not wait would disconnect the client meanwhile.
        assert client.receive_final_response().status == Status.SUCCESS
    assert restart.result().returncode == DISCONNECTION_EXIT_CODE
