"""One file has one lock table, through whichever mount a share reaches it."""

import errno

from expected_failure import expect_failure, known_issue
from slow_storage import SlowStorage
from test_file_system_ids import add_share, get_outcome, open_exclusively

pytestmark = known_issue


def test_nested_mount_of_another_capacity_has_the_same_locks(
        mount_slow_storage, start_cluster, connect, exit_stack):
    """A failing `statfs` makes the capacities differ, as a quota does on CephFS or NFS."""
    outer = mount_slow_storage()
    for index in range(2100):  # More entries than `share add` searches.
        (outer.backing_directory / str(index)).touch()
    cluster = start_cluster(2)
    add_share(cluster, "all", outer.mount_point)
    inner = exit_stack.enter_context(
        SlowStorage(outer.backing_directory / "teams/cad", outer.mount_point / "engineering"))
    (inner.mount_point / "file").touch()
    session = connect(cluster, 1)
    with outer.add_rule("statfs", error=errno.EIO):
        session.listdir("all", "engineering")
    with open_exclusively(connect(cluster, 0), "all", "teams/cad/file"):
        outcome = get_outcome(open_exclusively, session, "all", "engineering/file")
    with expect_failure():
        assert outcome == "SHARING_VIOLATION"
