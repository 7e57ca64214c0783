"""Planned moves, as clients and administrators see them."""

import contextlib
import json
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import godwit
from local_cluster import get_program_path, run_program, wait_until

RANGE = (0, 10)


def open_file(session, path="shared", share_mode="rw", access="rw", **options):
    return session.open("data", path, access, share_mode, "open_if", fencing_tokens=True, **options)


def queue_lock(session, **options):
    pending_lock = open_file(session).lock_async(*RANGE, **options)
    assert pending_lock.wait_until_queued(timeout=30)
    return pending_lock


def get_node_id(session):
    session.echo()
    return session.node_id


def count_open_files(pid, cluster):
    file_count = 0
    for link in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):  # Closed since the listing.
            file_count += os.readlink(link).startswith(str(cluster.share_directory))
    return file_count


def drain_node(cluster, node_id):
    cluster.run_cli("node", "drain", node_id)


def terminate_node(cluster, node_id):
    cluster.terminate_node(node_id)


def drain_and_kill_node(cluster, node_id):
    drain_node(cluster, node_id)
    cluster.kill_node(node_id)


@pytest.mark.parametrize("is_master", [False, True])
@pytest.mark.parametrize("vacate_node", [drain_and_kill_node, terminate_node])
def test_move_keeps_handles_locks_and_queue_positions(
    fresh_cluster, connect, vacate_node, is_master
):
    source_id = (fresh_cluster.get_status()["recovery_master"] + (not is_master)) % 3
    other_id = (source_id + 1) % 3
    session, other = connect(fresh_cluster, source_id), connect(fresh_cluster, other_id)
    document = open_file(session, "document", share_mode="")
    document.write(0, b"unsynced")
    holder = open_file(session)
    tokens = [holder.lock(*RANGE)]
    pending_locks = [
        queue_lock(connect(fresh_cluster, node_id))
        for node_id in [source_id, other_id, source_id, source_id, other_id]
    ]

    vacate_node(fresh_cluster, source_id)

    with pytest.raises(godwit.SharingViolation):
        open_file(other, "document")
    assert document.read(0, 8) == b"unsynced"
    assert session.node_id != source_id
    for index, pending_lock in enumerate(pending_locks):
        assert not any(later.done() for later in pending_locks[index:])
        holder.unlock(*RANGE)
        tokens.append(pending_lock.result(timeout=30))
        holder = pending_lock.handle
    assert tokens == sorted(set(tokens))
    document.close()
    open_file(other, "document")


def test_idle_session_and_address_leave_on_drain_and_return_on_enable(fresh_cluster, connect):
    session = connect(fresh_cluster, 1)
    handle = open_file(session, share_mode="")
    addresses = wait_until(lambda: fresh_cluster.get_node_status(1)["public_addresses"])

    drain_node(fresh_cluster, 1)
    node = fresh_cluster.get_node_status(1)
    assert (node["state"], node["public_addresses"]) == ("drained", [])
    wait_until(lambda: session.node_id != 1)
    assert addresses[0] in fresh_cluster.get_node_status(session.node_id)["public_addresses"]
    assert connect(fresh_cluster, 1).node_id != 1
    fresh_cluster.run_cli("--node", 1, "status")

    fresh_cluster.kill_node(1)
    fresh_cluster.start_node(1)
    assert fresh_cluster.get_node_status(1)["state"] in ("draining", "drained")
    fresh_cluster.run_cli("node", "enable", 1)
    node = fresh_cluster.get_node_status(1)
    assert (node["state"], node["public_addresses"]) == ("active", addresses)
    fresh_cluster.kill_node(0, 2)
    handle.write(0, b"returned")
    assert session.node_id == 1


def test_moved_waiters_keep_their_timeouts_and_can_be_cancelled(fresh_cluster, connect):
    open_file(connect(fresh_cluster, 0)).lock(*RANGE)
    session = connect(fresh_cluster, 1)
    start_time = time.monotonic()
    expiring, cancelled = queue_lock(session, timeout=4), queue_lock(session)
    time.sleep(2)
    drain_node(fresh_cluster, 1)

    cancelled.cancel()
    with pytest.raises(godwit.Cancelled):
        cancelled.result(timeout=30)
    with pytest.raises(godwit.LockNotGranted):
        expiring.result(timeout=30)
    assert 4 <= time.monotonic() - start_time < 6


def test_moved_handles_keep_new_names_and_pending_deletions(fresh_cluster, connect):
    session, other = connect(fresh_cluster, 1), connect(fresh_cluster, 0)
    renamed, deleted = (open_file(session, path, "rwd") for path in ["old", "deleted"])
    temporary = open_file(session, "temporary", access="rwd", delete_on_close=True)
    other.rename("data", "old", "new")
    other.delete("data", "deleted")
    drain_and_kill_node(fresh_cluster, 1)

    renamed.write(0, b"data")
    assert (fresh_cluster.share_directory / "new").read_bytes() == b"data"
    with pytest.raises(godwit.DeletePending):
        open_file(other, "deleted", "rwd")
    deleted.close()
    temporary.close()
    assert other.listdir("data") == ["new"]


def test_session_with_more_handles_than_one_message_holds(fresh_cluster, connect):
    session = connect(fresh_cluster, 1)
    handles = [open_file(session) for _ in range(10_000)]
    for index, handle in enumerate(handles):
        handle.lock(index, 1)
    drain_and_kill_node(fresh_cluster, 1)
    for index, handle in enumerate(handles):
        handle.unlock(index, 1)


def test_requests_in_progress_apply_once(fresh_cluster, connect):
    def create_directories(session, prefix):
        count = 0
        while not maintenance.done():
            session.mkdir("data", f"{prefix}-{count}")  # A repetition raises AlreadyExists.
            count += 1
        return count

    def drain_and_enable_nodes():
        for node_id in [0, 1, 2] * 2:
            drain_node(fresh_cluster, node_id)
            fresh_cluster.run_cli("node", "enable", node_id)

    sessions = [connect(fresh_cluster, node_id) for node_id in [0, 1, 2, None, None]]
    with ThreadPoolExecutor(len(sessions) + 1) as pool:
        maintenance = pool.submit(drain_and_enable_nodes)
        counts = list(pool.map(create_directories, sessions, range(len(sessions))))
    maintenance.result()
    assert len(sessions[0].listdir("data")) == sum(counts)


def test_invalid_drains_are_refused(start_cluster):
    cluster = start_cluster(2)
    drain_node(cluster, 0)
    for node_id, expected in [(1, "no other member is enabled"), (65537, "not in the config")]:
        result = cluster.run_cli("node", "drain", node_id, check=False)
        assert result.returncode == 2 and expected in result.stderr
    assert cluster.get_active_node_ids() == {1}


def test_drained_node_takes_the_sessions_of_the_last_enabled_node(start_cluster, connect):
    cluster = start_cluster(2)
    drain_node(cluster, 0)
    handle = open_file(connect(cluster, 1))
    cluster.terminate_node(1)
    handle.write(0, b"data")
    cluster.terminate_node(0)


def test_drained_node_that_serves_hands_over_to_another_in_a_stop(start_cluster, connect):
    cluster = start_cluster(3)
    for node_id in (0, 1):
        drain_node(cluster, node_id)
    cluster.terminate_node(2)
    handle = open_file(connect(cluster, 0))
    handle.lock(0, 1)
    cluster.run_cli("--node", 1, "node", "restart", 0)
    handle.unlock(0, 1)
    cluster.start_node(2)
    wait_until(lambda: cluster.get_node_status(0)["state"] == "drained")


@pytest.mark.parametrize("command", ["ban", "remove"])
def test_excluded_node_stays_out_until_it_is_enabled(fresh_cluster, connect, command):
    session = connect(fresh_cluster, 1)
    handle = open_file(session)
    fresh_cluster.run_cli("node", command, 1)
    handle.write(0, b"data")
    fresh_cluster.stop()
    fresh_cluster.start()
    time.sleep(1)  # An enabled node would join in this time.
    states = {node["id"]: node["state"] for node in fresh_cluster.get_status()["nodes"]}
    assert states.get(1) == {"ban": "banned", "remove": None}[command]

    fresh_cluster.run_cli("node", "enable", 1)
    wait_until(lambda: 1 in fresh_cluster.get_active_node_ids())
    assert get_node_id(connect(fresh_cluster, 1)) == 1


def test_added_node_joins_without_a_restart(fresh_cluster, connect):
    def add_node(host, **options):
        return run_program("godwit", "cluster", "add-node", "--dir", fresh_cluster.directory,
                           "--host", host, "--public-address", f"{subnet}.104/8", **options)

    handle = open_file(connect(fresh_cluster, 1), share_mode="")
    pids = [node["pid"] for node in fresh_cluster.get_status()["nodes"]]
    subnet = fresh_cluster.get_node_status(0)["smb_address"].rpartition(".")[0]
    assert add_node(f"{subnet}.1", check=False).returncode == 2  # Node 0 has this address.
    add_node(f"{subnet}.4")
    fresh_cluster.start_node(3)

    assert [node["pid"] for node in fresh_cluster.get_status()["nodes"]][:3] == pids
    with pytest.raises(godwit.SharingViolation):
        open_file(connect(fresh_cluster, 3))
    assert "[[nodes]]" not in fresh_cluster.run_cli("doctor", check=False).stdout
    for node_id in range(3):
        drain_node(fresh_cluster, node_id)
    assert len(fresh_cluster.get_node_status(3)["public_addresses"]) == 4
    fresh_cluster.run_cli("node", "enable", 0)
    fresh_cluster.terminate_node(3)
    assert f"{subnet}.104" in fresh_cluster.get_node_status(0)["public_addresses"]
    handle.write(0, b"data")


def test_node_on_another_host_stops_without_being_fenced(start_cluster):
    settings = ["cluster.fencing=command", 'cluster.fence_agent=["/bin/false"]',
                *(f"{node_id}:testing.host_id=host-{node_id}" for node_id in range(3))]
    cluster = start_cluster(arguments=[f"--set={setting}" for setting in settings])
    cluster.terminate_node(1)
    wait_until(lambda: cluster.get_node_status(1)["state"] == "down")


@pytest.mark.timeout(400)
def test_rolling_restart_under_office_peak_load_returns_no_error(start_cluster, exit_stack):
    cluster = start_cluster(24)
    sessions = [exit_stack.enter_context(cluster.connect(node_id)) for node_id in range(24)]
    handles = [open_file(session, f"held-{session.node_id}", "") for session in sessions]
    command = [get_program_path("godwit-bench"), "--config", cluster.config_path, "run",
               "office-peak", "--json", "--clients=1200", "--handles=4800", "--rate=3000",
               "--files=20000", "--hot-clients=48", "--duration=90"]
    load = exit_stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE))
    exit_stack.callback(load.kill)
    first_pid = cluster.get_node_status(0)["pid"]
    wait_until(lambda: count_open_files(first_pid, cluster) >= 100, 120, "the load to start")
    for node_id in range(24):
        cluster.terminate_node(node_id)
        cluster.start_node(node_id)
    assert load.poll() is None, "the load ended before the last restart"

    report = json.loads(load.communicate()[0])
    assert (load.returncode, report["error_count"], report["violation_count"]) == (0, 0, 0)
    for handle in handles:
        handle.write(0, b"data")
    assert [session.node_id for session in sessions] == list(range(24))
