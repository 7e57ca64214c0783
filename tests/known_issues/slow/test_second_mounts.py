"""One file has one lock table, through whichever mount a share reaches it."""

import errno

from expected_failure import expect_failure, known_issue
from slow_storage import SlowStorage
from test_file_system_ids import add_share, get_outcome, open_exclusively

pytestmark = known_issue


def test_deep_mount_of_another_capacity_has_the_same_locks(
        mount_slow_storage, start_cluster, connect, exit_stack, tmp_path):
    """A failing `statfs` makes the capacities differ, as a quota does on CephFS or NFS."""
    outer = mount_slow_storage()
    for index in range(2100):  # More entries than `share add` searches.
        (outer.backing_directory / str(index)).touch()
    inner = exit_stack.enter_context(
        SlowStorage(outer.backing_directory / "teams/cad", tmp_path / "engineering"))
    (inner.mount_point / "file").touch()
    cluster = start_cluster(2)
    add_share(cluster, "all", outer.mount_point)
    with outer.add_rule("statfs", error=errno.EIO):
        add_share(cluster, "cad", inner.mount_point, check=False)
    with open_exclusively(connect(cluster, 0), "all", "teams/cad/file"):
        outcome = get_outcome(open_exclusively, connect(cluster, 1), "cad")
    with expect_failure():
        assert outcome in ("SHARING_VIOLATION", "BAD_NETWORK_NAME")
