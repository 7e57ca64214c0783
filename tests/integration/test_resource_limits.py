"""A node that runs short of descriptors or space, or gets many connections at once."""

import multiprocessing
import resource
import socket
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor

import pytest

import godwit
from local_cluster import LocalCluster, wait_until
from name_helpers import get_status
from protocol.raw_client import RawClient, get_node_address

CLIENT_COUNT = 1250


@pytest.fixture
def small_cluster(start_cluster):
    """One node with a limit of 1,024 descriptors."""
    cluster = start_cluster(1)
    cluster.restart_with_descriptor_limit(1024)
    return cluster


def test_connections_without_a_session_displace_only_each_other(small_cluster, exit_stack):
    client = RawClient(small_cluster).log_on()
    address = get_node_address(small_cluster, 0)
    connections = [
        exit_stack.enter_context(socket.create_connection(address, timeout=10))
        for _ in range(700)  # The node has about 530 descriptors for connections.
    ]
    with pytest.raises(ConnectionResetError):
        connections[0].recv(1)
    client.call(echo={})
    RawClient(small_cluster).log_on()


def test_logoff_saves_more_files_than_the_node_has_descriptors(small_cluster, connect):
    connect(small_cluster).mkdir("data", "new")
    client = RawClient(small_cluster).log_on()
    for index in range(3000):
        handle_id = client.open_file(f"new/{index}").open.handle_id
        client.call(write={"handle_id": handle_id}, data=b"%d" % index)
    client.call(logoff={})
    for index in range(3000):
        assert (small_cluster.share_directory / f"new/{index}").read_text() == str(index)


def test_full_storage_refuses_changes_and_costs_no_lock(mount_point, exit_stack, connect):
    cluster = LocalCluster(mount_point / "cluster")
    exit_stack.callback(cluster.stop)
    exit_stack.callback(cluster.print_logs)
    cluster.start()
    session, other_session = connect(cluster, 0), connect(cluster, 1)
    session.commit("test", put={b"key": b"old"})
    handle = session.open("data", "large", access="rw", share_mode="", disposition="create")
    with pytest.raises(godwit.Error) as write_error:
        handle.write(0, bytes(20 << 20))
    with pytest.raises(godwit.Error) as commit_error:
        session.commit("test", put={b"key": bytes(100_000)})
    assert write_error.value.status == commit_error.value.status == godwit.Status.DISK_FULL

    time.sleep(4)  # Longer than a lease.
    with pytest.raises(godwit.SharingViolation):
        other_session.open("data", "large")
    handle.truncate(0)
    other_session.commit("test", compare={b"key": b"old"}, put={b"key": b"new"})
    cluster.stop()
    cluster.start()
    assert connect(cluster, 2).get("test", b"key") == b"new"


def reconnect_clients(cluster):
    """Logs on CLIENT_COUNT clients at once, resets their connections, and resumes them at once."""
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    with ThreadPoolExecutor(CLIENT_COUNT) as pool:
        clients = list(pool.map(lambda _: RawClient(cluster).log_on(), range(CLIENT_COUNT)))

        def resume_session(client):
            client.reset_connection()
            return RawClient(cluster).resume_session(client)

        return len(list(pool.map(resume_session, clients)))


def test_locks_are_served_while_1250_clients_reconnect(fresh_cluster, connect):
    generation = fresh_cluster.get_status()["generation"]
    # In another process, the clients do not compete with this thread for the interpreter lock.
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
        handle = connect(fresh_cluster, 0).open("data", "file", access="rw", disposition="create")
        resumed_count = pool.submit(reconnect_clients, fresh_cluster)
        latencies = []
        while not resumed_count.done():
            start_time = time.monotonic()
            handle.lock(0, 1)
            handle.unlock(0, 1)
            latencies.append(time.monotonic() - start_time)
    assert resumed_count.result() == CLIENT_COUNT
    assert max(latencies) < 1.0
    assert fresh_cluster.get_status()["generation"] == generation


def test_connected_shares_leave_descriptors_to_other_clients(start_cluster, connect):
    cluster = start_cluster(1)
    cluster.restart_with_descriptor_limit(512)  # About 220 are for connections and shares.
    session = connect(cluster)
    names = [f"project{index}" for index in range(150)]
    for name in names:
        directory = cluster.share_directory.parent / name
        directory.mkdir()
        session.administer("share_set", create=True, name=name, path=str(directory),
                           write_list=["*"])
    with connect(cluster) as service, pytest.raises(godwit.Error) as error:
        for name in names:
            service.stat(name, "")
    assert error.value.status == godwit.Status.INSUFFICIENT_RESOURCES
    other = connect(cluster)
    wait_until(lambda: get_status(other.stat, names[-1], "") == "SUCCESS")
