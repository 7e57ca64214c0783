"""A client that sends more than it reads cannot fill a node's memory."""

import pytest

from smb.raw_client import EMPTY_BODY, Command, Status, encode_read


def test_node_stops_reading_a_client_that_does_not_read(cluster, connect_smb, path):
    client = connect_smb(cluster)
    file_id = client.open_file(path)
    client.write_data(file_id, 0, bytes(1 << 16))
    padded_read = encode_read(file_id, 1 << 16) + bytes(1 << 15)
    client.socket.settimeout(1)
    with pytest.raises(TimeoutError):
        for _ in range(2000):
            client.send_frame(client.encode_request(Command.READ, padded_read))
    assert connect_smb(cluster).execute_request(Command.ECHO, EMPTY_BODY).status == Status.SUCCESS
