"""Shares that export the cluster's own files."""

import os
import subprocess

import pytest

from expected_failure import expect_failure, known_issue
from name_helpers import get_status, read_file

pytestmark = known_issue


def test_share_gives_no_access_to_the_cluster_secret(start_cluster, connect):
    if os.geteuid() != 0:
        pytest.skip("the secret must belong to root")
    cluster = start_cluster(1)
    node_directory = cluster.directory / "nodes/0"
    assert (node_directory / "cluster.secret").exists()
    cluster.run_cli("share", "add", "host", node_directory, "--write", "admin", check=False)
    status = get_status(read_file, connect(cluster), "cluster.secret", "host")
    with expect_failure():
        assert status != "SUCCESS"


def test_share_contains_no_second_mount_of_the_cluster_directory(
        start_slow_cluster, tmp_path, exit_stack):
    cluster, storage = start_slow_cluster(1)
    subprocess.run(["mount", "--bind", storage.mount_point, tmp_path], check=True)
    exit_stack.callback(subprocess.run, ["umount", "--lazy", tmp_path], check=True)
    assert (tmp_path / "cluster/log").exists()
    result = cluster.run_cli("share", "add", "all", tmp_path, "--write", "*", check=False)
    with expect_failure():
        assert result.returncode != 0
