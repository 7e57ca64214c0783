"""What blocked files still delay."""

from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack

import pytest

from local_cluster import wait_until

MAX_FILE_CALL_COUNT = 5


@pytest.fixture
def blocked_node(start_slow_cluster, connect, exit_stack):
    """A session of a node with five blocked files, a handle of another file, an executor, and a
    function that ends the blocking."""
    cluster, storage = start_slow_cluster(1)
    names = [f"blocked-{index}" for index in range(MAX_FILE_CALL_COUNT)]
    for name in [*names, "other"]:
        (cluster.share_directory / name).write_bytes(b"x")
    session = connect(cluster)
    *handles, other_handle = (session.open("data", name) for name in [*names, "other"])
    executor = exit_stack.enter_context(ThreadPoolExecutor(len(handles) + 1))
    rules = exit_stack.enter_context(ExitStack())
    rule = rules.enter_context(storage.add_rule("read", path="data/blocked-*", block=True))
    for handle in handles:
        executor.submit(handle.read, 0, 1)
    wait_until(lambda: rule.get_fault_count() == MAX_FILE_CALL_COUNT)
    return session, other_handle, executor, rules.close


def test_five_blocked_files_on_the_mount_of_the_lease_delay_no_commit(blocked_node):
    session, _, executor, _ = blocked_node
    executor.submit(session.commit, "settings", put={b"key": b"value"}).result(20)


def test_five_blocked_files_on_the_mount_of_the_lease_cost_only_time(blocked_node):
    session, other_handle, executor, unblock_files = blocked_node
    read = executor.submit(other_handle.read, 0, 1)
    assert wait([read], timeout=4).not_done, "a thread that the lease needs was used"
    assert session.administer("cluster_status").nodes[0].state == "active"
    unblock_files()
    assert read.result(10) == b"x"
