"""Names that CephFS reserves."""

from name_helpers import get_status


def test_clients_cannot_reach_snapshot_directory(start_ceph_cluster, connect):
    session = connect(start_ceph_cluster(1))
    session.mkdir("data", "project")
    for directory in ("", "project/"):
        for path in (f"{directory}.snap", f"{directory}.snap/mine"):
            assert get_status(session.mkdir, "data", path) == "OBJECT_NAME_INVALID"
    assert session.listdir("data") == ["project"]
