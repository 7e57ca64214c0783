"""The deletion on close of an ended session, while the storage blocks that file on its node."""

import contextlib
import struct
from concurrent import futures

import pytest

from local_cluster import wait_until
from smb.raw_client import Command, Status, encode_create
from smb.test_ended_sessions import OPEN, OVERWRITE_IF, encode_deleting_open, read_file, save_file

STREAM_CLASS = 22


@pytest.mark.parametrize("blocked_request, path", [
    ("none", "file"), ("query", "file"), ("other_open", "file"), ("query", "file:stream"),
    ("other_open", "file:stream")])
def test_deletion_on_close_whose_stat_blocks_spares_a_later_save(
        mount_slow_storage, start_mounted_cluster, connect_smb, blocked_request, path):
    storages = [mount_slow_storage() for _ in range(2)]
    cluster = start_mounted_cluster([storage.mount_point for storage in storages], [
        "cluster.fencing=command", 'cluster.fence_agent=["/bin/false"]'])
    (storages[0].mount_point / "data/link").symlink_to(".")
    old_client = connect_smb(cluster, 0)
    save_file(old_client, path)
    response = old_client.execute_request(Command.CREATE, encode_deleting_open(path))
    assert response.status == Status.SUCCESS
    with futures.ThreadPoolExecutor() as executor, contextlib.ExitStack() as rules:
        rule = rules.enter_context(storages[0].add_rule(
            "lookup", "getattr", "listxattr", "getxattr", path="data/file", block=True))
        if blocked_request == "query":
            old_client.send_request(Command.QUERY_INFO, struct.pack(
                "<HBBI16x16s", 41, 1, STREAM_CLASS, 4096, response.body[64:80]))
            rule.wait_until_blocked()
        elif blocked_request == "other_open":
            rule = rules.enter_context(
                storages[0].add_rule("readlink", path="data/link", block=True))
            old_client.send_request(Command.CREATE, encode_create("link/other"))
            rule.wait_until_blocked()
        client = connect_smb(cluster, 1, previous_session_id=old_client.session_id)
        overwrite = executor.submit(client.try_open, path, disposition=OVERWRITE_IF)
        if path == "file":
            assert overwrite.result() == Status.DELETE_PENDING
        else:  # A stream's deletion is announced until its removal, so the open waits.
            assert not futures.wait([overwrite], timeout=3).done
    if overwrite.result() != Status.SUCCESS:
        assert overwrite.result() == Status.DELETE_PENDING
        wait_until(lambda: client.try_open(path, disposition=OPEN) == Status.OBJECT_NAME_NOT_FOUND)
    save_file(client, path)
    old_client.close()
    cluster.terminate_node(0)  # It completes its deletions first.
    assert read_file(client, path) == b"saved"
