"""Defects of GlusterFS that reach clients."""

import os
import shutil
import subprocess

import pytest

from expected_failure import expect_failure, known_issue
from guest import HOST_ADDRESS, enter_guest_network
from local_cluster import wait_until
from loop_volume import LoopVolume
from name_helpers import get_status, read_file, write_file

pytestmark = known_issue

# The server's processes, state and sockets end with its namespaces.
SERVER_SCRIPT = f"""set -e
for path in /run /var/lib/glusterd /var/log/glusterfs; do
  mkdir -p $path
  mount -t tmpfs none $path
done
glusterd
gluster --mode=script volume create data {HOST_ADDRESS}:$1 force
gluster --mode=script volume set data network.remote-dio on performance.quick-read off \
  performance.stat-prefetch off storage.gfid2path off
gluster --mode=script volume start data
echo ready
read
"""


@pytest.fixture
def gluster_cluster(fuse_support, tmp_path, exit_stack, start_mounted_cluster):
    """Two nodes on one brick, with the settings of docs/storage.md."""
    if not shutil.which("glusterd"):
        pytest.skip("the package glusterfs-server is not installed")
    exit_stack.enter_context(enter_guest_network())
    volume = exit_stack.enter_context(LoopVolume(tmp_path / "image", tmp_path / "brick", "1G", 512))
    server = exit_stack.enter_context(subprocess.Popen(
        ["unshare", "--mount", "--pid", "--kill-child", "--mount-proc",
         "bash", "-c", SERVER_SCRIPT, "bash", volume.mount_point / "data"],
        stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
    assert "ready\n" in server.stdout
    mount_points = [tmp_path / f"mount{node_id}" for node_id in range(2)]
    for mount_point in mount_points:
        mount_point.mkdir()
        client = exit_stack.enter_context(subprocess.Popen(
            ["glusterfs", "--no-daemon", "--acl", "--entry-timeout=0", "--volfile-id=data",
             f"--volfile-server={HOST_ADDRESS}", f"--log-file={mount_point}.log", mount_point]))
        exit_stack.callback(client.kill)
        wait_until(mount_point.is_mount)
        exit_stack.callback(subprocess.run, ["umount", "--lazy", mount_point], check=True)
    return start_mounted_cluster(
        mount_points, ["cluster.fencing=command", 'cluster.fence_agent=["/bin/true"]'])


def test_directory_survives_a_move_into_its_former_subdirectory(gluster_cluster, connect):
    first, second = connect(gluster_cluster, 0), connect(gluster_cluster, 1)
    for path in ("a", "a/b", "c"):
        first.mkdir("data", path)
    for path in ("a/file", "a/b/other"):
        write_file(first, path, b"saved")
    second.rename("data", "a/b", "c/b")
    first.rename("data", "a", "c/b/a")
    with expect_failure():
        assert get_status(read_file, first, "c/b/a/file") == "SUCCESS"


def test_group_beyond_the_first_90_grants_access(gluster_cluster, connect):
    gluster_cluster.run_cli("user", "add", "alice", input="password")
    gluster_cluster.run_cli("share", "access", "data", "alice", "write")
    session = connect(gluster_cluster, 0)
    gids = range(5000, 5120)
    for gid in gids:
        session.administer("group_add", name=f"group{gid}", gid=gid)
        session.administer("group_member", group=f"group{gid}", users=["alice"], is_member=True)
    for gid in (gids[0], gids[-1]):
        path = gluster_cluster.share_directory / f"file{gid}"
        path.touch()
        os.chown(path, 0, gid)
        path.chmod(0o660)
    gluster_cluster.run_cli("share", "refresh", "data")
    alice = connect(gluster_cluster, 1, user="alice", password="password")
    assert get_status(read_file, alice, f"file{gids[0]}") == "SUCCESS"
    with expect_failure():
        assert get_status(read_file, alice, f"file{gids[-1]}") == "SUCCESS"
