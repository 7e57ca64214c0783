"""Beside each fault that lasts, every kind of request that it does not concern is answered."""

import os
from concurrent.futures import ThreadPoolExecutor, wait

import godwit
import pytest

from administration.helpers import open_file
from smb.conftest import connect_smb, connect_socket  # noqa: F401
from smb.raw_client import EMPTY_BODY, Command, Status, encode_write
from smb.test_application_instances import InstanceClient
from smb.test_leases import RENAME, encode_rename, send_set_info
from test_unrelated_locks import ACL_ENTRIES, unfenceable_cluster, wait_for_eviction  # noqa: F401

TIMEOUT = 20


def use_file(method, *arguments, **options):
    def run(session, path):
        with open_file(session, f"{path}/file", "rwd", "rwd") as file:
            getattr(file, method)(*arguments, **options)

    return run


def pass_lock(session, path):
    with open_file(session, f"{path}/file") as holder, open_file(session, f"{path}/file") as waiter:
        holder.lock(0, 1)
        with pytest.raises(godwit.LockNotGranted):
            waiter.lock(0, 1)
        request = waiter.lock_async(0, 1)
        holder.unlock(0, 1)
        request.result()


def save_file(session, path):
    with session.open("data", f"{path}/temporary", "w", "", "create") as file:
        file.write(0, b"new")
        file.flush()
    session.rename("data", f"{path}/temporary", f"{path}/file", replace=True)


def cancel_deletion(session, path):
    with session.open("data", f"{path}/file", "d", "rwd") as file:
        file.set_info(is_delete_pending=True)
        file.set_info(is_delete_pending=False)


# Each gets a session, and a directory of its own with `file` and the empty directory `child`.
NATIVE_REQUESTS = {
    "stat": lambda session, path: session.stat("data", f"{path}/file"),
    "list": lambda session, path: session.listdir("data", path),
    "read": use_file("read", 0, 1),
    "write": use_file("write", 0, b"x"),
    "truncate": use_file("truncate", 5),
    "lock": pass_lock,
    "exclusive_open": lambda session, path: open_file(session, f"{path}/file", "rw", "").close(),
    "save": save_file,
    "link": lambda session, path: session.link("data", f"{path}/file", f"{path}/link"),
    "rename": lambda session, path: session.rename("data", f"{path}/file", f"{path}/child/file"),
    "delete": lambda session, path: session.delete("data", f"{path}/file"),
    "cancel_deletion": cancel_deletion,
    "file_acl": lambda session, path: session.set_acl("data", f"{path}/file", ACL_ENTRIES),
    "mkdir": lambda session, path: session.mkdir("data", f"{path}/new"),
    "rmdir": lambda session, path: session.delete("data", f"{path}/child"),
    "directory_rename": lambda session, path: session.rename("data", f"{path}/child", f"{path}/b"),
    "directory_acl": lambda session, path: session.set_acl("data", f"{path}/child", ACL_ENTRIES),
    "commit": lambda session, path: session.commit("test", put={path.encode(): b"value"}),
    "status": lambda session, _: session.administer("cluster_status"),
}


def check_status(client):
    assert client.receive_final_response().status == Status.SUCCESS


def lock_durable_handle(client, path):
    file_id = client.open_leased(f"{path}/file", DHnQ=bytes(16)).file_id
    status = client.lock_range(file_id)
    assert status == Status.SUCCESS or client.receive_final_response().status == Status.SUCCESS


def rename_leased_file(client, path):
    file_id = client.open_leased(f"{path}/file", access="rd").file_id
    send_set_info(client, file_id, RENAME, encode_rename(f"{path}/new"))
    check_status(client)


def open_instance(client, path):
    assert client.open_instance(f"{path}/file", os.urandom(16)).status == Status.SUCCESS


def end_with_handle(command):
    def run(client, path):
        client.open_leased(f"{path}/file")
        client.send_request(command, EMPTY_BODY)
        check_status(client)

    return run


SMB_REQUESTS = {
    "durable_lock": lock_durable_handle,
    "leased_rename": rename_leased_file,
    "stream": lambda client, path: client.open_leased(f"{path}/file:stream"),
    "instance": open_instance,
    "tree_disconnect": end_with_handle(Command.TREE_DISCONNECT),
    "logoff": end_with_handle(Command.LOGOFF),
}


def create_directory(session, path):
    session.mkdir("data", path)
    session.mkdir("data", f"{path}/child")
    open_file(session, f"{path}/file").close()
    return path


@pytest.fixture
def executor():
    executor = ThreadPoolExecutor(128)
    yield executor
    executor.shutdown(wait=False)  # The end of the cluster ends the unanswered requests.


@pytest.fixture
def prepare_requests(connect_smb, executor):  # noqa: F811
    """A function whose result sends all requests, and returns the kinds without an answer."""

    def prepare(cluster, session, prefix, copy_count, prepare_client=lambda kind, client: None):
        calls = []
        for index in range(copy_count):  # The files have different masters.
            for kind, run in {**NATIVE_REQUESTS, **SMB_REQUESTS}.items():
                client, path = session, create_directory(session, f"{prefix}{kind}{index}")
                if kind in SMB_REQUESTS:
                    client = connect_smb(cluster, 0, InstanceClient)
                    client.socket.settimeout(2 * TIMEOUT)
                    prepare_client(kind, client)
                calls.append((kind, run, client, path))

        def list_unanswered_kinds():
            kinds = {executor.submit(*call): kind for kind, *call in calls}
            answered, unanswered = wait(kinds, timeout=TIMEOUT)
            for request in answered:
                request.result()
            return sorted({kinds[request] for request in unanswered})

        return list_unanswered_kinds

    return prepare


def test_node_that_is_never_fenced_delays_no_unrelated_request(
        unfenceable_cluster, connect, connect_smb, prepare_requests, exit_stack):  # noqa: F811
    cluster, session = unfenceable_cluster, connect(unfenceable_cluster, 0)
    sweeps = [prepare_requests(cluster, session, prefix, 4) for prefix in ("early_", "late_")]
    silent_session, silent_client = connect(cluster, 2), connect_smb(cluster, 2, InstanceClient)
    for index in range(6):
        path = create_directory(silent_session, f"a{index}")
        open_file(silent_session, f"{path}/file").lock(0, 1)
        lock_durable_handle(silent_client, create_directory(silent_session, f"b{index}"))
    cluster.pause_node(2)
    exit_stack.callback(cluster.resume_node, 2)
    assert sweeps[0]() == []
    wait_for_eviction(session, 2)
    assert sweeps[1]() == []
    assert cluster.get_node_status(2)["state"] == "fencing"


# By the storage call that is blocked, the request that makes it.
BLOCKED_REQUESTS = {"read": "read", "write": "write", "fsync": "save", "create": "save",
                    "rename": "save", "link": "link", "unlink": "delete", "setxattr": "file_acl",
                    "mkdir": "mkdir", "rmdir": "rmdir", "fsyncdir": "rename"}


def test_blocked_call_delays_no_unrelated_request(
        mount_slow_storage, start_cluster, connect, prepare_requests, executor, exit_stack):
    """The requests have the session and the volume of the blocked one."""
    storage, cluster = mount_slow_storage(), start_cluster(3)
    exit_stack.callback(storage.disable_rules)
    cluster.run_cli("share", "remove", "data")
    cluster.run_cli("share", "add", "data", storage.mount_point, "--write=admin")
    session, unanswered_kinds = connect(cluster, 0), {}
    for call, kind in BLOCKED_REQUESTS.items():
        list_unanswered_kinds = prepare_requests(cluster, session, f"{call}_", 1)
        path = create_directory(session, f"blocked_{call}")
        (storage.backing_directory / path / "file").write_bytes(b"data")
        with storage.add_rule(call, path=f"{path}*", block=True) as rule:
            request = executor.submit(NATIVE_REQUESTS[kind], session, path)
            rule.wait_until_blocked()
            if kinds := list_unanswered_kinds():
                unanswered_kinds[call] = kinds
        request.result(TIMEOUT)
    assert unanswered_kinds == {}


def test_blocked_write_delays_no_request_on_another_share_of_its_session(
        mount_slow_storage, start_cluster, connect, prepare_requests):
    storage, cluster = mount_slow_storage(), start_cluster(3)
    cluster.run_cli("share", "add", "archive", storage.mount_point, "--write=admin")

    def start_blocked_write(kind, client):
        if kind == "logoff":  # It follows the session's writes.
            return
        tree_id = client.tree_id
        assert client.connect_tree("archive") == Status.SUCCESS
        file_id = client.open_file(f"blocked_{kind}")
        client.send_request(Command.WRITE, encode_write(file_id, 0, b"x"))
        assert client.receive_response().status == Status.PENDING
        client.tree_id = tree_id

    with storage.add_rule("write", path="blocked_*", block=True):
        assert prepare_requests(cluster, connect(cluster, 0), "", 1, start_blocked_write)() == []
