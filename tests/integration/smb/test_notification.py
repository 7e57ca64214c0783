"""CHANGE_NOTIFY, with the watching and the changing client on different nodes."""

import errno
import struct
from concurrent.futures import ThreadPoolExecutor

import pytest

import godwit
from local_cluster import wait_until
from smb.raw_client import Command, Status, encode_close
from volume_mounts import bind_directory, mount_tmpfs

ADDED, REMOVED, MODIFIED, RENAMED_FROM, RENAMED_TO = range(1, 6)
NAME_FILTER, SIZE_FILTER, SECURITY_FILTER = 0x3, 0x8, 0x100


def encode_notify(file_id, change_filter=NAME_FILTER, is_recursive=False, max_output_size=4096):
    return struct.pack("<HHI16sI4x", 32, is_recursive, max_output_size, file_id, change_filter)


def decode_events(response):
    assert response.status == Status.SUCCESS
    events, entry = [], response.body[8:]
    while True:
        next_offset, action, size = struct.unpack_from("<III", entry)
        events.append((action, entry[12:12 + size].decode("utf-16-le")))
        if next_offset == 0:
            return events
        entry = entry[next_offset:]


def start_watch(client, path, **options):
    """Returns the directory's file ID and the async ID of a request that is waiting."""
    file_id = client.open_file(path, "r", disposition=1)
    client.send_request(Command.CHANGE_NOTIFY, encode_notify(file_id, **options))
    response = client.receive_response()
    assert response.status == Status.PENDING
    return file_id, response.async_id


def collect_events(client, file_id, count):
    """Requires that a request is waiting."""
    events = decode_events(client.receive_response())
    while len(events) < count:
        events += decode_events(client.execute_request(Command.CHANGE_NOTIFY,
                                                       encode_notify(file_id)))
    return events


def test_recursive_watch_gets_the_changes_of_another_node(cluster, connect, connect_smb,
                                                          test_directory):
    watcher, session = connect_smb(cluster, 0), connect(cluster, 1)
    file_id, _ = start_watch(watcher, test_directory, is_recursive=True)
    session.mkdir("data", f"{test_directory}/plans")
    session.open("data", f"{test_directory}/plans/Größe", disposition="create").close()
    session.rename("data", f"{test_directory}/plans/größe", f"{test_directory}/plans/b")
    session.delete("data", f"{test_directory}/plans/b")
    assert collect_events(watcher, file_id, 5) == [
        (ADDED, "plans"), (ADDED, "plans\\Größe"), (RENAMED_FROM, "plans\\Größe"),
        (RENAMED_TO, "plans\\b"), (REMOVED, "plans\\b"),
    ]


@pytest.fixture
def bind_site(fuse_support, start_cluster, connect, connect_smb, exit_stack, tmp_path):
    """(a session, a function that starts a watch). `inner` is a bind mount of outer/all/team."""
    cluster = start_cluster(2)
    volume = mount_tmpfs(exit_stack, tmp_path / "outer")
    (volume / "all/team").mkdir(parents=True)
    bind_directory(exit_stack, volume / "all/team", tmp_path / "inner")
    for name in ("outer", "inner"):
        cluster.run_cli("share", "add", name, tmp_path / name, "--write=admin")

    def watch_directory(share, path, **options):
        watcher = connect_smb(cluster, 0)
        assert watcher.connect_tree(share) == Status.SUCCESS
        start_watch(watcher, path, **options)
        return watcher

    return connect(cluster, 1), watch_directory


@pytest.mark.parametrize("watched_share, watched_path, share, path", [
    ("outer", "all/team", "inner", "new"),
    ("outer", "", "inner", "new"),
    ("inner", "", "outer", "all/team/new"),
])
def test_change_through_another_mount_overflows_a_watch(bind_site, watched_share, watched_path,
                                                        share, path):
    session, watch_directory = bind_site
    watcher = watch_directory(watched_share, watched_path, is_recursive=True)
    session.mkdir(share, path)
    assert watcher.receive_response().status == Status.NOTIFY_ENUM_DIR


def test_change_of_a_mounted_directory_overflows_its_parents_watch(bind_site):
    session, watch_directory = bind_site
    watcher = watch_directory("outer", "all", change_filter=SECURITY_FILTER)
    session.set_acl("inner", "", [godwit.AclEntry("admin", godwit.Rights.FULL)])
    assert watcher.receive_response().status == Status.NOTIFY_ENUM_DIR


def test_watch_of_a_bind_mount_follows_a_rename_above_its_source(bind_site):
    session, watch_directory = bind_site
    watcher = watch_directory("inner", "")
    session.mkdir("outer", "all/team/first")
    assert watcher.receive_response().status == Status.NOTIFY_ENUM_DIR
    session.rename("outer", "all", "archive")
    watcher = watch_directory("inner", "")
    session.mkdir("outer", "archive/team/second")
    assert watcher.receive_response().status == Status.NOTIFY_ENUM_DIR


def test_blocked_mount_delays_no_change_through_another(
        mount_slow_storage, start_cluster, connect, connect_smb, exit_stack):
    cluster = start_cluster(1)
    storages = {name: mount_slow_storage() for name in ("first", "second")}
    for name, storage in storages.items():
        (storage.mount_point / "cad").mkdir(exist_ok=True)
        cluster.run_cli("share", "add", name, storage.mount_point / "cad", "--write=admin")
    session = connect(cluster)
    assert session.listdir("first") == []
    start_watch(connect_smb(cluster), "")
    with ThreadPoolExecutor() as executor, storages["second"].add_rule(block=True):
        executor.submit(session.mkdir, "first", "new").result(20)


def test_overflow_follows_the_recovery_of_a_failing_mount(
        mount_slow_storage, start_cluster, connect, connect_smb):
    cluster = start_cluster(1)
    storages = {name: mount_slow_storage() for name in ("first", "second", "third")}
    for name, storage in storages.items():
        (storage.mount_point / "cad").mkdir(exist_ok=True)
        cluster.run_cli("share", "add", name, storage.mount_point / "cad", "--write=admin")
    session, watcher = connect(cluster), connect_smb(cluster)
    assert session.listdir("first") == []
    assert watcher.connect_tree("second") == Status.SUCCESS
    start_watch(watcher, "")
    with storages["third"].add_rule(error=errno.EIO) as rule:
        session.mkdir("first", "new")
        wait_until(lambda: rule.get_fault_count() > 0)
    assert watcher.receive_response().status == Status.NOTIFY_ENUM_DIR


def test_filter_selects_writes(cluster, connect_smb, test_directory, path):
    watcher, writer = connect_smb(cluster, 0), connect_smb(cluster, 1)
    start_watch(watcher, test_directory, change_filter=SIZE_FILTER)
    assert writer.write_data(writer.open_file(path), 0, b"data") == Status.SUCCESS
    assert decode_events(watcher.receive_response()) == [(MODIFIED, "file")]


def test_event_that_does_not_fit_is_an_overflow(cluster, connect_smb, test_directory, path):
    watcher = connect_smb(cluster, 0)
    start_watch(watcher, test_directory, max_output_size=16)
    connect_smb(cluster, 1).open_file(path)
    response = watcher.receive_response()
    assert (response.status, response.body[4:8]) == (Status.NOTIFY_ENUM_DIR, bytes(4))


def test_cancel_and_close_end_a_request(cluster, connect_smb, test_directory):
    watcher = connect_smb(cluster)
    watcher.cancel_request(start_watch(watcher, test_directory)[1])
    assert watcher.receive_response().status == Status.CANCELLED
    watcher.send_request(Command.CLOSE, encode_close(start_watch(watcher, test_directory)[0]))
    assert {watcher.receive_response().status for _ in range(2)} == {
        Status.SUCCESS, Status.NOTIFY_CLEANUP,
    }


def test_one_change_completes_thousands_of_requests(cluster, connect_smb, test_directory, path):
    watchers = [connect_smb(cluster, node_id) for node_id in range(3)]
    for watcher in watchers:
        for _ in range(1000):
            start_watch(watcher, test_directory)
    connect_smb(cluster, 1).open_file(path)
    for watcher in watchers:
        for _ in range(1000):
            assert decode_events(watcher.receive_response()) == [(ADDED, "file")]


@pytest.mark.parametrize("fault", ["kill_node", "pause_node"])
def test_node_failure_is_an_overflow_and_the_watch_continues(fresh_cluster, connect_smb, fault):
    watcher, writer = connect_smb(fresh_cluster, 0), connect_smb(fresh_cluster, 1)
    file_id, _ = start_watch(watcher, "")
    getattr(fresh_cluster, fault)(2)
    assert watcher.receive_response().status == Status.NOTIFY_ENUM_DIR
    # The node's death can follow its eviction, and is a second overflow.
    for name in ("first", "second"):
        writer.open_file(name)
        response = watcher.execute_request(Command.CHANGE_NOTIFY, encode_notify(file_id))
        if response.status != Status.NOTIFY_ENUM_DIR:
            break
    assert decode_events(response) == [(ADDED, name)]
