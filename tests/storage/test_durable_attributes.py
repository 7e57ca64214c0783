"""A close confirms its handle's changes of times and attributes, with at most one sync."""

import errno

import pytest

from name_helpers import get_status, write_file

SYNCS = ("fsync", "fsyncdir")
CHANGES = [{"is_read_only": True}, {"modification_time": 10**18}]


@pytest.fixture
def share(start_slow_cluster, connect):
    """A session, and the SlowStorage of its share `data`, which has `file` and `directory`."""
    cluster, storage = start_slow_cluster(1)
    session = connect(cluster)
    write_file(session, "file", b"saved")
    session.mkdir("data", "directory")
    return session, storage


@pytest.mark.parametrize("path, access", [("file", "m"), ("file", "rm"), ("directory", "m")])
def test_close_syncs_a_change_of_attributes(share, path, access):
    session, storage = share
    for change in CHANGES:
        with storage.add_rule(*SYNCS, path=f"data/{path}") as rule:
            with session.open("data", path, access, "rwd") as handle:
                handle.set_info(**change)
            assert len(rule.get_calls()) == 1


@pytest.mark.parametrize("is_flushed", [False, True])
def test_sync_of_the_data_includes_the_attributes(share, is_flushed):
    session, storage = share
    with storage.add_rule(*SYNCS, path="data/file") as rule:
        with session.open("data", "file", "wm") as handle:
            handle.write(0, b"new")
            handle.set_info(modification_time=10**18)
            if is_flushed:
                handle.flush()
        assert len(rule.get_calls()) == 1


def test_close_without_a_change_syncs_nothing(share):
    session, storage = share
    with storage.add_rule(*SYNCS, path="data/file") as rule:
        session.open("data", "file", "rwm").close()
        assert not rule.get_calls()


def test_close_reports_a_failed_sync_of_attributes(share):
    session, storage = share
    handle = session.open("data", "file", "m", "rwd")
    handle.set_info(is_read_only=True)
    with storage.add_rule("fsync", path="data/file", error=errno.EIO):
        assert get_status(handle.close) == "UNEXPECTED_IO_ERROR"


def test_close_succeeds_after_the_deletion_of_its_file(share):
    session, _ = share
    handle = session.open("data", "file", "m", "rwd")
    handle.set_info(modification_time=10**18)
    session.delete("data", "file")
    assert get_status(handle.close) == "SUCCESS"


def test_move_syncs_a_change_of_attributes(start_slow_cluster, connect):
    cluster, storage = start_slow_cluster(2)
    session = connect(cluster, 0)
    write_file(session, "file", b"saved")
    with storage.add_rule("fsync", path="data/file") as rule:
        with session.open("data", "file", "m", "rwd") as handle:
            handle.set_info(is_read_only=True)
            cluster.run_cli("node", "drain", 0)
            assert len(rule.get_calls()) == 1
