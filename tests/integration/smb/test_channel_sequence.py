"""A change with an outdated ChannelSequence replaces no newer data (MS-SMB2 3.3.5.2.10)."""

import struct

import pytest

from smb.raw_client import Command, Control, RawClient, SigningClient, Status, encode_write
from smb.test_ended_sessions import REPLAY_FLAG, read_file

END_OF_FILE_CLASS = 20
CHANGES = {
    "write": lambda client, file_id: client.write_data(file_id, 0, b"old"),
    "set_info": lambda client, file_id: client.set_info(file_id, END_OF_FILE_CLASS, bytes(8)),
    "ioctl": lambda client, file_id: client.control_file(
        file_id, Control.SET_ZERO_DATA, struct.pack("<QQ", 0, 3))[0],
}


@pytest.mark.parametrize("change", CHANGES)
@pytest.mark.parametrize("old, new", [(0, 1), (0xFFFF, 0), (0x9000, 0x0FFF)])
def test_outdated_change_fails(cluster, connect_smb, path, change, old, new):
    client = connect_smb(cluster, 0, SigningClient)
    client.channel_sequence = old
    file_id = client.open_file(path)
    client.channel_sequence = new
    assert client.write_data(file_id, 0, b"new") == Status.SUCCESS
    client.channel_sequence = old
    assert CHANGES[change](client, file_id) == Status.FILE_NOT_AVAILABLE
    assert read_file(client, path) == b"new"


def test_query_advances_the_sequence_and_is_never_outdated(cluster, connect_smb, path):
    client = connect_smb(cluster, 0, SigningClient)
    file_id = client.open_file(path)
    for client.channel_sequence in (1, 0):
        client.query_info(file_id, 5)
    assert client.write_data(file_id, 0, b"old") == Status.FILE_NOT_AVAILABLE


def test_smb_2_has_no_channel_sequence(cluster, connect_smb, path):
    client = connect_smb(cluster, 0, RawClient)
    file_id = client.open_file(path)
    for client.channel_sequence in (1, 0):
        assert client.write_data(file_id, 0, b"data") == Status.SUCCESS


def test_replay_fails_while_its_original_is_in_progress(start_slow_cluster, connect_smb):
    cluster, storage = start_slow_cluster(1)
    client = connect_smb(cluster, 0, SigningClient)
    body = encode_write(client.open_file("file"), 0, b"data")

    def replay_write():
        client.send_frame(client.encode_request(Command.WRITE, body, flags=REPLAY_FLAG))
        while (status := client.receive_response().status) == Status.PENDING:
            pass
        return status

    with storage.add_rule("write", path="data/file", block=True, max_count=1):
        client.send_request(Command.WRITE, body)
        assert client.receive_response().status == Status.PENDING
        client.channel_sequence = 1
        assert replay_write() == Status.FILE_NOT_AVAILABLE
    assert client.receive_response().status == Status.SUCCESS
    assert replay_write() == Status.SUCCESS
