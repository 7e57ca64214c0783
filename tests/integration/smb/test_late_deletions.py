"""What an ended session still has to delete, truncate or close spares a later session's files."""

import os
import struct
import subprocess
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from local_cluster import get_program_path, wait_until
from smb.raw_client import EMPTY_BODY, Command, Status, encode_close, encode_create, encode_write
from smb.test_ended_sessions import (OPEN, OVERWRITE_IF, ReplayingClient, encode_deleting_open,
                                     read_file, save_file)

DISPOSITION_CLASS = 13


def test_late_removal_does_not_delete_a_later_save(start_slow_cluster, connect_smb, exit_stack):
    cluster, storage = start_slow_cluster(2)
    (cluster.share_directory / "link").symlink_to(".")
    client = connect_smb(cluster, 1)
    save_file(client, "file")

    def get_session_count():
        return len(cluster.run_cli("--node=1", "session", "list").stdout.splitlines())

    with storage.add_rule("readlink", path="data/link", block=True) as rule:
        process = exit_stack.enter_context(subprocess.Popen([
            get_program_path("godwit"), "--config", cluster.config_path, "--node=0", "rm",
            "data/link/file"]))
        exit_stack.callback(process.kill)
        rule.wait_until_blocked()
        session_count = get_session_count()
        process.kill()
        wait_until(lambda: get_session_count() < session_count)
        save_file(client, "file")
    cluster.terminate_node(0)  # The stop waits for the request.
    assert read_file(client, "file") == b"saved"


@pytest.mark.parametrize("path", ["file", "file:stream"])
def test_late_disposition_does_not_delete_a_later_save(start_slow_cluster, connect_smb, path):
    cluster, storage = start_slow_cluster(2)
    old_client = connect_smb(cluster, 0)
    old_client.open_file("locked", share="")
    file_id = old_client.open_file(path, "rwd")
    with storage.add_rule("getattr", path="data/file", block=True, max_count=1) as rule:
        old_client.send_request(Command.SET_INFO, struct.pack(
            "<HBBIH6x16s?", 33, 1, DISPOSITION_CLASS, 1, 96, file_id, True))
        rule.wait_until_blocked()
        client = connect_smb(cluster, 1, previous_session_id=old_client.session_id)
        save_file(client, path)
    wait_until(lambda: client.try_open("locked") == Status.SUCCESS)
    assert read_file(client, path) == b"saved"


@pytest.mark.parametrize("path", ["file", "file:stream"])
def test_delayed_deletion_on_close_refuses_a_later_save(start_slow_cluster, connect_smb, path):
    cluster, storage = start_slow_cluster(2)
    (cluster.share_directory / "link").symlink_to(".")
    old_client = connect_smb(cluster, 0)
    save_file(old_client, path)
    old_client.open_file("locked", share="")
    response = old_client.execute_request(Command.CREATE, encode_deleting_open(path))
    assert response.status == Status.SUCCESS
    with storage.add_rule("readlink", path="data/link", block=True) as rule:
        old_client.send_request(Command.CREATE, encode_create("link/other"))
        rule.wait_until_blocked()
        client = connect_smb(cluster, 1, previous_session_id=old_client.session_id)
        assert client.try_open(path, disposition=OVERWRITE_IF) == Status.DELETE_PENDING
        assert client.try_open("locked") == Status.SHARING_VIOLATION
    wait_until(lambda: client.try_open(path, disposition=OPEN) == Status.OBJECT_NAME_NOT_FOUND)
    save_file(client, path)
    wait_until(lambda: client.try_open("locked") == Status.SUCCESS)
    assert read_file(client, path) == b"saved"


@pytest.mark.parametrize("end", ["close", "disconnection", "tree_disconnect"])
def test_blocked_deletion_on_close_deletes_no_later_save(start_slow_cluster, connect_smb, end):
    cluster, storage = start_slow_cluster(2)
    old_client = connect_smb(cluster, 0)
    save_file(old_client, "file")
    other_id = old_client.open_file("other")
    response = old_client.execute_request(Command.CREATE, encode_deleting_open("file"))
    assert response.status == Status.SUCCESS
    operations, path = (["write"], "data/other") if end == "tree_disconnect" else ([], "data/file")
    with ThreadPoolExecutor() as executor, \
            storage.add_rule(*operations, path=path, block=True, max_count=1) as rule:
        if end == "close":
            old_client.send_request(Command.CLOSE, encode_close(response.body[64:80]))
        elif end == "tree_disconnect":
            old_client.send_request(Command.WRITE, encode_write(other_id, 0, b"x"))
            old_client.send_request(Command.TREE_DISCONNECT, EMPTY_BODY)
            assert old_client.receive_response().status == Status.PENDING
        else:
            old_client.close()
        rule.wait_until_blocked()
        client = connect_smb(cluster, 1, previous_session_id=old_client.session_id)
        saving_open = executor.submit(client.try_open, "file", disposition=OVERWRITE_IF)
        wait([saving_open], 2)  # This suffices for an open that does not wait.
    assert saving_open.result() == Status.DELETE_PENDING
    wait_until(lambda: client.try_open("file", disposition=OPEN) == Status.OBJECT_NAME_NOT_FOUND)


def test_late_durable_open_leaves_no_handle(start_slow_cluster, connect_smb):
    """An open with the same lease key would not break the lease of such a handle."""
    cluster, storage = start_slow_cluster(2)
    (cluster.share_directory / "link").symlink_to(".")
    old_client = connect_smb(cluster, 0, ReplayingClient)
    save_file(old_client, "file")
    old_client.open_file("locked", share="")
    options = {"share": "r", "key": os.urandom(16)}
    with storage.add_rule("readlink", path="data/link", block=True) as rule:
        old_client.send_open("link/file", DH2Q=bytes(16) + os.urandom(16), **options)
        rule.wait_until_blocked()
        client = connect_smb(cluster, 0, ReplayingClient, previous_session_id=old_client.session_id)
    wait_until(lambda: client.try_open("locked") == Status.SUCCESS)
    client.send_open("file", **options)
    assert client.receive_open().status == Status.SUCCESS
