"""Deletions that a node's intent log cannot store, on a share with free space."""

import errno

import pytest

from local_cluster import wait_until
from smb.raw_client import RawClient, Status
from smb.samba_programs import get_credentials, get_smb_address

DISPOSITION_CLASS = 13


@pytest.fixture
def connect_smb(exit_stack):
    def connect(cluster, node_id):
        client = RawClient(get_smb_address(cluster, node_id))
        exit_stack.callback(client.close)
        assert client.log_on(*get_credentials(cluster)) == client.connect_tree() == Status.SUCCESS
        return client

    return connect


def open_saved_file(client):
    assert client.close_file(client.open_file("plan")) == Status.SUCCESS
    return client.open_file("plan", "rwd")


def test_deletion_through_a_node_without_a_log_leaves_the_file(start_slow_cluster, connect_smb):
    cluster, storage = start_slow_cluster(1)
    cluster.stop()
    with storage.add_rule("write", path="cluster/intent-logs/*", error=errno.ENOSPC):
        cluster.start()
        client = connect_smb(cluster, 0)
        file_id = open_saved_file(client)
        assert client.set_info(file_id, DISPOSITION_CLASS, b"\1") == Status.DISK_FULL
        assert client.close_file(file_id) == Status.SUCCESS
        assert (storage.backing_directory / "data/plan").exists()
    file_id = client.open_file("plan", "d", disposition=1)
    assert client.set_info(file_id, DISPOSITION_CLASS, b"\1") == Status.SUCCESS
    assert client.close_file(file_id) == Status.SUCCESS
    assert not (storage.backing_directory / "data/plan").exists()


def test_deletion_survives_a_move_to_a_node_that_cannot_store_it(start_slow_cluster, connect_smb):
    cluster, storage = start_slow_cluster()
    client = connect_smb(cluster, 0)
    assert client.set_info(open_saved_file(client), DISPOSITION_CLASS, b"\1") == Status.SUCCESS
    address = client.socket.getpeername()[0]
    with storage.add_rule("write", path="cluster/intent-logs/[12]*", error=errno.ENOSPC):
        cluster.run_cli("--node", 2, "node", "drain", 0)
        assert (storage.backing_directory / "data/plan").exists()
        cluster.kill_node(*(node["id"] for node in cluster.get_status()["nodes"]
                            if address in node["public_addresses"]))
    wait_until(lambda: not (storage.backing_directory / "data/plan").exists())
