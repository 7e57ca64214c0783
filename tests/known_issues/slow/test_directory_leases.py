"""Acknowledged changes that a client's cached listing hides."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from expected_failure import expect_failure, known_issue
from name_helpers import write_file
from smb.leasing_client import DirectoryClient
from smb.test_directory_leases import lease_directory
from test_request_order import hosts  # noqa: F401

pytestmark = known_issue

DIRECTORY_COUNT = 12  # Each node is the master of some.


def test_break_is_in_time_beside_a_failed_link(hosts, connect, connect_smb):  # noqa: F811
    hosts.run_cli("share", "set", "data", "--storage-access", "exclusive")
    session, holder = connect(hosts, 2), connect_smb(hosts, 1, DirectoryClient)
    handles = {}
    for path in map(str, range(DIRECTORY_COUNT)):
        session.mkdir("data", path)
        handle = session.open("data", f"{path}/file", "w", disposition="create")
        handle.write(0, b"old")
        handles[lease_directory(holder, path).key] = handle
    hosts.drop_tcp_packets(2, 1)
    with ThreadPoolExecutor(DIRECTORY_COUNT) as executor:
        closes = {key: executor.submit(handle.close) for key, handle in handles.items()}
        time.sleep(1)
        changed_keys = {key for key, close in closes.items() if close.done()}
        time.sleep(0.5)
        broken_keys = {notification.key for notification in holder.take_breaks()}
    with expect_failure():
        assert changed_keys <= broken_keys


def test_write_through_another_name_breaks_the_lease_at_once(start_cluster, connect, connect_smb):
    cluster = start_cluster(1)
    (cluster.share_directory / "plans").mkdir()
    (cluster.share_directory / "file").touch()
    os.link(cluster.share_directory / "file", cluster.share_directory / "plans/link")
    session, holder = connect(cluster), connect_smb(cluster, 0, DirectoryClient)
    assert holder.list_names(lease_directory(holder, "plans").file_id) == ["link"]
    write_file(session, "file", b"new")
    time.sleep(0.2)
    breaks = holder.take_breaks()
    with expect_failure():
        assert breaks
