"""Recording clients for the native protocol and SMB 3.0.2 with encryption. They share only the
protobuf schema with Godwit."""

import asyncio
import contextlib
import hmac
import os
import random
import socket
import ssl
import struct
import tomllib
from time import monotonic

from cryptography.hazmat.primitives.ciphers.aead import AESCCM

import promise_cluster
from godwit.proto.client_pb2 import Request, Response

READ, WRITE, DELETE = 1, 2, 4
STREAM_NAME = os.environ.get(
    "LOAD_STREAM_NAME"
)  # If set, all clients use SMB and open this stream of each file.
# If set, half of the durable handles are persistent.
HAS_PERSISTENT_HANDLES = bool(os.environ.get("LOAD_PERSISTENT_HANDLES"))
WAIT_FOREVER = float("inf")
STATUS_NAMES = {
    0: "SUCCESS",
    0x103: "PENDING",
    0xC000000D: "INVALID_PARAMETER",
    0xC0000011: "END_OF_FILE",
    0xC0000016: "MORE_PROCESSING_REQUIRED",
    0xC0000022: "ACCESS_DENIED",
    0xC0000034: "NAME_NOT_FOUND",
    0xC0000035: "NAME_COLLISION",
    0xC000003A: "PATH_NOT_FOUND",
    0xC0000043: "SHARING_VIOLATION",
    0xC0000054: "FILE_LOCK_CONFLICT",
    0xC0000055: "LOCK_NOT_GRANTED",
    0xC0000056: "DELETE_PENDING",
    0xC000007E: "RANGE_NOT_LOCKED",
    0xC000007F: "DISK_FULL",
    0xC00000E9: "UNEXPECTED_IO_ERROR",
    0xC0000120: "CANCELLED",
    0xC0000128: "FILE_CLOSED",
    0xC0000203: "SESSION_DELETED",
    0xC0000467: "RETRY",
    0xE0000001: "COMPARE_FAILED",
}


class SessionEnded(Exception):
    pass


class SessionRecord:
    """Times are CLOCK_MONOTONIC seconds."""

    last_alive = 0.0  # When the last request was sent whose answer proves that the session existed.
    lost = None  # When the client learned of the loss.
    loss_reason = None
    logoff = None
    move_count = resume_count = 0
    host_ids = frozenset()  # The nodes that can have had it at its loss; see session_hosts.py.
    break_time = 0.0  # Of its latest lease break, in the roles with one durable handle.
    has_crashed = False  # A failure of one of those explains the loss.

    def __init__(self, name, protocol, home_node_id, uses_public_address):
        self.name, self.protocol = name, protocol
        self.home_node_id = self.node_id = self.address_index = home_node_id
        self.uses_public_address = uses_public_address


class Operation:
    """One request. `target` names the file or key; `handle` is the open that it uses."""

    queued = answered = status = handle = close = cancel_sent = section = value = None
    timeout = 0
    node_ids = ()  # Those of its session when it was sent, and when it was answered.
    delete_on_close = is_directory = write_through = fencing_tokens = False
    disposition = "OPEN"
    replace = False
    lease_key = reconnects = token = None
    is_oplock = False  # A batch oplock instead of a lease; `lease_key` only identifies it.
    is_persistent = False  # Needs a continuously available share.
    changes = observes = expects = ()  # See office_checker.py.

    def __repr__(self):
        fields = {
            key: value
            for key, value in vars(self).items()
            if key not in ("handle", "session", "close", "unlocks", "section", "wire_id")
        }
        if self.handle:
            fields["handle"] = f"{self.handle.sent:.6f}"
        return f"<{self.session.name}@{self.session.node_id} {fields}>"


class Connection(asyncio.Protocol):
    """Length-prefixed frames, which go to `on_frame` or, without it, to `frames`."""

    def __init__(self):
        self.buffer = b""
        self.frames = asyncio.Queue()
        self.on_frame = self.on_loss = None
        self.is_closed = False

    def connection_made(self, transport):
        self.transport = transport

    def data_received(self, data):
        buffer, offset = self.buffer + data, 0
        while len(buffer) - offset >= 4:
            end = offset + 4 + int.from_bytes(buffer[offset:offset + 4], "big")
            if end > len(buffer):
                break
            (self.on_frame or self.frames.put_nowait)(buffer[offset + 4:end])
            offset = end
        self.buffer = buffer[offset:]

    def connection_lost(self, _):
        self.is_closed = True
        self.frames.put_nowait(None)
        if self.on_loss:
            self.on_loss()

    def send_frame(self, payload):
        if not self.is_closed and not self.transport.is_closing():
            self.transport.write(struct.pack(">I", len(payload)) + payload)

    async def receive_frame(self):
        if (frame := await self.frames.get()) is None:
            raise ConnectionResetError
        return frame

    def attach_handlers(self, on_frame, on_loss):
        self.on_frame, self.on_loss = on_frame, on_loss
        while self.on_frame and not self.frames.empty():
            frame = self.frames.get_nowait()
            on_loss() if frame is None else on_frame(frame)

    def reset_connection(self):
        """Sends a TCP RST, which does not release a native session."""
        self.on_frame = self.on_loss = None
        if not self.is_closed:
            self.is_closed = True
            with contextlib.suppress(OSError, AttributeError):
                self.transport.get_extra_info("socket").setsockopt(
                    socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0)
                )
            self.transport.abort()


class ClientContext:
    def __init__(self, config_path, unlock_requests=()):
        self.unlock_requests = unlock_requests
        self.settings = tomllib.loads(config_path.read_text())
        self.tls_context = ssl.create_default_context(
            cafile=config_path.parent / self.settings["ca_file"]
        )
        self.node_count = len(self.settings["nodes"])
        self.operations, self.sessions = [], []

    async def connect_session(
        self, name, protocol, node_id, uses_public_address=False, previous_session_id=0
    ):
        """Returns None if the node does not accept the session."""
        protocol = "smb" if STREAM_NAME else protocol
        record = SessionRecord(name, protocol, node_id, uses_public_address)
        session = (SmbSession if protocol == "smb" else NativeSession)(self, record)
        session.previous_session_id = previous_session_id
        get_host = (
            promise_cluster.get_public_host
            if uses_public_address
            else promise_cluster.get_node_host
        )
        start = monotonic()
        try:
            await asyncio.wait_for(session.log_on(get_host(node_id)), 3)
        except (OSError, asyncio.TimeoutError):
            if session.connection:
                session.connection.reset_connection()
            return None
        record.last_alive = start
        self.sessions.append(record)
        session.last_input = monotonic()
        session.monitor = asyncio.create_task(session.monitor_connection())
        session.connection.attach_handlers(session.handle_frame, session.handle_disconnect)
        return session


class Session:
    def __init__(self, context, record):
        self.context, self.record = context, record
        self.connection = self.monitor = None
        self.calls = {}  # Wire ID -> (operation, future).
        self.has_ended = False

    def submit_request(self, kind, target=None, handle=None, **fields):
        """Returns the operation and a future of it, whose `status` stays None if the session is
        lost."""
        if self.has_ended:
            raise SessionEnded
        operation = Operation()
        operation.__dict__.update(
            fields, kind=kind, session=self.record, target=handle.target if handle else target
        )
        if handle:
            operation.handle = handle
        if kind == "close":
            handle.close = operation
        elif kind == "lock":
            operation.unlocks = {}
        elif kind == "logoff":
            self.record.logoff = operation
        if kind != "echo":
            self.context.operations.append(operation)
        future = asyncio.get_running_loop().create_future()
        operation.sent, operation.node_ids = monotonic(), (self.record.node_id,)
        self.send_operation(operation)
        self.calls[operation.wire_id] = operation, future
        return operation, future

    async def execute_request(self, kind, target=None, handle=None, **fields):
        operation, future = self.submit_request(kind, target, handle, **fields)
        await future
        if operation.status is None:
            raise SessionEnded
        return operation

    def cancel_lock(self, operation):
        if operation.status is None and operation.cancel_sent is None and not self.has_ended:
            operation.cancel_sent = monotonic()
            self.send_cancel(operation)

    def complete_call(self, wire_id, status):
        """Returns the operation if `status` is its successful final answer."""
        self.last_input = now = monotonic()
        if wire_id not in self.calls:
            return None
        operation, future = self.calls[wire_id]
        name = STATUS_NAMES.get(status) or hex(status)
        if name == "PENDING":
            operation.queued = operation.queued or now
            return None
        if name == "SESSION_DELETED":
            return self.end_session("SESSION_DELETED")
        del self.calls[wire_id]
        operation.answered, operation.status = now, name
        operation.node_ids += (self.record.node_id,)
        if not future.done():
            future.set_result(operation)
        if status == 0 and operation.kind in ("open", "lock", "read", "write", "get"):
            self.record.last_alive = max(self.record.last_alive, operation.sent)
        return operation if status == 0 else None

    def end_session(self, loss_reason=None):
        if self.has_ended:
            return
        self.has_ended = True
        if loss_reason:
            self.record.lost, self.record.loss_reason = monotonic(), loss_reason
        self.connection.reset_connection()
        self.monitor.cancel()
        for operation, future in self.calls.values():
            if not future.done():
                future.set_result(operation)

    async def log_off(self):
        with contextlib.suppress(SessionEnded):
            await self.execute_request("logoff")
        self.end_session()


def encode_access(access):
    return 0x80 | access & READ | access & WRITE | (0x10000 if access & DELETE else 0)


class NativeSession(Session):
    def __init__(self, context, record):
        super().__init__(context, record)
        self.last_id, self.sequence_number = 3, 0
        self.requests = {}
        self.needs_resume = asyncio.Event()

    async def open_connection(self, host, request):
        _, connection = await asyncio.get_running_loop().create_connection(
            Connection,
            host,
            promise_cluster.NATIVE_PORT,
            ssl=self.context.tls_context,
            server_hostname="godwit",
        )
        try:
            connection.send_frame(Request(id=1, negotiate={"versions": [1]}).SerializeToString())
            connection.send_frame(request.SerializeToString())
            await connection.receive_frame()
            return connection, Response.FromString(await connection.receive_frame())
        except BaseException:
            connection.reset_connection()
            raise

    def adopt_connection(self, host, connection, response):
        self.host, self.connection = host, connection
        self.session_id = response.session.session_id
        self.resume_token = response.session.resume_token
        self.record.node_id = response.session.node_id
        self.sequence_number = max(self.sequence_number, response.sequence_number)

    async def log_on(self, host):
        credentials = {key: self.context.settings[key] for key in ("user", "password")}
        self.connection, response = await self.open_connection(
            host, Request(id=2, session_setup=credentials)
        )
        if response.status != 0:
            raise ConnectionRefusedError(f"session_setup status={response.status:#x}")
        self.adopt_connection(host, self.connection, response)
        request = Request(id=3, tree_connect={"tree_id": 1, "share": "data"})
        self.connection.send_frame(request.SerializeToString())
        response = Response.FromString(await self.connection.receive_frame())
        if (response.id, response.status) != (3, 0):
            raise ConnectionRefusedError(f"tree_connect status={response.status:#x}")
        self.sequence_number = max(self.sequence_number, response.sequence_number)

    def send_operation(self, operation):
        kind = operation.kind
        self.last_id = operation.wire_id = self.last_id + 1
        request = Request(id=self.last_id, acknowledged_sequence_number=self.sequence_number)
        if operation.handle:
            body = getattr(request, "set_info" if kind == "truncate" else kind)
            body.handle_id = operation.handle.wire_handle
        if kind == "lock":
            body.timeout_ms = (
                0xFFFFFFFF if operation.timeout == WAIT_FOREVER else round(operation.timeout * 1000)
            )
            for offset, length, is_exclusive in operation.ranges:
                body.ranges.add(offset=offset, length=length, is_exclusive=is_exclusive)
        elif kind == "unlock":
            for offset, length, _ in operation.ranges:
                body.ranges.add(offset=offset, length=length)
        elif kind == "read":
            body.offset, body.length = operation.offset, operation.length
        elif kind == "write":
            body.offset, request.data = operation.offset, operation.value.ljust(
                operation.length, b"."
            )
        elif kind == "truncate":
            body.size = operation.size
        elif kind in ("rename", "hard_link"):
            body.new_path, body.replace = operation.path, operation.replace
        elif kind in ("stat", "list", "remove"):
            request.MergeFrom(Request(**{kind: {"tree_id": 1, "path": operation.path}}))
        elif kind == "set_info":
            body.is_delete_pending = operation.is_delete_pending
        elif kind == "admin":
            request.MergeFrom(Request(admin=operation.request))
        elif kind == "open":
            request.MergeFrom(
                Request(
                    open={
                        "tree_id": 1,
                        "path": operation.path,
                        "access": encode_access(operation.access),
                        "share_access": operation.share,
                        "disposition": operation.disposition,
                        "delete_on_close": operation.delete_on_close,
                        "write_through": operation.write_through,
                        "fencing_tokens": operation.fencing_tokens,
                    }
                )
            )
        elif kind == "get":
            request.admin.database_get.database, request.admin.database_get.key = (
                "promises",
                operation.key,
            )
        elif kind == "commit":
            request.MergeFrom(
                Request(
                    admin={
                        "database_commit": {
                            "transaction_id": os.urandom(16),
                            "database": "promises",
                            "comparisons": [
                                {"key": key, "value": operation.expected_value}
                                for key in operation.keys
                            ],
                            "puts": [
                                {"key": key, "value": operation.value} for key in operation.keys
                            ],
                        }
                    }
                )
            )
        elif kind in ("echo", "logoff"):
            getattr(request, kind).SetInParent()
        self.send_request(request)

    def send_request(self, request):
        self.requests[request.id] = request
        self.connection.send_frame(request.SerializeToString())

    def send_cancel(self, operation):
        self.last_id += 1
        self.send_request(Request(id=self.last_id, cancel={"request_id": operation.wire_id}))

    def handle_frame(self, frame):
        response = Response.FromString(frame)
        self.sequence_number = max(self.sequence_number, response.sequence_number)
        if response.id == 0 and response.HasField("session_moved"):
            self.host = response.session_moved.address.rpartition(":")[0]
            return self.handle_disconnect()
        if response.status != 0x103:
            self.requests.pop(response.id, None)
        if not (operation := self.complete_call(response.id, response.status)):
            return
        if operation.kind == "open":
            operation.wire_handle, operation.was_created = (
                response.open.handle_id,
                response.open.action == 1,
            )
            operation.size = response.open.info.size
        elif operation.kind == "lock" and response.lock.HasField("fencing_token"):
            operation.token = (
                response.lock.fencing_token.generation,
                response.lock.fencing_token.sequence_number,
            )
        elif operation.kind == "stat":
            operation.size = response.stat.size
        elif operation.kind == "list":
            operation.sizes = {
                entry.name.lower(): entry.info.size for entry in response.list.entries
            }
        elif operation.kind == "admin":
            answer = response.admin
            operation.is_incomplete = bool(
                answer.inspect.silent_node_ids or answer.force_close.silent_node_ids
            )
            operation.handle_ids = [
                handle.id for each in answer.inspect.sessions for handle in each.handles
            ]
        elif operation.kind == "read":
            operation.value = decode_value(response.data)
        elif operation.kind == "get" and response.admin.database_get.HasField("value"):
            operation.value = response.admin.database_get.value
        elif operation.kind == "echo" and response.echo.lease_remaining_ms > 0:
            self.record.last_alive = max(self.record.last_alive, operation.sent)

    def handle_disconnect(self):
        self.connection.reset_connection()
        self.needs_resume.set()

    async def monitor_connection(self):
        while True:
            with contextlib.suppress(asyncio.TimeoutError):
                await asyncio.wait_for(self.needs_resume.wait(), 0.4)
            if self.has_ended:
                return
            silence = monotonic() - self.last_input
            if self.connection.is_closed or silence > 2:
                await self.resume_session()
            elif silence > 0.3:
                self.submit_request("echo")

    async def resume_session(self):
        """A silent connection stays open, and only other nodes are asked whether the session has
        ended."""
        start = monotonic()
        self.submit_request("echo")
        attempt_count = 0
        while not self.has_ended and (self.connection.is_closed or self.last_input < start):
            self.needs_resume.clear()
            if monotonic() - start > 60:
                return self.end_session("no answer to session_resume for 60 s")
            host = promise_cluster.get_node_host(random.randrange(self.context.node_count))
            if self.connection.is_closed and attempt_count % 2 == 0:
                host = self.host
            elif not self.connection.is_closed and host == promise_cluster.get_node_host(
                self.record.node_id
            ):
                continue
            attempt_count += 1
            request = Request(
                id=2,
                acknowledged_sequence_number=self.sequence_number,
                session_resume={"resume_token": self.resume_token},
            )
            try:
                connection, response = await asyncio.wait_for(
                    self.open_connection(host, request), 1.5
                )
            except (OSError, asyncio.TimeoutError):
                await asyncio.sleep(0.05)
                continue
            if response.status == 0:
                self.connection.reset_connection()
                self.record.resume_count += 1
                self.record.move_count += response.session.node_id != self.record.node_id
                self.adopt_connection(host, connection, response)
                self.last_input = monotonic()
                for request in self.requests.values():
                    connection.send_frame(request.SerializeToString())
                return connection.attach_handlers(self.handle_frame, self.handle_disconnect)
            connection.reset_connection()
            if STATUS_NAMES.get(response.status) == "SESSION_DELETED":
                return self.end_session(f"SESSION_DELETED from {host}")
            if response.HasField("session_moved"):
                self.host, attempt_count = response.session_moved.address.rpartition(":")[0], 0
            await asyncio.sleep(0.02 if attempt_count < 2 else 0.25)


def decode_value(data):
    """A written value is a token followed by periods. The token includes the total length."""
    token = data.rstrip(b".")
    return (
        token
        if len(data) == 1 or token.endswith(b"/%d" % len(data))
        else b"%s?%d" % (token[:64], len(data))
    )


def compute_md4(data):
    """RFC 1320; OpenSSL 3 disables MD4, which NTLM requires."""
    data += b"\x80" + bytes((55 - len(data)) % 64) + struct.pack("<Q", 8 * len(data))
    state = [0x67452301, 0xEFCDAB89, 0x98BADCFE, 0x10325476]
    rounds = [
        (lambda x, y, z: x & y | ~x & z, 0, range(16), (3, 7, 11, 19)),
        (
            lambda x, y, z: x & y | x & z | y & z,
            0x5A827999,
            [i % 4 * 4 + i // 4 for i in range(16)],
            (3, 5, 9, 13),
        ),
        (
            lambda x, y, z: x ^ y ^ z,
            0x6ED9EBA1,
            [int(f"{i:04b}"[::-1], 2) for i in range(16)],
            (3, 9, 11, 15),
        ),
    ]
    for words in struct.iter_unpack("<16I", data):
        a, b, c, d = state
        for mix, constant, indexes, shifts in rounds:
            for step, index in enumerate(indexes):
                total, shift = (a + mix(b, c, d) + words[index] + constant) & 0xFFFFFFFF, shifts[
                    step % 4
                ]
                a, b, c, d = d, (total << shift | total >> 32 - shift) & 0xFFFFFFFF, b, c
        state = [(old + new) & 0xFFFFFFFF for old, new in zip(state, (a, b, c, d))]
    return struct.pack("<4I", *state)


def derive_key(session_key, label, context):
    key_input = b"\0\0\0\1" + label + b"\0\0" + context + b"\0\0\0\0\x80"
    return hmac.digest(session_key, key_input, "sha256")[:16]


SMB_HEADER = struct.Struct("<4sHHIHHIIQQQ16s")
CACHING_BY_OPLOCK_LEVEL = {0: 0, 1: 1, 8: 5, 9: 7}
SMB_DISPOSITIONS = ["SUPERSEDE", "OPEN", "CREATE", "OPEN_IF", "OVERWRITE", "OVERWRITE_IF"]


class SmbSession(Session):
    """SMB has no lock timeout, so `timeout` must be 0 or WAIT_FOREVER."""

    message_id = session_id = tree_id = previous_session_id = setup_flags = 0
    capabilities = 0x46  # Leases, large requests and encryption.
    encryptor = decryptor = on_break = None

    def send_message(self, command, body, message_id=None, async_id=None):
        if message_id is None:
            message_id, self.message_id = self.message_id, self.message_id + 1
        flags = 2 if async_id else 0
        message = (
            SMB_HEADER.pack(
                b"\xfeSMB",
                64,
                1,
                0,
                command,
                64,
                flags,
                0,
                message_id,
                async_id or self.tree_id << 32,
                self.session_id,
                b"",
            )
            + body
        )
        self.send_frame(message)
        return message_id

    def send_frame(self, frame):
        self.connection.send_frame(self.encrypt_frame(frame) if self.encryptor else frame)

    def encrypt_frame(self, frame):
        header = struct.pack("<11s5xI2xHQ", os.urandom(11), len(frame), 1, self.session_id)
        ciphertext = self.encryptor.encrypt(header[:11], frame, header)
        return b"\xfdSMB" + ciphertext[-16:] + header + ciphertext[:-16]

    def decrypt_frame(self, frame):
        return (
            self.decryptor.decrypt(frame[20:31], frame[52:] + frame[4:20], frame[20:52])
            if frame[0] == 0xFD
            else frame
        )

    async def exchange_messages(self, command, body, expected_status=0):
        self.send_message(command, body)
        while (
            SMB_HEADER.unpack_from(
                frame := self.decrypt_frame(await self.connection.receive_frame())
            )[3]
            == 0x103
        ):
            pass
        header = SMB_HEADER.unpack_from(frame)
        if header[3] != expected_status:
            raise ConnectionRefusedError(f"command={command} status={header[3]:#x}")
        self.tree_id, self.session_id = header[9] >> 32 if command == 3 else 0, header[10]
        return frame[64:]

    async def negotiate_dialect(self, host):
        _, self.connection = await asyncio.get_running_loop().create_connection(
            Connection, host, promise_cluster.SMB_PORT
        )
        await self.exchange_messages(
            0,
            struct.pack(
                "<HHH2xI16s8xH",
                36,
                1,
                1,
                self.capabilities,
                self.record.name.partition("#")[0].encode()[-16:],
                0x302,
            ),
        )

    async def authenticate_user(self):
        """Returns the session key."""
        def encode_setup(token):
            return struct.pack(
                "<HB9xHHQ", 25, self.setup_flags, 88, len(token), self.previous_session_id) + token

        body = await self.exchange_messages(
            1, encode_setup(b"NTLMSSP\0" + struct.pack("<II16x", 1, 0x201)), 0xC0000016
        )
        user = self.context.settings["user"]
        key = hmac.digest(
            compute_md4(self.context.settings["password"].encode("utf-16-le")),
            user.upper().encode("utf-16-le"),
            "md5",
        )
        client_challenge = b"\1\1" + bytes(14) + os.urandom(8) + bytes(8)
        proof = hmac.digest(key, body[32:40] + client_challenge, "md5")
        fields = payload = b""
        for value in (b"", proof + client_challenge, b"", user.encode("utf-16-le"), b"", b""):
            fields += struct.pack("<HHI", len(value), len(value), 64 + len(payload))
            payload += value
        await self.exchange_messages(
            1, encode_setup(b"NTLMSSP\0\3\0\0\0" + fields + struct.pack("<I", 0x201) + payload)
        )
        return hmac.digest(key, proof, "md5")

    async def log_on(self, host):
        await self.negotiate_dialect(host)
        self.session_key = await self.authenticate_user()
        self.encryptor, self.decryptor = (
            AESCCM(derive_key(self.session_key, b"SMB2AESCCM", context))
            for context in (b"ServerIn ", b"ServerOut")
        )
        path = r"\\server\data".encode("utf-16-le")
        await self.exchange_messages(3, struct.pack("<H2xHH", 9, 72, len(path)) + path)

    def send_operation(self, operation):
        kind = operation.kind
        file_id = operation.handle and operation.handle.wire_handle
        name = getattr(operation, "path", "").replace("/", "\\").encode("utf-16-le")
        if kind == "open":
            if STREAM_NAME and operation.target != "office/base":
                name += f":{STREAM_NAME}".encode("utf-16-le")
            options = 0x1000 * operation.delete_on_close | 2 * operation.write_through
            command, body = (
                5,
                struct.pack(
                    "<H2xI16xIIIIIHH8x",
                    57,
                    2,
                    encode_access(operation.access),
                    0,
                    operation.share,
                    SMB_DISPOSITIONS.index(operation.disposition),
                    options,
                    120,
                    len(name),
                )
                + name,
            )
            if operation.lease_key:  # Version 2 of the lease and of the durable handle.
                durable = (
                    (b"DH2C", operation.reconnects.wire_handle + operation.lease_key + bytes(4))
                    if (operation.reconnects)
                    else (
                        b"DH2Q",
                        struct.pack("<4xI8x", 2 * operation.is_persistent) + operation.lease_key,
                    )
                )
                lease = struct.pack(
                    "<IHH2xHI8s16sI36x", 80, 16, 4, 24, 52, b"RqLs", operation.lease_key, 7
                )
                contexts = b"" if operation.is_oplock else lease
                contexts += (
                    struct.pack("<IHH2xHI8s", 0, 16, 4, 24, len(durable[1]), durable[0])
                    + durable[1]
                )
                body += bytes(-len(body) % 8)
                body = (
                    body[:3]
                    + (b"\x09" if operation.is_oplock else b"\xff")
                    + body[4:48]
                    + struct.pack("<II", 64 + len(body), len(contexts))
                    + body[56:]
                    + contexts
                )
        elif kind == "acknowledge" and operation.is_oplock:
            command, body = 18, struct.pack("<HB5x16s", 24, operation.caching, operation.lease_key)
        elif kind == "acknowledge":
            command, body = 18, struct.pack(
                "<H6x16sI8x", 36, operation.lease_key, operation.caching
            )
        elif kind in ("close", "flush"):
            command, body = 6 if kind == "close" else 7, struct.pack("<H6x16s", 24, file_id)
        elif kind == "read":
            command, body = 8, struct.pack(
                "<H2xIQ16s17x", 49, operation.length, operation.offset, file_id
            )
        elif kind == "write":
            command, body = 9, struct.pack(
                "<HHIQ16s16x", 49, 112, operation.length, operation.offset, file_id
            )
            body += operation.value.ljust(operation.length, b".")
        elif kind in ("lock", "unlock"):
            command, body = 10, struct.pack("<HH4x16s", 48, len(operation.ranges), file_id)
            for offset, length, is_exclusive in operation.ranges:
                flags = (
                    4 if kind == "unlock" else 1 + is_exclusive | (0 if operation.timeout else 0x10)
                )
                body += struct.pack("<QQI4x", offset, length, flags)
        elif kind in ("echo", "logoff"):
            command, body = 13 if kind == "echo" else 2, struct.pack("<H2x", 4)
        else:
            value = (
                struct.pack("<Q", operation.size)
                if kind == "truncate"
                else struct.pack("<?15xI", operation.replace, len(name)) + name
            )
            info_class = {"truncate": 20, "rename": 10, "hard_link": 11}[kind]
            command, body = (
                17,
                struct.pack("<HBBIH6x16s", 33, 1, info_class, len(value), 96, file_id) + value,
            )
        operation.wire_id = self.send_message(command, body)

    def send_cancel(self, operation):
        self.send_message(
            12, struct.pack("<H2x", 4), operation.wire_id, getattr(operation, "async_id", None)
        )

    def handle_frame(self, frame):
        header = SMB_HEADER.unpack_from(frame := self.decrypt_frame(frame))
        status, message_id = header[3], header[8]
        if message_id == 2**64 - 1 and frame[64] == 24:  # The size of an oplock's break.
            return self.on_oplock_break(frame[72:88], CACHING_BY_OPLOCK_LEVEL[frame[66]])
        if message_id == 2**64 - 1:
            return self.on_break(*struct.unpack_from("<I16s4xI", frame, 68))
        if status == 0x103 and message_id in self.calls:
            self.calls[message_id][0].async_id = header[9]
        if not (operation := self.complete_call(message_id, status)):
            return
        if operation.kind == "open":
            operation.wire_handle, operation.was_created = frame[128:144], frame[68] == 2
            operation.size = int.from_bytes(frame[112:120], "little")
            if operation.is_oplock:
                operation.caching = CACHING_BY_OPLOCK_LEVEL[frame[66]]
            elif operation.lease_key:
                operation.caching = (
                    frame[frame.index(operation.lease_key, 152) + 16]
                    if b"RqLs" in frame[152:]
                    else 0
                )
        elif operation.kind == "read":
            operation.value = decode_value(
                frame[frame[66]:][: int.from_bytes(frame[68:72], "little")]
            )

    def handle_disconnect(self):
        self.end_session("the connection ended")

    async def monitor_connection(self):
        while not self.has_ended:
            if (silence := monotonic() - self.last_input) > 25:
                return self.end_session("no answer for 25 s")
            if silence > 0.5:
                self.submit_request("echo")
            await asyncio.sleep(0.5)
