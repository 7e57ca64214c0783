"""Locks that a silent node, a takeover or a large queue must not affect."""

import itertools
import os
import signal
import time
from concurrent.futures import Future, ThreadPoolExecutor, wait
from dataclasses import dataclass

import godwit
import pytest

from administration.helpers import make_set_arguments, open_file
from local_cluster import wait_until
from name_helpers import get_status
from smb.drain_helpers import run_set_up

FILE_COUNT = 24  # Each node is the master of some.
TWO_HOST_ARGUMENTS = make_set_arguments(  # Nodes 2 and 3 cannot be fenced.
    "testing.kill_timer=false", "cluster.fencing=command", 'cluster.fence_agent=["/bin/false"]',
    "2:testing.host_id=other", "3:testing.host_id=third")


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
def master_ids(unfenceable_cluster, connect, files):
    """For each file, its location master before any fault."""
    return list_master_ids(connect(unfenceable_cluster, 0))


@pytest.fixture
def executor(unfenceable_cluster, files, exit_stack):
    return exit_stack.enter_context(ThreadPoolExecutor(256))


@pytest.fixture
def silence_node(unfenceable_cluster, executor, exit_stack):
    """A function that pauses node 2 until the end of the test, and returns after its eviction."""

    def silence():
        unfenceable_cluster.pause_node(2)
        exit_stack.callback(unfenceable_cluster.resume_node, 2)
        with unfenceable_cluster.connect(0) as session:
            wait_for_eviction(session, 2)

    return silence


def wait_for_eviction(session, node_id):
    try:
        wait_until(lambda: session.administer("cluster_status").nodes[node_id].state == "fencing")
    except AssertionError as error:  # An expected failure must not accept this one.
        raise RuntimeError(f"node_id={node_id} was not evicted") from error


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
        with pytest.raises(godwit.LockNotGranted) as failure:
            waiter.result()
        assert failure.value.status == godwit.Status.LOCK_NOT_GRANTED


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


ACL_ENTRIES = [godwit.AclEntry("Everyone", godwit.Rights.FULL)]


def delete_on_close(session, directory, _handle):
    session.open("data", f"{directory}/shared", "d", "rwd", delete_on_close=True).close()


# Each gets a session, its directory and its handle of "shared". Node 2 locks byte 0 of that file,
# and has "held" open without sharing. The second element is the directory's content afterwards.
WAITING_REQUESTS = {
    "read": (lambda session, directory, handle: handle.read(0, 1), "held own shared"),
    "write": (lambda session, directory, handle: handle.write(0, b"x"), "held own shared"),
    "lock": (lambda session, directory, handle: handle.lock(0, 1, timeout=None), "held own shared"),
    "create": (lambda session, directory, _: session.open(
        "data", f"{directory}/removed", "w", "", "create"), "held own removed shared"),
    "link": (lambda session, directory, _: session.link(
        "data", f"{directory}/held", f"{directory}/new"), "held new own shared"),
    "rename": (lambda session, directory, _: session.rename(
        "data", f"{directory}/shared", f"{directory}/new"), "held new own"),
    "replace": (lambda session, directory, _: session.rename(
        "data", f"{directory}/own", f"{directory}/shared", True), "held shared"),
    "delete": (lambda session, directory, _: session.delete("data", f"{directory}/shared"),
               "held own"),
    "delete_on_close": (delete_on_close, "held own"),
    "file_acl": (lambda session, directory, _: session.set_acl(
        "data", f"{directory}/held", ACL_ENTRIES), "held own shared"),
    "directory_acl": (lambda session, directory, _: session.set_acl("data", directory, ACL_ENTRIES),
                      "held own shared"),
}


@dataclass
class WaitingRequest:
    kind: str
    directory: str
    session: godwit.Session
    own_handle: godwit.Handle  # It has a lock that no fault concerns.
    shared_handle: godwit.Handle
    outcome: Future | None = None


@pytest.fixture
def start_waiting_requests(unfenceable_cluster, connect, executor, silence_node):
    """A function that silences node 2, and starts each kind of request in 6 sessions of node 1."""

    def start(kinds):
        silent = connect(unfenceable_cluster, 2)
        requests = []
        for kind, index in itertools.product(kinds, range(6)):
            session, directory = connect(unfenceable_cluster, 1), f"{kind}{index}"
            session.mkdir("data", directory)
            open_file(session, f"{directory}/shared").close()
            handles = [open_file(session, f"{directory}/{name}", share_mode="rwd")
                       for name in ("own", "shared")]
            handles[0].lock(0, 1)
            requests.append(WaitingRequest(kind, directory, session, *handles))
        for request in requests:
            open_file(silent, f"{request.directory}/held", share_mode="")
            open_file(silent, f"{request.directory}/shared", share_mode="rwd").lock(0, 1)
            open_file(silent, f"{request.directory}/removed").close()
            silent.delete("data", f"{request.directory}/removed")
        silence_node()
        for request in requests:
            request.outcome = executor.submit(WAITING_REQUESTS[request.kind][0], request.session,
                                              request.directory, request.shared_handle)
        assert wait([request.outcome for request in requests], timeout=1).not_done
        return requests

    return start


def confirm_death(cluster):
    cluster.kill_paused_node(2)
    cluster.run_cli("--node", 0, "node", "confirm-dead", 2)


def stop_node_1(cluster):
    with cluster.connect(0) as session:
        pid = session.administer("cluster_status").nodes[1].pid
    os.kill(pid, signal.SIGTERM)
    # A node that cannot move a session exits after 30 s.
    wait_until(lambda: not os.path.exists(f"/proc/{pid}"), 8, "the move and the exit")


@pytest.mark.parametrize("is_stopped", [True, False], ids=["stop", "drain"])
def test_session_moves_although_its_request_waits_for_a_silent_node(
        unfenceable_cluster, start_waiting_requests, is_stopped):
    # A drain without force keeps a blocking lock request's order of arrival.
    requests = start_waiting_requests(
        [kind for kind in WAITING_REQUESTS if is_stopped or kind != "lock"])
    if is_stopped:
        stop_node_1(unfenceable_cluster)
    else:
        unfenceable_cluster.run_cli("--node", 0, "node", "drain", 1, timeout=8)
        wait_until(lambda: all(each.session.node_id == 0 for each in requests), 3, "the moves")
    confirm_death(unfenceable_cluster)
    for request in requests:
        try:
            request.outcome.result(20)
            assert request.shared_handle.read(0, 9) == (b"x" if request.kind == "write" else b"")
        except godwit.LockConflict:  # From a master that knows the silent node's lock.
            assert request.kind in ("read", "write")
        request.own_handle.unlock(0, 1)
        request.shared_handle.close()
        names = sorted(request.session.listdir("data", request.directory))
        assert names == WAITING_REQUESTS[request.kind][1].split(), request.directory


def test_session_returns_after_a_restart_beside_an_unfenced_node(
        unfenceable_cluster, connect, files, silence_node):
    session = connect(unfenceable_cluster, 1)
    handle = open_file(session, "file0")
    handle.lock(0, 1)
    silence_node()
    unfenceable_cluster.run_cli("--node", 0, "node", "restart", 1, timeout=60)
    wait_until(lambda: session.node_id == 1, 10, "the failback")
    handle.unlock(0, 1)


def test_client_of_a_dead_node_is_answered_while_another_node_is_unfenced(
        start_cluster, connect, exit_stack):
    cluster = start_cluster(5, arguments=TWO_HOST_ARGUMENTS)
    session = connect(cluster, 4, timeout=15)
    session.mkdir("data", "directory")
    pid = cluster.get_node_status(4)["pid"]
    cluster.pause_node(2)
    exit_stack.callback(cluster.resume_node, 2)
    os.kill(pid, signal.SIGKILL)  # Its death starts a recovery before the eviction of node 2.
    assert session.stat("data", "directory").is_directory


def test_move_keeps_the_order_of_requests_behind_a_waiting_append(
        unfenceable_cluster, connect, files, executor, silence_node):
    session = connect(unfenceable_cluster, 1)
    index = find_file_of_master(session, 2)
    reader, _, silent = files[index]
    handle = open_file(session, f"file{index}", "ra")
    handle.lock(1000, 1, exclusive=False)
    waiter = reader.lock_async(1000, 1)
    assert waiter.wait_until_queued(10)
    silent.lock(0, 1)
    silence_node()
    outcomes = []
    for call in ((handle.write, 0, b"a"), (handle.write, 0, b"b"), (handle.unlock, 1000, 1),
                 (handle.write, 0, b"c"), (handle.close,)):
        outcomes.append(executor.submit(*call))
        assert not wait(outcomes, timeout=0.3).done
    stop_node_1(unfenceable_cluster)
    assert not wait(outcomes, timeout=0.5).done and not waiter.done()
    confirm_death(unfenceable_cluster)
    for outcome in outcomes:
        outcome.result(20)
    assert reader.read(0, 9) == b"abc"


@pytest.mark.parametrize("is_evicted", [False, True])
def test_session_moves_although_its_undeletion_waits_for_a_silent_node(
        unfenceable_cluster, connect, executor, silence_node, exit_stack, is_evicted):
    silent, session = connect(unfenceable_cluster, 2), connect(unfenceable_cluster, 1)
    names = [f"deleted{index}" for index in range(FILE_COUNT)]
    handles = [open_file(session, name, "d", "rwd") for name in names]
    for name, handle in zip(names, handles):
        open_file(silent, name, share_mode="rwd")
        handle.set_info(is_delete_pending=True)
    if is_evicted:
        silence_node()
    else:
        unfenceable_cluster.pause_node(2)
        exit_stack.callback(unfenceable_cluster.resume_node, 2)
    outcomes = [executor.submit(handle.set_info, is_delete_pending=False) for handle in handles]
    if not is_evicted:  # They wait until the silent node's lease has ended.
        assert wait(outcomes, timeout=0.5).not_done
        wait_for_eviction(connect(unfenceable_cluster, 0), 2)
    stop_node_1(unfenceable_cluster)
    confirm_death(unfenceable_cluster)
    for outcome, handle in zip(outcomes, handles):
        outcome.result(20)
        handle.close()
    assert set(names) <= set(session.listdir("data"))


def has_unknown_outcome(outcome):
    return getattr(outcome.exception(20), "status", None) == godwit.Status.UNEXPECTED_IO_ERROR


@pytest.mark.parametrize("kind", ["rename", "replace", "delete", "delete_on_close"])
def test_session_moves_although_a_node_becomes_silent_during_its_change(
        unfenceable_cluster, connect, executor, exit_stack, kind):
    silent, session = connect(unfenceable_cluster, 2), connect(unfenceable_cluster, 1)
    locked_handle = open_file(session, "locked")
    locked_handle.lock(0, 1)
    directories = [f"directory{index}" for index in range(FILE_COUNT)]
    for directory in directories:
        session.mkdir("data", directory)
        open_file(session, f"{directory}/own").close()
        open_file(session, f"{directory}/shared").close()
        open_file(silent, f"{directory}/shared", share_mode="rwd")
    unfenceable_cluster.pause_node(2)
    exit_stack.callback(unfenceable_cluster.resume_node, 2)
    change, expected_names = WAITING_REQUESTS[kind]
    outcomes = [executor.submit(change, session, directory, None) for directory in directories]
    wait_for_eviction(connect(unfenceable_cluster, 0), 2)
    stop_node_1(unfenceable_cluster)
    locked_handle.unlock(0, 1)
    confirm_death(unfenceable_cluster)
    for directory, outcome in zip(directories, outcomes):
        if has_unknown_outcome(outcome) and "delete" in kind:
            continue  # Its close waited for a lock of the name, so the outcome is unknown.
        outcome.result()
        wait_until(lambda path=directory: sorted(["held", *session.listdir("data", path)]) ==
                   expected_names.split(), 10, directory)


def prepare_close_beside_reader(session, silent, path):
    handle = open_file(session, path, "rd", "rwd")
    open_file(silent, path, "r", "rwd")
    handle.set_info(is_delete_pending=True)
    return handle.close


def prepare_locking_close(session, silent, path):
    close = prepare_close_beside_reader(session, silent, path)
    close.__self__.lock(0, 1)
    return close


def test_deletion_does_not_wait_for_a_silent_node_that_has_created_the_file(
        unfenceable_cluster, connect, executor, silence_node):
    silent, session = connect(unfenceable_cluster, 2), connect(unfenceable_cluster, 1)
    handles = []
    for index in range(FILE_COUNT):
        open_file(silent, f"deleted{index}").close()
        handles.append(open_file(session, f"deleted{index}", "rd", "rwd"))
        handles[-1].set_info(is_delete_pending=True)
    silence_node()
    closes = [executor.submit(handle.close) for handle in handles]
    assert [close.result(10) for close in closes] == [None] * FILE_COUNT
    assert not any(unfenceable_cluster.share_directory.glob("deleted*"))


def prepare_disconnection(session, silent, path):
    open_file(silent, path, share_mode="rwd")
    session.open("data", path, "d", "rwd", delete_on_close=True)
    return lambda: session.disconnect_tree("data")


def prepare_update_of_two_fields(session, silent, path):
    handle = open_file(session, path, "rwd", "rwd")
    open_file(silent, path, "r", "rwd")
    return lambda: handle.set_info(is_read_only=False, is_delete_pending=True)


@pytest.mark.parametrize("prepare_request", [
    prepare_close_beside_reader, prepare_locking_close, prepare_disconnection,
    prepare_update_of_two_fields])
def test_stop_moves_a_request_that_has_had_an_effect(
        unfenceable_cluster, connect, executor, silence_node, tmp_path, prepare_request):
    (tmp_path / "other").mkdir()
    unfenceable_cluster.run_cli("share", "add", "other", tmp_path / "other", "--write=*")
    silent = connect(unfenceable_cluster, 2)
    sessions = [connect(unfenceable_cluster, 1) for _ in range(FILE_COUNT)]
    locked_handles = [session.open("other", "locked", "rw", "rw", "open_if")
                      for session in sessions]
    for offset, handle in enumerate(locked_handles):
        handle.lock(offset, 1)
    requests = [prepare_request(session, silent, f"deleted{index}")
                for index, session in enumerate(sessions)]
    silence_node()
    outcomes = [executor.submit(request) for request in requests]
    assert wait(outcomes, timeout=1).not_done
    stop_node_1(unfenceable_cluster)
    for offset, handle in enumerate(locked_handles):
        handle.unlock(offset, 1)
    confirm_death(unfenceable_cluster)
    assert [outcome.result(20) for outcome in outcomes] == [None] * FILE_COUNT
    if prepare_request is not prepare_update_of_two_fields:
        wait_until(lambda: not any(unfenceable_cluster.share_directory.glob("deleted*")), 10,
                   "the acknowledged deletions")


@pytest.mark.parametrize("prepare_close", [
    prepare_close_beside_reader, prepare_locking_close, prepare_update_of_two_fields])
@pytest.mark.parametrize("is_stopped", [True, False], ids=["stop", "drain"])
def test_waiting_change_survives_a_move_beside_a_silent_node(
        unfenceable_cluster, connect, executor, silence_node, is_stopped, prepare_close):
    silent, session = connect(unfenceable_cluster, 2), connect(unfenceable_cluster, 1)
    closes = [prepare_close(session, silent, f"deleted{index}")
              for index in range(FILE_COUNT)]
    silence_node()
    outcomes = [executor.submit(close) for close in closes]
    wait(outcomes, timeout=1)
    if is_stopped:
        with run_set_up():
            stop_node_1(unfenceable_cluster)
    else:
        unfenceable_cluster.run_cli("--node", 0, "--timeout", 8, "node", "drain", 1, check=False)
    has_moved = is_stopped or session.node_id == 0
    with run_set_up():
        confirm_death(unfenceable_cluster)
    assert has_moved and not any(map(has_unknown_outcome, outcomes))


def test_moved_update_repeats_no_completed_step(unfenceable_cluster, connect, executor,
                                                silence_node):
    silent, session = connect(unfenceable_cluster, 2), connect(unfenceable_cluster, 1)
    handles = [open_file(session, f"updated{index}", "rwd", "rwd") for index in range(FILE_COUNT)]
    for index in range(FILE_COUNT):
        open_file(silent, f"updated{index}", "d", "rwd")
    silence_node()
    outcomes = [executor.submit(handle.set_info, size=10, is_delete_pending=True)
                for handle in handles]
    paths = [unfenceable_cluster.share_directory / f"updated{index}" for index in range(FILE_COUNT)]
    wait(outcomes, timeout=1)
    waiting_paths = [path for path, outcome in zip(paths, outcomes)
                     if not outcome.done() and path.stat().st_size == 10]
    assert waiting_paths
    for path in waiting_paths:
        os.truncate(path, 20)
    stop_node_1(unfenceable_cluster)
    confirm_death(unfenceable_cluster)
    assert [outcome.result(20) for outcome in outcomes] == [None] * FILE_COUNT
    assert {path.stat().st_size for path in waiting_paths} == {20}


def test_new_file_does_not_wait_for_the_record_of_its_inode_number(
        unfenceable_cluster, connect, executor, silence_node):
    session, silent = connect(unfenceable_cluster, 1), connect(unfenceable_cluster, 2)
    names = [f"removed{index}" for index in range(4)]
    for name in names:
        open_file(silent, name, share_mode="").close()
    silence_node()
    for name in names:
        (unfenceable_cluster.share_directory / name).unlink()
        assert count_unfinished_calls(executor, [(open_file, session, f"new-{name}")]) == 0
        assert session.stat("data", f"new-{name}").size == 0


@pytest.fixture
def two_silent_masters(start_cluster, connect, exit_stack):
    """(four nodes of which 2 and 3 are silent, handles of node 0, their files' masters)."""
    cluster = start_cluster(4, arguments=TWO_HOST_ARGUMENTS)
    session = connect(cluster, 0)
    handles = [open_file(session, f"file{index}") for index in range(FILE_COUNT)]
    master_ids = list_master_ids(session)
    pids = [cluster.get_node_status(node_id)["pid"] for node_id in (2, 3)]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
        exit_stack.callback(os.kill, pid, signal.SIGCONT)
    wait_for_eviction(session, 3)
    return cluster, handles, master_ids


def test_session_moves_while_two_masters_are_silent(two_silent_masters, connect):
    cluster, handles, _ = two_silent_masters
    waiters = [handle.lock_async(0, 1) for handle in handles]
    observer = connect(cluster, 1)
    pid = observer.administer("cluster_status").nodes[0].pid
    os.kill(pid, signal.SIGTERM)
    wait_until(lambda: not os.path.exists(f"/proc/{pid}"), 8, "the move and the exit")
    for node_id in (2, 3):
        cluster.run_cli("--node", 1, "node", "confirm-dead", node_id)
    for index, (handle, waiter) in enumerate(zip(handles, waiters)):
        waiter.result(20)
        with pytest.raises(godwit.LockNotGranted):
            open_file(observer, f"file{index}").lock(0, 1)
        handle.unlock(0, 1)


def test_session_moves_during_its_publication_while_two_masters_are_silent(
        two_silent_masters, exit_stack):
    cluster, *_ = two_silent_masters
    # Half of all records are served, so the commands wait at different steps.
    directories = [cluster.share_directory / f"directory{index}" for index in range(80)]
    executor = exit_stack.enter_context(ThreadPoolExecutor(len(directories)))
    outcomes = []
    for directory in directories:
        directory.mkdir()
        outcomes.append(executor.submit(cluster.run_cli, "--node", 1, "--timeout", 60, "put",
                                        __file__, f"data/{directory.name}/document"))
    assert wait(outcomes, timeout=5).not_done
    try:
        stop_node_1(cluster)
    finally:
        for node_id in (2, 3):
            cluster.run_cli("--node", 0, "node", "confirm-dead", node_id)
    for directory, outcome in zip(directories, outcomes):
        outcome.result()
        assert os.listdir(directory) == ["document"]


def test_session_moves_although_its_new_files_get_only_unserved_inode_numbers(
        two_silent_masters, connect, exit_stack):
    cluster, *_ = two_silent_masters
    session = connect(cluster, 1, timeout=60)
    directories = [cluster.share_directory / f"directory{index}" for index in range(300)]
    executor = exit_stack.enter_context(ThreadPoolExecutor(len(directories)))
    deadline = time.monotonic() + 8

    def create_files(directory):
        """Uses up the served inode numbers, because the storage reuses the rejected ones."""
        for index in itertools.count():
            session.open("data", f"{directory.name}/file", "w", disposition="create").close()
            (directory / "file").rename(directory / f"file{index}")
            if time.monotonic() > deadline:
                return

    for directory in directories:
        directory.mkdir()
    outcomes = [executor.submit(create_files, directory) for directory in directories]
    try:
        assert wait(outcomes, timeout=10).not_done
        stop_node_1(cluster)
    finally:
        for node_id in (2, 3):
            cluster.run_cli("--node", 0, "node", "confirm-dead", node_id)
    for outcome in outcomes:
        outcome.result()


@pytest.mark.parametrize("master_id", [1, pytest.param(3, marks=pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a master can grant its own client's waiter"))])
def test_request_waits_for_only_the_first_of_two_failed_nodes(
        start_cluster, connect, exit_stack, master_id):
    cluster = start_cluster(4, arguments=TWO_HOST_ARGUMENTS)
    observer = connect(cluster, 0)
    for index in range(FILE_COUNT):
        open_file(observer, f"file{index}")
    index = list_master_ids(observer).index(master_id)
    holder, *waiters = (open_file(connect(cluster, node_id), f"file{index}")
                        for node_id in (2, 3, 0))
    holder.lock(0, 1)
    for waiter in waiters:
        request = waiter.lock_async(0, 1)
        if not request.wait_until_queued(10):
            raise RuntimeError("a request was not queued")
    for node_id in (2, 3):
        cluster.pause_node(node_id)
        exit_stack.callback(cluster.resume_node, node_id)
        wait_for_eviction(observer, node_id)
    confirm_death(cluster)
    wait_until(request.done, 5, "the grant")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="that node may be removing the name")
def test_deleted_name_waits_for_only_the_first_of_two_failed_nodes(
        start_cluster, connect, exit_stack):
    with run_set_up():
        cluster = start_cluster(4, arguments=TWO_HOST_ARGUMENTS)
        observer = connect(cluster, 0)
        for index in range(FILE_COUNT):
            open_file(observer, f"file{index}").close()
        path = f"file{find_file_of_master(observer, 1)}"
        executor = exit_stack.enter_context(ThreadPoolExecutor())
        open_file(connect(cluster, 2), path, "r", "rwd")
        deleter = connect(cluster, 3, timeout=20).open("data", path, "d", "rwd")
        deleter.set_info(is_delete_pending=True)
        for node_id in (2, 3):
            cluster.pause_node(node_id)
            exit_stack.callback(cluster.resume_node, node_id)
            wait_for_eviction(observer, node_id)
            if node_id == 2:
                deleter.close()
        removal = executor.submit(wait_until, lambda: get_status(
            observer.open, "data", path, "r", "rwd") == "OBJECT_NAME_NOT_FOUND")
        confirm_death(cluster)
        is_removed = bool(wait([removal], timeout=5).done)
        cluster.run_cli("--node", 0, "node", "confirm-dead", 3)
        removal.result()
    assert is_removed


def test_request_times_out_while_two_masters_are_silent(two_silent_masters, connect):
    cluster, handles, master_ids = two_silent_masters
    waiters = [handle.lock_async(offset, 1, timeout=0.1) for handle in handles
               for offset in range(6)]
    assert collect_statuses(waiters) <= {"FILE_NOT_AVAILABLE", "SUCCESS"}
    assert collect_statuses([waiter for index, waiter in enumerate(waiters)
                             if master_ids[index // 6] < 2]) == {"SUCCESS"}
    for node_id in (2, 3):
        cluster.run_cli("--node", 0, "node", "confirm-dead", node_id)
    other = connect(cluster, 1)
    for index, waiter in enumerate(waiters):
        attempt = open_file(other, f"file{index // 6}").lock_async(index % 6, 1, timeout=0)
        assert collect_statuses([waiter, attempt]) in (
            {"SUCCESS", "LOCK_NOT_GRANTED"}, {"SUCCESS", "FILE_NOT_AVAILABLE"})


def list_master_ids(session):
    files = [{"share": "data", "path": f"file{index}"} for index in range(FILE_COUNT)]
    return [session.administer("inspect", subject="RECORD", file=file).record.location_master
            for file in files]


def find_file_of_master(session, node_id):
    return list_master_ids(session).index(node_id)


def collect_statuses(requests):
    wait_until(lambda: all(request.done() for request in requests), 3, "the lock outcomes")
    statuses = set()
    for request in requests:
        try:
            request.result()
            statuses.add("SUCCESS")
        except godwit.LockNotGranted as error:
            statuses.add(error.status.name)
    return statuses


def assert_only_silent_master_is_undecided(waiters, master_ids, live_master_status):
    collect_statuses(waiters)
    assert [collect_statuses([waiter]) for waiter in waiters] == [
        {"FILE_NOT_AVAILABLE" if master_id == 2 else live_master_status}
        for master_id in master_ids]


@pytest.mark.parametrize("is_held", [True, False])
def test_request_times_out_while_it_waits_for_a_bound(files, master_ids, silence_node, is_held):
    for _, _, silent in files:
        silent.lock(0, 1)
        if not is_held:
            silent.unlock(0, 1)
    silence_node()
    waiters = [other.lock_async(0, 1, timeout=0.1) for _, other, _ in files]
    assert_only_silent_master_is_undecided(waiters, master_ids,
                                           "LOCK_NOT_GRANTED" if is_held else "SUCCESS")


def test_lock_command_times_out_without_claiming_a_conflict(
        unfenceable_cluster, connect, files, silence_node):
    index = find_file_of_master(connect(unfenceable_cluster, 0), 2)
    files[index][2].lock(0, 1)
    silence_node()
    result = unfenceable_cluster.run_cli("--node", 0, "--timeout", 60, "lock", "--wait", 0.2,
                                         f"data/file{index}", "--", "true", check=False, timeout=20)
    assert result.returncode == 7 and "timeout expired" in result.stderr


@pytest.mark.parametrize("is_queued", [False, True])
def test_close_ends_a_request_that_waits_for_a_bound(files, executor, silence_node, is_queued):
    for _, closing, silent in files:
        silent.lock(0, 1)
        closing.lock(1000, 1)
    if not is_queued:
        silence_node()
    waiters = [closing.lock_async(0, 2) for _, closing, _ in files]
    if is_queued:
        assert all(waiter.wait_until_queued(10) for waiter in waiters)
        silence_node()
    assert count_unfinished_calls(executor, [(file[1].close,) for file in files]) == 0
    successors = [other.lock_async(1, 1000, timeout=0) for other, _, _ in files]
    assert collect_statuses(successors) == {"SUCCESS"}


@pytest.mark.parametrize("is_queued", [False, True])
def test_waiters_for_a_bound_delay_no_other_range_and_no_downgrade(files, silence_node, is_queued):
    for holder, _, silent in files:
        silent.lock(0, 1000, exclusive=False)
        holder.lock(1000, 1)
    if not is_queued:
        silence_node()
    ranges = [(999, 2), *((offset, 1) for offset in range(0, 200, 20))]
    waiters = [other.lock_async(*each) for _, other, _ in files for each in ranges]
    if is_queued:
        assert all(waiter.wait_until_queued(10) for waiter in waiters)
        silence_node()
    # These are answered after the requests above have reached their masters.
    assert collect_statuses([other.lock_async(5000, 1) for _, other, _ in files]) == {"SUCCESS"}
    requests = [holder.lock_async(offset, 1, exclusive=False, timeout=0)
                for holder, _, _ in files for offset in (30, 1000)]
    assert collect_statuses(requests) == {"SUCCESS"}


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


def test_queued_waiter_times_out_after_its_master_has_become_silent(
        files, master_ids, silence_node):
    for _, _, silent in files:
        silent.lock(0, 1)
    waiters = [other.lock_async(0, 1, timeout=3) for _, other, _ in files]
    assert all(waiter.wait_until_queued(10) for waiter in waiters)
    silence_node()
    assert_only_silent_master_is_undecided(waiters, master_ids, "LOCK_NOT_GRANTED")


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


def test_logoff_releases_locks_although_an_open_waits_for_a_silent_node(
        unfenceable_cluster, connect, executor, silence_node):
    open_file(connect(unfenceable_cluster, 2), "held", share_mode="")
    session, observer = connect(unfenceable_cluster, 1), connect(unfenceable_cluster, 0)
    handle, other = open_file(session, "unrelated"), open_file(observer, "unrelated")
    handle.lock(0, 1)
    silence_node()
    assert not wait([executor.submit(open_file, session, "held")], timeout=1).done
    executor.submit(session.close)
    assert collect_statuses([other.lock_async(0, 1)]) == {"SUCCESS"}


def test_logoff_withdraws_a_waiting_change_without_effect(
        unfenceable_cluster, connect, executor, start_waiting_requests):
    observer = connect(unfenceable_cluster, 0)
    # A close has released its handle, so its deletion is carried out.
    requests = start_waiting_requests(
        [kind for kind in WAITING_REQUESTS if kind != "delete_on_close"])
    requests = [request for request in requests if not request.outcome.done()]
    assert count_unfinished_calls(executor, [(each.session.close,) for each in requests]) == 0
    confirm_death(unfenceable_cluster)
    for request in requests:
        if request.outcome.exception(10) is None:  # It was only slow.
            continue
        with open_file(observer, f"{request.directory}/shared") as handle:
            handle.lock(0, 1, timeout=20)
            assert handle.read(0, 9) == b""
        names = sorted(observer.listdir("data", request.directory))
        assert names == ["held", "own", "shared"], request.directory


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
    assert collect_statuses(successors) == {"SUCCESS"}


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
