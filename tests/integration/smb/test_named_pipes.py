"""The named pipes of IPC$ have the semantics of Windows' pipes in message mode."""

import struct
import uuid

import pytest

from smb.raw_client import Command, Status, encode_close, encode_read, encode_text, encode_write
from smb.test_connection_moves import MovingAddress

WAIT, PEEK, TRANSCEIVE = 0x110018, 0x11400C, 0x11C017
PIPE_CLASS, LOCAL_PIPE_CLASS = 23, 24
BIND_ACK, RESPONSE = 12, 2


def encode_pdu(kind, body):
    return struct.pack("<BBBBIHHI", 5, 0, kind, 3, 0x10, 16 + len(body), 0, 1) + body


BIND = encode_pdu(11, struct.pack(
    "<HHIIHH16sI16sI", 4280, 4280, 0, 1, 0, 1,
    uuid.UUID("4b324fc8-1670-01d3-1278-5a47bf6ee188").bytes_le, 3,
    uuid.UUID("8a885d04-1ceb-11c9-9fe8-08002b104860").bytes_le, 2))
# NetrFileEnum at level 2, which asks every node. In the shared cluster, the disconnected handles
# of other tests can make its answer exceed one read.
LIST_FILES = encode_pdu(0, struct.pack("<IHH10I", 40, 0, 9, 0, 0, 0, 2, 2, 1, 0, 0, 0xFFFFFFFF, 0))


def open_pipe(client):
    assert client.connect_tree("IPC$") == Status.SUCCESS
    return client, client.open_file("srvsvc")


def receive_final_responses(client, count):
    """Returns them in the order of their requests."""
    responses = []
    while len(responses) < count:
        if (response := client.receive_response()).status != Status.PENDING:
            responses.append(response)
    return sorted(responses, key=lambda response: response.message_id)


def start_read(client, file_id):
    client.send_request(Command.READ, encode_read(file_id, 4280))
    interim_response = client.receive_response()
    assert interim_response.status == Status.PENDING
    return interim_response


def test_read_waits_for_the_call_that_precedes_it(fresh_cluster, connect_smb):
    client, file_id = open_pipe(connect_smb(fresh_cluster))
    assert client.control_file(file_id, TRANSCEIVE, BIND)[1][2] == BIND_ACK
    client.send_request(Command.WRITE, encode_write(file_id, 0, LIST_FILES))
    client.send_request(Command.READ, encode_read(file_id, 4280))
    write, read = receive_final_responses(client, 2)
    assert (write.status, read.status, read.body[18]) == (Status.SUCCESS, Status.SUCCESS, RESPONSE)


def test_read_waits_for_a_later_call_through_a_move(fresh_cluster, connect_leasing):
    moving = MovingAddress(fresh_cluster)
    client, file_id = open_pipe(connect_leasing(fresh_cluster, 1))
    start_read(client, file_id)
    moving.move()
    client.send_request(Command.WRITE, encode_write(file_id, 0, BIND))
    read, write = receive_final_responses(client, 2)
    assert (write.status, read.status, read.body[18]) == (Status.SUCCESS, Status.SUCCESS, BIND_ACK)


@pytest.mark.parametrize("command", [Command.CANCEL, Command.CLOSE, Command.TREE_DISCONNECT,
                                     Command.LOGOFF], ids=lambda command: command.name)
def test_waiting_read_ends(cluster, connect_smb, command):
    client, file_id = open_pipe(connect_smb(cluster))
    interim_response = start_read(client, file_id)
    if command == Command.CANCEL:
        client.cancel_request(interim_response.async_id)
        assert client.receive_response().status == Status.CANCELLED
        return
    client.send_request(command, encode_close(file_id) if command == Command.CLOSE else b"\4\0\0\0")
    assert [response.status for response in receive_final_responses(client, 2)] == [
        Status.PIPE_BROKEN, Status.SUCCESS]


def test_unread_message_is_shown_and_kept(fresh_cluster, connect_smb):
    client, file_id = open_pipe(connect_smb(fresh_cluster))
    assert client.control_file(file_id, PEEK) == (Status.SUCCESS, struct.pack("<4I", 3, 0, 0, 0))
    assert client.write_data(file_id, 0, BIND) == Status.SUCCESS
    flush = struct.pack("<H6x16s", 24, file_id)
    assert client.execute_request(Command.FLUSH, flush).status == Status.SUCCESS
    assert client.control_file(file_id, TRANSCEIVE, LIST_FILES)[0] == Status.PIPE_BUSY
    output = client.control_file(file_id, PEEK)[1]
    size = len(output) - 16
    assert struct.unpack_from("<4I", output) == (3, size, 1, size)
    assert struct.unpack("<10I", client.query_info(file_id, LOCAL_PIPE_CLASS))[5] == size
    assert client.query_info(file_id, PIPE_CLASS) == struct.pack("<2I", 1, 0)
    assert client.execute_request(Command.READ, encode_read(file_id, 4280)).body[16:] == output[16:]
    assert client.control_file(file_id, TRANSCEIVE, LIST_FILES)[1][2] == RESPONSE


@pytest.mark.parametrize("name, size, expected", [
    ("SRVSVC", 12, Status.SUCCESS), ("absent", 12, Status.OBJECT_NAME_NOT_FOUND),
    ("srvsvc", 14, Status.INVALID_PARAMETER)])
def test_wait_finds_a_pipe(cluster, connect_smb, name, size, expected):
    client, _ = open_pipe(connect_smb(cluster))
    request = struct.pack("<QI2x", 0, size) + encode_text(name)
    assert client.control_file(b"\xff" * 16, WAIT, request)[0] == expected
