"""DOS attributes, creation times, security descriptors and pipelined listings."""

import os
import struct

from smb.raw_client import Command, Status

BASIC_CLASS, NAMES_CLASS, ALL_CLASS = 4, 12, 18
READ_ONLY, HIDDEN, ARCHIVE, NORMAL = 0x1, 0x2, 0x20, 0x80
BASIC_INFORMATION = struct.Struct("<Q24xI4x")  # The creation time and the attributes.
DACL = {"info_class": 0, "info_type": 3, "parts": 4}
EVERYONE_SID = bytes.fromhex("010100000000000100000000")
SYSTEM_SID = bytes.fromhex("010100000000000512000000")


def get_attributes(client, file_id):
    return BASIC_INFORMATION.unpack(client.query_info(file_id, BASIC_CLASS))[1]


def encode_descriptor(sid, access, ace_type=0):
    entry = struct.pack("<BxHI", ace_type, 8 + len(sid), access) + sid
    return struct.pack("<HH12xIHHH2x", 1, 0x8004, 20, 2, 8 + len(entry), 1) + entry


def test_other_nodes_see_stored_attributes(cluster, connect_smb, path, extended_attributes):
    writer, reader = connect_smb(cluster, 0), connect_smb(cluster, 1)
    file_id = writer.open_file(path, "m", attributes=READ_ONLY | HIDDEN)
    creation_time = 130_000_000_000_000_001
    update = BASIC_INFORMATION.pack(creation_time, 0)
    assert writer.set_info(file_id, BASIC_CLASS, update) == Status.SUCCESS
    information = reader.query_info(reader.open_file(path, "r"), BASIC_CLASS)
    assert BASIC_INFORMATION.unpack(information) == (creation_time, READ_ONLY | HIDDEN | ARCHIVE)


def test_handle_with_only_write_access_gets_all_information(cluster, connect_smb, path):
    """libsmbclient needs that to append."""
    client = connect_smb(cluster)
    assert client.query_info(client.open_file(path, "w"), ALL_CLASS)


def test_attributes_of_the_first_release_are_read(cluster, connect_smb, path, extended_attributes):
    (cluster.share_directory / path).touch()
    value = bytes.fromhex("08 02 11 00ca9a3b00000000")  # Hidden; created 1 s after the Unix epoch.
    os.setxattr(cluster.share_directory / path, "user.godwit.attributes", value)
    client = connect_smb(cluster)
    information = client.query_info(client.open_file(path, "r"), BASIC_CLASS)
    assert BASIC_INFORMATION.unpack(information) == (116_444_736_010_000_000, HIDDEN | ARCHIVE)


def test_modification_sets_the_archive_attribute(cluster, connect_smb, path, extended_attributes):
    client = connect_smb(cluster)
    file_id = client.open_file(path, "wm")
    os.utime(cluster.share_directory / path, (0, 0))
    client.set_info(file_id, BASIC_CLASS, BASIC_INFORMATION.pack(0, NORMAL))
    assert get_attributes(client, file_id) == NORMAL
    client.write_data(file_id, 0, b"x")
    assert get_attributes(client, file_id) == ARCHIVE


def test_overwrite_must_keep_the_hidden_attribute(cluster, connect_smb, path, extended_attributes):
    client = connect_smb(cluster)
    client.write_data(client.open_file(path, attributes=HIDDEN), 0, b"x")
    assert client.try_open(path, disposition=5) == Status.ACCESS_DENIED
    assert (cluster.share_directory / path).read_bytes() == b"x"
    assert client.try_open(path, disposition=5, attributes=HIDDEN) == Status.SUCCESS


def test_descriptor_is_stored_and_sets_the_permission_bits(cluster, connect_smb, path):
    client = connect_smb(cluster)
    file_id = client.open_file(path, "*")
    stored_path = cluster.share_directory / path
    stored_path.chmod(0o666)
    readable = encode_descriptor(EVERYONE_SID, 0x1)
    assert client.set_info(client.open_file(path), value=readable, **DACL) == Status.ACCESS_DENIED
    assert client.set_info(file_id, value=readable[:-1], **DACL) == Status.INVALID_PARAMETER
    for descriptor, expected_mode in [
        (readable, 0o644),
        (encode_descriptor(SYSTEM_SID, 0x1), 0o600),
        (encode_descriptor(EVERYONE_SID, 0x1, ace_type=1), 0o600),
    ]:
        assert client.set_info(file_id, value=descriptor, **DACL) == Status.SUCCESS
        assert client.query_info(file_id, **DACL) == descriptor
        assert stored_path.stat().st_mode & 0o7777 == expected_mode


def test_pipelined_queries_return_different_entries(cluster, connect_smb, test_directory, path):
    client = connect_smb(cluster)
    client.open_file(path)
    directory_id = client.open_file(test_directory, "r")
    single_entry_query = struct.pack("<HBB4x16s4xI", 33, NAMES_CLASS, 0x2, directory_id, 4096)
    requests = [client.encode_request(Command.QUERY_DIRECTORY, single_entry_query) for _ in "123"]
    client.socket.sendall(b"".join(struct.pack(">I", len(data)) + data for data in requests))
    names = {client.receive_response().body[20:].decode("utf-16-le") for _ in requests}
    assert names == {".", "..", "file"}
