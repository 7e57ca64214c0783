"""Snapshots that are not listed."""

from expected_failure import expect_failure, known_issue
from smb.test_previous_versions import list_versions

pytestmark = known_issue


def test_snapshot_of_a_cephfs_subdirectory_is_listed(start_ceph_cluster, connect_smb):
    cluster = start_ceph_cluster(1)
    directory = cluster.share_directory / "plans"
    directory.mkdir()
    (directory / "plan").write_text("old")
    (directory / ".snap/review").mkdir()
    client = connect_smb(cluster)
    labels = list_versions(client, client.open_file("plans/plan", "r"))
    with expect_failure():
        assert len(labels) == 1
