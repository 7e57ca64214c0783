"""Leases and oplocks, with the holder on node 0 and the other client on the same or another."""

import struct
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from smb.leasing_client import BATCH_OPLOCK, Break
from smb.raw_client import EXCLUSIVE, Command, Status, encode_close, encode_lock, encode_text

DISPOSITION, END_OF_FILE, RENAME = 13, 20, 10
OPEN, CREATE, OVERWRITE = 1, 2, 4
TOLERATED_BREAK_COUNT = 16


@pytest.fixture
def holder(cluster, connect_leasing):
    return connect_leasing(cluster, 0)


@pytest.fixture(params=[0, 1])
def other(request, cluster, connect_leasing):
    return connect_leasing(cluster, request.param)


def send_set_info(client, file_id, info_class, value):
    body = struct.pack("<HBBIH6x", 33, 1, info_class, len(value), 96)
    client.send_request(Command.SET_INFO, body + file_id + value)


def encode_rename(path, can_replace=False):
    name = encode_text(path.replace("/", "\\"))
    return struct.pack("<?15xI", can_replace, len(name)) + name


@pytest.mark.parametrize("share", ["rwd", "r"])
def test_requests_on_streams_break_no_lease_of_their_file(holder, other, path, share):
    handle = holder.open_leased(path, share="r")
    absent_status = other.try_open(f"{path}:Zone.Identifier", "r", share, disposition=1)
    assert absent_status == Status.OBJECT_NAME_NOT_FOUND
    for disposition in (CREATE, OPEN, OVERWRITE):
        stream_id = other.open_file(f"{path}:Zone.Identifier", "rwp", share, disposition)
        assert other.write_data(stream_id, 0, b"3") == other.lock_range(stream_id) == Status.SUCCESS
        assert other.close_file(stream_id) == Status.SUCCESS
    assert holder.take_breaks() == []
    other.send_open(path, access="r")
    assert holder.receive_break() == Break(handle.key, "RHW", "RH", True)


def test_stream_open_breaks_a_cached_handle_that_refuses_it(holder, other, path):
    handle = holder.open_leased(path, access="rd")
    other.send_open(f"{path}:stream", share="r")
    assert holder.receive_break().retained == "RW"
    assert holder.close_file(handle.file_id) == other.receive_open().status == Status.SUCCESS


def test_open_follows_the_flush_of_cached_writes(holder, other, path):
    handle = holder.open_leased(path)
    assert handle.caching == "RHW"
    other.send_open(path)
    notification = holder.receive_break()
    assert notification == Break(handle.key, "RHW", "RH", True)
    assert holder.write_data(handle.file_id, 0, b"cached") == Status.SUCCESS
    holder.acknowledge_break(notification)
    response = other.receive_final_response()
    assert (response.status, response.body[48:56]) == (Status.SUCCESS, struct.pack("<Q", 6))


@pytest.mark.parametrize("caching", ["RHW", "RH"])
def test_overwrite_does_not_break_its_own_lease(holder, path, caching):
    handle = holder.open_leased(path, caching)
    assert holder.write_data(handle.file_id, 0, b"old") == Status.SUCCESS
    second = holder.open_leased(path, caching, key=handle.key, disposition=OVERWRITE)
    assert (second.caching, holder.take_breaks()) == (caching, [])


def test_native_client_breaks_a_lease(cluster, connect, holder, path):
    handle = holder.open_leased(path)
    session = connect(cluster, 1)
    with ThreadPoolExecutor() as executor:
        opening = executor.submit(session.open, "data", path, access="rw", share_mode="rwd")
        notification = holder.receive_break()
        assert holder.write_data(handle.file_id, 0, b"cached") == Status.SUCCESS
        assert not opening.done()
        holder.acknowledge_break(notification)
        native_handle = opening.result()
    assert native_handle.read(0, 10) == b"cached"
    assert holder.take_breaks() == []
    native_handle.write(0, b"native")
    assert holder.take_breaks() == [Break(handle.key, "RH", "", True)]


@pytest.mark.parametrize("share", ["rwd", ""])
@pytest.mark.parametrize("change", ["write", "resize", "overwrite"])
def test_change_ends_read_caching_without_waiting(holder, other, path, change, share):
    handle = holder.open_leased(path, "RH", access="" if share == "" else "r")
    disposition = OVERWRITE if change == "overwrite" else 1
    file_id = other.open_file(path, share=share, disposition=disposition)
    if change == "write":
        assert other.write_data(file_id, 0, b"new") == Status.SUCCESS
    if change == "resize":
        assert other.set_info(file_id, END_OF_FILE, struct.pack("<Q", 3)) == Status.SUCCESS
    assert holder.take_breaks() == [Break(handle.key, "RH", "", True)]


@pytest.mark.parametrize("offset", [4096, 0x7FFFFF93, 2**40])
def test_lock_beyond_the_end_allows_read_caching_until_a_write(holder, other, path, offset):
    file_id = other.open_file(path)
    assert other.write_data(file_id, 0, b"data") == Status.SUCCESS
    assert other.lock_range(file_id, offset) == Status.SUCCESS
    if offset < 2**30:
        # This open recalls the right to write under that lock without a message.
        holder.close_file(holder.open_leased(path).file_id)
        time.sleep(0.2)
    handle = holder.open_leased(path)
    assert handle.caching == "RH"
    assert other.write_data(file_id, offset, b"x") == Status.SUCCESS
    assert holder.take_breaks() == [Break(handle.key, "RH", "", True)]
    assert other.set_info(file_id, END_OF_FILE, bytes(8)) == Status.SUCCESS


def test_lock_ends_and_prevents_read_caching(holder, other, path):
    handle = holder.open_leased(path, "R")
    assert holder.write_data(handle.file_id, 0, b"data") == Status.SUCCESS
    assert other.lock_range(other.open_file(path)) == Status.SUCCESS
    assert holder.receive_break() == Break(handle.key, "R", "", False)
    assert holder.open_leased(path).caching == ""


def test_own_changes_and_attribute_opens_break_nothing(holder, other, path):
    handle = holder.open_leased(path)
    second_handle = holder.open_leased(path, key=handle.key)
    assert holder.write_data(second_handle.file_id, 0, b"own") == Status.SUCCESS
    assert holder.lock_range(handle.file_id) == Status.SUCCESS
    other.open_file(path, access="m")
    assert (second_handle.caching, holder.take_breaks()) == ("RHW", [])


@pytest.mark.parametrize("is_cached", [True, False])
def test_sharing_violation_follows_a_handle_break(holder, other, path, is_cached):
    handle = holder.open_leased(path, share="r")
    other.send_open(path)
    notification = holder.receive_break()
    assert notification == Break(handle.key, "RHW", "RW", True)
    if is_cached:
        assert holder.close_file(handle.file_id) == Status.SUCCESS
    else:
        holder.acknowledge_break(notification)
    expected = Status.SUCCESS if is_cached else Status.SHARING_VIOLATION
    assert other.receive_open().status == expected


@pytest.mark.parametrize("change", ["delete", "rename", "replace", "rename directory"])
def test_name_change_follows_the_close_of_a_cached_handle(shared_session, holder, other,
                                                          test_directory, change):
    directory, path = f"{test_directory}/directory", f"{test_directory}/directory/file"
    shared_session.mkdir("data", directory)
    handle = holder.open_leased(path, "RH", access="r", share="r" if change == "replace" else "rwd")
    source, info_class, value = {
        "delete": (path, DISPOSITION, b"\1"),
        "rename": (path, RENAME, encode_rename(f"{path}-renamed")),
        "replace": (f"{path}-new", RENAME, encode_rename(path, can_replace=True)),
        "rename directory": (directory, RENAME, encode_rename(f"{directory}-renamed")),
    }[change]
    file_id = other.open_file(source, access="d")
    send_set_info(other, file_id, info_class, value)
    assert holder.receive_break() == Break(handle.key, "RH", "R", True)
    assert holder.close_file(handle.file_id) == Status.SUCCESS
    assert other.receive_final_response().status == Status.SUCCESS
    assert other.close_file(file_id) == Status.SUCCESS
    old_name = directory if change == "rename directory" else path
    expected = Status.SUCCESS if change == "replace" else Status.OBJECT_NAME_NOT_FOUND
    assert holder.try_open(old_name, disposition=1) == expected


def test_batch_oplock_is_broken_to_level_two(holder, other, path):
    handle = holder.open_leased(path, oplock_level=BATCH_OPLOCK)
    assert handle.oplock_level == BATCH_OPLOCK
    other.send_open(path, oplock_level=BATCH_OPLOCK)
    notification = holder.receive_break()
    assert (notification.key, notification.retained) == (handle.file_id, 1)
    holder.acknowledge_break(notification)
    assert other.receive_open().oplock_level == 1


def test_waiting_open_can_be_cancelled(holder, other, path):
    holder.open_leased(path)
    other.send_open(path)
    holder.receive_break()
    other.cancel_request(other.receive_response().async_id)
    assert other.receive_open().status == Status.CANCELLED


def test_disconnect_during_a_wait_releases_the_other_handles(
        cluster, connect_leasing, holder, other, path):
    holder.open_leased(path)
    assert other.lock_range(other.open_file(f"{path}-locked")) == Status.SUCCESS
    other.send_open(path)
    holder.receive_break()
    other.close()
    waiter = connect_leasing(cluster, 2)
    file_id = waiter.open_file(f"{path}-locked")
    waiter.send_request(Command.LOCK, encode_lock(file_id, 0, 10, EXCLUSIVE))
    # The socket's timeout is below that of the break.
    assert waiter.receive_final_response().status == Status.SUCCESS


def test_all_holders_are_notified_before_the_first_answers(cluster, connect_leasing, path):
    holders = [connect_leasing(cluster, node_id) for node_id in range(3)]
    handles = [[client.open_leased(path, "RH", "r", "r") for _ in range(267)] for client in holders]
    writer = connect_leasing(cluster, 0)
    writer.send_open(path)
    for client, own_handles in zip(holders, handles):
        keys = {client.receive_break().key for _ in own_handles}
        assert keys == {handle.key for handle in own_handles}
    for client, own_handles in zip(holders, handles):
        assert {client.close_file(handle.file_id) for handle in own_handles} == {Status.SUCCESS}
    assert writer.receive_open().status == Status.SUCCESS


def count_broken_leases(holder, writer, path):
    """Requests a lease before each of 100 writes, and returns how many were granted.

    Asserts that each write breaks its lease, and that the node stops granting them.
    """
    file_id, lease_count, start_time = writer.open_file(path), 0, time.monotonic()
    for _ in range(100):
        handle = holder.open_leased(path, "R", access="r")
        assert writer.write_data(file_id, 0, b"new") == Status.SUCCESS
        expected = [Break(handle.key, "R", "", False)] if handle.caching else []
        assert holder.take_breaks() == expected
        assert holder.close_file(handle.file_id) == Status.SUCCESS
        lease_count += len(expected)
    # The break that exceeds the limit suspends the leases, and one break every 2 s is tolerated.
    assert lease_count <= min(TOLERATED_BREAK_COUNT + 1 + (time.monotonic() - start_time) / 2, 49)
    assert holder.open_leased(f"{path}-quiet").caching == "RHW"
    return lease_count


@pytest.mark.parametrize("writer_node", [0, 1])
def test_file_that_keeps_being_broken_gets_no_lease(start_cluster, connect_leasing, writer_node):
    # A writer's delegation would refuse leases before the limit does.
    cluster = start_cluster(arguments=["--set", "records.delegations=false"])
    holder, writer = connect_leasing(cluster, 0), connect_leasing(cluster, writer_node)
    assert count_broken_leases(holder, writer, "file") > TOLERATED_BREAK_COUNT


@pytest.mark.parametrize("writer_node", [0, 1])
def test_each_lease_is_broken_while_the_writer_gets_delegations(
    cluster, connect_leasing, holder, path, writer_node
):
    lease_count = count_broken_leases(holder, connect_leasing(cluster, writer_node), path)
    assert lease_count > (TOLERATED_BREAK_COUNT if writer_node == 0 else 0)


def test_leases_end_with_their_node(fresh_cluster, connect_leasing):
    holder, other = connect_leasing(fresh_cluster, 0), connect_leasing(fresh_cluster, 1)
    holder.open_leased("file")
    other.send_open("file")
    holder.receive_break()
    fresh_cluster.kill_node(0)
    assert other.receive_open().status == Status.SUCCESS


def test_leases_can_be_turned_off(start_cluster, connect_leasing):
    client = connect_leasing(start_cluster(1, arguments=["--set", "smb.leases=false"]))
    assert client.open_leased("file").oplock_level == 0
    assert client.open_leased("other", oplock_level=BATCH_OPLOCK).oplock_level == 0


def test_handle_that_is_removing_its_name_prevents_no_write_caching(start_slow_cluster,
                                                                    connect_leasing):
    """The hard link stands for a new file that has reused the inode number."""
    cluster, storage = start_slow_cluster(1)
    (cluster.share_directory / "kept").mkdir()
    (cluster.share_directory / "deleted").write_text("data")
    (cluster.share_directory / "kept/file").hardlink_to(cluster.share_directory / "deleted")
    deleter, holder = connect_leasing(cluster), connect_leasing(cluster)
    file_id = deleter.open_file("deleted", "rd")
    assert deleter.set_info(file_id, DISPOSITION, b"\1") == Status.SUCCESS
    with storage.add_rule("unlink", path="data/deleted", block=True) as rule:
        deleter.send_request(Command.CLOSE, encode_close(file_id))
        rule.wait_until_blocked()
        assert holder.open_leased("kept/file").caching == "RHW"


@pytest.mark.parametrize("info_class", [RENAME, DISPOSITION], ids=["rename", "deletion"])
def test_close_behind_a_waiting_request_ends_its_lease(holder, other, path, info_class):
    """Each request waits for the other client's break, which that answers with a close."""
    file_ids = {client: client.open_leased(path, "RH", access="rd").file_id
                for client in (holder, other)}
    for client, file_id in file_ids.items():
        value = encode_rename(path + file_id.hex()) if info_class == RENAME else b"\1"
        send_set_info(client, file_id, info_class, value)
    start_time = time.monotonic()
    for client, file_id in file_ids.items():
        client.send_request(Command.CLOSE, encode_close(file_id))
    for client in file_ids:
        client.socket.settimeout(60)
        assert [client.receive_final_response().status for _ in range(2)] == [Status.SUCCESS] * 2
    assert time.monotonic() - start_time < 15  # A break expires after 35 s.


def test_open_waits_for_a_close_behind_a_slow_rename(start_slow_cluster, connect_leasing):
    cluster, storage = start_slow_cluster(1)
    holder, other = connect_leasing(cluster), connect_leasing(cluster)
    file_id = holder.open_leased("file", "RH", access="rd", share="r").file_id
    other.send_open("file", disposition=OPEN)
    holder.receive_break()
    with storage.add_rule("rename", block=True) as rule:
        send_set_info(holder, file_id, RENAME, encode_rename("renamed"))
        holder.send_request(Command.CLOSE, encode_close(file_id))
        rule.wait_until_blocked()
        time.sleep(2.5)
    assert other.receive_open().status in (Status.SUCCESS, Status.OBJECT_NAME_NOT_FOUND)
