"""Handles that Linux has lost, with a client that sends the kernel's requests."""

from expected_failure import expect_failure, known_issue
from smb.raw_client import Status
from smb.test_lost_leases import (OPEN, CachingLinuxClient, crash_cluster,
                                  encode_persistent_request, open_written_file)

pytestmark = known_issue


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
