"""Stops beside masters whose buckets can have moved without their knowledge."""

import itertools
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait

import godwit
import pytest

from administration.helpers import make_set_arguments, open_file
from local_cluster import wait_until
from name_helpers import get_status
from namespace_cluster import NamespaceCluster
from smb.drain_helpers import run_set_up

FILE_COUNT = 32  # Each node is the master of some.


def lock_files(session):
    handles = [open_file(session, f"file{index}") for index in range(FILE_COUNT)]
    for handle in handles:
        handle.lock(0, 1)
    return handles


def list_nodes(session):
    return session.administer("cluster_status").nodes


def test_isolated_master_grants_no_lock_that_a_stop_has_moved(
        memory_directory, connect, exit_stack):
    if not NamespaceCluster.is_supported():
        pytest.skip("a partition needs root, to create network namespaces")
    cluster = NamespaceCluster(memory_directory, "10.77.0.{}/24")
    exit_stack.callback(cluster.stop)
    exit_stack.callback(cluster.print_logs)
    cluster.start()
    # The sessions of node 2 follow its public address to node 0.
    holder, isolated, observer = connect(cluster, 2), connect(cluster, 1), connect(cluster, 0)
    handles = lock_files(holder)
    waiters = [open_file(isolated, f"file{index}").lock_async(0, 1) for index in range(FILE_COUNT)]
    assert all(waiter.wait_until_queued(10) for waiter in waiters)
    executor = exit_stack.enter_context(ThreadPoolExecutor(FILE_COUNT))
    outcomes = [executor.submit(waiter.result, 30) for waiter in waiters]
    pid = list_nodes(observer)[2].pid

    cluster.isolate_node(1)
    wait_until(lambda: list_nodes(observer)[1].state != "active", description="the suspicion")
    os.kill(pid, signal.SIGTERM)
    wait_until(lambda: holder.node_id == 0, description="the move")
    assert all(isinstance(outcome.exception(), godwit.Error) for outcome in outcomes)
    for handle in handles:
        handle.unlock(0, 1)


def start_unfenceable_cluster(start_cluster, node_count):
    """The nodes from 2 on can be paused for any time without being declared dead."""
    return start_cluster(node_count, arguments=make_set_arguments(
        "testing.kill_timer=false", "cluster.fencing=command", 'cluster.fence_agent=["/bin/false"]',
        *(f"{node_id}:testing.host_id=host-{node_id}" for node_id in range(2, node_count))))


def silence_unfenceable_nodes(session, exit_stack):
    for node in list_nodes(session)[2:]:
        os.kill(node.pid, signal.SIGSTOP)
        exit_stack.callback(os.kill, node.pid, signal.SIGCONT)
    wait_until(lambda: all(node.state == "fencing" for node in list_nodes(session)[2:]))


def expect_move_at_stop(session, handles):
    pid = list_nodes(session)[0].pid
    os.kill(pid, signal.SIGTERM)
    wait_until(lambda: not os.path.exists(f"/proc/{pid}"), 8, "the move and the exit")
    for handle in handles:
        handle.unlock(0, 1)


def test_stop_keeps_locks_beside_a_silent_majority(start_cluster, connect, exit_stack):
    cluster = start_unfenceable_cluster(start_cluster, 5)
    session = connect(cluster, 0)
    handles = lock_files(session)
    silence_unfenceable_nodes(session, exit_stack)
    expect_move_at_stop(session, handles)


def start_sole_survivor(start_cluster, connect, exit_stack):
    """Returns the cluster, and a session of node 0 with its locked handles."""
    cluster = start_unfenceable_cluster(start_cluster, 4)
    cluster.terminate_node(1)
    session = connect(cluster, 0)
    handles = lock_files(session)
    silence_unfenceable_nodes(session, exit_stack)
    executor = exit_stack.enter_context(ThreadPoolExecutor())
    executor.submit(cluster.start_node, 1)
    wait_until(lambda: list_nodes(session)[1].state == "active")
    return cluster, session, handles


def test_sole_survivor_executes_unlocks(start_cluster, connect, exit_stack):
    with run_set_up():
        cluster, _, handles = start_sole_survivor(start_cluster, connect, exit_stack)
    with ThreadPoolExecutor() as executor:
        unlocks = [executor.submit(handle.unlock, 0, 1) for handle in handles]
        time.sleep(8)
        are_complete = all(unlock.done() for unlock in unlocks)
        for node_id in (2, 3):
            cluster.run_cli("--node", 1, "node", "confirm-dead", node_id)
    assert are_complete


def test_stop_of_a_sole_survivor_keeps_locks(start_cluster, connect, exit_stack):
    cluster, session, handles = start_sole_survivor(start_cluster, connect, exit_stack)
    pid = list_nodes(session)[0].pid
    os.kill(pid, signal.SIGTERM)
    wait_until(lambda: not os.path.exists(f"/proc/{pid}"), 30, "the exit")
    for node_id in (2, 3):
        cluster.run_cli("--node", 1, "node", "confirm-dead", node_id)
    observer = connect(cluster, 1)
    statuses = {get_status(open_file(observer, f"file{index}").lock, 0, 1)
                for index in range(len(handles))}
    assert statuses == {"LOCK_NOT_GRANTED"}


def test_stop_moves_a_session_whose_mkdir_waits_for_two_silent_masters(
        start_cluster, connect, exit_stack):
    cluster = start_unfenceable_cluster(start_cluster, 4)
    session, observer = connect(cluster, 0, timeout=60), connect(cluster, 1)
    directories = [cluster.share_directory / f"directory{index}" for index in range(300)]

    def create_directories(directory, deadline):
        """Uses up the served inode numbers, because the storage reuses the rejected ones."""
        for index in itertools.count():
            session.mkdir("data", f"{directory.name}/new")
            (directory / "new").rename(directory / f"new{index}")
            if time.monotonic() > deadline:
                return

    for directory in directories:
        directory.mkdir()
    silence_unfenceable_nodes(observer, exit_stack)
    executor = exit_stack.enter_context(ThreadPoolExecutor(len(directories)))
    deadline = time.monotonic() + 8
    outcomes = [executor.submit(create_directories, path, deadline) for path in directories]
    try:
        assert wait(outcomes, timeout=10).not_done
        expect_move_at_stop(observer, [])
    finally:
        for node_id in (2, 3):
            cluster.run_cli("--node", 1, "node", "confirm-dead", node_id)
    for outcome in outcomes:
        outcome.result()
