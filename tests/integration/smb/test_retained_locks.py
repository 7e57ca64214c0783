"""A forced drain or a stop keeps the locks of the SMB handles that can reconnect."""

import contextlib
import functools
import json
import os
import select
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import godwit
from local_cluster import wait_until
from smb.drain_helpers import (RANGE, connect_at_public_address, drain_node, open_and_lock,
                               stop_node)
from smb.leasing_client import LeasingClient, LinuxClient
from smb.raw_client import (EMPTY_BODY, EXCLUSIVE, UNLOCK, Command, Status, encode_lock,
                            encode_read, encode_write)
from smb.samba_programs import get_credentials, get_smb_address

# Each test needs a stop or a drain that disconnects its client.
pytestmark = pytest.mark.usefixtures("without_connection_moves")


class MultiSessionClient(LeasingClient):
    """Each logon adds a session to its connection."""

    @functools.cache
    def negotiate_dialect(self):
        return super().negotiate_dialect()


def get_server_address(cluster, node_id):
    """Returns the address of the only session on `node_id`."""
    output = cluster.run_cli("--node", 0, "session", "list", "--json").stdout
    [address] = [session["server_address"] for session in json.loads(output)["sessions"]
                 if session["node"] == node_id]
    return address


def is_waiting(waiter):
    time.sleep(0.5)
    return not waiter.done()


@pytest.mark.parametrize("client_class", [LeasingClient, LinuxClient])
@pytest.mark.parametrize("vacate_node, next_node_id", [(stop_node, 0), (stop_node, 2),
                                                       (drain_node, 0), (drain_node, 2)])
def test_lock_stays_until_its_handle_reconnects(
        fresh_cluster, connect, connect_smb, client_class, vacate_node, next_node_id):
    old_client = connect_smb(fresh_cluster, 1, client_class)
    handle, waiter = open_and_lock(old_client, connect(fresh_cluster, 0), DHnQ=bytes(16))
    assert old_client.write_data(handle.file_id, 0, b"old") == Status.SUCCESS
    vacate_node(fresh_cluster)
    assert is_waiting(waiter)

    client = connect_smb(fresh_cluster, next_node_id, client_class,
                         previous_session_id=old_client.session_id)
    reconnected = client.reconnect_handle("file", handle)
    assert reconnected.status == Status.SUCCESS
    assert (reconnected.key, reconnected.caching) == (handle.key, "")
    assert connect_smb(fresh_cluster, 0, client_class).reconnect_handle(
        "file", handle).status == Status.OBJECT_NAME_NOT_FOUND
    assert client.write_data(reconnected.file_id, 3, b"new") == Status.SUCCESS
    assert is_waiting(waiter)
    assert client.lock_range(reconnected.file_id, *RANGE, flags=UNLOCK) == Status.SUCCESS
    waiter.result()
    assert (fresh_cluster.share_directory / "file").read_bytes() == b"oldnew"


def test_lock_ends_if_only_another_user_reconnects(
        fresh_cluster, connect, connect_leasing, connect_socket):
    add_user(fresh_cluster)
    handle, waiter = open_and_lock(connect_leasing(fresh_cluster, 1), connect(fresh_cluster, 0),
                                   DHnQ=bytes(16))
    stop_node(fresh_cluster)
    client = connect_user(fresh_cluster, connect_socket, 0)
    assert client.reconnect_handle("file", handle).status == Status.ACCESS_DENIED
    waiter.result()
    status = connect_leasing(fresh_cluster, 0).reconnect_handle("file", handle).status
    assert status == Status.OBJECT_NAME_NOT_FOUND


def connect_user(cluster, connect_socket, node_id):
    client = connect_socket(cluster, node_id, LeasingClient)
    assert client.log_on("other", "other password") == client.connect_tree() == Status.SUCCESS
    return client


def add_user(cluster):
    cluster.run_cli("user", "add", "other", input="other password\n")
    cluster.run_cli("share", "access", "data", "other", "write")


@pytest.mark.parametrize("restriction", ["share", "acl", None])
def test_reconnection_needs_the_permission(fresh_cluster, connect, connect_socket, restriction):
    add_user(fresh_cluster)
    session = connect(fresh_cluster, 0)
    session.open("data", "file", "w", "rwd", "create").close()
    owner = godwit.AclEntry(get_credentials(fresh_cluster)[0], godwit.Rights.FULL)
    session.set_acl("data", "file", [owner, godwit.AclEntry("other", godwit.Rights.MODIFY)])
    handle, waiter = open_and_lock(connect_user(fresh_cluster, connect_socket, 1), session,
                                   DHnQ=bytes(16))
    if restriction == "share":
        fresh_cluster.run_cli("share", "access", "data", "other", "read")
    elif restriction == "acl":
        session.set_acl("data", "file", [owner, godwit.AclEntry("other", godwit.Rights.READ)])
    drain_node(fresh_cluster)
    client = connect_user(fresh_cluster, connect_socket, 2)
    status = client.reconnect_handle("file", handle).status
    assert status == (Status.OBJECT_NAME_NOT_FOUND if restriction else Status.SUCCESS)
    assert is_waiting(waiter) == (restriction is None)


@pytest.mark.parametrize("restricted_path", ["team", "team/file", None])
def test_restoration_needs_the_permission(fresh_cluster, connect, connect_socket, restricted_path):
    """Only the directory grants the right to delete the file."""
    add_user(fresh_cluster)
    session = connect(fresh_cluster, 0)
    session.mkdir("data", "team")
    session.open("data", "team/file", "w", "rwd", "create").close()
    owner = godwit.AclEntry(get_credentials(fresh_cluster)[0], godwit.Rights.FULL)
    session.set_acl("data", "team", [owner, godwit.AclEntry("other", godwit.Rights.FULL)])
    session.set_acl("data", "team/file", [owner, godwit.AclEntry("other", godwit.Rights.READ)])
    old_client = connect_user(fresh_cluster, connect_socket, 1)
    handle = old_client.open_durable("team/file", "RH", access="rd")
    assert old_client.lock_range(handle.file_id, *RANGE) == Status.SUCCESS  # Awaits its backup.
    fresh_cluster.kill_node(1)
    if restricted_path == "team":
        session.set_acl("data", "team", [owner, godwit.AclEntry("other", godwit.Rights.READ)])
    elif restricted_path:
        session.set_acl("data", "team/file", [owner])
    client = connect_user(fresh_cluster, connect_socket, 2)
    assert client.reconnect_handle("team/file", handle).status == (
        Status.OBJECT_NAME_NOT_FOUND if restricted_path else Status.SUCCESS)


@pytest.mark.parametrize("is_replaced", [False, True])
def test_handle_reconnects_after_its_file_has_lost_its_name(
        fresh_cluster, connect, connect_leasing, is_replaced):
    """Linux would otherwise open the name, and write into the file that has it now."""
    session = connect(fresh_cluster, 0)
    session.open("data", "file", "w", "", "create").close()
    handle, waiter = open_and_lock(connect_leasing(fresh_cluster, 1, client_class=LinuxClient),
                                   session, DHnQ=bytes(16))
    if is_replaced:
        session.open("data", "new", "w", "", "create").close()
        session.rename("data", "new", "file", replace=True)
    else:
        session.rename("data", "file", "renamed")
    drain_node(fresh_cluster)
    client = connect_leasing(fresh_cluster, 2, client_class=LinuxClient)
    assert client.reconnect_handle("file", handle).status == Status.SUCCESS
    assert is_waiting(waiter)


@pytest.mark.parametrize("caching", ["RH", "RHW"])
def test_creator_reconnects_with_more_access_than_its_acl_grants(
        fresh_cluster, connect, connect_socket, caching):
    add_user(fresh_cluster)
    session = connect(fresh_cluster, 0)
    session.mkdir("data", "team")
    owner = godwit.AclEntry(get_credentials(fresh_cluster)[0], godwit.Rights.FULL)
    session.set_acl("data", "team", [owner, godwit.AclEntry("other", godwit.Rights.MODIFY)])
    old_client = connect_user(fresh_cluster, connect_socket, 1)
    handle = old_client.open_durable("team/file", caching, access="*")
    assert old_client.lock_range(handle.file_id, *RANGE) == Status.SUCCESS
    drain_node(fresh_cluster)
    client = connect_user(fresh_cluster, connect_socket, 2)
    assert client.reconnect_handle("team/file", handle).status == Status.SUCCESS


@pytest.mark.parametrize("node_id", [0, 1])
def test_disabling_a_user_ends_its_disconnected_handles(fresh_cluster, connect_socket, node_id):
    add_user(fresh_cluster)
    fresh_cluster.share_directory.chmod(0o777)
    old_client = connect_user(fresh_cluster, connect_socket, 1)
    handle = old_client.open_durable("file")
    assert old_client.execute_request(Command.LOGOFF, EMPTY_BODY).status == Status.SUCCESS
    fresh_cluster.run_cli("user", "disable", "other")
    fresh_cluster.run_cli("user", "enable", "other")
    client = connect_user(fresh_cluster, connect_socket, node_id)
    assert client.reconnect_handle("file", handle).status == Status.OBJECT_NAME_NOT_FOUND


def test_handles_of_one_lease_reconnect_into_one_lease(fresh_cluster, connect_leasing):
    old_client = connect_leasing(fresh_cluster, 1)
    locked = old_client.open_durable("file", "RH")
    sibling = old_client.open_durable("file", "RH", key=locked.key)
    assert old_client.lock_range(locked.file_id, *RANGE) == Status.SUCCESS
    drain_node(fresh_cluster)

    client = connect_leasing(fresh_cluster, 0)
    locked, sibling = (client.reconnect_handle("file", handle) for handle in (locked, sibling))
    assert {(handle.status, handle.caching) for handle in (locked, sibling)} == {(0, "")}
    assert client.lock_range(locked.file_id, *RANGE, flags=UNLOCK) == Status.SUCCESS
    assert client.open_leased("file", "RH", key=locked.key).caching == "RH"
    assert client.write_data(locked.file_id, 0, b"new") == Status.SUCCESS
    assert client.take_breaks() == []


def test_each_session_of_a_connection_keeps_its_locks(fresh_cluster, connect_leasing):
    old_client = connect_leasing(fresh_cluster, 1, client_class=MultiSessionClient)
    handles = {"first": old_client.open_durable("first", "RH")}
    assert old_client.lock_range(handles["first"].file_id, *RANGE) == Status.SUCCESS
    old_client.session_id, old_client.session_key = 0, None
    assert old_client.log_on(*get_credentials(fresh_cluster)) == Status.SUCCESS
    assert old_client.connect_tree() == Status.SUCCESS
    handles["second"] = old_client.open_durable("second", "RH")
    assert old_client.lock_range(handles["second"].file_id, *RANGE) == Status.SUCCESS
    drain_node(fresh_cluster)
    client = connect_leasing(fresh_cluster, 0)
    assert {client.reconnect_handle(*entry).status for entry in handles.items()} == {Status.SUCCESS}


@pytest.mark.parametrize("vacate_node", [stop_node, drain_node])
def test_waiting_lock_request_costs_no_other_lock(
        fresh_cluster, connect, connect_leasing, vacate_node):
    old_client, session = connect_leasing(fresh_cluster, 1), connect(fresh_cluster, 0)
    handle, waiter = open_and_lock(old_client, session, DHnQ=bytes(16))
    blocker = session.open("data", "file", "rw", "rwd")
    blocker.lock(100, 10)
    old_client.send_request(Command.LOCK, encode_lock(handle.file_id, 100, 10, EXCLUSIVE))
    assert old_client.receive_response().status == Status.PENDING
    vacate_node(fresh_cluster)
    assert is_waiting(waiter)

    blocker.unlock(100, 10)
    client = connect_leasing(fresh_cluster, 2)
    reconnected = client.reconnect_handle("file", handle)
    assert reconnected.status == Status.SUCCESS
    assert client.lock_range(reconnected.file_id, 100, 10) == Status.SUCCESS
    assert client.lock_range(reconnected.file_id, *RANGE, flags=UNLOCK) == Status.SUCCESS
    waiter.result()


@pytest.mark.parametrize("next_node_id", [0, 2])
@pytest.mark.parametrize("vacate_node", [stop_node, drain_node])
def test_open_waits_for_a_locked_handle_with_write_caching(
        fresh_cluster, connect, connect_leasing, vacate_node, next_node_id):
    old_client = connect_leasing(fresh_cluster, 1)
    handle = old_client.open_durable("file")
    assert old_client.lock_range(handle.file_id, *RANGE) == Status.SUCCESS
    vacate_node(fresh_cluster)
    with ThreadPoolExecutor() as executor:
        opening = executor.submit(connect(fresh_cluster, 0).open, "data", "file", "rw", "rwd")
        assert is_waiting(opening)
        client = connect_leasing(fresh_cluster, next_node_id)
        reconnected = client.reconnect_handle("file", handle)
        assert (reconnected.status, reconnected.caching) == (Status.SUCCESS, "RHW")
        notification = client.receive_break()
        assert client.write_data(reconnected.file_id, 20, b"cached") == Status.SUCCESS
        client.acknowledge_break(notification)
        assert opening.result().read(20, 10) == b"cached"
    with pytest.raises(godwit.LockNotGranted):
        opening.result().lock(*RANGE)


@pytest.mark.parametrize("opener_id", [0, 2])
@pytest.mark.parametrize("vacate_node", [stop_node, drain_node])
def test_lock_stays_during_a_break_of_write_caching(
        fresh_cluster, connect_leasing, vacate_node, opener_id):
    old_client, opener = (connect_leasing(fresh_cluster, node_id) for node_id in (1, opener_id))
    handle = old_client.open_durable("file")
    assert old_client.lock_range(handle.file_id, *RANGE) == Status.SUCCESS
    opener.send_open("file")
    assert old_client.receive_break().retained == "RH"
    vacate_node(fresh_cluster)
    client = connect_leasing(fresh_cluster, 2)
    reconnected = client.reconnect_handle("file", handle)
    assert (reconnected.status, reconnected.caching) == (Status.SUCCESS, "RHW")
    client.acknowledge_break(client.receive_break())
    assert opener.lock_range(opener.receive_open().file_id, *RANGE) == Status.LOCK_NOT_GRANTED


def test_opens_that_wait_during_a_stop_take_no_lock(start_cluster, connect_leasing):
    cluster = start_cluster(5)
    old_client = connect_leasing(cluster, 1)
    handles = {f"file{index}": old_client.open_durable(f"file{index}") for index in range(48)}
    for handle in handles.values():
        assert old_client.lock_range(handle.file_id, *RANGE) == Status.SUCCESS
    openers = [connect_leasing(cluster, node_id) for node_id in (0, 2, 3, 4)]
    client = connect_leasing(cluster, 2)
    drain_node(cluster)
    for index, path in enumerate(handles):
        openers[index % len(openers)].send_open(path, "")
    stop_node(cluster)
    assert {client.reconnect_handle(*entry).status for entry in handles.items()} == {Status.SUCCESS}


def test_open_in_progress_fails_no_reconnection_through_its_node(start_cluster, connect_leasing):
    """A short pause of node 2 keeps the opens of its records in progress."""
    cluster = start_cluster(4)
    old_client, opener, client, adopter = (connect_leasing(cluster, node_id)
                                           for node_id in (1, 0, 0, 3))
    handles = {f"file{index}": old_client.open_durable(f"file{index}") for index in range(24)}
    for path, handle in handles.items():
        assert old_client.lock_range(handle.file_id, *RANGE) == Status.SUCCESS
        assert opener.close_file(opener.create_file(path, 0x80, 7)[1]) == Status.SUCCESS
    drain_node(cluster)
    for handle in handles.values():  # Node 3 adopts them, and can then offer them without node 2.
        assert adopter.reconnect_handle("absent", handle).status == Status.INVALID_PARAMETER
    cluster.pause_node(2)
    for path in handles:
        opener.send_open(path, "")
    time.sleep(0.05)
    for path, handle in handles.items():
        client.send_open(path, key=handle.key, DHnC=handle.file_id)
    time.sleep(0.2)
    assert cluster.resume_node(2)
    assert {client.receive_final_response().status for _ in handles} == {Status.SUCCESS}


def test_open_waits_for_every_handle_of_a_locked_lease(fresh_cluster, connect_leasing):
    old_client, opener = connect_leasing(fresh_cluster, 1), connect_leasing(fresh_cluster, 0)
    locked = old_client.open_durable("file")
    sibling = old_client.open_durable("file", key=locked.key)
    assert old_client.lock_range(locked.file_id, *RANGE) == Status.SUCCESS
    drain_node(fresh_cluster)
    opener.send_open("file", "")
    client = connect_leasing(fresh_cluster, 2)
    for handle in (locked, sibling):
        time.sleep(0.3)  # A break that did not wait would start meanwhile.
        assert client.reconnect_handle("file", handle).status == Status.SUCCESS


def test_lock_with_write_caching_ends_without_a_reconnection(
        fresh_cluster, connect, connect_leasing):
    client = connect_leasing(fresh_cluster, 1)
    assert client.lock_range(client.open_durable("file").file_id, *RANGE) == Status.SUCCESS
    drain_node(fresh_cluster)
    start_time = time.monotonic()
    connect(fresh_cluster, 0).open("data", "file", "rw", "rwd").lock(*RANGE)
    assert time.monotonic() - start_time < 17  # The handle's own timeout is 60 s.


def test_node_failure_does_not_extend_the_wait(fresh_cluster, connect, connect_leasing):
    client = connect_leasing(fresh_cluster, 1)
    handle = client.open_durable("file")
    assert client.lock_range(handle.file_id, *RANGE) == Status.SUCCESS
    drain_node(fresh_cluster)
    start_time = time.monotonic()
    time.sleep(7)
    fresh_cluster.kill_node(1)
    # This attempt follows the restoration.
    status = connect_leasing(fresh_cluster, 0).reconnect_handle("absent", handle).status
    assert status == Status.INVALID_PARAMETER
    connect(fresh_cluster, 0).open("data", "file", "rw", "rwd").lock(*RANGE)
    assert time.monotonic() - start_time < 17


def test_directory_rename_takes_no_lock_after_a_stop(fresh_cluster, connect, connect_leasing):
    old_client, session = connect_leasing(fresh_cluster, 1), connect(fresh_cluster, 0)
    session.mkdir("data", "project")
    handle = old_client.open_durable("project/file")
    assert old_client.lock_range(handle.file_id, *RANGE) == Status.SUCCESS
    stop_node(fresh_cluster)
    with pytest.raises(godwit.Error) as refusal:
        session.rename("data", "project", "renamed")
    assert refusal.value.status == godwit.Status.ACCESS_DENIED
    client = connect_leasing(fresh_cluster, 2)
    reconnected = client.reconnect_handle("project/file", handle)
    assert reconnected.status == client.close_file(reconnected.file_id) == Status.SUCCESS
    session.rename("data", "project", "renamed")


def start_forced_drain(cluster, client):
    """Returns when the drain has closed the connection of `client`."""
    cluster.run_cli("--timeout", 2, "node", "drain", 1, "--force", check=False)
    with pytest.raises(ConnectionError):
        client.receive_final_response()


def test_blocked_read_delays_no_other_reconnection(start_slow_cluster, connect_leasing):
    cluster, storage = start_slow_cluster(3)
    (cluster.share_directory / "blocked").write_bytes(b"content")
    old_client = connect_leasing(cluster, 1)
    blocked, idle = (old_client.open_durable(path, "RH") for path in ("blocked", "idle"))
    assert {old_client.lock_range(each.file_id) for each in (blocked, idle)} == {Status.SUCCESS}
    client = connect_leasing(cluster, 0)
    with storage.add_rule("read", path="data/blocked", block=True) as rule:
        old_client.send_request(Command.READ, encode_read(blocked.file_id, 7))
        rule.wait_until_blocked()
        start_forced_drain(cluster, old_client)
        assert client.reconnect_handle("idle", idle).status == Status.SUCCESS
    assert client.reconnect_handle("blocked", blocked).status == Status.SUCCESS


@pytest.mark.parametrize("protocol", ["smb", "native"])
def test_blocked_flush_does_not_keep_the_public_address(
        start_slow_cluster, connect, connect_leasing, exit_stack, protocol):
    cluster, storage = start_slow_cluster(3)
    address = get_smb_address(cluster, 1)
    old_client = connect_leasing(cluster, 1)
    handle, waiter = open_and_lock(old_client, connect(cluster, 0), DHnQ=bytes(16))
    executor = exit_stack.enter_context(ThreadPoolExecutor())
    with storage.add_rule("fsync", path="data/other", block=True) as rule:
        if protocol == "smb":
            writer = connect_leasing(cluster, 1)
            file_id = writer.open_durable("other", "RH").file_id
            assert writer.lock_range(file_id) == writer.write_data(file_id, 0, b"x") == 0
            writer.send_request(Command.FLUSH, b"\x18" + bytes(7) + file_id)
        else:
            session = exit_stack.enter_context(connect_at_public_address(cluster, address))
            other_handle = session.open("data", "other", "w", disposition="create")
            other_handle.write(0, b"x")
            flush = executor.submit(other_handle.flush)
        rule.wait_until_blocked()
        drain = executor.submit(drain_node, cluster)
        wait_until(lambda: address.split(":")[0] not in str(
            cluster.get_node_status(1)["public_addresses"]), 12)
        client = exit_stack.enter_context(contextlib.closing(LeasingClient(address)))
        assert client.log_on(*get_credentials(cluster)) == client.connect_tree() == Status.SUCCESS
        assert client.reconnect_handle("file", handle).status == Status.SUCCESS
    drain.result()
    assert is_waiting(waiter)
    if protocol == "native":
        flush.result()
        other_handle.close()


@pytest.mark.parametrize("has_smb_client", [False, True])
def test_busy_session_keeps_a_connection_to_its_node(
        start_slow_cluster, connect_leasing, exit_stack, has_smb_client):
    cluster, storage = start_slow_cluster(3)
    address = get_smb_address(cluster, 1)
    if has_smb_client:
        connect_leasing(cluster, 1)
    session = exit_stack.enter_context(connect_at_public_address(cluster, address))
    handle = session.open("data", "file", "w", disposition="create")
    handle.write(0, b"x")
    executor = exit_stack.enter_context(ThreadPoolExecutor())
    with storage.add_rule("fsync", path="data/file", block=True) as rule:
        flush = executor.submit(handle.flush)
        rule.wait_until_blocked()
        cluster.run_cli("--timeout", 6, "node", "drain", 1, "--force", check=False)
        host = address.split(":")[0]
        assert (host in str(cluster.get_node_status(1)["public_addresses"])) != has_smb_client
        # It has resumed at its node's own address, which its configuration lacks.
        wait_until(lambda: (host in get_server_address(cluster, 1)) != has_smb_client, 20)
        assert get_server_address(cluster, 1)
    flush.result()
    handle.close()


def test_lock_outlasts_a_write_to_another_file(start_slow_cluster, connect, connect_leasing):
    cluster, storage = start_slow_cluster(3)
    old_client, client = connect_leasing(cluster, 1), connect_leasing(cluster, 0)
    handle, waiter = open_and_lock(old_client, connect(cluster, 0), DHnQ=bytes(16))
    journal_id = old_client.open_file("journal")
    with storage.add_rule("write", path="data/journal", block=True) as rule:
        old_client.send_request(Command.WRITE, encode_write(journal_id, 0, b"entry"))
        rule.wait_until_blocked()
        start_forced_drain(cluster, old_client)
        client.send_open("file", key=handle.key, DHnC=handle.file_id)
        assert client.receive_response().status == Status.PENDING
        assert not select.select([client.socket], [], [], 2)[0]
    file_id = client.receive_open().file_id
    assert (cluster.share_directory / "journal").read_bytes() == b"entry"
    assert client.lock_range(file_id, *RANGE, flags=UNLOCK) == Status.SUCCESS
    waiter.result()


def test_stop_hands_a_slow_handle_to_a_node_that_still_runs(start_slow_cluster, connect_leasing):
    cluster, storage = start_slow_cluster(3)
    old_client = connect_leasing(cluster, 1)
    # Each peer is the first choice for some. They have no backup after their writes.
    handles = {f"file{index}": old_client.open_durable(f"file{index}", share="")
               for index in range(16)}
    for handle in handles.values():
        assert old_client.write_data(handle.file_id, 0, b"new") == Status.SUCCESS
    journal_id = old_client.open_file("journal")
    with ThreadPoolExecutor() as executor:
        with storage.add_rule("write", path="data/journal", block=True) as rule:
            old_client.send_request(Command.WRITE, encode_write(journal_id, 0, b"entry"))
            rule.wait_until_blocked()
            old_client.close()
            stop = executor.submit(stop_node, cluster)
            wait_until(lambda: cluster.get_node_status(1)["state"] != "active")
            cluster.terminate_node(2)
        stop.result()
    client = connect_leasing(cluster, 0)
    assert {client.reconnect_handle(*entry).status for entry in handles.items()} == {Status.SUCCESS}


def test_logon_at_a_drained_node_ends_its_connection(fresh_cluster, connect_socket):
    """Its client then connects to the address's new holder, in time for its retained handles."""
    client = connect_socket(fresh_cluster, 1, LeasingClient)
    drain_node(fresh_cluster)
    with pytest.raises(ConnectionError):
        client.log_on(*get_credentials(fresh_cluster))


@pytest.mark.parametrize("ending", ["unlock", "forced drain", "SIGINT"])
def test_stop_keeps_lock_of_handle_that_is_not_durable(
        fresh_cluster, connect, connect_leasing, ending):
    client, other = connect_leasing(fresh_cluster, 1), connect_leasing(fresh_cluster, 1)
    handle, waiter = open_and_lock(client, connect(fresh_cluster, 0))
    other_file_id = other.open_file("other")
    pid = fresh_cluster.get_node_status(1)["pid"]
    os.kill(pid, signal.SIGTERM)
    time.sleep(32 if ending == "unlock" else 7)  # Beyond the stop's timeout, or its preparation's.
    assert is_waiting(waiter)
    assert client.write_data(handle.file_id, 0, b"new") == Status.SUCCESS
    if ending == "unlock":
        assert other.lock_range(other_file_id) == Status.SUCCESS
        assert other.close_file(other_file_id) == Status.SUCCESS
        client.send_request(Command.LOCK, encode_lock(handle.file_id, *RANGE, UNLOCK))
    elif ending == "forced drain":
        fresh_cluster.run_cli("--node", 0, "node", "drain", 1, "--force", check=False)
    else:
        os.kill(pid, signal.SIGINT)
    waiter.result()
    wait_until(lambda: not os.path.exists(f"/proc/{pid}"), description="the exit")


def test_stop_hands_durable_handle_over_after_a_long_wait(fresh_cluster, connect_leasing):
    locker, editor = connect_leasing(fresh_cluster, 1), connect_leasing(fresh_cluster, 1)
    file_id, handle = locker.open_file("database"), editor.open_durable("document")
    assert locker.lock_range(file_id, *RANGE) == Status.SUCCESS
    pid = fresh_cluster.get_node_status(1)["pid"]
    os.kill(pid, signal.SIGTERM)
    time.sleep(32)  # Beyond the stop's timeout.
    locker.send_request(Command.LOCK, encode_lock(file_id, *RANGE, UNLOCK))
    wait_until(lambda: not os.path.exists(f"/proc/{pid}"), description="the exit")

    opener = connect_leasing(fresh_cluster, 0)
    opener.send_open("document", "")
    assert opener.receive_response().status == Status.PENDING
    reconnected = connect_leasing(fresh_cluster, 2).reconnect_handle("document", handle)
    assert (reconnected.status, reconnected.caching) == (Status.SUCCESS, "RHW")


def test_stop_keeps_share_mode_of_handle_that_is_not_durable(fresh_cluster, connect_leasing):
    client, other = connect_leasing(fresh_cluster, 1), connect_leasing(fresh_cluster, 0)
    file_id = client.open_file("file", share="r")
    with ThreadPoolExecutor(1) as executor:
        stop = executor.submit(stop_node, fresh_cluster)
        wait_until(lambda: fresh_cluster.get_node_status(1)["state"] != "active")
        time.sleep(6)  # Longer than the preparation of a disconnection.
        assert other.try_open("file") == Status.SHARING_VIOLATION
        assert client.write_data(file_id, 0, b"x") == client.close_file(file_id) == Status.SUCCESS
    stop.result()
    assert other.try_open("file") == Status.SUCCESS


def test_drained_node_accepts_logons_while_smb_sessions_keep_its_address(
        fresh_cluster, connect_leasing, exit_stack):
    address = get_smb_address(fresh_cluster, 1)
    connect_leasing(fresh_cluster, 1)
    assert fresh_cluster.run_cli("--timeout", 1, "node", "drain", 1, check=False).returncode != 0
    client = exit_stack.enter_context(contextlib.closing(LeasingClient(address)))
    assert client.log_on(*get_credentials(fresh_cluster)) == client.connect_tree() == Status.SUCCESS
    assert client.try_open("file") == Status.SUCCESS


@pytest.mark.parametrize("vacate_node", [stop_node, drain_node])
def test_drain_keeps_lock_of_handle_that_has_lost_handle_caching(
        fresh_cluster, connect_leasing, vacate_node):
    """Its client does not acknowledge the drain's break."""
    old_client, opener = connect_leasing(fresh_cluster, 1), connect_leasing(fresh_cluster, 0)
    handle = old_client.open_durable("file", share="r")
    assert old_client.lock_range(handle.file_id, *RANGE) == Status.SUCCESS
    opener.send_open("file", "")
    old_client.acknowledge_break(old_client.receive_break())
    assert opener.receive_open().status == Status.SHARING_VIOLATION
    vacate_node(fresh_cluster)
    opener.send_open("file", "", access="r")
    assert opener.receive_response().status == Status.PENDING

    client = connect_leasing(fresh_cluster, 2)
    reconnected = client.reconnect_handle("file", handle)
    assert (reconnected.status, reconnected.caching) == (Status.SUCCESS, "RW")
    client.acknowledge_break(client.receive_break())
    assert opener.lock_range(opener.receive_open().file_id, *RANGE) == Status.LOCK_NOT_GRANTED
