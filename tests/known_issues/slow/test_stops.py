"""A stop beside a node whose fence fails."""

from concurrent.futures import ThreadPoolExecutor

from expected_failure import expect_failure, known_issue
from test_unrelated_locks import (FILE_COUNT, confirm_death, has_unknown_outcome,  # noqa: F401
                                  prepare_close_beside_reader, stop_node_1, unfenceable_cluster,
                                  wait_for_eviction)

pytestmark = known_issue


def test_started_close_survives_a_stop(unfenceable_cluster, connect, exit_stack):  # noqa: F811
    """The closes begin before node 2 is suspected."""
    silent, session = connect(unfenceable_cluster, 2), connect(unfenceable_cluster, 1)
    closes = [prepare_close_beside_reader(session, silent, f"deleted{index}")
              for index in range(FILE_COUNT)]
    executor = exit_stack.enter_context(ThreadPoolExecutor(FILE_COUNT))
    unfenceable_cluster.pause_node(2)
    exit_stack.callback(unfenceable_cluster.resume_node, 2)
    outcomes = [executor.submit(close) for close in closes]
    wait_for_eviction(connect(unfenceable_cluster, 0), 2)
    stop_node_1(unfenceable_cluster)
    confirm_death(unfenceable_cluster)
    with expect_failure():
        assert not any(map(has_unknown_outcome, outcomes))
