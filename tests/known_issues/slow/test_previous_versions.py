"""Snapshots that are mislabelled or not listed."""

import shutil
import time

from expected_failure import expect_failure, known_issue
from smb.raw_client import Status
from smb.test_previous_versions import list_versions, open_version, read_data

pytestmark = known_issue


def test_label_keeps_its_snapshot_after_another_expires(start_cluster, connect_smb):
    """The snapshots' directories have one time, as those of an unchanged root have."""
    cluster = start_cluster(2, arguments=["--set", "smb.snapshot_directory=.snapshots"])
    directory = cluster.share_directory / ".snapshots"
    time.sleep(1.1 - time.time() % 1)
    for name in ("a", "b", "c"):
        (directory / name).mkdir(parents=True)
        (directory / name / "plan").write_text(name)
    (cluster.share_directory / "plan").touch()
    client = connect_smb(cluster, 0)
    [_, label, _] = list_versions(client, client.open_file("plan"))
    assert read_data(client, open_version(client, "plan", label)[1]) == b"b"
    shutil.rmtree(directory / "a")
    client = connect_smb(cluster, 1)
    status, file_id = open_version(client, "plan", label)
    with expect_failure():
        assert status != Status.SUCCESS or read_data(client, file_id) == b"b"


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
