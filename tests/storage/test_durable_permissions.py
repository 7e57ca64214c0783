"""Permissions are on the storage before the answer, or the name, that depends on them."""

import errno
import os
from concurrent.futures import ThreadPoolExecutor

import godwit
import pytest

from test_confirmed_saves import add_share, get_status_name

CHANGES = ("setattr", "setxattr", "removexattr")
SYNCS = ("fsync", "fsyncdir")


@pytest.fixture
def share(mount_slow_storage, start_cluster, exit_stack, connect):
    """A session, and the SlowStorage of its share `cad`, which has the private file `plan`."""
    storage = mount_slow_storage()
    cluster = start_cluster(1)
    exit_stack.callback(storage.disable_rules)
    add_share(cluster, storage)
    session = connect(cluster)
    cluster.run_cli("acl", "set", "cad", "allow:admin:full", "allow:Everyone:read")
    session.open("cad", "plan", "w", disposition="create").close()
    restrict_access(session, "plan")
    return session, storage


def restrict_access(session, path):
    session.set_acl("cad", path, [godwit.AclEntry("admin", godwit.Rights.FULL)])


def list_operations(rule):
    return ["change" if operation in CHANGES else operation for operation, _ in rule.get_calls()]


@pytest.mark.parametrize("path, sync", [("plan", "fsync"), ("directory", "fsyncdir")])
def test_acl_change_is_synced(share, path, sync):
    session, storage = share
    session.mkdir("cad", "directory")
    with storage.add_rule(*CHANGES, *SYNCS, path=f"cad/{path}") as rule:
        restrict_access(session, path)
        assert list_operations(rule)[-2:] == ["change", sync]


def test_permissions_of_a_new_directory_are_synced(share):
    session, storage = share
    path = storage.backing_directory / "cad/directory"
    with (ThreadPoolExecutor() as executor,
          storage.add_rule("fsyncdir", path="cad/directory", block=True) as rule):
        creation = executor.submit(session.mkdir, "cad", "directory")
        rule.wait_until_blocked()
        synced_state = path.stat().st_mode, os.getxattr(path, "security.NTACL")
    creation.result()
    assert (path.stat().st_mode, os.getxattr(path, "security.NTACL")) == synced_state


def test_save_syncs_the_permissions_before_it_renames(share):
    session, storage = share
    session.open("cad", "draft", "w", disposition="create").close()
    with storage.add_rule(*CHANGES, *SYNCS, "rename", path="cad/draft") as rule:
        session.rename("cad", "draft", "plan", replace=True)
        assert list_operations(rule)[-3:] == ["change", "fsync", "rename"]


@pytest.mark.parametrize("is_save", [False, True])
def test_failed_sync_of_permissions_fails_the_files_writers(share, is_save):
    session, storage = share
    writer = session.open("cad", "draft", "w", "rwd", "create")
    writer.write(0, b"content")
    # A rename first syncs the data.
    with storage.add_rule("fsync", path="cad/draft", error=errno.EIO, skip_count=int(is_save),
                          max_count=1):
        status = (get_status_name(session.rename, "cad", "draft", "plan", replace=True) if is_save
                  else get_status_name(restrict_access, session, "draft"))
    assert status == "UNEXPECTED_IO_ERROR"
    assert (storage.backing_directory / "cad/plan").read_bytes() == b""
    assert get_status_name(writer.close) == "UNEXPECTED_IO_ERROR"
