"""Named streams and extended attributes, with the clients on different nodes."""

import os
import struct

import pytest

from local_cluster import wait_until
from smb.raw_client import Command, Status, encode_read
from smb.samba_programs import run_smbclient

pytestmark = pytest.mark.usefixtures("extended_attributes")

EA_SIZE_CLASS, DISPOSITION_CLASS, EA_CLASS, STREAM_CLASS = 7, 13, 15, 22
OPEN, OVERWRITE = 1, 4
ZONE = b"[ZoneTransfer]\r\nZoneId=3\r\n"


def list_streams(client, file_id):
    streams, entry = {}, client.query_info(file_id, STREAM_CLASS)
    while entry:
        next_offset, name_size, size = struct.unpack_from("<IIQ", entry)
        streams[entry[24:24 + name_size].decode("utf-16-le")] = size
        entry = entry[next_offset:] if next_offset else b""
    return streams


def encode_attribute(name, value):
    return struct.pack("<4xxBH", len(name), len(value)) + name + b"\0" + value


def test_stream_is_stored_as_samba_stores_it(cluster, connect_smb, path):
    writer, reader = connect_smb(cluster, 0), connect_smb(cluster, 1)
    stream_id = writer.open_file(f"{path}:Zone.Identifier")
    assert writer.write_data(stream_id, 0, ZONE) == Status.SUCCESS
    assert writer.close_file(stream_id) == Status.SUCCESS
    stored_path = cluster.share_directory / path
    assert os.getxattr(stored_path, "user.DosStream.Zone.Identifier:$DATA") == ZONE + b"\0"
    assert stored_path.read_bytes() == b""

    assert list_streams(reader, reader.open_file(path, "r")) == {
        "::$DATA": 0, ":Zone.Identifier:$DATA": len(ZONE),
    }
    stream_id = reader.open_file(f"{path}:zone.identifier:$data", "r", disposition=OPEN)
    assert reader.execute_request(Command.READ, encode_read(stream_id, 99)).body[16:] == ZONE


def test_stream_has_its_own_share_mode_and_locks(cluster, connect_smb, path):
    first, second = connect_smb(cluster, 0), connect_smb(cluster, 1)
    assert first.lock_range(first.open_file(path, share="")) == Status.SUCCESS
    assert first.lock_range(first.open_file(f"{path}:a")) == Status.SUCCESS
    first.open_file(f"{path}:b", share="r")
    assert second.try_open(f"{path}:B") == Status.SHARING_VIOLATION
    assert second.write_data(second.open_file(f"{path}:A"), 0, b"x") == Status.FILE_LOCK_CONFLICT
    assert second.write_data(second.open_file(f"{path}:c"), 0, b"x") == Status.SUCCESS


def test_stream_gets_its_own_lease_and_leaves_that_of_its_file(cluster, connect_leasing, path):
    holder, other = connect_leasing(cluster, 0), connect_leasing(cluster, 1)
    assert holder.open_leased(path).caching == "RHW"
    stream = other.open_leased(f"{path}:a", DHnQ=bytes(16))
    assert (stream.status, stream.caching, stream.is_durable) == (Status.SUCCESS, "RW", False)
    assert other.write_data(stream.file_id, 0, b"x") == Status.SUCCESS
    assert holder.take_breaks() == []


@pytest.mark.parametrize("stored_name, listed_name", [
    (b"com.apple.metadata:tags", "com.apple.metadata\uf022tags"), (b"a\\b", "a\uf026b"),
    (b"\xff", "\uf0ff"), (b"a*b", "a*b")])
def test_listed_stream_opens(cluster, connect_smb, path, stored_name, listed_name):
    (cluster.share_directory / path).touch()
    os.setxattr(cluster.share_directory / path, b"user.DosStream.%s:$DATA" % stored_name, b"x\0")
    client = connect_smb(cluster)
    listing = client.query_info(client.open_file(path, "r"), 22)
    assert listing.endswith(f":{listed_name}:$DATA".encode("utf-16-le"))
    assert client.try_open(f"{path}:{listed_name}:$DATA", "r", disposition=1) == Status.SUCCESS


def test_overwrite_removes_the_streams(cluster, connect_smb, path):
    first, second = connect_smb(cluster, 0), connect_smb(cluster, 1)
    first.close_file(first.open_file(f"{path}:a"))
    assert list_streams(second, second.open_file(path, disposition=OVERWRITE)) == {"::$DATA": 0}


def test_deleted_stream_disappears_with_the_node_of_its_last_handle(fresh_cluster, connect_smb):
    first, second = connect_smb(fresh_cluster, 1), connect_smb(fresh_cluster, 0)
    assert first.set_info(first.open_file("file:a", "d"), DISPOSITION_CLASS, b"\1") == 0
    assert second.try_open("file:a") == Status.DELETE_PENDING
    fresh_cluster.kill_node(1)
    wait_until(lambda: second.try_open("file:a", disposition=OPEN) == Status.OBJECT_NAME_NOT_FOUND)
    assert list_streams(second, second.open_file("file")) == {"::$DATA": 0}


def test_smbclient_sets_and_gets_extended_attributes(cluster, connect_smb, path):
    connect_smb(cluster).open_file(path)
    run_smbclient(cluster, f"setea {path} Color red; setea {path} size 9; setea {path} SIZE")
    assert os.getxattr(cluster.share_directory / path, "user.Color") == b"red"
    client = connect_smb(cluster, 1)
    file_id = client.open_file(path, "*")
    assert client.query_info(file_id, EA_CLASS) == encode_attribute(b"Color", b"red")
    assert client.query_info(file_id, EA_SIZE_CLASS) == struct.pack("<I", 20)


@pytest.mark.parametrize("name", [b"NTACL", b"dosattrib", b"godwit.archived_time", b"SAMBA_PAI"])
def test_internal_attributes_cannot_be_set(cluster, connect_smb, path, name):
    client = connect_smb(cluster)
    file_id = client.open_file(path, "*")
    assert client.set_info(file_id, EA_CLASS, encode_attribute(name, b"x")) == Status.ACCESS_DENIED
