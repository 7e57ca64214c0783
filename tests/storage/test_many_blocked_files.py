"""What blocked files still delay."""

from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from local_cluster import wait_until

MAX_FILE_CALL_COUNT = 5


@pytest.fixture
def blocked_node(start_slow_cluster, connect, exit_stack):
    """A session of a node with five blocked files, a handle of another file, and an executor."""
    try:
        cluster, storage = start_slow_cluster(1)
        names = [f"blocked-{index}" for index in range(MAX_FILE_CALL_COUNT)]
        for name in [*names, "other"]:
            (cluster.share_directory / name).write_bytes(b"x")
        session = connect(cluster)
        *handles, other_handle = (session.open("data", name) for name in [*names, "other"])
        executor = exit_stack.enter_context(ThreadPoolExecutor(len(handles) + 1))
        rule = exit_stack.enter_context(storage.add_rule("read", path="data/blocked-*", block=True))
        for handle in handles:
            executor.submit(handle.read, 0, 1)
        wait_until(lambda: rule.get_fault_count() == MAX_FILE_CALL_COUNT)
    except AssertionError as error:
        raise RuntimeError("the set-up failed") from error
    return session, other_handle, executor


def test_five_blocked_files_on_the_mount_of_the_lease_delay_no_commit(blocked_node):
    session, _, executor = blocked_node
    executor.submit(session.commit, "settings", put={b"key": b"value"}).result(20)


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="the other threads of the FUSE server are reserved for the node's lease")
def test_five_blocked_files_on_the_mount_of_the_lease_delay_no_other(blocked_node):
    _, other_handle, executor = blocked_node
    completed_reads, _ = wait([executor.submit(other_handle.read, 0, 1)], timeout=3)
    assert completed_reads
