import signal
import subprocess
import sys
import time

import pytest

from local_cluster import BUILD_DIRECTORY
from semantics.actor import EXCLUSIVE, SHARED, SUCCESS, get_status, run_concurrently

pytestmark = pytest.mark.usefixtures("open_handles")

NOT_GRANTED = "LOCK_NOT_GRANTED"


@pytest.fixture
def outsider(cluster, connect, a, c):
    """The actor `c` in a session other than that of `a`, whose locks would let it pass a waiter."""
    if c.session is a.session:
        c.session = connect(cluster, a.session.node_id)
        assert [c.close(), c.open("rw/rwd")] == [SUCCESS] * 2
    return c


def test_waiter_is_granted_after_the_unlock_and_does_not_block_its_connection(a, b):
    assert a.lock(EXCLUSIVE) == SUCCESS
    b.queue_lock(EXCLUSIVE)
    assert b.lock(EXCLUSIVE, 20, 10) == SUCCESS
    assert b.is_waiting()
    assert a.unlock() == SUCCESS
    assert b.finish_lock() == SUCCESS
    assert a.lock(SHARED) == NOT_GRANTED


@pytest.mark.parametrize(
    "end_wait, expected",
    [
        pytest.param(lambda actor: actor.pending_lock.cancel(), "CANCELLED", id="cancel"),
        pytest.param(lambda actor: actor.handle.close(), "RANGE_NOT_LOCKED", id="close"),
    ],
)
def test_ended_waiter_is_not_granted(a, b, c, end_wait, expected):
    assert a.lock(EXCLUSIVE) == SUCCESS
    b.queue_lock(EXCLUSIVE)
    end_wait(b)
    assert b.finish_lock() == expected
    assert a.unlock() == SUCCESS
    assert c.lock(EXCLUSIVE) == SUCCESS


@pytest.mark.parametrize(
    "close_handles",
    [
        pytest.param(lambda session: session.close(), id="logoff"),
        pytest.param(lambda session: session.disconnect_tree("data"), id="tree_disconnect"),
    ],
)
def test_waiter_is_removed_before_a_holder_that_closes_with_it(
    cluster, connect, a, b, c, close_handles
):
    a.session = b.session = connect(cluster, a.session.node_id)
    assert [a.open("rw/rwd"), b.open("rw/rwd"), a.lock(EXCLUSIVE)] == [SUCCESS] * 3
    b.queue_lock(EXCLUSIVE)
    close_handles(a.session)
    assert b.finish_lock() == "RANGE_NOT_LOCKED"
    assert c.lock(EXCLUSIVE) == SUCCESS


def test_close_releases_locks_and_grants_waiters(a, b):
    assert a.lock(EXCLUSIVE) == SUCCESS
    b.queue_lock(EXCLUSIVE)
    assert a.close() == SUCCESS
    assert b.finish_lock() == SUCCESS


HOLDER_PROGRAM = """
import sys, godwit
handle = godwit.connect(sys.argv[1], node=0).open("data", sys.argv[2], "rw", "rw")
handle.lock(0, 10)
handle.lock_async(20, 10).wait_until_queued()
print("ready", flush=True)
sys.stdin.read()
"""


def test_client_crash_releases_its_locks_waiters_and_share_mode(cluster, a, b, outsider):
    assert a.lock(SHARED, 20, 10) == SUCCESS
    command = [sys.executable, "-c", HOLDER_PROGRAM, cluster.config_path, a.get_path("file")]
    with subprocess.Popen(
        command, cwd=BUILD_DIRECTORY / "python", stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as holder:
        assert holder.stdout.readline() == b"ready\n"
        assert a.open("d/rwd") == "SHARING_VIOLATION"
        b.queue_lock(EXCLUSIVE, 0, 10)
        outsider.queue_lock(SHARED, 20, 10)
        holder.send_signal(signal.SIGKILL)
    assert [b.finish_lock(), outsider.finish_lock(), a.open("d/rwd")] == [SUCCESS] * 3


def test_compatible_request_does_not_overtake_a_conflicting_waiter(a, b, outsider):
    assert a.lock(SHARED) == SUCCESS
    b.queue_lock(EXCLUSIVE)
    assert outsider.lock(SHARED) == NOT_GRANTED
    assert outsider.lock(EXCLUSIVE, 20, 10) == SUCCESS
    outsider.queue_lock(SHARED)
    assert [a.unlock(), b.finish_lock()] == [SUCCESS] * 2
    assert outsider.is_waiting()
    assert [b.unlock(), outsider.finish_lock()] == [SUCCESS] * 2


def test_holder_overtakes_a_waiter_that_it_blocks(a, b):
    assert a.lock(SHARED) == SUCCESS
    b.queue_lock(EXCLUSIVE)
    assert [a.lock(SHARED), a.unlock()] == [SUCCESS] * 2
    assert b.is_waiting()
    assert [a.unlock(), b.finish_lock()] == [SUCCESS] * 2


def test_second_handle_of_the_holders_session_passes_a_waiter_but_cannot_starve_it(a, b, c):
    c.session = a.session
    assert [c.close(), c.open("rw/rwd"), a.lock(SHARED)] == [SUCCESS] * 3
    b.queue_lock(EXCLUSIVE)
    assert [c.lock(SHARED), a.unlock()] == [SUCCESS] * 2
    assert a.lock(SHARED, timeout=30) == NOT_GRANTED
    assert [c.unlock(), b.finish_lock()] == [SUCCESS] * 2


def test_waiters_are_granted_in_request_order_and_shared_ones_together(actors):
    holder, *waiters = actors
    assert holder.lock(EXCLUSIVE) == SUCCESS
    for waiter, mode in zip(waiters, [EXCLUSIVE, SHARED, SHARED, EXCLUSIVE], strict=True):
        waiter.queue_lock(mode)
    for releaser, expected_grant_count in zip(actors, [1, 3, 3, 4]):
        assert releaser.unlock() == SUCCESS
        assert all(waiter.finish_lock() == SUCCESS for waiter in waiters[:expected_grant_count])
        assert all(waiter.is_waiting() for waiter in waiters[expected_grant_count:])


def test_timeout_refuses_the_waiter_and_unblocks_later_ones(a, b, outsider):
    assert a.lock(SHARED) == SUCCESS
    start_time = time.monotonic()
    b.queue_lock(EXCLUSIVE, timeout=0.5)
    assert outsider.lock(SHARED, timeout=30) == SUCCESS
    assert time.monotonic() - start_time >= 0.5
    assert b.finish_lock() == NOT_GRANTED


def test_cancel_that_races_with_the_grant_holds_the_lock_only_on_success(a, b):
    for _ in range(50):
        assert a.lock(EXCLUSIVE) == SUCCESS
        b.queue_lock(EXCLUSIVE)
        operations = [lambda: a.handle.unlock(0, 10), b.pending_lock.cancel]
        assert run_concurrently(get_status, operations) == [SUCCESS] * 2
        outcome = (b.finish_lock(), a.probe_lock(EXCLUSIVE), b.unlock())
        assert outcome in [
            (SUCCESS, NOT_GRANTED, SUCCESS),
            ("CANCELLED", SUCCESS, "RANGE_NOT_LOCKED"),
        ]


def test_timeout_that_races_with_the_grant_holds_the_lock_only_on_success(a, b):
    for step in range(50):
        assert a.lock(EXCLUSIVE) == SUCCESS
        b.pending_lock = b.handle.lock_async(0, 10, timeout=0.005)
        time.sleep(0.003 + step * 0.0001)
        assert a.unlock() == SUCCESS
        outcome = (b.finish_lock(), a.probe_lock(EXCLUSIVE), b.unlock())
        assert outcome in [
            (SUCCESS, NOT_GRANTED, SUCCESS),
            (NOT_GRANTED, SUCCESS, "RANGE_NOT_LOCKED"),
        ]
