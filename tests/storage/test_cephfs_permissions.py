"""ACLs on ceph-fuse, which checks permissions itself and by default has no POSIX ACLs."""

import pytest

import godwit
from godwit import AclEntry, Rights

PASSWORD = "user password"


def test_acl_changes_apply_at_once_on_another_host(start_ceph_cluster, connect):
    cluster = start_ceph_cluster(2)
    for user in ("hanna", "erik"):
        cluster.run_cli("user", "add", user, input=PASSWORD)
        cluster.run_cli("share", "access", "data", user, "write")
    hanna = connect(cluster, 0, user="hanna", password=PASSWORD)
    erik = connect(cluster, 1, user="erik", password=PASSWORD)
    hanna.mkdir("data", "hr")
    hanna.open("data", "hr/old", "w", disposition="create").close()
    erik.open("data", "hr/old").close()

    hanna.set_acl("data", "hr", [AclEntry("erik", Rights.FULL, is_denying=True),
                                 AclEntry("Everyone", Rights.FULL)])
    with pytest.raises(godwit.AccessDenied):
        erik.open("data", "hr/old")

    hanna.set_acl("data", "hr", [AclEntry("hanna", Rights.FULL), AclEntry("erik", Rights.MODIFY)])
    erik.mkdir("data", "hr/2027")
    with erik.open("data", "hr/2027/new", "w", disposition="create") as handle:
        handle.write(0, b"content")
    assert hanna.get_acl("data", "hr/2027/new").owner == "erik"
    hanna.set_acl("data", "hr/2027/new", [AclEntry("hanna", Rights.FULL),
                                          AclEntry("OWNER RIGHTS", Rights.READ)])
    assert hanna.open("data", "hr/2027/new").read(0, 10) == b"content"
    with pytest.raises(godwit.AccessDenied):
        erik.open("data", "hr/2027/new", "w", "rw")
