"""A file or volume that the storage blocks leaves a node's threads to the others."""

import errno
import resource
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from administration.helpers import open_file
from local_cluster import wait_until
from smb.leasing_client import LeasingClient
from smb.raw_client import (EMPTY_BODY, Command, RawClient, Status, encode_close, encode_create,
                            encode_read, encode_text, encode_write)
from smb.samba_programs import get_credentials, get_smb_address

REQUEST_COUNT = 1100  # Above a node's storage threads.
OPEN_COUNT = 800  # Above the descriptors of `small_network_share`.
CLOSE_COUNT = 300
TIMEOUT = 20


@pytest.fixture
def network_share(mount_slow_storage, start_cluster, exit_stack):
    """A cluster of two nodes on local storage, and the SlowStorage of its share `cad`."""
    if resource.getrlimit(resource.RLIMIT_NOFILE)[1] < 16384:
        pytest.skip("the limit on open files is below 16384")
    storage = mount_slow_storage()
    cluster = start_cluster(2)
    exit_stack.callback(storage.disable_rules)
    (storage.mount_point / "cad").mkdir()
    cluster.run_cli("share", "add", "cad", storage.mount_point / "cad", "--write=admin")
    return cluster, storage


@pytest.fixture
def executor():
    with ThreadPoolExecutor() as executor:
        yield executor


@pytest.fixture
def connect_smb(exit_stack):
    def connect(cluster, share, client_class=RawClient):
        client = client_class(get_smb_address(cluster, 0))
        exit_stack.callback(client.close)
        assert client.log_on(*get_credentials(cluster)) == Status.SUCCESS
        assert client.connect_tree(share) == Status.SUCCESS
        return client

    return connect


def save_file(session, share):
    with session.open(share, "other", "w", "", "overwrite_if") as file:
        file.write(0, b"new")


def send_requests(client, command, bodies):
    """Returns when the node has started all of them."""
    for body in bodies:
        client.send_request(command, body)
    for _ in bodies:
        assert client.receive_response().status == Status.PENDING


@pytest.mark.parametrize("file_count, share_mode", [(1, "r"), (REQUEST_COUNT, "rw")])
def test_blocked_reads_delay_no_other_volume(network_share, connect, connect_smb, executor,
                                             file_count, share_mode):
    cluster, storage = network_share
    for index in range(file_count):
        (storage.backing_directory / f"cad/part{index}").write_bytes(b"x")
    session, client = connect(cluster, 0), connect_smb(cluster, "cad")
    file_ids = [client.open_file(f"part{index % file_count}", "r", share_mode)
                for index in range(REQUEST_COUNT)]
    with storage.add_rule(path="cad/part*", block=True):
        send_requests(client, Command.READ, [encode_read(file_id, 1) for file_id in file_ids])
        executor.submit(save_file, session, "data").result(TIMEOUT)
        executor.submit(session.commit, "settings", put={b"key": b"value"}).result(TIMEOUT)
        if file_count == 1:
            executor.submit(save_file, session, "cad").result(TIMEOUT)


@pytest.fixture
def small_network_share(network_share):
    """The same, but a node has about 100 descriptors for operations and 650 for its cache."""
    cluster, _ = network_share
    cluster.restart_with_descriptor_limit(2048)
    return network_share


@pytest.mark.parametrize("file_count", [1, OPEN_COUNT])
def test_blocked_opens_delay_no_other_volume(small_network_share, connect, connect_smb, executor,
                                             file_count):
    cluster, storage = small_network_share
    for index in range(file_count):
        (storage.backing_directory / f"cad/part{index}").write_bytes(b"x")
    session, client = connect(cluster, 0), connect_smb(cluster, "cad")
    for index in range(file_count):
        session.stat("cad", f"part{index}")  # So that no open is still in its lookup.
    with storage.add_rule("open", path="cad/part*", block=True):
        send_requests(client, Command.CREATE, [encode_create(f"part{index % file_count}", "r")
                                               for index in range(OPEN_COUNT)])
        executor.submit(save_file, session, "data").result(TIMEOUT)
        if file_count == 1:
            executor.submit(save_file, session, "cad").result(TIMEOUT)


def test_blocked_closes_delay_no_other_volume(small_network_share, connect, connect_smb, executor):
    cluster, storage = small_network_share
    for index in range(CLOSE_COUNT):
        (storage.backing_directory / f"cad/part{index}").write_bytes(b"x")
    session, client = connect(cluster, 0), connect_smb(cluster, "cad")
    file_ids = [client.open_file(f"part{index}", "r") for index in range(CLOSE_COUNT)]

    def open_files():
        return [session.open("data", str(index), disposition="create")
                for index in range(OPEN_COUNT)]

    with storage.add_rule("flush", path="cad/part*", block=True):
        for file_id in file_ids:
            assert client.execute_request(Command.CLOSE, encode_close(file_id)).status == 0
        executor.submit(open_files).result(TIMEOUT)


def test_connections_to_a_blocked_volume_delay_no_other(network_share, connect, connect_smb,
                                                        executor):
    cluster, storage = network_share
    session, path = connect(cluster, 0), encode_text(r"\\server\cad")
    body = (9).to_bytes(4, "little") + bytes([72, 0, len(path), 0]) + path
    with storage.add_rule(block=True):
        for _ in range(REQUEST_COUNT):
            client = connect_smb(cluster, "data")
            client.send_request(Command.TREE_CONNECT, body)
            time.sleep(0.005)  # The node discards a request whose connection it finds closed.
            client.close()
        executor.submit(save_file, session, "data").result(TIMEOUT)
        executor.submit(session.commit, "settings", put={b"key": b"value"}).result(TIMEOUT)


def test_drain_with_a_blocked_file_delays_no_other_write(network_share, connect, connect_smb,
                                                         executor):
    cluster, storage = network_share
    client = connect_smb(cluster, "data")
    file_id = client.open_file("other")
    files = [connect(cluster, 0).open("cad", "database", "rw", "rw", "open_if") for _ in range(70)]
    for file in files:
        file.write(0, b"x")
    with storage.add_rule("fsync", path="cad/database", block=True) as rule:
        executor.submit(cluster.run_cli, "node", "drain", 0, check=False)
        rule.wait_until_blocked()
        for _ in range(50):  # The drain starts the sessions' syncs meanwhile.
            write = executor.submit(client.write_data, file_id, 0, b"x")
            assert write.result(TIMEOUT) == Status.SUCCESS
            time.sleep(0.1)


def test_outage_that_fails_calls_costs_no_lock(start_slow_cluster, connect):
    """GlusterFS's client answers with ENOTCONN while a brick restarts."""
    cluster, storage = start_slow_cluster(3)
    file = connect(cluster, 0).open("data", "file", "rw", "", "create")
    file.lock(0, 1)
    with storage.add_rule("read", "write", "flush", "fsync", "getattr", "lookup", "open",
                          error=errno.ENOTCONN):
        time.sleep(2)
    file.unlock(0, 1)
    wait_until(lambda: len(cluster.get_active_node_ids()) == 3)


@pytest.mark.parametrize("has_lock", [False, True])
def test_tree_disconnect_waits_for_another_share_only_with_a_lock(
        network_share, connect_smb, has_lock):
    cluster, storage = network_share
    client, other = (connect_smb(cluster, "data", LeasingClient) for _ in range(2))
    file_id, tree_id = client.open_file("file"), client.tree_id
    if has_lock:
        assert client.lock_range(file_id) == Status.SUCCESS
    assert client.connect_tree("cad") == Status.SUCCESS
    blocked_id = client.open_file("blocked")
    with storage.add_rule("write", path="cad/blocked", block=True) as rule:
        client.send_request(Command.WRITE, encode_write(blocked_id, 0, b"x"))
        rule.wait_until_blocked()
        client.tree_id = tree_id
        client.send_request(Command.TREE_DISCONNECT, EMPTY_BODY)
        if has_lock:
            time.sleep(1)
            assert other.write_data(other.open_file("file"), 0, b"x") == Status.FILE_LOCK_CONFLICT
        else:
            assert client.receive_final_response().status == Status.SUCCESS
    for _ in range(1 + has_lock):
        assert client.receive_final_response().status == Status.SUCCESS


def test_ended_session_keeps_its_lock_until_its_write_has_landed(network_share, connect, executor):
    cluster, storage = network_share
    cluster.run_cli("user", "add", "alice", input="password")
    for share in ("data", "cad"):
        cluster.run_cli("share", "access", share, "alice", "write")
    cluster.run_cli("acl", "set", "cad", "allow:alice:full")
    waiter = open_file(connect(cluster), "database")
    session = connect(cluster, user="alice", password="password")
    open_file(session, "database").lock(0, 1)
    request = waiter.lock_async(0, 1)
    assert request.wait_until_queued(TIMEOUT)
    journal = session.open("cad", "journal", "w", "", "create")
    with storage.add_rule("write", path="cad/journal", block=True) as rule:
        executor.submit(journal.write, 0, b"entry")
        rule.wait_until_blocked()
        executor.submit(cluster.run_cli, "user", "disable", "alice")
        time.sleep(2)
        assert not request.done()
    request.result(TIMEOUT)
    assert (storage.backing_directory / "cad/journal").read_bytes() == b"entry"
