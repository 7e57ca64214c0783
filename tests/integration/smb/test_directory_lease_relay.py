"""The breaks of directory leases beside a failed link between two nodes."""

import time
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait

import pytest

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


def test_break_is_in_time_beside_a_failed_link(hosts, connect, connect_smb):
    hosts.run_cli("share", "set", "data", "--storage-access", "exclusive")
    session, holder = connect(hosts, 0), connect_smb(hosts, 1, DirectoryClient)
    handles = {}
    for path in map(str, range(DIRECTORY_COUNT)):
        session.mkdir("data", path)
        session.open("data", f"{path}/file", "w", disposition="create").close()
        handle = session.open("data", f"{path}/file", "w")
        handles[lease_directory(holder, path).key] = handle
        handle.write(0, b"new")  # The close reports it.
    hosts.drop_tcp_packets(0, 1, keeps_heartbeats=True)
    with ThreadPoolExecutor(DIRECTORY_COUNT) as executor:
        closes = {key: executor.submit(handle.close) for key, handle in handles.items()}
        wait(closes.values(), return_when=FIRST_COMPLETED)
        time.sleep(0.7)
        changed_keys = {key for key, close in closes.items() if close.done()}
        time.sleep(3)  # An eviction would break all leases after 6 s.
        assert changed_keys <= {notification.key for notification in holder.take_breaks()}
