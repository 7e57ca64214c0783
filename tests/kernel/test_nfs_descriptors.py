"""Signed descriptors on the kernel's NFS client, which has no security namespace."""

import godwit
import pytest

from local_cluster import get_program_path
from mounts import STORAGE_MOUNT_POINT, mount_nfs, start_nfs_server

PASSWORD = "user password"


def test_descriptor_applies_on_every_node_and_to_no_copy(start_guests, start_guest_cluster,
                                                         connect):
    server, *guests = start_guests(3)
    start_nfs_server(server)
    for guest in guests:
        mount_nfs(guest, server, options=["noac", "lookupcache=none"])
    cluster = start_guest_cluster(guests)
    cluster.run_cli("user", "add", "erik", input=PASSWORD)
    cluster.run_cli("share", "access", "data", "erik", "write")
    administrator = connect(cluster, 0)
    administrator.set_acl("data", "", [godwit.AclEntry(user, godwit.Rights.FULL)
                                       for user in ("admin", "erik")])
    administrator.open("data", "plan", "w", disposition="create").close()
    erik = connect(cluster, 1, user="erik", password=PASSWORD)
    erik.open("data", "plan", "w").close()

    server.run("cp -a /srv/export/data/{plan,copy}")
    cluster.run_cli("share", "refresh", "data")
    with pytest.raises(godwit.AccessDenied):
        erik.open("data", "copy", "w")
    guests[0].run(f"{get_program_path('godwit')} acl adopt {STORAGE_MOUNT_POINT}/data "
                  f"--cluster-directory {STORAGE_MOUNT_POINT}/cluster")
    cluster.run_cli("share", "refresh", "data")
    for path in ("plan", "copy"):
        erik.open("data", path, "w").close()
