"""A directory quota of CephFS, through ceph-fuse."""

import json
import os

import godwit
import pytest

from local_cluster import wait_until
from quota_checks import MIB, PASSWORD, add_writer, fill_share, get_space
from quota_sweep import SEEDS, QuotaSweep


@pytest.mark.parametrize("share_mode", ["", "rw"], ids=["buffered", "direct"])
def test_writes_stop_at_the_quota_of_the_share(start_ceph_cluster, connect, share_mode):
    cluster = start_ceph_cluster(1)
    cluster.share_directory.chmod(0o777)
    os.setxattr(cluster.share_directory, "ceph.quota.max_bytes", b"%d" % (4 * MIB))
    add_writer(cluster, "limited", 20001)
    assert get_space(cluster, "limited") == (4 * MIB, 4 * MIB)
    assert 0 < fill_share(cluster, connect, "limited", share_mode) <= 4 * MIB
    wait_until(lambda: get_space(cluster, "limited")[1] <= MIB)


def test_refused_write_keeps_what_another_node_has_appended(start_ceph_cluster, connect):
    cluster = start_ceph_cluster(2)
    os.setxattr(cluster.share_directory, "ceph.quota.max_bytes", b"%d" % MIB)
    first, second = (connect(cluster, node_id).open("data", "database", "rw", "rw", "open_if")
                     for node_id in range(2))
    first.write(0, b"header")
    saved_data = os.urandom(MIB // 2)
    second.write(0, saved_data)
    second.flush()
    with pytest.raises(godwit.Error, match="DISK_FULL"):
        first.write(2 * MIB, b"record")
    assert second.read(0, MIB) == saved_data


def test_list_shows_the_quota_of_a_renamed_directory(start_ceph_cluster, connect):
    cluster = start_ceph_cluster(1)
    session = connect(cluster)
    session.mkdir("data", "bridge")
    cluster.run_cli("quota", "set", "data/bridge", "100M")
    session.rename("data", "bridge", "tunnel")
    assert "data/tunnel" in cluster.run_cli("quota", "list").stdout


def test_directory_of_a_quota_is_renamed_at_the_file_limit(start_ceph_cluster, connect):
    cluster = start_ceph_cluster(1)
    session = connect(cluster)
    session.mkdir("data", "bridge")
    cluster.run_cli("quota", "set", "data/bridge", "100M")
    os.setxattr(cluster.share_directory, "ceph.quota.max_files", b"1")

    def is_creation_refused():
        try:
            session.mkdir("data", os.urandom(4).hex())
        except godwit.Error as error:
            return error.status == godwit.Status.DISK_FULL
        return False

    wait_until(is_creation_refused)
    session.rename("data", "bridge", "tunnel")
    assert os.getxattr(cluster.share_directory / "tunnel", "ceph.quota.max_bytes") == b"104857600"


@pytest.mark.parametrize("seed", SEEDS)
def test_quotas_match_a_model(start_ceph_cluster, connect, seed):
    cluster = start_ceph_cluster(2)
    sessions = [connect(cluster, node_id, timeout=60) for node_id in range(2)]
    QuotaSweep(cluster, sessions, cluster.directory / "storage/data", is_cephfs=True).run(seed)


def test_tree_is_restored_from_the_bin_of_its_quota(start_ceph_cluster, connect):
    cluster = start_ceph_cluster(1)
    session = connect(cluster)
    for path in ("bridge", "bridge/drawings"):
        session.mkdir("data", path)
    session.open("data", "bridge/drawings/deck", "w", disposition="create").close()
    cluster.run_cli("quota", "set", "data/bridge", "100M")
    cluster.run_cli("share", "set", "data", "--recycle-days", 1)
    for path in ("bridge/drawings/deck", "bridge/drawings"):
        session.delete("data", path)
    [copy] = cluster.share_directory.glob("bridge/#recycle/*/*/drawings")
    session.rename("data", str(copy.relative_to(cluster.share_directory)), "bridge/drawings")
    assert session.listdir("data", "bridge/drawings") == ["deck"]


def test_quota_of_a_home_directory_holds_after_its_node_has_died(start_ceph_cluster, connect):
    cluster = start_ceph_cluster(2)
    cluster.run_cli("share", "remove", "data")
    cluster.run_cli("share", "add", "data", cluster.directory / "storage/data",
                    "--home-directories")
    add_writer(cluster, "limited", 20001)
    assert connect(cluster, user="limited", password=PASSWORD).listdir("data") == []
    cluster.run_cli("--node", 1, "quota", "set", "data/LIMITED", "4MiB")
    cluster.kill_node(1)
    wait_until(lambda: cluster.get_active_node_ids() == {0})
    assert get_space(cluster, "limited") == (4 * MIB, 4 * MIB)
    assert 0 < fill_share(cluster, connect, "limited") <= 4 * MIB

    def list_quotas():
        return json.loads(cluster.run_cli("quota", "list", "--json").stdout)

    wait_until(lambda: list_quotas()[0]["used_bytes"] >= 3 * MIB)
    assert [(quota["share"], quota["path"], quota["limit_bytes"]) for quota in list_quotas()] == [
        ("data", "limited", 4 * MIB)]
    cluster.run_cli("quota", "set", "data/limited", "none")
    assert list_quotas() == []


def test_deleted_quota_leaves_its_files_in_the_outer_bin(start_ceph_cluster, connect):
    cluster = start_ceph_cluster(1)
    session = connect(cluster)
    for path in ("bridge", "bridge/drawings"):
        session.mkdir("data", path)
    with session.open("data", "bridge/drawings/deck", "w", disposition="create") as file:
        file.write(0, b"saved")
    cluster.run_cli("quota", "set", "data/bridge", "100M")
    cluster.run_cli("share", "set", "data", "--recycle-days", 1)
    for path in ("bridge/drawings/deck", "bridge/drawings", "bridge"):
        session.delete("data", path)
    assert not (cluster.share_directory / "bridge").exists()
    [kept_path] = cluster.share_directory.glob("#recycle/*/*/bridge/drawings/deck")
    assert kept_path.read_bytes() == b"saved"
