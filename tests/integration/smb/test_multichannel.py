"""A session with several connections: binding, the loss of a channel, and moves."""

import contextlib
import os
import re
import socket
import struct
import time
import tomllib
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest

from administration.helpers import query_cli
from local_cluster import run_cluster, wait_until
from namespace_cluster import NamespaceCluster, run_ip
from smb.channel_client import MULTICHANNEL, ChannelClient, EncryptingClient, LinuxChannelClient
from smb.raw_client import (EMPTY_BODY, EXCLUSIVE, FAIL_IMMEDIATELY, UNLOCK, Command, Status,
                            encode_close, encode_create, encode_text)
from smb.samba_programs import get_credentials, get_smb_address, run_samba_program
from smb.test_connection_moves import SUBNETS, MovingAddress, queue_lock, read_data
from smb.test_notification import encode_notify, start_watch

REPLAY = 0x20000000
QUERY_NETWORK_INTERFACES = 0x1401FC
SETTING = "smb.multichannel=true"
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="it needs CAP_NET_ADMIN")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), arguments=["--set", SETTING]) as started:
        started.run_cli("user", "add", "bob", input="Bob-Passw0rd\n")
        yield started


@pytest.fixture
def moving(cluster):
    address = MovingAddress(cluster)
    yield address
    address.return_home()


@pytest.fixture
def path():
    return uuid.uuid4().hex


@pytest.fixture
def add_channel(exit_stack):
    """A function (cluster, first) that returns a further channel of the session of `first`."""

    def add(cluster, first):
        channel = open_socket(exit_stack, first)
        assert channel.bind_session(first, *get_credentials(cluster)) == Status.SUCCESS
        return channel

    return add


@pytest.fixture
def connect_channels(connect_smb, add_channel):
    def connect(cluster, count=2, client_class=ChannelClient):
        first = connect_smb(cluster, 1, client_class)
        return [first, *(add_channel(cluster, first) for _ in range(count - 1))]

    return connect


@pytest.fixture
def other(cluster, connect_leasing):
    return connect_leasing(cluster, 2)


def open_socket(exit_stack, first):
    address = "{}:{}".format(*first.socket.getpeername()[:2])
    return exit_stack.enter_context(contextlib.closing(type(first)(address)))


def lose_channel(channel):
    """Returns once the node has noticed the loss."""
    channel.socket.shutdown(socket.SHUT_WR)
    assert_reset(channel)


def assert_no_waiting_lock_is_left(cluster, holder, file_id, path):
    """A cancellation travels to the file's master, and an earlier unlock would still grant it."""
    wait_until(lambda: not query_cli(cluster, "who", f"data/{path}")["waiters"])
    assert holder.lock_range(file_id, flags=UNLOCK) == Status.SUCCESS
    wait_until(lambda: holder.lock_range(file_id) == Status.SUCCESS)


def send_lock(channel, file_id, flags, index, number):
    channel.send_request(Command.LOCK, struct.pack(
        "<HHI16sQQI4x", 48, 1, index << 4 | number, file_id, 0, 10, flags))
    return channel.receive_response().status


def assert_reset(channel):
    with pytest.raises(ConnectionError):
        channel.receive_response()


def test_it_is_off_by_default(start_cluster, connect_smb, exit_stack):
    cluster = start_cluster(1)
    first = connect_smb(cluster, 0, ChannelClient)
    assert not first.server_capabilities & MULTICHANNEL
    status = open_socket(exit_stack, first).bind_session(first, *get_credentials(cluster))
    assert status == Status.REQUEST_NOT_ACCEPTED


def test_only_the_connected_address_is_advertised(cluster, connect_channels):
    [first] = connect_channels(cluster, 1)
    assert first.server_capabilities & MULTICHANNEL
    status, output = first.control_file(b"\xff" * 16, QUERY_NETWORK_INTERFACES)
    assert (status, len(output)) == (Status.SUCCESS, 152)
    next_offset, capabilities, family, address = struct.unpack_from("<I4xI12xH2x4s", output)
    assert (next_offset, capabilities, family) == (0, 1, 2)
    assert socket.inet_ntoa(address) == first.socket.getpeername()[0]


def test_channels_share_handles_and_end_together(cluster, connect_channels, path):
    first, second = connect_channels(cluster)
    file_id = second.open_file(path, share="")
    assert first.write_data(file_id, 0, b"data") == Status.SUCCESS
    assert read_data(second, file_id, 4) == b"data"
    assert second.execute_request(Command.LOGOFF, EMPTY_BODY).status == Status.SUCCESS
    assert first.try_open(path) == Status.USER_SESSION_DELETED


def test_each_channel_accepts_only_its_own_signing_key(cluster, connect_channels, path):
    first, second = connect_channels(cluster)
    second.session_key = first.session_key
    assert second.try_open(path) == Status.ACCESS_DENIED


@pytest.mark.parametrize("fault, expected", [
    ("key", Status.ACCESS_DENIED), ("unsigned", Status.INVALID_PARAMETER),
    ("password", Status.LOGON_FAILURE), ("user", Status.ACCESS_DENIED),
    ("node", Status.USER_SESSION_DELETED), ("address", Status.USER_SESSION_DELETED)])
def test_refused_binding_gives_no_access(cluster, connect_channels, exit_stack, path, fault,
                                         expected):
    [first] = connect_channels(cluster, 1)
    address = get_smb_address(cluster, 2 if fault == "node" else 1)
    if fault == "address":
        host = tomllib.loads(cluster.config_path.read_text())["nodes"][1]["address"].split(":")[0]
        address = f"{host}:{address.rsplit(':', 1)[1]}"
    channel = exit_stack.enter_context(contextlib.closing(ChannelClient(address)))
    session_key = first.session_key
    first.session_key = {"key": bytes(16), "unsigned": None}.get(fault, session_key)
    credentials = {"password": ("admin", "wrong"), "user": ("bob", "Bob-Passw0rd")}
    user, password = credentials.get(fault, get_credentials(cluster))
    assert channel.bind_session(first, user, password) == expected
    assert channel.try_open(path) == Status.USER_SESSION_DELETED
    first.session_key = session_key
    assert first.try_open(path) == Status.SUCCESS


@pytest.mark.parametrize("lost_index", [0, 1])
def test_session_lasts_until_its_last_channel_is_lost(cluster, connect_channels, other, path,
                                                      lost_index):
    channels = connect_channels(cluster)
    file_id = channels[lost_index].open_file(path, share="")
    lose_channel(channels.pop(lost_index))
    assert channels[0].write_data(file_id, 0, b"data") == Status.SUCCESS
    assert other.try_open(path) == Status.SHARING_VIOLATION
    channels[0].close()
    wait_until(lambda: other.try_open(path) == Status.SUCCESS)


def test_linux_loses_all_channels_together_and_gets_no_caching(cluster, connect_channels, path):
    first, second = connect_channels(cluster, client_class=LinuxChannelClient)
    persistent = struct.pack("<II8x16s", 0, 0x2, os.urandom(16))
    assert first.open_leased(path, DH2Q=persistent).caching == ""
    lose_channel(second)
    assert_reset(first)


def test_waiting_locks_with_equal_message_ids_are_distinct(cluster, connect_channels, other, path):
    _, second, third = connect_channels(cluster, 3)
    other_id = other.open_file(path)
    assert other.lock_range(other_id) == Status.SUCCESS
    file_ids = [channel.open_file(path) for channel in (second, third)]
    assert second.message_id == third.message_id
    async_id = queue_lock(second, file_ids[0])
    queue_lock(third, file_ids[1])
    second.cancel_request(async_id)
    assert second.receive_response().status == Status.CANCELLED
    assert other.lock_range(other_id, flags=UNLOCK) == Status.SUCCESS
    assert third.receive_response().status == Status.SUCCESS


def test_lost_channel_leaves_no_waiting_lock(cluster, connect_channels, other, path):
    first, second = connect_channels(cluster)
    other_id = other.open_file(path)
    assert other.lock_range(other_id) == Status.SUCCESS
    queue_lock(second, first.open_file(path))
    assert query_cli(cluster, "who", f"data/{path}")["waiters"]
    lose_channel(second)
    assert_no_waiting_lock_is_left(cluster, other, other_id, path)


def test_replayed_lock_takes_effect_once(cluster, connect_channels, other, path):
    first, second = connect_channels(cluster)
    other_id, file_id = other.open_file(path), first.open_file(path)
    assert other.lock_range(other_id) == Status.SUCCESS
    assert send_lock(first, file_id, EXCLUSIVE, 1, 7) == Status.PENDING
    assert send_lock(second, file_id, EXCLUSIVE, 1, 7) == Status.FILE_NOT_AVAILABLE
    assert other.lock_range(other_id, flags=UNLOCK) == Status.SUCCESS
    assert first.receive_response().status == Status.SUCCESS
    assert send_lock(second, file_id, EXCLUSIVE, 1, 7) == Status.SUCCESS
    for channel in (first, second):
        assert send_lock(channel, file_id, UNLOCK, 1, 8) == Status.SUCCESS
    assert other.lock_range(other_id) == Status.SUCCESS


def test_replay_that_overtakes_its_open_gets_the_handle(start_cluster, connect_channels, path):
    cluster = start_cluster(arguments=["--set", SETTING])
    first, second = connect_channels(cluster)
    for index in range(12):  # The paused node can be the master of some files.
        fields = dict(path=f"{path}{index}", key=os.urandom(16),
                      DH2Q=struct.pack("<II8x16s", 0, 0, os.urandom(16)))
        first.close_file(first.open_file(fields["path"]))  # A creation would await every node.
        cluster.pause_node(2)  # The replay's search for the handle awaits this node.
        second.send_open(flags=REPLAY, **fields)
        time.sleep(0.02)
        first.send_open(**fields)
        time.sleep(0.05)
        cluster.resume_node(2)
        original, replay = first.receive_open(), second.receive_open()
        while replay.status == Status.FILE_NOT_AVAILABLE:
            second.send_open(flags=REPLAY, **fields)
            replay = second.receive_open()
        assert replay.status == Status.SUCCESS
        assert original.status != Status.SUCCESS or original.file_id == replay.file_id


def test_lost_channel_leaves_no_waiting_open(cluster, connect_channels, other, path):
    first, second = connect_channels(cluster)
    handle = other.open_leased(path)
    second.send_request(Command.CREATE, encode_create(path, access="r", share="rw"))
    notification = other.receive_break()
    assert second.receive_response().status == Status.PENDING
    lose_channel(second)
    other.acknowledge_break(notification)
    assert other.close_file(handle.file_id) == Status.SUCCESS
    wait_until(lambda: first.try_open(path, share="") == Status.SUCCESS)


@pytest.mark.parametrize("caching", ["RHW", "R"])
def test_break_of_a_lost_channel_is_repeated(cluster, connect_channels, other, path, caching):
    first, second = connect_channels(cluster)
    handle = second.open_leased(path, caching)
    other.send_open(path, "", disposition=5)
    notification = first.receive_break()
    assert (notification.key, notification.retained) == (handle.key, "")
    assert second.take_breaks() == []
    first.close()
    assert second.receive_break() == notification
    if notification.needs_acknowledgement:
        second.acknowledge_break(notification)
    assert other.receive_open().status == Status.SUCCESS


@needs_root
def test_break_leaves_a_silent_channel_before_its_timeout(run_new_cluster, connect_channels,
                                                          connect_leasing):
    cluster = run_new_cluster(NamespaceCluster, SUBNETS["ipv4"], settings=[SETTING])
    wait_until(lambda: cluster.get_node_status(1)["public_addresses"])
    first, second = connect_channels(cluster)
    handle = second.open_leased("file")
    run_ip(f"rule add ipproto tcp sport {first.socket.getsockname()[1]} blackhole")
    other = connect_leasing(cluster, 2)
    other.send_open("file", "")
    notification = second.receive_break()
    assert second.write_data(handle.file_id, 0, b"cached") == Status.SUCCESS
    second.acknowledge_break(notification)
    assert read_data(other, other.receive_open().file_id, 6) == b"cached"


def test_watch_reports_that_a_lost_channel_may_have_had_events(cluster, connect_channels, other,
                                                               path):
    first, second = connect_channels(cluster)
    (cluster.share_directory / path).mkdir()
    file_id, _ = start_watch(second, path)
    lose_channel(second)
    response = first.execute_request(Command.CHANGE_NOTIFY, encode_notify(file_id))
    assert response.status == Status.NOTIFY_ENUM_DIR


def test_replayed_listing_skips_no_page(cluster, connect_channels):
    first, second = connect_channels(cluster)
    file_id = first.open_file("", "r", disposition=1)
    body = struct.pack("<HBB4x16sHHI", 33, 12, 0x2, file_id, 96, 2, 4096) + encode_text("*")
    assert first.execute_request(Command.QUERY_DIRECTORY, body).status == Status.SUCCESS
    second.send_frame(second.encode_request(Command.QUERY_DIRECTORY, body, flags=REPLAY))
    assert second.receive_final_response().status == Status.UNEXPECTED_IO_ERROR


def test_forced_close_resets_every_channel(cluster, connect_channels):
    channels = connect_channels(cluster)
    client_address = "{}:{}".format(*channels[0].socket.getsockname())
    [session] = [session for session in query_cli(cluster, "session", "list")["sessions"]
                 if session["client_address"] == client_address]
    cluster.run_cli("session", "close", session["session"])
    for channel in channels:
        assert_reset(channel)


@needs_root
def test_all_channels_move_with_their_requests(cluster, moving, connect_channels, add_channel,
                                               other, path, exit_stack):
    first, second, third = connect_channels(cluster, 3)
    handle = third.open_leased(f"{path}.leased")
    other_id, file_id = other.open_file(path), first.open_file(path)
    locked_id = first.open_file(f"{path}.locked")
    assert send_lock(first, locked_id, EXCLUSIVE | FAIL_IMMEDIATELY, 2, 1) == Status.SUCCESS
    assert other.lock_range(other_id) == Status.SUCCESS
    queue_lock(second, file_id)
    binding = open_socket(exit_stack, first)
    challenge = binding.start_binding(first)

    moving.move()
    assert binding.finish_binding(challenge, *get_credentials(cluster)) == Status.SUCCESS
    late = add_channel(cluster, first)
    assert late.server_guid == first.server_guid
    moving.move()
    assert other.lock_range(other_id, flags=UNLOCK) == Status.SUCCESS
    assert second.receive_response().status == Status.SUCCESS
    assert send_lock(late, locked_id, EXCLUSIVE | FAIL_IMMEDIATELY, 2, 1) == Status.SUCCESS
    other.send_open(f"{path}.leased", "")
    notification = first.receive_break()
    assert notification.key == handle.key
    binding.acknowledge_break(notification)
    assert other.receive_open().status == Status.SUCCESS
    assert third.execute_request(Command.CLOSE, encode_close(file_id)).status == Status.SUCCESS


@needs_root
def test_session_moves_without_the_channel_of_its_logon(cluster, moving, connect_channels, path):
    first, second = connect_channels(cluster)
    file_id = first.open_file(path)
    lose_channel(first)
    moving.move_away_and_back()
    assert second.write_data(file_id, 0, b"data") == Status.SUCCESS


@needs_root
def test_move_awaits_the_request_of_a_lost_channel(start_slow_cluster, connect_channels):
    cluster, storage = start_slow_cluster(arguments=["--set", SETTING])
    moving = MovingAddress(cluster)
    first, second = connect_channels(cluster)
    with ThreadPoolExecutor(1) as executor:
        with storage.add_rule("create", path="data/file", block=True, max_count=1) as rule:
            second.send_request(Command.CREATE, encode_create("file", share=""))
            rule.wait_until_blocked()
            second.close()
            move = executor.submit(moving.move)
            with pytest.raises(TimeoutError):
                move.result(timeout=1.5)
        move.result()
    # The open has completed, and its handle is closed.
    assert first.try_open("file", disposition=1) == Status.SUCCESS


@needs_root
def test_no_nonce_repeats_across_channels_and_moves(cluster, moving, connect_socket, add_channel):
    first = connect_socket(cluster, 1, EncryptingClient)
    assert first.log_on(*get_credentials(cluster)) == Status.SUCCESS
    channels = []
    for _ in range(3):
        new_channels = [add_channel(cluster, first) for _ in range(2)]
        for channel in new_channels:
            channel.start_encryption(first.session_key)
        channels += new_channels
        for channel in channels[len(channels) // 2 - 1:]:
            assert channel.connect_tree() == Status.SUCCESS
        lose_channel(channels[len(channels) // 2 - 1])
        moving.move()
    nonces = [nonce for channel in channels for nonce in channel.received_nonces]
    assert len(set(nonces)) == len(nonces) == 9


@needs_root
def test_channels_that_come_and_go_during_moves_leave_no_lock(cluster, moving, exit_stack, other,
                                                              path):
    other_id = other.open_file(path)
    assert other.lock_range(other_id) == Status.SUCCESS
    first = None
    with moving.keep_moving() as moves:
        while len(moves) < 6:
            try:
                if first is None:  # While node 1 is drained, its own SMB address is another.
                    first = ChannelClient(moving.address)
                    exit_stack.callback(first.close)
                    assert first.log_on(*get_credentials(cluster)) == Status.SUCCESS
                    assert first.connect_tree() == Status.SUCCESS
                with contextlib.closing(ChannelClient(moving.address)) as channel:
                    status = channel.bind_session(first, *get_credentials(cluster))
                    file_id = first.open_file(path)
                    assert status == Status.SUCCESS
                    queue_lock(channel, file_id)
            except ConnectionError:  # The export can precede the notice of a channel's loss.
                first = None
    assert_no_waiting_lock_is_left(cluster, other, other_id, path)


def test_stop_and_crash_keep_a_durable_handle(start_cluster, connect_smb, connect_socket,
                                              add_channel):
    cluster = start_cluster(arguments=["--set", SETTING, "--set", "smb.connection_moves=false"])
    first = connect_smb(cluster, 0, ChannelClient)
    handle = first.open_durable("file", "RH")
    for node_id, end_node in enumerate([cluster.terminate_node, cluster.kill_node]):
        channels = [first, add_channel(cluster, first)]
        assert read_data(channels[1], handle.file_id, 0) == b""
        end_node(node_id)
        for channel in channels:
            assert_reset(channel)
        cluster.start_node(node_id)
        first = connect_socket(cluster, node_id + 1, ChannelClient)
        first.client_guid = channels[0].client_guid
        assert first.log_on(*get_credentials(cluster)) == Status.SUCCESS
        assert first.connect_tree() == Status.SUCCESS
        handle = first.reconnect_handle("file", handle)
        assert handle.status == Status.SUCCESS


@pytest.mark.parametrize("test", [
    "session.bind1", "session.bind2", "session.bind_invalid_auth", "session.bind_negative_smb3to3s",
    "session.bind_negative_smb3encGtoCs", "multichannel.generic", "multichannel.oplocks.test1",
    "multichannel.leases.test1", "multichannel.leases.test3", "replay.replay3", "replay.replay4",
    "replay.dhv2-pending2l-vs-lease-sane", "lock.replay_smb3_specification_multi"])
def test_smbtorture_passes(start_cluster, tmp_path, test):
    # An encrypted request on a connection that is no channel would reset it.
    encryption = "optional" if test.startswith("session.") else "preferred"
    cluster = start_cluster(1, arguments=[f"--set={SETTING}", f"--set=smb.encryption={encryption}"])
    arguments = [f"--basedir={tmp_path}", f"smb2.{test}"]
    output = run_samba_program("smbtorture", cluster, *arguments).stdout
    assert set(re.findall(r"^(success|failure|error|skip): ", output, re.MULTILINE)) == {
        "success"}, output
