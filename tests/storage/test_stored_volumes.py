"""The shares that earlier releases stored get verified file system IDs.

Never regenerate a sample. Two nodes of release 0.2.0 wrote release_0.2.0.tar.xz, which has their
cluster directory, node 0's state directory, a backup, and the volume IDs of these shares:

| Share          | Path below SAMPLE_ROOT     | ID   |                                        |
| hr, public     | first/hr, second/public    | 3, 3 | Two volumes with one ID                |
| archive, plans | third/archive, third/plans | 1, 7 | One volume with two IDs                |
| left, right    | left, right                | 2, 2 | Two mounts, joined by --file-system-id |
"""

import json
import os
import shutil
from pathlib import Path

import pytest

from local_cluster import wait_until
from sample_cluster import SAMPLE_DIRECTORY, SAMPLE_ROOT, SampleCluster
from slow_storage import SlowStorage
from volume_mounts import get_file_system_ids, get_outcome, get_storage_problems, mount_tmpfs


@pytest.fixture(params=["upgraded", "restored"])
def sample_cluster(request, fuse_support, tmp_path, exit_stack, run_new_cluster):
    sample, volumes = tmp_path / "sample", tmp_path / "volumes"
    shutil.unpack_archive(SAMPLE_DIRECTORY / "release_0.2.0.tar.xz", sample)
    for name in ["first", "second", "third"]:
        mount_tmpfs(exit_stack, volumes / name)
    for name in ["left", "right"]:
        exit_stack.enter_context(SlowStorage(tmp_path / "backing", volumes / name))
    for path, (key,) in json.loads((sample / "attributes.json").read_text()).items():
        directory = volumes / Path(path).relative_to(SAMPLE_ROOT)
        directory.mkdir(exist_ok=True)
        (directory / "file").touch()
        os.setxattr(directory, key, b"1")
    (volumes / "third/plans/link").hardlink_to(volumes / "third/archive/file")

    cluster = run_new_cluster(SampleCluster, volumes)
    if request.param == "restored":
        cluster.run_cli("db", "restore", sample / "backup", "--with-identities")
        cluster.use_sample_password()
        return cluster
    cluster.restart_from_sample(sample)
    return cluster


def test_ids_of_release_0_2_0_are_kept_corrected_or_refused(sample_cluster, connect):
    def get_second_outcome(share, other_share, other_path="file"):
        with first.open(share, "file", "r", share_mode=""):
            return get_outcome(lambda: second.open(other_share, other_path, "r").close())

    first, second = connect(sample_cluster, 0), connect(sample_cluster, 1)
    assert get_second_outcome("left", "right") == "SHARING_VIOLATION"
    assert get_second_outcome("archive", "plans", "link") == "SHARING_VIOLATION"
    for share in ["hr", "public"]:
        assert get_outcome(first.listdir, share) == "BAD_NETWORK_NAME"
    wait_until(lambda: "different file systems" in sample_cluster.get_node_status(0).get(
        "storage_error", ""))
    problems = get_storage_problems(sample_cluster)
    assert len(problems) == 4
    assert all("--adopt-directory" in problem["description"] for problem in problems)

    sample_cluster.run_cli("share", "set", "public", "--adopt-directory")
    assert get_second_outcome("hr", "public") == "SUCCESS"
    assert get_storage_problems(sample_cluster) == []
    ids = get_file_system_ids(sample_cluster)
    assert (ids["hr"], ids["left"], ids["right"]) == (3, 2, 2)
    assert ids["archive"] == ids["plans"] and len(set(ids.values())) == 4


def test_a_restored_share_of_release_0_1_0_gets_a_volume_id(
        fuse_support, tmp_path, exit_stack, run_new_cluster):
    shutil.unpack_archive(SAMPLE_DIRECTORY / "format_version_1.tar.xz", tmp_path / "sample")
    directory = mount_tmpfs(exit_stack, tmp_path / "volumes/storage") / "data"
    directory.mkdir()
    cluster = run_new_cluster(SampleCluster, tmp_path / "volumes")
    cluster.run_cli("db", "restore", tmp_path / "sample/backup", "--with-identities")
    cluster.use_sample_password()
    with cluster.connect() as session:
        volume_id = wait_until(lambda: session.administer("share_list").shares[0].volume_id, 10)
    assert f"user.godwit.volume.{volume_id:016x}" in os.listxattr(directory)


def test_open_file_keeps_its_share_mode_if_a_restore_has_an_unused_id(sample_cluster, connect,
                                                                      tmp_path):
    """`plans` has got the ID of `archive`, so the one in the backup has never been registered."""
    first, second = connect(sample_cluster, 0), connect(sample_cluster, 1)
    second.listdir("archive")
    with first.open("plans", "link", "r", share_mode=""):
        (tmp_path / "volumes/third/archive").rename(tmp_path / "volumes/third/moved")
        sample_cluster.run_cli("db", "restore", tmp_path / "sample/backup", "--with-identities")
        outcome = get_outcome(lambda: second.open("plans", "link", "r").close())
    assert outcome == "SHARING_VIOLATION"
