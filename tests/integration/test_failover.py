"""Node failures, as clients see them."""

import os
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import godwit
from local_cluster import LOCK_RELEASE_TIMEOUT, get_program_path, wait_until

CONTENDED_RANGE = (0, 10)
SURVIVOR_RANGE = (100, 10)


def open_file(session, path="shared", share_mode="rw"):
    return session.open("data", path, "rw", share_mode, "open_if", fencing_tokens=True)


def choose_nodes(cluster, failed_role="member"):
    """Returns the ID of the node that will fail, and a list of the other IDs."""
    master_id = cluster.get_status()["recovery_master"]
    failed_id = (master_id + (failed_role != "recovery_master")) % cluster.node_count
    return failed_id, [node_id for node_id in range(cluster.node_count) if node_id != failed_id]


def assert_granted_in_order(pending_locks, fault_time):
    timeout = fault_time + LOCK_RELEASE_TIMEOUT - time.monotonic()
    tokens = []
    for index, pending_lock in enumerate(pending_locks):
        tokens.append(pending_lock.result(timeout))
        assert not any(later.done() for later in pending_locks[index + 1:])
        pending_lock.handle.unlock(*CONTENDED_RANGE)
    assert tokens == sorted(set(tokens))
    return tokens


# A record's data master is the node that used it last. Only if that is the failed node do the
# requests of the outage wait without a queue position.
@pytest.mark.parametrize("last_user", ["failed_node", "survivor"])
@pytest.mark.parametrize("failed_role", ["member", "recovery_master"])
@pytest.mark.parametrize("fault", ["kill_node", "pause_node"])
def test_failure_releases_only_the_locks_of_its_node_and_keeps_the_waiter_order(
    fresh_cluster, connect, fault, failed_role, last_user
):
    failed_id, survivor_ids = choose_nodes(fresh_cluster, failed_role)
    failed_session = connect(fresh_cluster, failed_id)
    survivors = [connect(fresh_cluster, survivor_ids[index]) for index in [1, 0, 1, 1, 0, 1, 0]]
    failed_handle = open_file(failed_session)
    handles = [open_file(session) for session in survivors]
    open_file(failed_session, "failed_document", share_mode="")
    open_file(survivors[0], "survivor_document", share_mode="")
    failed_token = failed_handle.lock(*CONTENDED_RANGE)
    handles[0].lock(*SURVIVOR_RANGE)
    pending_locks = []
    for handle in handles[:3]:
        pending_locks.append(handle.lock_async(*CONTENDED_RANGE))
        assert pending_locks[-1].wait_until_queued(timeout=30)
    if last_user == "failed_node":
        failed_handle.lock(200, 10)
        with pytest.raises(godwit.SharingViolation):
            open_file(failed_session, "survivor_document")

    fault_time = time.monotonic()
    getattr(fresh_cluster, fault)(failed_id)
    for handle in handles[3:]:
        pending_locks.append(handle.lock_async(*CONTENDED_RANGE))
        time.sleep(0.25)  # No answer confirms the arrival of a request during the outage.

    assert failed_token < assert_granted_in_order(pending_locks, fault_time)[0]
    open_file(survivors[1], "failed_document", share_mode="")
    with pytest.raises(godwit.SharingViolation):
        open_file(survivors[1], "survivor_document")
    with pytest.raises(godwit.LockNotGranted):
        handles[1].lock(*SURVIVOR_RANGE)
    handles[0].unlock(*SURVIVOR_RANGE)
    with pytest.raises(godwit.SessionLost):
        failed_handle.write(0, b"stale")
    open_file(failed_session).lock(*SURVIVOR_RANGE)
    assert failed_session.node_id in survivor_ids


def test_waiters_of_a_failed_node_leave_the_queue_and_shared_ones_are_granted_together(
    fresh_cluster, connect
):
    failed_id, (first_id, second_id) = choose_nodes(fresh_cluster)
    holder = open_file(connect(fresh_cluster, failed_id))
    holder.lock(*CONTENDED_RANGE)
    requests = [(failed_id, True), (first_id, True), (second_id, False), (failed_id, True),
                (first_id, False), (second_id, True)]
    pending_locks = []
    for node_id, exclusive in requests:
        handle = open_file(connect(fresh_cluster, node_id))
        pending_locks.append(handle.lock_async(*CONTENDED_RANGE, exclusive))
        assert pending_locks[-1].wait_until_queued(timeout=30)

    fresh_cluster.kill_node(failed_id)
    groups = [[pending_locks[index] for index in indexes] for indexes in [[1], [2, 4], [5]]]
    while groups:
        group = groups.pop(0)
        for pending_lock in group:
            pending_lock.result(LOCK_RELEASE_TIMEOUT)
        for pending_lock in group:
            assert not any(later.done() for later_group in groups for later in later_group)
            pending_lock.handle.unlock(*CONTENDED_RANGE)


def test_short_pause_costs_no_lock(start_memory_cluster, connect):
    cluster = start_memory_cluster()
    failed_id, survivor_ids = choose_nodes(cluster)
    generation = cluster.get_status()["generation"]
    holder = open_file(connect(cluster, failed_id))
    holder.lock(*CONTENDED_RANGE)
    waiter = open_file(connect(cluster, survivor_ids[0])).lock_async(*CONTENDED_RANGE)
    assert waiter.wait_until_queued(timeout=30)

    cluster.pause_node(failed_id)
    time.sleep(2)
    assert cluster.resume_node(failed_id)

    holder.write(0, b"valid")
    assert not waiter.done()
    holder.unlock(*CONTENDED_RANGE)
    waiter.result(timeout=30)
    assert cluster.get_status()["generation"] == generation


def test_resumed_node_does_not_apply_the_write_that_it_received_while_paused(
    start_cluster, connect, exit_stack
):
    cluster = start_cluster(restart=True)
    failed_id, survivor_ids = choose_nodes(cluster)
    new_holder = open_file(connect(cluster, survivor_ids[0]))
    old_holder = open_file(connect(cluster, failed_id))
    old_holder.lock(*CONTENDED_RANGE)

    cluster.pause_node(failed_id)
    executor = exit_stack.enter_context(ThreadPoolExecutor())
    stale_write = executor.submit(old_holder.write, 0, b"stale")
    new_holder.lock_async(*CONTENDED_RANGE).result(LOCK_RELEASE_TIMEOUT)
    new_holder.write(0, b"valid")
    cluster.resume_node(failed_id)

    with pytest.raises(godwit.SessionLost):
        stale_write.result()
    wait_until(lambda: failed_id in cluster.get_active_node_ids(), description="the rejoin")
    with pytest.raises(godwit.LockNotGranted):
        open_file(connect(cluster, failed_id)).lock(*CONTENDED_RANGE)
    assert new_holder.read(0, 5) == b"valid"


@pytest.mark.parametrize("local_state", ["old", "empty"])
def test_rejoined_node_enforces_current_locks_and_restores_no_old_one(
    fresh_cluster, connect, local_state
):
    failed_id, survivor_ids = choose_nodes(fresh_cluster)
    paths = [f"document{index}" for index in range(30)]
    failed_session = connect(fresh_cluster, failed_id)
    survivor = connect(fresh_cluster, survivor_ids[0])
    for path in paths:
        open_file(failed_session, path).lock(*CONTENDED_RANGE)
    fresh_cluster.kill_node(failed_id)
    for path in paths:
        open_file(survivor, path).lock(*SURVIVOR_RANGE)
    wait_until(lambda: failed_id not in fresh_cluster.get_active_node_ids(), description="eviction")
    if local_state == "empty":
        shutil.rmtree(fresh_cluster.directory / "nodes" / str(failed_id) / "state")

    fresh_cluster.start_node(failed_id)

    session = connect(fresh_cluster, failed_id)
    assert session.node_id == failed_id
    for path in paths:
        handle = open_file(session, path)
        handle.lock(*CONTENDED_RANGE)
        with pytest.raises(godwit.LockNotGranted):
            handle.lock(*SURVIVOR_RANGE)


def test_last_node_keeps_its_locks_when_all_others_fail(fresh_cluster, connect):
    survivor_id, failed_ids = choose_nodes(fresh_cluster)
    survivor = connect(fresh_cluster, survivor_id)
    open_file(survivor).lock(*SURVIVOR_RANGE)
    for node_id in failed_ids:
        open_file(connect(fresh_cluster, node_id)).lock(*CONTENDED_RANGE, exclusive=False)

    fault_time = time.monotonic()
    fresh_cluster.kill_node(*failed_ids)

    handle = open_file(survivor)
    handle.lock(*CONTENDED_RANGE, timeout=LOCK_RELEASE_TIMEOUT)
    assert time.monotonic() - fault_time < LOCK_RELEASE_TIMEOUT
    with pytest.raises(godwit.LockNotGranted):
        handle.lock(*SURVIVOR_RANGE)


def test_cold_restart_keeps_saved_data_and_no_lock(fresh_cluster, connect):
    session = connect(fresh_cluster, 0)
    with open_file(session, "saved") as handle:
        handle.write(0, b"saved")
    old_handle = open_file(session, share_mode="")
    old_token = old_handle.lock(*CONTENDED_RANGE)

    fresh_cluster.kill_node(*range(fresh_cluster.node_count))
    fresh_cluster.stop()
    fresh_cluster.start()

    new_session = connect(fresh_cluster, 1)
    assert open_file(new_session, "saved").read(0, 10) == b"saved"
    assert open_file(new_session, share_mode="").lock(*CONTENDED_RANGE) > old_token
    with pytest.raises(godwit.SessionLost):
        old_handle.write(0, b"stale")


def test_neither_a_start_nor_a_recovery_scans_the_share(fresh_cluster, connect):
    directories = [fresh_cluster.share_directory, fresh_cluster.share_directory / "directory"]
    connect(fresh_cluster).mkdir("data", "directory")
    open_file(connect(fresh_cluster), "directory/file").close()
    fresh_cluster.stop()
    for directory in directories:
        os.utime(directory, (0, time.time()))

    fresh_cluster.start()
    failed_id, survivor_ids = choose_nodes(fresh_cluster)
    session = connect(fresh_cluster, survivor_ids[0])
    open_file(connect(fresh_cluster, failed_id), "directory/file").lock(*CONTENDED_RANGE)
    handle = open_file(session, "directory/file")
    fresh_cluster.kill_node(failed_id)
    handle.lock(*CONTENDED_RANGE, timeout=LOCK_RELEASE_TIMEOUT)
    fresh_cluster.start_node(failed_id)
    assert [directory.stat().st_atime for directory in directories] == [0, 0]

    session.listdir("data")
    if directories[0].stat().st_atime == 0:
        pytest.skip("the file system does not record access times")


def test_pending_delete_completes_with_or_without_a_surviving_handle(fresh_cluster, connect):
    failed_id, survivor_ids = choose_nodes(fresh_cluster)
    failed_session = connect(fresh_cluster, failed_id)
    survivor = connect(fresh_cluster, survivor_ids[0])
    survivor_handle = open_file(survivor, "known", "rwd")
    for path in ["known", "unknown"]:
        open_file(failed_session, path, "rwd").lock(*CONTENDED_RANGE)
        failed_session.delete("data", path)

    fresh_cluster.kill_node(failed_id)
    survivor_handle.lock(*CONTENDED_RANGE, timeout=LOCK_RELEASE_TIMEOUT)

    with pytest.raises(godwit.DeletePending):
        open_file(connect(fresh_cluster, survivor_ids[1]), "known", "rwd")
    survivor_handle.close()
    wait_until(lambda: survivor.listdir("data") == [])
    assert open_file(survivor, "unknown", share_mode="").action == "created"


@pytest.mark.parametrize(
    "fault, reason",
    [("kill_node", "it is proven dead"), ("pause_node", "nodes [0,1] do not hear it")],
)
def test_log_names_the_reason_of_an_eviction(start_cluster, fault, reason):
    # The kill timer could end a paused node just before its peers evict it for its silence.
    cluster = start_cluster(arguments=["--set=2:testing.kill_timer=false"])
    getattr(cluster, fault)(2)
    log_paths = list(cluster.directory.glob("nodes/*/godwitd.log"))
    wait_until(lambda: any(f"evict node 2: {reason}" in path.read_text() for path in log_paths))


def test_daemon_refuses_to_be_an_init_process_because_of_its_kill_timer(cluster):
    prefix = ["unshare", "--pid", "--fork", "--kill-child"]
    if subprocess.run([*prefix, "true"], capture_output=True).returncode != 0:
        pytest.skip("a PID namespace needs root")
    command = [get_program_path("godwitd"), "--config", cluster.directory / "nodes/0/godwitd.toml"]
    result = subprocess.run([*prefix, *command], capture_output=True, text=True, timeout=10)
    assert result.returncode == 2 and "pid=1" in result.stderr


def test_commits_resume_while_a_node_cannot_be_fenced(start_cluster, connect):
    cluster = start_cluster(3, arguments=[f"--set={setting}" for setting in (
        "testing.kill_timer=false", "cluster.fencing=command",
        'cluster.fence_agent=["/bin/false"]')])
    session = connect(cluster, 0)
    cluster.pause_node(2)
    session.commit("test", put={b"key": b"value"})
    assert cluster.get_node_status(2)["state"] == "fencing"
    assert connect(cluster, 1).get("test", b"key") == b"value"
