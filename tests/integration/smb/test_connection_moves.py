"""A planned move takes a public address's SMB connections along, unnoticed by their clients."""

import contextlib
import os
import signal
import struct
import subprocess
import threading
import time
import tomllib
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import run_cluster, wait_until
from namespace_cluster import NamespaceCluster
from smb.leasing_client import BATCH_OPLOCK, Break, DirectoryClient, LeasingClient
from smb.raw_client import (EMPTY_BODY, EXCLUSIVE, UNLOCK, Command, SigningClient, Status,
                            encode_close, encode_create, encode_lock, encode_read, encode_text,
                            encode_write)
from smb.samba_programs import get_credentials, get_smb_address, run_samba_program
from smb.test_leases import encode_rename, send_set_info
from smb.test_notification import ADDED, decode_events, encode_notify, start_watch

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="TCP_REPAIR needs CAP_NET_ADMIN")

SUBNETS = {"ipv4": "192.0.2.{}/24", "ipv6": "2001:db8::{}/64"}
DELETE_PENDING_CLASS, RENAME_CLASS, NAMES_CLASS = 13, 10, 12
BASIC_CLASS, LINK_CLASS = 4, 11
REQUEST_RESUME_KEY, COPY_CHUNKS = 0x140078, 0x1440F2


def find_holder(cluster, address):
    host = address.rsplit(":", 1)[0].strip("[]")
    return next((node["id"] for node in cluster.get_status()["nodes"]
                 if host in node["public_addresses"]), None)


class MovingAddress:
    """The public address of node 1."""

    def __init__(self, cluster):
        self.cluster = cluster
        wait_until(lambda: all(node["public_addresses"] for node in cluster.get_status()["nodes"]))
        self.address = get_smb_address(cluster, 1)
        self._is_at_home = True

    def move(self):
        """Moves it away from its home, or back."""
        self.cluster.run_cli("node", "drain" if self._is_at_home else "enable", 1)
        self._is_at_home = not self._is_at_home
        assert (find_holder(self.cluster, self.address) == 1) == self._is_at_home

    def move_away_and_back(self):
        self.move()
        self.move()

    def return_home(self):
        if not self._is_at_home:
            self.move()

    @contextlib.contextmanager
    def keep_moving(self):
        """Yields a list that has an element for each move so far."""
        moves, is_finished = [], threading.Event()

        def move_repeatedly():
            while not is_finished.is_set():
                moves.append(self.move())

        with ThreadPoolExecutor(1) as executor:
            mover = executor.submit(move_repeatedly)
            try:
                yield moves
            finally:
                is_finished.set()
            mover.result()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster")) as module_cluster:
        yield module_cluster


@pytest.fixture
def moving(cluster):
    address = MovingAddress(cluster)
    yield address
    address.return_home()


@pytest.fixture
def path():
    """A name in the share's root that no other test uses."""
    return uuid.uuid4().hex


@pytest.fixture
def client(cluster, moving, connect_leasing):
    return connect_leasing(cluster, 1)


@pytest.fixture(params=[0, 1, 2], ids=["destination", "same_address", "third_node"])
def other(request, cluster, moving, connect_leasing):
    return connect_leasing(cluster, request.param)


def read_data(client, file_id, length):
    response = client.execute_request(Command.READ, encode_read(file_id, length))
    assert response.status == Status.SUCCESS
    return response.body[16:]


def queue_lock(client, file_id):
    """Returns the request's async ID."""
    response = client.execute_request(Command.LOCK, encode_lock(file_id, 0, 10, EXCLUSIVE))
    assert response.status == Status.PENDING
    return response.async_id


@pytest.mark.parametrize("name", ["", ":stream"])
def test_handle_keeps_its_data_share_mode_and_lock(moving, client, other, path, name):
    file_id = client.open_file(path + name, share="r")
    assert client.write_data(file_id, 0, b"before") == Status.SUCCESS
    assert client.lock_range(file_id) == Status.SUCCESS
    reader_id = other.open_file(path + name, "r")
    for _ in range(2):
        moving.move()
        assert read_data(client, file_id, 6) == b"before"
        assert other.try_open(path + name) == Status.SHARING_VIOLATION
        assert other.lock_range(reader_id) == Status.LOCK_NOT_GRANTED
    assert client.close_file(file_id) == Status.SUCCESS
    assert other.lock_range(reader_id) == Status.SUCCESS


def test_write_that_a_rate_limit_holds_moves_with_its_connection(cluster, moving, client, path,
                                                                 exit_stack):
    file_id = client.open_file(path)
    cluster.run_cli("limit", "set", "admin", "--bytes-per-second", 1)
    exit_stack.callback(cluster.run_cli, "limit", "remove", "admin")
    assert client.write_data(file_id, 0, bytes(1000)) == Status.SUCCESS
    with ThreadPoolExecutor(1) as executor:
        write = executor.submit(client.write_data, file_id, 0, b"held")
        with pytest.raises(TimeoutError):
            write.result(timeout=0.2)
        moving.move()
        assert write.result() == Status.SUCCESS
    cluster.run_cli("limit", "remove", "admin")
    assert read_data(client, file_id, 4) == b"held"


def test_lease_keeps_its_caching_and_is_broken_afterwards(moving, client, other, path):
    handle = client.open_durable(path)
    moving.move()
    assert client.take_breaks() == []
    assert client.open_leased(path, key=handle.key).caching == "RHW"
    other.send_open(path, "")
    notification = client.receive_break()
    assert notification == (handle.key, "RHW", "RH", True)
    client.acknowledge_break(notification)
    assert other.receive_open().status == Status.SUCCESS


def test_lease_beside_its_own_lock_is_kept(moving, client, other, path):
    writer_id = other.open_file(path)
    handle = client.open_leased(path)
    assert handle.caching == "RH"
    assert client.lock_range(handle.file_id) == Status.SUCCESS
    moving.move_away_and_back()
    assert client.take_breaks() == []
    assert other.write_data(writer_id, 20, b"x") == Status.SUCCESS
    assert client.receive_break() == (handle.key, "RH", "", True)


@pytest.mark.parametrize("options", [{}, {"oplock_level": BATCH_OPLOCK}], ids=["lease", "oplock"])
def test_break_in_progress_continues(moving, client, other, path, options):
    handle = client.open_leased(path, **options)
    other.send_open(path, "")
    notification = client.receive_break()
    moving.move_away_and_back()
    assert client.write_data(handle.file_id, 0, b"cached") == Status.SUCCESS
    client.acknowledge_break(notification)
    opened = other.receive_open()
    assert opened.status == Status.SUCCESS
    assert read_data(other, opened.file_id, 6) == b"cached"
    assert client.take_breaks() == []


def test_rename_awaits_a_break_that_has_moved(cluster, moving, client, connect_leasing, path):
    renamer = connect_leasing(cluster, 2)
    file_id = renamer.open_file(path, access="d")
    client.open_leased(path, "RH", access="r")
    send_set_info(renamer, file_id, RENAME_CLASS, encode_rename(f"{path}.new"))
    notification = client.receive_break()
    moving.move_away_and_back()
    assert (cluster.share_directory / path).exists()
    client.acknowledge_break(notification)
    assert renamer.receive_final_response().status == Status.SUCCESS


def test_waiting_open_and_the_rest_of_its_compound_continue(moving, client, other, path):
    handle = other.open_leased(path)
    assert other.write_data(handle.file_id, 0, b"cached") == Status.SUCCESS
    message_ids = client.send_compound((Command.CREATE, encode_create(path)),
                                       (Command.READ, encode_read(b"\xff" * 16, 6)),
                                       (Command.CLOSE, encode_close(b"\xff" * 16)))
    notification = other.receive_break()
    interim_responses = [client.receive_response() for _ in message_ids]
    moving.move_away_and_back()
    other.acknowledge_break(notification)
    responses = [client.receive_response() for _ in message_ids]
    assert [(each.status, each.async_id, each.credit_count) for each in responses] == [
        (Status.SUCCESS, each.async_id, 0) for each in interim_responses]
    assert responses[1].body[16:22] == b"cached"


def test_waiting_rename_continues(cluster, moving, client, other, path):
    file_id = client.open_file(path, "rwd")
    handle = other.open_leased(path)
    name = encode_text(path + ".new")
    value = struct.pack("<B15xI", 0, len(name)) + name
    client.send_request(Command.SET_INFO, struct.pack(
        "<HBBIH6x", 33, 1, RENAME_CLASS, len(value), 96) + file_id + value)
    assert other.receive_break() == (handle.key, "RH", "R", True)
    moving.move_away_and_back()
    assert (cluster.share_directory / path).exists()
    assert other.close_file(handle.file_id) == Status.SUCCESS
    assert client.receive_final_response().status == Status.SUCCESS
    assert (cluster.share_directory / (path + ".new")).exists()


def test_waiting_locks_keep_their_order(cluster, moving, connect_leasing, other, path):
    holder_id = other.open_file(path)
    assert other.lock_range(holder_id) == Status.SUCCESS
    waiters = [connect_leasing(cluster, node_id) for node_id in (1, 2, 1, 0)]
    file_ids = [waiter.open_file(path) for waiter in waiters]
    async_ids = list(map(queue_lock, waiters, file_ids))
    moving.move_away_and_back()
    assert other.lock_range(holder_id, flags=UNLOCK) == Status.SUCCESS
    for waiter, file_id, async_id in zip(waiters, file_ids, async_ids):
        response = waiter.receive_response()
        assert (response.status, response.async_id) == (Status.SUCCESS, async_id)
        assert waiter.lock_range(file_id, flags=UNLOCK) == Status.SUCCESS


def test_waiting_lock_can_be_cancelled(moving, client, other, path):
    holder_id = other.open_file(path)
    assert other.lock_range(holder_id) == Status.SUCCESS
    async_id = queue_lock(client, client.open_file(path))
    moving.move()
    client.cancel_request(async_id)
    assert client.receive_response().status == Status.CANCELLED
    assert other.lock_range(holder_id, flags=UNLOCK) == other.lock_range(holder_id) == 0


def test_moved_waiter_breaks_lease_on_its_previous_node(
        cluster, moving, client, exit_stack, path):
    configuration = tomllib.loads((cluster.directory / "nodes/1/godwitd.toml").read_text())
    fixed_host = configuration["nodes"][1]["client_address"].rsplit(":", 1)[0]
    holder = exit_stack.enter_context(contextlib.closing(
        LeasingClient(f"{fixed_host}:{moving.address.rsplit(':', 1)[1]}")))
    assert holder.log_on(*get_credentials(cluster)) == holder.connect_tree() == Status.SUCCESS
    file_id = client.open_file(path)
    handle = holder.open_leased(path)
    assert (handle.caching, holder.lock_range(handle.file_id)) == ("RH", Status.SUCCESS)
    queue_lock(client, file_id)
    cluster.run_cli("--timeout", 1, "node", "drain", 1, check=False)
    exit_stack.callback(cluster.run_cli, "node", "enable", 1)
    wait_until(lambda: find_holder(cluster, moving.address) not in (1, None))
    assert holder.lock_range(handle.file_id, flags=UNLOCK) == Status.SUCCESS
    assert client.receive_response().status == Status.SUCCESS
    assert holder.take_breaks() == [(handle.key, "RH", "", True)]


def test_watch_asks_for_a_listing_and_keeps_its_filter(cluster, moving, client, other, path):
    cluster.run_cli("mkdir", f"data/{path}")
    file_id, async_id = start_watch(client, path)
    moving.move()
    response = client.receive_response()
    assert (response.status, response.async_id) == (Status.NOTIFY_ENUM_DIR, async_id)
    client.send_request(Command.CHANGE_NOTIFY, encode_notify(file_id, change_filter=0x100))
    assert client.receive_response().status == Status.PENDING
    other.open_file(f"{path}/new")
    assert decode_events(client.receive_response()) == [(ADDED, "new")]


def test_watch_without_a_request_misses_no_change(cluster, moving, client, other, path):
    cluster.run_cli("mkdir", f"data/{path}")
    file_id, async_id = start_watch(client, path)
    client.cancel_request(async_id)
    assert client.receive_response().status == Status.CANCELLED
    other.open_file(f"{path}/new")
    moving.move()
    response = client.execute_request(Command.CHANGE_NOTIFY, encode_notify(file_id))
    assert response.status == Status.NOTIFY_ENUM_DIR


def test_listing_continues(cluster, moving, client, path):
    cluster.run_cli("mkdir", f"data/{path}")
    for name in ("a.txt", "b.txt", "c.dwg"):
        client.open_file(f"{path}/{name}")
    file_id = client.open_file(path, "r", disposition=1)
    names = []
    for pattern in map(encode_text, ("*.txt", "", "")):
        body = struct.pack("<HBB4x16sHHI", 33, NAMES_CLASS, 2, file_id, 96, len(pattern), 4096)
        response = client.execute_request(Command.QUERY_DIRECTORY, body + (pattern or b"\0"))
        names.append(response.body[20:30].decode("utf-16-le") or response.status)
        moving.move()
    assert (sorted(names[:2]), names[2]) == (["a.txt", "b.txt"], Status.NO_MORE_FILES)


def test_directory_lease_moves_and_is_broken_there(cluster, moving, connect_smb, other, path):
    (cluster.share_directory / path).mkdir()
    client = connect_smb(cluster, 1, DirectoryClient)
    handle = client.open_directory(path)
    assert handle.caching == "RH"
    file_id = client.open_leased(f"{path}/own", parent_key=handle.key).file_id
    moving.move()
    assert client.write_data(file_id, 0, b"x") == client.close_file(file_id) == Status.SUCCESS
    assert client.open_directory(path, key=handle.key).caching == "RH"
    assert client.take_breaks() == []
    other.open_file(f"{path}/new")
    assert client.receive_break() == Break(handle.key, "RH", "", True)


def test_stream_lease_moves_without_handle_caching(moving, client, other, path):
    handle = client.open_leased(f"{path}:notes")
    moving.move()
    notification = client.receive_break()
    assert notification == Break(handle.key, "RHW", "RW", True)
    client.acknowledge_break(notification)
    other.send_open(f"{path}:notes")
    assert client.receive_break() == Break(handle.key, "RW", "R", True)


def test_pending_deletion_completes_at_the_close(cluster, moving, client, path):
    file_id = client.open_file(path, "rwd")
    assert client.set_info(file_id, DELETE_PENDING_CLASS, b"\1") == Status.SUCCESS
    moving.move()
    assert client.try_open(path) == Status.DELETE_PENDING
    assert client.close_file(file_id) == Status.SUCCESS
    assert not (cluster.share_directory / path).exists()


@pytest.fixture
def peer(cluster, moving, connect_leasing):
    """A client whose connection does not move."""
    return connect_leasing(cluster, 2)


def set_name(client, file_id, new_path, info_class=RENAME_CLASS, replace=False):
    name = encode_text(new_path.replace("/", "\\"))
    return client.set_info(file_id, info_class, struct.pack("<B15xI", replace, len(name)) + name)


def write_file(client, path, data, access="rwd"):
    file_id = client.open_file(path, access)
    assert client.write_data(file_id, 0, data) == Status.SUCCESS
    return file_id


def test_replaced_file_keeps_its_content(cluster, moving, client, peer, path):
    file_id = write_file(client, path, b"old")
    assert set_name(peer, write_file(peer, path + ".new", b"new"), path,
                    replace=True) == Status.SUCCESS
    for _ in range(2):
        moving.move()
        assert read_data(client, file_id, 3) == b"old"
    assert client.write_data(file_id, 0, b"bad") == Status.DELETE_PENDING
    assert (cluster.share_directory / path).read_bytes() == b"new"


def test_renamed_file_is_not_confused_with_its_successor(cluster, moving, client, peer, path):
    file_id = write_file(client, path, b"old")
    assert set_name(peer, peer.open_file(path, "d"), path + ".old") == Status.SUCCESS
    write_file(peer, path, b"new")
    moving.move()
    assert client.write_data(file_id, 0, b"own") == Status.SUCCESS
    assert set_name(client, file_id, path + ".own") == Status.SUCCESS
    assert (cluster.share_directory / path).read_bytes() == b"new"
    assert (cluster.share_directory / (path + ".own")).read_bytes() == b"own"


def test_deletion_removes_the_handles_own_link(cluster, moving, client, peer, path):
    assert set_name(peer, write_file(peer, path, b"old"), path + ".link",
                    LINK_CLASS) == Status.SUCCESS
    file_id = client.open_file(path + ".link", "rd")
    moving.move()
    assert client.set_info(file_id, DELETE_PENDING_CLASS, b"\1") == Status.SUCCESS
    assert client.close_file(file_id) == Status.SUCCESS
    assert not (cluster.share_directory / (path + ".link")).exists()
    assert (cluster.share_directory / path).read_bytes() == b"old"


def test_pending_deletion_can_be_cancelled(cluster, moving, client, peer, path):
    file_id = write_file(client, path, b"old")
    assert client.set_info(file_id, DELETE_PENDING_CLASS, b"\1") == Status.SUCCESS
    moving.move()
    assert client.set_info(file_id, DELETE_PENDING_CLASS, b"\0") == Status.SUCCESS
    moving.move()
    assert client.close_file(file_id) == Status.SUCCESS
    assert (cluster.share_directory / path).read_bytes() == b"old"


@pytest.mark.parametrize("suffix", ["", ":stream"])
def test_directory_stays_in_use(cluster, moving, client, peer, path, suffix):
    cluster.run_cli("mkdir", f"data/{path}")
    cluster.run_cli("mkdir", f"data/{path}/inner")
    file_id = write_file(client, f"{path}/inner/file{suffix}", b"old")
    directory_id = peer.open_file(path, "d", disposition=1)
    for _ in range(2):
        moving.move()
        assert set_name(peer, directory_id, path + ".new") == Status.ACCESS_DENIED
    assert client.close_file(file_id) == Status.SUCCESS
    assert set_name(peer, directory_id, path + ".new") == Status.SUCCESS


def test_directory_that_a_file_was_renamed_into_stays_in_use(cluster, moving, client, peer, path):
    cluster.run_cli("mkdir", f"data/{path}")
    file_id = write_file(client, path + ".file", b"old")
    renamer_id = peer.open_file(path + ".file", "d")
    assert set_name(peer, renamer_id, f"{path}/file") == Status.SUCCESS
    assert peer.close_file(renamer_id) == Status.SUCCESS
    directory_id = peer.open_file(path, "d", disposition=1)
    for _ in range(3):
        assert set_name(peer, directory_id, path + ".new") == Status.ACCESS_DENIED
        moving.move()
    assert read_data(client, file_id, 3) == b"old"


def test_handle_keeps_exactly_its_access(cluster, moving, client, path):
    writer_id, reader_id = write_file(client, path, b"old"), client.open_file(path, "r")
    read_only = struct.pack("<32xI4x", 1)
    _, attributes_id, _ = client.create_file(path, 0x100, 7)
    assert client.set_info(attributes_id, BASIC_CLASS, read_only) == Status.SUCCESS
    moving.move()
    assert client.write_data(writer_id, 0, b"new") == Status.SUCCESS
    assert client.write_data(reader_id, 0, b"bad") == Status.ACCESS_DENIED
    assert read_data(client, reader_id, 3) == b"new"


def test_time_that_the_client_has_set_stays(cluster, moving, client, path):
    _, file_id, _ = client.create_file(path, 0x183, 7, disposition=2)
    write_time = 130_000_000_000_000_000
    assert client.set_info(file_id, BASIC_CLASS,
                           struct.pack("<16xQ16x", write_time)) == Status.SUCCESS
    moving.move()
    assert client.write_data(file_id, 0, b"new") == Status.SUCCESS
    assert client.close_file(file_id) == Status.SUCCESS
    assert (cluster.share_directory / path).stat().st_mtime == write_time // 10**7 - 11644473600


def test_copy_continues_with_its_resume_key(cluster, moving, client, path):
    source_id, target_id = write_file(client, path, b"old"), client.open_file(path + ".copy")
    status, output = client.control_file(source_id, REQUEST_RESUME_KEY)
    assert status == Status.SUCCESS
    moving.move()
    request = output[:24] + struct.pack("<I4xQQI4x", 1, 0, 0, 3)
    assert client.control_file(target_id, COPY_CHUNKS, request)[0] == Status.SUCCESS
    assert read_data(client, target_id, 3) == b"old"


def test_directly_removed_file_does_not_end_the_session(cluster, moving, client, path):
    removed_id, file_id = write_file(client, path + ".x", b"old"), write_file(client, path, b"old")
    (cluster.share_directory / (path + ".x")).unlink()
    (cluster.share_directory / (path + ".x")).write_bytes(b"new")
    moving.move()
    assert read_data(client, file_id, 3) == b"old"
    client.write_data(removed_id, 0, b"bad")
    assert (cluster.share_directory / (path + ".x")).read_bytes() == b"new"


def test_logon_continues_between_its_steps(cluster, moving, connect_socket, path):
    class MovingClient(SigningClient):
        def execute_request(self, command, body):
            moving.move()
            return super().execute_request(command, body)

    client = connect_socket(cluster, 1, MovingClient)
    assert client.log_on(*get_credentials(cluster)) == client.connect_tree() == Status.SUCCESS
    assert client.execute_request(Command.LOGOFF, EMPTY_BODY).status == Status.SUCCESS
    assert client.try_open(path) == Status.USER_SESSION_DELETED


def test_partial_frame_and_unread_responses_continue(moving, client, path):
    data = os.urandom(1 << 20)
    file_id = client.open_file(path)
    client.send_request(Command.WRITE, encode_write(file_id, 0, data), len(data))
    assert client.receive_final_response().status == Status.SUCCESS
    for _ in range(16):
        client.send_request(Command.READ, encode_read(file_id, len(data)), len(data))
    request = client.encode_request(Command.ECHO, EMPTY_BODY)
    client.socket.sendall(struct.pack(">I", len(request)) + request[:30])
    moving.move_away_and_back()
    assert all(client.receive_final_response().body[16:] == data for _ in range(16))
    client.socket.sendall(request[30:])
    assert client.receive_response().status == Status.SUCCESS


def test_used_message_id_stays_used(moving, client):
    client.message_id += 1
    request = client.encode_request(Command.ECHO, EMPTY_BODY)
    client.send_frame(request)
    assert client.receive_response().status == Status.SUCCESS
    moving.move()
    client.send_frame(client.encode_request(Command.ECHO, EMPTY_BODY,
                                            message_id=client.message_id - 2))
    assert client.receive_response().status == Status.SUCCESS
    client.send_frame(request)
    with pytest.raises(ConnectionResetError):
        client.receive_response()


def test_named_pipe_continues(cluster, moving):
    host, port = moving.address.rsplit(":", 1)
    with moving.keep_moving() as moves:
        while len(moves) < 4:
            output = subprocess.run(
                ["rpcclient", "-s", "/dev/null", "-U", "%".join(get_credentials(cluster)), "-p",
                 port, host, "-c", "srvinfo;" * 500], capture_output=True, text=True)
            assert output.stdout.count("platform_id") == 500, output.stderr


def test_durable_handle_survives_crash_of_its_new_node(fresh_cluster, connect_leasing):
    moving, client = MovingAddress(fresh_cluster), connect_leasing(fresh_cluster, 1)
    handle = client.open_durable("file")
    moving.move()
    assert client.lock_range(handle.file_id) == Status.SUCCESS
    holder = find_holder(fresh_cluster, moving.address)
    fresh_cluster.kill_node(holder)
    reconnected = connect_leasing(fresh_cluster, 2 - holder).reconnect_handle("file", handle)
    assert (reconnected.status, reconnected.caching) == (Status.SUCCESS, "RHW")


def test_stop_keeps_handle_that_is_not_durable(fresh_cluster, connect_leasing):
    MovingAddress(fresh_cluster)
    client = connect_leasing(fresh_cluster, 1)
    file_id = client.open_file("file", share="r")
    fresh_cluster.terminate_node(1)
    assert connect_leasing(fresh_cluster, 2).try_open("file") == Status.SHARING_VIOLATION
    assert client.write_data(file_id, 0, b"x") == Status.SUCCESS


def test_stop_of_the_destination_keeps_connections(start_cluster, connect_leasing):
    cluster = start_cluster(4)
    MovingAddress(cluster)
    # Node 0 is the recovery master, which must run meanwhile. With two addresses it gets no third.
    cluster.run_cli("node", "drain", 3)
    address = get_smb_address(cluster, 2)
    client = connect_leasing(cluster, 2)
    file_id = client.open_file("file", share="r")
    process_ids = [node["pid"] for node in cluster.get_status()["nodes"]]
    cluster.pause_node(1)
    os.kill(process_ids[2], signal.SIGTERM)
    time.sleep(0.15)  # Node 2 asks node 1, which is not yet suspected, to take the connection.
    os.kill(process_ids[1], signal.SIGTERM)
    cluster.resume_node(1)
    wait_until(lambda: not any(os.path.exists(f"/proc/{pid}") for pid in process_ids[1:3]))
    assert find_holder(cluster, address) == 0
    assert connect_leasing(cluster, 0).try_open("file") == Status.SHARING_VIOLATION
    assert client.write_data(file_id, 0, b"x") == Status.SUCCESS


def test_restart_of_all_nodes_keeps_connections(start_cluster, connect_leasing):
    cluster = start_cluster(restart=True)
    MovingAddress(cluster)
    clients = [connect_leasing(cluster, node_id) for node_id in range(3)]
    handles = [client.open_leased(f"file{index}") for index, client in enumerate(clients)]
    cluster.run_cli("node", "restart", "--all")
    for client, handle in zip(clients, handles):
        assert client.write_data(handle.file_id, 0, b"x") == Status.SUCCESS
        assert client.take_breaks() == []


@pytest.mark.parametrize("node_ids", ["1:", "0:", ""])
def test_setting_turns_moves_off(start_cluster, connect_leasing, node_ids):
    cluster = start_cluster(2, arguments=[f"--set={node_ids}smb.connection_moves=false"])
    MovingAddress(cluster)
    client = connect_leasing(cluster, 1)
    handle = client.open_durable("file")
    cluster.terminate_node(1)
    with pytest.raises(ConnectionError):
        client.take_breaks()
    assert connect_leasing(cluster, 0).reconnect_handle("file", handle).status == Status.SUCCESS


@pytest.fixture(params=["loopback", *SUBNETS])
def backend_cluster(request, start_memory_cluster, memory_directory, exit_stack):
    if request.param == "loopback":
        return start_memory_cluster()
    return exit_stack.enter_context(
        run_cluster(memory_directory, NamespaceCluster, SUBNETS[request.param]))


def test_encrypted_copies_and_new_logons_continue(backend_cluster, tmp_path):
    moving = MovingAddress(backend_cluster)
    data = os.urandom(8 << 20)
    (tmp_path / "source").write_bytes(data)
    commands = f"lcd {tmp_path};" + "put source file; get file copy;" * 4
    with moving.keep_moving() as moves:
        while len(moves) < 6:
            result = run_samba_program("smbclient", backend_cluster, "-c", commands,
                                       address=moving.address.replace("[", "").replace("]", ""))
            assert result.returncode == 0 and "NT_STATUS" not in result.stdout, result.stdout
            assert (tmp_path / "copy").read_bytes() == data
