"""A share serves the directory that its path names now, and no client removes that."""

import os

from volume_mounts import mount_tmpfs


def test_refresh_covers_nested_volumes(fuse_support, start_cluster, connect, exit_stack):
    cluster = start_cluster(2)
    volume = mount_tmpfs(exit_stack, cluster.share_directory / "volume")
    (volume / "old").touch()
    cluster.run_cli("share", "set", "data", "--max-cache-age=3600")
    session = connect(cluster, 0)
    assert session.listdir("data", "volume") == ["old"]
    (volume / "old").rename(volume / "new")
    cluster.run_cli("share", "refresh", "data")
    assert session.listdir("data", "volume") == ["new"]


def test_removed_shares_leave_few_volume_ids(
        fuse_support, start_cluster, connect, exit_stack, tmp_path):
    session = connect(start_cluster(1))
    volume = mount_tmpfs(exit_stack, tmp_path / "volume")
    session.administer("share_set", create=True, name="cad", path=str(volume), read_list=["*"])
    for _ in range(40):
        session.administer("share_set", create=True, name="nightly", path=str(volume))
        session.administer("share_remove", name="nightly")
    assert len(os.listxattr(volume)) <= 17
    assert session.listdir("cad") == []
