"""Directory leases, with the holder on node 0 and the other client on the same or another."""

import os
import select
import struct
import time

import pytest

from local_cluster import wait_until
from smb.channel_client import ChannelClient
from smb.leasing_client import Break, DirectoryClient, LinuxClient
from smb.raw_client import Command, Status
from smb.test_leases import DISPOSITION, END_OF_FILE, RENAME, encode_rename, send_set_info

BASIC, LINK = 4, 11
OPEN, CREATE, OVERWRITE = 1, 2, 4
HIDDEN = struct.pack("<32xI4x", 0x2)


class LinuxDirectoryClient(LinuxClient, DirectoryClient):
    pass


class OtherDirectoryClient(ChannelClient):
    """Has a client GUID of its own."""

    encode_lease = DirectoryClient.encode_lease


@pytest.fixture
def connect(connect_smb):
    return lambda cluster, node_id: connect_smb(cluster, node_id, DirectoryClient)


@pytest.fixture
def holder(cluster, connect):
    return connect(cluster, 0)


@pytest.fixture(params=[0, 1])
def other(request, cluster, connect):
    return connect(cluster, request.param)


@pytest.fixture
def directory(shared_session, test_directory):
    """It has the empty file `file`."""
    shared_session.mkdir("data", f"{test_directory}/leased")
    shared_session.open("data", f"{test_directory}/leased/file", "w", disposition="create").close()
    return f"{test_directory}/leased"


def lease_directory(client, path, caching="RHW"):
    """A claim's release can still be in transit, and meanwhile the directory gets no lease."""
    def try_lease():
        handle = client.open_directory(path, caching)
        if not handle.caching:
            client.close_file(handle.file_id)
        return handle.caching and handle

    return wait_until(try_lease)


def assert_no_break(client):
    assert not select.select([client.socket], [], [], 0.2)[0]
    assert client.take_breaks() == []


def change_entry(client, directory, change, parent_key=None):
    name, disposition = {"create": ("new", CREATE), "overwrite": ("file", OVERWRITE),
                         "stream": ("file:stream", CREATE)}.get(change, ("file", OPEN))
    file_id = client.open_leased(f"{directory}/{name}", access="rwdm", disposition=disposition,
                                 parent_key=parent_key).file_id
    if change == "write":
        assert client.write_data(file_id, 0, b"x") == Status.SUCCESS
    information = {"resize": (END_OF_FILE, struct.pack("<Q", 5)), "hide": (BASIC, HIDDEN),
                   "rename": (RENAME, encode_rename(f"{directory}/renamed")),
                   "move away": (RENAME, encode_rename(f"{directory}-moved")),
                   "link": (LINK, encode_rename(f"{directory}/link")),
                   "delete": (DISPOSITION, b"\1")}.get(change)
    if information:
        assert client.set_info(file_id, *information) == Status.SUCCESS
    assert client.close_file(file_id) == Status.SUCCESS


CHANGES = ["create", "overwrite", "stream", "write", "resize", "hide", "rename", "move away",
           "link", "delete"]


@pytest.mark.parametrize("change", CHANGES)
def test_change_of_an_entry_breaks_all_leases_but_that_of_its_parent_key(
        holder, other, directory, change):
    handle, spared = lease_directory(holder, directory), lease_directory(other, directory)
    assert handle.caching == "RH"
    change_entry(other, directory, change, spared.key)
    assert holder.receive_break() == Break(handle.key, "RH", "", True)
    assert other.take_breaks() == []


@pytest.mark.parametrize("change", CHANGES)
def test_break_of_linuxs_own_lease_precedes_the_answer(cluster, connect_smb, directory, change):
    """It names no parent key, and lists the directory from its cache."""
    holder = connect_smb(cluster, 0, LinuxDirectoryClient)
    handle = lease_directory(holder, directory, "R")
    change_entry(holder, directory, change)
    assert holder.get_received_breaks() == [Break(handle.key, "RH", "", True)]


def test_native_change_breaks_a_lease(holder, shared_session, directory):
    handle = lease_directory(holder, directory)
    shared_session.mkdir("data", f"{directory}/subdirectory")
    assert holder.receive_break().key == handle.key


def test_requests_that_change_no_listing_break_nothing(holder, other, directory):
    lease_directory(holder, directory)
    assert other.try_open(f"{directory}/file", disposition=CREATE) == Status.OBJECT_NAME_COLLISION
    file_id = other.open_file(f"{directory}/file", "rwd")
    assert other.lock_range(file_id) == Status.SUCCESS
    for is_pending in (b"\1", b"\0"):
        assert other.set_info(file_id, DISPOSITION, is_pending) == Status.SUCCESS
    assert other.set_info(file_id, LINK, encode_rename(f"{directory}-link")) == Status.SUCCESS
    assert other.close_file(file_id) == Status.SUCCESS
    assert_no_break(holder)


def test_write_breaks_a_lease_at_its_close(holder, other, directory):
    handle = lease_directory(holder, directory)
    file_id = other.open_file(f"{directory}/file")
    assert other.write_data(file_id, 0, b"x") == Status.SUCCESS
    assert_no_break(holder)  # The write's claim ends meanwhile.
    assert other.close_file(file_id) == Status.SUCCESS
    assert holder.receive_break().key == handle.key


def test_change_of_the_directory_itself_breaks_its_lease(holder, other, directory):
    handle = lease_directory(holder, directory)
    assert other.set_info(other.open_file(directory, "m"), BASIC, HIDDEN) == Status.SUCCESS
    assert holder.receive_break().key == handle.key


@pytest.mark.parametrize("change", ["delete", "rename", "rename parent"])
def test_removal_of_the_name_waits_for_the_close_of_a_cached_handle(
        cluster, holder, other, shared_session, directory, change):
    shared_session.mkdir("data", path := f"{directory}/empty")
    handle = lease_directory(holder, path)
    source = directory if change == "rename parent" else path
    file_id = other.open_file(source, "d")
    send_set_info(other, file_id, *((DISPOSITION, b"\1") if change == "delete"
                                    else (RENAME, encode_rename(f"{source}-renamed"))))
    assert holder.receive_break() == Break(handle.key, "RH", "R", True)
    assert holder.close_file(handle.file_id) == Status.SUCCESS
    assert other.receive_final_response().status == Status.SUCCESS
    assert other.close_file(file_id) == Status.SUCCESS
    assert not (cluster.share_directory / source).exists()


def test_directory_with_many_broken_leases_gets_none_for_a_while(holder, other, directory):
    handles = [lease_directory(holder, directory) for _ in range(17)]
    change_entry(other, directory, "resize")
    assert {holder.receive_break().key for _ in handles} == {handle.key for handle in handles}
    assert_no_break(holder)
    assert holder.open_directory(directory).caching == ""


def test_lease_of_version_1_is_not_granted(cluster, connect_leasing, directory):
    assert connect_leasing(cluster, 0).open_leased(directory, access="r").oplock_level == 0


def test_cached_listing_hides_a_direct_change_for_at_most_the_cache_age(start_cluster, connect):
    cluster = start_cluster(2)
    cluster.run_cli("share", "set", "data", "--max-cache-age", 2)
    holder = connect(cluster, 0)
    lister = connect(cluster, 1)
    assert lister.list_names(lister.open_file("", "r")) == []
    (cluster.share_directory / "direct").touch()
    change_time = time.monotonic()
    time.sleep(1)
    handle = lease_directory(holder, "")
    names = holder.list_names(holder.open_file("", "r"))
    assert holder.receive_break().key == handle.key
    assert names == ["direct"] or time.monotonic() - change_time < 2.8

    handle = lease_directory(holder, "")
    cluster.run_cli("share", "refresh", "data")
    assert [notification.key for notification in holder.take_breaks()] == [handle.key]
    cluster.run_cli("share", "set", "data", "--max-cache-age", 0)
    assert connect(cluster, 0).open_directory("").caching == ""


def test_silent_holder_delays_no_change_and_a_failure_breaks_every_lease(start_cluster, connect):
    cluster = start_cluster(3)
    cluster.run_cli("share", "set", "data", "--storage-access", "exclusive")
    paths = [f"directory-{index}" for index in range(8)]  # They have different masters.
    for path in paths:
        os.mkdir(cluster.share_directory / path)
    holder, writer, silent = (connect(cluster, node_id) for node_id in range(3))
    keys = {lease_directory(holder, path).key for path in paths}
    for path in paths:
        lease_directory(silent, path)
    cluster.pause_node(2)
    pause_time = time.monotonic()
    assert {holder.receive_break().key for _ in paths} == keys
    # The silent node could change an entry, and report that only much later.
    assert holder.open_directory(paths[0]).caching == ""
    for path in paths:
        assert writer.try_open(f"{path}/new", disposition=CREATE) == Status.SUCCESS
    assert time.monotonic() - pause_time < 2.5  # It is evicted after 3 s.


def test_parent_key_spares_no_lease_of_another_client(cluster, connect_smb, holder, directory):
    handle = lease_directory(holder, directory)
    change_entry(connect_smb(cluster, 1, OtherDirectoryClient), directory, "create", handle.key)
    assert holder.receive_break() == Break(handle.key, "RH", "", True)


@pytest.mark.parametrize("create_link", [os.link, os.symlink])
def test_lease_does_not_hide_a_write_through_another_name(start_cluster, connect, create_link):
    cluster = start_cluster(1)
    cluster.run_cli("share", "set", "data", "--storage-access", "exclusive")
    (cluster.share_directory / "published").mkdir()
    (cluster.share_directory / "file").touch()
    target = cluster.share_directory / "file" if create_link is os.link else "../file"
    create_link(target, cluster.share_directory / "published/plan")
    holder, writer = connect(cluster, 0), connect(cluster, 0)
    handle = lease_directory(holder, "published")
    assert holder.list_names(handle.file_id) == ["plan"]
    file_id = writer.open_file("file")
    assert writer.write_data(file_id, 0, b"x") == writer.close_file(file_id) == Status.SUCCESS
    assert [notification.key for notification in holder.take_breaks()] == [handle.key]


def test_node_that_hears_no_peer_breaks_its_leases(start_cluster, connect):
    cluster = start_cluster(3)
    cluster.run_cli("share", "set", "data", "--storage-access", "exclusive")
    os.mkdir(cluster.share_directory / "plans")
    holder = connect(cluster, 2)
    key = lease_directory(holder, "plans").key
    for node_id in (0, 1):  # Node 2 cannot distinguish this from a partition.
        cluster.pause_node(node_id)
    pause_time = time.monotonic()
    assert holder.receive_break().key == key
    assert time.monotonic() - pause_time < 1.5  # No view changes before 3 s.
    for node_id in (0, 1):
        cluster.resume_node(node_id)
    lease_directory(holder, "plans")


def test_disconnected_handle_outlasts_its_lease_until_a_conflict(start_cluster, connect):
    cluster = start_cluster(1)
    cluster.run_cli("share", "set", "data", "--storage-access", "exclusive")
    client, handles = connect(cluster, 0), {}
    for path in ("kept", "deleted"):
        cluster.run_cli("mkdir", f"data/{path}")
        handles[path] = client.open_durable(path, "RH", access="r", share="r", options=0x1)
    assert client.execute_request(Command.LOGOFF, struct.pack("<H2x", 4)).status == Status.SUCCESS
    client = connect(cluster, 0)
    lease_directory(client, "kept")
    cluster.run_cli("share", "set", "data", "--storage-access", "shared")  # Ends all leases.
    client.receive_break()
    client.open_leased("deleted", "", access="d", options=0x1)
    assert client.reconnect_handle("deleted", handles["deleted"]).status == (
        Status.OBJECT_NAME_NOT_FOUND)
    restored = client.reconnect_handle("kept", handles["kept"])
    assert (restored.status, restored.caching) == (Status.SUCCESS, "")


def test_handle_outlasts_an_unanswered_break_until_a_conflict(start_cluster, connect):
    cluster = start_cluster(1)
    cluster.run_cli("share", "set", "data", "--storage-access", "exclusive")
    client, handles = connect(cluster, 0), {}
    for path in ("kept", "deleted"):
        cluster.run_cli("mkdir", f"data/{path}")
        handles[path] = client.open_durable(path, "RH", access="r", share="r", options=0x1)
        cluster.run_cli("mkdir", f"data/{path}/new")
        client.receive_break()
    assert client.execute_request(Command.LOGOFF, struct.pack("<H2x", 4)).status == Status.SUCCESS
    client = connect(cluster, 0)
    assert client.open_leased("deleted", "", access="d", options=0x1).status == Status.SUCCESS
    assert client.reconnect_handle("deleted", handles["deleted"]).status == (
        Status.OBJECT_NAME_NOT_FOUND)
    restored = client.reconnect_handle("kept", handles["kept"])
    assert (restored.status, restored.caching) == (Status.SUCCESS, "")


def test_end_of_exclusive_storage_access_applies_to_an_open_directory(start_cluster, connect):
    cluster = start_cluster(1)
    cluster.run_cli("share", "set", "data", "--storage-access", "exclusive", "--max-cache-age", 1)
    cluster.run_cli("mkdir", "data/scans")
    client = connect(cluster, 0)
    handle = client.open_directory("scans")
    assert (handle.caching, client.list_names(handle.file_id)) == ("RH", [])
    cluster.run_cli("share", "set", "data", "--storage-access", "shared")
    (cluster.share_directory / "scans/direct").touch()
    assert client.receive_break().key == handle.key
    wait_until(lambda: client.list_names(handle.file_id) == ["direct"])
