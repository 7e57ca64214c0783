"""Handles that Linux has lost, with a client that sends the kernel's requests."""

from expected_failure import expect_failure, known_issue
from smb.raw_client import Status
from smb.test_lost_leases import (OPEN, CachingLinuxClient, crash_cluster,
                                  encode_persistent_request, open_written_file, save_file)

pytestmark = known_issue


def test_lost_lock_is_reported_after_another_holder(start_cluster, connect_smb, connect):
    cluster = start_cluster(1)
    old_client = connect_smb(cluster, 0, CachingLinuxClient)
    handle = old_client.open_persistent("file")
    assert old_client.lock_range(handle.file_id) == Status.SUCCESS
    crash_cluster(cluster)
    with connect(cluster).open("data", "file", "r", "rwd") as other_handle:
        other_handle.lock(0, 10)
    client = connect_smb(cluster, 0, CachingLinuxClient)
    status = client.reconnect_handle("file", handle).status
    with expect_failure():
        assert status == Status.FILE_CLOSED


def test_cached_write_replaces_no_direct_change(start_cluster, connect_smb):
    cluster = start_cluster(1)
    save_file(connect_smb(cluster))
    handle = open_written_file(connect_smb(cluster, 0, CachingLinuxClient))
    crash_cluster(cluster)
    (cluster.share_directory / "file").write_bytes(b"restored")
    status = connect_smb(cluster, 0, CachingLinuxClient).reconnect_handle("file", handle).status
    # After OBJECT_NAME_NOT_FOUND, Linux opens the path again and writes its pages.
    with expect_failure():
        assert status == Status.FILE_CLOSED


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
