"""Nodes on storage whose clients buffer writes, cache file sizes and flush at each close."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from administration.helpers import make_set_arguments
from local_cluster import wait_until


@pytest.fixture
def caching_mount(tmp_path):
    """The root of a caching_file_system.py that contains `file`."""
    if os.geteuid() != 0 or not os.access("/dev/fuse", os.W_OK):
        pytest.skip("mounting a FUSE file system needs root and /dev/fuse")
    backing_directory, mount_point = tmp_path / "backing", tmp_path / "mount"
    backing_directory.mkdir()
    mount_point.mkdir()
    (backing_directory / "file").write_bytes(b"old")
    (backing_directory / "file").chmod(0o666)
    program = Path(__file__).with_name("caching_file_system.py")
    with subprocess.Popen([sys.executable, program, backing_directory, mount_point]) as server:
        try:
            wait_until(mount_point.is_mount)
            yield mount_point
        finally:
            server.kill()
            subprocess.run(["umount", "--lazy", mount_point], check=True)


@pytest.fixture
def handles(caching_mount, start_cluster, connect):
    """Two handles of `file`, through different nodes."""
    cluster = start_cluster(2)
    cluster.run_cli("share", "add", "remote", caching_mount, "--write=admin", "--file-system-id=1")
    return [
        connect(cluster, node).open("remote", "file", access="rw", share_mode="rw")
        for node in (0, 1)
    ]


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


def test_starting_a_hook_does_not_wait_for_stalled_storage(
        caching_mount, start_cluster, connect, tmp_path):
    cluster = start_cluster(1, arguments=make_set_arguments(
        'hooks.monitor=["/bin/true"]', "hooks.monitor_interval_ms=100"))
    cluster.run_cli("share", "add", "remote", caching_mount, "--write=admin")
    handle = connect(cluster, timeout=5).open("remote", "file")
    # The hook's process inherits the handle's descriptor, and closing it flushes the file.
    stall_flag = tmp_path / "backing" / "file.stalled"
    stall_flag.touch()
    try:
        wait_until(stall_flag.read_text, description="a blocked flush")
        handle.lock_async(0, 1).result(timeout=10)
    finally:
        stall_flag.unlink()
