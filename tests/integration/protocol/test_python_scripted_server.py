"""The Python client against a scripted server, for answers that a cluster gives only rarely."""

import concurrent.futures
import socket
import ssl
import struct
import time

import pytest

import godwit
from godwit import Status
from godwit.proto.client_pb2 import Request, Response
from protocol.raw_client import encode_frame


class ScriptedServer:
    """Serves one connection at a time, with a real node's certificate."""

    def __init__(self, cluster, exit_stack):
        self._context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        node_directory = cluster.directory / "nodes" / "0"
        self._context.load_cert_chain(node_directory / "node.pem", node_directory / "node.key")
        self._exit_stack = exit_stack
        self._listener = exit_stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        self._listener.settimeout(30)
        self.address = f"127.0.0.1:{self._listener.getsockname()[1]}"

    def accept_socket(self):
        return self._listener.accept()[0]

    def accept_connection(self):
        connection = self._context.wrap_socket(self.accept_socket(), server_side=True)
        self._socket = self._exit_stack.enter_context(connection)
        self._input = self._exit_stack.enter_context(connection.makefile("rb"))
        self.probe_port = self.answer_request().negotiate.probe_port

    def accept_session(self, node_id):
        """Returns the session_setup or session_resume request."""
        self.accept_connection()
        return self.answer_request(session={"resume_token": b"token", "node_id": node_id})

    def answer_request(self, **fields):
        request = Request.FromString(self._input.read(*struct.unpack(">I", self._input.read(4))))
        self.send_response(id=request.id, **fields)
        return request

    def send_response(self, **fields):
        self._socket.sendall(encode_frame(Response(**fields).SerializeToString()))


@pytest.fixture
def executor():
    with concurrent.futures.ThreadPoolExecutor() as thread_pool:
        yield thread_pool


@pytest.fixture
def server(cluster, exit_stack):
    return ScriptedServer(cluster, exit_stack)


@pytest.fixture
def connect_to_server(cluster, executor, server, tmp_path):
    config_path = tmp_path / "client.toml"
    config_path.write_text(
        f"ca_file = '{cluster.directory}/tls/ca.pem'\npublic_addresses = ['{server.address}']\n"
    )

    def connect_client(**options):
        future = executor.submit(godwit.connect, config_path, user="a", password="b", **options)
        server.accept_session(node_id=0)
        return future.result()

    return connect_client


def test_probe_port_is_open_until_the_session_is_closed(executor, server, connect_to_server):
    session = connect_to_server()
    with socket.create_connection(("127.0.0.1", server.probe_port), timeout=30) as probe:
        future = executor.submit(session.close)
        assert server.answer_request().HasField("logoff")
        future.result()
        with pytest.raises(ConnectionResetError):
            probe.recv(1)


def test_retry_repeats_request_with_new_id(executor, server, connect_to_server):
    future = executor.submit(connect_to_server().commit, "settings", put={b"key": b"value"})
    refused = server.answer_request(status=Status.FILE_NOT_AVAILABLE)
    accepted = server.answer_request()
    future.result()
    assert accepted.id > refused.id
    assert accepted.admin == refused.admin


def test_retry_is_raised_if_disabled(executor, server, connect_to_server):
    future = executor.submit(connect_to_server(retry=False).echo)
    server.answer_request(status=Status.FILE_NOT_AVAILABLE)
    assert isinstance(future.exception(), godwit.Retry)


def test_idle_session_follows_move(cluster, exit_stack, server, connect_to_server):
    client = connect_to_server()
    new_server = ScriptedServer(cluster, exit_stack)
    server.send_response(session_moved={"address": new_server.address})
    assert new_server.accept_session(node_id=7).session_resume.resume_token == b"token"
    assert new_server.answer_request().HasField("echo")
    assert client.node_id == 7


def test_resume_follows_redirect(cluster, exit_stack, server, connect_to_server):
    client = connect_to_server()
    new_server = ScriptedServer(cluster, exit_stack)
    server.send_response(session_moved={"address": server.address})
    server.accept_connection()
    server.answer_request(
        status=Status.FILE_NOT_AVAILABLE, session_moved={"address": new_server.address}
    )
    assert new_server.accept_session(node_id=7).session_resume.resume_token == b"token"
    assert new_server.answer_request().HasField("echo")
    assert client.node_id == 7


def test_failure_of_repeated_commit_has_unknown_outcome(executor, server, connect_to_server):
    future = executor.submit(connect_to_server().commit, "settings", put={b"key": b"value"})
    server.answer_request(status=Status.USER_SESSION_DELETED)
    server.accept_session(node_id=1)
    assert server.answer_request(status=Status.DISK_FULL).HasField("admin")
    assert isinstance(future.exception(), godwit.SessionLost)


def test_commit_is_not_repeated_once_the_cluster_may_have_forgotten_it(
        executor, server, connect_to_server, monkeypatch):
    monkeypatch.setattr("godwit._call.MAX_REPEATED_CHANGE_AGE", 0)
    future = executor.submit(connect_to_server().commit, "settings", put={b"key": b"value"})
    server.answer_request(status=Status.USER_SESSION_DELETED)
    assert isinstance(future.exception(timeout=20), godwit.SessionLost)


def test_retry_timeout_starts_again_after_a_move(executor, server, connect_to_server):
    future = executor.submit(connect_to_server(timeout=3).commit, "settings", put={b"key": b""})
    server.answer_request(status=Status.FILE_NOT_AVAILABLE)
    server.answer_request(status=Status.PENDING)
    server.send_response(session_moved={"address": server.address})
    server.accept_session(node_id=1)
    waiting = server.answer_request(status=Status.PENDING)
    deadline = time.monotonic() + 3
    while time.monotonic() < deadline:
        assert server.answer_request().HasField("echo")
    server.send_response(id=waiting.id, status=Status.FILE_NOT_AVAILABLE)
    assert not concurrent.futures.wait([future], timeout=0.5).done
    while server.answer_request().HasField("echo"):
        pass
    future.result()


def test_slow_node_may_refuse_an_attempt_after_the_timeout(server, connect_to_server):
    client = connect_to_server(timeout=1)
    server.send_response(session_moved={"address": server.address})
    with server.accept_socket() as unanswered:
        while unanswered.recv(4096):
            pass
    server.accept_socket().close()
    server.accept_session(node_id=7)
    assert server.answer_request().HasField("echo")
    assert client.node_id == 7
