"""Linux follows a failed reconnection with an open, and sends its cached writes through that."""

import contextlib
import os
import struct
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import wait_until
from slow_storage import SlowStorage
from smb.drain_helpers import run_set_up
from smb.leasing_client import Break, LinuxClient
from smb.raw_client import UNLOCK, SigningClient, Status, encode_text
from test_stale_names import ext4_directory, is_inode_free  # noqa: F401

PERSISTENT_FLAG, OPEN, OVERWRITE_IF, BATCH_OPLOCK, RENAME_CLASS = 0x2, 1, 5, 9, 10


def encode_persistent_request(timeout_ms=0):
    return struct.pack("<II8x16s", timeout_ms, PERSISTENT_FLAG, os.urandom(16))


class CachingLinuxClient(SigningClient, LinuxClient):
    def open_persistent(self, path, caching="RHW", timeout_ms=0):
        handle = self.open_leased(path, caching, DH2Q=encode_persistent_request(timeout_ms))
        assert handle.caching == caching
        # This answer follows the handle's backup.
        assert self.lock_range(handle.file_id, flags=UNLOCK) == Status.RANGE_NOT_LOCKED
        return handle

    def reopen_lost_handle(self, path, handle):
        assert self.reconnect_handle(path, handle).status == Status.OBJECT_NAME_NOT_FOUND
        return self.open_leased(path, key=handle.key, DH2Q=encode_persistent_request())

    def replace_lost_handle(self, path, handle):
        return self.reopen_lost_handle(path, handle).file_id


def restart_cluster(cluster):
    cluster.stop()
    cluster.start()


def save_file(client):
    file_id = client.open_file("file")
    assert client.write_data(file_id, 0, b"saved") == client.close_file(file_id) == Status.SUCCESS


def lose_lease_to_a_save(cluster, connect_smb, fault):
    """Returns the closed client of node 0, and its handle."""
    old_client = connect_smb(cluster, 0, CachingLinuxClient)
    handle = old_client.open_persistent("file")
    if fault == "crash":
        cluster.kill_node(0)
    elif fault in ("unanswered_break", "crash_in_break"):
        connect_smb(cluster, 1, LinuxClient).send_open("file")
        old_client.receive_break()
    elif fault == "crash_of_all_nodes":
        cluster.kill_node(0, 1, 2)
    if fault == "crash_in_break":
        cluster.kill_node(0)
    elif fault in ("restart", "crash_of_all_nodes"):
        restart_cluster(cluster)
    old_client.close()
    save_file(connect_smb(cluster, 1, CachingLinuxClient))
    if fault == "later_stop":
        cluster.terminate_node(0)
    elif fault == "later_crash":
        cluster.kill_node(0)
    return old_client, handle


@pytest.mark.parametrize("fault", ["disconnection", "unanswered_break", "crash", "crash_in_break",
                                   "later_stop", "later_crash", "second_disconnection",
                                   "lost_reopen_response"])
def test_cached_write_does_not_replace_a_later_save(fresh_cluster, connect_smb, fault):
    _, handle = lose_lease_to_a_save(fresh_cluster, connect_smb, fault)
    if fault in ("second_disconnection", "lost_reopen_response"):
        client = connect_smb(fresh_cluster, 1, CachingLinuxClient)
        replacement = client.reopen_lost_handle("file", handle)
        if fault == "second_disconnection":
            handle = replacement
        client.close()

    client = connect_smb(fresh_cluster, 2, CachingLinuxClient)
    file_id = client.replace_lost_handle("file", handle)
    assert client.write_data(file_id, 0, b"old") == Status.UNEXPECTED_IO_ERROR
    client.send_open("file", key=handle.key, disposition=OVERWRITE_IF)
    assert client.receive_open().status == Status.INVALID_PARAMETER
    assert (fresh_cluster.share_directory / "file").read_bytes() == b"saved"
    assert client.close_file(file_id) == Status.SUCCESS
    file_id = client.open_leased("file", key=handle.key).file_id
    assert client.write_data(file_id, 0, b"new") == Status.SUCCESS


def test_close_of_a_reader_admits_no_cached_write(fresh_cluster, connect_smb):
    old_client = connect_smb(fresh_cluster, 0, CachingLinuxClient)
    handle = old_client.open_persistent("file")
    old_client.close()
    save_file(connect_smb(fresh_cluster, 1))
    client = connect_smb(fresh_cluster, 0, CachingLinuxClient)
    assert client.reconnect_handle("file", handle).status == Status.OBJECT_NAME_NOT_FOUND
    reader = client.open_leased("file", key=handle.key, access="r")
    assert client.close_file(reader.file_id) == Status.SUCCESS
    file_id = client.replace_lost_handle("file", handle)
    assert client.write_data(file_id, 0, b"old") == Status.UNEXPECTED_IO_ERROR


def test_replacement_of_a_reader_keeps_the_writers_cache_tag(start_slow_cluster, connect_smb):
    cluster, storage = start_slow_cluster(2)
    old_client = connect_smb(cluster, 0, CachingLinuxClient)
    writer = old_client.open_persistent("file")
    reader = old_client.open_leased("file", key=writer.key, access="r",
                                    DH2Q=encode_persistent_request())
    old_client.close()
    save_file(connect_smb(cluster, 1))
    client = connect_smb(cluster, 1, CachingLinuxClient)
    assert client.reconnect_handle("file", reader).status == Status.OBJECT_NAME_NOT_FOUND
    with storage.add_rule("open", path="data/file", block=True) as rule:
        client.send_open("file", key=writer.key, access="r", DH2Q=encode_persistent_request())
        rule.wait_until_blocked()
        assert client.reconnect_handle("file", writer).status == Status.OBJECT_NAME_NOT_FOUND
    assert client.receive_open().status == Status.SUCCESS
    file_id = client.open_leased("file", key=writer.key, DH2Q=encode_persistent_request()).file_id
    assert client.write_data(file_id, 0, b"old") == Status.UNEXPECTED_IO_ERROR


def test_failed_reconnection_of_a_reader_admits_no_new_writer(fresh_cluster, connect_smb):
    old_client = connect_smb(fresh_cluster, 0, CachingLinuxClient)
    writer = old_client.open_persistent("file")
    reader = old_client.open_leased("file", key=writer.key, access="r",
                                    DH2Q=encode_persistent_request())
    old_client.close()
    save_file(connect_smb(fresh_cluster, 1))
    client = connect_smb(fresh_cluster, 2, CachingLinuxClient,
                         previous_session_id=old_client.session_id)
    assert client.reconnect_handle("file", reader).status == Status.OBJECT_NAME_NOT_FOUND
    file_id = client.open_leased("file", key=writer.key, DH2Q=encode_persistent_request()).file_id
    assert client.write_data(file_id, 0, b"old") == Status.UNEXPECTED_IO_ERROR


@pytest.mark.parametrize("access", ["r", "rw"])
def test_lost_handle_is_not_replaced_with_another_file(start_cluster, connect_smb, connect, access):
    cluster = start_cluster(1)
    handle = connect_smb(cluster, 0, CachingLinuxClient).open_leased(
        "file", "", access, DH2Q=encode_persistent_request())
    connect(cluster, 0).rename("data", "file", "file.1")
    save_file(connect_smb(cluster))
    restart_cluster(cluster)
    client = connect_smb(cluster, 0, CachingLinuxClient)
    assert client.reconnect_handle("file", handle).status == Status.OBJECT_NAME_NOT_FOUND
    for path, key, expected in [("file", handle.key, Status.INVALID_PARAMETER)] * 2 + [
            ("file", None, Status.SUCCESS), ("file.1", handle.key, Status.SUCCESS)]:
        client.send_open(path, access=access, disposition=OPEN, key=key,
                         DH2Q=encode_persistent_request())
        assert client.receive_open().status == expected


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no lease key links the two requests")
def test_lost_handle_without_a_lease_writes_to_no_other_file(start_cluster, connect_smb, connect):
    with run_set_up():
        cluster = start_cluster(1, arguments=["--set=smb.leases=false"])
        options = {"oplock_level": BATCH_OPLOCK, "DHnQ": bytes(16)}
        handle = connect_smb(cluster, 0, CachingLinuxClient).open_leased("file", **options)
        connect(cluster, 0).rename("data", "file", "file.1")
        save_file(connect_smb(cluster))
        restart_cluster(cluster)
        client = connect_smb(cluster, 0, CachingLinuxClient)
        assert client.reconnect_handle("file", handle).status == Status.OBJECT_NAME_NOT_FOUND
        client.send_open("file", disposition=OPEN, **options)
        client.write_data(client.receive_open().file_id, 0, b"old")
    assert (cluster.share_directory / "file").read_bytes() == b"saved"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="both files have one identity")
def test_lost_handle_writes_to_no_new_file_with_its_inode_number(
        fuse_support, ext4_directory, tmp_path, exit_stack, start_mounted_cluster,  # noqa: F811
        connect_smb, connect):
    """SlowStorage reports no birth times."""
    with run_set_up():
        (tmp_path / "cluster").mkdir()  # Its files must not get the free inode number.
        (ext4_directory / "cluster").symlink_to(tmp_path / "cluster")
        path = ext4_directory / "data/file"
        path.parent.mkdir()
        path.touch()  # No lower inode number can become free.
        inode = path.stat().st_ino
        storage = exit_stack.enter_context(SlowStorage(ext4_directory, tmp_path / "mount"))
        cluster = start_mounted_cluster([storage.mount_point])
        old_client = connect_smb(cluster, 0, CachingLinuxClient)
        saver, session = connect_smb(cluster), connect(cluster, 0)
        handle = old_client.open_leased("file", "", share="rw", DH2Q=encode_persistent_request())
        old_client.close()
        session.delete("data", "file")
        wait_until(lambda: is_inode_free(path.parent, inode))
        save_file(saver)
        assert path.stat().st_ino == inode
        client = connect_smb(cluster, 0, CachingLinuxClient)
        assert client.reconnect_handle("file", handle).status == Status.OBJECT_NAME_NOT_FOUND
        client.send_open("file", disposition=OPEN, key=handle.key, DH2Q=encode_persistent_request())
        client.write_data(client.receive_open().file_id, 0, b"old")
    assert path.read_bytes() == b"saved"


@pytest.mark.parametrize("saver_node", [0, 1])
def test_replacement_without_caching_gets_breaks_for_its_mapped_pages(
        start_cluster, connect_smb, saver_node):
    cluster = start_cluster(2)
    handle = connect_smb(cluster, 0, CachingLinuxClient).open_persistent("file", "RH")
    restart_cluster(cluster)
    client = connect_smb(cluster, 0, CachingLinuxClient)
    replacement = client.reopen_lost_handle("file", handle)
    assert replacement.caching == ""
    assert client.write_data(replacement.file_id, 0, b"own") == Status.SUCCESS
    assert client.take_breaks() == [Break(handle.key, "RHW", "", False)]
    save_file(connect_smb(cluster, saver_node))
    assert client.take_breaks() == [Break(handle.key, "R", "", False)]


def test_client_without_write_caching_continues_to_write(fresh_cluster, connect_smb):
    old_client = connect_smb(fresh_cluster, 0, CachingLinuxClient)
    handle = old_client.open_persistent("file", "RH")
    old_client.close()
    save_file(connect_smb(fresh_cluster, 1))
    client = connect_smb(fresh_cluster, 2, CachingLinuxClient)
    assert client.write_data(client.replace_lost_handle("file", handle), 0, b"x") == Status.SUCCESS


@pytest.mark.parametrize("has_crash", [False, True])
@pytest.mark.parametrize("is_changed", [False, True])
@pytest.mark.parametrize("has_written", [False, True])
def test_write_after_the_handles_timeout_needs_an_unchanged_file(
        fresh_cluster, connect_smb, has_written, is_changed, has_crash):
    old_client = connect_smb(fresh_cluster, 0, CachingLinuxClient)
    handle = old_client.open_persistent("file", timeout_ms=100)
    if has_written:
        assert old_client.write_data(handle.file_id, 0, b"own") == Status.SUCCESS
        assert old_client.lock_range(handle.file_id, flags=UNLOCK) == Status.RANGE_NOT_LOCKED
    if has_crash:
        fresh_cluster.kill_node(0)
    client = connect_smb(fresh_cluster, int(has_crash), CachingLinuxClient,
                         previous_session_id=old_client.session_id)
    wait_until(lambda: client.reconnect_handle("absent", handle).status != Status.INVALID_PARAMETER)
    client = connect_smb(fresh_cluster, 2, CachingLinuxClient)
    if is_changed:
        save_file(connect_smb(fresh_cluster, 1))
    status = client.write_data(client.replace_lost_handle("file", handle), 0, b"old")
    assert status == (Status.UNEXPECTED_IO_ERROR if is_changed else Status.SUCCESS)


def test_cached_write_does_not_replace_a_save_after_a_restart(start_cluster, connect_smb):
    cluster = start_cluster(1)
    handle = connect_smb(cluster, 0, CachingLinuxClient).open_persistent("file")
    restart_cluster(cluster)
    save_file(connect_smb(cluster))
    client = connect_smb(cluster, 0, CachingLinuxClient)
    client.write_data(client.replace_lost_handle("file", handle), 0, b"old")
    assert (cluster.share_directory / "file").read_bytes() == b"saved"


def test_new_handle_admits_no_cached_write_after_a_refused_replacement(fresh_cluster, connect_smb):
    old_client, saver = (connect_smb(fresh_cluster, node, CachingLinuxClient) for node in (0, 1))
    handle = old_client.open_persistent("file")
    old_client.close()
    save_file(saver)
    exclusive = saver.open_leased("file", share="")
    client = connect_smb(fresh_cluster, 2, CachingLinuxClient)
    assert client.reconnect_handle("file", handle).status == Status.OBJECT_NAME_NOT_FOUND
    client.send_open("file", key=handle.key)
    assert client.receive_open().status == Status.SHARING_VIOLATION
    assert client.take_breaks() == [Break(handle.key, "RHW", "", False)]
    assert saver.close_file(exclusive.file_id) == Status.SUCCESS
    file_id = client.open_leased("file", key=handle.key).file_id
    assert client.write_data(file_id, 0, b"old") == Status.UNEXPECTED_IO_ERROR


def lose_lease_of_unchanged_file(cluster, connect_smb):
    path = cluster.share_directory / "file"
    path.write_bytes(b"first")
    wait_until(lambda: time.time() > path.stat().st_ctime + 0.05)
    handle = connect_smb(cluster, 0, CachingLinuxClient).open_persistent("file")
    restart_cluster(cluster)
    return handle


def test_save_after_the_replacement_waits_for_the_cached_write(start_cluster, connect_smb):
    cluster = start_cluster(1)
    handle = lose_lease_of_unchanged_file(cluster, connect_smb)
    client, saver = (connect_smb(cluster, 0, CachingLinuxClient) for _ in range(2))
    replacement = client.reopen_lost_handle("file", handle)
    assert replacement.caching == "RHW"
    saver.send_open("file")
    notification = client.receive_break()
    assert client.write_data(replacement.file_id, 0, b"old") == Status.SUCCESS
    client.acknowledge_break(notification)
    assert saver.write_data(saver.receive_open().file_id, 0, b"saved") == Status.SUCCESS
    assert (cluster.share_directory / "file").read_bytes() == b"saved"


@pytest.mark.parametrize("saver_node", [0, 1])
def test_save_after_a_replacement_without_caching_refuses_the_cached_write(
        start_cluster, connect_smb, saver_node):
    cluster = start_cluster(2)
    handle = lose_lease_of_unchanged_file(cluster, connect_smb)
    saver = connect_smb(cluster, saver_node)
    saver_file_id = saver.open_file("file")
    client = connect_smb(cluster, 0, CachingLinuxClient)
    replacement = client.reopen_lost_handle("file", handle)
    assert replacement.caching == ""
    assert client.write_data(replacement.file_id, 0, b"old") == Status.SUCCESS
    assert saver.write_data(saver_file_id, 0, b"saved") == Status.SUCCESS
    assert client.write_data(replacement.file_id, 0, b"old") == Status.UNEXPECTED_IO_ERROR
    assert (cluster.share_directory / "file").read_bytes() == b"saved"


def test_flush_through_one_replacement_refuses_no_other(start_cluster, connect_smb):
    cluster = start_cluster(1)
    old_client = connect_smb(cluster, 0, CachingLinuxClient)
    first = old_client.open_persistent("file")
    second = old_client.open_leased("file", key=first.key, DH2Q=encode_persistent_request())
    restart_cluster(cluster)
    client = connect_smb(cluster, 0, CachingLinuxClient)
    for handle in (first, second):
        file_id = client.replace_lost_handle("file", handle)
        assert client.write_data(file_id, 0, b"old") == Status.SUCCESS


@pytest.mark.parametrize("fault", ["disconnection", "crash", "stop", "rolling_restart"])
def test_client_that_has_flushed_its_cache_continues_to_write(fresh_cluster, connect_smb, fault):
    old_client, opener = (connect_smb(fresh_cluster, node, CachingLinuxClient) for node in (0, 1))
    handle = old_client.open_persistent("file")
    opener.send_open("file", disposition=OVERWRITE_IF)
    old_client.acknowledge_break(old_client.receive_break())
    assert opener.write_data(opener.receive_open().file_id, 0, b"saved") == Status.SUCCESS
    if fault == "rolling_restart":
        for node in (1, 2):
            fresh_cluster.kill_node(node)
            fresh_cluster.start_node(node)
    assert old_client.write_data(handle.file_id, 0, b"own") == Status.SUCCESS
    if fault == "stop":
        fresh_cluster.terminate_node(0)
    elif fault != "disconnection":
        fresh_cluster.kill_node(0)
    old_client.close()
    client = connect_smb(fresh_cluster, 2, CachingLinuxClient)
    assert client.write_data(client.replace_lost_handle("file", handle), 0, b"x") == Status.SUCCESS


def test_new_open_waits_for_the_reconnections_that_it_has_overtaken(fresh_cluster, connect_smb):
    old_client = connect_smb(fresh_cluster, 0, CachingLinuxClient)
    handle = old_client.open_persistent("file")
    old_client.close()
    save_file(connect_smb(fresh_cluster, 1))
    client = connect_smb(fresh_cluster, 2, CachingLinuxClient,
                         previous_session_id=old_client.session_id)
    client.send_open("file", key=handle.key, DH2Q=encode_persistent_request())
    client.send_open("file", key=handle.key, DHnC=handle.file_id)
    assert client.receive_open().status == Status.OBJECT_NAME_NOT_FOUND
    file_id = client.receive_open().file_id
    assert client.write_data(file_id, 0, b"old") == Status.UNEXPECTED_IO_ERROR


def test_repeated_reconnection_of_a_stale_handle_blocks_no_open(fresh_cluster, connect_smb):
    old_client = connect_smb(fresh_cluster, 0, CachingLinuxClient)
    handle = old_client.open_persistent("file")
    old_client.close()
    save_file(connect_smb(fresh_cluster, 1))
    client = connect_smb(fresh_cluster, 2, CachingLinuxClient,
                         previous_session_id=old_client.session_id)
    client.send_open("unrelated")

    def retry_stale_handle():
        """Returns True if a response is that of the open of `unrelated`."""
        client.send_open("absent", key=handle.key, DHnC=handle.file_id)
        first_status = client.receive_open().status
        client.send_open("absent", key=handle.key, disposition=OPEN)
        return Status.SUCCESS in (first_status, client.receive_open().status)

    wait_until(retry_stale_handle)


@pytest.mark.parametrize("fault", [
    "disconnection", "unanswered_break", "crash", "crash_in_break", "later_stop", "later_crash",
    "restart", pytest.param("crash_of_all_nodes", marks=pytest.mark.xfail(
        strict=True, raises=AssertionError, reason="no node knows the key of the lost lease"))])
def test_new_open_replaces_no_save_before_a_late_reconnection(fresh_cluster, connect_smb, fault):
    """The client neither reconnects its handle nor answers a break."""
    with run_set_up():
        old_client, handle = lose_lease_to_a_save(fresh_cluster, connect_smb, fault)
        client = connect_smb(fresh_cluster, 2, CachingLinuxClient,
                             previous_session_id=old_client.session_id)
        client.write_data(client.open_leased("file", key=handle.key).file_id, 0, b"old")
    assert (fresh_cluster.share_directory / "file").read_bytes() == b"saved"


@pytest.mark.parametrize("break_count", [1, 2])
def test_client_without_cached_writes_acknowledges_the_break_and_writes(
        fresh_cluster, connect_smb, break_count):
    """Linux omits the first acknowledgement if that break has closed its last handle."""
    old_client, handle = lose_lease_to_a_save(fresh_cluster, connect_smb, "disconnection")
    client = connect_smb(fresh_cluster, 2, CachingLinuxClient,
                         previous_session_id=old_client.session_id)
    client.open_persistent("other")
    assert client.take_breaks() == []
    client.send_open("file", key=handle.key, DH2Q=encode_persistent_request())
    assert client.receive_response().status == Status.PENDING
    notification = Break(handle.key, "RHW", "", True)
    assert [client.receive_break() for _ in range(break_count)] == [notification] * break_count
    client.acknowledge_break(notification)
    assert client.write_data(client.receive_open().file_id, 0, b"new") == Status.SUCCESS


def test_reconnected_lease_keeps_its_caching_at_a_new_open(fresh_cluster, connect_smb):
    old_client = connect_smb(fresh_cluster, 0, CachingLinuxClient)
    handle = old_client.open_persistent("file")
    client = connect_smb(fresh_cluster, 2, CachingLinuxClient,
                         previous_session_id=old_client.session_id)
    assert client.reconnect_handle("file", handle).status == Status.SUCCESS
    second = client.open_leased("file", key=handle.key, DH2Q=encode_persistent_request())
    assert (second.caching, client.take_breaks()) == ("RHW", [])


def open_written_file(client, cluster):
    handle = client.open_persistent("file")
    assert client.write_data(handle.file_id, 0, b"own") == Status.SUCCESS
    wait_until(lambda: time.time() > (cluster.share_directory / "file").stat().st_ctime + 0.05)
    return handle


@pytest.mark.parametrize("node_count", [1, 3])
@pytest.mark.parametrize("is_saved", [False, True])
def test_only_writer_continues_after_a_clean_restart(
        start_cluster, connect_smb, node_count, is_saved):
    cluster = start_cluster(node_count)
    handle = open_written_file(connect_smb(cluster, 0, CachingLinuxClient), cluster)
    restart_cluster(cluster)
    if is_saved:
        save_file(connect_smb(cluster))
    client = connect_smb(cluster, node_count - 1, CachingLinuxClient)
    status = client.write_data(client.replace_lost_handle("file", handle), 0, b"old")
    assert status == (Status.UNEXPECTED_IO_ERROR if is_saved else Status.SUCCESS)


@pytest.mark.parametrize("node_count", [1, 3])
def test_busy_writer_continues_after_a_clean_restart(start_cluster, connect_smb, node_count):
    cluster = start_cluster(node_count)
    old_client = connect_smb(cluster, 0, CachingLinuxClient)
    handle = open_written_file(old_client, cluster)

    def write_until_disconnected():
        with contextlib.suppress(OSError):
            while old_client.write_data(handle.file_id, 0, b"own") == Status.SUCCESS:
                pass

    with ThreadPoolExecutor() as executor:
        executor.submit(write_until_disconnected)
        cluster.stop()
    cluster.start()
    client = connect_smb(cluster, node_count - 1, CachingLinuxClient)
    assert client.write_data(client.replace_lost_handle("file", handle), 0, b"x") == Status.SUCCESS


def test_only_writer_continues_after_two_clean_restarts(start_cluster, connect_smb):
    cluster = start_cluster(1)
    handle = open_written_file(connect_smb(cluster, 0, CachingLinuxClient), cluster)
    restart_cluster(cluster)
    connect_smb(cluster, 0, CachingLinuxClient).open_persistent("other")
    restart_cluster(cluster)
    client = connect_smb(cluster, 0, CachingLinuxClient)
    assert client.write_data(client.replace_lost_handle("file", handle), 0, b"x") == Status.SUCCESS


@pytest.mark.parametrize("fault", ["disconnection", pytest.param("crash", marks=pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="no node knows the file's state at the crash"))])
def test_only_writer_continues_after_a_lost_lease(start_cluster, connect_smb, fault):
    with run_set_up():
        cluster = start_cluster(1)
        old_client = connect_smb(cluster, 0, CachingLinuxClient)
        handle = open_written_file(old_client, cluster)
        if fault == "crash":
            cluster.kill_node(0)
            restart_cluster(cluster)
        reader = connect_smb(cluster, previous_session_id=old_client.session_id)
        assert reader.close_file(reader.open_file("file", "r")) == Status.SUCCESS
        client = connect_smb(cluster, 0, CachingLinuxClient)
        status = client.write_data(client.replace_lost_handle("file", handle), 0, b"old")
    assert status == Status.SUCCESS


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a stop stores all tags or none")
def test_only_writer_continues_after_a_stop_with_a_blocked_file(
        mount_slow_storage, start_cluster, connect_smb):
    with run_set_up():
        cluster, storage = start_cluster(1), mount_slow_storage()
        cluster.run_cli("share", "add", "slow", storage.mount_point, "--write=admin")
        handle = open_written_file(connect_smb(cluster, 0, CachingLinuxClient), cluster)
        other_client = connect_smb(cluster, 0, CachingLinuxClient)
        assert other_client.connect_tree("slow") == Status.SUCCESS
        other_client.open_persistent("other")
        with ThreadPoolExecutor() as executor, storage.add_rule(path="other", block=True) as rule:
            stop = executor.submit(cluster.stop)
            rule.wait_until_blocked()
            with pytest.raises(ConnectionError):
                other_client.receive_frame()
        stop.result()
        cluster.start()
        client = connect_smb(cluster, 0, CachingLinuxClient)
        status = client.write_data(client.replace_lost_handle("file", handle), 0, b"x")
    assert status == Status.SUCCESS


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an unadopted lease leaves no tag")
def test_only_writer_continues_after_a_read_during_its_nodes_hang(start_cluster, connect_smb):
    with run_set_up():
        cluster = start_cluster(3)
        old_client = connect_smb(cluster, 0, CachingLinuxClient)
        paths = [f"file{index}" for index in range(12)]
        handles = {path: old_client.open_persistent(path) for path in paths}
        for handle in handles.values():
            assert old_client.write_data(handle.file_id, 0, b"own") == Status.SUCCESS
        open_written_file(old_client, cluster)  # Waits until the change times are unambiguous.
        readers = [connect_smb(cluster, node_id, CachingLinuxClient) for node_id in (1, 2)]
        cluster.pause_node(0)
        for index, path in enumerate(handles):
            readers[index % 2].send_open(path, "", access="r")
        for index in range(len(handles)):
            assert readers[index % 2].receive_open().status == Status.SUCCESS
        client = connect_smb(cluster, 1, CachingLinuxClient)
        statuses = {client.write_data(client.replace_lost_handle(*entry), 0, b"x")
                    for entry in handles.items()}
    assert statuses == {Status.SUCCESS}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a rename changes the cache tag")
def test_only_writer_continues_after_its_own_rename(start_cluster, connect_smb):
    with run_set_up():
        cluster = start_cluster(1)
        handle = open_written_file(connect_smb(cluster, 0, CachingLinuxClient), cluster)
        restart_cluster(cluster)
        client = connect_smb(cluster, 0, CachingLinuxClient)
        file_id, name = client.open_file("file", "d"), encode_text("renamed")
        information = struct.pack("<16xI", len(name)) + name
        assert client.set_info(file_id, RENAME_CLASS, information) == Status.SUCCESS
        assert client.close_file(file_id) == Status.SUCCESS
        status = client.write_data(client.replace_lost_handle("renamed", handle), 0, b"x")
    assert status == Status.SUCCESS


def test_reader_does_not_prolong_the_refusal(fresh_cluster, connect_smb):
    old_client = connect_smb(fresh_cluster, 0, CachingLinuxClient)
    handle = old_client.open_persistent("file")
    old_client.close()
    save_file(connect_smb(fresh_cluster, 1))
    client = connect_smb(fresh_cluster, 2, CachingLinuxClient)
    for _ in range(2):  # The lost lease had two writers.
        file_id = client.replace_lost_handle("file", handle)
        client.open_leased("file", key=handle.key, access="r")
        assert client.write_data(file_id, 0, b"old") == Status.UNEXPECTED_IO_ERROR
        assert client.close_file(file_id) == Status.SUCCESS
    file_id = client.open_leased("file", key=handle.key).file_id
    assert client.write_data(file_id, 0, b"new") == Status.SUCCESS


def test_lease_gains_no_write_caching_beside_a_handle_without_it(fresh_cluster, connect_smb):
    client = connect_smb(fresh_cluster, 0, CachingLinuxClient)
    handle = client.open_persistent("file", "RH")
    second = client.open_leased("file", key=handle.key, DH2Q=encode_persistent_request())
    assert second.caching == "RH"


def test_lost_lease_gains_no_caching_while_a_reader_keeps_its_pages(fresh_cluster, connect_smb):
    old_client = connect_smb(fresh_cluster, 0, CachingLinuxClient)
    handle = old_client.open_leased("file", access="r", DH2Q=encode_persistent_request())
    old_client.close()
    save_file(connect_smb(fresh_cluster, 0))
    client = connect_smb(fresh_cluster, 0, CachingLinuxClient)
    assert client.reconnect_handle("file", handle).status == Status.OBJECT_NAME_NOT_FOUND
    reader = client.open_leased("file", key=handle.key, access="r")
    writer = client.open_leased("file", key=handle.key, DH2Q=encode_persistent_request())
    assert writer.caching == ""
    assert client.close_file(writer.file_id) == client.close_file(reader.file_id) == Status.SUCCESS
    writer = client.open_leased("file", key=handle.key, DH2Q=encode_persistent_request())
    assert "R" in writer.caching
