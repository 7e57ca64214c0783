"""Handles that Linux has lost, with a client that sends the kernel's requests."""

import time

import pytest

from expected_failure import expect_failure, known_issue
from smb.raw_client import Status
from smb.test_linux_handles import read_page
from smb.test_lost_leases import (CHANGE_PERIOD, OPEN, CachingLinuxClient, crash_cluster,
                                  encode_persistent_request, open_written_file, restart_cluster,
                                  save_file)

pytestmark = known_issue


def test_cached_write_replaces_no_immediate_direct_change(start_cluster, connect_smb):
    cluster = start_cluster(1)
    save_file(connect_smb(cluster))
    old_client = connect_smb(cluster, 0, CachingLinuxClient)
    handle = old_client.open_persistent("file")
    start_time = time.monotonic()
    assert old_client.write_data(handle.file_id, 0, b"own") == Status.SUCCESS
    cluster.kill_node(0)
    (cluster.share_directory / "file").write_bytes(b"restored")
    if time.monotonic() - start_time >= CHANGE_PERIOD:
        pytest.skip(f"the direct change has taken longer than CHANGE_PERIOD={CHANGE_PERIOD} s")
    restart_cluster(cluster)
    status = connect_smb(cluster, 0, CachingLinuxClient).reconnect_handle("file", handle).status
    # After OBJECT_NAME_NOT_FOUND, Linux opens the path again and writes its pages.
    with expect_failure():
        assert status == Status.FILE_CLOSED


def test_cached_write_replaces_no_direct_change_beside_a_surviving_handle(
        start_cluster, connect_smb):
    cluster = start_cluster(1)
    old_client = connect_smb(cluster, 0, CachingLinuxClient)
    handle = open_written_file(old_client)
    old_client.close()
    time.sleep(CHANGE_PERIOD + 0.1)
    (cluster.share_directory / "file").write_bytes(b"restored")
    status = connect_smb(cluster, 0, CachingLinuxClient).reconnect_handle("file", handle).status
    with expect_failure():
        assert status == Status.FILE_CLOSED


@pytest.mark.parametrize("access", ["r", "rw"])
def test_lock_without_another_holder_stays_usable(start_cluster, connect_smb, access):
    cluster = start_cluster(1)
    (cluster.share_directory / "file").write_bytes(b"data")
    if access == "rw":
        connect_smb(cluster).open_file("file")
    old_client = connect_smb(cluster, 0, CachingLinuxClient)
    handle = old_client.open_leased("file", access=access, DH2Q=encode_persistent_request())
    assert old_client.lock_range(handle.file_id) == Status.SUCCESS
    crash_cluster(cluster)
    client = connect_smb(cluster, 0, CachingLinuxClient)
    file_id = client.reopen_lost_handle("file", handle, access).file_id
    assert client.lock_range(file_id) == Status.SUCCESS
    with expect_failure():
        assert read_page(client, file_id) == Status.SUCCESS


def test_creator_in_a_drop_box_replaces_its_lost_handle(start_cluster, connect_socket):
    def connect_creator():
        client = connect_socket(cluster, 0, CachingLinuxClient)
        assert client.log_on("alice", "password") == client.connect_tree() == Status.SUCCESS
        return client

    cluster = start_cluster(1)
    cluster.run_cli("user", "add", "alice", input="password")
    cluster.run_cli("share", "access", "data", "alice", "write")
    cluster.run_cli("acl", "set", "data", "allow:admin:full", "allow:alice:modify:none")
    handle = open_written_file(connect_creator())
    crash_cluster(cluster)
    client = connect_creator()
    client.reconnect_handle("file", handle)
    client.send_open("file", disposition=OPEN, key=handle.key, DH2Q=encode_persistent_request())
    status = client.receive_open().status
    with expect_failure():
        assert status == Status.SUCCESS
