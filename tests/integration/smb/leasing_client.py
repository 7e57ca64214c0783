"""A RawClient that requests leases and durable handles, and receives break notifications."""

import os
import struct
from collections import deque, namedtuple

from smb.raw_client import (ACCESS_BITS, EMPTY_BODY, HEADER, SHARE_BITS, Command, RawClient,
                            SigningClient, Status, decode_contexts, encode_contexts, encode_text)

OPLOCK_BREAK = 0x12
BATCH_OPLOCK, LEASE = 0x9, 0xFF
CACHING_BITS = {"R": 0x1, "H": 0x2, "W": 0x4}

# For an oplock, `key` is the file ID, `previous` is None and `retained` is the level.
Break = namedtuple("Break", "key previous retained needs_acknowledgement")
Handle = namedtuple("Handle", "status file_id key caching oplock_level is_durable")


def encode_caching(caching):
    return sum(map(CACHING_BITS.get, caching))


def decode_caching(bits):
    return "".join(name for name, bit in CACHING_BITS.items() if bits & bit)


def encode_acknowledgement(notification):
    if notification.previous is None:
        return struct.pack("<HB5x16s", 24, notification.retained, notification.key)
    return struct.pack("<H6x16sI8x", 36, notification.key, encode_caching(notification.retained))


class LeasingClient(RawClient):
    def __init__(self, address):
        super().__init__(address)
        self._breaks = deque()

    def receive_frame(self):
        """Queues the notifications that precede the next response."""
        while self._queue_break(frame := super().receive_frame()):
            pass
        return frame

    def receive_break(self):
        if not self._breaks:
            assert self._queue_break(super().receive_frame())
        return self._breaks.popleft()

    def take_breaks(self):
        """Returns the notifications that the node has sent so far."""
        assert self.execute_request(Command.ECHO, EMPTY_BODY).status == Status.SUCCESS
        breaks, self._breaks = list(self._breaks), deque()
        return breaks

    def get_received_breaks(self):
        """Returns the notifications that have preceded the latest response."""
        return list(self._breaks)

    def encode_lease(self, key, caching, parent_key):
        return struct.pack("<16sI12x", key, encode_caching(caching))

    def send_open(self, path, caching="RHW", access="rw", share="rwd", disposition=3, key=None,
                  oplock_level=LEASE, flags=0, parent_key=None, options=0, attributes=0,
                  **contexts):
        if oplock_level == LEASE:
            contexts["RqLs"] = self.encode_lease(key or os.urandom(16), caching, parent_key)
        name = encode_text(path.replace("/", "\\"))
        padded_name = name + bytes(-len(name) % 8)
        encoded = encode_contexts(contexts)
        fields = sum(map(ACCESS_BITS.get, access)), attributes, sum(map(SHARE_BITS.get, share))
        body = struct.pack("<HxB20xIIIIIHHII", 57, oplock_level, *fields, disposition, options, 120,
                           len(name), 120 + len(padded_name), len(encoded))
        self.send_frame(
            self.encode_request(Command.CREATE, body + padded_name + encoded, flags=flags))

    def receive_final_response(self):
        while (response := self.receive_response()).status == Status.PENDING:
            pass
        return response

    def receive_open(self):
        response = self.receive_final_response()
        contexts = decode_contexts(response.body[88:])
        key, bits = struct.unpack_from("<16sI", contexts.get("RqLs", bytes(20)))
        return Handle(response.status, response.body[64:80], key, decode_caching(bits),
                      response.body[2], "DHnQ" in contexts)

    def open_leased(self, *arguments, **options):
        self.send_open(*arguments, **options)
        handle = self.receive_open()
        assert handle.status == Status.SUCCESS
        return handle

    def open_durable(self, *arguments, **options):
        handle = self.open_leased(*arguments, DHnQ=bytes(16), **options)
        assert handle.is_durable
        return handle

    def reconnect_handle(self, path, handle):
        self.send_open(path, key=handle.key, oplock_level=handle.oplock_level, DHnC=handle.file_id)
        return self.receive_open()

    def acknowledge_break(self, notification):
        body = encode_acknowledgement(notification)
        assert self.execute_request(OPLOCK_BREAK, body).status == Status.SUCCESS

    def _queue_break(self, frame):
        if HEADER.unpack_from(frame)[8] != 2**64 - 1:
            return False
        body = frame[HEADER.size:]
        if body[0] == 24:
            self._breaks.append(Break(body[8:24], None, body[2], True))
        else:
            flags, key, previous, retained = struct.unpack_from("<4xI16sII", body)
            self._breaks.append(
                Break(key, decode_caching(previous), decode_caching(retained), bool(flags & 1)))
        return True


class DirectoryClient(LeasingClient, SigningClient):
    """Requests leases of version 2, which a directory can have."""

    def encode_lease(self, key, caching, parent_key):
        return struct.pack("<16sII8x16s4x", key, encode_caching(caching), 0x4 if parent_key else 0,
                           parent_key or b"")

    def open_directory(self, path, caching="RHW", key=None):
        return self.open_leased(path, caching, access="r", disposition=1, key=key, options=0x1)

    def list_names(self, file_id):
        """Returns the names of the first page, without "." and ".."."""
        body = struct.pack("<HBB4x16sHHI", 33, 12, 0x1, file_id, 96, 2, 65536) + encode_text("*")
        entries, names = self.execute_request(Command.QUERY_DIRECTORY, body).body[8:], []
        while entries:
            next_offset, size = struct.unpack_from("<I4xI", entries)
            names.append(entries[12:12 + size].decode("utf-16-le"))
            entries = entries[next_offset or len(entries):]
        return names[2:]


class LinuxClient(LeasingClient):
    """The process ID in its negotiation identifies it as Linux's, which gets no durable handle."""

    def send_frame(self, payload):
        if HEADER.unpack_from(payload)[4] == 0:
            payload = payload[:32] + struct.pack("<I", 1234) + payload[36:]
        super().send_frame(payload)
