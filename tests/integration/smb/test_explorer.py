"""The request sequences of Windows Explorer, as public packet captures show them."""

import struct

import pytest

from smb.raw_client import Command, Control, Status, encode_close, encode_read, encode_text

pytestmark = pytest.mark.usefixtures("extended_attributes")

CREATE = 2
FILE_SYSTEM_INFO, SECURITY_INFO = 2, 3
# Persistent ACLs, sparse files, object IDs, named streams and extended attributes.
EXPECTED_FEATURES = 0x8 | 0x40 | 0x10000 | 0x40000 | 0x800000

INTERNAL_CLASS = 6


def query_directory(client, file_id, pattern):
    """Asks for FileIdBothDirectoryInformation."""
    name = encode_text(pattern)
    body = struct.pack("<HBx4x16sHHI", 33, 37, file_id, 96, len(name), 1 << 16) + name
    return client.execute_request(Command.QUERY_DIRECTORY, body)


def test_browse(cluster, connect_smb, test_directory):
    client = connect_smb(cluster)
    status, file_id, contexts = client.create_file(test_directory, 0x100081, 7, MxAc=b"", QFid=b"")
    inode = (cluster.share_directory / test_directory).stat().st_ino
    assert status == Status.SUCCESS
    assert contexts["MxAc"] == struct.pack("<II", 0, 0x1F01FF)
    assert contexts["QFid"][:4] == struct.pack("<Q", inode)[:4] and len(contexts["QFid"]) == 32
    assert contexts["QFid"][:8] == client.query_info(file_id, INTERNAL_CLASS)
    status, _, _ = client.create_file(f"{test_directory}/desktop.ini", 0x120089, 7)
    assert status == Status.OBJECT_NAME_NOT_FOUND
    assert query_directory(client, file_id, "*").status == Status.SUCCESS
    assert query_directory(client, file_id, "*").status == Status.NO_MORE_FILES
    assert len(client.query_info(file_id, 7, FILE_SYSTEM_INFO)) == 32
    assert client.control_file(file_id, Control.CREATE_OR_GET_OBJECT_ID)[0] == Status.SUCCESS

    async_ids = []
    for flags, change_filter in [(0, 0x2), (0, 0x15), (1, 0x3)]:
        watched_id = client.create_file(test_directory, 0x100081, 7)[1]
        client.send_request(Command.CHANGE_NOTIFY,
                            struct.pack("<HHI16sI4x", 32, flags, 32, watched_id, change_filter))
        response = client.receive_response()
        assert response.status == Status.PENDING
        async_ids.append(response.async_id)
    for async_id in async_ids:
        client.cancel_request(async_id)
        assert client.receive_response().status == Status.CANCELLED


def test_copy_to_and_from_the_share_keeps_time_and_zone(cluster, connect_smb, test_directory, path):
    writer, reader = connect_smb(cluster, 0), connect_smb(cluster, 1)
    status, file_id, _ = writer.create_file(path, 0x16019F, 0, CREATE, DHnQ=bytes(16),
                                            AlSi=struct.pack("<Q", 4096), MxAc=b"", QFid=b"")
    assert status == Status.SUCCESS
    assert writer.set_info(file_id, 20, struct.pack("<Q", 4)) == Status.SUCCESS
    assert writer.write_data(file_id, 0, b"data") == Status.SUCCESS
    stream_id = writer.create_file(f"{path}:Zone.Identifier:$DATA", 0x120196, 7, CREATE)[1]
    assert writer.write_data(stream_id, 0, b"ZoneId=3") == Status.SUCCESS
    assert writer.close_file(stream_id) == Status.SUCCESS
    write_time = 130_000_000_000_000_000
    assert writer.set_info(file_id, 4, struct.pack("<16xQQ8x", write_time, write_time)) == 0
    assert writer.close_file(file_id) == Status.SUCCESS
    entry = query_directory(reader, reader.create_file(test_directory, 0x100081, 7)[1], "file")
    assert struct.unpack_from("<24xQ8xQ", entry.body, 8) == (write_time, 4)

    file_id = reader.create_file(path, 0x120089, 5, MxAc=b"", QFid=b"")[1]
    assert reader.query_info(file_id, 7) == bytes(4)
    assert encode_text(":Zone.Identifier:$DATA") in reader.query_info(file_id, 22)
    assert reader.query_info(file_id, 0, SECURITY_INFO, parts=4)
    assert reader.query_info(file_id, 1, FILE_SYSTEM_INFO)[18:] == encode_text("data")
    features, = struct.unpack_from("<I", reader.query_info(file_id, 5, FILE_SYSTEM_INFO))
    assert features & EXPECTED_FEATURES == EXPECTED_FEATURES
    assert reader.execute_request(Command.READ, encode_read(file_id, 4096)).body[16:] == b"data"


def test_delete(cluster, connect_smb, path):
    (cluster.share_directory / path).touch()
    client = connect_smb(cluster)
    file_id = client.create_file(path.upper(), 0x10080, 7)[1]
    assert client.set_info(file_id, 13, b"\1") == Status.SUCCESS
    # Explorer asks for the normalized name, which this client's dialect does not have.
    assert client.query_info(file_id, 18)[100:] == encode_text(f"/{path}".replace("/", "\\"))
    assert client.execute_request(Command.CLOSE, encode_close(file_id)).status == Status.SUCCESS
    assert not (cluster.share_directory / path).exists()
