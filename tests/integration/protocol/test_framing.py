"""Connection set-up, invalid input and the limits of a connection."""

import random
import socket
import ssl
import struct
import time

import pytest

from godwit import Status
from protocol.raw_client import TREE_ID, WAIT_FOREVER_MS, encode_frame, get_node_address

MIB = 1 << 20


def test_setup_and_open_take_one_round_trip(connect_raw, path):
    client = connect_raw()
    client.socket.sendall(
        client.encode_request(negotiate={"versions": [1, 99]})
        + client.encode_request(session_setup=client.get_credentials())
        + client.encode_request(tree_connect={"tree_id": 7, "share": "data"})
        + client.encode_request(open={"tree_id": 7, "path": path, "disposition": "CREATE"})
    )
    responses = [client.receive_response() for _ in range(4)]
    assert [(each.id, each.status) for each in responses] == [(1, 0), (2, 0), (3, 0), (4, 0)]
    assert responses[0].negotiate.version == 1


def test_requests_before_their_prerequisites_fail(connect_raw):
    client = connect_raw()
    client.call(Status.NOT_SUPPORTED, negotiate={"versions": [99]})
    client.call(Status.INVALID_PARAMETER, session_setup=client.get_credentials())
    client.negotiate_version()
    client.call(Status.USER_SESSION_DELETED, tree_connect={"tree_id": 1, "share": "data"})
    client.call(Status.USER_SESSION_DELETED, admin={"cluster_status": {}})
    client.call(session_setup=client.get_credentials())
    client.call(Status.INVALID_PARAMETER, session_setup=client.get_credentials())
    client.call(Status.BAD_NETWORK_NAME, tree_connect={"tree_id": 1, "share": "absent"})
    client.call(Status.NETWORK_NAME_DELETED, stat={"tree_id": 1})
    client.call(Status.FILE_CLOSED, flush={"handle_id": 1})
    client.call(logoff={})
    client.call(Status.USER_SESSION_DELETED, echo={})


def test_invalid_fields_get_an_error_and_keep_the_connection(connect_raw, path):
    client = connect_raw().log_on()
    handle_id = client.open_file(path).open.handle_id
    client.call(Status.NOT_SUPPORTED)
    for field in ({"disposition": 6}, {"disposition": -1}, {"kind": 3}, {"share_access": 8}):
        response = client.call(Status.INVALID_PARAMETER, open={"tree_id": TREE_ID} | field)
        assert response.error_message.startswith(next(iter(field)))
    client.call(Status.INVALID_PARAMETER, read={"handle_id": handle_id, "length": 2**32 - 1})
    client.call(Status.INVALID_PARAMETER, write={"handle_id": handle_id}, data=bytes(MIB + 1))
    client.call(Status.INVALID_PARAMETER, unlock={"handle_id": handle_id})

    frame = client.encode_request(stat={"tree_id": TREE_ID, "path": "name"})
    client.socket.sendall(frame.replace(b"name", b"na\xffe"))
    assert client.receive_response().status == Status.INVALID_PARAMETER
    assert client.call(query_info={"handle_id": handle_id}).query_info.info.size == 0


@pytest.mark.parametrize(
    "data",
    [encode_frame(b""), encode_frame(b"\xff" * 20), struct.pack(">I", 2 * MIB + 1)],
    ids=["empty", "malformed", "oversized"],
)
def test_invalid_frame_resets_only_its_connection(connect_raw, data):
    client, other_client = connect_raw().log_on(), connect_raw().log_on()
    client.socket.sendall(data)
    with pytest.raises(ConnectionError):
        client.receive_response()
    other_client.call(echo={})


def test_mutated_requests_are_each_answered(connect_raw, path):
    client = connect_raw().log_on()
    target = {"handle_id": client.open_file(path).open.handle_id}
    ranges = {"ranges": [{"offset": 2**63, "length": 2**40}] * 2}
    bodies = [
        {"lock": target | ranges},
        {"unlock": target | ranges},
        {"read": target | {"offset": 2**63, "length": 300}},
        {"list": {"tree_id": TREE_ID, "path": path.partition("/")[0], "cursor": b"cursor"}},
    ]
    generator = random.Random(1)
    for request_id in range(100, 3000):
        body = bytearray(client.encode_request(id=0, **generator.choice(bodies))[4:])
        body[generator.randrange(2, len(body))] = generator.randrange(256)
        client.socket.sendall(encode_frame(client.encode_request(id=request_id)[4:] + body))
        assert client.receive_response().id == request_id


def test_frame_limit_is_small_before_logon(connect_raw):
    client = connect_raw().negotiate_version()
    client.socket.sendall(struct.pack(">I", 4097))
    client.socket.settimeout(10)
    with pytest.raises(ConnectionError):
        client.receive_response()


def test_connection_without_session_times_out(cluster, connect_raw):
    authenticated_client = connect_raw().log_on()
    start_time = time.monotonic()
    negotiated_client = connect_raw().negotiate_version()
    with socket.create_connection(get_node_address(cluster, 0), timeout=30) as silent_socket:
        with pytest.raises(ConnectionError):
            silent_socket.recv(1)
    with pytest.raises(ConnectionError):
        negotiated_client.receive_response()
    assert time.monotonic() - start_time >= 20
    authenticated_client.call(echo={})


def test_waiting_locks_do_not_block_the_connection(connect_raw, path):
    client = connect_raw().log_on()
    holder_id, waiter_id = (client.open_file(path).open.handle_id for _ in range(2))
    client.call(lock={"handle_id": holder_id, "ranges": [{"length": 1, "is_exclusive": True}]})
    waiter_count = 1000
    for _ in range(waiter_count):
        lock = {"handle_id": waiter_id, "ranges": [{"length": 1}], "timeout_ms": WAIT_FOREVER_MS}
        client.call(Status.PENDING, lock=lock)
    client.send_request(unlock={"handle_id": holder_id, "ranges": [{"length": 1}]})
    assert {client.receive_response().status for _ in range(waiter_count + 1)} == {Status.SUCCESS}


def test_abandoned_connection_costs_no_handshake(fresh_cluster):
    client_hello = ssl.MemoryBIO()
    tls = ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), client_hello, False, "godwit")
    with pytest.raises(ssl.SSLWantReadError):
        tls.do_handshake()
    fresh_cluster.pause_node(0)
    time.sleep(0.5)  # The signal stops the threads asynchronously.
    with socket.create_connection(get_node_address(fresh_cluster, 0), timeout=30) as connection:
        connection.sendall(client_hello.read())
        connection.shutdown(socket.SHUT_WR)
        fresh_cluster.resume_node(0)
        with pytest.raises(ConnectionResetError):
            connection.recv(1)
