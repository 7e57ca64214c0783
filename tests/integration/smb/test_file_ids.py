"""A file's ID is the same in every answer, and differs from those of deleted files."""

import struct
import time

from smb.raw_client import Command, encode_text

INTERNAL_CLASS = 6
ID_CLASS = 59
ID_BOTH_DIRECTORY_CLASS = 37


def list_file_id(client, directory, name):
    directory_id = client.create_file(directory, 0x81, 7)[1]
    pattern = encode_text(name)
    body = struct.pack("<HBx4x16sHHI", 33, ID_BOTH_DIRECTORY_CLASS, directory_id, 96, len(pattern),
                       1 << 16) + pattern
    entry = client.execute_request(Command.QUERY_DIRECTORY, body).body[8:]
    client.close_file(directory_id)
    return entry[96:104]


def test_new_file_does_not_get_the_id_of_a_deleted_one(cluster, connect_smb, shared_session,
                                                       test_directory, path):
    client, file_ids = connect_smb(cluster, 1), []
    for _ in range(20):
        shared_session.open("data", path, "w", "", "create").close()
        _, handle_id, contexts = client.create_file(path, 0x80, 7, QFid=b"")
        file_ids.append(client.query_info(handle_id, INTERNAL_CLASS))
        assert file_ids[-1] == contexts["QFid"][:8] == list_file_id(client, test_directory, "file")
        assert file_ids[-1] == client.query_info(handle_id, ID_CLASS)[8:16]
        client.close_file(handle_id)
        shared_session.delete("data", path)
        time.sleep(0.02)  # A tick of the kernel's clock for birth times.
    assert len(set(file_ids)) == len(file_ids)
