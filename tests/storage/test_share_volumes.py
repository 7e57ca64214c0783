"""A share is served only from its own volume, and continues when that is mounted again."""

import json
import os
import shutil
import subprocess

import godwit
import pytest

from local_cluster import wait_until
from slow_storage import SlowStorage


def can_connect(session, share):
    try:
        session.connect_tree(share)
    except godwit.NotFound:
        return False
    return True


def get_storage_problems(cluster):
    report = json.loads(cluster.run_cli("doctor", "--json", check=False).stdout)
    return [problem for problem in report["problems"] if problem["check"] == "storage"]


def unmount_for_node(cluster, node_id, path):
    subprocess.run(["nsenter", "--mount", f"--target={cluster.processes[node_id].pid}",
                    "umount", "--lazy", path], check=True)


@pytest.fixture
def volume(fuse_support, tmp_path, exit_stack):
    """A mounted file system with the directory `cad`, which hides an empty `cad`."""
    (tmp_path / "cad").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", tmp_path], check=True)
    exit_stack.callback(subprocess.run, ["umount", "--lazy", tmp_path], check=True)
    (tmp_path / "cad").mkdir()
    return tmp_path


def test_a_node_without_the_volume_serves_nothing(
        volume, start_mounted_cluster, tmp_path_factory, connect):
    cluster = start_mounted_cluster([tmp_path_factory.mktemp("storage")] * 2, [
        "cluster.fencing=command", 'cluster.fence_agent=["/bin/true"]'])
    cluster.run_cli("share", "add", "cad", volume / "cad", "--write=admin")
    unmount_for_node(cluster, 1, volume)
    assert connect(cluster, 0).listdir("cad") == []
    assert not can_connect(connect(cluster, 1), "cad")
    wait_until(lambda: "not mounted" in cluster.get_node_status(1).get("storage_error", ""))
    assert "storage_error" not in cluster.get_node_status(0)
    (problem,) = get_storage_problems(cluster)
    assert problem["node"] == 1 and "not mounted" in problem["description"]


def test_a_share_is_added_as_the_first_node_sees_it(
        volume, start_mounted_cluster, tmp_path_factory, connect):
    cluster = start_mounted_cluster([tmp_path_factory.mktemp("storage")] * 2, [
        "cluster.fencing=command", 'cluster.fence_agent=["/bin/true"]'])
    unmount_for_node(cluster, 1, volume)
    for index in range(10):
        cluster.run_cli("share", "add", f"cad{index}", volume / "cad", "--write=admin")
        assert can_connect(connect(cluster, 0), f"cad{index}")


def test_a_share_without_an_id_gets_one_at_the_next_start(volume, start_cluster, connect):
    def get_volume_id():
        shares = connect(cluster).administer("share_list").shares
        return next(share.volume_id for share in shares if share.name == "cad")

    cluster = start_cluster(1)
    subprocess.run(["mount", "-o", "remount,ro", volume], check=True)
    cluster.run_cli("share", "add", "cad", volume / "cad", "--write=admin")
    assert get_volume_id() == 0
    assert can_connect(connect(cluster), "cad")
    cluster.stop()
    subprocess.run(["mount", "-o", "remount,rw", volume], check=True)
    cluster.start()
    wait_until(get_volume_id)
    assert os.listxattr(volume / "cad") == [f"user.godwit.volume.{get_volume_id():016x}"]


def test_a_restored_directory_is_served_once_it_is_adopted(volume, start_cluster, connect):
    cluster = start_cluster(1)
    cluster.run_cli("share", "add", "cad", volume / "cad", "--write=admin")
    shutil.rmtree(volume / "cad")
    (volume / "cad").mkdir()
    assert not can_connect(connect(cluster), "cad")
    cluster.run_cli("share", "set", "cad", "--adopt-directory")
    assert can_connect(connect(cluster), "cad")
    assert get_storage_problems(cluster) == []


def test_a_share_that_moves_to_another_volume_gets_its_own_file_system_id(
        fuse_support, start_cluster, connect, exit_stack):
    cluster = start_cluster(2)
    path = cluster.share_directory.with_name("cad")
    path.mkdir()
    cluster.run_cli("share", "add", "cad", path, "--write=admin")
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", path], check=True)
    exit_stack.callback(subprocess.run, ["umount", "--lazy", path], check=True)
    assert not can_connect(connect(cluster), "cad")
    cluster.run_cli("share", "set", "cad", "--adopt-directory")
    shares = connect(cluster).administer("share_list").shares
    assert len({share.file_system_id for share in shares}) == 2


def test_the_only_node_adopts_a_new_mount_and_then_requires_it(
        fuse_support, start_cluster, connect):
    cluster = start_cluster(1)
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", cluster.share_directory], check=True)
    try:
        (cluster.share_directory / "file").touch()
        assert connect(cluster).listdir("data") == ["file"]
    finally:
        subprocess.run(["umount", "--lazy", cluster.share_directory], check=True)
    assert not can_connect(connect(cluster), "data")


def test_a_directory_on_the_cluster_directorys_volume_can_be_replaced(start_cluster, connect):
    cluster = start_cluster(1)
    cluster.share_directory.rmdir()
    cluster.share_directory.mkdir()
    assert can_connect(connect(cluster), "data")


def test_the_id_is_a_hidden_file_on_storage_without_attributes(
        mount_slow_storage, start_cluster, connect):
    storage = mount_slow_storage()
    storage.add_rule("setxattr", "getxattr", "listxattr", error=95)
    cluster = start_cluster(1)
    cluster.run_cli("share", "add", "cad", storage.mount_point, "--write=admin")
    (name,) = os.listdir(storage.backing_directory)
    session = connect(cluster)
    assert session.listdir("cad") == []
    with pytest.raises(godwit.Error):
        session.delete("cad", name)
    assert os.listdir(storage.backing_directory) == [name]


def test_a_session_continues_after_a_remount(fuse_support, tmp_path, start_cluster, connect):
    cluster = start_cluster(1)
    with SlowStorage(tmp_path / "backing", tmp_path / "mount") as storage:
        (storage.mount_point / "cad").mkdir()
        (storage.mount_point / "cad/file").write_bytes(b"old")
        cluster.run_cli("share", "add", "cad", storage.mount_point / "cad", "--write=admin")
        session = connect(cluster)
        file = session.open("cad", "file", share_mode="rw")
    wait_until(lambda: "storage_error" in cluster.get_node_status(0))
    assert len(get_storage_problems(cluster)) == 1

    with SlowStorage(tmp_path / "backing", tmp_path / "mount"):
        wait_until(lambda: "storage_error" not in cluster.get_node_status(0))
        assert session.listdir("cad") == ["file"]
        assert file.read(0, 3) == b"old"
        assert get_storage_problems(cluster) == []


def test_a_file_of_another_volume_is_not_served(volume, start_cluster, connect, exit_stack):
    cluster = start_cluster(1)
    for path in (volume / "file", cluster.share_directory / "file"):
        path.touch()
    subprocess.run(["mount", "--bind", volume / "file", path], check=True)
    exit_stack.callback(subprocess.run, ["umount", "--lazy", path], check=True)
    with pytest.raises(godwit.AccessDenied):
        connect(cluster).open("data", "file")
