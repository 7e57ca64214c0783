"""No share exports the cluster's own files."""

import subprocess

import pytest

from local_cluster import run_cluster
from volume_mounts import mount_tmpfs


def test_share_contains_no_secret_of_the_node(cluster):
    node_directory = cluster.directory / "nodes/0"
    assert (node_directory / "cluster.secret").exists()
    result = cluster.run_cli("--node", 0, "share", "add", "host", node_directory, check=False)
    assert result.returncode == 2 and "overlaps the node's own" in result.stderr


@pytest.mark.parametrize("path", [".", "cluster", "cluster/inner"])
def test_share_overlaps_no_second_mount_of_the_cluster_directory(
        start_slow_cluster, tmp_path, exit_stack, path):
    cluster, storage = start_slow_cluster(1)
    subprocess.run(["mount", "--bind", storage.mount_point, tmp_path], check=True)
    exit_stack.callback(subprocess.run, ["umount", "--lazy", tmp_path], check=True)
    (tmp_path / "cluster/inner").mkdir()
    result = cluster.run_cli("share", "add", "all", tmp_path / path, check=False)
    assert result.returncode == 2 and "overlaps the cluster directory" in result.stderr


def test_directory_with_the_inode_numbers_of_the_cluster_log_is_shared(
        fuse_support, tmp_path, exit_stack):
    directory = mount_tmpfs(exit_stack, tmp_path / "first")
    cluster = exit_stack.enter_context(run_cluster(directory / "site", node_count=1))
    path = mount_tmpfs(exit_stack, tmp_path / "second")
    original = cluster.directory / "storage"
    for name in "cluster", "log":
        path, original = path / name, original / name
        path.mkdir()
        while path.stat().st_ino < original.stat().st_ino:
            path.rmdir()
            path.mkdir()
        assert path.stat().st_ino == original.stat().st_ino
    cluster.run_cli("share", "add", "logs", path)
