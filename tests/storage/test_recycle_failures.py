"""Deletions with a recycle bin, while the storage fails or the node dies."""

import contextlib
import errno
import itertools
import os
import signal
import stat
import time
from concurrent.futures import ThreadPoolExecutor

import godwit
import pytest

from local_cluster import wait_until
from name_helpers import get_status
from smb.samba_programs import run_smbclient

PASSWORD, UID = "user password", 20001


def start_with_file(start_slow_cluster, connect, node_count=1):
    cluster, storage = start_slow_cluster(node_count)
    cluster.run_cli("share", "set", "data", "--recycle-days", 1)
    session = connect(cluster, 0)
    with session.open("data", "plan", "w", disposition="create") as file:
        file.write(0, b"content")
    return cluster, storage, session


def read_kept_files(cluster):
    return [path.read_text() for path in cluster.share_directory.glob("#recycle/*/*/*")]


@pytest.mark.parametrize("operation, error", [
    ("mkdir", errno.EIO), ("mkdir", errno.ENOSPC), ("rename", errno.EIO), ("rename", errno.EPERM)])
def test_deletion_fails_if_the_bin_does(start_slow_cluster, connect, operation, error):
    cluster, storage, session = start_with_file(start_slow_cluster, connect)
    with storage.add_rule(operation, error=error):
        assert get_status(session.delete, "data", "plan") != "SUCCESS"
        assert "NT_STATUS" in run_smbclient(cluster, "del plan")
    assert (cluster.share_directory / "plan").exists()
    session.delete("data", "plan")
    assert read_kept_files(cluster) == ["content"]


@pytest.mark.parametrize("operation, path", [
    ("setxattr", "*#recycle"), ("setxattr", "*#recycle/*"), ("rename", "*/plan")])
def test_survivor_repeats_an_interrupted_deletion(start_slow_cluster, connect, operation, path):
    cluster, storage, session = start_with_file(start_slow_cluster, connect, node_count=2)
    with ThreadPoolExecutor() as executor:
        with storage.add_rule(operation, path=path, block=True, max_count=1) as rule:
            executor.submit(session.delete, "data", "plan")
            rule.wait_until_blocked()
            os.kill(cluster.get_node_status(0)["pid"], signal.SIGKILL)
        wait_until(lambda: cluster.get_active_node_ids() == {1})
    assert get_status(connect(cluster, 1).delete, "data", "plan") in (
        "SUCCESS", "OBJECT_NAME_NOT_FOUND")
    assert read_kept_files(cluster) == ["content"]
    [user_directory] = cluster.share_directory.glob("#recycle/*")
    assert user_directory.stat().st_mode & 0o007 == 0


def test_deletion_during_a_restoration_is_not_final(start_slow_cluster, connect):
    cluster, storage, session = start_with_file(start_slow_cluster, connect, node_count=2)
    other_session = connect(cluster, 1)
    session.delete("data", "plan")
    [path] = cluster.share_directory.glob("#recycle/*/*/plan")
    kept_path = str(path.relative_to(cluster.share_directory))
    with ThreadPoolExecutor() as executor:
        with storage.add_rule("rename", block=True, after_effect=True, max_count=1) as rule:
            restoration = executor.submit(session.rename, "data", kept_path, "plan")
            rule.wait_until_blocked()
            later_rule = storage.add_rule("getattr", path="*/plan", block=True, max_count=1)
        with later_rule:
            later_rule.wait_until_blocked()
            deletion = executor.submit(get_status, other_session.delete, "data", "plan")
            time.sleep(0.3)  # The deletion can only start within that time; it has no deadline.
        restoration.result()
        assert deletion.result() == "SUCCESS"
    assert read_kept_files(cluster) == ["content"]


CHANGES = ("mkdir", "setattr", "setxattr", "removexattr", "rename", "rmdir", "fsyncdir")
TREE_PATHS = ("cad/plan", "cad/empty", "cad")


def create_tree(cluster, connect, index):
    """Returns a session of a user who has the tree in a new share, and that share."""
    share = f"share{index}"
    directory = cluster.share_directory / share
    (directory / "cad/empty").mkdir(parents=True)
    (directory / "cad/plan").write_text("content")
    for path in (directory, *directory.rglob("*")):
        os.chown(path, UID, UID)
    (directory / "cad").chmod(0o2750)
    cluster.run_cli("share", "add", share, directory, "--write", "*")
    cluster.run_cli("share", "refresh", share)  # Its directories reuse inode numbers.
    cluster.run_cli("share", "set", share, "--recycle-days", 1)
    return connect(cluster, 0, user="hanna", password=PASSWORD), share


def delete_tree(session, share):
    for path in TREE_PATHS:
        with contextlib.suppress(godwit.NotFound):
            session.delete(share, path)


def check_restoration(cluster, session, share):
    directory = cluster.share_directory / share
    delete_tree(session, share)
    [copy] = directory.glob("#recycle/*/*/*")
    session.rename(share, str(copy.relative_to(directory)), "cad")
    assert sorted(session.listdir(share, "cad")) == ["empty", "plan"]
    assert (directory / "cad/plan").read_text() == "content"
    assert stat.S_IMODE((directory / "cad").stat().st_mode) == 0o2750


def start_with_user(start_slow_cluster, node_count):
    cluster, storage = start_slow_cluster(node_count)
    cluster.run_cli("user", "add", "hanna", "--uid", UID, input=PASSWORD)
    return cluster, storage


@pytest.mark.parametrize("after_effect", [False, True])
def test_tree_is_restored_after_an_error_in_any_change(start_slow_cluster, connect, after_effect):
    cluster, storage = start_with_user(start_slow_cluster, 1)
    for index in itertools.count():
        session, share = create_tree(cluster, connect, index)
        with storage.add_rule(*CHANGES, path=f"data/{share}*", error=errno.EIO, skip_count=index,
                              max_count=1, after_effect=after_effect) as rule:
            get_status(delete_tree, session, share)
            fault_count = rule.get_fault_count()
        check_restoration(cluster, session, share)
        session.close()
        if fault_count == 0:
            break


@pytest.mark.parametrize("operation, path", [
    ("mkdir", "*/#recycle"), ("mkdir", "*/#recycle/*-20001"), ("mkdir", "*/#recycle/*/*-*-*"),
    ("mkdir", "*/#recycle/*/cad"), ("rename", "*/plan"), ("rmdir", "*/cad")])
def test_tree_is_restored_after_a_crash(start_slow_cluster, connect, operation, path):
    cluster, storage = start_with_user(start_slow_cluster, 2)
    session, share = create_tree(cluster, connect, 0)
    pid = cluster.get_node_status(0)["pid"]
    with ThreadPoolExecutor() as executor:
        with storage.add_rule(operation, path=path, block=True, after_effect=True,
                              max_count=1) as rule:
            executor.submit(delete_tree, session, share)
            rule.wait_until_blocked()
            os.kill(pid, signal.SIGKILL)
        wait_until(lambda: cluster.get_active_node_ids() == {1})
    check_restoration(cluster, connect(cluster, 1, user="hanna", password=PASSWORD), share)
