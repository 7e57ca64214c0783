"""The handles of a save by rename destroy no data after a move or a replacement."""

import errno
import os
import struct
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import godwit
from local_cluster import wait_until
from name_helpers import get_status, list_intents, read_file, write_file
from smb.raw_client import Command, Control, Status, encode_close, encode_text

RENAME_CLASS, DISPOSITION_CLASS = 10, 13


def test_moved_handle_does_not_delete_document_after_failed_save(start_slow_cluster, connect):
    cluster, storage = start_slow_cluster()
    saver = connect(cluster, 0)
    write_file(saver, "document", b"old")
    handle = saver.open("data", "temporary", "rwd", "", "create")
    handle.write(0, b"new")
    handle.flush()
    with storage.add_rule("fsyncdir", path="data*", error=errno.EIO, max_count=1):
        assert get_status(handle.rename, "document", replace=True) == "UNEXPECTED_IO_ERROR"
    cluster.run_cli("node", "drain", 0)
    wait_until(lambda: saver.echo() or saver.node_id != 0)
    assert get_status(handle.set_info, is_delete_pending=True) == "UNEXPECTED_IO_ERROR"
    get_status(handle.close)
    assert read_file(connect(cluster, 1), "document") == b"new"


def test_durable_handle_is_not_restored_after_failed_save(
        start_slow_cluster, connect, connect_leasing):
    cluster, storage = start_slow_cluster()
    write_file(connect(cluster, 1), "plan", b"old")
    client = connect_leasing(cluster, 0)
    handles = {path: client.open_durable(path, access="rwd") for path in ("temporary", "intact")}
    name = encode_text("PLAN")
    # The replacement takes effect, and its change of case fails.
    with storage.add_rule("rename", path="data/PLAN", error=errno.EIO, max_count=1):
        assert client.set_info(handles["temporary"].file_id, RENAME_CLASS,
                               struct.pack("<B15xI", 1, len(name)) + name) != Status.SUCCESS
    # A write stores the handle's backup again, with the path that the recovery has left.
    wait_until(lambda: "PLAN" in connect(cluster, 1).listdir("data") and not list_intents(cluster))
    assert client.write_data(handles["temporary"].file_id, 0, b"new") == Status.SUCCESS
    cluster.kill_node(0)
    client = connect_leasing(cluster, 1)
    assert client.reconnect_handle("intact", handles["intact"]).status == Status.SUCCESS
    for path in ("PLAN", "plan", "temporary"):
        assert client.reconnect_handle(path, handles["temporary"]).status != Status.SUCCESS


def test_replaced_file_refuses_zeroing(cluster, connect, connect_smb, path):
    client, saver = connect_smb(cluster), connect(cluster, 1)
    file_id = client.open_file(path)
    assert client.write_data(file_id, 0, b"first") == Status.SUCCESS
    write_file(saver, f"{path}.new", b"other")
    saver.rename("data", f"{path}.new", path, replace=True)
    status, _ = client.control_file(file_id, Control.SET_ZERO_DATA, struct.pack("<QQ", 0, 5))
    assert status == Status.DELETE_PENDING


def test_close_of_moved_handle_reports_replacement(fresh_cluster, connect):
    writer, saver = connect(fresh_cluster, 0), connect(fresh_cluster, 1)
    handles = {path: writer.open("data", path, "w", "rwd", "create")
               for path in ("unflushed", "flushed")}
    for path, handle in handles.items():
        handle.write(0, b"first")
        if path == "flushed":
            handle.flush()
        write_file(saver, "temporary", b"other")
        saver.rename("data", "temporary", path, replace=True)
    fresh_cluster.run_cli("node", "drain", 0)
    wait_until(lambda: writer.echo() or writer.node_id != 0)
    assert [get_status(handle.close) for handle in handles.values()] == [
        "DELETE_PENDING", "SUCCESS"]


@pytest.mark.usefixtures("extended_attributes")
def test_close_of_stream_reports_replacement(cluster, connect, connect_smb, path):
    client, saver = connect_smb(cluster), connect(cluster, 1)
    write_file(saver, path, b"old")
    file_id = client.open_file(f"{path}:notes")
    assert client.write_data(file_id, 0, b"first") == Status.SUCCESS
    write_file(saver, f"{path}.new", b"other")
    saver.rename("data", f"{path}.new", path, replace=True)
    assert client.close_file(file_id) == Status.DELETE_PENDING


@pytest.mark.usefixtures("extended_attributes")
def test_stream_learns_of_loss_that_another_handle_received(
        start_slow_cluster, connect, connect_smb):
    cluster, storage = start_slow_cluster(2)
    client, session = connect_smb(cluster, 0), connect(cluster, 1)
    write_file(session, "document", b"old")
    file_id = client.open_file("document:notes")
    assert client.write_data(file_id, 0, b"unsynced") == Status.SUCCESS
    other = session.open("data", "document", "rw", "rwd")
    with storage.add_rule("fsync", path="data/document", error=errno.EIO, max_count=1):
        assert get_status(other.flush) == "UNEXPECTED_IO_ERROR"
    get_status(other.close)
    flush = client.execute_request(Command.FLUSH, encode_close(file_id))  # The layouts are equal.
    assert flush.status == client.close_file(file_id) == Status.UNEXPECTED_IO_ERROR


@pytest.mark.usefixtures("extended_attributes")
def test_cancelled_deletion_of_stream_syncs_it(start_slow_cluster, connect_smb):
    cluster, storage = start_slow_cluster(1)
    client = connect_smb(cluster)
    file_id = client.open_file("document:notes", "rwd")
    assert client.set_info(file_id, DISPOSITION_CLASS, b"\1") == Status.SUCCESS
    with storage.add_rule("fsync", path="data/document", error=errno.EIO):
        assert client.set_info(file_id, DISPOSITION_CLASS, b"\0") == Status.UNEXPECTED_IO_ERROR


def test_listing_has_the_size_that_a_failed_sync_has_left(start_slow_cluster, connect):
    cluster, storage = start_slow_cluster(2)
    writer, reader = connect(cluster, 0), connect(cluster, 1)
    writer.open("data", "file", "w", "", "create").close()
    assert [entry.info.size for entry in reader.scandir("data")] == [0]
    handle = writer.open("data", "file", "w", "")
    handle.write(0, b"lost")
    with ThreadPoolExecutor() as executor:
        with storage.add_rule("fsync", path="data/file", block=True, error=errno.EIO) as rule:
            close = executor.submit(handle.close)
            rule.wait_until_blocked()
            time.sleep(0.3)  # The close reads the size meanwhile.
            os.truncate(storage.backing_directory / "data/file", 0)
        with pytest.raises(godwit.Error):
            close.result()
    assert [entry.info.size for entry in reader.scandir("data")] == [0]
