"""A client that sends more than the node can serve neither starves others nor fills memory."""

import os
import time
from pathlib import Path

import pytest

from protocol.raw_client import TREE_ID, RawClient

MIB = 1 << 20


def get_resident_bytes(pid):
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGESIZE")


def test_request_overtakes_the_backlog_of_another_connection(start_cluster, exit_stack):
    """The fencing token counts the operations on the file that preceded the lock."""
    cluster = start_cluster(1)
    pipelining_client, client = (RawClient(cluster).log_on() for _ in range(2))
    frames = []
    for sender, request_count in ((pipelining_client, 2000), (client, 1)):
        exit_stack.callback(sender.socket.close)
        opened = sender.call(open={"tree_id": TREE_ID, "path": "file", "disposition": "OPEN_IF",
                                   "access": 1, "share_access": 1, "fencing_tokens": True})
        lock = {"handle_id": opened.open.handle_id, "ranges": [{"length": 1}]}
        frames.append(b"".join(sender.encode_request(lock=lock) for _ in range(request_count)))

    cluster.pause_node(0)
    pipelining_client.socket.sendall(frames[0])
    client.socket.sendall(frames[1])
    cluster.resume_node(0)
    token = client.receive_response().lock.fencing_token
    assert 0 < token.sequence_number - opened.open.fencing_token.sequence_number < 98


def test_node_stops_reading_small_requests_of_a_client_that_does_not_read(connect_raw):
    client = connect_raw().log_on()
    frame = client.encode_request(stat={"tree_id": TREE_ID})
    client.socket.settimeout(1)
    with pytest.raises(TimeoutError):
        for _ in range(64):
            client.socket.sendall(frame * (MIB // len(frame)))
    connect_raw().log_on().call(echo={})


def test_client_that_does_not_read_uses_bounded_memory(cluster, connect_raw, path):
    client = connect_raw().log_on()
    handle_id = client.open_file(path).open.handle_id
    client.call(write={"handle_id": handle_id}, data=b"x" * MIB)
    pid = cluster.get_node_status(0)["pid"]
    initial_bytes = get_resident_bytes(pid)

    read = {"handle_id": handle_id, "length": MIB}
    request_ids = {client.send_request(read=read) for _ in range(600)}
    time.sleep(2)
    connect_raw().log_on().call(echo={})
    assert get_resident_bytes(pid) - initial_bytes < 200 * MIB
    assert {client.receive_response().id for _ in request_ids} == request_ids
