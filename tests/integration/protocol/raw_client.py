"""A client without retries or reconnection, which shares no code with the godwit package."""

import socket
import ssl
import struct
import tomllib

from godwit import Status
from godwit.proto.client_pb2 import Request, Response

TREE_ID = 1
WAIT_FOREVER_MS = 0xFFFFFFFF


def load_settings(cluster):
    return tomllib.loads(cluster.config_path.read_text())


def get_node_address(cluster, node_id):
    nodes = {node["id"]: node["address"] for node in load_settings(cluster)["nodes"]}
    host, _, port = nodes[node_id].rpartition(":")
    return host, int(port)


def encode_frame(payload):
    return struct.pack(">I", len(payload)) + payload


def reset_socket(connection):
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    connection.close()


class RawClient:
    def __init__(self, cluster, node_id=0):
        self.settings = load_settings(cluster)
        self.last_id = 0
        self.resume_token = None
        context = ssl.create_default_context(cafile=cluster.directory / self.settings["ca_file"])
        self.socket = context.wrap_socket(
            socket.create_connection(get_node_address(cluster, node_id), timeout=30),
            server_hostname="godwit",
        )
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)

    def encode_request(self, **fields):
        """Returns a frame. It has the next request ID, unless `fields` has `id`."""
        if "id" not in fields:
            self.last_id = fields["id"] = self.last_id + 1
        return encode_frame(Request(**fields).SerializeToString())

    def send_request(self, **fields):
        self.socket.sendall(self.encode_request(**fields))
        return fields.get("id", self.last_id)

    def receive_response(self):
        """Raises ConnectionError if the server has closed the connection."""
        (size,) = struct.unpack(">I", self._receive_bytes(4))
        return Response.FromString(self._receive_bytes(size))

    def call(self, expected=Status.SUCCESS, **fields):
        """Asserts that the next response answers this request with the status `expected`."""
        request_id = self.send_request(**fields)
        response = self.receive_response()
        assert (response.id, Status(response.status)) == (request_id, expected)
        return response

    def get_credentials(self):
        return {"user": self.settings["user"], "password": self.settings["password"]}

    def negotiate_version(self):
        self.call(negotiate={"versions": [1]})
        return self

    def log_on(self):
        self.negotiate_version()
        self.resume_token = self.call(session_setup=self.get_credentials()).session.resume_token
        self.call(tree_connect={"tree_id": TREE_ID, "share": "data"})
        return self

    def resume_session(self, previous, sequence_number=0, expected=Status.SUCCESS):
        self.negotiate_version().call(
            expected,
            acknowledged_sequence_number=sequence_number,
            session_resume={"resume_token": previous.resume_token},
        )
        self.last_id = previous.last_id
        return self

    def open_file(self, path, share_access=3):
        """Opens or creates `path` for reading and writing, and returns the response."""
        fields = {"tree_id": TREE_ID, "path": path, "access": 3, "disposition": "OPEN_IF"}
        return self.call(open=fields | {"share_access": share_access})

    def reset_connection(self):
        reset_socket(self.socket)

    def _receive_bytes(self, size):
        data = bytearray()
        while len(data) < size:
            if not (chunk := self.socket.recv(size - len(data))):
                raise ConnectionError("the server closed the connection")
            data += chunk
        return bytes(data)
