"""A cluster directory that has lost entries, was rolled back or was replaced loses no commit."""

import concurrent.futures
import contextlib
import errno
import os
import re
import shutil
import signal
import sqlite3
from pathlib import Path

import pytest

import godwit
from administration.helpers import make_set_arguments, read_log, write_script
from local_cluster import run_program, wait_until
from smb.raw_client import RawClient, Status
from smb.samba_programs import get_credentials, get_smb_address
from test_persistent import (commit_to_all_replicas, find_files_with, get_log_directory,
                             get_state_directory)

DISPOSITION_INFORMATION = 13


def run_daemon(cluster, node_id, *arguments, timeout=30, **options):
    path = cluster.directory / f"nodes/{node_id}/godwitd.toml"
    return run_program("godwitd", "--config", path, *arguments, timeout=timeout, **options)


def get_cluster_directory(cluster):
    return get_log_directory(cluster).parent


def copy_existing_file(source, destination):
    with contextlib.suppress(FileNotFoundError):  # A running node has deleted it.
        shutil.copy2(source, destination)


def take_snapshot(cluster):
    """Returns a function that reverts the cluster directory of the stopped cluster."""
    directory, snapshot = get_cluster_directory(cluster), cluster.directory / "snapshot"
    shutil.copytree(directory, snapshot, copy_function=copy_existing_file)

    def revert():
        shutil.rmtree(directory)
        shutil.move(snapshot, directory)

    return revert


def empty_cluster_directory(cluster):
    shutil.rmtree(get_cluster_directory(cluster))
    get_cluster_directory(cluster).mkdir()


def recreate_cluster_directory(cluster, node_id):
    empty_cluster_directory(cluster)
    return run_daemon(cluster, node_id, "--create-cluster")


def commit_to_replica(cluster, node_id, value):
    with cluster.connect(node_id) as session:
        session.commit("test", put={b"key": value})
    wait_until(lambda: find_files_with(get_state_directory(cluster, node_id), value))


def read_replica_index(cluster, node_id):
    """Returns the index of the replica's last batch, or 0 if a write has spoiled this copy."""
    copy = shutil.copytree(get_state_directory(cluster, node_id), cluster.directory / "copy",
                           dirs_exist_ok=True)
    with contextlib.closing(sqlite3.connect(copy / "replica.sqlite")) as replica:
        with contextlib.suppress(sqlite3.DatabaseError):
            return replica.execute("SELECT log_index FROM position").fetchone()[0]
    return 0


def get_value(cluster):
    return cluster.run_cli("db", "get", "test", "key").stdout


@pytest.mark.parametrize("lost_index", [7, 15])  # The search for the tail tests these.
def test_missing_entry_is_not_taken_for_the_end(start_cluster, lost_index):
    cluster = start_cluster(1)
    for index in range(20):
        commit_to_replica(cluster, 0, b"value %d" % index)
    cluster.stop()
    lost_path = get_log_directory(cluster) / str(lost_index)
    lost_path.unlink()

    cluster.start()  # Its replica has the entry.
    assert get_value(cluster) == "value 19"
    cluster.stop()
    shutil.rmtree(get_state_directory(cluster, 0))
    with pytest.raises(AssertionError, match=f"log entry {lost_index} in .* is missing"):
        cluster.start()
    assert not lost_path.exists()


def test_failover_does_not_fill_a_gap(fresh_cluster):
    log_directory = get_log_directory(fresh_cluster)
    master = fresh_cluster.get_status()["recovery_master"]
    for index in range(8):
        commit_to_all_replicas(fresh_cluster, b"value %d" % index)
    # The search for the tail, which begins at the latest view, cannot skip all of these.
    lost_paths = [path for index in range(5) for path in
                  find_files_with(log_directory, b"value %d" % index)]
    for path in lost_paths:
        path.unlink()
    fresh_cluster.kill_node(master)
    wait_until(lambda: master not in fresh_cluster.get_active_node_ids())
    assert get_value(fresh_cluster) == "value 7"
    assert not any(path.exists() for path in lost_paths)


@pytest.fixture
def rolled_back_cluster(start_cluster):
    """Node 0's replica has the value "later", which the log and node 1's replica lack."""
    cluster = start_cluster(2)
    commit_to_all_replicas(cluster, b"earlier")
    cluster.stop()
    revert = take_snapshot(cluster)
    cluster.start_node(0)
    commit_to_replica(cluster, 0, b"later")
    cluster.stop()
    revert()
    return cluster


def test_compaction_keeps_the_proof_of_a_rollback(rolled_back_cluster):
    cluster = rolled_back_cluster
    cluster.start_node(1)
    with cluster.connect(1) as session:
        for index in range(300):
            session.commit("diverged", put={b"key": b"%d" % index})
    wait_until(lambda: list(get_cluster_directory(cluster).glob("snapshots/*")))
    commit_to_replica(cluster, 1, b"diverged value")
    with pytest.raises(AssertionError, match="was rolled back"):
        cluster.start_node(0)
    with cluster.connect(1) as session, pytest.raises(godwit.Error, match="nothing was changed"):
        session.commit("diverged", put={b"key": b"refused"})
    cluster.stop()

    report = run_daemon(cluster, 0, "--recover-from-rollback").stdout
    cluster.start()
    assert get_value(cluster) == "later"
    cluster.run_cli("db", "restore", re.search('backup "(.*)"', report)[1])
    assert get_value(cluster) == "diverged value"


def test_reported_rollback_stops_a_node_without_proof(rolled_back_cluster):
    cluster = rolled_back_cluster
    assert "was rolled back" in run_daemon(cluster, 0, check=False).stderr
    with pytest.raises(AssertionError, match="as another node has reported"):
        cluster.start_node(1)
    run_daemon(cluster, 0, "--recover-from-rollback")
    cluster.start()
    assert get_value(cluster) == "later"


def test_recovery_needs_the_latest_reported_replica(start_cluster):
    cluster = start_cluster(2)
    cluster.stop()
    revert = take_snapshot(cluster)
    cluster.start()
    commit_to_all_replicas(cluster, b"earlier")
    cluster.terminate_node(1)
    commit_to_replica(cluster, 0, b"later")
    cluster.stop()
    revert()
    assert "was rolled back" in run_daemon(cluster, 0, check=False).stderr
    result = run_daemon(cluster, 1, "--recover-from-rollback", check=False)
    assert result.returncode == 1 and "another has reported" in result.stderr

    # The administrator decides that node 0 is lost, but it returns.
    Path(re.search('delete "(.*)"', result.stderr)[1]).unlink()
    run_daemon(cluster, 1, "--recover-from-rollback")
    cluster.start()
    assert get_value(cluster) == "earlier"
    cluster.run_cli("db", "restore", re.search('backup "(.*)"', read_log(cluster, 0))[1])
    assert get_value(cluster) == "later"


@pytest.mark.parametrize("procedure", ["recover", "recreate"])
def test_removed_node_stays_removed_and_its_event_leaves_a_gap(fresh_cluster, procedure):
    cluster = fresh_cluster
    cluster.stop()
    revert = take_snapshot(cluster)
    cluster.start()
    cluster.run_cli("node", "remove", 2)
    commit_to_replica(cluster, 0, b"later")
    cluster.stop()
    if procedure == "recover":
        revert()
        result = run_daemon(cluster, 0, "--recover-from-rollback")
    else:
        result = recreate_cluster_directory(cluster, 0)
    cluster.start()
    assert cluster.get_active_node_ids() == {0, 1}
    assert "Nodes [2] stay" in result.stdout
    assert "the cluster directory was" in cluster.run_cli("audit", "--type", "node_mode").stdout
    cluster.run_cli("node", "enable", 2)
    wait_until(lambda: cluster.get_active_node_ids() == {0, 1, 2})


@pytest.mark.parametrize("replica_version", [1, 2])
def test_new_cluster_directory_backs_up_the_old_replica(start_cluster, replica_version):
    cluster = start_cluster(1)
    for index in range(10):
        commit_to_replica(cluster, 0, b"value %d" % index)
    cluster.stop()
    path = get_state_directory(cluster, 0) / "replica.sqlite"
    with contextlib.closing(sqlite3.connect(path)) as replica:
        for table in ["last_view", "node_modes"][replica_version - 1:]:
            replica.execute(f"DROP TABLE IF EXISTS {table}")
        replica.execute(f"PRAGMA user_version = {replica_version}")
    recreate_cluster_directory(cluster, 0)
    result = run_daemon(cluster, 0, "--recover-from-rollback", check=False)
    assert "proves no rollback" in result.stderr

    cluster.start()
    [backup_path] = get_cluster_directory(cluster).glob("discarded/*.backup")
    assert backup_path.stat().st_mode & 0o777 == 0o600
    cluster.run_cli("db", "restore", backup_path, "--with-identities")
    assert get_value(cluster) == "value 9"


def test_restore_keeps_the_settings_and_supplies_absent_ones(start_cluster, tmp_path):
    def list_settings(cluster):
        return cluster.run_cli("config", "list", "--json").stdout

    cluster, path = start_cluster(1), tmp_path / "backup"
    cluster.run_cli("config", "set", "help_desk_group", "former")
    cluster.run_cli("config", "set", "smb.signing", "required")
    cluster.run_cli("db", "backup", path)
    saved_settings = list_settings(cluster)
    cluster.run_cli("config", "unset", "help_desk_group")
    cluster.run_cli("config", "set", "smb.encryption", "required")
    expected = list_settings(cluster)
    cluster.run_cli("db", "restore", path, "--with-identities")
    assert list_settings(cluster) == expected != saved_settings

    cluster.stop()
    recreate_cluster_directory(cluster, 0)
    cluster.start()
    cluster.run_cli("db", "restore", path, "--with-identities")
    assert list_settings(cluster) == saved_settings


def test_restore_refuses_every_log_entry(start_cluster):
    cluster = start_cluster(2)
    commit_to_replica(cluster, 0, b"value")
    for path in get_log_directory(cluster).iterdir():
        assert cluster.run_cli("db", "restore", path, check=False).returncode == 2, path
    assert get_value(cluster) == "value"


def test_recovery_leaves_its_own_node_able_to_start(start_cluster):
    cluster = start_cluster(2)
    cluster.run_cli("node", "ban", 1)
    cluster.stop()
    revert = take_snapshot(cluster)
    cluster.start()
    cluster.run_cli("node", "enable", 1)
    wait_until(lambda: cluster.get_active_node_ids() == {0, 1})
    cluster.run_cli("node", "remove", 0)
    commit_to_replica(cluster, 1, b"later")
    cluster.stop()
    revert()
    assert "Nodes [0] stay" in run_daemon(cluster, 1, "--recover-from-rollback").stdout
    cluster.start_node(1)
    assert get_value(cluster) == "later"


def test_compaction_does_not_hide_a_lost_removal(start_cluster):
    cluster = start_cluster(2)
    commit_to_all_replicas(cluster, b"value")
    cluster.stop()
    revert = take_snapshot(cluster)
    shutil.rmtree(get_state_directory(cluster, 1))
    cluster.start_node(0)
    cluster.run_cli("node", "remove", 1)
    wait_until(lambda: read_replica_index(cluster, 0) > cluster.get_status()["generation"])
    cluster.stop()
    revert()
    cluster.start_node(1)
    with cluster.connect(1) as session:
        for index in range(300):
            session.commit("diverged", put={b"key": b"%d" % index})
    wait_until(lambda: list(get_cluster_directory(cluster).glob("snapshots/*")))
    assert "was rolled back" in run_daemon(cluster, 0, check=False).stderr


def test_recovery_does_not_repeat_a_cancelled_deletion(start_cluster):
    cluster = start_cluster(1)
    with cluster.connect(0) as session, session.open("data", "plan", "rwd", "", "create") as file:
        file.set_info(is_delete_pending=True)
        revert = take_snapshot(cluster)
        file.set_info(is_delete_pending=False)
        file.write(0, b"saved")
    commit_to_replica(cluster, 0, b"later value")
    cluster.stop()
    revert()
    run_daemon(cluster, 0, "--recover-from-rollback")
    cluster.start()
    assert cluster.run_cli("get", "data/plan", "-", check=False).stdout == "saved"


@pytest.mark.parametrize("path", ["plan", "plan:notes"])
@pytest.mark.parametrize("is_deleted_again", [False, True])
def test_reverted_intent_log_repeats_no_cancelled_deletion(start_cluster, path, is_deleted_again):
    cluster = start_cluster(1)
    client = RawClient(get_smb_address(cluster))
    assert client.log_on(*get_credentials(cluster)) == client.connect_tree("data") == Status.SUCCESS
    file_id = client.open_file(path, "rwd")
    assert client.set_info(file_id, DISPOSITION_INFORMATION, b"\1") == Status.SUCCESS
    directory, copy = get_cluster_directory(cluster) / "intent-logs", cluster.directory / "copy"
    shutil.copytree(directory, copy)
    assert client.set_info(file_id, DISPOSITION_INFORMATION, b"\0") == Status.SUCCESS
    if is_deleted_again:
        assert client.set_info(file_id, DISPOSITION_INFORMATION, b"\1") == Status.SUCCESS
    cluster.kill_node(0)
    client.close()
    if not is_deleted_again:
        shutil.copytree(copy, directory, dirs_exist_ok=True)
    cluster.start_node(0)
    with contextlib.closing(RawClient(get_smb_address(cluster))) as client:
        assert client.log_on(*get_credentials(cluster)) == Status.SUCCESS
        assert client.connect_tree("data") == Status.SUCCESS
        assert (client.try_open(path, disposition=1) != Status.SUCCESS) == is_deleted_again


@pytest.mark.parametrize("other_path", ["link", "plan:notes"])
def test_cancellation_for_another_name_keeps_the_earlier_one(start_cluster, connect, other_path):
    cluster = start_cluster(1)
    directory, copy = get_cluster_directory(cluster) / "intent-logs", cluster.directory / "copy"
    with connect(cluster) as session, session.open("data", "plan", "rwd", "rwd", "create") as file:
        file.set_info(is_delete_pending=True)
        shutil.copytree(directory, copy)
        file.set_info(is_delete_pending=False)
        file.write(0, b"saved")
        file.link("link")
    with contextlib.closing(RawClient(get_smb_address(cluster))) as client:
        assert client.log_on(*get_credentials(cluster)) == Status.SUCCESS
        assert client.connect_tree("data") == Status.SUCCESS
        file_id = client.open_file(other_path, "rwd")
        for is_pending in b"\1", b"\0":
            assert client.set_info(file_id, DISPOSITION_INFORMATION, is_pending) == Status.SUCCESS
        cluster.kill_node(0)
    shutil.copytree(copy, directory, dirs_exist_ok=True)
    cluster.start_node(0)
    assert cluster.run_cli("get", "data/plan", "-").stdout == "saved"


def test_replica_of_a_stopped_node_has_the_last_commit(start_cluster, connect):
    cluster = start_cluster(1)
    session, pid = connect(cluster), cluster.get_node_status(0)["pid"]
    session.commit("test", put={b"key": b"last value"})
    os.kill(pid, signal.SIGINT)
    cluster.stop()
    assert find_files_with(get_state_directory(cluster, 0), b"last value")


def recover_latest_replica(cluster):
    logs = [run_daemon(cluster, node_id, check=False).stderr
            for node_id in range(cluster.node_count)]
    indexes = [int(re.search(r"replica_index=(\d+)", log)[1]) for log in logs]
    run_daemon(cluster, indexes.index(max(indexes)), "--recover-from-rollback")


@pytest.mark.parametrize("snapshot_time", ["running", "before_a_crash", "stopped"])
def test_recovery_fences_no_stopped_host(start_slow_cluster, tmp_path, snapshot_time):
    agent_log = tmp_path / "agent.log"
    agent = write_script(tmp_path / "agent", f"cat >> {agent_log}")
    cluster, _ = start_slow_cluster(3, arguments=make_set_arguments(
        "cluster.fencing=command", f'cluster.fence_agent=["{agent}"]',
        *(f"{node_id}:testing.host_id=host-{node_id}" for node_id in range(3))))
    commit_to_all_replicas(cluster, b"earlier")
    if snapshot_time == "stopped":
        cluster.stop()
    revert = take_snapshot(cluster)
    if snapshot_time == "before_a_crash":
        cluster.kill_node(2)
        wait_until(lambda: cluster.get_node_status(2)["state"] == "down", 30)
    cluster.stop()  # The snapshot's members are not the nodes' last incarnations.
    cluster.start()
    commit_to_all_replicas(cluster, b"later")
    cluster.stop()
    revert()
    agent_log.write_text("")

    recover_latest_replica(cluster)
    for node_id in reversed(range(3)):
        cluster.start_node(node_id)
        assert get_value(cluster) == "later"
        assert agent_log.read_text() == ""


def test_recovery_fences_a_crashed_host(start_slow_cluster, tmp_path):
    agent_log = tmp_path / "agent.log"
    agent = write_script(tmp_path / "agent", f"cat >> {agent_log}")
    cluster, _ = start_slow_cluster(2, arguments=make_set_arguments(
        "cluster.fencing=command", f'cluster.fence_agent=["{agent}"]', "1:testing.host_id=other"))
    commit_to_all_replicas(cluster, b"earlier")
    revert = take_snapshot(cluster)
    cluster.stop()  # The snapshot's members exit cleanly, and it lacks the one that crashes.
    cluster.start()
    commit_to_all_replicas(cluster, b"later")
    cluster.terminate_node(0)
    cluster.kill_node(1)
    cluster.stop()
    revert()

    recover_latest_replica(cluster)
    cluster.start_node(0)
    wait_until(lambda: agent_log.exists() and "nodename=1" in agent_log.read_text(), 30)


def get_lock_token(cluster):
    with cluster.connect() as session:
        handle = session.open("data", "file", "rw", disposition="open_if", fencing_tokens=True)
        return handle.lock(0, 1)


def test_token_increases_after_the_cluster_directory_is_recreated(start_cluster):
    cluster = start_cluster(2)
    for _ in range(2):
        old_token = get_lock_token(cluster)
        cluster.stop()
        recreate_cluster_directory(cluster, 0)
        run_daemon(cluster, 1, "--create-cluster")  # A repetition changes nothing.
        cluster.start()
        assert get_lock_token(cluster) > old_token


@pytest.mark.parametrize("path", ["log/??*", "log/??*[02468]", "snapshots/*", "audit/*"])
def test_interrupted_creation_is_completed_by_its_repetition(start_slow_cluster, path):
    cluster, storage = start_slow_cluster(1)
    old_token = get_lock_token(cluster)
    cluster.stop()
    empty_cluster_directory(cluster)
    with storage.add_rule("link", "create", path=f"cluster/{path}", error=errno.EIO):
        assert run_daemon(cluster, 0, "--create-cluster", check=False).returncode == 1
    run_daemon(cluster, 0, "--create-cluster")
    assert find_files_with(get_cluster_directory(cluster) / "audit", b"was created anew")
    cluster.start()
    assert get_lock_token(cluster) > old_token


def test_delayed_creation_spares_the_log_of_another_host(start_slow_cluster):
    cluster, storage = start_slow_cluster(2)
    old_token = get_lock_token(cluster)
    cluster.stop()
    empty_cluster_directory(cluster)
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        # The gap in the audit log is the first change after the read of the unused log.
        with storage.add_rule("write", path="cluster/audit/*_1_*", block=True,
                              max_count=1) as rule:
            delayed_creation = executor.submit(
                run_daemon, cluster, 1, "--create-cluster", timeout=None)
            rule.wait_until_blocked()
            run_daemon(cluster, 0, "--create-cluster")
            cluster.start()
            commit_to_replica(cluster, 0, b"saved")
            cluster.stop()
        delayed_creation.result()
    cluster.start()
    assert get_value(cluster) == "saved"
    assert get_lock_token(cluster) > old_token
