"""A request that outlasts its connection changes nothing that its client has saved since."""

import contextlib
import os
import struct
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import wait_until
from smb.leasing_client import LeasingClient
from smb.raw_client import (EMPTY_BODY, Command, SigningClient, Status, encode_create, encode_read,
                            encode_text, encode_write)

OPEN, CREATE, OPEN_IF, OVERWRITE_IF = 1, 2, 3, 5
DELETE_ON_CLOSE, RENAME_CLASS, ALLOCATION_CLASS = 0x1000, 10, 19
REPLAY_FLAG = 0x20000000


class ReplayingClient(SigningClient, LeasingClient):
    pass


class ReadOnlyCreator(ReplayingClient):
    def encode_request(self, command, body, *arguments, **options):
        if command == Command.CREATE:
            body = body[:28] + struct.pack("<I", 1) + body[32:]
        return super().encode_request(command, body, *arguments, **options)


def encode_deleting_open(path):
    body = encode_create(path, "d", disposition=OPEN)
    return body[:40] + struct.pack("<I", DELETE_ON_CLOSE) + body[44:]


def save_file(client, path):
    file_id = client.open_file(path, disposition=OVERWRITE_IF)
    assert client.write_data(file_id, 0, b"saved") == client.close_file(file_id) == Status.SUCCESS


def read_file(client, path):
    file_id = client.open_file(path, "r", disposition=OPEN)
    return client.execute_request(Command.READ, encode_read(file_id, 100)).body[16:]


@pytest.mark.parametrize("suffix", ["", ":stream"])
@pytest.mark.parametrize("is_deletion", [False, True])
def test_late_open_does_not_destroy_a_later_save(
        start_slow_cluster, extended_attributes, connect_smb, is_deletion, suffix):
    """The late open blocks on a symbolic link, which the save does not use."""
    cluster, storage = start_slow_cluster(2)
    (cluster.share_directory / "link").symlink_to(".")
    old_client = connect_smb(cluster, 0)
    save_file(old_client, f"file{suffix}")
    old_client.open_file("locked", share="")
    late_path = f"link/file{suffix}"
    with storage.add_rule("readlink", path="data/link", block=True) as rule:
        old_client.send_request(Command.CREATE, encode_deleting_open(late_path) if is_deletion else
                                encode_create(late_path, disposition=OVERWRITE_IF))
        rule.wait_until_blocked()
        client = connect_smb(cluster, 1, previous_session_id=old_client.session_id)
        save_file(client, f"file{suffix}")
    # The session's handles are closed after its requests have ended.
    wait_until(lambda: client.try_open("locked") == Status.SUCCESS)
    assert read_file(client, f"file{suffix}") == b"saved"


def test_late_rename_does_not_replace_a_later_save(start_slow_cluster, connect_smb):
    cluster, storage = start_slow_cluster(2)
    (cluster.share_directory / "link").symlink_to(".")
    old_client = connect_smb(cluster, 0)
    old_client.open_file("locked", share="")
    file_id = old_client.open_file("file.new", "rwd")
    name = encode_text("link\\file")
    information = struct.pack("<?15xI", True, len(name)) + name
    with storage.add_rule("readlink", path="data/link", block=True) as rule:
        old_client.send_request(Command.SET_INFO, struct.pack(
            "<HBBIH6x16s", 33, 1, RENAME_CLASS, len(information), 96, file_id) + information)
        rule.wait_until_blocked()
        client = connect_smb(cluster, 1, previous_session_id=old_client.session_id)
        save_file(client, "file")
    wait_until(lambda: client.try_open("locked") == Status.SUCCESS)
    assert read_file(client, "file") == b"saved"


@contextlib.contextmanager
def delay_write(storage, client, file_id):
    """Sends a write, which waits in its node for a blocked read until the block ends."""
    with storage.add_rule("read", path="data/file", block=True, max_count=1) as rule:
        client.send_request(Command.READ, encode_read(file_id, 100))
        rule.wait_until_blocked()
        time.sleep(3)  # A node notices a blocked call within 2 s.
        client.send_request(Command.WRITE, encode_write(file_id, 0, b"stale"))
        assert [client.receive_response().status for _ in range(2)] == [Status.PENDING] * 2
        yield


@contextlib.contextmanager
def delay_truncation(storage, client, file_id):
    """Sends an allocation size of 0, whose query of the file's size blocks."""
    with storage.add_rule("getattr", path="data/file", block=True, max_count=1) as rule:
        client.send_request(Command.SET_INFO, struct.pack(
            "<HBBIH6x16s8x", 33, 1, ALLOCATION_CLASS, 8, 96, file_id))
        rule.wait_until_blocked()
        yield


def rewrite_file(client):
    file_id = client.open_file("file")
    assert client.write_data(file_id, 0, b"newer") == client.close_file(file_id) == Status.SUCCESS


@pytest.mark.parametrize("delay_change", [delay_write, delay_truncation])
@pytest.mark.parametrize("is_disconnected", [False, True])
def test_late_change_of_data_does_not_replace_a_later_save(
        start_slow_cluster, connect_smb, is_disconnected, delay_change):
    cluster, storage = start_slow_cluster(2)
    old_client = connect_smb(cluster, 0)
    save_file(old_client, "file")
    old_client.open_file("locked", share="")
    with delay_change(storage, old_client, old_client.open_file("file")):
        if is_disconnected:
            old_client.close()
        client = connect_smb(cluster, 1, previous_session_id=old_client.session_id)
        rewrite_file(client)
    wait_until(lambda: client.try_open("locked") == Status.SUCCESS)
    assert read_file(client, "file") == b"newer"


def test_logoff_completes_a_delayed_write(start_slow_cluster, connect_smb):
    cluster, storage = start_slow_cluster(1)
    client = connect_smb(cluster)
    save_file(client, "file")
    with delay_write(storage, client, client.open_file("file")):
        client.send_request(Command.LOGOFF, EMPTY_BODY)
        time.sleep(2)
    wait_until(lambda: (cluster.share_directory / "file").read_bytes() == b"stale")


@pytest.mark.parametrize("node_id, is_blocked_at_replay", [(0, False), (1, False), (1, True)])
def test_replay_finds_the_file_that_its_first_execution_has_created(
        start_slow_cluster, connect_smb, node_id, is_blocked_at_replay):
    cluster, storage = start_slow_cluster(2)
    (cluster.share_directory / "plans").mkdir()
    (cluster.share_directory / "plans").chmod(0o777)
    old_client = connect_smb(cluster, 0, ReplayingClient)
    old_client.open_file("locked", share="")
    options = {"disposition": CREATE, "key": os.urandom(16), "DH2Q": bytes(16) + os.urandom(16)}
    with storage.add_rule("create", path="data/plans/file", block=True) as rule:
        old_client.send_open("plans/file", **options)
        rule.wait_until_blocked()
        client = connect_smb(cluster, node_id, ReplayingClient,
                             previous_session_id=old_client.session_id)
        if is_blocked_at_replay:
            client.send_open("plans/file", flags=REPLAY_FLAG, **options)
            assert client.receive_response().status == Status.PENDING
    if not is_blocked_at_replay:
        wait_until(lambda: client.try_open("locked") == Status.SUCCESS)
        client.send_open("plans/file", flags=REPLAY_FLAG, **options)
    handle = client.receive_open()
    assert (handle.status, handle.caching) == (Status.SUCCESS, "RHW")
    assert client.write_data(handle.file_id, 0, b"saved") == Status.SUCCESS


def test_stop_completes_the_deletions_of_a_disconnected_session(start_slow_cluster, connect_smb):
    cluster, storage = start_slow_cluster(3)
    (cluster.share_directory / "link").symlink_to(".")
    client = connect_smb(cluster, 0)
    with ThreadPoolExecutor() as executor:
        save_file(client, "file")
        assert client.execute_request(Command.CREATE, encode_deleting_open("file")).status == 0
        with storage.add_rule("readlink", path="data/link", block=True) as rule:
            client.send_request(Command.CREATE, encode_create("link/other"))
            rule.wait_until_blocked()
            client.close()
            stop = executor.submit(cluster.terminate_node, 0)
            time.sleep(2)
        stop.result()
    wait_until(lambda: not (cluster.share_directory / "file").exists(), 5)


def test_replay_finds_the_file_that_its_open_if_has_created(start_slow_cluster, connect_smb):
    """Only the first execution's handle can write to a file that it has created as read-only."""
    cluster, storage = start_slow_cluster(2)
    (cluster.share_directory / "plans").mkdir()
    (cluster.share_directory / "plans").chmod(0o777)
    old_client = connect_smb(cluster, 0, ReadOnlyCreator)
    old_client.open_file("locked", share="")
    options = {"disposition": OPEN_IF, "key": os.urandom(16), "DH2Q": bytes(16) + os.urandom(16)}
    with storage.add_rule("create", path="data/plans/file", block=True) as rule:
        old_client.send_open("plans/file", **options)
        rule.wait_until_blocked()
        client = connect_smb(cluster, 1, ReadOnlyCreator, previous_session_id=old_client.session_id)
    wait_until(lambda: client.try_open("locked", "r") == Status.SUCCESS)
    client.send_open("plans/file", flags=REPLAY_FLAG, **options)
    assert client.receive_open().status == Status.SUCCESS
