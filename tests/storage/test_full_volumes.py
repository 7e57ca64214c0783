"""Requests on a local volume that has no space left."""

import contextlib
import dataclasses
import os

import godwit
import pytest

from loop_volume import LoopVolume


@pytest.fixture
def ext4_share(tmp_path, exit_stack, start_cluster):
    """A cluster of one node and the directory of its share `cad`."""
    volume = exit_stack.enter_context(LoopVolume(tmp_path / "image", tmp_path / "volume"))
    directory = volume.mount_point / "cad"
    directory.mkdir()
    directory.chmod(0o777)
    cluster = start_cluster(1)
    cluster.run_cli("share", "add", "cad", directory, "--write=admin")
    return cluster, directory


@pytest.mark.parametrize("is_replaced", [False, True])
def test_removed_file_has_freed_its_space(mount_point, start_cluster, connect, is_replaced):
    cluster = start_cluster(1)
    cluster.run_cli("share", "add", "cad", mount_point, "--write=admin")
    session = connect(cluster)
    for _ in range(10):
        for name, size in [("new", 0), ("old", 15 << 20)]:
            with session.open("cad", name, "w", "", "overwrite_if") as file:
                file.write(0, bytes(size))
        if is_replaced:
            session.rename("cad", "new", "old", replace=True)
        else:
            session.delete("cad", "old")
        usage = os.statvfs(mount_point)
        assert usage.f_bavail * usage.f_bsize > 15 << 20


def test_refused_attribute_change_keeps_the_times(ext4_share, connect):
    cluster, directory = ext4_share
    with connect(cluster).open("cad", "file", "m", "", "create") as file:
        for key in ("user.large", "user.small"):  # These fill the attributes' block and the inode.
            for size in range(4096, 0, -4):
                with contextlib.suppress(OSError):
                    os.setxattr(directory / "file", key, bytes(size))
                    break
        previous = file.stat()
        with pytest.raises(godwit.Error, match="DISK_FULL"):
            file.set_info(modification_time=10**18, is_read_only=True)
        assert dataclasses.replace(file.stat(), change_time=previous.change_time) == previous


def fill_to_reserve(directory):
    """Leaves only the blocks that are reserved for root."""
    with (directory / "filler").open("ab") as file:
        while block_count := os.statvfs(directory).f_bavail:
            os.posix_fallocate(file.fileno(), os.path.getsize(file.name), block_count * 4096)


def test_hard_links_leave_the_reserve_for_root(ext4_share, connect):
    cluster, directory = ext4_share
    (directory / "file").touch()
    fill_to_reserve(directory)
    with pytest.raises(godwit.Error, match="DISK_FULL"):
        connect(cluster).link("cad", "file", "link")


def test_stored_attributes_leave_the_reserve_for_root(ext4_share, connect):
    cluster, directory = ext4_share
    (directory / "file").touch()
    os.setxattr(directory / "file", "user.small", bytes(60))  # This fills the inode.
    fill_to_reserve(directory)
    with connect(cluster).open("cad", "file", "m") as file:
        with pytest.raises(godwit.Error, match="DISK_FULL"):
            file.set_info(is_read_only=True)
