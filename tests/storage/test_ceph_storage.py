"""The test CephFS, and a cluster on it."""

import json


def test_each_node_uses_its_own_client(start_ceph_cluster, ceph, connect):
    cluster = start_ceph_cluster(2)
    with connect(cluster, 0).open("data", "file", access="w", disposition="create") as file:
        file.write(0, b"data")
    with connect(cluster, 1).open("data", "file") as file:
        assert file.read(0, 4) == b"data"

    ceph.evict_client(cluster.clients[1])
    sessions = json.loads(ceph.run_ceph("tell", "mds.cephfs:0", "client", "ls"))
    clients = {session["client_metadata"]["entity_id"] for session in sessions}
    assert clients & set(cluster.clients) == {cluster.clients[0]}
    assert (cluster.share_directory / "file").read_bytes() == b"data"


def test_a_dead_node_is_fenced_and_returns_with_a_new_client(start_ceph_cluster, connect):
    cluster = start_ceph_cluster()
    connect(cluster, 2).open("data", "file", access="rw", share_mode="rw",
                             disposition="create").lock(0, 1)
    file = connect(cluster, 0).open("data", "file", access="rw", share_mode="rw")
    cluster.kill_node(2)
    file.lock_async(0, 1).result(timeout=60)
    cluster.remount_client(2)
    cluster.start_node(2)
    assert connect(cluster, 2).stat("data", "file").size == 0
