"""Planned moves while some or all nodes cannot open a share's directory."""

import errno
import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import wait_until
from volume_mounts import get_outcome


def open_exclusively(session, share):
    return session.open(share, "model", "rw", "", "open_if")


def add_share(cluster, directory):
    directory.mkdir(exist_ok=True)
    cluster.run_cli("share", "add", "archive", directory, "--write", "*")


def drain_node(cluster, node_id, timeout=20):
    return cluster.run_cli("--timeout", timeout, "node", "drain", node_id, check=False).returncode


def get_node_id(session):
    session.echo()
    return session.node_id


def test_blocked_share_keeps_only_its_own_handles_from_moving(start_slow_cluster, connect):
    cluster, storage = start_slow_cluster()
    add_share(cluster, storage.mount_point / "archive")
    former_user, holder, archive_user = (connect(cluster, 1) for _ in range(3))
    former_user.listdir("archive", "")
    handle, archive_handle = open_exclusively(holder, "data"), archive_user.open("archive", "")
    with storage.add_rule(path="archive*", block=True) as rule:
        assert drain_node(cluster, 1, timeout=1) != 0
        wait_until(lambda: 1 not in map(get_node_id, [former_user, holder]), 15)
        assert get_node_id(archive_user) == 1
        assert rule.get_fault_count() <= 6  # The attempts add no storage calls.
    assert drain_node(cluster, 1) == 0
    assert former_user.listdir("archive", "") == []
    handle.write(0, b"new")
    archive_handle.close()


@pytest.mark.parametrize("is_flushed", [True, False])
def test_failback_does_not_keep_delaying_a_session_with_a_blocked_file(
    start_slow_cluster, connect, is_flushed
):
    cluster, storage = start_slow_cluster()
    session = connect(cluster, 1)
    blocked_handle = open_exclusively(session, "data")
    handle = session.open("data", "database", "rw", "rw", "create")
    assert drain_node(cluster, 1) == 0
    with ThreadPoolExecutor() as executor:
        with storage.add_rule("fsync", path="data/model", block=True):
            blocked_handle.write(0, b"new")
            flush = executor.submit(blocked_handle.flush if is_flushed else session.echo)
            cluster.run_cli("--timeout", 1, "node", "enable", 1, check=False)
            deadline = time.monotonic() + 10  # The fourth round would take 4 s.
            while (start_time := time.monotonic()) < deadline:
                handle.lock(0, 1)
                handle.unlock(0, 1)
                assert time.monotonic() - start_time < 3.5
        flush.result()
    wait_until(lambda: get_node_id(session) == 1, 10, "the failback")


@pytest.fixture
def archive_cluster(mount_slow_storage, start_mounted_cluster):
    """A cluster with the share `archive`, and each node's SlowStorage."""
    storages = [mount_slow_storage() for _ in range(3)]
    (storages[0].mount_point / "archive").mkdir()
    settings = ["cluster.fencing=command", 'cluster.fence_agent=["/bin/false"]']
    cluster = start_mounted_cluster([storage.mount_point for storage in storages], settings)
    cluster.run_cli("share", "add", "archive", cluster.directory / "storage/archive", "--write=*")
    return cluster, storages


@pytest.fixture
def refused_session(archive_cluster, connect):
    """A session whose home, node 0, has lost its volume during a drain."""
    cluster, storages = archive_cluster
    session = connect(cluster, 0)
    with open_exclusively(session, "archive"):
        assert drain_node(cluster, 0) == 0
        assert get_node_id(session) != 0
        with storages[0].add_rule(path="archive*", error=errno.ENOENT):
            yield session


def test_refused_failback_blocks_no_command(archive_cluster, refused_session):
    cluster, _ = archive_cluster
    cluster.run_cli("--timeout", 1, "node", "enable", 0, check=False)
    assert drain_node(cluster, 3 - refused_session.node_id) == 0


def test_refused_failback_does_not_put_a_session_behind_a_busy_one(
    archive_cluster, refused_session, connect
):
    cluster, storages = archive_cluster
    host_id = refused_session.node_id
    cluster.run_cli("--timeout", 1, "node", "enable", 0, check=False)
    time.sleep(4)  # The failback is refused about 8 times.
    busy_handle = open_exclusively(connect(cluster, host_id), "data")
    with ThreadPoolExecutor() as executor:
        with storages[host_id].add_rule("write", path="data/model", block=True) as rule:
            write = executor.submit(busy_handle.write, 0, b"new")
            rule.wait_until_blocked()
            assert drain_node(cluster, host_id, timeout=1) != 0
            wait_until(lambda: get_node_id(refused_session) == 3 - host_id, 20)
        write.result()


@pytest.mark.parametrize("fault", [{"error": errno.ENOENT}, {"block": True}], ids=str)
def test_session_moves_to_the_node_that_has_its_volume(archive_cluster, connect, fault):
    cluster, storages = archive_cluster
    session = connect(cluster, 2)
    handle = open_exclusively(session, "archive")
    for faulty_id in (0, 1):
        with storages[faulty_id].add_rule(path="archive*", **fault):
            assert drain_node(cluster, 2) == 0
            assert get_node_id(session) == 1 - faulty_id
        cluster.run_cli("node", "enable", 2)
        wait_until(lambda: get_node_id(session) == 2)
    handle.write(0, b"new")


@pytest.mark.parametrize("has_handle", [False, True])
def test_stop_keeps_locks_beside_a_deleted_share(fresh_cluster, connect, has_handle):
    directory = fresh_cluster.share_directory.with_name("archive")
    add_share(fresh_cluster, directory)
    session = connect(fresh_cluster, 1)
    handle, archive_handle = open_exclusively(session, "data"), session.open("archive", "")
    if not has_handle:
        archive_handle.close()
    fresh_cluster.run_cli("share", "remove", "archive")
    shutil.rmtree(directory)

    pid = fresh_cluster.get_node_status(1)["pid"]
    os.kill(pid, signal.SIGTERM)
    wait_until(lambda: not os.path.exists(f"/proc/{pid}"), 40)
    assert get_outcome(open_exclusively, connect(fresh_cluster, 0), "data") == "SHARING_VIOLATION"
    handle.write(0, b"new")
    assert get_outcome(session.listdir, "archive", "") == "NETWORK_NAME_DELETED"
