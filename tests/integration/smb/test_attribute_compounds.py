"""A compound that only reads attributes needs no handle, and has the answers of one that has."""

import struct

import pytest

from smb.raw_client import (HEADER, Command, Status, decode_contexts, encode_contexts,
                            encode_create, encode_text)

RELATED_FILE_ID = b"\xff" * 16
OPEN = 1
QUERY_ATTRIBUTES = 1
# Basic, standard, access, all, network open, normalized name, ID, and an invalid one.
INFO_CLASSES = (4, 5, 8, 18, 34, 48, 59, 99)


def encode_requests(path, access):
    queries = [struct.pack("<HBBI16x16s", 41, 1, info_class, 4096, RELATED_FILE_ID)
               for info_class in INFO_CLASSES]
    return [(Command.CREATE, encode_create(path, access, disposition=OPEN)),
            *((Command.QUERY_INFO, query) for query in queries),
            (Command.CLOSE, struct.pack("<HH4x16s", 24, QUERY_ATTRIBUTES, RELATED_FILE_ID))]


def execute_compound(client, requests):
    """Returns each request's status and body, without the FileId."""
    message_ids = client.send_compound(*requests)
    responses = {}
    while len(responses) < len(requests):
        frame = client.receive_frame()
        while frame:
            status, *_, next_command, message_id = HEADER.unpack_from(frame)[3:9]
            size = next_command or len(frame)
            if status != Status.PENDING:
                responses[message_id] = (status, frame[HEADER.size:size].rstrip(b"\0"))
            frame = frame[size:]
    status, body = responses[message_ids[0]]
    responses[message_ids[0]] = (status, body[:64] + bytes(len(body[64:80])) + body[80:])
    return [responses[message_id] for message_id in message_ids]


@pytest.mark.parametrize("name, expected", [
    ("FILE", Status.SUCCESS), ("", Status.SUCCESS), ("link", Status.SUCCESS),
    ("locked", Status.SUCCESS), ("deleted", Status.DELETE_PENDING),
    ("absent", 0xC0000034), ("absent/file", 0xC000003A), ("a|b", Status.OBJECT_NAME_INVALID),
])
def test_answers_equal_those_of_a_handle(cluster, connect_smb, test_directory, name, expected):
    directory = cluster.share_directory / test_directory
    (directory / "File").write_text("content")
    (directory / "link").symlink_to("File")
    other_client = connect_smb(cluster, 1)
    other_client.open_file(f"{test_directory}/locked", share="")
    file_id = other_client.open_file(f"{test_directory}/deleted", "d")
    assert other_client.set_info(file_id, 13, b"\1") == Status.SUCCESS

    client = connect_smb(cluster)
    requests = encode_requests(f"{test_directory}/{name}", "m")
    execute_compound(client, requests)  # The first lookup can change the directory's access time.
    responses = execute_compound(client, requests)
    assert responses[0][0] == expected
    # With an ECHO after the CLOSE, the compound opens a handle.
    echo = (Command.ECHO, struct.pack("<H2x", 4))
    assert responses == execute_compound(client, [*requests, echo])[:-1]


def test_compound_costs_fewer_storage_calls_than_a_handle(start_slow_cluster, connect_smb):
    cluster, storage = start_slow_cluster(1)
    (cluster.share_directory / "file").touch()
    client = connect_smb(cluster)
    requests = encode_requests("file", "m")
    call_counts = []
    for suffix in ([(Command.ECHO, struct.pack("<H2x", 4))], []):
        storage.take_statistics()
        execute_compound(client, requests + suffix)
        call_counts.append(storage.take_statistics().call_counts.total())
    assert call_counts[1] < call_counts[0] / 2, call_counts


def test_file_id_context_equals_that_of_a_handle(cluster, connect_smb, path):
    (cluster.share_directory / path).touch()
    client = connect_smb(cluster, 0)
    name = encode_text(path.replace("/", "\\"))
    padded_name, contexts = name + bytes(-len(name) % 8), encode_contexts({"QFid": b""})
    body = struct.pack("<H22xI4xII4xHHII", 57, 0x80, 7, OPEN, 120, len(name),
                       120 + len(padded_name), len(contexts)) + padded_name + contexts
    requests = [(Command.CREATE, body), *encode_requests(path, "")[1:]]
    response = execute_compound(client, requests)[0][1]
    expected = client.create_file(path, 0x80, 7, QFid=b"")[2]["QFid"]
    assert decode_contexts(response[88:] + bytes(32))["QFid"] == expected
