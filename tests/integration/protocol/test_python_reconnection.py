"""The Python client across connection and node failures."""

import concurrent.futures
import json
import threading
import time

import pytest

import godwit
from godwit.proto.client_pb2 import Request
from local_cluster import wait_until
from protocol.raw_client import get_node_address, load_settings
from protocol.tcp_proxy import TcpProxy


@pytest.fixture
def proxy(cluster):
    tcp_proxy = TcpProxy(get_node_address(cluster, 0))
    yield tcp_proxy
    tcp_proxy.close()


@pytest.fixture
def connect_through_proxy(cluster, proxy, tmp_path, exit_stack):
    settings = load_settings(cluster)
    values = {
        "user": settings["user"],
        "password": settings["password"],
        "ca_file": str(cluster.directory / settings["ca_file"]),
        "public_addresses": [f"127.0.0.1:{proxy.port}"],
    }
    config_path = tmp_path / "client.toml"
    config_path.write_text("".join(f"{key} = {json.dumps(values[key])}\n" for key in values))
    return lambda **options: exit_stack.enter_context(godwit.connect(config_path, **options))


def test_idle_session_resumes_by_itself(proxy, connect_through_proxy, path):
    handle = connect_through_proxy().open("data", path, "rw", "", "create")
    proxy.reset_connections()
    time.sleep(11)
    handle.write(0, b"the session outlived the resume timeout")


def test_resume_outlasts_slow_handshakes(proxy, connect_through_proxy, path):
    handle = connect_through_proxy(timeout=10).open("data", path, "rw", "", "create")
    proxy.start_delay = 2.2
    proxy.reset_connections()
    wait_until(lambda: len(proxy.relays) > 1)
    handle.write(0, b"the session was resumed")


def test_silent_connection_is_replaced(proxy, connect_through_proxy, path):
    client = connect_through_proxy()
    client.connect_tree("data")
    proxy.drop_responses()
    assert client.open("data", path, disposition="create").action == "created"
    assert proxy.relays[0].has_dropped_response


def test_requests_are_applied_once_across_many_resets(proxy, connect_through_proxy, path):
    client = connect_through_proxy()
    stop = threading.Event()

    def run_cycles(index):
        cycle_count = 0
        while not stop.is_set():
            with client.open("data", f"{path}{index}", "rw", "", "create") as handle:
                handle.lock(0, 1)
                handle.write(0, b"%d" % cycle_count)
                assert int(handle.read(0, 20)) == cycle_count
                handle.unlock(0, 1)
            client.delete("data", f"{path}{index}")
            cycle_count += 1
        return cycle_count

    with concurrent.futures.ThreadPoolExecutor() as executor:
        futures = [executor.submit(run_cycles, index) for index in range(4)]
        for _ in range(100):
            time.sleep(0.03)
            proxy.reset_connections()
        stop.set()
    assert all(future.result() > 0 for future in futures)
    assert len(proxy.relays) > 10


def test_abandoned_session_releases_its_locks(proxy, connect_through_proxy, path, is_file_open):
    handle = connect_through_proxy(timeout=2).open("data", path, "rw", "", "create")
    proxy.close()
    proxy.drop_responses()
    with pytest.raises(godwit.SessionLost):
        handle.lock(0, 1)
    wait_until(lambda: not is_file_open(), timeout=5)


def test_session_outlasts_its_timeout_while_its_node_is_only_slow(
        proxy, connect_through_proxy, path):
    handle = connect_through_proxy(timeout=1).open("data", path, "rw", "", "create")
    proxy.start_delay = 2.2
    proxy.drop_responses()
    handle.lock(0, 1)
    assert len(proxy.relays) > 2, "the first attempt was expected to time out"


def test_short_pause_loses_nothing(fresh_cluster, connect):
    handle = connect(fresh_cluster, 1).open("data", "file", "rw", "", "create")
    fresh_cluster.pause_node(1)
    pending_lock = handle.lock_async(0, 1)
    with pytest.raises(TimeoutError):
        pending_lock.result(timeout=2.2)
    assert fresh_cluster.resume_node(1)
    pending_lock.result()
    handle.unlock(0, 1)
    with pytest.raises(godwit.SharingViolation):
        connect(fresh_cluster, 0).open("data", "file")


@pytest.mark.parametrize("fault", ["kill_node", "pause_node"])
def test_node_failure_loses_handles_but_not_session_object(fresh_cluster, connect, fault):
    client = connect(fresh_cluster, 1)
    lost_handle = client.open("data", "file", "rw", "", "create", fencing_tokens=True)
    getattr(fresh_cluster, fault)(1)

    with client.open("data", "file", "rw", "", fencing_tokens=True) as new_handle:
        assert client.node_id != 1
        with pytest.raises(godwit.Error, match="FILE_CLOSED"):
            client.call(Request(close={"handle_id": lost_handle.id}))
        assert new_handle.fencing_token > lost_handle.fencing_token
        with pytest.raises(godwit.SessionLost):
            lost_handle.write(0, b"stale")
        with pytest.raises(godwit.SessionLost):
            lost_handle.close()
        assert new_handle.read(0, 10) == b""


def test_request_with_unknown_outcome_is_not_repeated(fresh_cluster, connect):
    client = connect(fresh_cluster, 1)
    client.connect_tree("data")
    fresh_cluster.pause_node(1)
    with pytest.raises(godwit.SessionLost):
        client.mkdir("data", "directory")
    assert client.listdir("data") == []


def test_connect_fails_at_once_without_running_node(fresh_cluster):
    fresh_cluster.stop()
    with pytest.raises(godwit.ConnectionFailed, match="refused"):
        fresh_cluster.connect(timeout=3600)
