"""A minimal SMB 2.1 client, for what smbclient cannot send: locks and invalid messages."""

import enum
import hmac
import os
import socket
import struct
from collections import namedtuple

from Cryptodome.Cipher import AES
from Cryptodome.Hash import CMAC, MD4

HEADER = struct.Struct("<4sHHIHHIIQIIQ16s")
ASYNC, RELATED, SIGNED = 0x2, 0x4, 0x8
BYTES_PER_CREDIT = 1 << 16
SHARED, EXCLUSIVE, UNLOCK, FAIL_IMMEDIATELY = 0x1, 0x2, 0x4, 0x10
ACCESS_BITS = {"r": 0x1, "w": 0x2, "d": 0x10000, "m": 0x100, "p": 0x40000, "*": 0x2000000}
SHARE_BITS = {"r": 0x1, "w": 0x2, "d": 0x4}
EMPTY_BODY = struct.pack("<H2x", 4)

Command = enum.IntEnum(
    "Command",
    "NEGOTIATE SESSION_SETUP LOGOFF TREE_CONNECT TREE_DISCONNECT CREATE CLOSE FLUSH READ WRITE "
    "LOCK IOCTL CANCEL ECHO QUERY_DIRECTORY CHANGE_NOTIFY QUERY_INFO SET_INFO",
    start=0,
)


class Control(enum.IntEnum):
    CREATE_OR_GET_OBJECT_ID = 0x900C0
    SET_SPARSE = 0x900C4
    QUERY_ALLOCATED_RANGES = 0x940CF
    SET_ZERO_DATA = 0x980C8
    REQUEST_RESUME_KEY = 0x140078
    ENUMERATE_SNAPSHOTS = 0x144064
    COPY_CHUNKS_WRITE = 0x1480F2


Response = namedtuple(
    "Response", "status flags message_id tree_id session_id body async_id credit_count"
)


class Status(enum.IntEnum):
    SUCCESS = 0
    PENDING = 0x103
    NOTIFY_CLEANUP = 0x10B
    NOTIFY_ENUM_DIR = 0x10C
    NO_MORE_FILES = 0x80000006
    UNSUCCESSFUL = 0xC0000001
    INVALID_PARAMETER = 0xC000000D
    NO_SUCH_FILE = 0xC000000F
    END_OF_FILE = 0xC0000011
    MORE_PROCESSING_REQUIRED = 0xC0000016
    ACCESS_DENIED = 0xC0000022
    OBJECT_NAME_INVALID = 0xC0000033
    OBJECT_NAME_NOT_FOUND = 0xC0000034
    OBJECT_NAME_COLLISION = 0xC0000035
    OBJECT_PATH_NOT_FOUND = 0xC000003A
    OBJECT_PATH_SYNTAX_BAD = 0xC000003B
    SHARING_VIOLATION = 0xC0000043
    FILE_LOCK_CONFLICT = 0xC0000054
    LOCK_NOT_GRANTED = 0xC0000055
    DELETE_PENDING = 0xC0000056
    PRIVILEGE_NOT_HELD = 0xC0000061
    LOGON_FAILURE = 0xC000006D
    RANGE_NOT_LOCKED = 0xC000007E
    INSUFFICIENT_RESOURCES = 0xC000009A
    DISK_FULL = 0xC000007F
    PIPE_BUSY = 0xC00000AE
    PIPE_DISCONNECTED = 0xC00000B0
    PIPE_BROKEN = 0xC000014B
    NOT_SUPPORTED = 0xC00000BB
    NETWORK_NAME_DELETED = 0xC00000C9
    REQUEST_NOT_ACCEPTED = 0xC00000D0
    UNEXPECTED_IO_ERROR = 0xC00000E9
    CANCELLED = 0xC0000120
    FILE_CLOSED = 0xC0000128
    USER_SESSION_DELETED = 0xC0000203
    NETWORK_SESSION_EXPIRED = 0xC000035C
    FILE_NOT_AVAILABLE = 0xC0000467
    NOT_FOUND = 0xC0000225
    DUPLICATE_OBJECTID = 0xC000022A
    PATH_NOT_COVERED = 0xC0000257


def encode_text(text):
    return text.encode("utf-16-le", "surrogatepass")


def encode_create(path, access="rw", share="rwd", disposition=3, attributes=0):
    name = encode_text(path.replace("/", "\\"))
    masks = sum(map(ACCESS_BITS.get, access)), attributes, sum(map(SHARE_BITS.get, share))
    return struct.pack("<H22xIIII4xHH8x", 57, *masks, disposition, 120, len(name)) + name


def encode_contexts(contexts):
    encoded = b""
    for index, (name, data) in enumerate(contexts.items()):
        padded = data + bytes(-len(data) % 8)
        next_offset = 24 + len(padded) if index < len(contexts) - 1 else 0
        encoded += struct.pack("<IHH2xHI8s", next_offset, 16, 4, 24, len(data), name.encode())
        encoded += padded
    return encoded


def decode_contexts(entry):
    contexts = {}
    while entry:
        next_offset, name_offset, data_offset, size = struct.unpack_from("<IH4xHI", entry)
        contexts[entry[name_offset:name_offset + 4].decode()] = entry[data_offset:][:size]
        entry = entry[next_offset:] if next_offset else b""
    return contexts


def encode_lock(file_id, offset, length, flags):
    return struct.pack("<HH4x16sQQI4x", 48, 1, file_id, offset, length, flags)


def encode_close(file_id):
    return struct.pack("<H6x16s", 24, file_id)


def encode_read(file_id, length):
    return struct.pack("<H2xI8x16s17x", 49, length, file_id)


def encode_write(file_id, offset, data):
    return struct.pack("<HHIQ16s16x", 49, 112, len(data), offset, file_id) + data


def encode_ntlm_response(user, nt_response, domain=""):
    fields, payload = b"", b""
    for value in (b"", nt_response, encode_text(domain), encode_text(user), b"", b""):
        fields += struct.pack("<HHI", len(value), len(value), 64 + len(payload))
        payload += value
    return b"NTLMSSP\0\3\0\0\0" + fields + struct.pack("<I", 0x201) + payload


def answer_challenge(challenge, user, password, domain="", hashed_domain=""):
    """Returns the NTLMv2 token and the session key, which is None without `user`."""
    nt_hash = MD4.new(encode_text(password)).digest()
    key = hmac.digest(nt_hash, encode_text(user.upper() + hashed_domain), "md5")
    client_challenge = b"\1\1" + bytes(14) + os.urandom(8) + bytes(8)
    proof = hmac.digest(key, challenge + client_challenge, "md5")
    token = encode_ntlm_response(user, proof + client_challenge if user else b"", domain)
    return token, hmac.digest(key, proof, "md5") if user else None


class RawClient:
    """One connection. It signs, and verifies signatures, while `session_key` is set."""

    def __init__(self, address):
        host, port = address.rsplit(":", 1)
        self.socket = socket.create_connection((host.strip("[]"), int(port)), timeout=30)
        self._input = self.socket.makefile("rb")
        self.message_id = self.session_id = self.tree_id = self.channel_sequence = 0
        self.session_key = None

    def close(self):
        self._input.close()
        self.socket.close()

    def encode_request(self, command, body, next_command=0, message_id=None, credit_charge=1,
                       flags=0):
        if message_id is None:
            message_id = self.message_id
            self.message_id += credit_charge
        flags |= SIGNED if self.session_key else 0
        message = HEADER.pack(b"\xfeSMB", 64, credit_charge, self.channel_sequence, command, 256,
                              flags, next_command, message_id, 0, self.tree_id, self.session_id,
                              b"") + body
        return self._sign_message(message) if self.session_key else message

    def send_request(self, command, body, payload_size=1):
        """Returns the message ID."""
        message_id = self.message_id
        credit_charge = -(-payload_size // BYTES_PER_CREDIT)
        self.send_frame(self.encode_request(command, body, credit_charge=credit_charge))
        return message_id

    def send_compound(self, *requests):
        """Sends each (command, body) as a related request, and returns the message IDs."""
        frame = b""
        for index, (command, body) in enumerate(requests):
            body += bytes(-len(body) % 8)
            next_command = HEADER.size + len(body) if index < len(requests) - 1 else 0
            frame += self.encode_request(command, body, next_command, flags=RELATED * (index > 0))
        self.send_frame(frame)
        return list(range(self.message_id - len(requests), self.message_id))

    def send_frame(self, payload):
        self.socket.sendall(struct.pack(">I", len(payload)) + payload)

    def receive_frame(self):
        """Raises ConnectionResetError if the server has closed the connection."""
        if not (prefix := self._input.read(4)):
            raise ConnectionResetError
        return self._input.read(int.from_bytes(prefix, "big"))

    def receive_response(self):
        message = self.receive_frame()
        status, _, credit_count, flags, _, message_id, _, *ids, _ = HEADER.unpack_from(message)[3:]
        if self.session_key and status == Status.SUCCESS:
            assert message == self._sign_message(message)
        return Response(Status(status), flags, message_id, *ids, message[HEADER.size:],
                        message[32:40], credit_count)

    def execute_request(self, command, body):
        """Returns the final response, or for a LOCK the first."""
        self.send_request(command, body)
        response = self.receive_response()
        while response.status == Status.PENDING and command != Command.LOCK:
            response = self.receive_response()
        return response

    def negotiate_dialect(self, dialect=0x210):
        return self.execute_request(Command.NEGOTIATE, struct.pack("<HHH30xH", 36, 1, 1, dialect))

    def send_token(self, token, previous_session_id=0):
        body = struct.pack("<H10xHHQ", 25, 88, len(token), previous_session_id) + token
        return self.execute_request(Command.SESSION_SETUP, body)

    def request_challenge(self):
        response = self.send_token(b"NTLMSSP\0" + struct.pack("<II16x", 1, 0x201))
        assert response.status == Status.MORE_PROCESSING_REQUIRED
        self.session_id = response.session_id
        return response.body[32:40]

    def log_on(self, user="", password="", previous_session_id=0, domain="", hashed_domain=""):
        """Uses NTLMv2, or logs on anonymously without `user`."""
        assert self.negotiate_dialect().status == Status.SUCCESS
        token, session_key = answer_challenge(self.request_challenge(), user, password, domain,
                                              hashed_domain)
        status = self.send_token(token, previous_session_id).status
        self.session_key = session_key
        return status

    def connect_tree(self, share="data"):
        path = encode_text(rf"\\server\{share}")
        body = struct.pack("<H2xHH", 9, 72, len(path)) + path
        response = self.execute_request(Command.TREE_CONNECT, body)
        self.tree_id = response.tree_id
        return response.status

    def try_open(self, *arguments, **options):
        return self.execute_request(Command.CREATE, encode_create(*arguments, **options)).status

    def open_file(self, *arguments, **options):
        response = self.execute_request(Command.CREATE, encode_create(*arguments, **options))
        assert response.status == Status.SUCCESS
        return response.body[64:80]

    def close_file(self, file_id):
        return self.execute_request(Command.CLOSE, encode_close(file_id)).status

    def lock_range(self, file_id, offset=0, length=10, flags=EXCLUSIVE | FAIL_IMMEDIATELY):
        body = encode_lock(file_id, offset, length, flags)
        return self.execute_request(Command.LOCK, body).status

    def write_data(self, file_id, offset, data):
        return self.execute_request(Command.WRITE, encode_write(file_id, offset, data)).status

    def query_info(self, file_id, info_class, info_type=1, parts=0):
        body = struct.pack("<HBBI8xI4x16s", 41, info_type, info_class, 4096, parts, file_id)
        response = self.execute_request(Command.QUERY_INFO, body)
        assert response.status == Status.SUCCESS
        return response.body[8:]

    def set_info(self, file_id, info_class, value, info_type=1, parts=0):
        body = struct.pack("<HBBIH2xI", 33, info_type, info_class, len(value), 96, parts)
        return self.execute_request(Command.SET_INFO, body + file_id + value).status

    def control_file(self, file_id, control_code, data=b""):
        """Returns the status and the output."""
        body = struct.pack("<H2xI16sII12xII4x", 57, control_code, file_id, 120, len(data), 4096, 1)
        response = self.execute_request(Command.IOCTL, body + data)
        return response.status, response.body[48:]

    def create_file(self, path, access, share, disposition=1, **contexts):
        """Takes the masks as numbers. Returns the status, the file ID and the returned contexts."""
        name = encode_text(path.replace("/", "\\"))
        padded_name = name + bytes(-len(name) % 8)
        encoded = encode_contexts(contexts)
        body = struct.pack("<H22xI4xII4xHHII", 57, access, share, disposition, 120, len(name),
                           120 + len(padded_name), len(encoded))
        response = self.execute_request(Command.CREATE, body + padded_name + encoded)
        return response.status, response.body[64:80], decode_contexts(response.body[88:])

    def cancel_request(self, async_id):
        header = HEADER.pack(b"\xfeSMB", 64, 0, 0, Command.CANCEL, 0, ASYNC, 0, 0,
                             *struct.unpack("<II", async_id), self.session_id, b"")
        self.send_frame(header + EMPTY_BODY)

    def _sign_message(self, message):
        head, body = message[:48], message[64:]
        return head + hmac.digest(self.session_key, head + bytes(16) + body, "sha256")[:16] + body


class SigningClient(RawClient):
    """Negotiates SMB 3.0 with `capabilities`, and signs but never encrypts."""

    capabilities = 0

    def negotiate_dialect(self, dialect=0x300):
        body = struct.pack("<HHH2xI24xH", 36, 1, 1, self.capabilities, dialect)
        return self.execute_request(Command.NEGOTIATE, body)

    def _sign_message(self, message):
        key_input = b"\0\0\0\1SMB2AESCMAC\0\0SmbSign\0\0\0\0\x80"
        key = hmac.digest(self.session_key, key_input, "sha256")[:16]
        head, body = message[:48], message[64:]
        return head + CMAC.new(key, head + bytes(16) + body, AES).digest() + body
