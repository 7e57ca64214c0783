"""File data on a real CephFS, through ceph-fuse."""

import contextlib
import os
import signal
import struct
import time
from concurrent.futures import ThreadPoolExecutor

import godwit
import pytest

from ceph_storage import CephCluster, CephStorage
from coherence_checks import assert_coherence
from coherence_sweep import REFUSED_OFFSET, run_sweep
from local_cluster import wait_until
from smb.raw_client import Control, RawClient, Status
from smb.samba_programs import get_credentials, get_smb_address

UNIT_OPTIONS = ["--client_oc=false"]  # What `godwitd --remount` adds.


@pytest.mark.parametrize("mount_options", [[], UNIT_OPTIONS], ids=["defaults", "unit"])
def test_data_is_coherent_between_hosts(start_ceph_cluster, connect, mount_options):
    cluster = start_ceph_cluster(mount_options=mount_options)
    assert_coherence(cluster, connect)
    assert cluster.run_cli("doctor", check=False).stdout.count("ok    storage") == 1
    assert not [name for name in os.listdir(cluster.share_directory) if name.startswith(".")]


@pytest.mark.parametrize("mount_options", [[], UNIT_OPTIONS], ids=["defaults", "unit"])
def test_random_requests_match_a_model(start_ceph_cluster, connect, mount_options):
    cluster = start_ceph_cluster(2, mount_options=mount_options)
    cluster.run_cli("quota", "set", "data", REFUSED_OFFSET // 2)
    run_sweep(cluster, connect, 200)


def test_a_stat_sees_another_hosts_truncation(start_ceph_cluster, connect):
    cluster = start_ceph_cluster()
    writer, observer, other = (connect(cluster, node_id) for node_id in range(3))
    file = writer.open("data", "file", "rw", share_mode="rw", disposition="create")

    def truncate_and_stat():
        for size in range(1, 200):
            file.write(100_000, b"x")
            time.sleep(0.01)
            file.truncate(size)
            assert observer.stat("data", "file").size == size

    with file, ThreadPoolExecutor(1) as executor:
        truncations = executor.submit(truncate_and_stat)
        while not truncations.done():
            for session in (observer, other):
                session.open("data", "file", share_mode="rw").close()
                session.stat("data", "file")
        truncations.result()


def test_host_failure_keeps_the_size_after_its_end_was_zeroed(start_ceph_cluster, connect):
    cluster = start_ceph_cluster(2)
    reader = connect(cluster, 1, timeout=100)
    with contextlib.closing(RawClient(get_smb_address(cluster, 0))) as client:
        assert client.log_on(*get_credentials(cluster)) == client.connect_tree() == Status.SUCCESS
        file_id = client.open_file("database")
        assert client.write_data(file_id, 0, b"r" * 8192) == Status.SUCCESS
        hole = struct.pack("<QQ", 4096, 8192)
        assert client.control_file(file_id, Control.SET_ZERO_DATA, hole)[0] == Status.SUCCESS
        os.kill(cluster.ceph.get_client_pid(cluster.clients[0]), signal.SIGKILL)
        cluster.kill_node(0)
    with reader.open("data", "database", share_mode="rw") as file:
        assert file.read(0, 10000) == b"r" * 4096 + bytes(4096)


def is_successful(function, *arguments):
    try:
        function(*arguments)
    except godwit.Error:
        return False
    return True


@pytest.mark.parametrize("share_mode", ["", "rw"], ids=["buffered", "direct"])
def test_a_full_pool_loses_no_data_that_was_confirmed(
        fuse_support, tmp_path_factory, exit_stack, run_new_cluster, connect, share_mode):
    ceph = exit_stack.enter_context(CephStorage(tmp_path_factory.mktemp("ceph")))
    for command in ("osd pool create share 8", "fs add_data_pool cephfs share",
                    "osd pool set-quota share max_bytes 1048576"):
        ceph.run_ceph(*command.split())
    cluster = run_new_cluster(CephCluster, ceph, 1)
    os.setxattr(cluster.share_directory, "ceph.dir.layout.pool", b"share")
    file = connect(cluster, timeout=60).open(
        "data", "file", access="w", share_mode=share_mode, disposition="create")
    block, block_count = b"x" * 65536, 0
    # Ceph notices the full pool after some seconds.
    while is_successful(file.write, block_count * len(block), block):
        block_count += 1
        time.sleep(0.05)
    ceph.run_ceph(*"osd pool set-quota share max_bytes 0".split())
    other_file = connect(cluster).open("data", "other", access="w", disposition="create")
    wait_until(lambda: is_successful(other_file.write, 0, block))

    is_successful(file.write, block_count * len(block), block)
    if any([is_successful(file.flush), is_successful(file.close)]):
        mount_point = tmp_path_factory.mktemp("reader")
        ceph.mount_client("reader", mount_point)
        (path,) = mount_point.glob("*/data/file")
        assert path.read_bytes().count(b"x") >= block_count * len(block)


def test_a_program_that_reads_through_a_nodes_mount_sees_its_writes(start_ceph_cluster, connect):
    cluster = start_ceph_cluster(1, mount_options=UNIT_OPTIONS)
    session, path = connect(cluster), cluster.share_directory / "file"
    with session.open("data", "file", "w", "", "create") as file:
        file.write(0, b"old")
    path.read_bytes()
    with session.open("data", "file", "rw", "rw") as file:
        file.write(0, b"new")
    assert path.read_bytes() == b"new"
