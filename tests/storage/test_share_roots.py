"""A share serves the directory that its path names now, and no client removes that."""

import os
import subprocess

import pytest

from local_cluster import wait_until
from slow_storage import SlowStorage
from volume_mounts import (bind_directory, get_file_system_ids, get_outcome, get_storage_problems,
                           mount_tmpfs)


def add_share(cluster, name, path, *arguments):
    path.mkdir(parents=True, exist_ok=True)
    cluster.run_cli("share", "add", name, path, "--write=admin", *arguments)
    return path


def test_the_root_of_a_share_cannot_be_deleted_through_another(start_cluster, connect):
    cluster = start_cluster(2)
    outer, inner = connect(cluster, 0), connect(cluster, 1)
    outer.mkdir("data", "scans")
    add_share(cluster, "scans", cluster.share_directory / "scans")
    assert get_outcome(outer.delete, "data", "scans") == "ACCESS_DENIED"
    assert get_outcome(outer.open, "data", "SCANS", "d", delete_on_close=True) == "ACCESS_DENIED"
    inner.mkdir("scans", "pages")
    inner.delete("scans", "pages")
    cluster.run_cli("share", "remove", "scans")
    outer.delete("data", "scans")


@pytest.mark.parametrize("trigger", ["refresh", "cache age", "network storage"])
def test_a_connected_session_follows_a_replaced_directory(
        request, start_cluster, connect, trigger):
    cluster = start_cluster(2)
    parent = cluster.share_directory.parent
    if trigger == "network storage":
        parent = request.getfixturevalue("mount_slow_storage")().mount_point
    path = add_share(cluster, "cad", parent / "cad",
                     f"--max-cache-age={1 if trigger == 'cache age' else 3600}")
    subprocess.run(["cp", "--archive", path, parent / "restored"], check=True)
    session = connect(cluster, 0)
    session.mkdir("cad", "damaged")
    path.rename(parent / "old")
    (parent / "restored").rename(path)
    if trigger == "refresh":
        cluster.run_cli("share", "refresh", "cad")
    wait_until(lambda: session.listdir("cad") == [], timeout=0 if trigger == "refresh" else 20)
    session.mkdir("cad", "new")
    assert connect(cluster, 1).listdir("cad") == ["new"]


def test_a_symbolic_link_at_the_path_of_a_share_is_not_followed(start_cluster, connect):
    cluster = start_cluster(1)
    path = add_share(cluster, "team", cluster.share_directory / "team")
    path.rmdir()
    path.symlink_to(add_share(cluster, "hr", cluster.share_directory.with_name("hr")))
    assert get_outcome(connect(cluster).listdir, "team") == "BAD_NETWORK_NAME"
    assert "symbolic link" in get_storage_problems(cluster)[0]["description"]


def test_a_removed_share_releases_its_directory(start_cluster, connect):
    cluster = start_cluster(2)
    idle, other = connect(cluster, 0), connect(cluster, 1)
    other.mkdir("data", "projects")
    other.mkdir("data", "projects/bridge")
    add_share(cluster, "bridge", cluster.share_directory / "projects/bridge")
    idle.listdir("bridge")
    assert get_outcome(other.rename, "data", "projects", "archive") == "ACCESS_DENIED"
    cluster.run_cli("share", "remove", "bridge")
    assert get_outcome(other.rename, "data", "projects", "archive") == "SUCCESS"
    assert get_outcome(idle.listdir, "bridge") != "SUCCESS"


@pytest.mark.parametrize("kind", ["bind", "network"])
def test_open_files_refuse_a_rename_through_another_mount(
        mount_slow_storage, start_cluster, connect, exit_stack, tmp_path, kind):
    cluster = start_cluster(2)
    volume = mount_tmpfs(exit_stack, tmp_path / "a") if kind == "bind" else (
        mount_slow_storage().mount_point)
    add_share(cluster, "first", volume / "cad")
    if kind == "bind":
        bind_directory(exit_stack, volume / "cad", tmp_path / "b")
    add_share(cluster, "second", tmp_path / "b" if kind == "bind" else (
        mount_slow_storage().mount_point / "cad"))
    holder, other = connect(cluster, 0), connect(cluster, 1)
    holder.mkdir("first", "project")
    for share, other_share in [("first", "second"), ("second", "first")]:
        with holder.open(share, "project/file", "r", disposition="open_if"):
            assert get_outcome(other.rename, other_share, "project", "new") == "ACCESS_DENIED"
    other.rename("second", "project", "new")
    assert holder.listdir("first", "new") == ["file"]


def test_open_files_refuse_a_rename_through_a_network_mount_of_a_subtree(
        mount_slow_storage, start_cluster, connect, exit_stack, tmp_path):
    cluster = start_cluster(2)
    whole = mount_slow_storage()
    add_share(cluster, "whole", whole.mount_point / "cad")
    for path in ("team/plans/project", "unrelated/plans/project"):
        (whole.mount_point / "cad" / path).mkdir(parents=True)
    subtree = exit_stack.enter_context(
        SlowStorage(whole.backing_directory / "cad/team", tmp_path / "subtree"))
    add_share(cluster, "team", subtree.mount_point / "plans", "--file-system-id",
              get_file_system_ids(cluster)["whole"])
    holder, other = connect(cluster, 0), connect(cluster, 1)
    holder.open("whole", "unrelated/plans/project/file", "r", disposition="create")
    with holder.open("whole", "team/plans/project/file", "r", disposition="create"):
        assert get_outcome(other.rename, "team", "project", "new") == "ACCESS_DENIED"
    other.rename("team", "project", "new")
    with holder.open("team", "new/file", "r"):
        assert get_outcome(other.rename, "whole", "team/plans/new", "old") == "ACCESS_DENIED"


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


def test_doctor_finds_no_conflict_after_a_restore(start_cluster, exit_stack, tmp_path):
    cluster = start_cluster(3)
    for index in range(4):
        add_share(cluster, f"share{index}", mount_tmpfs(exit_stack, tmp_path / f"volume{index}"))
    cluster.run_cli("db", "backup", tmp_path / "backup")
    for _ in range(10):
        add_share(cluster, "later", tmp_path / "later")
        cluster.run_cli("db", "restore", tmp_path / "backup", "--with-identities")
        assert "is on the same file system" not in cluster.run_cli("doctor", check=False).stdout


def test_an_expired_snapshot_is_no_missing_volume(start_cluster, exit_stack):
    cluster = start_cluster(1, arguments=["--set=smb.snapshot_directory=.snapshots"])
    path = mount_tmpfs(exit_stack, cluster.share_directory / ".snapshots/@GMT-2027.01.01-12.00.00")
    cluster.run_cli("doctor")
    subprocess.run(["umount", path], check=True)
    path.rmdir()
    cluster.run_cli("doctor")


def test_the_next_snapshot_at_a_path_is_served(start_cluster, exit_stack):
    cluster = start_cluster(2, arguments=["--set=smb.snapshot_directory=.snapshots"])
    for content in ["first", "second"]:
        path = mount_tmpfs(exit_stack, cluster.share_directory / ".snapshots/daily")
        (path / "plan").write_text(content)
        cluster.run_cli("share", "refresh", "data")
        assert cluster.run_cli("get", "data/.snapshots/daily/plan", "-").stdout == content
        subprocess.run(["umount", "--lazy", path], check=True)
