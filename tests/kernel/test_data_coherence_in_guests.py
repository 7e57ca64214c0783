"""File data and quotas on the kernel's file systems, with their default caches."""

import re
import subprocess

import godwit
import pytest

from coherence_checks import assert_coherence
from mounts import STORAGE_MOUNT_POINT, mount_cephfs, mount_nfs, start_nfs_server


def test_data_is_coherent_on_nfs(start_guests, start_guest_cluster, connect):
    server, *guests = start_guests(3)
    start_nfs_server(server)
    for guest in guests:
        mount_nfs(guest, server, options=["lookupcache=none"])
    assert_coherence(start_guest_cluster(guests), connect)


def test_data_is_coherent_on_cephfs(start_guests, start_guest_cluster, ceph, connect):
    guests = start_guests(2)
    for guest in guests:
        mount_cephfs(guest, ceph)
    assert_coherence(start_guest_cluster(guests), connect)


def test_a_share_on_nfs_that_caches_names_is_refused(start_guests, start_guest_cluster, connect):
    server, *guests = start_guests(3)
    start_nfs_server(server)
    server.run("mkdir /srv/export/cached")
    for guest in guests:
        mount_nfs(guest, server, options=["lookupcache=none"])
        mount_nfs(guest, server, "/mnt/second", ["nosharecache"])
    cluster = start_guest_cluster(guests)
    cluster.run_cli("share", "add", "cached", "/mnt/second/cached", "--write=admin")
    connect(cluster, 0).connect_tree("cached")
    with pytest.raises(godwit.Error, match="BAD_NETWORK_NAME"):
        connect(cluster, 1).connect_tree("cached")


def test_writes_stop_at_the_quota_and_at_the_reserve(start_guests, start_guest_cluster, connect):
    (guest,) = start_guests(1)
    guest.run(f"""
        modprobe -a loop quota_v2
        mkdir -p {STORAGE_MOUNT_POINT}
        mke2fs -q -t ext4 -O quota -m 25 /srv/image 64M
        mount -o loop,usrquota /srv/image {STORAGE_MOUNT_POINT}
        setquota -u 20001 0 4096 0 0 {STORAGE_MOUNT_POINT}
    """)
    cluster = start_guest_cluster([guest])
    guest.run(f"chmod 777 {STORAGE_MOUNT_POINT}/data")

    def fill_volume(user, uid):
        cluster.run_cli("user", "add", user, f"--uid={uid}", input="Test-Passw0rd\n")
        cluster.run_cli("share", "access", "data", user, "write")
        session = connect(cluster, user=user, password="Test-Passw0rd", timeout=60)
        file = session.open("data", user, access="w", disposition="create")
        with pytest.raises(godwit.Error, match="DISK_FULL"):
            for index in range(64):
                file.write(index << 20, bytes(1 << 20))
        return file.stat().size

    assert fill_volume("limited", 20001) <= 4 << 20
    host, port = cluster.get_node_status(0)["smb_address"].rsplit(":", 1)
    listing = subprocess.check_output(["smbclient", "-s", "/dev/null", f"//{host}/data", "-p", port,
                                       "-U", "limited%Test-Passw0rd", "-c", "ls"], text=True)
    total_count, size, available_count = map(int, re.search(
        r"(\d+) blocks of size (\d+)\. (\d+) blocks available", listing).groups())
    assert total_count * size == 4 << 20 and available_count * size < 1 << 20
    assert fill_volume("unlimited", 20002) > 4 << 20
    free_block_count, block_size = guest.run(f"stat -fc '%f %S' {STORAGE_MOUNT_POINT}").split()
    assert int(free_block_count) * int(block_size) >= 16 << 20
