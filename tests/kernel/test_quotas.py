"""Quotas on the kernel's file systems."""

import json

import pytest

from mounts import STORAGE_MOUNT_POINT, mount_cephfs, mount_nfs, start_nfs_server
from quota_checks import MIB, add_writer, fill_share, get_space

LIMITED_UID = 20001


def mount_ext4(guest, mount_point):
    """Mounts 64 MiB, of which a quarter is root's reserve, with a quota of 4 MiB for one user."""
    guest.run(f"""
        modprobe -a loop quota_v2
        mkdir -p {mount_point}
        mke2fs -q -t ext4 -O quota -m 25 /srv/image 64M
        mount -o loop,usrquota /srv/image {mount_point}
        setquota -u {LIMITED_UID} 0 4096 0 0 {mount_point}
    """)


def start_writable_cluster(start_guest_cluster, guest):
    cluster = start_guest_cluster([guest])
    guest.run(f"chmod 777 {STORAGE_MOUNT_POINT}/data")
    add_writer(cluster, "limited", LIMITED_UID)
    return cluster


def test_writes_stop_at_the_quota_and_at_the_reserve(start_guests, start_guest_cluster, connect):
    (guest,) = start_guests(1)
    mount_ext4(guest, STORAGE_MOUNT_POINT)
    cluster = start_writable_cluster(start_guest_cluster, guest)
    assert fill_share(cluster, connect, "limited") <= 4 * MIB
    total_bytes, available_bytes = get_space(cluster, "limited")
    assert total_bytes == 4 * MIB and available_bytes < MIB
    add_writer(cluster, "unlimited", LIMITED_UID + 1)
    assert fill_share(cluster, connect, "unlimited") > 4 * MIB
    free_block_count, block_size = guest.run(f"stat -fc '%f %S' {STORAGE_MOUNT_POINT}").split()
    assert int(free_block_count) * int(block_size) >= 16 * MIB


@pytest.mark.parametrize("share_mode", ["", "rw"], ids=["buffered", "direct"])
def test_writes_stop_at_the_quota_on_nfs(start_guests, start_guest_cluster, connect, share_mode):
    server, guest = start_guests(2)
    mount_ext4(server, "/srv/export")
    start_nfs_server(server)
    mount_nfs(guest, server, options=["lookupcache=none"])
    cluster = start_writable_cluster(start_guest_cluster, guest)
    assert 0 < fill_share(cluster, connect, "limited", share_mode) <= 4 * MIB


def test_writes_stop_at_the_quota_on_cephfs(start_guests, start_guest_cluster, ceph, connect):
    (guest,) = start_guests(1)
    mount_cephfs(guest, ceph)
    cluster = start_writable_cluster(start_guest_cluster, guest)
    guest.run(f"""/usr/bin/python3 -c "import os; os.setxattr(\
        '{STORAGE_MOUNT_POINT}/data', 'ceph.quota.max_bytes', b'{4 * MIB}')" """)
    assert get_space(cluster, "limited") == (4 * MIB, 4 * MIB)
    assert 0 < fill_share(cluster, connect, "limited") <= 4 * MIB


@pytest.mark.parametrize("type_name", ["ext4", "xfs"])
def test_command_sets_a_project_quota(start_guests, start_guest_cluster, connect, type_name):
    (guest,) = start_guests(1)
    options = "-O quota,project" if type_name == "ext4" else ""
    guest.run(f"""
        modprobe -a loop quota_v2 {type_name}
        mkdir -p {STORAGE_MOUNT_POINT}
        truncate -s 320M /srv/image
        mkfs.{type_name} -q {options} /srv/image
        mount -o loop,prjquota /srv/image {STORAGE_MOUNT_POINT}
    """)
    cluster = start_writable_cluster(start_guest_cluster, guest)
    session = connect(cluster)
    for directory in ("old", "inner"):
        session.mkdir("data", directory)
        with session.open("data", f"{directory}/plan", "w", disposition="create") as file:
            file.write(0, bytes(MIB))
    for path, size in [("data/inner", "2M"), ("data", "8M"), ("data", "5M")]:
        cluster.run_cli("quota", "set", path, size)
    quotas = json.loads(cluster.run_cli("quota", "list", "--json").stdout)
    assert [(quota["path"], quota["limit_bytes"], quota["used_bytes"] // MIB)
            for quota in quotas] == [("", 5 * MIB, 1), ("inner", 2 * MIB, 1)]

    # No link leaves a project, so it has its own recycle bin.
    cluster.run_cli("share", "set", "data", "--recycle-days", 1)
    session.delete("data", "inner/plan")
    assert guest.run(f"find {STORAGE_MOUNT_POINT}/data/inner/#recycle -name plan").strip()
    assert 0 < fill_share(cluster, connect, "limited") <= 4 * MIB
    assert get_space(cluster, "limited")[0] == 5 * MIB
