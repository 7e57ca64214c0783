"""What clients can do while a silent node cannot be fenced."""

from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from administration.helpers import make_set_arguments
from local_cluster import wait_until
from name_helpers import get_status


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
