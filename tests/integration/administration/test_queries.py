import re
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import godwit
from administration.helpers import (
    make_set_arguments, open_file, query_cli, read_log, select_fields)
from local_cluster import wait_until


@pytest.fixture
def path(test_directory):
    return f"{test_directory}/Plan.dwg"


@pytest.fixture
def executor():
    pool = ThreadPoolExecutor(max_workers=8)
    yield pool
    pool.shutdown(wait=False)


def test_who_finds_a_file_on_a_volume_inside_the_share(mount_point, start_cluster, connect):
    cluster = start_cluster(1)
    directory = cluster.share_directory / "archive"
    directory.mkdir()
    subprocess.run(["mount", "--bind", mount_point, directory], check=True)
    try:
        with open_file(connect(cluster), "archive/plan"):
            answer = query_cli(cluster, "who", "data/archive/plan")
    finally:
        subprocess.run(["umount", "--lazy", directory], check=True)
    assert [handle["path"] for handle in answer["handles"]] == ["data/archive/plan"]


def test_who_shows_handles_and_locks_of_all_nodes(cluster, connect, path):
    writer = open_file(connect(cluster, 1), path, "rw", "r")
    reader = open_file(connect(cluster, 2), path, "r", "rwd")
    with writer, reader, open_file(connect(cluster, 1), path + ".other"):
        writer.lock(10, 5, exclusive=True)
        reader.lock(2**63, 1, exclusive=False)
        for node_id in range(3):
            answer = query_cli(cluster, "--node", node_id, "who", f"DATA/{path.upper()}")
            assert sorted(select_fields(answer["handles"], "node", "access", "share_mode")) == [
                (1, "rw", "r"), (2, "r", "rwd")]
            assert set(select_fields(answer["handles"], "user", "path")) == {
                ("admin", f"data/{path}")}
            assert select_fields(answer["locks"], "node", "mode", "offset", "length") == [
                (1, "exclusive", 10, 5), (2, "shared", 2**63, 1)]
            assert answer["waiters"] == answer["silent_nodes"] == []
        table = cluster.run_cli("who", f"data/{path}").stdout
        assert re.search(r"admin +127[\d.]+:\d+ +1 +exclusive +10 +5 +\d+s\n", table)
    assert query_cli(cluster, "who", f"data/{path}")["handles"] == []


def test_handles_and_locks_have_their_own_ages(cluster, connect, path):
    start_time = time.monotonic()
    with open_file(connect(cluster, 1), path) as handle:
        time.sleep(4)
        handle.lock(0, 1)
        answer = query_cli(cluster, "who", f"data/{path}")
    handle_age, lock_age = (answer[key][0]["age_seconds"] for key in ("handles", "locks"))
    assert lock_age + 2 <= handle_age <= time.monotonic() - start_time


def test_waiters_are_in_queue_order(cluster, connect, path, executor):
    def list_waiters():
        return query_cli(cluster, "who", f"data/{path}")["waiters"]

    expected = [(2, 4), (0, 2), (1, 5), (2, 1), (0, 3)]
    with open_file(connect(cluster, 0), path) as holder:
        holder.lock(0, 10)
        for index, (node_id, length) in enumerate(expected):
            executor.submit(open_file(connect(cluster, node_id), path).lock, 0, length, timeout=60)
            wait_until(lambda: len(list_waiters()) == index + 1)
        assert select_fields(list_waiters(), "node", "length") == expected


def test_closing_a_handle_grants_the_waiter_and_is_audited(start_cluster, connect, executor):
    cluster = start_cluster(arguments=make_set_arguments("log_level=error"))
    session = connect(cluster, 1)
    holder, other = open_file(session, "a"), open_file(session, "b")
    holder.lock(0, 1)
    waiter = open_file(connect(cluster, 2), "a")
    grant = executor.submit(waiter.lock, 0, 1, timeout=60)
    wait_until(lambda: query_cli(cluster, "who", "data/a")["waiters"])
    handle_id = query_cli(cluster, "who", "data/a")["locks"][0]["handle"]

    cluster.run_cli("--node", 0, "handle", "close", handle_id)

    grant.result(timeout=10)
    with pytest.raises(godwit.Error, match="FILE_CLOSED"):
        holder.write(5, b"x")
    other.write(0, b"x")
    assert re.search(
        f'audit: action=force_close administrator="admin" session={handle_id.split(":")[0]} '
        rf'user="admin" client=127\S+ handle={holder.id} path="data/a"', read_log(cluster, 1))
    assert cluster.run_cli("handle", "close", handle_id, check=False).returncode == 3


def test_session_can_be_listed_shown_and_closed(cluster, connect, path):
    handle = open_file(connect(cluster, 2), path, share_mode="")
    handle.lock(0, 1)
    session_id = query_cli(cluster, "who", f"data/{path}")["handles"][0]["session"]
    sessions = query_cli(cluster, "session", "list", "--user", "ADMIN")["sessions"]
    assert (session_id, 2, 1, 1) in select_fields(
        sessions, "session", "node", "handle_count", "lock_count")
    assert query_cli(cluster, "session", "list", "--user", "nobody")["sessions"] == []
    assert f"data/{path}" in cluster.run_cli("session", "show", session_id).stdout

    cluster.run_cli("--node", 0, "session", "close", session_id)

    open_file(connect(cluster, 1), path, share_mode="").close()
    with pytest.raises(godwit.SessionLost):
        handle.write(0, b"x")
    assert f"session={session_id}" in read_log(cluster, 2)
    assert cluster.run_cli("session", "show", session_id, check=False).returncode == 3


def test_only_administrators_can_inspect_and_close(fresh_cluster):
    fresh_cluster.run_cli("user", "add", "other", "--admin", input="a long password\n")
    fresh_cluster.run_cli("user", "demote", "admin")
    for arguments in (["who", "data"], ["session", "close", "1"], ["doctor"]):
        assert fresh_cluster.run_cli(*arguments, check=False).returncode == 5


def test_large_answer_is_paged_and_large_session_is_truncated(cluster, connect, test_directory):
    path = f"{test_directory}/{'n' * 250}"
    sessions = [connect(cluster, index % 3) for index in range(12)]
    handles = [open_file(session, path) for session in sessions for _ in range(150)]
    listed = query_cli(cluster, "who", f"data/{path}")["handles"]
    assert len({entry["handle"] for entry in listed}) == len(listed) == len(handles)

    handles += [open_file(sessions[0], path) for _ in range(400)]
    assert query_cli(cluster, "who", f"data/{path}", exit_code=9)["is_truncated"]


def test_silent_node_is_named_in_a_partial_answer(start_cluster, connect):
    cluster = start_cluster(arguments=make_set_arguments(
        "testing.kill_timer=false", "cluster.fencing=command", 'cluster.fence_agent=["/bin/false"]',
        "2:testing.host_id=other"))
    handles = [open_file(connect(cluster, node_id), "a") for node_id in (1, 2)]
    listed = query_cli(cluster, "who", "data/a")["handles"]
    handle_ids = dict(select_fields(listed, "node", "handle"))
    assert len(handle_ids) == len(handles)
    cluster.pause_node(2)

    answer = query_cli(cluster, "--node", 0, "who", "data/a", exit_code=9)
    assert answer["silent_nodes"] == [2]
    assert select_fields(answer["handles"], "node") == [(1,)]
    assert select_fields(answer["bounds"], "node", "is_complete") == [(2, True)]
    status = cluster.run_cli("--node", 0, "status", check=False)
    assert "Node 2 does not answer. Requests wait if they conflict" in status.stdout
    result = cluster.run_cli("--node", 0, "handle", "close", handle_ids[2], check=False)
    assert result.returncode == 9 and "no answer from node 2" in result.stderr
    problems = query_cli(cluster, "--node", 0, "doctor", exit_code=10)["problems"]
    assert any("confirm-dead 2" in problem["remedy"] for problem in problems)
    cluster.resume_node(2)


def test_hot_files_are_ranked_across_nodes(fresh_cluster, connect, executor):
    is_done = threading.Event()

    def generate_load(session):
        with open_file(session, "hot") as hot:
            while not is_done.is_set():
                for _ in range(5):
                    hot.write(0, b"x")
                with open_file(session, "warm") as warm:
                    warm.lock(0, 1, exclusive=False)

    loads = [executor.submit(generate_load, connect(fresh_cluster, node_id)) for node_id in (1, 2)]
    try:
        hot, warm = query_cli(fresh_cluster, "--node", 0, "hot-files")["files"]
    finally:
        is_done.set()
    for load in loads:
        load.result()
    assert select_fields([hot, warm], "path", "nodes") == [
        ("data/hot", [1, 2]), ("data/warm", [1, 2])]
    assert hot["io_count"] > warm["open_count"] > 0 and warm["lock_count"] > 0
    assert hot["lock_count"] == warm["io_count"] == 0
    assert query_cli(fresh_cluster, "hot-files", "--seconds", 1)["files"] == []


def test_record_is_shown_without_moving_it(cluster, connect, path):
    (cluster.share_directory / path).touch()
    (cluster.share_directory / path).chmod(0o666)
    assert query_cli(cluster, "record", f"data/{path}")["data_master"] is None
    with open_file(connect(cluster, 1), path) as handle:
        answers = [query_cli(cluster, "--node", node_id, "record", f"data/{path}")
                   for node_id in (0, 2, 1)]
        assert answers == [answers[0]] * 3
        assert answers[0]["data_master"] == 1
        assert answers[0]["inode"] == (cluster.share_directory / path).stat().st_ino
        handle.lock(0, 1)
        latest = query_cli(cluster, "record", f"data/{path}")
        assert latest["sequence_number"] > answers[0]["sequence_number"]


def test_failover_appears_in_addresses_and_recoveries(fresh_cluster, connect):
    def list_addresses():
        addresses = query_cli(fresh_cluster, "--node", 0, "addresses")["addresses"]
        return {address["home_node"]: address for address in addresses}

    with open_file(connect(fresh_cluster, 1), "a"):
        wait_until(lambda: all(entry["node"] == home for home, entry in list_addresses().items()))
        # Only the command's own session, which names no node, uses a public address.
        addresses = query_cli(fresh_cluster, "addresses")["addresses"]
        assert sorted(entry["session_count"] for entry in addresses) == [0, 0, 1]
        fresh_cluster.kill_node(2)
        wait_until(lambda: fresh_cluster.get_node_status(2)["state"] == "down")
        wait_until(lambda: list_addresses()[2]["node"] in (0, 1))
        fresh_cluster.start_node(2)
        recoveries = query_cli(fresh_cluster, "--node", 2, "recoveries")["recoveries"]
    causes = [recovery["cause"] for recovery in recoveries]
    index = causes.index("node 2 left")
    assert causes[index + 1] == "node 2 joined"
    assert recoveries[index]["record_count"] == 1
    assert 0 < max(recoveries[index]["phase_us"].values()) <= recoveries[index]["frozen_us"]


@pytest.mark.parametrize("arguments, exit_code, message", [
    ("who data/missing", 3, 'cannot inspect "data/missing": not found'),
    ("record missing/file", 3, "no such share"),
    ("session close xyz", 2, "expected an ID"),
    ("session close 1234", 3, "not found"),
    ("handle close 1234", 2, "expected SESSION:NUMBER"),
    ("hot-files --seconds 11", 2, "expected 1 to 10"),
])
def test_invalid_argument_is_explained(cluster, arguments, exit_code, message):
    result = cluster.run_cli(*arguments.split(), check=False)
    assert result.returncode == exit_code and message in result.stderr
