"""The upgrade step for `traverse` entries that release 0.2.0 passed on to files."""

import os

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
    for path in ("team/plans/old", "team/private"):
        site.create_file("hanna", path)
    hanna.set_acl(site.share, "team/private", [AclEntry("lena", Rights.FULL)])
    private_acl = hanna.get_acl(site.share, "team/private")
    (site.directory / "plain").mkdir(0o751)
    assert list_executors("team/plans/old") == {"hanna", "Everyone"}

    site.cluster.run_cli("acl", "restrict-traversal", site.directory)
    site.cluster.run_cli("share", "refresh", site.share)
    site.create_file("hanna", "team/plans/new")
    assert list_executors("team/plans/old") == list_executors("team/plans/new") == {"hanna"}
    assert list_executors("team") == list_executors("team/plans") == {"hanna", "Everyone"}
    assert not hanna.get_acl(site.share, "team/plans/old").is_protected
    assert hanna.get_acl(site.share, "team/private") == private_acl
    assert not os.listxattr(site.directory / "plain")
