"""Requests that wait for something with which they do not conflict."""

import time

from expected_failure import expect_failure, known_issue
from local_cluster import LOCK_RELEASE_TIMEOUT, wait_until
from test_many_blocked_files import blocked_node  # noqa: F401
from test_replaced_masters import start_sole_survivor

pytestmark = known_issue


def test_five_blocked_files_delay_no_other_file(blocked_node):  # noqa: F811
    _, other_handle, executor, _ = blocked_node
    read = executor.submit(other_handle.read, 0, 1)
    with expect_failure():
        wait_until(read.done, 10, "the read")


def test_sole_survivor_grants_unrelated_locks(start_cluster, connect, exit_stack):
    cluster, _, handles = start_sole_survivor(start_cluster, connect, exit_stack)
    requests = [handle.lock_async(100, 1) for handle in handles]
    time.sleep(LOCK_RELEASE_TIMEOUT)
    waiting_count = sum(not request.done() for request in requests)
    for node_id in (2, 3):
        cluster.run_cli("--node", 1, "node", "confirm-dead", node_id)
    with expect_failure():
        assert waiting_count == 0
