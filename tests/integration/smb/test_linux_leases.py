"""The node's answers to the defects of Linux's client; see journal/linux-client-defects.md."""

import os
import struct
import time

import pytest

from local_cluster import wait_until
from smb.channel_client import ENCRYPTION, EncryptingTransport
from smb.drain_helpers import run_set_up
from smb.leasing_client import OPLOCK_BREAK, Break, DirectoryClient
from smb.raw_client import UNLOCK, Command, Status
from smb.test_leases import encode_rename
from smb.test_lost_leases import (OPEN, RENAME_CLASS, CachingLinuxClient, crash_cluster,
                                  encode_persistent_request, save_file)

pytestmark = pytest.mark.usefixtures("without_connection_moves")

BASIC_CLASS, READ_ONLY_ATTRIBUTE, UNBROKEN_STATE, VERSION_FLAG = 4, 0x1, 0xFE, 0x2000000
MAX_HANDLE_COUNT = 1024
ANNOUNCEMENT_PERIOD = 5  # Seconds after a tree connect in which its client's guards are enforced.


class EpochLinuxClient(CachingLinuxClient):
    """Requests leases of version 2, as Linux does."""

    encode_lease = DirectoryClient.encode_lease


class EncryptingLinuxClient(CachingLinuxClient, EncryptingTransport):
    capabilities = ENCRYPTION

    def connect_tree(self, share="data"):
        self.cipher_key, self.session_key = self.session_key, None
        return super().connect_tree(share)


class NetfsLinuxClient(CachingLinuxClient):
    """Names version 6.12 in its AUTHENTICATE message."""

    def send_token(self, token, previous_session_id=0):
        if token[8] == 3:
            fields = b"".join(struct.pack("<HHI", size, size, offset + 8)
                              for size, _, offset in struct.iter_unpack("<HHI", token[12:60]))
            flags = int.from_bytes(token[60:64], "little") | VERSION_FLAG
            token = token[:12] + fields + struct.pack("<IBB5xB", flags, 6, 12, 15) + token[64:]
        return super().send_token(token, previous_session_id)


def send_persistent_open(client, path, **options):
    client.send_open(path, DH2Q=encode_persistent_request(), **options)


def reconnect_after_reset(cluster, connect_smb):
    old_client = connect_smb(cluster, 0, EpochLinuxClient)
    handle = old_client.open_persistent("file")
    client = connect_smb(cluster, 0, EpochLinuxClient, previous_session_id=old_client.session_id)
    handle = client.reconnect_handle("file", handle)
    assert handle.caching == "RHW"
    return client, handle


def test_first_break_after_a_reconnection_is_repeated(fresh_cluster, connect_smb, connect_leasing):
    client, handle = reconnect_after_reset(fresh_cluster, connect_smb)
    other = connect_leasing(fresh_cluster, 1)
    other.send_open("file")
    notification = client.receive_break()
    client.acknowledge_break(notification)
    assert client.take_breaks() == [notification]
    # The client has applied the reconnection's lease in between, and has cached this write.
    assert client.write_data(handle.file_id, 0, b"cached") == Status.SUCCESS
    client.acknowledge_break(notification)
    assert other.receive_final_response().body[48:56] == struct.pack("<Q", 6)


def test_break_awaits_a_client_that_disconnects(fresh_cluster, connect_smb, connect_leasing):
    """It does so when its lock or write gets NETWORK_SESSION_EXPIRED."""
    old_client = connect_smb(fresh_cluster, 0, CachingLinuxClient)
    other = connect_leasing(fresh_cluster, 1)
    handle = old_client.open_persistent("file")
    other.send_open("file")
    old_client.receive_break()
    client = connect_smb(fresh_cluster, 0, CachingLinuxClient,
                         previous_session_id=old_client.session_id)
    handle = client.reconnect_handle("file", handle)
    assert handle.caching == "RHW"
    notification = client.receive_break()
    assert client.lock_range(handle.file_id) == Status.SUCCESS
    client.acknowledge_break(notification)
    assert other.lock_range(other.receive_open().file_id) == Status.LOCK_NOT_GRANTED


@pytest.mark.parametrize("caching", ["", "RH", "RHW"])
def test_lock_awaits_its_client_after_a_crash(fresh_cluster, connect_smb, connect_leasing, caching):
    is_cached = "W" in caching
    old_client = connect_smb(fresh_cluster, 0, CachingLinuxClient)
    other = connect_leasing(fresh_cluster, 1)
    handle = old_client.open_persistent("file", caching)
    if is_cached:
        time.sleep(ANNOUNCEMENT_PERIOD)
    else:
        assert old_client.lock_range(handle.file_id) == Status.SUCCESS
        other_id = other.open_file("file")
    fresh_cluster.kill_node(0)
    wait_until(lambda: 0 not in fresh_cluster.get_active_node_ids())
    if is_cached:
        other.send_open("file")
        time.sleep(0.5)  # Without the enforcement, the open completes meanwhile.
    else:
        assert other.lock_range(other_id) == Status.LOCK_NOT_GRANTED
    # An earlier tree connect would announce the reconnection, which also enforces the guard.
    client = connect_smb(fresh_cluster, 2, CachingLinuxClient)
    handle = client.reconnect_handle("file", handle)
    assert handle.status == Status.SUCCESS
    if is_cached:
        notification = client.receive_break()
        assert client.lock_range(handle.file_id) == Status.SUCCESS
        client.acknowledge_break(notification)
        other_id = other.receive_open().file_id
    assert other.lock_range(other_id) == Status.LOCK_NOT_GRANTED


def test_break_is_repeated_after_an_acknowledgement_with_write_caching(
        cluster, connect_smb, connect_leasing, path):
    client, other = connect_smb(cluster, 0, EpochLinuxClient), connect_leasing(cluster, 1)
    client.open_persistent(path)
    other.send_open(path)
    notification = client.receive_break()
    client.acknowledge_break(notification._replace(retained="RHW"))
    assert client.take_breaks() == [notification]
    client.acknowledge_break(notification)
    assert other.receive_open().status == Status.SUCCESS


def test_open_beyond_the_limit_of_a_lease_follows_its_break(cluster, connect_smb, path):
    client = connect_smb(cluster, 0, CachingLinuxClient)
    key = client.open_persistent(path).key
    for _ in range(MAX_HANDLE_COUNT - 1):
        send_persistent_open(client, path, key=key, access="r")
        assert client.receive_open().caching == "RHW"
    send_persistent_open(client, path, key=key)
    notification = client.receive_break()
    assert notification == Break(key, "RHW", "RH", True)
    client.acknowledge_break(notification)
    assert client.receive_open().status == Status.SUCCESS


def test_encrypted_write_only_handle_excludes_write_caching(cluster, connect_smb, path):
    client = connect_smb(cluster, 0, EncryptingLinuxClient)
    send_persistent_open(client, f"{path}.log", access="w")
    assert client.receive_open().caching == "RH"
    key = client.open_persistent(path).key
    send_persistent_open(client, path, key=key, access="w")
    notification = client.receive_break()
    assert notification == Break(key, "RHW", "RH", True)
    client.acknowledge_break(notification)
    assert client.receive_open().caching == "RH"


def test_rename_to_a_resent_ciphertext_is_refused(cluster, connect_smb, path):
    client = connect_smb(cluster, 0, EncryptingLinuxClient)
    file_id, information = client.open_file(path, access="d"), encode_rename(f"{path}.new")
    assert client.set_info(file_id, RENAME_CLASS, information + b"\x9c\x41") == (
        Status.INVALID_PARAMETER)
    assert (cluster.share_directory / path).exists()
    assert client.set_info(file_id, RENAME_CLASS, information + bytes(2)) == Status.SUCCESS


@pytest.mark.parametrize("fault", [None, "crash"])
def test_break_collects_the_writes_of_a_write_only_handle(
        fresh_cluster, connect_smb, connect_leasing, fault):
    """Linux 6.12 buffers them without write caching too, and names no version with Kerberos."""
    client = connect_smb(fresh_cluster, 0, EncryptingLinuxClient)
    send_persistent_open(client, "file", access="w")
    handle = client.receive_open()
    # This answer follows the handle's backup.
    assert client.lock_range(handle.file_id, flags=UNLOCK) == Status.RANGE_NOT_LOCKED
    if fault == "crash":
        fresh_cluster.kill_node(0)
        client = connect_smb(fresh_cluster, 2, EncryptingLinuxClient,
                             previous_session_id=client.session_id)
        handle = client.reconnect_handle("file", handle)
    assert handle.caching == "RH"
    for access in ("w", "rw"):
        send_persistent_open(client, "file", key=handle.key, access=access)
        assert client.receive_open().caching == "RH"
    assert client.take_breaks() == []
    other = connect_leasing(fresh_cluster, 1)
    other.send_open("file")
    notification = client.receive_break()
    assert notification == Break(handle.key, "RH", "RH", True)
    assert client.write_data(handle.file_id, 0, b"cached") == Status.SUCCESS
    client.acknowledge_break(notification)
    assert other.receive_final_response().body[48:56] == struct.pack("<Q", 6)


def test_handle_break_gives_a_write_only_handle_no_write_caching(cluster, connect_smb, path):
    client = connect_smb(cluster, 0, EncryptingLinuxClient)
    send_persistent_open(client, path, access="w")
    key = client.receive_open().key
    other = connect_smb(cluster, 1, CachingLinuxClient)
    other.send_open(path, access="r", share="r")
    notification = client.receive_break()
    assert notification == Break(key, "RH", "R", True)
    client.acknowledge_break(notification)
    assert other.receive_open().status == Status.SHARING_VIOLATION


def test_second_open_without_caching_is_no_replay(cluster, connect_smb, path):
    client = connect_smb(cluster, 0, NetfsLinuxClient, previous_session_id=1)
    locker = connect_smb(cluster, 1)
    file_id = locker.open_file(path)
    assert locker.write_data(file_id, 0, b"x") == locker.lock_range(file_id) == Status.SUCCESS
    reader = client.open_after_break(path, os.urandom(16), access="r")
    assert reader.caching == ""
    client.open_after_break(path, reader.key, disposition=OPEN)


def test_writer_beside_a_reader_of_a_changed_file_has_write_caching(cluster, connect_smb, path):
    client = connect_smb(cluster, 0, NetfsLinuxClient)
    send_persistent_open(client, path, access="r")
    send_persistent_open(client, path, key=client.receive_open().key)
    assert client.receive_open().caching == "RHW"


@pytest.mark.parametrize("origin", ["first_open", "further_open", "replay"])
def test_open_of_an_unreconnected_file_is_refused(start_cluster, connect_smb, origin):
    cluster = start_cluster(1)
    handle = connect_smb(cluster, 0, NetfsLinuxClient).open_persistent("file")
    crash_cluster(cluster)
    save_file(connect_smb(cluster))
    client = connect_smb(cluster, 0, NetfsLinuxClient, previous_session_id=1)
    if origin == "further_open":
        client.assert_refusal("file", handle)
        client.open_after_break("file", handle.key, disposition=OPEN)
        return
    send_persistent_open(client, "file", key=handle.key, disposition=OPEN)
    assert client.receive_break().previous == ""
    state = UNBROKEN_STATE if origin == "first_open" else 0x7
    client.send_request(OPLOCK_BREAK, struct.pack("<H6x16sI8x", 36, handle.key, state))
    response = min((client.receive_final_response() for _ in range(2)),
                   key=lambda each: each.message_id)
    assert response.status == (Status.SUCCESS if origin == "first_open" else Status.FILE_CLOSED)


def test_reader_with_netfs_caches_no_recently_changed_file(cluster, connect_smb, path):
    client = connect_smb(cluster, 0, NetfsLinuxClient)

    def get_caching():
        send_persistent_open(client, path, access="r")
        handle = client.receive_open()
        assert client.close_file(handle.file_id) == Status.SUCCESS
        return handle.caching

    wait_until(get_caching)
    assert time.time() - (cluster.share_directory / path).stat().st_ctime > 1


@pytest.mark.parametrize("change", ["own_time", "other_time", "read_only"])
def test_only_writer_continues_after_a_change_of_attributes(start_cluster, connect_smb, change):
    cluster = start_cluster(1)
    old_client = connect_smb(cluster, 0, CachingLinuxClient)
    handle = old_client.open_persistent("file")
    setter = connect_smb(cluster) if change == "other_time" else old_client
    values = (0, READ_ONLY_ATTRIBUTE) if change == "read_only" else (130_000_000_000_000_000, 0)
    file_id = setter.open_leased("file", "", access="m").file_id if setter is old_client else (
        setter.open_file("file", access="m"))
    assert setter.set_info(file_id, BASIC_CLASS, struct.pack("<16xQ8xI4x", *values)) == 0
    crash_cluster(cluster)
    client = connect_smb(cluster, 0, CachingLinuxClient)
    assert client.write_data(client.replace_lost_handle("file", handle), 0, b"own") == 0


def test_new_time_hides_no_direct_change(start_cluster, connect_smb):
    cluster = start_cluster(1)
    save_file(connect_smb(cluster))
    handle = connect_smb(cluster, 0, CachingLinuxClient).open_persistent("file")
    crash_cluster(cluster)
    (cluster.share_directory / "file").write_bytes(b"other")
    setter = connect_smb(cluster)
    times = struct.pack("<16xQ16x", 130_000_000_000_000_000)
    assert setter.set_info(setter.open_file("file", access="m"), BASIC_CLASS, times) == 0
    connect_smb(cluster, 0, CachingLinuxClient).assert_refusal("file", handle)


@pytest.mark.parametrize("is_lost_lock", [False, True])
def test_refusal_of_a_lost_lock_fails_its_descriptor(start_cluster, connect_smb, is_lost_lock):
    cluster = start_cluster(1)
    old_client = connect_smb(cluster, 0, CachingLinuxClient)
    handle = old_client.open_persistent("file")
    crash_cluster(cluster)
    other, client = connect_smb(cluster), connect_smb(cluster, 0, CachingLinuxClient)
    assert other.lock_range(other.open_file("file", access="r"), 100) == Status.SUCCESS
    file_id = client.replace_lost_handle("file", handle)
    # A program's thread queries the attributes before it sends the locks.
    query = struct.pack("<HBBI16x16s", 41, 1, BASIC_CLASS, 40, file_id)
    assert client.execute_request(Command.QUERY_INFO, query).status == Status.SUCCESS
    if not is_lost_lock:
        assert client.write_data(file_id, 0, b"x") == Status.SUCCESS
    assert client.lock_range(file_id, 100) == Status.LOCK_NOT_GRANTED
    assert client.write_data(file_id, 0, b"x") == (
        Status.FILE_CLOSED if is_lost_lock else Status.SUCCESS)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it equals a program's own open")
def test_lost_handle_without_a_lease_writes_to_no_other_file(start_cluster, connect_smb, connect):
    """With `nolease`, Linux sends no reconnection before it opens the path again."""
    with run_set_up():
        cluster = start_cluster(1)
        old_client = connect_smb(cluster, 0, CachingLinuxClient)
        old_client.open_file("file")
        connect(cluster, 0).rename("data", "file", "file.1")
        save_file(connect_smb(cluster))
        client = connect_smb(cluster, 0, CachingLinuxClient,
                             previous_session_id=old_client.session_id)
        client.send_open("file", disposition=OPEN, oplock_level=0)
        client.write_data(client.receive_open().file_id, 0, b"old")
    assert (cluster.share_directory / "file").read_bytes() == b"saved"
