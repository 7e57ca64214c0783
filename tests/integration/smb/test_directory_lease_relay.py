"""The breaks of directory leases beside a failed link between two nodes."""

import time
from concurrent.futures import ThreadPoolExecutor

from smb.leasing_client import DirectoryClient
from smb.test_directory_leases import lease_directory
from test_request_order import hosts  # noqa: F401

DIRECTORY_COUNT = 24  # Each node is the master of some.


def test_break_is_in_time_beside_a_failed_link(hosts, connect, connect_smb):  # noqa: F811
    hosts.run_cli("share", "set", "data", "--storage-access", "exclusive")
    session, holder = connect(hosts, 2), connect_smb(hosts, 1, DirectoryClient)
    handles = {}
    for path in map(str, range(DIRECTORY_COUNT)):
        session.mkdir("data", path)
        session.open("data", f"{path}/file", "w", disposition="create").close()
        handle = session.open("data", f"{path}/file", "w")
        handles[lease_directory(holder, path).key] = handle
        handle.write(0, b"new")  # The close reports it.
    assert holder.take_breaks() == []
    hosts.drop_tcp_packets(2, 1)
    with ThreadPoolExecutor(DIRECTORY_COUNT) as executor:
        closes = {key: executor.submit(handle.close) for key, handle in handles.items()}
        time.sleep(0.7)
        changed_keys = {key for key, close in closes.items() if close.done()}
        time.sleep(1.5)  # An eviction would break all leases after 3 s.
        assert changed_keys <= {notification.key for notification in holder.take_breaks()}
