"""The handles of a save by rename destroy no data after a move or a replacement."""

import errno
import struct

from local_cluster import wait_until
from name_helpers import get_status, read_file, write_file
from smb.raw_client import Control, Status, encode_text

RENAME_CLASS = 10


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
