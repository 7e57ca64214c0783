"""Nodes on storage whose clients buffer writes, cache file sizes and flush at each close."""

import contextlib
import os
import shutil
import signal
import subprocess
import sys
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from administration.helpers import make_set_arguments
from local_cluster import LOCK_RELEASE_TIMEOUT, get_program_path, wait_until
from loop_volume import LoopVolume
from slow_storage import SlowStorage


@pytest.fixture
def caching_mount(tmp_path):
    """The root of a caching_file_system.py that contains `file`."""
    if os.geteuid() != 0 or not os.access("/dev/fuse", os.W_OK):
        pytest.skip("mounting a FUSE file system needs root and /dev/fuse")
    backing_directory, mount_point = tmp_path / "backing", tmp_path / "mount"
    backing_directory.mkdir()
    (backing_directory / "file").write_bytes(b"old")
    (backing_directory / "file").chmod(0o666)
    with mount_caching_file_system(backing_directory, mount_point):
        yield mount_point


@contextlib.contextmanager
def mount_caching_file_system(backing_directory, mount_point):
    mount_point.mkdir()
    program = Path(__file__).with_name("caching_file_system.py")
    with subprocess.Popen([sys.executable, program, backing_directory, mount_point]) as server:
        try:
            wait_until(mount_point.is_mount)
            yield
        finally:
            server.kill()
            subprocess.run(["umount", "--lazy", mount_point], check=True)


@pytest.fixture
def cluster(caching_mount, start_cluster):
    """Two nodes that behave as separate hosts, and export `caching_mount` as `remote`."""
    cluster = start_cluster(2, arguments=make_set_arguments(
        "cluster.fencing=command", 'cluster.fence_agent=["/bin/true"]', "1:testing.host_id=second"))
    cluster.run_cli("share", "add", "remote", caching_mount, "--write=admin", "--file-system-id=1")
    return cluster


@pytest.fixture
def handles(cluster, connect):
    """A handle of `file` through each node."""
    return [
        connect(cluster, node).open("remote", "file", access="rw", share_mode="rw")
        for node in (0, 1)
    ]


@pytest.fixture
def stall_flushes(tmp_path, exit_stack):
    """A function that makes every close of `file` block until the test ends."""
    def create_flag():
        stall_flag = tmp_path / "backing" / "file.stalled"
        stall_flag.touch()
        exit_stack.callback(stall_flag.unlink)

    return create_flag


def test_an_unflushed_write_is_visible_through_another_node(handles):
    writer, reader = handles
    writer.write(0, b"new")
    assert reader.read(0, 3) == b"new"


def test_a_read_sees_data_that_another_host_appended(handles, tmp_path):
    reader = handles[0]
    assert reader.read(0, 6) == b"old"
    # A request through the same mount could refresh the cached size.
    (tmp_path / "backing" / "file").write_bytes(b"oldnew")
    assert reader.read(0, 6) == b"oldnew"


def test_a_volume_that_cannot_be_probed_is_served(caching_mount, start_cluster, connect):
    """Most backing file systems reject the unaligned direct read that this mount passes on."""
    subprocess.run(["mount", "-i", "-o", "remount,ro", caching_mount], check=True)
    cluster = start_cluster(1)
    cluster.run_cli("share", "add", "remote", caching_mount, "--write=admin")
    assert connect(cluster).open("remote", "file", share_mode="rw").read(1, 2) == b"ld"


def test_a_volume_that_caches_extended_attributes_until_a_stat_is_reported(
        fuse_support, start_cluster, faulty_environment, monkeypatch, tmp_path, exit_stack):
    monkeypatch.setenv("LD_PRELOAD", str(faulty_environment["LD_PRELOAD"]))
    monkeypatch.setenv("CACHE_ATTRIBUTE", "1")
    cluster = start_cluster(2)
    storage = exit_stack.enter_context(SlowStorage(tmp_path / "backing", tmp_path / "mount"))
    cluster.run_cli("share", "add", "remote", storage.mount_point, "--write=admin")
    assert "outdated extended attribute" in cluster.run_cli("doctor", check=False).stdout


def test_a_hook_runs_while_closing_a_file_blocks(
        caching_mount, start_cluster, connect, tmp_path, stall_flushes):
    output_path = tmp_path / "hook-output"
    cluster = start_cluster(1, arguments=make_set_arguments(
        f'hooks.monitor=["/bin/sh", "-c", "touch {output_path}"]', "hooks.monitor_interval_ms=100"))
    cluster.run_cli("share", "add", "remote", caching_mount, "--write=admin")
    handle = connect(cluster, timeout=5).open("remote", "file")
    stall_flushes()
    for _ in range(2):  # The first hook may have started before the stall.
        output_path.unlink(missing_ok=True)
        wait_until(output_path.exists)
    handle.lock_async(0, 1).result(timeout=10)


@pytest.mark.parametrize("is_slow", [False, True])
@pytest.mark.parametrize("file_count", [1, 12])
def test_blocked_files_delay_neither_lease_renewals_nor_opens(
        caching_mount, start_cluster, connect, tmp_path, exit_stack, file_count, is_slow):
    backing_directory = tmp_path / "backing"
    cluster = start_cluster(1)
    cluster.kill_node(0)
    shutil.move(cluster.directory / "storage/cluster", backing_directory)
    (cluster.directory / "storage/cluster").symlink_to(caching_mount / "cluster")
    incarnation_directory = backing_directory / "cluster/incarnations"
    old_host_paths = set(incarnation_directory.glob("*.host"))
    cluster.start_node(0)
    (host_path,) = set(incarnation_directory.glob("*.host")) - old_host_paths
    (caching_mount / "share").mkdir()
    cluster.run_cli("share", "add", "remote", caching_mount / "share", "--write=admin")
    session = connect(cluster, timeout=5)
    for number in range(file_count + 1):
        (backing_directory / f"share/{number}").write_bytes(b"old")
        (backing_directory / f"share/{number}").chmod(0o666)

    executor = exit_stack.enter_context(ThreadPoolExecutor(12))
    writers = [session.open("remote", str(index % file_count), access="rw", share_mode="rw")
               for index in range(12)]
    if is_slow:  # Waiting calls make the node measure the server's thread count.
        (backing_directory / "slow").touch()
        for _ in range(10):
            list(executor.map(lambda writer: writer.write(0, b"old"), writers))
    stalls = exit_stack.enter_context(contextlib.ExitStack())
    for number in range(file_count):
        stall_flag = backing_directory / f"share/{number}.stalled"
        stall_flag.touch()
        stalls.callback(stall_flag.unlink)
    writes = [executor.submit(writer.write, 0, b"new") for writer in writers]

    counter_path = host_path.with_suffix("")
    for _ in range(3):
        counter = counter_path.read_bytes()
        wait_until(lambda: counter_path.read_bytes() != counter)
    for _ in range(12):
        session.open("remote", "0", share_mode="rw").close()
    other_file = session.open("remote", str(file_count))
    if file_count == 1:
        assert other_file.read(0, 3) == b"old"
    assert not any(write.done() for write in writes)

    reader = session.open("remote", "0", share_mode="rw")
    stalls.close()
    writes[0].result(timeout=5)
    assert reader.read(0, 3) == b"new"


def test_a_node_is_fenced_while_closing_a_file_blocks(cluster, handles, stall_flushes):
    handles[1].lock(0, 1)
    stall_flushes()
    cluster.pause_node(1)
    handles[0].lock_async(0, 1).result(LOCK_RELEASE_TIMEOUT)


def test_clone_of_the_last_member_does_not_prove_its_death(
        caching_mount, start_cluster, tmp_path, exit_stack):
    """The original is paused, its agent fails, and the clone's mount does not see its lock."""
    cluster = start_cluster(1, arguments=make_set_arguments(
        "cluster.fencing=command", 'cluster.fence_agent=["/bin/false"]',
        "testing.kill_timer=false"))
    cluster.terminate_node(0)
    shutil.move(cluster.directory / "storage/cluster", tmp_path / "backing")
    (cluster.directory / "storage/cluster").symlink_to(caching_mount / "cluster")
    cluster.start_node(0)
    pid = cluster.get_node_status(0)["pid"]
    cluster.pause_node(0)
    exit_stack.callback(os.kill, pid, signal.SIGKILL)
    clone_mount = tmp_path / "clone-mount"
    exit_stack.enter_context(mount_caching_file_system(tmp_path / "backing", clone_mount))

    clone_directory = cluster.directory / "nodes/clone"
    shutil.copytree(cluster.directory / "nodes/0", clone_directory,
                    ignore=shutil.ignore_patterns("*.sock", "*.log"))
    (clone_directory / "boot_id").write_text(f"{uuid.uuid4()}\n")
    script = """ip link set lo up && mount --bind boot_id /proc/sys/kernel/random/boot_id &&
        mount --bind "$2" "$3" && exec "$1" --config godwitd.toml 2> godwitd.log"""
    clone = exit_stack.enter_context(subprocess.Popen(
        ["unshare", "--mount", "--net", "sh", "-c", script, "sh", get_program_path("godwitd"),
         clone_mount, caching_mount],
        cwd=clone_directory))
    exit_stack.callback(clone.kill)
    log_path = clone_directory / "godwitd.log"
    deadline = time.monotonic() + 60
    log = ""
    while "view: generation" not in log and "not proven dead" not in log:
        if clone.poll() is not None or time.monotonic() > deadline:
            raise RuntimeError(f"the clone neither joined nor waited: log={log!r}")
        time.sleep(0.1)
        log = log_path.read_text() if log_path.exists() else ""
    assert "view: generation" not in log


def test_stop_needs_no_fence_after_a_directorys_inode_is_reused(fuse_support, tmp_path, exit_stack,
                                                                start_cluster, connect):
    volume = exit_stack.enter_context(LoopVolume(tmp_path / "image", tmp_path / "volume"))
    storage = exit_stack.enter_context(SlowStorage(volume.mount_point, tmp_path / "mount"))
    directory = volume.mount_point / "plans"
    (directory / "old").mkdir(parents=True)
    cluster = start_cluster(2)
    cluster.run_cli("share", "add", "plans", storage.mount_point / "plans", "--write=*")
    connect(cluster, 1).listdir("plans", "old")
    inode = (directory / "old").stat().st_ino
    (directory / "old").rmdir()  # As another host does.
    (directory / "new").mkdir()
    assert (storage.mount_point / "plans/new").stat().st_ino == inode
    cluster.terminate_node(1)
    assert "cannot sync" not in next(cluster.directory.glob("nodes/1/*.log")).read_text()
