"""Restarts, failbacks and renames that must not wait for the fence of an unrelated node."""

import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from administration.helpers import make_set_arguments, open_file, read_log
from local_cluster import wait_until
from smb.drain_helpers import run_set_up

FILE_COUNT = 24  # Each node is the master of some.


@pytest.fixture
def unfenceable_cluster(start_cluster):
    """Four nodes. Node 2 can be paused for any time without being declared dead."""
    return start_cluster(4, arguments=make_set_arguments(
        "testing.kill_timer=false", "cluster.fencing=command", 'cluster.fence_agent=["/bin/false"]',
        "2:testing.host_id=other"))


def silence_node(cluster, exit_stack):
    cluster.pause_node(2)
    exit_stack.callback(cluster.resume_node, 2)
    wait_until(lambda: cluster.get_node_status(2)["state"] == "fencing")


def confirm_death(cluster):
    cluster.kill_paused_node(2)
    cluster.run_cli("--node", 0, "node", "confirm-dead", 2)


@pytest.fixture
def waiting_session(unfenceable_cluster, connect, exit_stack):
    """A session of the drained node 1, whose lock requests wait for node 2 without a position."""
    session, silent = connect(unfenceable_cluster, 1), connect(unfenceable_cluster, 2)
    handles = [open_file(session, f"file{index}") for index in range(FILE_COUNT)]
    for index in range(FILE_COUNT):
        open_file(silent, f"file{index}").lock(0, 1)
    unfenceable_cluster.run_cli("--node", 0, "node", "drain", 1)
    silence_node(unfenceable_cluster, exit_stack)
    waiters = [handle.lock_async(0, 1) for handle in handles]
    session.echo()
    yield session
    confirm_death(unfenceable_cluster)
    for waiter in waiters:
        waiter.result(20)
    wait_until(lambda: session.node_id == 1, 10, "the failback")


def test_failback_does_not_keep_delaying_a_session_whose_lock_request_waits(
        unfenceable_cluster, waiting_session):
    unfenceable_cluster.run_cli("--node", 0, "--timeout", 1, "node", "enable", 1, check=False)
    deadline = time.monotonic() + 10  # The fourth round would take 4 s.
    while (start_time := time.monotonic()) < deadline:
        waiting_session.stat("data", "")
        assert time.monotonic() - start_time < 3.5


def test_enable_does_not_wait_for_a_session_that_waits_for_the_fence(
        unfenceable_cluster, waiting_session):
    unfenceable_cluster.run_cli("--node", 0, "node", "enable", 1, timeout=30)
    assert waiting_session.node_id != 1


def test_client_of_a_dead_node_is_answered_by_nodes_that_joined_beside_the_silent_one(
        unfenceable_cluster, connect, exit_stack):
    cluster = unfenceable_cluster
    session = connect(cluster, 1, timeout=15)
    session.mkdir("data", "directory")
    silence_node(cluster, exit_stack)
    for node_id, observer_id in ((0, 3), (3, 0)):
        cluster.run_cli("--node", observer_id, "node", "restart", node_id, timeout=60)
    cluster.kill_node(1)
    assert session.stat("data", "directory").is_directory


def test_directory_rename_that_waits_for_a_closed_handle_delays_no_open(
        unfenceable_cluster, connect, exit_stack):
    cluster = unfenceable_cluster
    session, silent, other = (connect(cluster, node_id) for node_id in (1, 2, 3))
    executor = exit_stack.enter_context(ThreadPoolExecutor(2 * FILE_COUNT))
    directories = [f"directory{index}" for index in range(FILE_COUNT)]
    handles = {}
    for directory in directories:
        session.mkdir("data", directory)
        open_file(session, f"{directory}/other").close()
        handles[directory] = [open_file(session, f"{directory}/file", "rd", "rwd") for _ in "ab"]
        open_file(silent, f"{directory}/file", "r", "rwd")
        handles[directory][0].set_info(is_delete_pending=True)
    silence_node(cluster, exit_stack)

    def rename_after_undeletion(directory):
        deleter, undeleter = handles[directory]
        deleter.close()
        undeleter.set_info(is_delete_pending=False)
        undeleter.close()
        session.rename("data", directory, f"renamed-{directory}")

    renames = [executor.submit(rename_after_undeletion, directory) for directory in directories]
    try:
        assert wait(renames, timeout=5).not_done
        opens = [executor.submit(lambda path=f"{directory}/other": open_file(other, path).close())
                 for directory in directories]
        assert not wait(opens, timeout=10).not_done
    finally:
        confirm_death(cluster)
    assert not wait(renames, timeout=20).not_done


def test_stop_does_not_wait_for_an_ended_sessions_deletions_beside_the_fence(
        unfenceable_cluster, connect, exit_stack):
    cluster = unfenceable_cluster
    observer, session, silent = (connect(cluster, node_id) for node_id in range(3))
    executor = exit_stack.enter_context(ThreadPoolExecutor())
    for index in range(FILE_COUNT):
        open_file(silent, f"file{index}", "r", "rwd")
        session.open("data", f"file{index}", "d", "rwd", delete_on_close=True)
    silence_node(cluster, exit_stack)
    executor.submit(session.close)
    wait_until(lambda: not any(
        each.node_id == 1 for each in observer.administer("inspect", subject="SESSIONS").sessions))
    cluster.terminate_node(1)
    assert "session_count=1 is_fence_late=true" in read_log(cluster, 1)
    confirm_death(cluster)
    wait_until(lambda: not list(cluster.share_directory.glob("file*")))


def test_clearing_an_absent_deletion_does_not_wait_for_the_fence(
        unfenceable_cluster, connect, exit_stack):
    cluster = unfenceable_cluster
    session, silent = connect(cluster, 1), connect(cluster, 2)
    executor = exit_stack.enter_context(ThreadPoolExecutor(FILE_COUNT))
    handles = [open_file(session, f"file{index}", "rd", "rwd") for index in range(FILE_COUNT)]
    for index in range(FILE_COUNT):
        open_file(silent, f"file{index}", "r", "rwd")
    silence_node(cluster, exit_stack)
    outcomes = [executor.submit(handle.set_info, is_delete_pending=False) for handle in handles]
    waiting_count = len(wait(outcomes, timeout=8).not_done)
    confirm_death(cluster)
    assert [outcome.exception(timeout=20) for outcome in outcomes] == [None] * FILE_COUNT
    assert waiting_count == 0


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="no member knows which sessions have moved to the silent node")
def test_client_is_answered_after_all_other_nodes_have_crashed_beside_the_silent_one(
        unfenceable_cluster, connect, exit_stack):
    cluster = unfenceable_cluster
    session = connect(cluster, 1, timeout=30)
    executor = exit_stack.enter_context(ThreadPoolExecutor())
    with run_set_up():
        silence_node(cluster, exit_stack)
        cluster.kill_node(0, 1, 3)
        for node_id in (0, 1, 3):
            cluster.start_node(node_id)
    stat = executor.submit(session.stat, "data", "")
    is_answered = not wait([stat], timeout=8).not_done
    with run_set_up():
        confirm_death(cluster)
    assert is_answered
