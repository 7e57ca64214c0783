"""Neither a node's exit nor the release of its locks needs a storage call per open file."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest

from local_cluster import wait_until
from test_network_storage import mount_caching_file_system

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


@pytest.mark.parametrize("is_writing", [False, True], ids=["idle", "writing"])
def test_locks_are_released_while_a_killed_node_closes_its_files(start_slow_cluster, connect,
                                                                 is_writing):
    cluster, storage = start_slow_cluster()
    session = connect(cluster, 1)
    holder = session.open("data", "database", "rw", "rw", "create")
    holder.lock(0, 1)
    handles = open_files(session)
    waiter = connect(cluster, 2).open("data", "database", "rw", "rw").lock_async(0, 1)
    assert waiter.wait_until_queued(30)
    pid = cluster.get_node_status(1)["pid"]
    close = storage.add_rule("flush", path=f"data/file{FILE_COUNT - 1}", block=True)
    with ThreadPoolExecutor() as pool, close:
        with storage.add_rule("write", path="data/file0", block=True) as write:
            if is_writing:
                pool.submit(handles[0].write, 0, b"data")
                write.wait_until_blocked()
            os.kill(pid, signal.SIGKILL)
        close.wait_until_blocked()
        waiter.result(60)
        assert Path(f"/proc/{pid}").exists()


def test_killed_nodes_unpublished_write_precedes_the_next_holders(
        fuse_support, tmp_path, exit_stack, start_cluster, connect):
    backing_directory = tmp_path / "backing"
    backing_directory.mkdir()
    exit_stack.enter_context(mount_caching_file_system(backing_directory, tmp_path / "mount"))
    for name in ("first", "second"):
        (backing_directory / name).touch()
        (backing_directory / name).chmod(0o666)
    cluster = start_cluster()
    cluster.run_cli("share", "add", "remote", tmp_path / "mount", "--write=admin")
    session = connect(cluster, 1)
    pid = cluster.get_node_status(1)["pid"]
    handles = {name: session.open("remote", name, "rw", "rw") for name in ("first", "second")}
    for handle in handles.values():
        handle.write(0, b"---")
    descriptors = sorted(Path(f"/proc/{pid}/fd").iterdir(), key=lambda path: int(path.name))
    names = [Path(os.path.realpath(path)).name for path in descriptors]
    stalled_name, written_name = sorted(handles, key=names.index)  # The order of the exit's closes.
    handles[written_name].lock(0, 3)
    successor = connect(cluster, 2).open("remote", written_name, "rw", "rw")
    grant = successor.lock_async(0, 3)
    assert grant.wait_until_queued(30)

    def write_after_grant():
        grant.result(60)
        successor.write(0, b"new")

    close_flag = backing_directory / f"{stalled_name}.stalled"
    write_flag = backing_directory / f"{written_name}.write.stalled"
    with ThreadPoolExecutor() as pool:
        for flag in (close_flag, write_flag):
            flag.touch()
            exit_stack.callback(flag.unlink, missing_ok=True)
        pool.submit(handles[written_name].write, 0, b"old")
        wait_until((backing_directory / f"{written_name}.write.started").exists)
        os.kill(pid, signal.SIGKILL)
        write_flag.unlink()
        new_write = pool.submit(write_after_grant)
        wait([new_write], timeout=6)  # The killed node's lease ends meanwhile.
        close_flag.unlink()
    new_write.result()
    wait_until(lambda: not Path(f"/proc/{pid}").exists())
    assert (backing_directory / written_name).read_bytes() == b"new"


def test_blocked_file_delays_no_other_after_the_storage_has_slowed(start_slow_cluster, connect):
    cluster, storage = start_slow_cluster(1)
    size = 1 << 20
    for index in range(5):
        (storage.backing_directory / f"data/file{index}").write_bytes(bytes(size))
    *blocked_handles, handle = [connect(cluster).open("data", f"file{index}", "r", "r")
                                for index in range(5)]
    with ThreadPoolExecutor(5) as pool, storage.add_rule(
            "read", path="data/file[0-3]", block=True) as reads:
        for blocked_handle in blocked_handles:
            pool.submit(blocked_handle.read, 0, size)
        reads.wait_until_blocked(4)
        with storage.add_rule("write", path="cluster/*") as renewals:
            storage.set_delay(0.08)
            wait_until(lambda: len(renewals.get_calls()) >= 6)
        assert pool.submit(handle.read, 0, size).result(30) == bytes(size)
        storage.set_delay(0)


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
