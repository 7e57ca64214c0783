"""A client that reconnects: its old IDs name nothing, and its previous session ends."""

import socket
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from smb.raw_client import EMPTY_BODY, EXCLUSIVE, UNLOCK, Command, Status, encode_lock, encode_write


@pytest.mark.parametrize("node_id", [0, 1])
def test_old_file_and_tree_ids_name_nothing(cluster, connect_smb, path, node_id):
    old_client = connect_smb(cluster, 0)
    old_file_ids = [old_client.open_file(f"{path}-old") for _ in range(3)]
    old_client.close()
    client = connect_smb(cluster, node_id)
    for _ in range(5):
        client.open_file(path)
    assert {client.close_file(file_id) for file_id in old_file_ids} == {Status.FILE_CLOSED}
    client.tree_id = old_client.tree_id
    assert client.try_open(path) == Status.NETWORK_NAME_DELETED


def test_ids_do_not_repeat_after_a_restart(start_cluster, connect_smb, connect):
    cluster = start_cluster(1)
    old_file_id = connect_smb(cluster).open_file("old")
    with cluster.connect() as session:
        old_handle_id = session.open("data", "old", share_mode="rwd").id
    cluster.stop()
    cluster.start()
    client = connect_smb(cluster)
    client.open_file("new")
    assert client.close_file(old_file_id) == Status.FILE_CLOSED
    assert connect(cluster).open("data", "new", share_mode="rwd").id != old_handle_id


def test_old_async_id_cancels_nothing(cluster, connect_smb, path):
    holder = connect_smb(cluster)
    holder_file_id = holder.open_file(path)
    assert holder.lock_range(holder_file_id) == Status.SUCCESS

    def start_waiter():
        client = connect_smb(cluster)
        body = encode_lock(client.open_file(path), 0, 10, EXCLUSIVE)
        return client, client.execute_request(Command.LOCK, body)

    old_waiter, old_interim_response = start_waiter()
    old_waiter.cancel_request(old_interim_response.async_id)
    assert old_waiter.receive_response().status == Status.CANCELLED
    waiter, interim_response = start_waiter()
    assert interim_response.message_id == old_interim_response.message_id
    waiter.cancel_request(old_interim_response.async_id)
    assert waiter.execute_request(Command.ECHO, EMPTY_BODY).status == Status.SUCCESS
    assert holder.lock_range(holder_file_id, flags=UNLOCK) == Status.SUCCESS
    assert waiter.receive_response().status == Status.SUCCESS


@pytest.mark.parametrize("node_id", [0, 1])
def test_logon_ends_the_previous_session(cluster, connect_smb, path, node_id):
    old_client = connect_smb(cluster, 0)
    old_client.open_file(path, share="")
    client = connect_smb(cluster, node_id, previous_session_id=old_client.session_id)
    assert client.try_open(path, share="") == Status.SUCCESS
    assert old_client.try_open(path) == Status.USER_SESSION_DELETED


def test_logon_does_not_end_the_session_of_another_user(fresh_cluster, connect_smb, connect_socket):
    fresh_cluster.run_cli("user", "add", "ada", input="password of ada\n")
    owner = connect_smb(fresh_cluster, 0)
    for node_id in (0, 1):
        other_client = connect_socket(fresh_cluster, node_id)
        assert other_client.log_on("ada", "password of ada", owner.session_id) == Status.SUCCESS
    assert owner.try_open("file") == Status.SUCCESS


def test_logon_waits_for_a_previous_session_that_is_already_ending(start_slow_cluster, connect_smb):
    cluster, storage = start_slow_cluster(2)
    old_client = connect_smb(cluster, 0)
    file_id = old_client.open_file("file", share="")
    with storage.add_rule("write", path="data/file", block=True) as rule:
        old_client.send_request(Command.WRITE, encode_write(file_id, 0, b"old"))
        rule.wait_until_blocked()
        old_client.socket.shutdown(socket.SHUT_WR)
        with pytest.raises(ConnectionError):
            while True:
                old_client.receive_response()
        start_time = time.monotonic()
        connect_smb(cluster, 1, previous_session_id=old_client.session_id)
        assert time.monotonic() - start_time >= 2


@pytest.mark.parametrize("is_durable", [False, True])
def test_blocked_write_does_not_land_after_its_repetition(
        start_slow_cluster, connect_leasing, is_durable):
    cluster, storage = start_slow_cluster(2)
    old_client = connect_leasing(cluster, 0)
    handle = old_client.open_durable("file") if is_durable else old_client.open_leased("file", "")

    def write_again(client):
        file_id = (client.reconnect_handle("file", handle).file_id if is_durable
                   else client.open_file("file"))
        return {client.write_data(file_id, 0, data) for data in (b"old", b"new")}

    with ThreadPoolExecutor() as executor:
        with storage.add_rule("write", path="data/file", block=True, max_count=1) as rule:
            old_client.send_request(Command.WRITE, encode_write(handle.file_id, 0, b"old"))
            rule.wait_until_blocked()
            writes = executor.submit(
                write_again, connect_leasing(cluster, 1, previous_session_id=old_client.session_id))
            assert not wait([writes], timeout=1).done
    assert writes.result() == {Status.SUCCESS}
    assert (cluster.share_directory / "file").read_bytes() == b"new"
