"""Neither a node's exit nor the release of its locks needs a storage call per open file."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from local_cluster import wait_until

FILE_COUNT = 20


def open_files(session, count=FILE_COUNT):
    return [session.open("data", f"file{index}", "rw", "r", "create")
            for index in range(count)]


def test_exit_syncs_only_the_files_with_unsynced_changes(start_slow_cluster, connect):
    cluster, storage = start_slow_cluster(1)
    handles = open_files(connect(cluster))
    for handle in handles:
        handle.write(0, b"data")
        handle.flush()
    handles[0].write(0, b"more")
    syncs = storage.add_rule("fsync", path="data/file*")
    pid = cluster.get_node_status(0)["pid"]
    os.kill(pid, signal.SIGTERM)
    wait_until(lambda: not Path(f"/proc/{pid}").exists())
    assert [Path(path).name for _, path in syncs.get_calls()] == ["file0"]


def test_exit_closes_many_files_concurrently(start_slow_cluster, connect):
    cluster, storage = start_slow_cluster(1)
    for handle in open_files(connect(cluster), 100):
        handle.flush()
    pid = cluster.get_node_status(0)["pid"]
    with storage.add_rule("flush", path="data/file*", block=True) as closes:
        os.kill(pid, signal.SIGTERM)
        closes.wait_until_blocked(10)


def test_locks_are_released_while_a_killed_node_closes_its_files(start_slow_cluster, connect):
    cluster, storage = start_slow_cluster()
    session = connect(cluster, 1)
    holder = session.open("data", "database", "rw", "rw", "create")
    holder.lock(0, 1)
    open_files(session)
    waiter = connect(cluster, 2).open("data", "database", "rw", "rw").lock_async(0, 1)
    assert waiter.wait_until_queued(30)
    pid = cluster.get_node_status(1)["pid"]
    with storage.add_rule("flush", path=f"data/file{FILE_COUNT - 1}", block=True) as close:
        os.kill(pid, signal.SIGKILL)
        close.wait_until_blocked()
        waiter.result(60)
        assert Path(f"/proc/{pid}").exists()


def test_change_in_a_deep_directory_holds_no_descriptor_per_name(start_slow_cluster, connect):
    cluster, storage = start_slow_cluster(1)
    cluster.restart_with_descriptor_limit(512)  # It caches about 130 directories.
    path = "d/" * 300 + "last"
    (storage.backing_directory / "data" / path).mkdir(parents=True)
    session = connect(cluster)
    session.open("data", f"{path}/first", "rw", "", "create")
    descriptors = Path(f"/proc/{cluster.get_node_status(0)['pid']}/fd")
    rule = storage.add_rule("lookup", path="*/last", block=True)
    with ThreadPoolExecutor() as pool, rule:
        creation = pool.submit(session.open, "data", f"{path}/second", "rw", "", "create")
        rule.wait_until_blocked()
        wait_until(lambda: len(os.listdir(descriptors)) < 250, description="few descriptors")
    creation.result()
