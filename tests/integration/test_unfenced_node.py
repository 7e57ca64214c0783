"""What clients can do while a silent node cannot be fenced."""

import os
import time
from concurrent.futures import ThreadPoolExecutor, wait

import godwit
import pytest

from administration.helpers import make_set_arguments
from local_cluster import wait_until
from name_helpers import get_status
from smb.conftest import connect_smb, connect_socket  # noqa: F401
from smb.raw_client import Status
from smb.test_application_instances import InstanceClient


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(arguments=make_set_arguments(
        "testing.kill_timer=false", "cluster.fencing=command", 'cluster.fence_agent=["/bin/false"]',
        "2:testing.host_id=other"))


def test_directories_are_renamed_once_the_nodes_lease_has_ended(cluster, connect):
    session = connect(cluster, 0)
    session.mkdir("data", "old")
    assert connect(cluster, 2).listdir("data", "old") == []

    def rename_directories():
        session.rename("data", "old", "renamed")
        session.mkdir("data", "New folder")
        session.rename("data", "New folder", "Plans")

    with ThreadPoolExecutor(1) as executor:
        cluster.pause_node(2)
        try:
            executor.submit(rename_directories).result(timeout=20)
            assert session.listdir("data") == ["Plans", "renamed"]
            wait_until(lambda: cluster.get_node_status(2)["state"] == "fencing")
            executor.submit(session.rename, "data", "renamed", "old").result(timeout=20)
            assert cluster.get_node_status(2)["state"] == "fencing"
        finally:
            cluster.resume_node(2)


def test_open_file_keeps_its_directory_from_being_renamed(cluster, connect):
    session = connect(cluster, 0)
    for path in ("used", "used/plans", "unused"):
        session.mkdir("data", path)
    connect(cluster, 2).open("data", "used/plans/deck", "rw", "r", "create")

    with ThreadPoolExecutor(2) as executor:
        cluster.pause_node(2)
        try:
            rename = executor.submit(get_status, session.rename, "data", "used", "moved")
            executor.submit(session.rename, "data", "unused", "renamed").result(timeout=20)
            wait_until(lambda: cluster.get_node_status(2)["state"] == "fencing")
            wait([rename], timeout=10)  # Its lease ends meanwhile.
            assert not rename.done() and session.listdir("data") == ["renamed", "used"]
        finally:
            cluster.resume_node(2)
        # The resumed node learns of its eviction and exits, which releases its handle.
        assert rename.result(timeout=30) == "SUCCESS"
        assert session.listdir("data") == ["moved", "renamed"]


def test_nonblocking_lock_command_fails_instead_of_awaiting_the_fence(cluster, connect):
    connect(cluster, 2).open("data", "nightly.lock", "rw", "rw", "create").lock(0, 1)
    cluster.kill_node(2)
    wait_until(lambda: cluster.get_node_status(2)["state"] == "fencing")
    result = cluster.run_cli("--node", 0, "lock", "--nonblock", "data/nightly.lock", "--", "true",
                             check=False, timeout=30)
    assert result.returncode in (4, 7)


def test_requests_that_may_not_wait_are_answered(
        cluster, connect, connect_smb, exit_stack):  # noqa: F811
    def open_files(node_id):
        session = connect(cluster, node_id)
        return [session.open("data", f"file{index}", "rw", "rw", "open_if") for index in range(12)]

    handles = open_files(0)
    for handle in open_files(2):
        handle.lock(0, 1)
    client = connect_smb(cluster, 0, InstanceClient)
    client.close_file(client.open_file("disk"))
    cluster.pause_node(2)
    exit_stack.callback(cluster.resume_node, 2)
    wait_until(lambda: cluster.get_node_status(2)["state"] == "fencing")
    requests = [handle.lock_async(0, 1, timeout=0) for handle in handles]
    wait_until(lambda: all(request.done() for request in requests), 15, "the answers")
    for request in requests:
        with pytest.raises(godwit.LockNotGranted):  # Its master can know the lock.
            request.result()
    client.socket.settimeout(15)
    assert client.open_instance("disk", os.urandom(16)).status == Status.SUCCESS


def test_application_instance_ends_the_backup_of_an_unfenced_node(
        cluster, connect_smb, exit_stack):  # noqa: F811
    """The old handle shares its file, so only its backup makes the new instance wait."""
    old_client, client = (connect_smb(cluster, each, InstanceClient) for each in (2, 0))
    instance_id = os.urandom(16)
    handle = old_client.open_instance("disk", instance_id, access=1, share_mode=7)
    assert old_client.control_file(handle.file_id, 0x1401D4, bytes(8))[0] == Status.SUCCESS
    cluster.pause_node(2)
    exit_stack.callback(cluster.resume_node, 2)
    wait_until(lambda: cluster.get_node_status(2)["state"] == "fencing")
    with ThreadPoolExecutor(1) as executor:
        request = executor.submit(client.open_instance, "disk", instance_id, access=1, share_mode=7)
        time.sleep(3)  # Its lease ends meanwhile.
        is_early = request.done()
        cluster.run_cli("--node", 0, "node", "confirm-dead", 2)
        assert request.result(20).status == Status.SUCCESS
    assert not is_early
