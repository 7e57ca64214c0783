"""Locks that a silent node, a takeover or a large queue must not affect."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait

import godwit
import pytest

from administration.helpers import make_set_arguments, open_file
from local_cluster import wait_until

FILE_COUNT = 24  # Each node is the master of some.


@pytest.fixture
def unfenceable_cluster(start_cluster):
    """Three nodes. Node 2 can be paused for any time without being declared dead."""
    return start_cluster(arguments=make_set_arguments(
        "testing.kill_timer=false", "cluster.fencing=command", 'cluster.fence_agent=["/bin/false"]',
        "2:testing.host_id=other"))


@pytest.fixture
def files(unfenceable_cluster, connect):
    """For each file, the handles of nodes 0, 1 and 2."""
    sessions = [connect(unfenceable_cluster, node_id) for node_id in range(3)]
    return [[open_file(session, f"file{index}") for session in sessions]
            for index in range(FILE_COUNT)]


@pytest.fixture
def executor(unfenceable_cluster, files, exit_stack):
    return exit_stack.enter_context(ThreadPoolExecutor(FILE_COUNT))


@pytest.fixture
def silence_node(unfenceable_cluster, executor, exit_stack):
    """A function that pauses node 2 until the end of the test, and returns after its eviction."""

    def silence():
        unfenceable_cluster.pause_node(2)
        exit_stack.callback(unfenceable_cluster.resume_node, 2)
        with unfenceable_cluster.connect(0) as session:
            try:
                wait_until(lambda: session.administer("cluster_status").nodes[2].state == "fencing")
            except AssertionError as error:  # An expected failure must not accept this one.
                raise RuntimeError("node 2 was not evicted") from error

    return silence


def count_unfinished_calls(executor, calls):
    return len(wait([executor.submit(*call) for call in calls], timeout=10).not_done)


def test_unlock_passes_its_handles_request_for_a_silent_nodes_range(files, executor, silence_node):
    for _, holder, silent in files:
        silent.lock(0, 1)
        holder.lock(1000, 1)
    waiters = [waiter.lock_async(1000, 1) for waiter, _, _ in files]
    assert all(waiter.wait_until_queued(10) for waiter in waiters)
    silence_node()
    attempts = [holder.lock_async(0, 1, timeout=0) for _, holder, _ in files]
    assert count_unfinished_calls(executor, [(file[1].unlock, 1000, 1) for file in files]) == 0
    for waiter in waiters:
        waiter.result(10)
    for attempt in attempts:
        if attempt.done():
            with pytest.raises(godwit.LockNotGranted):
                attempt.result()


def test_lock_that_was_released_10_s_before_the_silence_delays_nothing(
        files, executor, silence_node):
    for _, _, silent in files:
        silent.lock(0, 1)
        silent.unlock(0, 1)
    deadline = time.monotonic() + 12
    while time.monotonic() < deadline:  # The use of another range must not preserve that one.
        for _, _, silent in files[::2]:
            silent.lock(1000, 1)
            silent.unlock(1000, 1)
        time.sleep(1)
    silence_node()
    assert count_unfinished_calls(executor, [(file[1].lock, 0, 1) for file in files]) == 0
    for other, _, _ in files:
        with pytest.raises(godwit.LockNotGranted):
            other.lock(0, 1)


def test_append_does_not_wait_for_a_silent_nodes_lock_beyond_it(
        unfenceable_cluster, connect, files, executor, silence_node):
    session = connect(unfenceable_cluster, 1)
    appenders = [open_file(session, f"file{index}", "a") for index in range(FILE_COUNT)]
    for _, _, silent in files:
        silent.lock(0x7FFFFF00, 1)
    silence_node()
    assert count_unfinished_calls(executor, [(file.write, 0, b"data") for file in appenders]) == 0
    assert {reader.read(0, 10) for reader, _, _ in files} == {b"data"}


def test_waiter_times_out_while_the_holders_node_is_silent(
        unfenceable_cluster, connect, files, silence_node):
    observer = connect(unfenceable_cluster, 1)
    (blocker, _, older_waiter), *files = files
    blocker.lock(0, 1)
    assert older_waiter.lock_async(0, 1).wait_until_queued(10)
    waiters = []
    for index, (_, _, holder) in enumerate(files, 1):
        holder.lock(0, 1)
        file = {"share": "data", "path": f"file{index}"}
        if observer.administer("inspect", subject="RECORD", file=file).record.location_master != 2:
            waiters.append(open_file(observer, file["path"]).lock_async(0, 1, timeout=3))
    assert waiters and all(waiter.wait_until_queued(10) for waiter in waiters)
    silence_node()
    wait_until(lambda: all(waiter.done() for waiter in waiters), 10, "the timeouts")
    for waiter in waiters:
        with pytest.raises(godwit.LockNotGranted):
            waiter.result()


def test_refusal_by_a_live_holder_does_not_wait_for_a_silent_node(files, silence_node):
    for holder, _, silent in files:
        silent.lock(0, 1)
        silent.unlock(0, 1)
        holder.lock(0, 1)
    silence_node()
    attempts = [other.lock_async(0, 1, timeout=0) for _, other, _ in files]
    wait_until(lambda: all(attempt.done() for attempt in attempts), 10, "the refusals")
    for attempt in attempts:
        with pytest.raises(godwit.LockNotGranted):
            attempt.result()


def test_session_moves_although_its_open_waits_for_a_silent_node(
        unfenceable_cluster, connect, files, executor, silence_node):
    open_file(connect(unfenceable_cluster, 2), "held", share_mode="")
    session = connect(unfenceable_cluster, 1, timeout=5)
    handle = open_file(session, "file0")
    handle.lock(0, 1)
    pid = unfenceable_cluster.get_node_status(1)["pid"]
    silence_node()
    if wait([executor.submit(open_file, session, "held")], timeout=1).done:
        raise RuntimeError("the open did not wait for the silent node")
    os.kill(pid, signal.SIGTERM)
    wait_until(lambda: not os.path.exists(f"/proc/{pid}"), 8, "the move and the exit")
    handle.unlock(0, 1)


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="a write that waits for a silent node keeps its session from moving")
def test_session_moves_although_its_write_waits_for_a_silent_node(
        unfenceable_cluster, files, executor, silence_node):
    for _, _, silent in files:
        silent.lock(0, 1)
    pid = unfenceable_cluster.get_node_status(1)["pid"]
    silence_node()
    writes = [executor.submit(writer.write, 0, b"x") for _, writer, _ in files]
    if not wait(writes, timeout=1).not_done:
        raise RuntimeError("no write waited for the silent node")
    os.kill(pid, signal.SIGTERM)
    wait_until(lambda: not os.path.exists(f"/proc/{pid}"), 8, "the move and the exit")


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="the library repeats a request that the cluster cannot decide")
def test_request_times_out_while_it_waits_for_a_bound(files, silence_node):
    for _, _, silent in files:
        silent.lock(0, 1)
    silence_node()
    waiters = [other.lock_async(0, 1, timeout=0.1) for _, other, _ in files]
    wait_until(lambda: all(waiter.done() for waiter in waiters), 3, "the timeouts")
    for waiter in waiters:
        with pytest.raises(godwit.LockNotGranted):
            waiter.result()


@pytest.mark.parametrize("is_queued", [False, True])
def test_cancel_ends_a_request_that_waits_for_a_bound(
        unfenceable_cluster, connect, files, silence_node, is_queued):
    for _, _, silent in files:
        silent.lock(0, 1)
    if not is_queued:
        silence_node()
    waiters = [other.lock_async(0, 2) for _, other, _ in files]
    if is_queued:
        assert all(waiter.wait_until_queued(10) for waiter in waiters)
        silence_node()
    successors = [other.lock_async(1, 1) for other, _, _ in files]
    for waiter in waiters:
        waiter.cancel()
    wait_until(lambda: all(waiter.done() for waiter in waiters), 5, "the cancellations")
    for waiter in waiters:
        with pytest.raises(godwit.Cancelled):
            waiter.result()
    for successor in successors:
        successor.result(10)


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="the library repeats a request that the cluster cannot decide")
def test_queued_waiter_times_out_after_its_master_has_become_silent(files, silence_node):
    for _, _, silent in files:
        silent.lock(0, 1)
    waiters = [other.lock_async(0, 1, timeout=3) for _, other, _ in files]
    assert all(waiter.wait_until_queued(10) for waiter in waiters)
    silence_node()
    wait_until(lambda: all(waiter.done() for waiter in waiters), 10, "the timeouts")
    for waiter in waiters:
        with pytest.raises(godwit.LockNotGranted):
            waiter.result()


def test_handed_off_lock_keeps_its_order_among_waiters_in_a_takeover(start_cluster, connect):
    cluster = start_cluster(4)
    sessions = [connect(cluster, node_id) for node_id in (0, 1, 2, 0)]
    files = []
    for index in range(40):
        holder, first, second, earlier = (open_file(item, f"file{index}") for item in sessions)
        holder.lock(0, 10)
        requests = []
        for handle, offset, length in ((first, 0, 10), (second, 0, 10), (earlier, 9, 10)):
            requests.append(handle.lock_async(offset, length))
            assert requests[-1].wait_until_queued(10)
        for handle, request in zip((holder, first), requests):
            handle.unlock(0, 10)
            request.result(10)
        files.append(second)
    cluster.kill_node(3)
    wait_until(lambda: cluster.get_node_status(3)["state"] == "down")
    for second in files:
        with pytest.raises(godwit.LockNotGranted):
            second.lock(15, 1)


def test_locks_that_pass_many_waiters_do_not_block_their_node(start_cluster, connect):
    cluster = start_cluster()
    bystanders = [open_file(connect(cluster, node_id), f"other{node_id}") for node_id in range(3)]
    holder = open_file(connect(cluster, 0), "file")
    for handle in (*bystanders, holder):
        handle.lock(0, 1)
    waiters = []
    for _ in range(100):
        handle = open_file(connect(cluster, 1), "file")
        waiters += [handle.lock_async(0, 1 << 20) for _ in range(500)]
        assert waiters[-1].wait_until_queued(30)
    for request in [holder.lock_async(100 + index, 1, timeout=0) for index in range(2000)]:
        request.result(120)
    for bystander in bystanders:
        bystander.unlock(0, 1)


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="a session's end waits for its open that waits for a silent node")
def test_logoff_releases_locks_although_an_open_waits_for_a_silent_node(
        unfenceable_cluster, connect, executor, silence_node):
    open_file(connect(unfenceable_cluster, 2), "held", share_mode="")
    session, observer = connect(unfenceable_cluster, 1), connect(unfenceable_cluster, 0)
    handle, other = open_file(session, "unrelated"), open_file(observer, "unrelated")
    handle.lock(0, 1)
    silence_node()
    wait([executor.submit(open_file, session, "held")], timeout=1)
    executor.submit(session.close)
    wait_until(other.lock_async(0, 1).done, 3, "the grant")


@pytest.mark.xfail(raises=AssertionError,  # It depends on which nodes are the files' masters.
                   reason="the waiters that a takeover holds keep the scope of a cancelled one")
def test_cancelled_waiter_does_not_block_a_free_range(files, silence_node):
    for _, _, silent in files:
        silent.lock(0, 1)
    waiters = [other.lock_async(0, 2) for _, other, _ in files]
    for waiter in waiters:
        waiter.wait_until_queued(10)
    successors = [other.lock_async(1, 1) for other, _, _ in files]
    for successor in successors:
        successor.wait_until_queued(10)
    silence_node()
    for waiter in waiters:
        waiter.cancel()
    wait_until(lambda: all(successor.done() for successor in successors), 3, "the grants")


def test_acl_change_delays_no_creation_beside_a_silent_node(
        unfenceable_cluster, connect, executor, silence_node):
    sessions = [connect(unfenceable_cluster, node_id) for node_id in range(3)]
    paths = [f"directory{index}" for index in range(8)]
    for path in paths:
        sessions[0].mkdir("data", path)
        for name in ("draft", "document"):
            open_file(sessions[0], f"{path}/{name}").close()
    documents = [open_file(sessions[2], f"{path}/document", share_mode="r") for path in paths]
    for path in paths[::2]:  # The changes of these ACLs wait for node 2 themselves.
        open_file(sessions[2], f"{path}/recent")
    silence_node()
    wait([executor.submit(sessions[0].rename, "data", f"{path}/draft", f"{path}/document", True)
          for path in paths], timeout=1)
    entries = [godwit.AclEntry("Everyone", godwit.Rights.FULL)]
    wait([executor.submit(sessions[0].set_acl, "data", path, entries) for path in paths], timeout=1)
    creations = [executor.submit(open_file, sessions[1], f"{path}/new") for path in paths]
    assert len(wait(creations, timeout=3).done) == len(documents)
