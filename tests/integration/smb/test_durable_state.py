"""A reconnection restores all of a durable handle's state, and only if nothing has conflicted."""

import errno
import os
import struct
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import wait_until
from smb.raw_client import EMPTY_BODY, UNLOCK, Command, Status, encode_text, encode_write

BASIC_CLASS, RENAME_CLASS, DISPOSITION_CLASS = 4, 10, 13
WINDOWS_TIME, UNIX_TIME = 130000000000000000, 1355526400
# With so many files, each node is the location master of some.
PATHS = [f"file-{index}" for index in range(12)]


def wait_for_backups(client, handles):
    """An unlock, even one that fails, is answered only when its handle has a backup."""
    for handle in handles:
        assert client.lock_range(handle.file_id, flags=UNLOCK) == Status.RANGE_NOT_LOCKED


def try_open_and_close(client, path, access, share):
    client.send_open(path, access=access, share=share, oplock_level=0)
    handle = client.receive_open()
    if handle.status == Status.SUCCESS:
        assert client.close_file(handle.file_id) == Status.SUCCESS
    return handle.status


@pytest.mark.parametrize("share, expected", [("r", Status.OBJECT_NAME_NOT_FOUND),
                                             ("rw", Status.SUCCESS)])
def test_only_a_conflicting_open_prevents_the_reconnection_after_a_crash(
        fresh_cluster, connect_leasing, share, expected):
    writer, reader = connect_leasing(fresh_cluster, 2), connect_leasing(fresh_cluster, 1)
    handles = {path: writer.open_durable(path, "RH", share="r") for path in PATHS}
    wait_for_backups(writer, handles.values())
    fresh_cluster.kill_node(2)
    successor = connect_leasing(fresh_cluster, 0)
    for path, handle in handles.items():
        if expected == Status.SUCCESS:
            # Waits for the restoration, which an earlier open can prevent by moving the record.
            assert successor.reconnect_handle("absent", handle).status == Status.INVALID_PARAMETER
        wait_until(lambda: try_open_and_close(reader, path, "r", share) == Status.SUCCESS)
    assert {successor.reconnect_handle(*entry).status for entry in handles.items()} == {expected}


@pytest.mark.parametrize("node_id", [0, 1, 2])
def test_conflicting_open_prevents_the_reconnection_of_a_moved_handle(
        cluster, connect_leasing, path, node_id):
    old_client = connect_leasing(cluster, 0)
    handle = old_client.open_durable(path, "RH", share="")
    client = connect_leasing(cluster, 1, previous_session_id=old_client.session_id)
    # This attempt moves the handle to node 1, where it is not open yet.
    assert client.reconnect_handle(f"{path}-absent", handle).status == Status.INVALID_PARAMETER
    assert try_open_and_close(connect_leasing(cluster, node_id), path, "r", "r") == Status.SUCCESS
    assert client.reconnect_handle(path, handle).status == Status.OBJECT_NAME_NOT_FOUND


@pytest.mark.parametrize("node_id", [0, 1])
@pytest.mark.parametrize("name, share", [("link/file", "data"), ("real/file::$DATA", "data"),
                                         ("real/file", "DATA")])
def test_reconnection_accepts_every_name_of_the_file(
        cluster, connect_leasing, test_directory, node_id, name, share):
    directory = cluster.share_directory / test_directory
    (directory / "real").mkdir()
    (directory / "real").chmod(0o777)
    (directory / "link").symlink_to("real")
    cluster.run_cli("share", "refresh", "data")
    old_client = connect_leasing(cluster, 0)
    handle = old_client.open_durable(f"{test_directory}/{name}")
    client = connect_leasing(cluster, node_id, previous_session_id=old_client.session_id)
    assert client.connect_tree(share) == Status.SUCCESS
    assert client.reconnect_handle(f"{test_directory}/{name}", handle).status == Status.SUCCESS


def test_renamed_handle_survives_its_node(fresh_cluster, connect_leasing):
    old_client = connect_leasing(fresh_cluster, 0)
    handles = []
    for path in PATHS:
        renamer = old_client.open_durable(f"{path}.new", access="rwd")
        sibling = old_client.open_durable(f"{path}.new", key=renamer.key)
        name = encode_text(path)
        information = struct.pack("<16xI", len(name)) + name
        assert old_client.set_info(renamer.file_id, RENAME_CLASS, information) == Status.SUCCESS
        handles += [(path, renamer), (path, sibling)]
    fresh_cluster.kill_node(0)
    client = connect_leasing(fresh_cluster, 1)
    assert {client.reconnect_handle(*entry).status for entry in handles} == {Status.SUCCESS}


def test_handle_that_a_plain_sibling_has_renamed_survives_its_node(fresh_cluster, connect_leasing):
    old_client = connect_leasing(fresh_cluster, 0)
    handle = old_client.open_durable("file.new")
    renamer = old_client.open_leased("file.new", key=handle.key, access="d")
    name = encode_text("file")
    information = struct.pack("<16xI", len(name)) + name
    assert old_client.set_info(renamer.file_id, RENAME_CLASS, information) == Status.SUCCESS
    fresh_cluster.kill_node(0)
    client = connect_leasing(fresh_cluster, 1)
    assert client.reconnect_handle("file", handle).status == Status.SUCCESS


@pytest.mark.parametrize("path", ["file", "new"])
def test_handle_survives_a_crash_after_another_clients_rename(
        fresh_cluster, connect_leasing, connect, path):
    old_client = connect_leasing(fresh_cluster, 0)
    handle = old_client.open_durable("file", "RH")
    with ThreadPoolExecutor() as executor:
        rename = executor.submit(connect(fresh_cluster, 2).rename, "data", "file", "new")
        old_client.acknowledge_break(old_client.receive_break())
        rename.result()
    fresh_cluster.kill_node(0)
    client = connect_leasing(fresh_cluster, 1)
    assert client.reconnect_handle(path, handle).status == Status.SUCCESS


def test_handle_with_300_locks_survives_a_crash(fresh_cluster, connect_leasing):
    old_client = connect_leasing(fresh_cluster, 0)
    handle = old_client.open_durable("file")
    for offset in range(300):
        assert old_client.lock_range(handle.file_id, offset, 1) == Status.SUCCESS
    fresh_cluster.kill_node(0)
    client = connect_leasing(fresh_cluster, 1)
    restored = client.reconnect_handle("file", handle)
    assert restored.status == Status.SUCCESS
    statuses = [client.lock_range(restored.file_id, offset, 1) for offset in range(301)]
    assert statuses == [Status.LOCK_NOT_GRANTED] * 300 + [Status.SUCCESS]


def test_break_during_a_restoration_ends_only_caching(start_slow_cluster, connect_leasing):
    cluster, storage = start_slow_cluster(3)
    old_client, other = connect_leasing(cluster, 0), connect_leasing(cluster, 2)
    handle = old_client.open_durable("file", "RH")
    wait_for_backups(old_client, [handle])
    file_id = other.open_file("file")
    cluster.kill_node(0)
    client = connect_leasing(cluster, 1)
    with storage.add_rule("fsync", path="data/file", block=True, max_count=1) as rule:
        client.send_open("file", key=handle.key, DHnC=handle.file_id)
        rule.wait_until_blocked()
        assert other.lock_range(file_id) == Status.SUCCESS
    restored = client.receive_open()
    assert restored.status == Status.SUCCESS
    assert restored.caching == "" or client.receive_break().retained == ""


def test_undeleted_handle_survives_its_node(fresh_cluster, connect_leasing):
    old_client = connect_leasing(fresh_cluster, 0)
    handle = old_client.open_durable("file", access="rwd")
    for is_pending in (b"\1", b"\0"):
        assert old_client.set_info(handle.file_id, DISPOSITION_CLASS, is_pending) == Status.SUCCESS
    fresh_cluster.kill_node(0)
    client = connect_leasing(fresh_cluster, 1)
    assert client.reconnect_handle("file", handle).status == Status.SUCCESS


@pytest.mark.parametrize("has_crash", [False, True])
def test_last_write_time_stays_fixed(fresh_cluster, connect_leasing, has_crash):
    old_client = connect_leasing(fresh_cluster, 0)
    handle = old_client.open_durable("file", access="rwm")
    information = struct.pack("<4QI4x", 0, 0, WINDOWS_TIME, 0, 0)
    assert old_client.set_info(handle.file_id, BASIC_CLASS, information) == Status.SUCCESS
    if has_crash:
        fresh_cluster.kill_node(0)
    client = connect_leasing(fresh_cluster, 1, previous_session_id=old_client.session_id)
    file_id = client.reconnect_handle("file", handle).file_id
    assert client.write_data(file_id, 0, b"x") == client.close_file(file_id) == Status.SUCCESS
    assert os.stat(fresh_cluster.share_directory / "file").st_mtime == UNIX_TIME


def test_handle_that_made_its_file_read_only_can_still_write(cluster, connect_leasing, path):
    old_client = connect_leasing(cluster, 0)
    handle = old_client.open_durable(path, access="rwm")
    assert old_client.set_info(handle.file_id, BASIC_CLASS, struct.pack("<32xI4x", 1)) == 0
    client = connect_leasing(cluster, 1, previous_session_id=old_client.session_id)
    restored = client.reconnect_handle(path, handle)
    assert restored.status == client.write_data(restored.file_id, 0, b"x") == Status.SUCCESS
    assert client.try_open(path) == Status.ACCESS_DENIED


def test_logoff_reports_a_failed_sync(start_slow_cluster, connect_leasing):
    cluster, storage = start_slow_cluster(1)
    client = connect_leasing(cluster)
    handle = client.open_durable("file")
    with storage.add_rule("fsync", path="data/file", error=errno.EIO):
        assert client.write_data(handle.file_id, 0, b"written") == Status.SUCCESS
        status = client.execute_request(Command.LOGOFF, EMPTY_BODY).status
    assert status == Status.UNEXPECTED_IO_ERROR


def test_request_of_the_previous_connection_is_refused(cluster, connect_leasing, path):
    old_client = connect_leasing(cluster, 0)
    handle = old_client.open_durable(path)
    client = connect_leasing(cluster, 1, previous_session_id=old_client.session_id)
    assert client.write_data(client.reconnect_handle(path, handle).file_id, 0, b"new") == 0
    try:
        assert old_client.write_data(handle.file_id, 0, b"old") == Status.USER_SESSION_DELETED
    except ConnectionError:
        pass
    assert (cluster.share_directory / path).read_bytes() == b"new"


def test_unlock_of_two_ranges_completes_after_its_connection_is_lost(
        start_slow_cluster, connect_leasing):
    cluster, storage = start_slow_cluster(1)
    old_client = connect_leasing(cluster)
    handle = old_client.open_durable("file")
    offsets = 0, 10
    assert {old_client.lock_range(handle.file_id, offset) for offset in offsets} == {Status.SUCCESS}
    with storage.add_rule("write", path="data/file", block=True) as rule:
        old_client.send_request(Command.WRITE, encode_write(handle.file_id, 0, b"new"))
        rule.wait_until_blocked()
        # The first range waits for the write.
        ranges = b"".join(struct.pack("<QQI4x", offset, 10, UNLOCK) for offset in offsets)
        old_client.send_request(Command.LOCK,
                                struct.pack("<HH4x16s", 48, 2, handle.file_id) + ranges)
        assert {old_client.receive_response().status for _ in range(2)} == {Status.PENDING}
        client = connect_leasing(cluster, previous_session_id=old_client.session_id)
    file_id = client.reconnect_handle("file", handle).file_id
    statuses = [client.lock_range(file_id, offset, flags=UNLOCK) for offset in offsets]
    assert statuses == [Status.RANGE_NOT_LOCKED] * 2


@pytest.mark.parametrize("is_connected", [True, False])
@pytest.mark.usefixtures("without_connection_moves")  # Its client must be disconnected.
def test_changed_handle_that_shares_nothing_survives_a_stop(
        start_slow_cluster, connect_leasing, is_connected):
    cluster, _ = start_slow_cluster(3)
    old_client = connect_leasing(cluster, 1)
    handle = old_client.open_durable("file", share="")
    assert old_client.write_data(handle.file_id, 0, b"new") == Status.SUCCESS
    if not is_connected:
        old_client.close()
    cluster.terminate_node(1)
    reconnected = connect_leasing(cluster, 0).reconnect_handle("file", handle)
    assert (reconnected.status, reconnected.caching) == (Status.SUCCESS, "RHW")
