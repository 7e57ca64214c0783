"""The intents that a crash of release 0.3.0 has left are completed after the upgrade.

Never regenerate the sample. Two nodes of release 0.3.0 served the share `plans` with the files of
`create_files`, on storage that renames by link and unlink. They were killed while

- `deleted` was delete-pending and open,
- the deletion of `kept` had been cancelled, and
- the rename of `draft` to `final` had made its link.

release_0.3.0_crash.tar.xz has their cluster directory, node 0's state directory, and the share's
volume ID.
"""

import os
import shutil

from local_cluster import wait_until
from name_helpers import read_file
from sample_cluster import SAMPLE_DIRECTORY, SampleCluster
from slow_storage import SlowStorage
from volume_mounts import mount_tmpfs


def create_files(exit_stack, directory):
    """Returns the share's storage. Its files get the inode numbers that the sample has."""
    share = mount_tmpfs(exit_stack, directory / "backing") / "plans"
    share.mkdir()
    for name in ("deleted", "kept", "draft"):
        (share / name).write_text(name)
    return exit_stack.enter_context(SlowStorage(share.parent, directory / "volumes/volume"))


def test_intents_of_release_0_3_0_are_completed_once(fuse_support, tmp_path, exit_stack,
                                                     run_new_cluster, connect):
    sample = tmp_path / "sample"
    shutil.unpack_archive(SAMPLE_DIRECTORY / "release_0.3.0_crash.tar.xz", sample)
    assert len(list(sample.glob("cluster/intents/*"))) == 2
    share = create_files(exit_stack, tmp_path).backing_directory / "plans"
    os.setxattr(share, (sample / "volume_id").read_text(), b"1")
    (share / "final").hardlink_to(share / "draft")
    (share.parent / "archive").hardlink_to(share / "deleted")
    for lease in sample.glob("cluster/incarnations/*.host"):  # This can be another host.
        lease.with_suffix(".dead").touch()

    cluster = run_new_cluster(SampleCluster, tmp_path / "volumes")
    cluster.restart_from_sample(sample)
    with cluster.connect() as session:
        wait_until(lambda: session.listdir("plans") == ["final", "kept"], 10)
        assert read_file(session, "final", "plans") == b"draft"
    wait_until(lambda: [path.name for path in cluster.directory.glob("storage/cluster/intent*")]
               == ["intent-logs"], 10)

    cluster.stop()
    (share / "deleted").hardlink_to(share.parent / "archive")
    (share / "draft").hardlink_to(share / "final")
    cluster.start()
    assert read_file(connect(cluster), "deleted", "plans") == b"deleted"
    assert connect(cluster).listdir("plans") == ["deleted", "draft", "final", "kept"]
