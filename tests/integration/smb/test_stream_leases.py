"""Leases on named streams, with the holder on node 0 and another client on either node."""

import struct

import pytest

from smb.leasing_client import BATCH_OPLOCK, Break
from smb.raw_client import Status
from smb.test_leases import DISPOSITION, END_OF_FILE, RENAME, encode_rename, send_set_info

pytestmark = pytest.mark.usefixtures("extended_attributes")

OPEN, OVERWRITE = 1, 4


@pytest.fixture
def holder(cluster, connect_leasing):
    return connect_leasing(cluster, 0)


@pytest.fixture(params=[0, 1])
def other(request, cluster, connect_leasing):
    return connect_leasing(cluster, request.param)


def test_open_follows_the_cached_writes_of_only_its_stream(holder, other, path):
    handle = holder.open_leased(f"{path}:notes", DHnQ=bytes(16))
    assert (handle.caching, handle.is_durable) == ("RHW", False)
    assert other.write_data(other.open_file(path), 0, b"data") == Status.SUCCESS
    assert other.open_leased(f"{path}:other").caching == "RHW"
    assert holder.take_breaks() == []

    other.send_open(f"{path}:NOTES")
    notification = holder.receive_break()
    assert notification == Break(handle.key, "RHW", "RH", True)
    assert holder.write_data(handle.file_id, 0, b"cached") == Status.SUCCESS
    holder.acknowledge_break(notification)
    response = other.receive_final_response()
    assert struct.unpack_from("<Q", response.body, 48) == (len(b"cached"),)


def test_oplock_break_is_acknowledged(holder, other, path):
    handle = holder.open_leased(f"{path}:notes", oplock_level=BATCH_OPLOCK)
    assert handle.oplock_level == BATCH_OPLOCK
    other.send_open(f"{path}:notes")
    holder.acknowledge_break(holder.receive_break())
    assert other.receive_open().status == Status.SUCCESS


@pytest.mark.parametrize("change", ["write", "resize", "overwrite", "lock"])
def test_change_ends_read_caching(holder, other, path, change):
    handle = holder.open_leased(f"{path}:notes", "R")
    disposition = OVERWRITE if change == "overwrite" else OPEN
    file_id = other.open_file(f"{path}:notes", disposition=disposition)
    if change == "write":
        assert other.write_data(file_id, 0, b"x") == Status.SUCCESS
    elif change == "resize":
        assert other.set_info(file_id, END_OF_FILE, struct.pack("<Q", 1)) == Status.SUCCESS
    elif change == "lock":
        assert other.lock_range(file_id) == Status.SUCCESS
    assert holder.take_breaks() == [Break(handle.key, "R", "", False)]


@pytest.mark.parametrize("change", ["open for deletion", "overwrite", "delete", "rename",
                                    "rename directory"])
def test_cached_handle_is_no_obstacle_for_its_file(cluster, holder, other, shared_session,
                                                   test_directory, change):
    shared_session.mkdir("data", directory := f"{test_directory}/directory")
    path = f"{directory}/file"
    is_open = change in ("open for deletion", "overwrite")
    handle = holder.open_leased(f"{path}:notes", "RH", share="r" if is_open else "rwd")
    assert handle.caching == "RH"
    if is_open:
        other.send_open(path, access="wd" if change == "open for deletion" else "w",
                        disposition=OVERWRITE if change == "overwrite" else OPEN)
    else:
        source = directory if change == "rename directory" else path
        file_id = other.open_file(source, "d")
        send_set_info(other, file_id, *((DISPOSITION, b"\1") if change == "delete"
                                        else (RENAME, encode_rename(f"{source}-renamed"))))
    assert holder.receive_break() == Break(handle.key, "RH", "R", True)
    assert holder.close_file(handle.file_id) == Status.SUCCESS
    assert other.receive_final_response().status == Status.SUCCESS
    if not is_open:
        assert other.close_file(file_id) == Status.SUCCESS
        assert not (cluster.share_directory / source).exists()


def test_rename_moves_the_data_and_the_share_mode(holder, other, path):
    replaced = other.open_leased(f"{path}:new", "RH")
    handle = holder.open_leased(f"{path}:old", "R", access="rwd", share="r")
    assert holder.write_data(handle.file_id, 0, b"data") == Status.SUCCESS
    send_set_info(holder, handle.file_id, RENAME, encode_rename(":NEW:$DATA", can_replace=True))
    assert other.receive_break().key == replaced.key
    assert other.close_file(replaced.file_id) == Status.SUCCESS
    assert holder.receive_final_response().status == Status.SUCCESS
    assert holder.take_breaks() == [Break(handle.key, "R", "", False)]

    assert other.try_open(f"{path}:old", disposition=OPEN) == Status.OBJECT_NAME_NOT_FOUND
    assert other.try_open(f"{path}:new", "w") == Status.SHARING_VIOLATION
    assert holder.write_data(handle.file_id, 4, b"!") == Status.SUCCESS
    streams = other.query_info(other.open_file(path), 22)
    assert streams.endswith(struct.pack("<QQ", 5, 5) + ":NEW:$DATA".encode("utf-16-le"))
    assert streams.count(":$DATA".encode("utf-16-le")) == 2


@pytest.mark.parametrize("obstacle, expected", [
    ("existing target", Status.OBJECT_NAME_COLLISION), ("open target", Status.ACCESS_DENIED),
    ("other handle", Status.SHARING_VIOLATION), ("lock", Status.SHARING_VIOLATION)])
def test_refused_rename_changes_nothing(holder, other, path, obstacle, expected):
    file_id = holder.open_file(f"{path}:old", "rwd")
    assert holder.write_data(file_id, 0, b"data") == Status.SUCCESS
    other_id = other.open_file(f"{path}:old" if obstacle == "other handle" else f"{path}:new")
    if obstacle in ("existing target", "lock"):
        assert other.close_file(other_id) == Status.SUCCESS
    if obstacle == "lock":
        assert holder.lock_range(file_id) == Status.SUCCESS
    rename = encode_rename(":new", can_replace=obstacle != "existing target")
    assert holder.set_info(file_id, RENAME, rename) == expected
    assert holder.close_file(file_id) == Status.SUCCESS
    assert other.try_open(f"{path}:old", disposition=OPEN) == Status.SUCCESS
