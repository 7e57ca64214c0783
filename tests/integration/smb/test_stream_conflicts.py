"""A refused overwrite or change of extended attributes changes nothing; streams in races."""

import errno
import os
import struct
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import wait_until
from smb.raw_client import Command, Control, Status, encode_read, encode_text, encode_write

pytestmark = pytest.mark.usefixtures("extended_attributes")

RENAME_CLASS, DISPOSITION_CLASS, EA_CLASS, END_OF_FILE_CLASS = 10, 13, 15, 20
OPEN, CREATE, OPEN_IF, OVERWRITE_IF = 1, 2, 3, 5
ALL_ACCESS, SHARE_ALL = 0x1F01FF, 7


def encode_attributes(**values):
    encoded = b""
    for index, (name, value) in enumerate(values.items()):
        entry = struct.pack("<xBH", len(name), len(value)) + name.encode() + b"\0" + value
        entry += bytes(-len(entry) % 4)
        encoded += struct.pack("<I", 4 + len(entry) if index < len(values) - 1 else 0) + entry
    return encoded


def test_overwrite_with_a_reserved_attribute_keeps_the_data(cluster, connect_smb, path):
    client = connect_smb(cluster)
    assert client.write_data(client.open_file(path), 0, b"saved") == Status.SUCCESS
    status = client.create_file(path, ALL_ACCESS, SHARE_ALL, OVERWRITE_IF,
                                ExtA=encode_attributes(DOSATTRIB=b"x"))[0]
    assert status == Status.ACCESS_DENIED
    assert (cluster.share_directory / path).read_bytes() == b"saved"


@pytest.mark.parametrize("request_name", ["overwrite", "create", "set"])
def test_attribute_that_the_storage_refuses_changes_nothing(
        start_slow_cluster, connect_smb, request_name):
    cluster, storage = start_slow_cluster(1)
    client = connect_smb(cluster)
    status, file_id, _ = client.create_file("file", ALL_ACCESS, SHARE_ALL, CREATE,
                                            ExtA=encode_attributes(A=b"old"))
    assert status == client.write_data(file_id, 0, b"saved") == Status.SUCCESS
    attributes = encode_attributes(A=b"new", B=b"new")
    with storage.add_rule("setxattr", path="data/*", error=errno.ENOSPC, skip_count=1, max_count=1):
        if request_name == "set":
            status = client.set_info(file_id, EA_CLASS, attributes)
        else:
            name = "file" if request_name == "overwrite" else "new"
            status = client.create_file(name, ALL_ACCESS, SHARE_ALL, OVERWRITE_IF,
                                        ExtA=attributes)[0]
    assert status == Status.DISK_FULL
    assert not (cluster.share_directory / "new").exists()
    assert (cluster.share_directory / "file").read_bytes() == b"saved"
    assert os.getxattr(cluster.share_directory / "file", "user.A") == b"old"


def test_new_stream_sets_no_attribute_of_an_existing_file(cluster, connect_smb, path):
    client = connect_smb(cluster)
    client.open_file(path)
    assert client.create_file(f"{path}:a", 0x3, SHARE_ALL, OPEN_IF,
                              ExtA=encode_attributes(A=b"x"))[0] == Status.SUCCESS
    assert "user.A" not in os.listxattr(cluster.share_directory / path)


@pytest.mark.parametrize("share", ["", "rwd"])
def test_overwrite_is_refused_while_a_stream_is_open(cluster, connect_smb, path, share):
    holder, other = connect_smb(cluster, 0), connect_smb(cluster, 1)
    stream_id = holder.open_file(f"{path}:a", share=share)
    assert holder.write_data(stream_id, 0, b"saved") == Status.SUCCESS
    assert other.try_open(path, disposition=OVERWRITE_IF) == Status.SHARING_VIOLATION
    assert holder.execute_request(Command.READ, encode_read(stream_id, 9)).body[16:] == b"saved"
    assert holder.close_file(stream_id) == Status.SUCCESS
    assert other.try_open(path, disposition=OVERWRITE_IF) == Status.SUCCESS


def test_overwrite_reports_the_removal_of_a_stream(cluster, connect_smb, test_directory, path):
    client, watcher = connect_smb(cluster, 0), connect_smb(cluster, 1)
    assert client.close_file(client.open_file(f"{path}:a")) == Status.SUCCESS
    directory_id = watcher.open_file(test_directory, "r", disposition=OPEN)
    stream_name_filter, stream_removed = 0x200, 7
    watcher.send_request(Command.CHANGE_NOTIFY,
                         struct.pack("<HHI16sI4x", 32, 0, 4096, directory_id, stream_name_filter))
    assert watcher.receive_response().status == Status.PENDING
    client.open_file(path, disposition=OVERWRITE_IF)
    name = encode_text("file:a")
    assert watcher.receive_response().body[12:] == struct.pack("<II", stream_removed, 12) + name


def test_creation_of_a_deleted_stream_gives_delete_pending(cluster, connect_smb, path):
    client = connect_smb(cluster)
    assert client.set_info(client.open_file(f"{path}:a", "d"), DISPOSITION_CLASS, b"\1") == 0
    assert client.try_open(f"{path}:a", disposition=CREATE) == Status.DELETE_PENDING


def test_zeroing_does_not_undo_a_truncation_of_a_stream(start_slow_cluster, connect_smb):
    cluster, storage = start_slow_cluster(1)
    truncator, zeroer = connect_smb(cluster), connect_smb(cluster)
    truncator_id, zeroer_id = truncator.open_file("file:a"), zeroer.open_file("file:a")
    assert truncator.write_data(truncator_id, 0, b"x" * 100) == Status.SUCCESS
    with ThreadPoolExecutor() as executor:
        with storage.add_rule("setxattr", path="data/file", block=True) as rule:
            truncation = executor.submit(truncator.set_info, truncator_id, END_OF_FILE_CLASS,
                                         bytes(8))
            rule.wait_until_blocked()
            zeroer.send_request(Command.IOCTL, struct.pack(
                "<H2xI16sII12xII4xQQ", 57, Control.SET_ZERO_DATA, zeroer_id, 120, 16, 0, 1, 0, 100))
            assert zeroer.receive_response().status == Status.PENDING
        assert truncation.result() == zeroer.receive_response().status == Status.SUCCESS
    assert os.getxattr(cluster.share_directory / "file", "user.DosStream.a:$DATA") == b"\0"


def test_open_of_a_stream_waits_for_the_close_of_a_disconnected_handle(
        start_slow_cluster, connect_leasing):
    cluster, storage = start_slow_cluster(1)
    old_client, client = connect_leasing(cluster), connect_leasing(cluster)
    old_client.open_file("file:a", share="")
    other_id = old_client.open_file("other")
    with storage.add_rule("write", path="data/other", block=True) as rule:
        old_client.send_request(Command.WRITE, encode_write(other_id, 0, b"x"))
        rule.wait_until_blocked()
        address = "{}:{}".format(*old_client.socket.getsockname())
        old_client.close()
        wait_until(lambda: address not in cluster.run_cli("session", "list", "--json").stdout)
        client.send_open("file:a", oplock_level=0)
        assert client.receive_response().status == Status.PENDING
    assert client.receive_open().status == Status.SUCCESS


def test_deleted_stream_of_a_renamed_file_disappears_with_its_node(fresh_cluster, connect_smb):
    deleter, renamer = connect_smb(fresh_cluster, 1), connect_smb(fresh_cluster, 0)
    stream_id, file_id = deleter.open_file("file:a", "d"), renamer.open_file("file", "d")

    def rename_file(path):
        name = encode_text(path)
        return renamer.set_info(file_id, RENAME_CLASS, struct.pack("<16xI", len(name)) + name)

    assert rename_file("renamed") == Status.SUCCESS
    assert deleter.set_info(stream_id, DISPOSITION_CLASS, b"\1") == Status.SUCCESS
    assert rename_file("final") == Status.SHARING_VIOLATION
    fresh_cluster.kill_node(1)
    wait_until(lambda: rename_file("final") == Status.SUCCESS)
    assert renamer.try_open("final:a", disposition=OPEN) == Status.OBJECT_NAME_NOT_FOUND
