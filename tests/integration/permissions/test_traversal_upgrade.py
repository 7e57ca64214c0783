"""The upgrade step for `traverse` entries that release 0.2.0 passed on to files."""

import errno
import os
import subprocess

import pytest

from godwit import AclEntry, Inheritance, Rights
from permissions.share_site import get_sid


@pytest.mark.parametrize("is_auto_inherited", [True, False])
def test_command_takes_only_the_right_to_execute(site, is_auto_inherited):
    hanna = site.sessions["hanna"]

    def list_executors(path):
        entries = hanna.get_acl(site.share, path).entries
        return {entry.principal for entry in entries if entry.rights & Rights.EXECUTE}

    hanna.mkdir(site.share, "team")
    if is_auto_inherited:
        # With other than the default flags, the entry is stored as release 0.2.0 stored it.
        flags = Inheritance.FILES | Inheritance.DIRECTORIES | Inheritance.INHERITED
        hanna.set_acl(site.share, "team", [
            AclEntry("hanna", Rights.FULL), AclEntry("Everyone", Rights.EXECUTE, False, flags)])
    else:
        site.run_smbcacls("hanna", "team", "--set", "REVISION:1,ACL:S-1-1-0:0/0x3/0x001200a0,"
                          f"ACL:{get_sid('hanna')}:0/0x3/0x001f01ff")
    hanna.mkdir(site.share, "team/plans")
    for path in ("team/plans/old", "team/private", "team/moved"):
        site.create_file("hanna", path)
    hanna.rename(site.share, "team/moved", "moved")
    hanna.set_acl(site.share, "team/private", [AclEntry("lena", Rights.FULL)])
    private_acl = hanna.get_acl(site.share, "team/private")
    (site.directory / "plain").mkdir(0o751)
    assert list_executors("team/plans/old") == {"hanna", "Everyone"}

    site.cluster.run_cli("acl", "restrict-traversal", site.directory)
    site.cluster.run_cli("share", "refresh", site.share)
    site.create_file("hanna", "team/plans/new")
    assert list_executors("team/plans/old") == list_executors("team/plans/new") == {"hanna"}
    assert list_executors("team") == list_executors("team/plans") == {"hanna", "Everyone"}
    assert list_executors("moved") == {"hanna"}
    assert not hanna.get_acl(site.share, "team/plans/old").is_protected
    assert hanna.get_acl(site.share, "team/private") == private_acl
    assert not os.listxattr(site.directory / "plain")


def test_command_continues_after_a_read_only_snapshot(root_site, exit_stack):
    site, snapshot = root_site, root_site.directory / "snapshot"
    flags = Inheritance.FILES | Inheritance.DIRECTORIES | Inheritance.INHERITED
    site.administrator.set_acl(site.share, "", [
        AclEntry("hanna", Rights.FULL), AclEntry("Everyone", Rights.EXECUTE, False, flags)])
    site.sessions["hanna"].mkdir(site.share, "snapshot")
    site.create_file("hanna", "snapshot/old")
    if subprocess.run(["mount", "-o", "bind,ro", snapshot, snapshot]).returncode:
        pytest.skip("a bind mount needs CAP_SYS_ADMIN")
    exit_stack.callback(subprocess.run, ["umount", "--lazy", snapshot], check=True)

    result = site.cluster.run_cli("acl", "restrict-traversal", site.directory, check=False)
    assert result.returncode == 1 and str(snapshot / "old") in result.stderr
    site.cluster.run_cli("share", "refresh", site.share)
    site.create_file("hanna", "new")
    entries = site.sessions["hanna"].get_acl(site.share, "new").entries
    assert [entry.principal for entry in entries] == ["hanna"]


def test_command_takes_an_inherit_only_generic_right(root_site):
    site = root_site
    site.sessions["hanna"].mkdir(site.share, "team")
    site.run_smbcacls("hanna", "team", "--set", "REVISION:1,ACL:S-1-1-0:0/0xb/0x20000000,"
                      f"ACL:{get_sid('hanna')}:0/0x3/0x001f01ff")
    site.cluster.run_cli("acl", "restrict-traversal", site.directory)
    site.cluster.run_cli("share", "refresh", site.share)
    site.create_file("hanna", "team/plan")
    entries = site.sessions["hanna"].get_acl(site.share, "team/plan").entries
    assert [entry.principal for entry in entries] == ["hanna"]


def test_command_reports_a_failed_sync(start_slow_cluster, connect):
    cluster, storage = start_slow_cluster(1)
    flags = Inheritance.FILES | Inheritance.DIRECTORIES | Inheritance.INHERITED
    connect(cluster).set_acl("data", "", [
        AclEntry("admin", Rights.FULL), AclEntry("Everyone", Rights.EXECUTE, False, flags)])
    with storage.add_rule("fsyncdir", path="data", error=errno.EIO):
        result = cluster.run_cli("acl", "restrict-traversal", cluster.share_directory, check=False)
    assert result.returncode == 1 and "failure_count=1," in result.stderr
