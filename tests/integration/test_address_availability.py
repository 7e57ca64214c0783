"""Public addresses while a holder's link or the storage fails, and no node is evicted."""

import time
import tomllib

import pytest

from local_cluster import wait_until
from namespace_cluster import NamespaceCluster
from slow_storage import SlowStorage
from smb.raw_client import RawClient, Status

ADDRESS = "192.0.2.101"  # Node 1's.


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


def test_address_leaves_a_dead_link_despite_an_smb_session_and_returns(start_hosts, exit_stack):
    cluster = start_hosts(public_interface="eth1")
    credentials = tomllib.loads(cluster.config_path.read_text())
    client = RawClient(f"{ADDRESS}:445")
    exit_stack.callback(client.close)
    assert client.log_on(credentials["user"], credentials["password"]) == Status.SUCCESS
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
