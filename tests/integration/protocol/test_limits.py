"""One user can exhaust neither a node's memory nor its time, and gets a clear refusal."""

import contextlib
import struct
from pathlib import Path

import pytest

import godwit
from godwit import Status
from local_cluster import BUILD_DIRECTORY
from protocol.raw_client import RawClient

MIB = 1 << 20
BUDGET_MIB = 64
USER = {"user": "ada", "password": "password of ada"}


@pytest.fixture
def small_cluster(start_cluster):
    cluster = start_cluster(1, arguments=["--set", f"memory_budget_mib={BUDGET_MIB}"])
    cluster.run_cli("user", "add", "ada", "--admin", input=USER["password"])
    cluster.run_cli("share", "access", "data", "ada", "write")
    (cluster.share_directory / "file").write_bytes(bytes(MIB))
    (cluster.share_directory / "file").chmod(0o666)
    return cluster


def get_peak_memory_mib(pid):
    return int(Path(f"/proc/{pid}/status").read_text().partition("VmHWM:")[2].split()[0]) >> 10


def request_without_reading(client):
    read = {"handle_id": client.open_file("file").open.handle_id, "length": MIB}
    client.socket.sendall(b"".join(client.encode_request(read=read) for _ in range(64)))


def send_partial_frame(client):
    client.socket.sendall(struct.pack(">I", 2 * MIB) + bytes(2 * MIB - 1))


@pytest.mark.skipif(BUILD_DIRECTORY.name != "release", reason="a sanitizer retains freed memory")
@pytest.mark.parametrize("use_memory", [request_without_reading, send_partial_frame])
def test_buffers_of_one_user_leave_memory_for_another(small_cluster, exit_stack, connect,
                                                      use_memory):
    pid = small_cluster.get_node_status(0)["pid"]
    initial_mib = get_peak_memory_mib(pid)
    for _ in range(200):  # Without a limit, they would take at least 400 MiB.
        client = RawClient(small_cluster)
        exit_stack.callback(client.socket.close)
        with contextlib.suppress(AssertionError, OSError):  # A refusal or a reset.
            use_memory(client.log_on())
    with connect(small_cluster, **USER).open("data", "file", share_mode="rw") as handle:
        assert handle.read(0, MIB) == bytes(MIB)
    assert get_peak_memory_mib(pid) - initial_mib < 2 * BUDGET_MIB


def test_locks_beyond_the_users_memory_are_refused_until_it_releases_some(small_cluster, connect):
    session = connect(small_cluster)
    handles = []
    with pytest.raises(godwit.Error, match='INSUFFICIENT_RESOURCES.*user="admin" holds'):
        for index in range(100):
            handles.append(session.open("data", f"{index}", "rw", disposition="create"))
            handles[-1].lock_ranges((offset, 1, True) for offset in range(2000))
    with pytest.raises(godwit.Error, match="INSUFFICIENT_RESOURCES"):
        connect(small_cluster).open("data", "file")
    assert small_cluster.get_active_node_ids() == {0}
    connect(small_cluster, **USER).open("data", "file").lock(0, 1, exclusive=False)
    for handle in handles[:2]:
        handle.close()
    session.open("data", "file").lock(0, 1, exclusive=False)


@pytest.mark.parametrize("body, expected", [
    ({"lock": {"ranges": [{}] * 1_000_000}}, Status.INSUFFICIENT_RESOURCES),
    ({"admin": {"database_commit": {"puts": [{}] * 1_000_000}}}, Status.INVALID_PARAMETER),
])
def test_request_with_a_million_elements_is_refused_unparsed(connect_raw, body, expected):
    client = connect_raw().log_on()
    assert "too many elements" in client.call(expected, **body).error_message
    client.call(echo={})


def test_client_learns_that_its_user_was_removed(small_cluster, connect):
    handle = connect(small_cluster, **USER).open("data", "file")
    small_cluster.run_cli("user", "remove", "ada")
    for _ in range(2):
        with pytest.raises(godwit.UserRevoked, match="removed or disabled"):
            handle.read(0, 1)
