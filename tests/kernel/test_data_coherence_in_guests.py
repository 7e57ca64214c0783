"""File data on the kernel's file systems, with their default caches."""

import contextlib

import godwit
import pytest

from coherence_checks import assert_coherence
from coherence_sweep import REFUSED_OFFSET, run_sweep
from mounts import mount_cephfs, mount_nfs, start_nfs_server
from smb.raw_client import Command, RawClient, Status, encode_read
from smb.samba_programs import get_credentials, get_smb_address


def assert_alternating_writes_to_a_stream_are_kept(cluster):
    write_count = 20
    with contextlib.ExitStack() as stack:
        handles = []
        for node_id in range(2):
            client = stack.enter_context(
                contextlib.closing(RawClient(get_smb_address(cluster, node_id))))
            assert client.log_on(*get_credentials(cluster)) == Status.SUCCESS
            assert client.connect_tree() == Status.SUCCESS
            handles.append((client, client.open_file("tagged:stream")))
        for offset in range(write_count):
            client, file_id = handles[offset % 2]
            assert client.write_data(file_id, offset, b"x") == Status.SUCCESS
        for client, file_id in handles:
            response = client.execute_request(Command.READ, encode_read(file_id, 100))
            assert response.body[16:] == b"x" * write_count


def test_data_is_coherent_on_nfs(start_guests, start_guest_cluster, connect):
    server, *guests = start_guests(3)
    start_nfs_server(server)
    for guest in guests:
        mount_nfs(guest, server, options=["lookupcache=none"])
    cluster = start_guest_cluster(guests)
    assert_coherence(cluster, connect)
    assert_alternating_writes_to_a_stream_are_kept(cluster)


def test_data_is_coherent_on_cephfs(start_guests, start_guest_cluster, ceph, connect):
    guests = start_guests(2)
    for guest in guests:
        mount_cephfs(guest, ceph)
    assert_coherence(start_guest_cluster(guests), connect)


def test_random_requests_match_a_model_on_nfs(start_guests, start_guest_cluster, connect):
    @contextlib.contextmanager
    def refuse_writes(path):
        server.run(f"chattr +i /srv/export/data/{path}")
        yield
        server.run(f"chattr -i /srv/export/data/{path}")

    server, *guests = start_guests(3)
    start_nfs_server(server)
    for guest in guests:
        mount_nfs(guest, server, options=["lookupcache=none"])
    run_sweep(start_guest_cluster(guests), connect, 400, refuse_writes)


def test_random_requests_match_a_model_on_cephfs(start_guests, start_guest_cluster, ceph, connect):
    guests = start_guests(2)
    for guest in guests:
        mount_cephfs(guest, ceph)
    cluster = start_guest_cluster(guests)
    cluster.run_cli("quota", "set", "data", REFUSED_OFFSET // 2)
    run_sweep(cluster, connect, 400)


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
