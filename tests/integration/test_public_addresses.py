"""Takeover and failback of public addresses, and fencing, as real clients see them."""

import concurrent.futures
import json
import socket
import ssl
import sys
import time
import tomllib

import godwit
import pytest

from local_cluster import wait_until
from namespace_cluster import NamespaceCluster, run_ip
from protocol.raw_client import TREE_ID, RawClient
from smb.raw_client import RawClient as SmbClient
from smb.samba_programs import get_credentials, get_smb_address

SUBNETS = {"ipv4": "192.0.2.{}/24", "ipv6": "2001:db8::{}/64"}


@pytest.fixture(params=["loopback", *SUBNETS])
def address_cluster(request, start_memory_cluster, exit_stack, memory_directory):
    """Three nodes that each hold their home address."""
    if request.param == "loopback":
        cluster = start_memory_cluster()
    else:
        if not NamespaceCluster.is_supported():
            pytest.skip("the interface backend needs root, to create network namespaces")
        cluster = NamespaceCluster(memory_directory, SUBNETS[request.param])
        exit_stack.callback(cluster.stop)
        exit_stack.callback(cluster.print_logs)
        cluster.start()
    wait_until(lambda: [find_holder(cluster, home) for home in range(3)] == [0, 1, 2])
    return cluster


def get_public_endpoint(cluster, home):
    endpoint = tomllib.loads(cluster.config_path.read_text())["public_addresses"][home]
    host, _, port = endpoint.rpartition(":")
    return host.strip("[]"), int(port)


def get_nodes(cluster):
    """Asks node 0, which these tests never fail."""
    with cluster.connect(0) as session:
        return session.administer("cluster_status").nodes


def find_holder(cluster, home):
    host, _ = get_public_endpoint(cluster, home)
    return next((node.id for node in get_nodes(cluster) if host in node.public_addresses), None)


@pytest.fixture
def connect_to_address(exit_stack):
    """A function that returns a session that knows only the public address of `home`."""

    def connect(cluster, home):
        config = tomllib.loads(cluster.config_path.read_text())
        config["public_addresses"] = [config["public_addresses"][home]]
        del config["nodes"]
        path = cluster.directory / f"client-{home}.toml"
        path.write_text("".join(f"{key} = {value!r}\n" for key, value in config.items()))
        wait_until(lambda: is_listening(get_public_endpoint(cluster, home)))
        return exit_stack.enter_context(godwit.connect(path))

    return connect


def is_listening(endpoint):
    try:
        socket.create_connection(endpoint, timeout=1).close()
    except OSError:
        return False
    return True


def open_exclusively(session):
    return session.open("data", "file", access="rw", share_mode="", disposition="open_if")


def make_lock_request(handle_id, offset):
    lock_range = {"offset": offset, "length": 10, "is_exclusive": True}
    return {"handle_id": handle_id, "ranges": [lock_range]}


def start_with_fence_agent(start_cluster, script):
    """Each node acts as its own host and has no kill timer. The agent runs the Python `script`."""
    settings = [
        "cluster.fencing=command",
        f"cluster.fence_agent=[{sys.executable!r}, {str(script)!r}]",
        "testing.kill_timer=false",
        *(f"{node_id}:testing.host_id=host-{node_id}" for node_id in range(3)),
    ]
    return start_cluster(arguments=[f"--set={setting}" for setting in settings])


def test_address_fails_over_and_returns_with_its_sessions(address_cluster, connect_to_address):
    cluster = address_cluster
    session = connect_to_address(cluster, home=2)
    assert session.node_id == 2
    lost_handle = open_exclusively(session)
    cluster.kill_node(2)
    with pytest.raises(godwit.SessionLost):
        lost_handle.write(0, b"lost")
    handle = open_exclusively(session)
    survivor = session.node_id
    assert survivor != 2

    cluster.start_node(2)
    wait_until(lambda: get_nodes(cluster)[2].state == "active")
    with cluster.connect(2) as direct_session, pytest.raises(godwit.SharingViolation):
        assert direct_session.node_id == 2
        open_exclusively(direct_session)
    wait_until(lambda: find_holder(cluster, home=2) == 2)
    handle.write(0, b"still open")
    assert session.node_id == 2
    assert connect_to_address(cluster, home=2).node_id == 2
    if isinstance(cluster, NamespaceCluster):
        assert get_public_endpoint(cluster, 2)[0] not in cluster.list_interface_addresses(survivor)


@pytest.mark.parametrize("address_cluster", SUBNETS, indirect=True)
def test_takeover_resets_idle_connection_to_silent_host(address_cluster):
    cluster = address_cluster
    endpoint = get_public_endpoint(cluster, home=2)
    wait_until(lambda: is_listening(endpoint))
    with socket.create_connection(endpoint, timeout=7) as connection:
        time.sleep(2)  # The holder publishes its connections each second.
        cluster.pause_node(2)
        cluster.set_link_state(2, "down")
        # This needs the tickle ACK, and the announcement that directs the answer to the new holder.
        with pytest.raises(ConnectionResetError):
            connection.recv(1)
    wait_until(lambda: endpoint[0] not in cluster.list_interface_addresses(2), timeout=1)
    assert endpoint[0] in cluster.list_interface_addresses(find_holder(cluster, home=2))


@pytest.mark.parametrize("address_cluster", ["ipv4"], indirect=True)
def test_takeover_resets_new_smb_session(address_cluster, exit_stack):
    """Its client would otherwise continue to use its cache."""
    cluster = address_cluster
    clients = [SmbClient(get_smb_address(cluster, 2)) for _ in range(3)]
    for client in clients:
        exit_stack.callback(client.close)
        assert client.log_on(*get_credentials(cluster)) == client.connect_tree() == 0
    cluster.set_link_state(2, "down")
    for client in clients:
        with pytest.raises(ConnectionResetError):
            client.socket.recv(1)


@pytest.mark.parametrize("address_cluster", ["ipv4"], indirect=True)
def test_planned_move_resets_connection_without_a_session(address_cluster, exit_stack):
    """An SMB client would otherwise wait for its logon's answer, and lose its retained locks."""
    cluster = address_cluster
    client = SmbClient(get_smb_address(cluster, 2))
    exit_stack.callback(client.close)
    cluster.run_cli("--node", 0, "node", "drain", 2)
    with pytest.raises(ConnectionResetError):
        client.socket.recv(1)


@pytest.mark.parametrize("fencing", ["kill_timer", "killing_agent", "ineffective_agent"])
def test_resumed_node_does_not_disturb_client_that_relocked(
    fencing, start_cluster, connect, connect_to_address, tmp_path
):
    script = tmp_path / "agent.py"
    if fencing == "kill_timer":
        cluster = start_cluster()
    else:
        cluster = start_with_fence_agent(start_cluster, script)
        kill_statement = f"import os; os.kill({get_nodes(cluster)[2].pid}, 9)"
        script.write_text(kill_statement if fencing == "killing_agent" else "")
    session = connect_to_address(cluster, home=2)
    old_handle = open_exclusively(session)
    # Unlike the library, this client keeps its connection, and so sees what the resumed node does.
    raw_client = RawClient(cluster, 2).log_on()
    handle_id = raw_client.open_file("ranges").open.handle_id
    raw_client.call(lock=make_lock_request(handle_id, offset=0))
    cluster.pause_node(2)
    raw_client.send_request(write={"handle_id": handle_id}, data=b"old")
    raw_client.send_request(lock=make_lock_request(handle_id, offset=10))
    raw_client.send_request(open={"tree_id": TREE_ID, "path": "late", "disposition": "CREATE"})
    with pytest.raises(godwit.SessionLost):
        old_handle.write(0, b"old")
    handle = open_exclusively(session)
    assert session.node_id == find_holder(cluster, home=2) != 2
    handle.write(0, b"new")
    range_holder = session.open("data", "ranges", access="rw", share_mode="rw")
    range_holder.lock(0, 20)
    range_holder.write(0, b"new")

    has_resumed = cluster.resume_node(2)
    if fencing == "ineffective_agent":
        assert has_resumed
    else:
        cluster.start_node(2)
    wait_until(lambda: get_nodes(cluster)[2].state == "active")
    assert handle.read(0, 3) == range_holder.read(0, 3) == b"new"
    assert not (cluster.share_directory / "late").exists()
    with pytest.raises((ConnectionError, ssl.SSLEOFError)):
        raw_client.receive_response()
    other_session = connect(cluster, 2)
    with pytest.raises(godwit.SharingViolation):
        open_exclusively(other_session)
    handle.close()
    assert open_exclusively(other_session).read(0, 3) == b"new"
    range_holder.close()
    other_session.open("data", "ranges", access="rw", share_mode="").lock(0, 20)


def test_failing_agent_keeps_locks_but_not_addresses_until_death_is_confirmed(
    start_cluster, connect, tmp_path
):
    script = tmp_path / "agent.py"
    script.write_text("raise SystemExit('no route to the power switch')")
    cluster = start_with_fence_agent(start_cluster, script)
    open_exclusively(connect(cluster, 2))
    assert cluster.run_cli("node", "confirm-dead", 2, check=False).returncode != 0
    cluster.kill_node(2)
    wait_until(lambda: "power switch" in get_nodes(cluster)[2].fencing_error)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        blocked_open = executor.submit(open_exclusively, connect(cluster, 0))
        try:
            wait_until(lambda: find_holder(cluster, home=2) in (0, 1))
            assert cluster.get_node_status(2)["state"] == "fencing"
            if blocked_open.done():
                assert isinstance(blocked_open.exception(), godwit.SharingViolation)
        finally:
            cluster.run_cli("node", "confirm-dead", 2)
        if not isinstance(blocked_open.exception(), godwit.SharingViolation):
            blocked_open.result().close()
    open_exclusively(connect(cluster, 0)).write(0, b"released")


@pytest.mark.parametrize("address_cluster", ["ipv6"], indirect=True)
def test_public_address_leaves_the_lifetime_of_the_hosts_route(address_cluster):
    prefix = f"-n {address_cluster._namespace}-1 -6"
    run_ip(f"{prefix} address change {SUBNETS['ipv6'].format(11)} dev eth0 nodad "
           "valid_lft 86400 preferred_lft 86400")
    run_ip(f"{prefix} route replace 2001:db8::/64 dev eth0 proto kernel metric 256 expires 86400")
    time.sleep(3)  # The node renews its public address meanwhile.
    routes = json.loads(run_ip(f"{prefix} -json route show 2001:db8::/64"))
    assert max(route.get("expires", 0) for route in routes) > 80000


@pytest.mark.parametrize("address_cluster", ["ipv4"], indirect=True)
def test_new_process_removes_the_addresses_of_its_predecessor(address_cluster):
    cluster = address_cluster
    host, _ = get_public_endpoint(cluster, home=1)
    cluster.kill_node(2)
    cluster.set_link_state(2, "down")
    run_ip(f"-n {cluster._namespace}-2 address replace {host}/24 dev eth0")
    cluster.start_node(2)
    wait_until(lambda: host not in cluster.list_interface_addresses(2))
