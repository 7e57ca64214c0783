"""Decodes a connection's responses."""

import collections
import re
import ssl
import struct

import godwit.proto.client_pb2 as messages

FRAME_LENGTH = struct.Struct(">I")
TLS_RECORD_SIZE = 16 << 10
MAX_IO_SIZE = 1 << 20

# The field `id`, then the tag and the length of a field `data` that has MAX_IO_SIZE bytes.
_FULL_READ_HEAD = re.compile(rb"(\x10[\x80-\xff]*[\x00-\x7f])\x0a\x80\x80\x40")


class ResponseDecoder:
    """Each element of `responses` is a response and None, except for a read of MAX_IO_SIZE bytes.
    Its data is beside the response instead of in it, because protobuf would copy it twice."""

    def __init__(self) -> None:
        self.responses: collections.deque[tuple[messages.Response, memoryview | None]]
        self.responses = collections.deque()
        self._input = bytearray()
        # A payload above MAX_IO_SIZE is decrypted into a buffer of its own.
        self._large_payload: memoryview | None = None
        self._received_size = 0

    def has_partial_frame(self) -> bool:
        return bool(self._input or self._large_payload)

    def read_record(self, tls: ssl.SSLObject) -> bool:
        """Consumes at most one TLS record. Returns False at the end of the stream."""
        if (payload := self._large_payload) is None:
            plaintext = tls.read(TLS_RECORD_SIZE)
            self._input += plaintext
            self._decode_input()
            return bool(plaintext)
        buffer = payload[self._received_size:]
        size: int = tls.read(len(buffer), buffer)  # type: ignore[arg-type, assignment]
        self._received_size += size
        if size == len(buffer):
            self._large_payload = None
            self.responses.append(_decode_large_payload(payload))
        return size > 0

    def _decode_input(self) -> None:
        while len(self._input) >= FRAME_LENGTH.size:
            (size,) = FRAME_LENGTH.unpack_from(self._input)
            end = FRAME_LENGTH.size + size
            if len(self._input) >= end:
                response = messages.Response.FromString(self._input[FRAME_LENGTH.size:end])
                self.responses.append((response, None))
            elif size > MAX_IO_SIZE:
                self._received_size = len(self._input) - FRAME_LENGTH.size
                self._large_payload = memoryview(bytearray(size))
                self._large_payload[:self._received_size] = self._input[FRAME_LENGTH.size:]
            else:
                return
            del self._input[:end]


def _decode_large_payload(payload: memoryview) -> tuple[messages.Response, memoryview | None]:
    if head := _FULL_READ_HEAD.fullmatch(payload[:-MAX_IO_SIZE]):
        return messages.Response.FromString(head[1]), payload[-MAX_IO_SIZE:]
    return messages.Response.FromString(payload), None
