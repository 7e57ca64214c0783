"""A new directory gets the inode number of one that another host still has open."""

import pytest

from local_cluster import wait_until
from loop_volume import LoopVolume
from slow_storage import SlowStorage

SETTINGS = ["cluster.fencing=command", 'cluster.fence_agent=["/bin/false"]']


@pytest.fixture
def volume(fuse_support, tmp_path, exit_stack):
    return exit_stack.enter_context(LoopVolume(tmp_path / "image", tmp_path / "volume")).mount_point


def test_recreated_directory_is_usable_through_every_node(
        volume, tmp_path, exit_stack, start_mounted_cluster, connect):
    mounts = [exit_stack.enter_context(SlowStorage(volume, tmp_path / f"mount{index}")).mount_point
              for index in range(2)]
    cluster = start_mounted_cluster(mounts, SETTINGS)
    first, second = connect(cluster, 0), connect(cluster, 1)
    (directory := volume / "data/build").mkdir()
    inode = directory.stat().st_ino
    cluster.run_cli("share", "refresh", "data")
    assert second.listdir("data", "build") == []
    first.delete("data", "build")
    unused_names = (f"unused-{index}" for index in range(10000))

    def recreate_directory():
        first.mkdir("data", "build")
        return directory.stat().st_ino == inode or first.rename("data", "build", next(unused_names))

    wait_until(recreate_directory, timeout=90)
    second.open("data", "build/file", "w", disposition="create").close()
    assert second.listdir("data", "build") == ["file"]
