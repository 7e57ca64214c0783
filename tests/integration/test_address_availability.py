"""Public addresses while a holder's link or the storage fails, and no node is evicted."""

import time
import tomllib

import pytest

from local_cluster import wait_until
from namespace_cluster import NamespaceCluster
from slow_storage import SlowStorage
from smb.raw_client import EMPTY_BODY, Command, RawClient, Status

ADDRESS = "192.0.2.101"  # Node 1's.
ALL_ADDRESSES = {"192.0.2.100", ADDRESS, "192.0.2.102"}


@pytest.fixture
def start_hosts(exit_stack, tmp_path):
    if not NamespaceCluster.is_supported():
        pytest.skip("the interface backend needs root, to create network namespaces")

    def start(**options):
        cluster = NamespaceCluster(tmp_path, "192.0.2.{}/24", **options)
        exit_stack.callback(cluster.stop)
        exit_stack.callback(cluster.print_logs)
        cluster.start()
        wait_until(lambda: list_holders(cluster) == [1])
        return cluster

    return start


def list_holders(cluster):
    return [node_id for node_id in range(3) if ADDRESS in cluster.list_interface_addresses(node_id)]


def start_smb_session(cluster, exit_stack):
    credentials = tomllib.loads(cluster.config_path.read_text())
    client = RawClient(f"{ADDRESS}:445")
    exit_stack.callback(client.close)
    assert client.log_on(credentials["user"], credentials["password"]) == Status.SUCCESS
    return client


def list_node_ids(sessions):
    for session in sessions:
        session.echo()
    return {session.node_id for session in sessions}


@pytest.mark.parametrize("has_smb_session", [False, True])
def test_sessions_stay_off_a_dead_link_until_it_returns(
        start_hosts, exit_stack, connect, has_smb_session):
    cluster = start_hosts(public_interface="eth1")
    sessions = []
    while len(sessions) < 4:
        if (session := connect(cluster)).node_id == 1:
            sessions.append(session)
    if has_smb_session:
        start_smb_session(cluster, exit_stack)
    cluster.set_second_link_state(1, "down")
    wait_until(lambda: list_holders(cluster) in ([0], [2]), 15, "the move")
    assert 1 not in list_node_ids(sessions)
    time.sleep(2)  # A session would return to its home within 1 s.
    assert 1 not in list_node_ids(sessions)
    cluster.set_second_link_state(1, "up")
    wait_until(lambda: list_node_ids(sessions) == {1}, 15, "the failback")


def test_drain_hands_no_session_over_to_a_dead_link(start_hosts, connect):
    cluster = start_hosts(public_interface="eth1")
    cluster.set_second_link_state(1, "down")
    wait_until(lambda: list_holders(cluster) in ([0], [2]), 15, "the move")
    sessions = [connect(cluster, 0) for _ in range(8)]
    cluster.run_cli("--node", 2, "node", "drain", 0)
    assert list_node_ids(sessions) == {2}


@pytest.mark.parametrize("drained_ids", [[0], [0, 2]])
def test_drained_node_serves_when_the_links_of_all_others_are_dead(
        start_hosts, connect, drained_ids):
    cluster = start_hosts(public_interface="eth1")
    for node_id in drained_ids:
        cluster.run_cli("--node", 1, "node", "drain", node_id)
    sessions = [connect(cluster) for _ in range(8)]
    handle = sessions[0].open("data", "file", "rw", "rw", "create")
    handle.lock(0, 1)
    for node_id in (2, 1):
        cluster.set_second_link_state(node_id, "down")
        time.sleep(1.5)  # Node 2 notices its loss first.
    wait_until(lambda: len(set(cluster.list_interface_addresses(0)) & ALL_ADDRESSES) == 3, 15,
               "the move")
    assert list_node_ids([*sessions, connect(cluster)]) == {0}
    handle.unlock(0, 1)
    cluster.set_second_link_state(1, "up")
    wait_until(lambda: list_node_ids(sessions) == {1}, 15, "the failback")


def test_loss_of_the_link_that_answered_arp_for_the_peer_address_evicts_no_node(
        start_hosts, connect):
    cluster = start_hosts(public_interface="eth1")
    handle = connect(cluster, 1).open("data", "file", "rw", "rw", "create")
    handle.lock(0, 1)
    observer = connect(cluster, 0)
    incarnation = observer.administer("cluster_status").nodes[1].incarnation
    cluster.resolve_peer_address_to_second_link(1)
    cluster.set_second_link_state(1, "down")
    wait_until(lambda: list_holders(cluster) in ([0], [2]), 15, "the move")
    # The view follows the assignment of the address.
    wait_until(lambda: observer.administer("cluster_status").nodes[1].state != "active", 5)
    # The move precedes the eviction of a node that gets no packet, which takes at most 6 s.
    deadline = time.monotonic() + 6
    while time.monotonic() < deadline:
        node = observer.administer("cluster_status").nodes[1]
        assert (node.state, node.incarnation) == ("unhealthy", incarnation)
        time.sleep(0.1)
    handle.unlock(0, 1)


@pytest.mark.usefixtures("without_connection_moves")
def test_failback_waits_for_the_answer_to_an_smb_logoff(
        fuse_support, start_hosts, exit_stack, tmp_path):
    storage = exit_stack.enter_context(SlowStorage(tmp_path / "backing", tmp_path / "storage"))
    cluster = start_hosts()
    cluster.run_cli("--node", 0, "node", "drain", 1)
    wait_until(lambda: list_holders(cluster) in ([0], [2]))
    client = start_smb_session(cluster, exit_stack)
    assert client.connect_tree() == Status.SUCCESS
    assert client.write_data(client.open_file("file"), 0, b"new") == Status.SUCCESS
    cluster.run_cli("--node", 0, "node", "enable", 1)
    with storage.add_rule("fsync", path="data/file", block=True) as rule:
        client.send_request(Command.LOGOFF, EMPTY_BODY)
        rule.wait_until_blocked()
        assert client.receive_response().status == Status.PENDING
        time.sleep(2)  # The holder reports its used addresses each second.
    assert client.receive_response().status == Status.SUCCESS
    wait_until(lambda: list_holders(cluster) == [1], 15, "the failback")


def test_address_leaves_a_dead_link_despite_an_smb_session_and_returns(start_hosts, exit_stack):
    cluster = start_hosts(public_interface="eth1")
    start_smb_session(cluster, exit_stack)
    cluster.set_second_link_state(1, "down")
    wait_until(lambda: list_holders(cluster) in ([0], [2]), 15, "the move")
    cluster.set_second_link_state(1, "up")
    wait_until(lambda: list_holders(cluster) == [1], 15, "the failback")


@pytest.mark.parametrize("delay", [0.7, 8], ids=["slow", "blocked"])
def test_suspended_node_keeps_its_address(fuse_support, start_hosts, exit_stack, tmp_path, delay):
    storage = exit_stack.enter_context(
        SlowStorage(tmp_path / "backing", tmp_path / "storage", thread_count=64))
    cluster = start_hosts()
    storage.set_delay(delay)
    exit_stack.callback(storage.set_delay, 0)
    deadline = time.monotonic() + 8
    while time.monotonic() < deadline:
        assert list_holders(cluster) == [1]
        time.sleep(0.1)
