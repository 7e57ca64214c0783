"""Requests that wait for something with which they do not conflict."""

import time
from concurrent.futures import ThreadPoolExecutor

from administration.helpers import open_file
from expected_failure import expect_failure, known_issue
from known_issues.slow.responses import is_answered
from local_cluster import LOCK_RELEASE_TIMEOUT, wait_until
from smb.raw_client import EMPTY_BODY, Command, Status, encode_close, encode_write
from smb.test_leases import RENAME, encode_rename, send_set_info
from test_many_blocked_files import blocked_node  # noqa: F401
from test_replaced_masters import start_sole_survivor

pytestmark = known_issue


def test_five_blocked_files_delay_no_other_file(blocked_node):  # noqa: F811
    _, other_handle, executor, _ = blocked_node
    read = executor.submit(other_handle.read, 0, 1)
    with expect_failure():
        wait_until(read.done, 10, "the read")


def test_sole_survivor_grants_unrelated_locks(start_cluster, connect, exit_stack):
    cluster, _, handles = start_sole_survivor(start_cluster, connect, exit_stack)
    requests = [handle.lock_async(100, 1) for handle in handles]
    time.sleep(LOCK_RELEASE_TIMEOUT)
    waiting_count = sum(not request.done() for request in requests)
    for node_id in (2, 3):
        cluster.run_cli("--node", 1, "node", "confirm-dead", node_id)
    with expect_failure():
        assert waiting_count == 0


def test_forced_close_beside_a_blocked_write_releases_other_files(
        start_slow_cluster, connect, exit_stack):
    cluster, storage = start_slow_cluster(1)
    cluster.run_cli("user", "add", "alice", input="password")
    cluster.run_cli("share", "access", "data", "alice", "write")
    other_handle = open_file(connect(cluster), "other")
    session = connect(cluster, user="alice", password="password")
    open_file(session, "other").lock(0, 1)
    request = other_handle.lock_async(0, 1)
    assert request.wait_until_queued(10)
    executor = exit_stack.enter_context(ThreadPoolExecutor())
    with storage.add_rule("write", path="data/blocked", block=True) as rule:
        executor.submit(open_file(session, "blocked").write, 0, b"x")
        rule.wait_until_blocked()
        executor.submit(cluster.run_cli, "user", "disable", "alice")
        time.sleep(LOCK_RELEASE_TIMEOUT)
        is_granted = request.done()
    request.result(30)
    with expect_failure():
        assert is_granted


def test_close_behind_a_waiting_rename_ends_its_lease(start_cluster, connect_leasing):
    """Each rename waits for the other client's break, which that answers with a close."""
    cluster = start_cluster(1)
    clients = [connect_leasing(cluster) for _ in range(2)]
    file_ids = [client.open_leased("file", "RH", access="rd").file_id for client in clients]
    for client, file_id in zip(clients, file_ids):
        send_set_info(client, file_id, RENAME, encode_rename(file_id.hex()))
    start_time = time.monotonic()
    for client, file_id in zip(clients, file_ids):
        client.send_request(Command.CLOSE, encode_close(file_id))
    clients[0].socket.settimeout(60)
    for _ in range(2):
        clients[0].receive_final_response()
    with expect_failure():
        assert time.monotonic() - start_time < 15


def test_tree_disconnect_does_not_wait_for_another_share(
        start_cluster, mount_slow_storage, connect_leasing):
    cluster, storage = start_cluster(1), mount_slow_storage()
    cluster.run_cli("share", "add", "archive", storage.mount_point, "--write=*")
    client = connect_leasing(cluster)
    client.open_file("file")
    tree_id = client.tree_id
    assert client.connect_tree("archive") == Status.SUCCESS
    file_id = client.open_file("blocked")
    with storage.add_rule("write", path="blocked", block=True) as rule:
        client.send_request(Command.WRITE, encode_write(file_id, 0, b"x"))
        rule.wait_until_blocked()
        client.tree_id = tree_id
        client.send_request(Command.TREE_DISCONNECT, EMPTY_BODY)
        with expect_failure():
            assert is_answered(client, client.receive_final_response)
