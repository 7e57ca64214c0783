"""Changes that a power loss of the storage can undo."""

from expected_failure import expect_failure, known_issue
from name_helpers import write_file

pytestmark = known_issue


def test_close_syncs_a_change_of_attributes(start_slow_cluster, connect):
    cluster, storage = start_slow_cluster(1)
    session = connect(cluster)
    write_file(session, "file", b"saved")
    with storage.add_rule("fsync", path="data/file") as rule:
        with session.open("data", "file", "m", "rwd") as handle:
            handle.set_info(is_read_only=True)
        calls = rule.get_calls()
    with expect_failure():
        assert calls
