"""Persistent databases on real clusters: faults, replicas, backups and the `db` commands."""

import contextlib
import json
import os
import resource
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import godwit
from local_cluster import run_program, wait_until


def get_state_directory(cluster, node_id):
    return cluster.directory / "nodes" / str(node_id) / "state"


def get_log_directory(cluster):
    return cluster.directory / "storage" / "cluster" / "log"


def find_files_with(directory, data):
    paths = []
    for path in directory.glob("*"):
        with contextlib.suppress(FileNotFoundError):  # Compaction deletes log entries.
            if data in path.read_bytes():
                paths.append(path)
    return paths


def replace_in_files(directory, old_data, new_data):
    paths = find_files_with(directory, old_data)
    assert paths
    for path in paths:
        path.write_bytes(path.read_bytes().replace(old_data, new_data))


def commit_to_all_replicas(cluster, value):
    with cluster.connect() as session:
        session.commit("test", put={b"key": value})
    for node_id in range(cluster.node_count):
        wait_until(lambda: find_files_with(get_state_directory(cluster, node_id), value))


def increment_counter(session):
    """Returns the counter's new value."""
    while True:
        value = session.get("test", b"counter")
        new_value = int(value or 0) + 1
        try:
            session.commit("test", {b"counter": value}, {b"counter": b"%d" % new_value})
            return new_value
        except godwit.CompareFailed:
            pass


def test_every_node_sees_a_commit_once_it_is_acknowledged(cluster, connect):
    sessions = [connect(cluster, node_id) for node_id in range(3)]
    for index in range(200):
        value = b"%d" % index
        sessions[index % 3].commit("visibility", put={b"key": value})
        assert [session.get("visibility", b"key") for session in sessions] == [value] * 3


def test_each_increment_applies_once_while_masters_are_killed(fresh_cluster, connect):
    sessions = [connect(fresh_cluster) for _ in range(6)]
    values = []
    stop_event = threading.Event()

    def run_writer(session):
        while not stop_event.is_set():
            values.append(increment_counter(session))

    with ThreadPoolExecutor(len(sessions)) as pool:
        writers = pool.map(run_writer, sessions)
        try:
            for _ in range(3):
                target_count = len(values) + 50
                wait_until(lambda: len(values) >= target_count)
                master = fresh_cluster.get_status()["recovery_master"]
                fresh_cluster.kill_node(master)
                wait_until(lambda: master not in fresh_cluster.get_active_node_ids())
                fresh_cluster.start_node(master)
        finally:
            stop_event.set()
        list(writers)
    assert sorted(values) == list(range(1, increment_counter(sessions[0])))


def test_acknowledged_commits_survive_a_crash_of_all_nodes(fresh_cluster, connect):
    session = connect(fresh_cluster, timeout=1)
    values = []

    def run_writer():
        with pytest.raises((godwit.SessionLost, godwit.ConnectionFailed)):
            while True:
                values.append(increment_counter(session))

    with ThreadPoolExecutor() as pool:
        writer = pool.submit(run_writer)
        wait_until(lambda: len(values) >= 100)
        fresh_cluster.kill_node(0, 1, 2)
        writer.result()
    fresh_cluster.stop()
    fresh_cluster.start()
    counts = {int(connect(fresh_cluster, node_id).get("test", b"counter")) for node_id in range(3)}
    assert counts in ({values[-1]}, {values[-1] + 1})


def test_old_empty_corrupt_and_foreign_replicas_catch_up(start_cluster, connect, tmp_path):
    other_cluster = start_cluster(1)
    commit_to_all_replicas(other_cluster, b"foreign value")
    other_cluster.stop()
    cluster = start_cluster(5)
    old, empty, corrupt, unreadable, foreign = (get_state_directory(cluster, n) for n in range(5))
    commit_to_all_replicas(cluster, b"old value")
    cluster.stop()
    shutil.copytree(old, tmp_path / "old")
    cluster.start()
    commit_to_all_replicas(cluster, b"new value")
    cluster.stop()

    for directory in (old, empty, foreign):
        shutil.rmtree(directory)
    shutil.copytree(tmp_path / "old", old)
    shutil.copytree(get_state_directory(other_cluster, 0), foreign)
    replace_in_files(corrupt, b"new value", b"bad value")
    for path in unreadable.iterdir():
        path.write_bytes(b"x" * 10_000)
    cluster.start()
    for node_id in range(5):
        assert connect(cluster, node_id).get("test", b"key") == b"new value"
    commit_to_all_replicas(cluster, b"final value")


def test_an_empty_replica_catches_up_from_the_snapshot(fresh_cluster, connect):
    session = connect(fresh_cluster, 0)
    session.commit("test", put={b"early": b"early value"})
    for _ in range(40):
        session.commit("test", put={b"large": bytes(1_000_000)})
    wait_until(lambda: not find_files_with(get_log_directory(fresh_cluster), b"early value"))
    fresh_cluster.stop()
    shutil.rmtree(get_state_directory(fresh_cluster, 2))
    fresh_cluster.start()
    assert connect(fresh_cluster, 2).get("test", b"early") == b"early value"


def test_a_commit_that_the_storage_refuses_has_no_effect(fresh_cluster, connect):
    session = connect(fresh_cluster, 1)
    session.commit("test", put={b"key": b"old"})
    # A file size limit stops a write partway, as a full disk does, and needs no privileges.
    for node in fresh_cluster.get_status()["nodes"]:
        resource.prlimit(node["pid"], resource.RLIMIT_FSIZE, (500_000, 500_000))
    with pytest.raises(godwit.Error, match="nothing was changed"):
        session.commit("test", put={b"key": bytes(900_000)})
    session.commit("test", compare={b"key": b"old"}, put={b"other": b"value"})
    fresh_cluster.stop()
    fresh_cluster.start()
    assert dict(connect(fresh_cluster).items("test")) == {b"key": b"old", b"other": b"value"}


def test_a_node_refuses_to_serve_from_a_damaged_entry(start_cluster):
    cluster = start_cluster(1)
    commit_to_all_replicas(cluster, b"first value")
    commit_to_all_replicas(cluster, b"second value")
    cluster.stop()
    [entry_path] = find_files_with(get_log_directory(cluster), b"first value")
    replace_in_files(get_log_directory(cluster), b"first value", b"wrong value")
    shutil.rmtree(get_state_directory(cluster, 0))
    with pytest.raises(AssertionError, match=f"log entry {entry_path} is damaged: checksum"):
        cluster.start()


def test_the_log_stays_bounded_while_all_nodes_commit(fresh_cluster, connect):
    sessions = [connect(fresh_cluster, node_id) for node_id in range(3)]
    for index in range(1100):
        sessions[index % 3].commit("test", put={b"key": b"%d" % index})
    wait_until(lambda: len(os.listdir(get_log_directory(fresh_cluster))) <= 260)
    fresh_cluster.kill_node(0)
    sessions[1].commit("test", compare={b"key": b"1099"}, put={b"key": b"last"})
    fresh_cluster.stop()
    fresh_cluster.start()
    assert connect(fresh_cluster, 0).get("test", b"key") == b"last"


def test_a_rolled_back_cluster_directory_is_refused_until_it_is_recovered(
    fresh_cluster, connect, tmp_path
):
    def get_fencing_token():
        with fresh_cluster.connect() as session:
            options = {"access": "rw", "disposition": "open_if", "fencing_tokens": True}
            return session.open("data", "document", **options).fencing_token

    cluster_directory = get_log_directory(fresh_cluster).parent
    fresh_cluster.stop()
    shutil.copytree(cluster_directory, tmp_path / "snapshot")
    fresh_cluster.start()
    old_token = get_fencing_token()
    commit_to_all_replicas(fresh_cluster, b"later value")
    fresh_cluster.stop()
    shutil.rmtree(cluster_directory)
    shutil.move(tmp_path / "snapshot", cluster_directory)
    with pytest.raises(AssertionError, match="was rolled back.*--recover-from-rollback"):
        fresh_cluster.start()
    fresh_cluster.stop()

    [config_path] = fresh_cluster.directory.glob("nodes/1/*.toml")
    run_program("godwitd", "--config", config_path, "--recover-from-rollback")
    fresh_cluster.start()
    for node_id in range(3):
        assert connect(fresh_cluster, node_id).get("test", b"key") == b"later value"
    assert get_fencing_token() > old_token


def test_a_backup_replaces_neither_a_special_file_nor_a_symbolic_link(cluster, tmp_path):
    os.mkfifo(tmp_path / "pipe")
    assert cluster.run_cli("db", "backup", tmp_path / "pipe", check=False).returncode == 2
    assert (tmp_path / "pipe").is_fifo()

    (tmp_path / "target").touch()
    (tmp_path / "link").symlink_to("target")
    cluster.run_cli("db", "backup", tmp_path / "link")
    assert (tmp_path / "link").is_symlink() and (tmp_path / "target").read_bytes()


def test_a_restore_starts_again_after_its_session_has_moved(fresh_cluster, connect, tmp_path):
    session, value = connect(fresh_cluster, 0), os.urandom(1_000_000)
    session.commit("test", put={b"key": value})
    fresh_cluster.run_cli("db", "backup", tmp_path / "backup")
    session.commit("test", delete=[b"key"])
    os.mkfifo(tmp_path / "pipe")
    with ThreadPoolExecutor() as executor:
        restore = executor.submit(
            fresh_cluster.run_cli, "--node", 1, "db", "restore", tmp_path / "pipe")
        with open(tmp_path / "pipe", "wb") as pipe:
            pipe.write((tmp_path / "backup").read_bytes())  # The last chunk waits for the close.
            fresh_cluster.run_cli("node", "drain", 1)
    restore.result()
    assert session.get("test", b"key") == value


def test_a_backup_is_restored_into_another_cluster(start_cluster, connect, tmp_path):
    source, target = start_cluster(1), start_cluster(2)
    expected = {b"%d" % index: os.urandom(700_000) for index in range(5)}
    session = connect(source)
    for key, value in expected.items():
        session.commit("test", put={key: value})
    source.run_cli("user", "add", "alice", "--admin", input="secret\n")
    path = tmp_path / "backup"
    source.run_cli("db", "backup", path)
    assert path.stat().st_mode & 0o777 == 0o600
    source.stop()

    target.run_cli("db", "put", "other", "key", "value")
    target.run_cli("db", "restore", path)
    assert target.run_cli("db", "list").stdout == "test\n"
    assert dict(connect(target, 1).items("test")) == expected
    assert "alice" not in target.run_cli("user", "list").stdout

    # The clusters have different secrets, so this logon takes the slow hash.
    target.run_cli("db", "restore", path, "--with-identities")
    assert connect(target, user="alice", password="secret").get("test", b"0") == expected[b"0"]


def test_db_commands(cluster):
    def run_db(*arguments, **options):
        result = cluster.run_cli("db", *arguments, check=False, **options)
        return result.returncode or result.stdout

    assert run_db("get", "cli", "a") == 3
    assert run_db("put", "cli", "a", "1") == ""
    assert run_db("put", "cli", "b", input="two\nlines\x1b") == ""
    assert run_db("get", "cli", "b") == "two\nlines\x1b"
    assert run_db("list", "cli").splitlines()[2].split() == ["b", r'"two\nlines\x1b"']
    assert run_db("transaction", "cli", "--compare", "a=2", "--delete", "b") == 8
    assert run_db("transaction", "cli", "--compare", "a=1", "--absent", "c", "--put", "c=x=y") == ""
    assert run_db("transaction", "cli", "--put", "c") == 2
    assert run_db("delete", "cli", "a") == run_db("delete", "cli", "b") == ""
    assert json.loads(run_db("list", "cli", "--json")) == [{"key": "c", "value": "x=y"}]

    assert run_db("put", "cli", "00ff", "80", "--hex") == ""
    assert run_db("get", "cli", "00FF", "--hex") == "80"
    assert run_db("get", "cli", "0g", "--hex") == 2
    assert run_db("list", "cli", "--json") == 2
    assert run_db("put", "cli", "large", input="x" * 2_000_000) == 2
    assert run_db("get", "", "settings") == 2

    # CLI11 has a list syntax, which must not apply to a key.
    assert run_db("delete", "cli", "[c,d]") == ""
    assert run_db("transaction", "cli", "--delete", "[c,d]") == ""
    assert run_db("get", "cli", "c") == "x=y"
