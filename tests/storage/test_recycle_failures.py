"""Deletions with a recycle bin, while the storage fails or the node dies."""

import errno
import os
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import wait_until
from name_helpers import get_status
from smb.samba_programs import run_smbclient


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
    ("mkdir", errno.EIO), ("link", errno.EIO), ("link", errno.EPERM), ("link", errno.EOPNOTSUPP)])
def test_deletion_fails_if_the_bin_does(start_slow_cluster, connect, operation, error):
    cluster, storage, session = start_with_file(start_slow_cluster, connect)
    with storage.add_rule(operation, error=error):
        assert get_status(session.delete, "data", "plan") != "SUCCESS"
        assert "NT_STATUS" in run_smbclient(cluster, "del plan")
    assert (cluster.share_directory / "plan").exists()
    session.delete("data", "plan")
    assert read_kept_files(cluster) == ["content"]


def test_deletion_frees_a_full_volume(start_slow_cluster, connect):
    cluster, storage, session = start_with_file(start_slow_cluster, connect)
    with storage.add_rule("mkdir", path="*#recycle*", error=errno.ENOSPC):
        session.delete("data", "plan")
    assert "plan" not in session.listdir("data")


@pytest.mark.parametrize("operation, path", [
    ("setxattr", "*#recycle"), ("setxattr", "*#recycle/*"), ("link", "*"), ("unlink", "*/plan")])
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
