"""A persistent handle survives its node's crash with its locks and share mode, without a lease."""

import os
import re
import struct
import time

import pytest

from administration.helpers import query_cli, select_fields
from expected_failure import expect_failure, known_issue
from local_cluster import wait_until
from smb.leasing_client import Handle, LeasingClient
from smb.raw_client import (EXCLUSIVE, FAIL_IMMEDIATELY, UNLOCK, Command, SigningClient, Status,
                            decode_contexts, encode_lock, encode_text)
from smb.samba_programs import run_samba_program
from smb.test_durable_handles import read_data, send_sequenced_lock

PERSISTENT, REPLAY = 0x2, 0x20000000
CONTINUOUS_AVAILABILITY, SCALEOUT = 0x10, 0x20
RENAME_CLASS = 10
# With so many files, each node is the location master of some.
PATHS = [f"file-{index}" for index in range(12)]


class PersistentClient(SigningClient, LeasingClient):
    def open_persistent(self, path, caching="", guid=None, **options):
        """Returns the handle, whose key is its create GUID, and whether it is persistent."""
        guid = guid or os.urandom(16)
        self.send_open(path, caching, key=guid, oplock_level=0xFF if caching else 0,
                       DH2Q=struct.pack("<II8x16s", 0, PERSISTENT, guid), **options)
        response = self.receive_final_response()
        assert response.status == Status.SUCCESS
        granted = decode_contexts(response.body[88:]).get("DH2Q", bytes(8))
        body = response.body
        return (Handle(response.status, body[64:80], guid, caching, body[2], True),
                struct.unpack("<4xI", granted) == (PERSISTENT,))

    def reconnect_persistent(self, path, handle):
        self.send_open(path, key=handle.key, oplock_level=handle.oplock_level,
                       DH2C=handle.file_id + handle.key + struct.pack("<I", PERSISTENT))
        return self.receive_open()


@pytest.fixture
def available_cluster(fresh_cluster):
    fresh_cluster.run_cli("share", "set", "data", "--continuously-available", "yes")
    return fresh_cluster


@pytest.fixture
def connect_persistent(connect_smb):
    return lambda cluster, node_id: connect_smb(cluster, node_id, PersistentClient)


def open_and_lock(client, path, caching="", share="r"):
    handle, is_persistent = client.open_persistent(path, caching, share=share)
    assert is_persistent
    assert client.write_data(handle.file_id, 0, b"written") == Status.SUCCESS
    assert send_sequenced_lock(client, handle.file_id, EXCLUSIVE | FAIL_IMMEDIATELY, 1) == 0
    return handle


def get_share_capabilities(client):
    path = encode_text(r"\\server\data")
    body = struct.pack("<H2xHH", 9, 72, len(path)) + path
    return struct.unpack_from("<8xI", client.execute_request(Command.TREE_CONNECT, body).body)[0]


def test_only_a_continuously_available_share_grants_them(fresh_cluster, connect_persistent):
    client = connect_persistent(fresh_cluster, 1)
    for value in ("no", "yes", "no"):
        fresh_cluster.run_cli("share", "set", "data", "--continuously-available", value)
        assert get_share_capabilities(client) & (CONTINUOUS_AVAILABILITY | SCALEOUT) == (
            CONTINUOUS_AVAILABILITY if value == "yes" else 0)
        assert client.open_persistent("file")[1] == (value == "yes")
    refusal = fresh_cluster.run_cli("share", "set", "data", "--continuously-available", "maybe",
                                    check=False)
    assert refusal.returncode != 0 and "expected yes or no" in refusal.stderr


@pytest.mark.parametrize("caching", ["", "RHW"])
def test_locks_and_share_modes_stay_in_force_through_a_crash(
        available_cluster, connect_persistent, caching):
    old_client = connect_persistent(available_cluster, 0)
    handles = {path: open_and_lock(old_client, path, caching) for path in PATHS}
    writer = connect_persistent(available_cluster, 2)
    for path in PATHS[:6] if caching else ():  # The crash interrupts these breaks.
        writer.send_open(path, oplock_level=0, access="r")
        old_client.receive_break()
    available_cluster.kill_node(0)
    for path in PATHS[6:] if caching else PATHS:
        writer.send_open(path, oplock_level=0)
    wait_until(lambda: len(available_cluster.get_active_node_ids()) == 2)
    time.sleep(0.5)

    for index, (path, handle) in enumerate(handles.items()):
        client = connect_persistent(available_cluster, 1 + index % 2)
        restored = client.reconnect_persistent(path, handle)
        assert (restored.status, restored.caching) == (Status.SUCCESS, caching)
        if caching:
            client.acknowledge_break(client.receive_break())
        assert read_data(client, restored.file_id) == b"written"
        # It is a replay, which must not add a second lock.
        assert send_sequenced_lock(client, restored.file_id, EXCLUSIVE | FAIL_IMMEDIATELY, 1) == 0
        assert send_sequenced_lock(client, restored.file_id, UNLOCK, 2) == Status.SUCCESS
        assert send_sequenced_lock(client, restored.file_id, UNLOCK, 3) == Status.RANGE_NOT_LOCKED
    statuses = [writer.receive_open().status for _ in PATHS]
    assert statuses.count(Status.SHARING_VIOLATION) == (6 if caching else len(PATHS))


def test_waiters_get_the_locks_of_a_client_that_does_not_return(
        available_cluster, connect_persistent):
    old_client = connect_persistent(available_cluster, 0)
    handles = {path: open_and_lock(old_client, path, share="rw") for path in PATHS}
    other = connect_persistent(available_cluster, 2)
    file_ids = [other.open_file(path) for path in PATHS]
    for file_id in file_ids[:6]:
        other.send_request(Command.LOCK, encode_lock(file_id, 0, 10, EXCLUSIVE))
        assert other.receive_response().status == Status.PENDING
    crash_time = time.monotonic()
    available_cluster.kill_node(0)
    for file_id in file_ids[6:]:
        assert other.lock_range(file_id) == Status.LOCK_NOT_GRANTED
        assert other.lock_range(file_id, offset=100) == Status.SUCCESS
    other.socket.settimeout(30)
    assert [other.receive_final_response().status for _ in range(6)] == [Status.SUCCESS] * 6
    assert 11 < time.monotonic() - crash_time < 15
    # Nobody has needed the other handles.
    client = connect_persistent(available_cluster, 1)
    assert [client.reconnect_persistent(*entry).status for entry in handles.items()] == (
        [Status.OBJECT_NAME_NOT_FOUND] * 6 + [Status.SUCCESS] * 6)
    assert {other.lock_range(file_id) for file_id in file_ids[6:]} == {Status.LOCK_NOT_GRANTED}


def send_replacing_rename(client, file_id, path):
    name = encode_text(path)
    client.send_request(Command.SET_INFO, struct.pack(
        "<HBBIH6x16s?15xI", 33, 1, RENAME_CLASS, 20 + len(name), 96, file_id, True, len(name)
    ) + name)


def test_rename_that_awaits_a_restoration_ends_only_handle_caching(
        available_cluster, connect_persistent):
    old_client = connect_persistent(available_cluster, 0)
    handles = {path: old_client.open_persistent(path, "RH")[0] for path in PATHS}
    renamer = connect_persistent(available_cluster, 2)
    file_ids = {path: renamer.open_file(path, "d") for path in PATHS}
    available_cluster.kill_node(0)
    wait_until(lambda: len(available_cluster.get_active_node_ids()) == 2)
    for path, file_id in file_ids.items():
        send_replacing_rename(renamer, file_id, f"{path}.new")
    client = connect_persistent(available_cluster, 1)
    for path, handle in handles.items():
        restored = client.reconnect_persistent(path, handle)
        assert restored.status == Status.SUCCESS
        if "H" in restored.caching:
            notification = client.receive_break()
            assert (notification.key, notification.retained) == (handle.key, "R")
            client.acknowledge_break(notification)


@known_issue
def test_reconnection_does_not_await_a_rename_to_its_former_name(
        available_cluster, connect_persistent):
    handle, _ = connect_persistent(available_cluster, 0).open_persistent("file")
    renamer = connect_persistent(available_cluster, 2)
    file_id = renamer.open_file("file", "d")
    send_replacing_rename(renamer, file_id, "new")
    assert renamer.receive_final_response().status == Status.SUCCESS
    assert renamer.close_file(renamer.open_file("file")) == Status.SUCCESS
    available_cluster.kill_node(0)
    crash_time = time.monotonic()
    wait_until(lambda: len(available_cluster.get_active_node_ids()) == 2)
    send_replacing_rename(renamer, file_id, "file")
    time.sleep(2)
    client = connect_persistent(available_cluster, 1)
    client.socket.settimeout(30)
    status = client.reconnect_persistent("file", handle).status
    with expect_failure():
        assert status == Status.SUCCESS and time.monotonic() - crash_time < 8


def lock_alternate_bytes(client, file_id, first_offset, lock_count):
    """Locks every second byte from `first_offset`, in requests of 1,000 ranges."""
    for start in range(first_offset, first_offset + 2 * lock_count, 2000):
        ranges = [struct.pack("<QQI4x", offset, 1, EXCLUSIVE | FAIL_IMMEDIATELY)
                  for offset in range(start, start + 2000, 2)]
        body = struct.pack("<HH4x16s", 48, len(ranges), file_id) + b"".join(ranges)
        assert client.execute_request(Command.LOCK, body).status == Status.SUCCESS


def test_handle_with_many_locks_is_restored_beside_enforced_locks(
        available_cluster, connect_persistent):
    old_client = connect_persistent(available_cluster, 0)
    handle = old_client.open_durable("file", "RH")
    lock_alternate_bytes(old_client, handle.file_id, 0, 65_000)
    for index in range(12):
        persistent_handle, _ = old_client.open_persistent("file")
        lock_alternate_bytes(old_client, persistent_handle.file_id, 1 + 8000 * index, 4000)
    available_cluster.kill_node(0)
    client = connect_persistent(available_cluster, 1)
    assert client.reconnect_handle("file", handle).status == Status.SUCCESS


def test_closed_handle_delays_nobody_after_a_crash(available_cluster, connect_persistent):
    old_client = connect_persistent(available_cluster, 0)
    for path in PATHS:
        assert old_client.close_file(open_and_lock(old_client, path).file_id) == Status.SUCCESS
    available_cluster.kill_node(0)
    other = connect_persistent(available_cluster, 2)
    assert {other.lock_range(other.open_file(path, share="")) for path in PATHS} == {Status.SUCCESS}


def test_handles_survive_a_second_crash_before_their_reconnection(
        available_cluster, connect_persistent):
    old_client = connect_persistent(available_cluster, 0)
    handles = {str(index): open_and_lock(old_client, str(index)) for index in range(30)}
    available_cluster.kill_node(0)
    wait_until(lambda: available_cluster.get_active_node_ids() == {1, 2})
    available_cluster.kill_node(1)
    client = connect_persistent(available_cluster, 2)
    statuses = {client.reconnect_persistent(*entry).status for entry in handles.items()}
    assert statuses == {Status.SUCCESS}


def test_handle_that_locks_during_a_break_survives_a_crash(fresh_cluster, connect_persistent):
    old_client = connect_persistent(fresh_cluster, 0)
    holder = old_client.open_durable("database")
    waiter = old_client.open_durable("database", key=holder.key)
    assert old_client.lock_range(holder.file_id) == Status.SUCCESS
    colleague = connect_persistent(fresh_cluster, 1)
    colleague.send_open("database", oplock_level=0)
    notification = old_client.receive_break()
    old_client.send_request(Command.LOCK, encode_lock(waiter.file_id, 0, 10, EXCLUSIVE))
    assert old_client.receive_response().status == Status.PENDING
    old_client.acknowledge_break(notification)
    assert colleague.receive_open().status == Status.SUCCESS
    # This lock awaits the backups that the acknowledgement has sent to the same node.
    for offset in (100, 200):
        assert old_client.lock_range(holder.file_id, offset=offset) == Status.SUCCESS
    fresh_cluster.kill_node(0)
    client = connect_persistent(fresh_cluster, 2)
    assert client.reconnect_handle("database", waiter).status == Status.SUCCESS


def test_user_who_can_only_write_reconnects_after_a_crash(available_cluster, connect_socket):
    available_cluster.run_cli("user", "add", "erik", input="password of erik")
    available_cluster.run_cli("share", "access", "data", "erik", "write")
    available_cluster.run_cli("mkdir", "data/inbox")
    available_cluster.run_cli("acl", "set", "data/inbox", "allow:admin:full", "allow:erik:write")
    old_client, client = (connect_socket(available_cluster, node_id, PersistentClient)
                          for node_id in (0, 1))
    for each in (old_client, client):
        assert each.log_on("erik", "password of erik") == each.connect_tree() == Status.SUCCESS
    handle, _ = old_client.open_persistent("inbox/report", access="w", disposition=2)
    available_cluster.kill_node(0)
    assert client.reconnect_persistent("inbox/report", handle).status == Status.SUCCESS


def test_create_is_replayed_after_a_crash(available_cluster, connect_persistent):
    old_client = connect_persistent(available_cluster, 0)
    handles = {path: old_client.open_persistent(path, disposition=2, share="")[0] for path in PATHS}
    available_cluster.kill_node(0)
    client = connect_persistent(available_cluster, 1)
    for path, handle in handles.items():
        replayed, is_persistent = client.open_persistent(
            path, guid=handle.key, disposition=2, share="", flags=REPLAY)
        assert is_persistent and replayed.file_id[:8] == handle.file_id[:8]


def test_smbtorture_gets_persistent_handles_and_replays_them(available_cluster, tmp_path):
    tests = ["durable-v2-open.persistent-open-oplock", "durable-v2-open.persistent-open-lease",
             "replay.replay5", "replay.replay6", "replay.replay-commands",
             "replay.replay-dhv2-lease1", "replay.replay-dhv2-oplock1", "replay.channel-sequence"]
    output = run_samba_program("smbtorture", available_cluster, f"--basedir={tmp_path}",
                               *(f"smb2.{test}" for test in tests)).stdout
    assert re.findall(r"^(success|failure|error|skip): ", output, re.MULTILINE) == (
        ["success"] * len(tests)), output


@pytest.mark.parametrize("uses_earlier_id", [False, True])
def test_disconnected_handle_is_listed_and_can_be_closed(
        available_cluster, connect_persistent, uses_earlier_id):
    holder, client = (connect_persistent(available_cluster, node_id) for node_id in (0, 1))
    handles = [open_and_lock(holder, path, share="r") for path in ("ledger", "other")]
    [earlier] = query_cli(available_cluster, "who", "data/ledger")["handles"]
    holder.close()

    def find_disconnected_handle():
        report = query_cli(available_cluster, "--node", 2, "who", "data/ledger")
        return report["handles"] and report["handles"][0]["handle"] != earlier["handle"] and report

    report = wait_until(find_disconnected_handle, 10)
    assert select_fields(report["handles"], "user", "path") == [("admin", "data/ledger")]
    assert len(report["locks"]) == 1
    assert len(query_cli(available_cluster, "who", "data")["handles"]) == 2
    entry = earlier if uses_earlier_id else report["handles"][0]
    available_cluster.run_cli("--node", 2, "handle", "close", entry["handle"])
    assert client.lock_range(client.open_file("ledger")) == Status.SUCCESS
    assert client.reconnect_persistent("ledger", handles[0]).status == Status.OBJECT_NAME_NOT_FOUND
    assert client.reconnect_persistent("other", handles[1]).status == Status.SUCCESS
