"""Deletions of named streams are durable, and changes of streams stay inside the share."""

import errno
import os
import struct
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

import godwit
from administration.helpers import make_set_arguments
from local_cluster import wait_until
from name_helpers import INTENT_LOGS, list_intents
from smb.raw_client import Command, Status, encode_create

pytestmark = pytest.mark.usefixtures("extended_attributes")

DISPOSITION_CLASS = 13
DELETE_ON_CLOSE, CREATE_OPTIONS_OFFSET = 0x1000, 40
OPEN, OPEN_IF, OVERWRITE_IF = 1, 3, 5


def write_stream(client, path):
    file_id = client.open_file(path)
    assert client.write_data(file_id, 0, b"saved") == client.close_file(file_id) == Status.SUCCESS


def read_streams(path):
    return {key.removeprefix("user.DosStream.").removesuffix(":$DATA"): os.getxattr(path, key)
            for key in os.listxattr(path) if key.startswith("user.DosStream.")}


def set_delete_pending(client, file_id, is_pending=True):
    assert client.set_info(file_id, DISPOSITION_CLASS, bytes([is_pending])) == Status.SUCCESS


def test_only_pending_deletion_is_completed_after_crash_of_all_nodes(fresh_cluster, connect_smb):
    deleter, holder = connect_smb(fresh_cluster, 0), connect_smb(fresh_cluster, 1)
    for name in ("pending", "cancelled", "recreated"):
        write_stream(deleter, f"plan:{name}")
        held_id = holder.open_file(f"plan:{name}", "r")
        file_id = deleter.open_file(f"plan:{name}", "d")
        set_delete_pending(deleter, file_id)
        if name == "cancelled":
            set_delete_pending(deleter, file_id, False)
        assert deleter.close_file(file_id) == Status.SUCCESS
    assert holder.close_file(held_id) == Status.SUCCESS
    write_stream(deleter, "plan:recreated")
    fresh_cluster.kill_node(*range(fresh_cluster.node_count))
    fresh_cluster.stop()
    fresh_cluster.start()
    status = connect_smb(fresh_cluster, 2).try_open("plan:pending", "r", disposition=OPEN)
    assert status in (Status.OBJECT_NAME_NOT_FOUND, Status.DELETE_PENDING)
    wait_until(lambda: not list_intents(fresh_cluster))
    assert set(read_streams(fresh_cluster.share_directory / "plan")) == {"cancelled", "recreated"}


def test_deletion_of_dead_node_leaves_no_intent(fresh_cluster, connect_smb):
    deleter = connect_smb(fresh_cluster, 0)
    write_stream(deleter, "plan:notes")
    set_delete_pending(deleter, deleter.open_file("plan:notes", "d"))
    assert len(list_intents(fresh_cluster)) == 1
    fresh_cluster.kill_node(0)
    wait_until(lambda: not list_intents(fresh_cluster))
    assert not read_streams(fresh_cluster.share_directory / "plan")


def test_removal_is_repeated_after_a_lack_of_space(start_slow_cluster, connect_smb):
    cluster, storage = start_slow_cluster(1)
    client = connect_smb(cluster)
    write_stream(client, "plan:notes")
    file_id = client.open_file("plan:notes", "d")
    set_delete_pending(client, file_id)
    with storage.add_rule("removexattr", path="data/plan", error=errno.ENOSPC, max_count=1) as rule:
        client.close_file(file_id)
        assert rule.get_fault_count() == 1
    wait_until(lambda: not list_intents(cluster))
    assert not read_streams(cluster.share_directory / "plan")


def test_reader_does_not_wait_for_a_silent_reader(start_cluster, connect_smb, exit_stack):
    cluster = start_cluster(arguments=make_set_arguments(
        "testing.kill_timer=false", "cluster.fencing=command", 'cluster.fence_agent=["/bin/false"]',
        "2:testing.host_id=other"))
    names = [f"plan{index}" for index in range(24)]  # Each node is the master of some.
    for name in names:
        (cluster.share_directory / name).touch()
        os.setxattr(cluster.share_directory / name, "user.DosStream.notes:$DATA", b"saved\0")
    reader, silent = connect_smb(cluster, 0), connect_smb(cluster, 2)
    for name in names:
        for disposition in (OPEN, OPEN_IF):
            silent.close_file(silent.open_file(f"{name}:notes", "r", disposition=disposition))
    executor = exit_stack.enter_context(ThreadPoolExecutor(1))
    cluster.pause_node(2)
    exit_stack.callback(cluster.resume_node, 2)
    for name in names:
        opening = executor.submit(reader.try_open, f"{name}:notes", "r", disposition=OPEN)
        assert opening.result(20) == Status.SUCCESS


def test_close_confirms_deletion_only_after_sync(start_slow_cluster, connect_smb):
    cluster, storage = start_slow_cluster(1)
    client = connect_smb(cluster)
    write_stream(client, "plan:notes")
    file_id = client.open_file("plan:notes", "d")
    set_delete_pending(client, file_id)
    with storage.add_rule("fsync", path="data/plan", error=errno.EIO):
        assert client.close_file(file_id) != Status.SUCCESS
        assert list_intents(cluster)
    wait_until(lambda: not list_intents(cluster))
    assert not read_streams(cluster.share_directory / "plan")


@pytest.mark.parametrize("name, access, disposition", [
    ("notes", "w", OVERWRITE_IF), ("notes", "w", OPEN), ("notes", "d", OPEN),
    ("new", "r", OPEN_IF)])
def test_change_does_not_follow_directory_out_of_share(
        fresh_cluster, connect, connect_smb, name, access, disposition):
    fresh_cluster.run_cli("share", "set", "data", "--max-cache-age", "3600")
    client = connect_smb(fresh_cluster)
    connect(fresh_cluster, 0).mkdir("data", "project")
    write_stream(client, "project/plan")
    write_stream(client, "project/plan:notes")
    archive = fresh_cluster.share_directory.parent / "archive"
    (fresh_cluster.share_directory / "project").rename(archive)
    expected_streams = read_streams(archive / "plan")
    status = client.try_open(f"project/plan:{name}", access, disposition=disposition)
    assert status == Status.OBJECT_PATH_NOT_FOUND
    assert read_streams(archive / "plan") == expected_streams


def test_deletion_during_rename_has_the_new_path(start_slow_cluster, connect, connect_smb):
    with ThreadPoolExecutor() as pool:
        cluster, storage = start_slow_cluster()
        deleter = connect_smb(cluster, 0)
        write_stream(deleter, "draft:notes")
        file_id = deleter.open_file("draft:notes", "d")
        with storage.add_rule("rename", path="data/final", block=True) as rule:
            rename = pool.submit(connect(cluster, 1).rename, "data", "draft", "final", True)
            rule.wait_until_blocked()
            deleter.send_request(Command.SET_INFO, struct.pack(
                "<HBBIH6x16sB", 33, 1, DISPOSITION_CLASS, 1, 96, file_id, 1))
            assert deleter.receive_response().status == Status.PENDING
        rename.result(10)
        assert deleter.receive_response().status == Status.SUCCESS
    cluster.kill_node(0)
    wait_until(lambda: not list_intents(cluster))
    assert not read_streams(cluster.share_directory / "final")


def test_restored_deletion_precedes_open_through_other_link(start_slow_cluster, connect,
                                                            connect_smb):
    cluster, storage = start_slow_cluster(1)
    client = connect_smb(cluster)
    write_stream(client, "plan:notes")
    connect(cluster).link("data", "plan", "link")
    set_delete_pending(client, client.open_file("plan:notes", "d"))
    cluster.kill_node(0)
    with storage.add_rule("open", path=INTENT_LOGS, error=errno.EIO):
        cluster.start_node(0)
        client = connect_smb(cluster)
        opening = ThreadPoolExecutor(1).submit(client.try_open, "link:notes", "w", disposition=OPEN)
        wait([opening], timeout=1)
    assert opening.result(10) in (Status.OBJECT_NAME_NOT_FOUND, Status.DELETE_PENDING)


@pytest.mark.parametrize("error", [errno.EDQUOT, errno.ENOSPC])
def test_deletion_without_space_for_its_hidden_link_changes_nothing(
        start_slow_cluster, connect_smb, error):
    cluster, storage = start_slow_cluster(1)
    client = connect_smb(cluster)
    write_stream(client, "plan:notes")
    with cluster.connect(0) as session:
        session.link("data", "plan", "link")
    file_id = client.open_file("plan:notes", "d")
    with storage.add_rule("mkdir", path="data/*", error=error):
        assert client.set_info(file_id, DISPOSITION_CLASS, b"\1") == Status.DISK_FULL
        assert client.close_file(file_id) == Status.SUCCESS
    assert client.try_open("plan:notes", "r", disposition=OPEN) == Status.SUCCESS


def test_close_without_space_for_the_hidden_link_keeps_the_stream(start_slow_cluster, connect_smb):
    cluster, storage = start_slow_cluster(2)
    deleter, holder = connect_smb(cluster, 0), connect_smb(cluster, 1)
    write_stream(deleter, "plan:notes")
    with cluster.connect(0) as session:
        session.link("data", "plan", "link")
    held_id = holder.open_file("plan:notes", "r")
    request = bytearray(encode_create("plan:notes", "d"))
    struct.pack_into("<I", request, CREATE_OPTIONS_OFFSET, DELETE_ON_CLOSE)
    response = deleter.execute_request(Command.CREATE, bytes(request))
    assert response.status == Status.SUCCESS
    with storage.add_rule("mkdir", path="data/*", error=errno.EDQUOT):
        assert deleter.close_file(response.body[64:80]) == Status.DISK_FULL
        assert holder.close_file(held_id) == Status.SUCCESS
    assert holder.try_open("plan:notes", "r", disposition=OPEN) == Status.SUCCESS


@pytest.mark.parametrize("end", ["crash", "crash_of_all", "close", "cancellation"])
def test_deletion_outlasts_its_hard_link_and_its_node(fresh_cluster, connect_smb, end):
    deleter, holder = connect_smb(fresh_cluster, 0), connect_smb(fresh_cluster, 1)
    write_stream(deleter, "plan:notes")
    with fresh_cluster.connect(0) as session:
        session.link("data", "plan", "link")
        held_id, file_id = holder.open_file("link:notes", "d"), deleter.open_file("plan:notes", "d")
        set_delete_pending(deleter, file_id)
        set_delete_pending(deleter, file_id)
        assert deleter.close_file(file_id) == Status.SUCCESS
        with pytest.raises(godwit.SharingViolation):
            session.link("data", "plan", "third")
        session.delete("data", "plan")
    # A node's first connection to the share sweeps its hidden links.
    assert connect_smb(fresh_cluster, 2).try_open("link:notes") == Status.DELETE_PENDING
    if end == "crash":
        fresh_cluster.kill_node(1)
    elif end == "crash_of_all":
        fresh_cluster.kill_node(0, 1, 2)
        fresh_cluster.stop()
        fresh_cluster.start()
        connect_smb(fresh_cluster, 2)
    elif end == "close":
        assert holder.close_file(held_id) == Status.SUCCESS
    else:
        set_delete_pending(holder, held_id, False)
    path = fresh_cluster.share_directory / "link"
    wait_until(lambda: not list_intents(fresh_cluster) and path.stat().st_nlink == 1)
    assert set(read_streams(path)) == ({"notes"} if end == "cancellation" else set())
