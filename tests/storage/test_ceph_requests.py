"""The requests that listings and scans make to CephFS's metadata server."""

import time

FILE_COUNT = 400
# A node also looks for the next entry of the cluster log, 4 times per second.
MAX_BACKGROUND_LOOKUP_RATE = 10


def create_files(directory, count):
    directory.mkdir()
    names = [f"{index:05}" for index in range(count)]
    for name in names:
        (directory / name).touch()
    return names


def test_listing_looks_up_no_entry_by_itself(start_ceph_cluster, ceph, connect, tmp_path):
    cluster = start_ceph_cluster(1)
    session = connect(cluster)
    # The end of this mount's session releases its capabilities.
    ceph.mount_client("creator", tmp_path)
    try:
        names = create_files(tmp_path / cluster.share_directory.parent.name / "data/parts",
                             FILE_COUNT)
    finally:
        ceph.unmount_client("creator")
    start_time = time.monotonic()
    counts = ceph.count_requests()
    assert session.listdir("data", "parts") == names
    lookup_count = (ceph.count_requests() - counts)["lookup"]
    assert lookup_count < 20 + MAX_BACKGROUND_LOOKUP_RATE * (time.monotonic() - start_time)


def test_scan_finds_every_name_of_a_fragmented_directory(start_ceph_cluster, ceph, connect):
    cluster = start_ceph_cluster(2)
    directory = cluster.share_directory / "parts"
    names = create_files(directory, FILE_COUNT)
    sessions = [connect(cluster, node_id) for node_id in range(2)]
    assert sessions[1].listdir("data", "parts") == names
    ceph.run_ceph("tell", "mds.cephfs:0", "dirfrag", "split",
                  f"/{directory.relative_to(directory.parents[2])}", "0/0", "3")
    # The second scan of each mount is from its cache, unless a name has changed.
    for session in sessions:
        for is_changed in (True, False):
            if is_changed:
                (directory / names.pop(0)).unlink()
            cluster.run_cli("share", "refresh", "data")
            assert session.listdir("data", "parts") == names
