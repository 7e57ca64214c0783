"""What Linux sends through a handle that it has reconnected or replaced, or that has no caching."""

import struct

import pytest

from smb.leasing_client import Break, LeasingClient
from smb.raw_client import EXCLUSIVE, SHARED, UNLOCK, Command, Status, encode_lock, encode_read
from smb.test_linux_leases import NetfsLinuxClient
from smb.test_lost_leases import CachingLinuxClient, crash_cluster, encode_persistent_request

pytestmark = pytest.mark.usefixtures("without_connection_moves")

WRITE_THROUGH, NO_BUFFERING = 0x2, 0x8


def encode_flush(file_id):
    return struct.pack("<H6x16s", 24, file_id)


def read_page(client, file_id):
    return client.execute_request(Command.READ, encode_read(file_id, 4096)).status


@pytest.mark.parametrize("is_flushed", [False, True])
@pytest.mark.parametrize("other_use", ["open", "lock", "write_caching"])
def test_lost_lock_is_reported_after_another_holder(
        start_cluster, connect_smb, connect, other_use, is_flushed):
    cluster = start_cluster(1)
    old_client = connect_smb(cluster, 0, CachingLinuxClient)
    handle = old_client.open_persistent("file")
    if is_flushed:
        reader = connect_smb(cluster, 0, LeasingClient)
        reader.send_open("file", "", access="r")
        old_client.acknowledge_break(old_client.receive_break())
        assert reader.close_file(reader.receive_open().file_id) == Status.SUCCESS
    assert old_client.lock_range(handle.file_id) == Status.SUCCESS
    crash_cluster(cluster)
    other = connect_smb(cluster, 0, LeasingClient)
    if other_use == "write_caching":  # Its client need not send its locks.
        other_handle = other.open_leased("file", access="r")
        assert other_handle.caching == "RHW"
        assert other.close_file(other_handle.file_id) == Status.SUCCESS
    else:
        with connect(cluster).open("data", "file", "r", "rwd") as native_handle:
            if other_use == "lock":
                native_handle.lock(0, 10)
    client = connect_smb(cluster, 0, CachingLinuxClient)
    replacement = client.reopen_lost_handle("file", handle)
    # With write caching, Linux would not send its lock again.
    assert other_use == "open" or "W" not in replacement.caching
    file_id = replacement.file_id
    assert client.lock_range(file_id) == Status.SUCCESS
    if other_use == "open":
        assert client.write_data(file_id, 0, b"x") == Status.SUCCESS
        return
    assert read_page(client, file_id) == Status.UNEXPECTED_IO_ERROR
    if not is_flushed:
        # The file is unchanged, so the break saves the writes that were cached before the crash.
        assert client.write_data(file_id, 0, b"cached") == Status.SUCCESS
        [notification] = client.take_breaks()
        client.acknowledge_break(notification)
    assert client.write_data(file_id, 0, b"x") == Status.UNEXPECTED_IO_ERROR
    assert (cluster.share_directory / "file").read_bytes() == (b"" if is_flushed else b"cached")
    assert other.lock_range(other.open_file("file"), 5) == Status.LOCK_NOT_GRANTED
    assert client.lock_range(file_id, flags=UNLOCK) == client.lock_range(file_id) == Status.SUCCESS
    assert read_page(client, file_id) == (Status.END_OF_FILE if is_flushed else Status.SUCCESS)


@pytest.mark.parametrize("flags", [EXCLUSIVE, SHARED])
def test_lock_that_a_break_and_a_replacement_both_send_is_held_once(
        start_cluster, connect_smb, flags):
    """The break that precedes the replacement's response makes Linux send its cached locks."""
    cluster = start_cluster(1)
    handle = connect_smb(cluster, 0, CachingLinuxClient).open_persistent("file")
    crash_cluster(cluster)
    client = connect_smb(cluster, 0, CachingLinuxClient)
    file_id = client.replace_lost_handle("file", handle)
    for request_file_id in (handle.file_id, file_id):
        client.send_request(Command.LOCK, encode_lock(request_file_id, 0, 10, flags))
        assert client.receive_final_response().status == Status.SUCCESS
    assert client.write_data(file_id, 20, b"x") == Status.SUCCESS
    assert client.lock_range(file_id, flags=UNLOCK) == Status.SUCCESS
    assert client.lock_range(file_id, flags=UNLOCK) == Status.RANGE_NOT_LOCKED


def test_lost_lock_of_a_shared_file_fails_its_descriptor(start_cluster, connect_smb):
    """A handle that is older than the lease would not record its locks."""
    cluster = start_cluster(1)
    connect_smb(cluster).open_file("file")
    old_client = connect_smb(cluster, 0, CachingLinuxClient)
    handle = old_client.open_leased("file", DH2Q=encode_persistent_request())
    assert old_client.lock_range(handle.file_id) == Status.SUCCESS
    crash_cluster(cluster)
    client = connect_smb(cluster, 0, CachingLinuxClient)
    file_id = client.replace_lost_handle("file", handle)
    assert client.lock_range(file_id) == Status.SUCCESS
    assert client.write_data(file_id, 0, b"x") == Status.UNEXPECTED_IO_ERROR


@pytest.mark.parametrize("is_replaced", [False, True])
def test_flush_awaits_the_reconnection_of_its_handle(start_cluster, connect_smb, is_replaced):
    cluster = start_cluster(1)
    old_client = connect_smb(cluster, 0, CachingLinuxClient)
    handle = old_client.open_persistent("file")
    if is_replaced:
        crash_cluster(cluster)
    client = connect_smb(cluster, 0, CachingLinuxClient, previous_session_id=old_client.session_id)
    message_id = client.send_request(Command.FLUSH, encode_flush(handle.file_id))
    statuses = {}

    def receive_final_response():
        while True:
            response = LeasingClient.receive_final_response(client)
            statuses[response.message_id] = response.status
            if response.message_id != message_id:
                return response

    client.receive_final_response = receive_final_response
    if is_replaced:
        client.replace_lost_handle("file", handle)
    else:
        assert client.reconnect_handle("file", handle).status == Status.SUCCESS
    if message_id not in statuses:
        statuses[message_id] = LeasingClient.receive_final_response(client).status
    assert statuses[message_id] == Status.SUCCESS


@pytest.mark.parametrize("is_applied", [False, True])
def test_repeated_lock_and_unlock_take_effect_once(start_cluster, connect_smb, is_applied):
    cluster = start_cluster(1)
    other = connect_smb(cluster)
    other_id = other.open_file("file")
    client = connect_smb(cluster, 0, CachingLinuxClient)
    handle = client.open_leased("file", DH2Q=encode_persistent_request())
    for flags, other_status in [(EXCLUSIVE, Status.LOCK_NOT_GRANTED), (UNLOCK, Status.SUCCESS)]:
        request = encode_lock(handle.file_id, 0, 10, flags)
        if is_applied:
            client.send_request(Command.LOCK, request)
            assert client.receive_final_response().status == Status.SUCCESS
        client = connect_smb(cluster, 0, CachingLinuxClient, previous_session_id=client.session_id)
        handle = client.reconnect_handle("file", handle)
        client.send_request(Command.LOCK, request)
        assert client.receive_final_response().status == Status.SUCCESS
        assert other.lock_range(other_id) == other_status


@pytest.mark.parametrize("saver_node_id", [0, 1])
def test_each_change_after_a_read_breaks_a_lease_without_caching(
        start_cluster, connect_smb, saver_node_id):
    """Only a break makes Linux discard a page that a program has mapped."""
    cluster = start_cluster(2)
    saver = connect_smb(cluster, saver_node_id)
    client = connect_smb(cluster, 0, CachingLinuxClient)
    saver_id = saver.open_file("file")
    handle = client.open_leased("file", DH2Q=encode_persistent_request())
    assert saver.write_data(saver_id, 0, b"first") == Status.SUCCESS
    for notification in client.take_breaks():
        client.acknowledge_break(notification)
    for _ in range(3):
        assert read_page(client, handle.file_id) == Status.SUCCESS
        for _ in range(2):
            assert saver.write_data(saver_id, 0, b"saved") == Status.SUCCESS
        assert client.take_breaks() == [Break(handle.key, "R", "", False)]


@pytest.mark.parametrize("access", ["w", "rw"])
@pytest.mark.parametrize("content, page, is_refused", [
    (b"old old old", b"\0\0\0\0new\0\0\0\0", True),
    (b"old old old", b"\0\0\0\0NEW\0\0\0\0", False),
    (b"old old old", b"old new\0\0\0\0", True),
    (b"old old old", b"OLD new\0\0\0\0", False),
    (bytes(11), b"\0\0\0\0new\0\0\0\0", False)])
def test_repetition_of_a_synchronous_write_zeroes_no_data(
        start_cluster, connect_smb, access, content, page, is_refused):
    cluster = start_cluster(1)
    path = cluster.share_directory / "file"
    path.write_bytes(content)
    client = connect_smb(cluster, 0, NetfsLinuxClient)
    file_id = client.open_leased("file", access=access, options=WRITE_THROUGH).file_id
    assert client.write_data(file_id, 4, b"new") == Status.SUCCESS
    if is_refused:
        assert client.write_data(file_id, 0, page) == Status.UNEXPECTED_IO_ERROR
        assert path.read_bytes() == b"old new old"
    # A program that does intend this write can repeat it.
    assert client.write_data(file_id, 0, page) == Status.SUCCESS
    assert path.read_bytes() == page


def test_repetition_through_another_handle_of_the_lease_zeroes_no_data(start_cluster, connect_smb):
    cluster = start_cluster(1)
    (cluster.share_directory / "file").write_bytes(b"old")
    client = connect_smb(cluster, 0, NetfsLinuxClient)
    first = client.open_persistent("file")
    second = client.open_leased("file", key=first.key, options=WRITE_THROUGH,
                                DH2Q=encode_persistent_request())
    assert client.write_data(second.file_id, 3, b"new") == Status.SUCCESS
    assert client.write_data(first.file_id, 0, b"\0\0\0new") == Status.UNEXPECTED_IO_ERROR


@pytest.mark.parametrize("client_class, options", [
    (CachingLinuxClient, WRITE_THROUGH), (NetfsLinuxClient, WRITE_THROUGH | NO_BUFFERING),
    (NetfsLinuxClient, 0)])
def test_zero_padding_succeeds_where_the_kernel_adds_none(
        start_cluster, connect_smb, client_class, options):
    """Linux 6.1 lacks the defect, and so do O_DIRECT and a descriptor without O_SYNC."""
    cluster = start_cluster(1)
    cluster.run_cli("share", "set", "data", "--continuously-available", "yes")
    (cluster.share_directory / "file").write_bytes(b"old old old")
    client = connect_smb(cluster, 0, client_class)
    file_id = client.open_leased("file", options=options, DH2Q=encode_persistent_request()).file_id
    for data in (b"new", b"new".ljust(11, b"\0")):
        assert client.write_data(file_id, 0, data) == Status.SUCCESS
