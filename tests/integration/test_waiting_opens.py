"""Native requests that wait for the storage, or for an SMB client which does not answer."""

import concurrent.futures
import signal
import threading
import time

import pytest

import godwit
from smb.leasing_client import LeasingClient
from smb.raw_client import Status
from smb.samba_programs import get_credentials, get_smb_address


@pytest.fixture
def holder(fresh_cluster):
    """An SMB client of node 1. Its `handle` has a lease on the file "leased"."""
    client = LeasingClient(get_smb_address(fresh_cluster, 1))
    assert client.log_on(*get_credentials(fresh_cluster)) == Status.SUCCESS
    assert client.connect_tree() == Status.SUCCESS
    client.handle = client.open_leased("leased")
    assert client.handle.caching == "RHW"
    return client


def test_interrupted_open_does_not_truncate_later(fresh_cluster, connect, holder):
    session = connect(fresh_cluster, 0)
    thread_id = threading.get_ident()

    def interrupt_at_break():
        notification = holder.receive_break()
        signal.pthread_kill(thread_id, signal.SIGUSR1)
        return notification

    previous_handler = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    with concurrent.futures.ThreadPoolExecutor() as pool, pytest.raises(KeyboardInterrupt):
        notification = pool.submit(interrupt_at_break)
        session.open("data", "leased", "w", "rwd", "overwrite")
    signal.signal(signal.SIGUSR1, previous_handler)
    assert holder.write_data(holder.handle.file_id, 0, b"saved") == Status.SUCCESS
    holder.acknowledge_break(notification.result())
    time.sleep(1)  # An open that still waited would complete meanwhile.
    assert session.stat("data", "leased").size == 5


@pytest.fixture
def pool(exit_stack):
    executor = concurrent.futures.ThreadPoolExecutor(32)
    exit_stack.callback(executor.shutdown, wait=False)
    return executor


def open_handles(session, path, count):
    return [session.open("data", path, "rw", "rw", "open_if") for _ in range(count)]


def test_stop_moves_all_sessions(fresh_cluster, connect, holder, pool):
    """The waiting session has more handles than one round moves."""
    sessions = [connect(fresh_cluster, 0) for _ in range(20)]
    handles = [open_handles(session, "file", 100)[0] for session in sessions]
    waiting_session = connect(fresh_cluster, 0)
    handles.append(open_handles(waiting_session, "assembly", 1100)[0])
    for index, handle in enumerate(handles):
        handle.lock(index, 1)
    waiting_open = pool.submit(waiting_session.open, "data", "leased", "r", "rwd")
    notification = holder.receive_break()
    fresh_cluster.terminate_node(0)
    for index, handle in enumerate(handles):
        handle.unlock(index, 1)
    holder.acknowledge_break(notification)
    assert isinstance(waiting_open.result(), godwit.Handle)


def test_blocked_session_stalls_no_other_in_drain(start_slow_cluster, connect, pool):
    cluster, storage = start_slow_cluster()
    sessions = [connect(cluster, 0) for _ in range(24)]
    for session in sessions:
        open_handles(session, "file", 600)
    blocked_handles = [
        open_handles(connect(cluster, 0), f"blocked{index}", 1)[0] for index in range(2)]

    def measure_latency_until_moved(session):
        max_latency = 0
        while session.node_id == 0:
            start_time = time.monotonic()
            session.echo()
            max_latency = max(max_latency, time.monotonic() - start_time)
            time.sleep(0.05)
        return max_latency

    with storage.add_rule("write", path="data/blocked*", block=True) as rule:
        for handle in blocked_handles:
            pool.submit(handle.write, 0, b"data")
        rule.wait_until_blocked(len(blocked_handles))
        drain = pool.submit(cluster.run_cli, "--node", 2, "--timeout", 100, "node", "drain", 0)
        assert max(pool.map(measure_latency_until_moved, sessions, timeout=90)) < 3.5
    drain.result()


@pytest.mark.parametrize("operation",
                         ["rename", "replace", "link", "delete", "handle_rename", "set_acl"])
def test_stop_moves_session_with_waiting_name_change(fresh_cluster, connect, holder, pool,
                                                     operation):
    session = connect(fresh_cluster, 0)
    handle = session.open("data", "source", "rwd", "rwd", "create")
    handle.lock(0, 1)
    change = pool.submit({
        "rename": lambda: session.rename("data", "leased", "renamed"),
        "replace": lambda: session.rename("data", "source", "leased", replace=True),
        "link": lambda: session.link("data", "source", "leased", replace=True),
        "delete": lambda: session.delete("data", "leased"),
        "handle_rename": lambda: handle.rename("leased", replace=True),
        "set_acl": lambda: session.set_acl("data", "leased", [], inherit=True),
    }[operation])
    holder.receive_break()
    fresh_cluster.terminate_node(0)
    handle.unlock(0, 1)
    holder.close_file(holder.handle.file_id)
    change.result()
    expected_names = {"rename": ["renamed", "source"], "link": ["leased", "source"],
                      "delete": ["source"], "set_acl": ["leased", "source"]}
    assert sorted(session.listdir("data")) == expected_names.get(operation, ["leased"])


@pytest.mark.parametrize("operation", ["open", "delete"])
def test_drain_repeats_a_request_that_a_cached_handle_would_refuse(
        fresh_cluster, connect, holder, pool, operation):
    session = connect(fresh_cluster, 0)
    handle = holder.open_leased("cached", "RH", share="r")
    request = pool.submit({"open": lambda: session.open("data", "cached", "rw", "rwd"),
                           "delete": lambda: session.delete("data", "cached")}[operation])
    holder.receive_break()
    fresh_cluster.run_cli("--node", 2, "node", "drain", 0)
    holder.close_file(handle.file_id)
    request.result()


def test_command_repeats_a_request_that_has_waited_beyond_its_timeout(fresh_cluster, holder, pool):
    command = pool.submit(fresh_cluster.run_cli, "--node", 0, "--timeout", 5, "rm", "data/leased")
    holder.receive_break()
    time.sleep(5)
    fresh_cluster.run_cli("--node", 2, "node", "drain", 0)
    holder.close_file(holder.handle.file_id)
    command.result()


def test_busy_session_stays_quiesced_while_another_moves(start_slow_cluster, connect, pool):
    """Otherwise it could start one slow request after another, until a stop's timeout."""
    cluster, storage = start_slow_cluster()
    sessions = [connect(cluster, 0) for _ in range(2)]
    rules = []
    for index, session in enumerate(sessions):
        handle = session.open("data", f"file{index}", "w", "", "create")
        rules.append(storage.add_rule("write", path=f"data/file{index}", block=True))
        pool.submit(handle.write, 0, b"data")
        rules[-1].wait_until_blocked()
    drain = pool.submit(cluster.run_cli, "--node", 2, "--timeout", 100, "node", "drain", 0)
    while True:  # The rounds last 0.5, 1, 2, 4 and 8 s. This waits for the last of them.
        start_time = time.monotonic()
        request = pool.submit(sessions[1].stat, "data", "")
        if not concurrent.futures.wait([request], timeout=6).done:
            break
        time.sleep(0.05)
    rules[0].disable()
    request.result()
    assert time.monotonic() - start_time > 7.5
    rules[1].disable()
    drain.result()


def test_command_repeats_a_request_after_each_move(fresh_cluster, holder, pool):
    command = pool.submit(fresh_cluster.run_cli, "--node", 0, "--timeout", 5, "rm", "data/leased")
    holder.receive_break()
    fresh_cluster.run_cli("--node", 2, "node", "drain", 0)
    time.sleep(5)
    fresh_cluster.run_cli("--node", 2, "node", "enable", 0)
    holder.close_file(holder.handle.file_id)
    command.result()
