"""A move or a reconnection changes no later answer, or the answer says what it may have missed."""

import os
import struct

import pytest

from expected_failure import expect_failure, known_issue
from local_cluster import wait_until
from smb.channel_client import ChannelClient
from smb.raw_client import Command, Status, encode_close, encode_text, encode_write
from smb.test_connection_moves import (DELETE_PENDING_CLASS, LINK_CLASS, NAMES_CLASS, RENAME_CLASS,
                                       MovingAddress)
from smb.test_notification import ADDED, decode_events, encode_notify
from smb.test_persistent_handles import PERSISTENT, REPLAY, PersistentClient

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="TCP_REPAIR needs CAP_NET_ADMIN")

RESTART_SCAN, SINGLE_ENTRY = 0x1, 0x2
POSITION_CLASS = 14
READ_ONLY, HIDDEN, ARCHIVE = 0x1, 0x2, 0x20
FILE_CREATED, DIRECTORY_OPTION = 2, 0x1


@pytest.fixture
def moving(fresh_cluster):
    return MovingAddress(fresh_cluster)


def encode_set_info(file_id, info_class, value):
    return struct.pack("<HBBIH6x", 33, 1, info_class, len(value), 96) + file_id + value


def encode_new_name(path):
    return struct.pack("<B15xI", 1, 2 * len(path)) + encode_text(path)


def list_binned_names(cluster):
    return [path.name for path in (cluster.share_directory / "#recycle").rglob("*")
            if path.is_file()]


def test_stream_of_replaced_file_is_not_reported_as_saved(fresh_cluster, moving, connect_leasing):
    client, other = connect_leasing(fresh_cluster, 1), connect_leasing(fresh_cluster, 2)
    assert other.close_file(other.open_file("file")) == Status.SUCCESS
    file_id = client.open_file("file:notes")
    assert client.write_data(file_id, 0, b"text") == Status.SUCCESS
    moving.move()
    assert other.set_info(other.open_file("new", "rwd"), RENAME_CLASS,
                          encode_new_name("file")) == Status.SUCCESS
    assert client.close_file(file_id) == Status.DELETE_PENDING


def test_only_a_document_enters_the_recycle_bin(fresh_cluster, moving, connect_leasing):
    fresh_cluster.run_cli("share", "set", "data", "--recycle-days", 7)
    client = connect_leasing(fresh_cluster, 1)
    assert client.close_file(client.open_file("document")) == Status.SUCCESS
    file_ids = [client.open_file(path, "rwd") for path in ("document", "temporary")]
    moving.move()
    fresh_cluster.run_cli("share", "remove", "data")
    for file_id in file_ids:
        assert client.set_info(file_id, DELETE_PENDING_CLASS, b"\1") == Status.SUCCESS
        assert client.close_file(file_id) == Status.SUCCESS
    assert list_binned_names(fresh_cluster) == ["document"]


def test_pipelined_close_follows_its_deletion(fresh_cluster, moving, connect_leasing):
    client = connect_leasing(fresh_cluster, 1)
    file_id = client.open_file("file", "rwd")
    moving.move()
    frames = [client.encode_request(*request) for request in (
        (Command.SET_INFO, encode_set_info(file_id, DELETE_PENDING_CLASS, b"\1")),
        (Command.CLOSE, encode_close(file_id)))]
    client.socket.sendall(b"".join(struct.pack(">I", len(frame)) + frame for frame in frames))
    assert [client.receive_final_response().status for _ in frames] == [Status.SUCCESS] * 2
    assert not (fresh_cluster.share_directory / "file").exists()


@pytest.mark.parametrize("source, info_class, leased_path", [
    ("file", LINK_CLASS, "target"), ("directory", RENAME_CLASS, "directory/file")])
def test_waiting_name_change_continues(fresh_cluster, moving, connect_leasing, source, info_class,
                                       leased_path):
    fresh_cluster.run_cli("mkdir", "data/directory")
    client, other = connect_leasing(fresh_cluster, 1), connect_leasing(fresh_cluster, 2)
    handle = other.open_leased(leased_path, "RH")
    file_id = client.open_file(source, "rd")
    client.send_request(Command.SET_INFO,
                        encode_set_info(file_id, info_class, encode_new_name("target")))
    other.receive_break()
    moving.move()
    assert other.close_file(handle.file_id) == Status.SUCCESS
    assert client.receive_final_response().status == Status.SUCCESS


def test_deletion_keeps_waiting_for_a_cached_handle(fresh_cluster, moving, connect_leasing):
    client, other = connect_leasing(fresh_cluster, 1), connect_leasing(fresh_cluster, 2)
    handle, file_id = other.open_leased("file", "RH"), client.open_file("file", "d")
    client.send_request(Command.SET_INFO, encode_set_info(file_id, DELETE_PENDING_CLASS, b"\1"))
    other.receive_break()
    fresh_cluster.run_cli("--node", 2, "--timeout", 1, "node", "drain", 1, check=False)
    log_path = next(fresh_cluster.directory.glob("nodes/1/*.log"))
    wait_until(lambda: "postponing a move" in log_path.read_text())
    assert other.close_file(handle.file_id) == Status.SUCCESS
    assert client.receive_final_response().status == client.close_file(file_id) == Status.SUCCESS
    assert client.try_open("file", disposition=2) == Status.SUCCESS


def test_open_of_stream_is_replayed(cluster, connect_smb, path):
    client = connect_smb(cluster, 0, ChannelClient)
    options = {"share": "", "key": os.urandom(16), "DH2Q": bytes(16) + os.urandom(16)}
    handle = client.open_leased(f"{path}:notes", **options)
    assert client.open_leased(f"{path}:notes", flags=REPLAY, **options) == handle


@pytest.mark.parametrize("node_id", [1, 2], ids=["same_node", "other_node"])
class TestReconnection:
    @pytest.fixture
    def client(self, fresh_cluster, connect_smb):
        fresh_cluster.run_cli("share", "set", "data", "--continuously-available", "yes")
        fresh_cluster.run_cli("mkdir", "data/directory")
        return connect_smb(fresh_cluster, 1, PersistentClient)

    @pytest.fixture
    def reconnect(self, fresh_cluster, connect_smb, client, node_id):
        def reconnect_handle(path, handle):
            client.close()
            next_client = connect_smb(fresh_cluster, node_id, PersistentClient,
                                      previous_session_id=client.session_id)
            reconnected = next_client.reconnect_persistent(path, handle)
            assert reconnected.status == Status.SUCCESS
            return next_client, reconnected.file_id

        return reconnect_handle

    @staticmethod
    def list_entry(client, file_id, pattern, flags=0):
        name = encode_text(pattern)
        body = struct.pack("<HBB4x16sHHI", 33, NAMES_CLASS, SINGLE_ENTRY | flags, file_id, 96,
                           len(name), 4096)
        return client.execute_request(Command.QUERY_DIRECTORY, body + (name or b"\0")).status

    @pytest.mark.parametrize("has_listed", [False, True])
    def test_listing_must_restart(self, client, reconnect, has_listed):
        handle, _ = client.open_persistent("directory", access="r", disposition=1)
        assert not has_listed or self.list_entry(client, handle.file_id, "*") == Status.SUCCESS
        client, file_id = reconnect("directory", handle)
        for _ in range(2):
            assert self.list_entry(client, file_id, "") == (
                Status.UNEXPECTED_IO_ERROR if has_listed else Status.SUCCESS)
        assert self.list_entry(client, file_id, "*", RESTART_SCAN) == Status.SUCCESS

    def test_watch_asks_for_a_listing(self, fresh_cluster, client, reconnect):
        handle, _ = client.open_persistent("directory", access="r", disposition=1)
        client.send_request(Command.CHANGE_NOTIFY, encode_notify(handle.file_id))
        assert client.receive_response().status == Status.PENDING
        client, file_id = reconnect("directory", handle)
        response = client.execute_request(Command.CHANGE_NOTIFY, encode_notify(file_id))
        assert response.status == Status.NOTIFY_ENUM_DIR
        # The lost connection's request takes no later change.
        client.send_request(Command.CHANGE_NOTIFY, encode_notify(file_id))
        assert client.receive_response().status == Status.PENDING
        fresh_cluster.run_cli("mkdir", "data/directory/first")
        assert decode_events(client.receive_response()) == [(ADDED, "first")]

    def test_channel_sequence_is_that_of_the_new_session(self, client, reconnect):
        client.channel_sequence = 5
        handle, _ = client.open_persistent("file")
        client, file_id = reconnect("file", handle)
        assert client.write_data(file_id, 0, b"x") == Status.SUCCESS


def test_replay_succeeds_after_its_original_has_outlasted_the_session(start_slow_cluster,
                                                                      connect_smb):
    cluster, storage = start_slow_cluster(2)
    cluster.run_cli("share", "set", "data", "--continuously-available", "yes")
    old_client = connect_smb(cluster, 0, PersistentClient)
    handle, _ = old_client.open_persistent("file")
    with storage.add_rule("write", path="data/file", block=True) as rule:
        old_client.send_request(Command.WRITE, encode_write(handle.file_id, 0, b"old"))
        rule.wait_until_blocked()
        client = connect_smb(cluster, 0, PersistentClient,
                             previous_session_id=old_client.session_id)
    client.channel_sequence = 1
    file_id = client.reconnect_persistent("file", handle).file_id
    client.send_frame(
        client.encode_request(Command.WRITE, encode_write(file_id, 0, b"old"), flags=REPLAY))
    assert client.receive_final_response().status == Status.SUCCESS


def test_unanswered_persistent_creation_is_replayed(start_slow_cluster, connect_smb):
    cluster, storage = start_slow_cluster(2)
    cluster.run_cli("share", "set", "data", "--continuously-available", "yes")
    cluster.run_cli("mkdir", "data/plans")
    old_client, guid = connect_smb(cluster, 0, PersistentClient), os.urandom(16)
    with storage.add_rule("create", path="data/plans/file", block=True) as rule:
        old_client.send_open("plans/file", oplock_level=0, disposition=2,
                             DH2Q=struct.pack("<II8x16s", 0, PERSISTENT, guid))
        rule.wait_until_blocked()
        client = connect_smb(cluster, 1, PersistentClient,
                             previous_session_id=old_client.session_id)
    client.open_persistent("plans/file", guid=guid, disposition=2, flags=REPLAY)


@pytest.mark.parametrize("operation", ["create", "setattr"])
def test_persistent_creation_is_replayed_after_a_crash(start_slow_cluster, connect_smb, operation):
    cluster, storage = start_slow_cluster(3)
    cluster.run_cli("share", "set", "data", "--continuously-available", "yes")
    cluster.run_cli("mkdir", "data/plans")
    old_client, guid = connect_smb(cluster, 0, PersistentClient), os.urandom(16)
    with storage.add_rule(operation, path="data/plans/file", block=True, after_effect=True) as rule:
        old_client.send_open("plans/file", oplock_level=0, disposition=2,
                             DH2Q=struct.pack("<II8x16s", 0, PERSISTENT, guid))
        rule.wait_until_blocked()
        cluster.kill_node(0)
    client = connect_smb(cluster, 1, PersistentClient, previous_session_id=old_client.session_id)
    handle, is_persistent = client.open_persistent(
        "plans/file", guid=guid, disposition=2, flags=REPLAY)
    assert is_persistent and client.close_file(handle.file_id) == Status.SUCCESS
    # The replay of another create does not get the file.
    client.send_open("plans/file", oplock_level=0, disposition=2, flags=REPLAY,
                     DH2Q=struct.pack("<II8x16s", 0, PERSISTENT, os.urandom(16)))
    assert client.receive_final_response().status == Status.OBJECT_NAME_COLLISION


def interrupt_persistent_creation(cluster, storage, client, operation, **options):
    """Kills node 0 after the storage call `operation`, and returns the options of the replay."""
    cluster.run_cli("share", "set", "data", "--continuously-available", "yes")
    options.update(oplock_level=0, disposition=2,
                   DH2Q=struct.pack("<II8x16s", 0, PERSISTENT, os.urandom(16)))
    with storage.add_rule(operation, path="data/file", block=True, after_effect=True) as rule:
        client.send_open("file", **options)
        rule.wait_until_blocked()
        cluster.kill_node(0)
    return {"flags": REPLAY, **options}


@pytest.mark.parametrize("operation, attributes", [("create", HIDDEN), ("setattr", READ_ONLY)])
def test_replayed_creation_stores_its_attributes(
        start_slow_cluster, connect_smb, operation, attributes):
    cluster, storage = start_slow_cluster(3)
    options = interrupt_persistent_creation(
        cluster, storage, connect_smb(cluster, 0, PersistentClient), operation,
        attributes=attributes, ExtA=struct.pack("<IBBH", 0, 0, 3, 5) + b"KEY\0value")
    client = connect_smb(cluster, 1, PersistentClient)
    client.send_open("file", **options)
    response = client.receive_final_response()
    assert response.status == Status.SUCCESS
    assert struct.unpack_from("<4xI48xI", response.body) == (FILE_CREATED, attributes | ARCHIVE)
    assert os.getxattr(cluster.share_directory / "file", "user.KEY") == b"value"


@pytest.mark.parametrize("operation", ["setxattr", "setattr"])
def test_replayed_creation_collides_with_another_clients_data(
        start_slow_cluster, connect_smb, operation):
    cluster, storage = start_slow_cluster(3)
    options = interrupt_persistent_creation(
        cluster, storage, connect_smb(cluster, 0, PersistentClient), operation, share="")
    writer = connect_smb(cluster, 2, PersistentClient)
    file_id = writer.open_file("file")
    assert writer.write_data(file_id, 0, b"saved") == writer.close_file(file_id) == Status.SUCCESS
    client = connect_smb(cluster, 1, PersistentClient)
    client.send_open("file", **options)
    assert client.receive_final_response().status == Status.OBJECT_NAME_COLLISION
    assert (cluster.share_directory / "file").read_bytes() == b"saved"


def test_replay_confirms_no_directory_without_its_attributes(start_slow_cluster, connect_smb):
    cluster, storage = start_slow_cluster(3)
    options = interrupt_persistent_creation(
        cluster, storage, connect_smb(cluster, 0, PersistentClient), "setxattr",
        options=DIRECTORY_OPTION, attributes=HIDDEN)
    client = connect_smb(cluster, 1, PersistentClient)
    client.send_open("file", **options)
    assert client.receive_final_response().status == Status.OBJECT_NAME_COLLISION


@known_issue
def test_durable_creation_is_replayed_after_a_crash(start_slow_cluster, connect_smb):
    cluster, storage = start_slow_cluster(3)
    cluster.run_cli("mkdir", "data/plans")
    old_client, guid = connect_smb(cluster, 0, PersistentClient), os.urandom(16)
    options = {"key": guid, "disposition": 2, "DH2Q": struct.pack("<II8x16s", 0, 0, guid)}
    with storage.add_rule("create", path="data/plans/file", block=True, after_effect=True) as rule:
        old_client.send_open("plans/file", **options)
        rule.wait_until_blocked()
        cluster.kill_node(0)
    client = connect_smb(cluster, 1, PersistentClient, previous_session_id=old_client.session_id)
    client.send_open("plans/file", flags=REPLAY, **options)
    status = client.receive_final_response().status
    with expect_failure():
        assert status == Status.SUCCESS


@known_issue
def test_move_keeps_a_lease_beside_a_lock_beyond_the_end(fresh_cluster, moving, connect_leasing):
    holder, client = connect_leasing(fresh_cluster, 2), connect_leasing(fresh_cluster, 1)
    assert holder.lock_range(holder.open_file("file"), offset=2**31) == Status.SUCCESS
    assert client.open_leased("file", "RH").caching == "RH"
    moving.move()
    with expect_failure():
        assert client.take_breaks() == []


@pytest.mark.parametrize("node_id", [1, pytest.param(2, marks=known_issue)])
def test_reconnected_handle_keeps_its_position(fresh_cluster, connect_leasing, node_id):
    previous = connect_leasing(fresh_cluster, 1)
    handle = previous.open_durable("file")
    assert previous.write_data(handle.file_id, 0, b"data") == Status.SUCCESS
    client = connect_leasing(fresh_cluster, node_id, previous_session_id=previous.session_id)
    position = client.query_info(client.reconnect_handle("file", handle).file_id, POSITION_CLASS)
    with expect_failure():
        assert position == struct.pack("<Q", 4)
