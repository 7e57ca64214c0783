"""A malformed packet gets an error or closes its connection, and affects no other client."""

import struct

import pytest

from smb.raw_client import (
    EMPTY_BODY, Command, Status, encode_create, encode_lock, encode_read, encode_write
)


def encode_echo(client, **options):
    return client.encode_request(Command.ECHO, EMPTY_BODY + bytes(100), **options)


INVALID_FRAMES = {
    "empty": lambda client: b"",
    "truncated header": lambda client: encode_echo(client)[:63],
    "protocol ID": lambda client: b"HTTP" + encode_echo(client)[4:],
    "NextCommand inside the header": lambda client: encode_echo(client, next_command=8),
    "NextCommand unaligned": lambda client: encode_echo(client, next_command=68),
    "NextCommand beyond the frame": lambda client: encode_echo(client, next_command=2**32 - 8),
    "MessageId not granted": lambda client: encode_echo(client, message_id=2**64 - 1),
    "second negotiate": lambda client: client.encode_request(Command.NEGOTIATE, bytes(38)),
    "late SMB1 negotiate": lambda client: b"\xffSMB\x72" + bytes(30) + b"\2SMB 2.???\0",
    "encrypted without a cipher": (
        lambda client: b"\xfdSMB" + bytes(40) + struct.pack("<Q", client.session_id)
    ),
}

INVALID_BODIES = {
    "unknown command": (0xFF, lambda file_id: EMPTY_BODY),
    "StructureSize": (Command.ECHO, lambda file_id: struct.pack("<H2x", 5)),
    "truncated body": (Command.CREATE, lambda file_id: encode_create("name")[:20]),
    "truncated path": (Command.CREATE, lambda file_id: encode_create("name")[:-1]),
    "disposition": (Command.CREATE, lambda file_id: encode_create("name", disposition=257)),
    "truncated data": (Command.WRITE, lambda file_id: encode_write(file_id, 0, b"data")[:-1]),
    "truncated lock": (Command.LOCK, lambda file_id: encode_lock(file_id, 0, 1, 0x12)[:-8]),
    "read beyond its credits": (Command.READ, lambda file_id: encode_read(file_id, 65537)),
}


@pytest.fixture
def client(cluster, connect_smb, path):
    """A client whose node has another client, which must still hold its lock after the test."""
    other_client = connect_smb(cluster)
    file_id = other_client.open_file(path)
    assert other_client.lock_range(file_id, 100, 1) == Status.SUCCESS
    yield connect_smb(cluster)
    assert other_client.lock_range(file_id, 100, 1) == Status.LOCK_NOT_GRANTED


@pytest.mark.parametrize("case", INVALID_FRAMES)
def test_invalid_frame_closes_the_connection(client, case):
    client.send_frame(INVALID_FRAMES[case](client))
    with pytest.raises(ConnectionError):
        client.receive_response()


@pytest.mark.parametrize("case", INVALID_BODIES)
def test_invalid_body_fails_only_its_request(client, path, case):
    command, encode_body = INVALID_BODIES[case]
    file_id = client.open_file(path)
    assert client.execute_request(command, encode_body(file_id)).status == Status.INVALID_PARAMETER
    assert client.close_file(file_id) == Status.SUCCESS


def test_invalid_names_are_refused(client):
    assert client.try_open("../cluster") == Status.OBJECT_PATH_SYNTAX_BAD
    for name in ("a\0b", "a\ud800", "a:stream:$OTHER", "a" * 256):
        assert client.try_open(name) == Status.OBJECT_NAME_INVALID


def test_oversized_frame_is_refused_before_its_payload(cluster, client, connect_socket):
    for connection, size in ((client, 2**21 + 1), (connect_socket(cluster), 2**14 + 1)):
        connection.socket.settimeout(5)
        connection.socket.sendall(struct.pack(">I", size))
        with pytest.raises(ConnectionError):
            connection.receive_response()
