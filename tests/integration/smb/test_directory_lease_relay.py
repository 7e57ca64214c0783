"""The breaks of directory leases beside a failed link between two nodes."""

import time
import uuid
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait

import pytest

from local_cluster import wait_until
from namespace_cluster import NamespaceCluster
from smb.leasing_client import DirectoryClient
from smb.test_directory_leases import lease_directory

DIRECTORY_COUNT = 24  # Each node is the master of some.


@pytest.fixture(params=[2, 3])
def hosts(request, exit_stack, tmp_path):
    if not NamespaceCluster.is_supported():
        pytest.skip("the test needs root, to create network namespaces")
    cluster = NamespaceCluster(tmp_path, "192.0.2.{}/24", node_count=request.param)
    exit_stack.callback(cluster.stop)
    exit_stack.callback(cluster.print_logs)
    cluster.start()
    return cluster


def write_in_leased_directories(session, holder):
    """Returns the written handles by lease key, or None if a lease has already been broken.

    In a cluster of two, a busy host can break all leases.
    """
    handles, prefix = {}, uuid.uuid4().hex
    for path in (f"{prefix}-{index}" for index in range(DIRECTORY_COUNT)):
        session.mkdir("data", path)
        session.open("data", f"{path}/file", "w", disposition="create").close()
        handle = session.open("data", f"{path}/file", "w")
        handles[lease_directory(holder, path).key] = handle
        handle.write(0, b"new")  # The close reports it.
    is_broken = any(notification.key in handles for notification in holder.take_breaks())
    return None if is_broken else handles


@pytest.mark.parametrize("keeps_heartbeats", [True, False])
def test_break_is_in_time_beside_a_failed_link(hosts, connect, connect_smb, keeps_heartbeats):
    hosts.run_cli("share", "set", "data", "--storage-access", "exclusive")
    session, holder = connect(hosts, 0), connect_smb(hosts, 1, DirectoryClient)
    handles = wait_until(lambda: write_in_leased_directories(session, holder))
    hosts.drop_tcp_packets(0, 1, keeps_heartbeats)
    with ThreadPoolExecutor(DIRECTORY_COUNT) as executor:
        closes = {key: executor.submit(handle.close) for key, handle in handles.items()}
        wait(closes.values(), return_when=FIRST_COMPLETED)
        time.sleep(0.2)
        changed_keys = {key for key, close in closes.items() if close.done()}
        time.sleep(1.3)  # The manual states 0.4 s. An eviction would break all leases after 3 s.
        assert changed_keys <= {notification.key for notification in holder.take_breaks()}
