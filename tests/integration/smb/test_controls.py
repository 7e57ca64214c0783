"""Control codes for files: server-side copy, sparse files and object IDs."""

import os
import struct

import pytest

from smb.raw_client import Control, Status

BASIC_CLASS = 4
MIB = 1 << 20


def copy_chunks(client, source_id, target_id, chunks):
    """Each chunk is (source_offset, target_offset, length). Returns the status and the counts."""
    key = client.control_file(source_id, Control.REQUEST_RESUME_KEY)[1][:24]
    return copy_from_key(client, key, target_id, chunks)


def copy_from_key(client, key, target_id, chunks):
    request = key + struct.pack("<I4x", len(chunks))
    request += b"".join(struct.pack("<QQI4x", *chunk) for chunk in chunks)
    status, output = client.control_file(target_id, Control.COPY_CHUNKS_WRITE, request)
    return status, output and struct.unpack("<III", output)


def list_allocated_ranges(client, file_id):
    status, output = client.control_file(file_id, Control.QUERY_ALLOCATED_RANGES,
                                         struct.pack("<QQ", 0, 1 << 40))
    assert status == Status.SUCCESS
    return list(struct.iter_unpack("<QQ", output))


def zero_range(client, file_id, offset, end_offset):
    return client.control_file(file_id, Control.SET_ZERO_DATA,
                               struct.pack("<QQ", offset, end_offset))[0]


@pytest.fixture
def content(cluster, path):
    """The file at `path` has this content."""
    data = os.urandom(3 * MIB)
    (cluster.share_directory / path).write_bytes(data)
    return data


def test_server_copies_chunks(cluster, connect_smb, path, content):
    client = connect_smb(cluster)
    source_id, target_id = client.open_file(path, "r"), client.open_file(f"{path}.copy", "w")
    chunks = [(offset, offset, MIB) for offset in (2 * MIB, 0, MIB)]
    assert copy_chunks(client, source_id, target_id, chunks) == (Status.SUCCESS, (3, 0, 3 * MIB))
    assert (cluster.share_directory / f"{path}.copy").read_bytes() == content
    assert copy_chunks(client, source_id, target_id, [(0, 0, MIB + 1)]) == (
        Status.INVALID_PARAMETER, (256, MIB, 16 * MIB),
    )


@pytest.mark.parametrize("suffix", ["", ".copy"])
def test_copy_stops_at_a_lock_of_another_node(cluster, connect_smb, path, content, suffix):
    client, holder = connect_smb(cluster, 0), connect_smb(cluster, 1)
    source_id, target_id = client.open_file(path, "r"), client.open_file(f"{path}.copy", "w")
    assert holder.lock_range(holder.open_file(path + suffix), 150, 1) == Status.SUCCESS
    assert copy_chunks(client, source_id, target_id, [(0, 0, 100), (100, 100, 100)]) == (
        Status.FILE_LOCK_CONFLICT, (1, 0, 100),
    )
    assert (cluster.share_directory / f"{path}.copy").read_bytes() == content[:100]


def test_copy_needs_a_readable_source_of_the_same_session(cluster, connect_smb, path, content):
    client, other = connect_smb(cluster), connect_smb(cluster)
    target_id = client.open_file(f"{path}.copy", "w")
    status, _ = copy_chunks(client, client.open_file(path, "w"), target_id, [(0, 0, 1)])
    assert status == Status.ACCESS_DENIED
    key = other.control_file(other.open_file(path, "r"), Control.REQUEST_RESUME_KEY)[1][:24]
    assert copy_from_key(client, key, target_id, [(0, 0, 1)])[0] == Status.OBJECT_NAME_NOT_FOUND


def test_other_node_sees_the_hole_of_a_sparse_file(cluster, connect_smb, path, content,
                                                   extended_attributes):
    writer, reader = connect_smb(cluster, 0), connect_smb(cluster, 1)
    writer_id, reader_id = writer.open_file(path, "wm"), reader.open_file(path, "r")
    assert zero_range(writer, writer_id, MIB, 2 * MIB) == Status.SUCCESS
    assert list_allocated_ranges(reader, reader_id) == [(0, 3 * MIB)]

    assert writer.control_file(writer_id, Control.SET_SPARSE)[0] == Status.SUCCESS
    assert writer.set_info(writer_id, BASIC_CLASS, struct.pack("<32xI4x", 0x2)) == Status.SUCCESS
    assert reader.query_info(reader_id, BASIC_CLASS)[32:36] == struct.pack("<I", 0x202)
    assert list_allocated_ranges(reader, reader_id) == [(0, MIB), (2 * MIB, MIB)]
    assert zero_range(writer, writer_id, 3 * MIB - 5, 9 * MIB) == Status.SUCCESS
    expected = content[:MIB] + bytes(MIB) + content[2 * MIB:-5] + bytes(5)
    assert (cluster.share_directory / path).read_bytes() == expected


def test_zeroing_respects_locks(cluster, connect_smb, path, content):
    writer, holder = connect_smb(cluster, 0), connect_smb(cluster, 1)
    assert holder.lock_range(holder.open_file(path), 50, 1) == Status.SUCCESS
    assert zero_range(writer, writer.open_file(path), 0, 100) == Status.FILE_LOCK_CONFLICT
    assert zero_range(writer, writer.open_file(path, "r"), 0, 10) == Status.ACCESS_DENIED
    assert (cluster.share_directory / path).read_bytes() == content


def test_object_id_is_equal_on_all_nodes_and_follows_the_file(cluster, connect, connect_smb, path):
    def get_object_id(node_id, name):
        client = connect_smb(cluster, node_id)
        file_id = client.open_file(name)
        status, output = client.control_file(file_id, Control.CREATE_OR_GET_OBJECT_ID)
        assert (status, len(output)) == (Status.SUCCESS, 64)
        return output[:16]

    object_id = get_object_id(0, path)
    connect(cluster).rename("data", path, f"{path}.old")
    assert get_object_id(1, f"{path}.old") == object_id
    assert get_object_id(1, path) != object_id
