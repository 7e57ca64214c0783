"""Linux follows a failed reconnection with an open, and sends its cached writes through that."""

import os
import struct

import pytest

from local_cluster import wait_until
from smb.drain_helpers import run_set_up
from smb.leasing_client import LinuxClient
from smb.raw_client import UNLOCK, SigningClient, Status

PERSISTENT_FLAG, OVERWRITE_IF = 0x2, 5


class CachingLinuxClient(SigningClient, LinuxClient):
    def open_persistent(self, path, caching="RHW", timeout_ms=0):
        context = struct.pack("<II8x16s", timeout_ms, PERSISTENT_FLAG, os.urandom(16))
        handle = self.open_leased(path, caching, DH2Q=context)
        assert handle.caching == caching
        # This answer follows the handle's backup.
        assert self.lock_range(handle.file_id, flags=UNLOCK) == Status.RANGE_NOT_LOCKED
        return handle

    def replace_lost_handle(self, path, handle):
        assert self.reconnect_handle(path, handle).status == Status.OBJECT_NAME_NOT_FOUND
        return self.open_leased(path, key=handle.key).file_id


def save_file(client):
    file_id = client.open_file("file")
    assert client.write_data(file_id, 0, b"saved") == client.close_file(file_id) == Status.SUCCESS


@pytest.mark.parametrize("fault", ["disconnection", "unanswered_break", "crash", "crash_in_break",
                                   "later_stop", "second_disconnection"])
def test_cached_write_does_not_replace_a_later_save(fresh_cluster, connect_smb, fault):
    old_client, saver = (connect_smb(fresh_cluster, node, CachingLinuxClient) for node in (0, 1))
    handle = old_client.open_persistent("file")
    if fault == "crash":
        fresh_cluster.kill_node(0)
    elif fault in ("unanswered_break", "crash_in_break"):
        connect_smb(fresh_cluster, 1, LinuxClient).send_open("file")
        old_client.receive_break()
    if fault == "crash_in_break":
        fresh_cluster.kill_node(0)
    old_client.close()
    save_file(saver)
    if fault == "later_stop":
        fresh_cluster.terminate_node(0)
    elif fault == "second_disconnection":
        client = connect_smb(fresh_cluster, 1, CachingLinuxClient)
        client.replace_lost_handle("file", handle)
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


def test_client_without_write_caching_continues_to_write(fresh_cluster, connect_smb):
    old_client = connect_smb(fresh_cluster, 0, CachingLinuxClient)
    handle = old_client.open_persistent("file", "RH")
    old_client.close()
    save_file(connect_smb(fresh_cluster, 1))
    client = connect_smb(fresh_cluster, 2, CachingLinuxClient)
    assert client.write_data(client.replace_lost_handle("file", handle), 0, b"x") == Status.SUCCESS


@pytest.mark.parametrize("has_crash", [False, True])
@pytest.mark.parametrize("is_changed", [False, True])
def test_write_after_the_handles_timeout_needs_an_unchanged_file(
        fresh_cluster, connect_smb, is_changed, has_crash):
    old_client = connect_smb(fresh_cluster, 0, CachingLinuxClient)
    handle = old_client.open_persistent("file", timeout_ms=100)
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no node remembers the lost lease")
def test_cached_write_does_not_replace_a_save_after_a_restart(start_cluster, connect_smb):
    with run_set_up():
        cluster = start_cluster(1)
        handle = connect_smb(cluster, 0, CachingLinuxClient).open_persistent("file")
        cluster.stop()
        cluster.start()
        save_file(connect_smb(cluster))
        client = connect_smb(cluster, 0, CachingLinuxClient)
        client.write_data(client.replace_lost_handle("file", handle), 0, b"old")
    assert (cluster.share_directory / "file").read_bytes() == b"saved"
