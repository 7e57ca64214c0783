"""File data on the kernel's file systems, with their default caches."""

import godwit
import pytest

from coherence_checks import assert_coherence
from mounts import mount_cephfs, mount_nfs, start_nfs_server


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
