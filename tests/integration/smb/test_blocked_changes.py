"""A change that the storage blocks precedes later changes of its range, or takes no effect."""

import contextlib
import functools
import signal
import struct
import time
from concurrent.futures import ThreadPoolExecutor, wait

import godwit
import pytest

from local_cluster import wait_until
from smb.drain_helpers import drain_node
from smb.drain_helpers import run_set_up
from smb.leasing_client import LEASE, OPLOCK_BREAK, LeasingClient, encode_caching
from smb.raw_client import (EMPTY_BODY, Command, Control, RawClient, Status, encode_create,
                            encode_write)
from smb.samba_programs import get_credentials, get_smb_address
from smb.test_controls import copy_chunks
from smb.test_ended_sessions import OPEN_IF, OVERWRITE_IF, read_file, save_file
from test_request_order import create_file_of_master, hosts  # noqa: F401

END_OF_FILE_CLASS, HIDDEN, BATCH_OPLOCK = 20, 2, 9
SAVE_TIME = 2  # In seconds. It suffices for a save that does not wait.


@pytest.fixture
def mounted_cluster(mount_slow_storage, start_mounted_cluster, connect_smb):
    """(cluster, the storage of node 0). Each node has its own mount, and no fence succeeds."""
    storages = [mount_slow_storage() for _ in range(3)]
    cluster = start_mounted_cluster([storage.mount_point for storage in storages], [
        "cluster.fencing=command", 'cluster.fence_agent=["/bin/false"]'])
    save_file(connect_smb(cluster, 1), "file")
    return cluster, storages[0]


@contextlib.contextmanager
def block_change(storage, client, change):
    """The client also holds `locked`, until its session has completed the change."""
    client.open_file("locked", share="")
    file_id = client.open_file("file")
    operation, command, body = {
        "write": ("write", Command.WRITE, encode_write(file_id, 0, b"stale data")),
        "truncation": ("setattr", Command.SET_INFO,
                       struct.pack("<HBBIH6x16s8x", 33, 1, END_OF_FILE_CLASS, 8, 96, file_id)),
        "overwrite": ("setattr", Command.CREATE, encode_create("file", disposition=OVERWRITE_IF)),
        "attributes": ("setxattr", Command.CREATE,
                       encode_create("file", disposition=OVERWRITE_IF, attributes=HIDDEN)),
    }[change]
    with storage.add_rule(operation, path="data/file", block=True, max_count=1) as rule:
        client.send_request(command, body)
        rule.wait_until_blocked()
        yield


def rewrite_file(client, disposition=OPEN_IF):
    file_id = client.open_file("file", disposition=disposition)
    assert client.write_data(file_id, 0, b"newer data") == Status.SUCCESS
    assert client.close_file(file_id) == Status.SUCCESS


def start_save(executor, client, disposition=OPEN_IF):
    save = executor.submit(rewrite_file, client, disposition)
    wait([save], SAVE_TIME)
    return save


def has_session(cluster, client):
    return f"{client.session_id:x}" in cluster.run_cli("--node", 1, "session", "list").stdout


def wait_for_eviction(cluster):
    wait_until(lambda: "fencing" in cluster.run_cli("--node", 1, "status", check=False).stdout)


def check_save(client, save):
    save.result()
    wait_until(lambda: client.try_open("locked") == Status.SUCCESS)
    assert read_file(client, "file") == b"newer data"


@pytest.mark.parametrize("change, disposition", [
    ("write", OPEN_IF), ("write", OVERWRITE_IF), ("truncation", OPEN_IF), ("overwrite", OPEN_IF),
    ("attributes", OPEN_IF)])
def test_blocked_change_does_not_replace_a_later_save(
        mounted_cluster, connect_smb, change, disposition):
    cluster, storage = mounted_cluster
    old_client = connect_smb(cluster, 0)
    with ThreadPoolExecutor() as executor, block_change(storage, old_client, change):
        client = connect_smb(cluster, 1, previous_session_id=old_client.session_id)
        save_file(client, "other")
        save = start_save(executor, client, disposition)
    check_save(client, save)


@pytest.mark.parametrize("end", ["disconnection", "logoff", "forced_drain"])
@pytest.mark.usefixtures("without_connection_moves")  # Its client must be disconnected.
def test_blocked_write_does_not_replace_another_clients_save(mounted_cluster, connect_smb, end):
    cluster, storage = mounted_cluster
    old_client, client = connect_smb(cluster, 0), connect_smb(cluster, 1)
    assert has_session(cluster, old_client)
    with ThreadPoolExecutor() as executor, block_change(storage, old_client, "write"):
        if end == "disconnection":
            old_client.close()
        elif end == "logoff":
            old_client.send_request(Command.LOGOFF, EMPTY_BODY)
        else:
            drain = executor.submit(drain_node, cluster, 0, "--node", 1)
        wait_until(lambda: not has_session(cluster, old_client))
        save = start_save(executor, client)
    if end == "forced_drain":
        drain.result()
    check_save(client, save)


def test_blocked_write_of_a_connected_client_delays_only_an_overlapping_save(
        mounted_cluster, connect_smb):
    cluster, storage = mounted_cluster
    client = connect_smb(cluster, 1)
    with ThreadPoolExecutor() as executor, block_change(storage, connect_smb(cluster, 0), "write"):
        file_id = client.open_file("file")
        assert client.write_data(file_id, 10, b"!") == client.close_file(file_id) == Status.SUCCESS
        save = start_save(executor, client)
        assert not save.done()
    save.result()
    assert read_file(client, "file") == b"newer data!"


def zero_file(client, file_id):
    return client.control_file(file_id, Control.SET_ZERO_DATA, struct.pack("<QQ", 0, 20))[0]


def copy_two_chunks(client, file_id):
    return copy_chunks(client, client.open_file("source"), file_id, [(0, 0, 10), (10, 10, 10)])[0]


def write_under_lock(client, file_id):
    assert client.lock_range(file_id, 0, 20) == Status.SUCCESS
    return client.write_data(file_id, 0, b"x" * 20)


def write_end(client, file_id):
    return client.write_data(file_id, 15, b"newer")


def truncate_file(client, file_id):
    return client.set_info(file_id, END_OF_FILE_CLASS, struct.pack("<Q", 15))


@pytest.mark.parametrize("path, operations, change, later_change, end", [
    ("file", ["write", "fallocate"], zero_file, write_end, b"newer"),
    ("file", ["write"], copy_two_chunks, write_end, b"newer"),
    ("file", ["write"], write_under_lock, truncate_file, b""),
    ("file", ["setattr"], truncate_file, write_end, b"newer"),
    ("file:stream", ["setxattr"], zero_file, write_end, b"newer")])
def test_blocked_change_precedes_a_later_one_of_its_last_bytes(
        mounted_cluster, connect_smb, path, operations, change, later_change, end):
    cluster, storage = mounted_cluster
    client, other = connect_smb(cluster, 0), connect_smb(cluster, 1)
    file_id, other_id = client.open_file(path), other.open_file(path)
    for each in (file_id, client.open_file("source")):
        assert client.write_data(each, 0, b"o" * 20) == Status.SUCCESS
    with ThreadPoolExecutor() as executor, \
            storage.add_rule(*operations, path="data/file", block=True, max_count=1) as rule:
        outcomes = [executor.submit(change, client, file_id)]
        rule.wait_until_blocked()
        outcomes.append(executor.submit(later_change, other, other_id))
        assert not wait(outcomes, 0.5).done
    assert [outcome.result() for outcome in outcomes] == [Status.SUCCESS] * 2
    assert client.close_file(file_id) == Status.SUCCESS
    assert read_file(other, path)[15:] == end


@pytest.mark.parametrize("disposition", ["open", "overwrite_if"])
def test_stop_moves_a_session_whose_save_waits(mounted_cluster, connect_smb, connect, disposition):
    cluster, storage = mounted_cluster
    old_client, session = connect_smb(cluster, 0), connect(cluster, 1)
    locked_handle = session.open("data", "other", "rw", "rwd", "create")
    locked_handle.lock(0, 10)

    def save_natively():
        with session.open("data", "file", "rw", "rwd", disposition) as handle:
            handle.write(0, b"newer data")

    with ThreadPoolExecutor() as executor, block_change(storage, old_client, "write"):
        client = connect_smb(cluster, 2, previous_session_id=old_client.session_id)
        save = executor.submit(save_natively)
        wait([save], SAVE_TIME)
        cluster.terminate_node(1)
        assert client.lock_range(client.open_file("other")) == Status.LOCK_NOT_GRANTED
    check_save(client, save)


def test_death_of_the_blocked_node_releases_the_save(mounted_cluster, connect_smb):
    cluster, storage = mounted_cluster
    old_client = connect_smb(cluster, 0)
    with ThreadPoolExecutor() as executor, block_change(storage, old_client, "write"):
        client = connect_smb(cluster, 1, previous_session_id=old_client.session_id)
        save = start_save(executor, client)
        cluster.kill_node(0)
        wait_for_eviction(cluster)
        assert not save.done()
        cluster.run_cli("--node", 1, "node", "confirm-dead", 0)
        save.result()


@pytest.mark.parametrize("oplock_level", [LEASE, BATCH_OPLOCK])
def test_acknowledgement_does_not_overtake_a_cached_write(
        mounted_cluster, connect_smb, oplock_level):
    cluster, storage = mounted_cluster
    holder = connect_smb(cluster, 0, LeasingClient)
    handle = holder.open_leased("file", oplock_level=oplock_level)
    with ThreadPoolExecutor() as executor, \
            storage.add_rule("write", path="data/file", block=True) as rule:
        read = executor.submit(read_file, connect_smb(cluster, 1), "file")
        notification = holder.receive_break()
        holder.send_request(Command.WRITE, encode_write(handle.file_id, 0, b"cached"))
        holder.send_request(OPLOCK_BREAK, (
            struct.pack("<H6x16sI8x", 36, handle.key, encode_caching(notification.retained))
            if oplock_level == LEASE else
            struct.pack("<HB5x16s", 24, notification.retained, handle.file_id)))
        rule.wait_until_blocked()
        wait([read], SAVE_TIME)
    assert read.result() == b"cached"
    assert [holder.receive_final_response().status for _ in range(2)] == [Status.SUCCESS] * 2


def test_acknowledgement_awaits_a_cached_write_of_another_connection(mounted_cluster, connect_smb):
    cluster, storage = mounted_cluster
    holder, writer = (connect_smb(cluster, 0, LeasingClient) for _ in range(2))
    handle = writer.open_leased("file", key=holder.open_leased("file").key)
    with ThreadPoolExecutor() as executor, \
            storage.add_rule("write", path="data/file", block=True) as rule:
        read = executor.submit(read_file, connect_smb(cluster, 1), "file")
        notification = holder.receive_break()
        writer.send_request(Command.WRITE, encode_write(handle.file_id, 0, b"cached"))
        rule.wait_until_blocked()
        acknowledgement = executor.submit(holder.acknowledge_break, notification)
        wait([read], SAVE_TIME)
    assert read.result() == b"cached"
    acknowledgement.result()


def test_cached_write_that_outlasts_its_break_replaces_no_save(mounted_cluster, connect_smb):
    cluster, storage = mounted_cluster
    holder, client = connect_smb(cluster, 0, LeasingClient), connect_smb(cluster, 1)
    handle = holder.open_leased("file")
    client.socket.settimeout(60)
    with ThreadPoolExecutor() as executor, \
            storage.add_rule("write", path="data/file", block=True) as rule:
        holder.send_request(Command.WRITE, encode_write(handle.file_id, 0, b"stale data"))
        rule.wait_until_blocked()
        # A break of only handle caching times out even while a cached write is blocked.
        assert client.try_open("file", "r", "r") == Status.SHARING_VIOLATION
        client.open_file("file")
        save = start_save(executor, client)
    assert holder.receive_final_response().status == Status.SUCCESS
    check_save(client, save)


def test_save_waits_for_the_blocked_write_of_a_silent_node(mounted_cluster, connect_smb):
    cluster, storage = mounted_cluster
    old_client, other_client = connect_smb(cluster, 0), connect_smb(cluster, 1)
    other_file_id = other_client.open_file("file")
    with ThreadPoolExecutor() as executor, block_change(storage, old_client, "write"):
        cluster.pause_node(0)
        wait_for_eviction(cluster)
        client = connect_smb(cluster, 1, previous_session_id=old_client.session_id)
        save_file(client, "other")
        assert other_client.write_data(other_file_id, 100, b"x") == Status.SUCCESS
        save = start_save(executor, client)
        is_saved = save.done()
        cluster.kill_node(0)
        cluster.run_cli("--node", 1, "node", "confirm-dead", 0)
        save.result()
    assert not is_saved


def test_save_waits_for_a_node_that_is_present_only_through_a_third(
        hosts, connect_smb, connect):  # noqa: F811
    """Node 1 cannot know whether node 0 has a blocked write. The cluster evicts either of them."""
    observer = connect(hosts, 2)
    path = create_file_of_master(connect(hosts, 1), 1)
    old_client, other_client = connect_smb(hosts, 0), connect_smb(hosts, 1)
    for each in (other_client, old_client):
        assert each.write_data(each.open_file(path), 0, b"older data") == Status.SUCCESS
    address, credentials = get_smb_address(hosts, 1), get_credentials(hosts)
    generation = observer.administer("cluster_status").generation
    with contextlib.closing(RawClient(address)) as client, contextlib.suppress(ConnectionError):
        hosts.disconnect_nodes(0, 1)
        client.log_on(*credentials, previous_session_id=old_client.session_id)
        client.connect_tree()
        client.write_data(client.open_file(path), 0, b"newer data")
    assert observer.administer("cluster_status").generation > generation


@pytest.mark.parametrize("is_moved", [False, True])
def test_native_save_waits_for_the_blocked_write_of_a_silent_node(
        mounted_cluster, connect, is_moved):
    cluster, storage = mounted_cluster
    connect(cluster, 1).open("data", "file", "rw", "rwd")
    session = connect(cluster, 0, timeout=5)
    handle = session.open("data", "file", "rw", "rwd")

    def save_natively(path):
        with session.open("data", path, "rw", "rwd", "open_if") as new_handle:
            new_handle.write(0, b"newer data")

    with run_set_up(), ThreadPoolExecutor() as executor, \
            storage.add_rule("write", path="data/file", block=True, max_count=1) as rule:
        write = executor.submit(handle.write, 0, b"stale data")
        rule.wait_until_blocked()
        cluster.pause_node(0)
        assert isinstance(write.exception(), godwit.SessionLost)
        wait_for_eviction(cluster)
        save_natively("other")
        if is_moved:
            # --force closes the fixture's SMB session, and moves native ones.
            drain_node(cluster, session.node_id, "--node", 1)
        save = executor.submit(save_natively, "file")
        wait([save], SAVE_TIME)
        is_saved = save.done()
        cluster.kill_node(0)
        cluster.run_cli("--node", 1, "node", "confirm-dead", 0)
        save.result()
    assert not is_saved


@pytest.fixture
def connect_successor(connect, monkeypatch):
    """Returns a session on node 1, as after a failure of only its client's path to `previous`."""
    def start_session(cluster, previous):
        with monkeypatch.context() as patch:
            patch.setattr(godwit._session, "start_session", functools.partial(
                godwit._setup.start_session, previous_session_id=previous.id))
            return connect(cluster, 1)

    return start_session


def test_blocked_open_of_a_kept_session_truncates_no_later_save(
        mounted_cluster, connect, connect_successor):
    cluster, storage = mounted_cluster
    with run_set_up(), ThreadPoolExecutor() as executor, \
            storage.add_rule("open", path="data/file", block=True, max_count=1) as rule:
        previous = connect(cluster, 0)
        executor.submit(previous.open, "data", "file", "rw", "rwd", "overwrite_if")
        rule.wait_until_blocked()
        handle = connect_successor(cluster, previous).open("data", "file", "rw", "rwd")
        handle.write(0, b"newer data")
        handle.flush()
    assert handle.read(0, 64) == b"newer data"


def test_unrelated_logon_delays_no_disjoint_write(mounted_cluster, connect, connect_successor):
    cluster, storage = mounted_cluster
    with run_set_up(), ThreadPoolExecutor() as executor, \
            storage.add_rule("write", path="data/file", block=True, max_count=1) as rule:
        handles = [connect(cluster, node_id).open("data", "file", "rw", "rwd")
                   for node_id in (0, 1)]
        executor.submit(handles[0].write, 0, b"first")
        rule.wait_until_blocked()
        successor = connect_successor(cluster, connect(cluster, 0))
        successor.open("data", "other", "w", "rwd", "create").write(0, b"data")
        is_written = wait([executor.submit(handles[1].write, 1 << 20, b"data")], SAVE_TIME).done
    assert is_written


def test_native_save_waits_for_the_blocked_write_of_a_session_that_its_node_keeps(
        mounted_cluster, connect, connect_successor):
    cluster, storage = mounted_cluster
    previous = connect(cluster, 0)
    handle = previous.open("data", "file", "rw", "rwd")
    with ThreadPoolExecutor() as executor:
        with storage.add_rule("write", path="data/file", block=True, max_count=1) as rule:
            executor.submit(handle.write, 0, b"stale data")
            rule.wait_until_blocked()
            new_handle = connect_successor(cluster, previous).open("data", "file", "rw", "rwd")
            save = executor.submit(new_handle.write, 0, b"newer data")
            wait([save], SAVE_TIME)
        save.result()
    assert new_handle.read(0, 64) == b"newer data"


@pytest.mark.parametrize("signal_name", ["SIGINT", "SIGKILL"])
def test_blocked_write_of_a_failed_node_replaces_no_other_clients_save(
        mounted_cluster, connect_smb, signal_name):
    cluster, storage = mounted_cluster
    with run_set_up():
        old_client, client = connect_smb(cluster, 0), connect_smb(cluster, 1)
        file_id = client.open_file("file")
        with ThreadPoolExecutor() as executor, block_change(storage, old_client, "write"):
            cluster.processes[0].send_signal(signal.Signals[signal_name])
            wait_for_eviction(cluster)
            save = executor.submit(client.write_data, file_id, 0, b"newer data")
            wait([save], 3 * SAVE_TIME)
            storage.disable_rules()
            cluster.processes[0].wait()
            cluster.run_cli("--node", 1, "node", "confirm-dead", 0)
        assert save.result() == client.close_file(file_id) == Status.SUCCESS
    assert read_file(client, "file") == b"newer data"


def test_write_that_starts_during_an_exit_replaces_no_save(mounted_cluster, connect_smb, connect):
    """A write may start before, during or after the exit."""
    cluster, storage = mounted_cluster
    paths = [f"file{index}" for index in range(4)]
    handles = [connect(cluster, 0).open("data", path, "rw", "rwd", "create") for path in paths]
    clients = [connect_smb(cluster, 1) for _ in paths]
    file_ids = [client.open_file(path) for client, path in zip(clients, paths)]
    for handle in handles:
        handle.write(0, b"first data")
    with ThreadPoolExecutor(2 * len(paths)) as executor, \
            storage.add_rule("write", path="data/file?", block=True) as rule:
        executor.submit(handles[0].write, 0, b"stale data")
        rule.wait_until_blocked()
        cluster.processes[0].send_signal(signal.SIGINT)
        for handle in handles[1:]:
            time.sleep(0.01)
            executor.submit(handle.write, 0, b"stale data")
        wait_for_eviction(cluster)
        saves = [executor.submit(client.write_data, file_id, 0, b"newer data")
                 for client, file_id in zip(clients, file_ids)]
        wait(saves, 3 * SAVE_TIME)
        storage.disable_rules()
        cluster.processes[0].wait()
        cluster.run_cli("--node", 1, "node", "confirm-dead", 0)
    for client, file_id, path, save in zip(clients, file_ids, paths, saves):
        assert save.result() == client.close_file(file_id) == Status.SUCCESS
        assert read_file(client, path) == b"newer data"


def test_zeroing_follows_a_blocked_write_beyond_the_end(mounted_cluster, connect_smb):
    cluster, storage = mounted_cluster
    old_client = connect_smb(cluster, 0)
    old_client.open_file("locked", share="")
    old_file_id = old_client.open_file("empty")
    with (ThreadPoolExecutor() as executor,
          storage.add_rule("write", path="data/empty", block=True, max_count=1) as rule):
        old_client.send_request(Command.WRITE, encode_write(old_file_id, 0, b"stale"))
        rule.wait_until_blocked()
        client = connect_smb(cluster, 1, previous_session_id=old_client.session_id)
        zeroing = executor.submit(client.control_file, client.open_file("empty"),
                                  Control.SET_ZERO_DATA, struct.pack("<QQ", 0, 100))
        wait([zeroing], SAVE_TIME)
    assert zeroing.result()[0] == Status.SUCCESS
    wait_until(lambda: client.try_open("locked") == Status.SUCCESS)
    assert b"stale" not in read_file(client, "empty")
