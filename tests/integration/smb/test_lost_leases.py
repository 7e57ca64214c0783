"""Linux follows a reconnection that finds no handle with an open, and sends its cached writes
through that. tests/kernel verifies each behavior of the client here with the kernel."""

import contextlib
import errno
import os
import struct
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import wait_until
from slow_storage import SlowStorage
from smb.leasing_client import Break, LeasingClient, LinuxClient
from smb.raw_client import UNLOCK, Control, SigningClient, Status, encode_text
from test_stale_names import ext4_directory, is_inode_free  # noqa: F401

# A stop must take the handles away from their clients, and a move would keep them.
pytestmark = pytest.mark.usefixtures("without_connection_moves")

PERSISTENT_FLAG, OPEN, OVERWRITE_IF, BATCH_OPLOCK, RENAME_CLASS = 0x2, 1, 5, 9, 10
CHANGE_PERIOD = 1.5  # Seconds after a write in which a direct change counts as concurrent with it.
BASIC_CLASS, ALLOCATION_CLASS = 4, 19
END_OF_FILE_CLASS, OWNERS_KEY = 20, "user.godwit.cache_owners"


def encode_persistent_request(timeout_ms=0):
    return struct.pack("<II8x16s", timeout_ms, PERSISTENT_FLAG, os.urandom(16))


class CachingLinuxClient(SigningClient, LinuxClient):
    def open_persistent(self, path, caching="RHW", timeout_ms=0):
        handle = self.open_leased(path, caching, DH2Q=encode_persistent_request(timeout_ms))
        assert handle.caching == caching
        # This answer follows the handle's backup.
        assert self.lock_range(handle.file_id, flags=UNLOCK) == Status.RANGE_NOT_LOCKED
        return handle

    def reopen_lost_handle(self, path, handle, access="rw"):
        assert self.reconnect_handle(path, handle).status == Status.OBJECT_NAME_NOT_FOUND
        return self.open_leased(path, access=access, disposition=OPEN, key=handle.key,
                                DH2Q=encode_persistent_request())

    def replace_lost_handle(self, path, handle):
        return self.reopen_lost_handle(path, handle).file_id

    def assert_refusal(self, path, handle):
        """No open follows this status, and the break makes the client drop its pages."""
        assert self.reconnect_handle(path, handle).status == Status.FILE_CLOSED
        assert self.take_breaks() == [Break(handle.key, "RHW", "", False)]

    def open_after_break(self, path, key, **options):
        self.send_open(path, key=key, DH2Q=encode_persistent_request(), **options)
        notification = self.receive_break()
        assert notification == Break(key, "RHW", "", True)
        self.acknowledge_break(notification)
        handle = self.receive_open()
        assert handle.status == Status.SUCCESS
        self.take_breaks()
        return handle


def restart_cluster(cluster):
    cluster.stop()
    cluster.start()


def crash_cluster(cluster):
    cluster.kill_node(*range(cluster.node_count))
    restart_cluster(cluster)


def save_file(client):
    file_id = client.open_file("file")
    assert client.write_data(file_id, 0, b"saved") == client.close_file(file_id) == Status.SUCCESS


def assert_write_needs_unchanged_file(client, handle, saver, is_saved):
    if is_saved:
        save_file(saver)
        client.assert_refusal("file", handle)
    else:
        file_id = client.replace_lost_handle("file", handle)
        assert client.write_data(file_id, 0, b"old") == Status.SUCCESS


def open_written_file(client):
    handle = client.open_persistent("file")
    assert client.write_data(handle.file_id, 0, b"own") == Status.SUCCESS
    return handle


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


def lose_lease_of_two_handles(cluster, connect_smb):
    """Returns a writer and a reader of one lease, whose file another client has saved since."""
    old_client = connect_smb(cluster, 0, CachingLinuxClient)
    writer = old_client.open_persistent("file")
    reader = old_client.open_leased("file", key=writer.key, access="r",
                                    DH2Q=encode_persistent_request())
    old_client.close()
    save_file(connect_smb(cluster, 1))
    return writer, reader


@pytest.mark.parametrize("fault", ["disconnection", "unanswered_break", "crash", "crash_in_break",
                                   "later_stop", "later_crash", "restart", "crash_of_all_nodes"])
def test_cached_write_does_not_replace_a_later_save(fresh_cluster, connect_smb, fault):
    _, handle = lose_lease_to_a_save(fresh_cluster, connect_smb, fault)
    for node_id in (1, 2):
        client = connect_smb(fresh_cluster, node_id, CachingLinuxClient)
        client.assert_refusal("file", handle)
    assert (fresh_cluster.share_directory / "file").read_bytes() == b"saved"
    new_handle = client.open_after_break("file", handle.key)
    assert client.write_data(new_handle.file_id, 0, b"new") == Status.SUCCESS
    assert client.reconnect_handle("file", handle).status == Status.FILE_CLOSED
    assert client.close_file(new_handle.file_id) == Status.SUCCESS
    client.assert_refusal("file", handle)


@pytest.mark.parametrize("change", ["overwrite", "size", "zero_range", "native_write", "hard_link",
                                    "same_size_and_time"])
def test_each_kind_of_change_refuses_the_lost_handle(start_cluster, connect_smb, connect, change):
    cluster = start_cluster(1)
    path = cluster.share_directory / "file"
    handle = open_written_file(connect_smb(cluster, 0, CachingLinuxClient))
    crash_cluster(cluster)
    saver, status = connect_smb(cluster, 0, LeasingClient), path.stat()
    if change == "overwrite":
        saver.open_leased("file", disposition=OVERWRITE_IF)
    elif change == "size":
        assert saver.set_info(saver.open_file("file"), END_OF_FILE_CLASS,
                              struct.pack("<Q", 1)) == Status.SUCCESS
    elif change == "zero_range":
        assert saver.control_file(saver.open_file("file"), Control.SET_ZERO_DATA,
                                  struct.pack("<QQ", 0, 2))[0] == Status.SUCCESS
    else:
        if change == "hard_link":
            os.link(path, path.with_name("link"))
        name = "link" if change == "hard_link" else "file"
        with connect(cluster, 0).open("data", name, "rw", "rwd") as native_handle:
            native_handle.write(0, b"new")
        if change == "same_size_and_time":
            os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    connect_smb(cluster, 0, CachingLinuxClient).assert_refusal("file", handle)


@pytest.mark.parametrize("fault, has_written", [
    ("stop", False), ("stop", True), ("reader", False), ("reader", True), ("crash", False)])
def test_direct_change_refuses_the_lost_handle(start_cluster, connect_smb, has_written, fault):
    cluster = start_cluster(1)
    old_client = connect_smb(cluster, 0, CachingLinuxClient)
    handle = open_written_file(old_client) if has_written else old_client.open_persistent("file")
    if fault == "stop":
        restart_cluster(cluster)
    elif fault == "crash":
        crash_cluster(cluster)
    else:
        connect_smb(cluster, previous_session_id=old_client.session_id).open_file("file", "r")
    (cluster.share_directory / "file").write_bytes(b"saved")
    connect_smb(cluster, 0, CachingLinuxClient).assert_refusal("file", handle)


@pytest.mark.parametrize("change", ["write", "restoration", "none"])
@pytest.mark.parametrize("clock_offset", [None, 3600])
def test_cached_write_replaces_no_direct_change(
        start_cluster, start_slow_cluster, connect_smb, faulty_environment, monkeypatch,
        clock_offset, change):
    """With `clock_offset`, the file is on network storage, whose clock is not the node's."""
    if clock_offset is None:
        cluster = start_cluster(1)
    else:
        cluster, _ = start_slow_cluster(1)
        monkeypatch.setenv("LD_PRELOAD", str(faulty_environment["LD_PRELOAD"]))
        monkeypatch.setenv("CLOCK_OFFSET_SECONDS", str(clock_offset))
        restart_cluster(cluster)
    path = cluster.share_directory / "file"
    save_file(connect_smb(cluster))
    os.utime(path, (1e9, 1e9))
    handle = open_written_file(connect_smb(cluster, 0, CachingLinuxClient))
    crash_cluster(cluster)
    time.sleep(CHANGE_PERIOD + 0.1)
    if change == "none":
        path.chmod(0o640)  # It advances only the change time.
    else:
        path.write_bytes(b"saved")
    if change == "restoration":
        os.utime(path, (1e9, 1e9))
    status = connect_smb(cluster, 0, CachingLinuxClient).reconnect_handle("file", handle).status
    # After OBJECT_NAME_NOT_FOUND, Linux opens the path again and writes its pages.
    assert status == (Status.OBJECT_NAME_NOT_FOUND if change == "none" else Status.FILE_CLOSED)


def test_slow_write_is_not_taken_for_a_direct_change(start_slow_cluster, connect_smb):
    cluster, storage = start_slow_cluster(1)
    old_client = connect_smb(cluster, 0, CachingLinuxClient)
    handle = old_client.open_persistent("file")
    with ThreadPoolExecutor() as executor:
        with storage.add_rule("write", path="data/file", block=True) as rule:
            write = executor.submit(old_client.write_data, handle.file_id, 0, b"own")
            rule.wait_until_blocked()
            time.sleep(CHANGE_PERIOD + 0.5)
        assert write.result() == Status.SUCCESS
    crash_cluster(cluster)
    client = connect_smb(cluster, 0, CachingLinuxClient)
    assert client.write_data(client.replace_lost_handle("file", handle), 0, b"x") == Status.SUCCESS


@pytest.mark.parametrize("change", ["failed_write", "allocation", "time"])
def test_request_without_new_data_is_not_taken_for_a_direct_change(
        start_slow_cluster, connect_smb, change):
    """Each leaves a modification time outside the latest change period."""
    cluster, storage = start_slow_cluster(1)
    old_client = connect_smb(cluster, 0, CachingLinuxClient)
    reader = old_client.open_leased("file", access="rm", DH2Q=encode_persistent_request())
    handle = old_client.open_leased("file", key=reader.key, DH2Q=encode_persistent_request())
    assert old_client.write_data(handle.file_id, 0, b"own") == Status.SUCCESS
    time.sleep(CHANGE_PERIOD)
    if change == "failed_write":
        with storage.add_rule("write", path="data/file", error=errno.ENOSPC):
            assert old_client.write_data(handle.file_id, 0, b"new") == Status.DISK_FULL
    elif change == "allocation":
        assert old_client.set_info(handle.file_id, ALLOCATION_CLASS,
                                   struct.pack("<Q", 4096)) == Status.SUCCESS
    else:
        assert old_client.set_info(reader.file_id, BASIC_CLASS,
                                   struct.pack("<16xQ16x", 13 * 10**16)) == Status.SUCCESS
    crash_cluster(cluster)
    time.sleep(CHANGE_PERIOD + 0.1)
    (cluster.share_directory / "file").chmod(0o640)  # It advances only the change time.
    client = connect_smb(cluster, 0, CachingLinuxClient)
    assert client.write_data(client.replace_lost_handle("file", handle), 0, b"x") == Status.SUCCESS


@pytest.mark.parametrize("end_cluster", [crash_cluster, restart_cluster])
def test_write_after_a_reopen_is_not_taken_for_a_direct_change(
        start_cluster, connect_smb, end_cluster):
    """The reader keeps the lease and its change period, but the close removes its entry."""
    cluster = start_cluster(1)
    old_client = connect_smb(cluster, 0, CachingLinuxClient)
    writer = open_written_file(old_client)
    old_client.open_leased("file", access="r", key=writer.key, DH2Q=encode_persistent_request())
    assert old_client.close_file(writer.file_id) == Status.SUCCESS
    handle = old_client.open_leased("file", key=writer.key, DH2Q=encode_persistent_request())
    assert old_client.write_data(handle.file_id, 0, b"longer") == Status.SUCCESS
    end_cluster(cluster)
    client = connect_smb(cluster, 0, CachingLinuxClient)
    assert client.write_data(client.replace_lost_handle("file", handle), 0, b"x") == Status.SUCCESS


@pytest.mark.parametrize("has_second_loss", [False, True])
def test_save_between_reconnection_and_replacement_refuses_the_cached_write(
        start_cluster, connect_smb, has_second_loss):
    cluster = start_cluster(1)
    handle = lose_lease_of_unchanged_file(cluster, connect_smb)
    client = connect_smb(cluster, 0, CachingLinuxClient)
    assert client.reconnect_handle("file", handle).status == Status.OBJECT_NAME_NOT_FOUND
    save_file(connect_smb(cluster))
    replacement = client.open_leased("file", disposition=OPEN, key=handle.key,
                                     DH2Q=encode_persistent_request())
    if has_second_loss:
        crash_cluster(cluster)
        connect_smb(cluster, 0, CachingLinuxClient).assert_refusal("file", replacement)
    else:
        assert client.write_data(replacement.file_id, 0, b"old") == Status.UNEXPECTED_IO_ERROR
        client.send_open("file", key=handle.key, disposition=OVERWRITE_IF)
        assert client.receive_open().status == Status.INVALID_PARAMETER
        client.open_leased("file", key=handle.key, access="r")  # It does not prolong the refusal.
        assert client.close_file(replacement.file_id) == Status.SUCCESS
        client.take_breaks()
    assert (cluster.share_directory / "file").read_bytes() == b"saved"
    if not has_second_loss:
        file_id = client.open_after_break("file", handle.key).file_id
        assert client.write_data(file_id, 0, b"new") == Status.SUCCESS


@pytest.mark.parametrize("is_reader_closed", [False, True])
def test_replacement_of_a_reader_admits_no_cached_write(
        fresh_cluster, connect_smb, is_reader_closed):
    writer, reader = lose_lease_of_two_handles(fresh_cluster, connect_smb)
    client = connect_smb(fresh_cluster, 2, CachingLinuxClient)
    replacement = client.reopen_lost_handle("file", reader, "r")
    assert replacement.caching == ""
    assert client.take_breaks() == [Break(reader.key, "RHW", "", False)]
    if is_reader_closed:
        assert client.close_file(replacement.file_id) == Status.SUCCESS
    client.assert_refusal("file", writer)
    client.open_after_break("file", writer.key)


def test_handle_without_write_caching_carries_no_pages_of_a_later_one(start_cluster, connect_smb):
    cluster = start_cluster(1)
    first = connect_smb(cluster, 0, CachingLinuxClient).open_persistent("file", "RH")
    crash_cluster(cluster)
    client = connect_smb(cluster, 0, CachingLinuxClient, previous_session_id=1)
    assert client.open_after_break("file", first.key).caching == "RHW"
    crash_cluster(cluster)
    save_file(connect_smb(cluster))
    connect_smb(cluster, 0, CachingLinuxClient).assert_refusal("file", first)


def test_many_refused_handles_admit_no_cached_write(start_cluster, connect_smb):
    """A connection needs no memory of a refusal, so their number cannot exceed a limit."""
    cluster = start_cluster(1)
    old_client = connect_smb(cluster, 0, CachingLinuxClient)
    handles = {f"file{index}": old_client.open_persistent(f"file{index}") for index in range(1100)}
    crash_cluster(cluster)
    saver, client = connect_smb(cluster), connect_smb(cluster, 0, CachingLinuxClient)
    for path, handle in handles.items():
        assert saver.write_data(saver.open_file(path), 0, b"saved") == Status.SUCCESS
        client.assert_refusal(path, handle)
    for path, handle in handles.items():
        client.assert_refusal(path, handle)


@pytest.mark.parametrize("has_leases", [False, True])
@pytest.mark.parametrize("access", ["r", "rw"])
def test_lost_handle_is_not_replaced_with_another_file(
        start_cluster, connect_smb, connect, access, has_leases):
    cluster = start_cluster(1, arguments=[f"--set=smb.leases={str(has_leases).lower()}"])
    options = {"access": access, "DHnQ": bytes(16)}
    if not has_leases:
        options["oplock_level"] = BATCH_OPLOCK
    handle = connect_smb(cluster, 0, CachingLinuxClient).open_leased("file", **options)
    connect(cluster, 0).rename("data", "file", "file.1")
    restart_cluster(cluster)
    client = connect_smb(cluster, 0, CachingLinuxClient)
    assert client.reconnect_handle("file", handle).status == Status.FILE_CLOSED
    save_file(connect_smb(cluster))
    assert client.reconnect_handle("file", handle).status == Status.FILE_CLOSED
    assert client.reconnect_handle("file.1", handle).status == Status.OBJECT_NAME_NOT_FOUND
    client.send_open("file.1", disposition=OPEN, key=handle.key, **options)
    assert client.receive_open().status == Status.SUCCESS


def test_refusal_fails_no_new_open_with_the_same_key(start_cluster, connect_smb, connect):
    """A mount with `noserverino` has one key for all files of a name."""
    cluster = start_cluster(1)
    handle = connect_smb(cluster, 0, CachingLinuxClient).open_persistent("file")
    restart_cluster(cluster)
    connect(cluster, 0).rename("data", "file", "file.1")
    save_file(connect_smb(cluster))
    client = connect_smb(cluster, 0, CachingLinuxClient)
    client.assert_refusal("file", handle)
    client.open_after_break("file", handle.key, disposition=OPEN)


@pytest.mark.parametrize("has_leases", [False, True])
def test_path_that_changes_after_the_reconnection_refuses_each_matching_open(
        start_cluster, connect_smb, connect, has_leases):
    cluster = start_cluster(1, arguments=[f"--set=smb.leases={str(has_leases).lower()}"])
    options = {"DHnQ": bytes(16)} | ({} if has_leases else {"oplock_level": BATCH_OPLOCK})
    handle = connect_smb(cluster, 0, CachingLinuxClient).open_leased("file", **options)
    restart_cluster(cluster)
    client = connect_smb(cluster, 0, CachingLinuxClient)
    assert client.reconnect_handle("file", handle).status == Status.OBJECT_NAME_NOT_FOUND
    connect(cluster, 0).rename("data", "file", "file.1")
    save_file(connect_smb(cluster))
    for _ in range(2):  # The first can be a program's own.
        client.send_open("file", disposition=OPEN, key=handle.key, **options)
        assert client.receive_open().status == Status.FILE_CLOSED
    assert client.reconnect_handle("file", handle).status == Status.FILE_CLOSED


def test_program_opens_the_path_again_after_its_descriptor_has_failed(
        start_cluster, connect_smb, connect):
    """It has closed the descriptor, so no further reconnection follows."""
    cluster = start_cluster(1, arguments=["--set=smb.leases=false"])
    options = {"DHnQ": bytes(16), "oplock_level": BATCH_OPLOCK}
    handle = connect_smb(cluster, 0, CachingLinuxClient).open_leased("file", **options)
    crash_cluster(cluster)
    client = connect_smb(cluster, 0, CachingLinuxClient)
    assert client.reconnect_handle("file", handle).status == Status.OBJECT_NAME_NOT_FOUND
    connect(cluster, 0).rename("data", "file", "file.1")
    save_file(connect_smb(cluster))

    def try_open():
        client.send_open("file", disposition=OPEN, **options)
        return client.receive_open().status

    assert try_open() == Status.FILE_CLOSED
    wait_until(lambda: try_open() == Status.SUCCESS)


def test_lost_handle_writes_to_no_new_file_with_its_inode_number(
        fuse_support, ext4_directory, tmp_path, exit_stack, start_mounted_cluster,  # noqa: F811
        connect_smb, connect):
    """SlowStorage reports no birth times."""
    (tmp_path / "cluster").mkdir()  # Its files must not get the free inode number.
    (ext4_directory / "cluster").symlink_to(tmp_path / "cluster")
    path = ext4_directory / "data/file"
    path.parent.mkdir()
    path.touch()  # No lower inode number can become free.
    inode = path.stat().st_ino
    storage = exit_stack.enter_context(SlowStorage(ext4_directory, tmp_path / "mount"))
    cluster = start_mounted_cluster([storage.mount_point])
    saver, session = connect_smb(cluster), connect(cluster, 0)
    for _ in range(2):  # The second old file is one that the cluster has created.
        old_client = connect_smb(cluster, 0, CachingLinuxClient)
        handle = old_client.open_leased("file", "", DH2Q=encode_persistent_request())
        assert old_client.close_file(handle.file_id) == Status.SUCCESS
        client = connect_smb(cluster, 0, CachingLinuxClient)
        assert client.reconnect_handle("file", handle).status == Status.OBJECT_NAME_NOT_FOUND
        session.delete("data", "file")
        wait_until(lambda: is_inode_free(path.parent, inode))
        save_file(saver)
        assert path.stat().st_ino == inode
        client.assert_refusal("file", handle)


def test_file_id_and_stop_file_of_an_earlier_release_admit_no_cached_write(
        start_cluster, connect_smb):
    """Release 0.3.0 had a hash of the file's state instead of the grant ID."""
    cluster = start_cluster(1)
    handle = connect_smb(cluster, 0, CachingLinuxClient).open_persistent("file", "RH")
    cluster.stop()
    [incarnations] = cluster.directory.rglob("incarnations")
    incarnations.with_name("caching-ends.0").write_bytes(b"\x0a\x05\x15hash")
    cluster.start()
    client = connect_smb(cluster, 0, CachingLinuxClient)
    client.assert_refusal("file", handle._replace(file_id=handle.file_id[:13] + b"tag"))
    assert client.write_data(client.replace_lost_handle("file", handle), 0, b"x") == Status.SUCCESS


def test_close_removes_the_attribute(fresh_cluster, connect_smb):
    path = fresh_cluster.share_directory / "file"
    client = connect_smb(fresh_cluster, 0, CachingLinuxClient)
    first = client.open_persistent("file")
    second = client.open_leased("file", key=first.key, DH2Q=encode_persistent_request())
    for handle in (first, second):
        assert OWNERS_KEY in os.listxattr(path)
        assert client.close_file(handle.file_id) == Status.SUCCESS
    assert client.open_leased("file", access="r", DH2Q=encode_persistent_request()).caching == "RHW"
    assert connect_smb(fresh_cluster, 0, LeasingClient).open_durable("other").caching == "RHW"
    assert OWNERS_KEY not in os.listxattr(path) + os.listxattr(path.with_name("other"))


def test_write_caching_needs_the_attribute(start_slow_cluster, connect_smb):
    cluster, storage = start_slow_cluster(1)
    save_file(connect_smb(cluster))
    client = connect_smb(cluster, 0, CachingLinuxClient)
    with storage.add_rule("setxattr", path="data/file", error=errno.ENOSPC):
        handle = client.open_leased("file", DH2Q=encode_persistent_request())
    assert handle.caching == "RH"
    crash_cluster(cluster)
    client = connect_smb(cluster, 0, CachingLinuxClient)
    assert client.write_data(client.replace_lost_handle("file", handle), 0, b"x") == Status.SUCCESS


def test_change_fails_unless_it_can_outdate_the_owners(start_slow_cluster, connect_smb):
    cluster, storage = start_slow_cluster(1)
    handle = open_written_file(connect_smb(cluster, 0, CachingLinuxClient))
    crash_cluster(cluster)
    saver = connect_smb(cluster)
    file_id = saver.open_file("file")
    with storage.add_rule("setxattr", path="data/file", error=errno.ENOSPC):
        with storage.add_rule("removexattr", path="data/file", error=errno.EIO):
            assert saver.write_data(file_id, 0, b"saved") == Status.DISK_FULL
        assert (cluster.share_directory / "file").read_bytes() == b"own"
        assert saver.write_data(file_id, 0, b"saved") == Status.SUCCESS
    connect_smb(cluster, 0, CachingLinuxClient).assert_refusal("file", handle)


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
    assert_write_needs_unchanged_file(client, handle, connect_smb(fresh_cluster, 1), is_changed)


def lose_lease_of_unchanged_file(cluster, connect_smb):
    (cluster.share_directory / "file").write_bytes(b"first")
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


def test_acknowledgement_after_a_replacement_without_caching_ends_the_restriction(
        start_cluster, connect_smb):
    cluster = start_cluster(1)
    handle = lose_lease_of_unchanged_file(cluster, connect_smb)
    saver = connect_smb(cluster)
    saver_file_id = saver.open_file("file")
    client = connect_smb(cluster, 0, CachingLinuxClient)
    replacement = client.reopen_lost_handle("file", handle)
    assert client.take_breaks() == [notification := Break(handle.key, "RHW", "", True)]
    client.acknowledge_break(notification)
    assert saver.write_data(saver_file_id, 0, b"saved") == Status.SUCCESS
    assert client.write_data(replacement.file_id, 0, b"new") == Status.SUCCESS
    crash_cluster(cluster)
    client = connect_smb(cluster, 0, CachingLinuxClient)
    file_id = client.replace_lost_handle("file", replacement)
    assert client.write_data(file_id, 0, b"new") == Status.SUCCESS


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


@pytest.mark.parametrize("fault", ["disconnection", "crash", "stop", "rolling_restart",
                                   "crash_of_all_nodes"])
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
    elif fault == "crash_of_all_nodes":
        crash_cluster(fresh_cluster)
    elif fault != "disconnection":
        fresh_cluster.kill_node(0)
    old_client.close()
    client = connect_smb(fresh_cluster, 2, CachingLinuxClient)
    if fault != "crash_of_all_nodes":  # The handle is still open, or is restored.
        file_id = client.reconnect_handle("file", handle).file_id
        assert client.take_breaks() == [Break(handle.key, "RHW", "", False)]
    else:
        file_id = client.replace_lost_handle("file", handle)
    assert client.write_data(file_id, 0, b"x") == Status.SUCCESS


def test_new_open_waits_for_the_reconnection_that_it_has_overtaken(fresh_cluster, connect_smb):
    old_client, handle = lose_lease_to_a_save(fresh_cluster, connect_smb, "disconnection")
    client = connect_smb(fresh_cluster, 2, CachingLinuxClient,
                         previous_session_id=old_client.session_id)
    client.send_open("file", key=handle.key, DH2Q=encode_persistent_request())
    notification = client.receive_break()
    assert client.reconnect_handle("file", handle).status == Status.FILE_CLOSED
    client.acknowledge_break(notification)
    assert client.write_data(client.receive_open().file_id, 0, b"new") == Status.SUCCESS


def test_repeated_reconnection_of_a_stale_handle_blocks_no_open(fresh_cluster, connect_smb):
    old_client, handle = lose_lease_to_a_save(fresh_cluster, connect_smb, "disconnection")
    client = connect_smb(fresh_cluster, 2, CachingLinuxClient,
                         previous_session_id=old_client.session_id)
    for index in range(3):
        client.assert_refusal("file", handle)
        client.open_persistent(f"unrelated{index}")


@pytest.mark.parametrize("fault", ["disconnection", "unanswered_break", "crash", "crash_in_break",
                                   "later_stop", "later_crash", "restart", "crash_of_all_nodes"])
def test_new_open_replaces_no_save_before_a_late_reconnection(fresh_cluster, connect_smb, fault):
    """The client neither reconnects its handle nor answers a break."""
    old_client, handle = lose_lease_to_a_save(fresh_cluster, connect_smb, fault)
    client = connect_smb(fresh_cluster, 2, CachingLinuxClient,
                         previous_session_id=old_client.session_id)
    client.write_data(client.open_leased("file", key=handle.key).file_id, 0, b"old")
    assert (fresh_cluster.share_directory / "file").read_bytes() == b"saved"


@pytest.mark.parametrize("access", ["r", "rw"])
@pytest.mark.parametrize("break_count", [1, 2])
def test_client_without_cached_writes_acknowledges_the_break_and_caches(
        fresh_cluster, connect_smb, break_count, access):
    """Linux omits the first acknowledgement if that break has closed its last handle."""
    old_client, handle = lose_lease_to_a_save(fresh_cluster, connect_smb, "disconnection")
    client = connect_smb(fresh_cluster, 2, CachingLinuxClient,
                         previous_session_id=old_client.session_id)
    client.open_persistent("other")
    assert client.take_breaks() == []
    client.send_open("file", access=access, key=handle.key, DH2Q=encode_persistent_request())
    notification = Break(handle.key, "RHW", "", True)
    assert [client.receive_break() for _ in range(break_count)] == [notification] * break_count
    client.acknowledge_break(notification)
    assert client.receive_open().caching == "RHW"
    assert not client.take_breaks()[-1].needs_acknowledgement  # It undoes the break for that open.
    second = client.open_leased("file", key=handle.key, DH2Q=encode_persistent_request())
    assert (client.write_data(second.file_id, 0, b"new"), client.take_breaks()) == (
        Status.SUCCESS, [])


def test_open_that_requests_no_caching_awaits_no_break(start_cluster, connect_smb):
    """Linux 6.12 deletes and renames through such an open, and would not acknowledge one."""
    cluster = start_cluster(1)
    handle = open_written_file(connect_smb(cluster, 0, CachingLinuxClient))
    crash_cluster(cluster)
    client = connect_smb(cluster, 0, CachingLinuxClient, previous_session_id=1)
    client.open_leased("file", "", disposition=OPEN, key=handle.key)
    assert client.take_breaks() == []
    assert_write_needs_unchanged_file(client, handle, connect_smb(cluster), is_saved=True)


def test_reconnected_lease_keeps_its_caching_at_a_new_open(fresh_cluster, connect_smb):
    old_client = connect_smb(fresh_cluster, 0, CachingLinuxClient)
    handle = old_client.open_persistent("file")
    client = connect_smb(fresh_cluster, 2, CachingLinuxClient,
                         previous_session_id=old_client.session_id)
    assert client.reconnect_handle("file", handle).status == Status.SUCCESS
    second = client.open_leased("file", key=handle.key, DH2Q=encode_persistent_request())
    assert (second.caching, client.take_breaks()) == ("RHW", [])


@pytest.mark.parametrize("fault", [restart_cluster, crash_cluster])
@pytest.mark.parametrize("node_count", [1, 3])
@pytest.mark.parametrize("is_saved", [False, True])
def test_only_writer_continues_after_a_restart(
        start_cluster, connect_smb, node_count, is_saved, fault):
    cluster = start_cluster(node_count)
    handle = open_written_file(connect_smb(cluster, 0, CachingLinuxClient))
    fault(cluster)
    client = connect_smb(cluster, node_count - 1, CachingLinuxClient)
    assert_write_needs_unchanged_file(client, handle, connect_smb(cluster), is_saved)


def test_only_writer_continues_through_successive_failures(start_cluster, connect_smb):
    cluster = start_cluster(1)
    handle = open_written_file(connect_smb(cluster, 0, CachingLinuxClient))
    for index, fault in enumerate([restart_cluster, crash_cluster] * 2):
        fault(cluster)
        client = connect_smb(cluster, 0, CachingLinuxClient)
        handle = client.reopen_lost_handle("file", handle)
        assert handle.caching == "RHW"
        assert client.write_data(handle.file_id, 3 + index, b"x") == Status.SUCCESS


@pytest.mark.parametrize("fault", [restart_cluster, crash_cluster])
@pytest.mark.parametrize("node_count", [1, 3])
def test_busy_writer_continues_after_a_restart(start_cluster, connect_smb, node_count, fault):
    cluster = start_cluster(node_count)
    old_client = connect_smb(cluster, 0, CachingLinuxClient)
    handle = open_written_file(old_client)

    def write_until_disconnected():
        with contextlib.suppress(OSError):
            while old_client.write_data(handle.file_id, 0, b"own") == Status.SUCCESS:
                pass

    with ThreadPoolExecutor() as executor:
        executor.submit(write_until_disconnected)
        fault(cluster)
    client = connect_smb(cluster, node_count - 1, CachingLinuxClient)
    assert client.write_data(client.replace_lost_handle("file", handle), 0, b"x") == Status.SUCCESS


def test_only_writer_continues_after_two_clean_restarts(start_cluster, connect_smb):
    cluster = start_cluster(1)
    handle = open_written_file(connect_smb(cluster, 0, CachingLinuxClient))
    restart_cluster(cluster)
    connect_smb(cluster, 0, CachingLinuxClient).open_persistent("other")
    restart_cluster(cluster)
    client = connect_smb(cluster, 0, CachingLinuxClient)
    assert client.write_data(client.replace_lost_handle("file", handle), 0, b"x") == Status.SUCCESS


@pytest.mark.parametrize("access", ["r", "rw"])
@pytest.mark.parametrize("fault", ["disconnection", "crash"])
def test_only_writer_continues_after_a_lost_lease(start_cluster, connect_smb, fault, access):
    cluster = start_cluster(1)
    old_client = connect_smb(cluster, 0, CachingLinuxClient)
    handle = open_written_file(old_client)
    if fault == "crash":
        cluster.kill_node(0)
        restart_cluster(cluster)
    reader = connect_smb(cluster, previous_session_id=old_client.session_id)
    assert reader.close_file(reader.open_file("file", access)) == Status.SUCCESS
    client = connect_smb(cluster, 0, CachingLinuxClient)
    status = client.write_data(client.replace_lost_handle("file", handle), 0, b"old")
    assert status == Status.SUCCESS


def test_only_writer_continues_after_a_stop_with_a_blocked_file(
        mount_slow_storage, start_cluster, connect_smb):
    cluster, storage = start_cluster(1), mount_slow_storage()
    cluster.run_cli("share", "add", "slow", storage.mount_point, "--write=admin")
    handle = open_written_file(connect_smb(cluster, 0, CachingLinuxClient))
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


def test_only_writer_continues_after_a_read_during_its_nodes_hang(start_cluster, connect_smb):
    cluster = start_cluster(3)
    old_client = connect_smb(cluster, 0, CachingLinuxClient)
    paths = [f"file{index}" for index in range(12)]
    handles = {path: old_client.open_persistent(path) for path in paths}
    for handle in handles.values():
        assert old_client.write_data(handle.file_id, 0, b"own") == Status.SUCCESS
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


def test_only_writer_continues_after_its_own_rename(start_cluster, connect_smb):
    cluster = start_cluster(1)
    handle = open_written_file(connect_smb(cluster, 0, CachingLinuxClient))
    restart_cluster(cluster)
    client = connect_smb(cluster, 0, CachingLinuxClient)
    file_id, name = client.open_file("file", "d"), encode_text("renamed")
    information = struct.pack("<16xI", len(name)) + name
    assert client.set_info(file_id, RENAME_CLASS, information) == Status.SUCCESS
    assert client.close_file(file_id) == Status.SUCCESS
    status = client.write_data(client.replace_lost_handle("renamed", handle), 0, b"x")
    assert status == Status.SUCCESS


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
    reader = client.reopen_lost_handle("file", handle, "r")
    client.take_breaks()
    writer = client.open_after_break("file", handle.key)
    assert writer.caching == ""
    assert client.close_file(writer.file_id) == client.close_file(reader.file_id) == Status.SUCCESS
    assert "R" in client.open_after_break("file", handle.key).caching
