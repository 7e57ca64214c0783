"""Volumes that are mounted inside a share."""

import subprocess

import godwit
import pytest


@pytest.fixture
def mount_volume(fuse_support, exit_stack):
    def mount(path):
        path.mkdir(parents=True)
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", path], check=True)
        exit_stack.callback(subprocess.run, ["umount", "--lazy", path], check=True)
        (path / "file").write_text(path.name)
    return mount


@pytest.fixture
def nested_cluster(start_cluster, mount_volume):
    """Its volumes have equal inode numbers."""
    cluster = start_cluster(2)
    for path in ["a/One", "a/One/inner", "two"]:
        mount_volume(cluster.share_directory / path)
    return cluster


def get_status(function, *arguments, **options):
    with pytest.raises(godwit.Error) as failure:
        function(*arguments, **options)
    return failure.value.status.name


def test_files_of_each_volume_have_their_own_state(nested_cluster, connect):
    first, second = connect(nested_cluster, 0), connect(nested_cluster, 1)
    assert first.listdir("data", "A/ONE") == ["file", "inner"]
    assert first.stat("data", "a/one/inner/file").size == 5
    assert first.get_acl("data", "two/file") == second.get_acl("data", "two/file")
    assert get_status(first.stat, "data", "two/absent") == "OBJECT_NAME_NOT_FOUND"
    for path in ["a/One", "a/One/inner", "two"]:
        handle = first.open("data", f"{path.upper()}/FILE", "r", share_mode="")
        assert handle.read(0, 10) == path.rsplit("/")[-1].encode()
        assert handle.stat().path == f"{path}/file"
        assert get_status(second.open, "data", f"{path}/file", "r") == "SHARING_VIOLATION"


def test_names_change_only_within_a_volume(nested_cluster, connect):
    session = connect(nested_cluster, 0)
    session.mkdir("data", "two/directory")
    with session.open("data", "two/new", "wd", disposition="create") as handle:
        handle.rename("two/directory/renamed")
        assert handle.stat().path == "two/directory/renamed"
        for path in ["moved", "a/One/moved", "a/One/inner/moved"]:
            assert get_status(handle.rename, path) == "NOT_SAME_DEVICE"
    session.rename("data", "two/directory/renamed", "two/file", replace=True)
    session.link("data", "a/One/inner/file", "a/One/inner/link")
    session.delete("data", "two/directory")
    assert connect(nested_cluster, 1).listdir("data", "two") == ["file"]

    session.open("data", "outer", "w", disposition="create").close()
    assert get_status(session.rename, "data", "outer", "two/moved") == "NOT_SAME_DEVICE"
    assert get_status(session.rename, "data", "two", "three") == "ACCESS_DENIED"
    assert get_status(session.delete, "data", "two") == "ACCESS_DENIED"
    assert get_status(session.mkdir, "data", "two") == "OBJECT_NAME_COLLISION"


def test_a_share_of_the_volume_has_the_same_locks(nested_cluster, connect):
    session = connect(nested_cluster, 0)
    session.stat("data", "two/file")
    nested_cluster.run_cli(
        "share", "add", "two", nested_cluster.share_directory / "two", "--write=admin")
    with session.open("data", "two/file", "r", share_mode=""):
        other = connect(nested_cluster, 1)
        assert get_status(other.open, "two", "file", "r") == "SHARING_VIOLATION"


def test_the_shares_access_list_applies(nested_cluster, connect):
    nested_cluster.run_cli("share", "access", "data", "admin", "read")
    nested_cluster.run_cli("share", "access", "data", "*", "none")
    session = connect(nested_cluster, 0)
    assert get_status(session.open, "data", "two/file", "w") == "ACCESS_DENIED"
    session.open("data", "two/file", "r").close()


def test_a_symbolic_link_does_not_enter_a_volume(nested_cluster, connect):
    (nested_cluster.share_directory / "link").symlink_to("two/file")
    session = connect(nested_cluster, 0)
    assert session.listdir("data") == ["a", "link", "two"]
    assert get_status(session.open, "data", "link", "r") == "ACCESS_DENIED"


def test_a_handle_moves_with_its_session(nested_cluster, connect):
    session = connect(nested_cluster, 0)
    with session.open("data", "two/file", "rd", share_mode="") as handle:
        nested_cluster.run_cli("node", "drain", 0)
        assert handle.read(0, 10) == b"two" and session.node_id == 1
        handle.rename("two/renamed")
        assert handle.stat().path == "two/renamed"
