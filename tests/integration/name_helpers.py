"""Helpers of the tests of renames, deletions and paths."""

import struct

import godwit
from google.protobuf.empty_pb2 import Empty
from google.protobuf.unknown_fields import UnknownFieldSet

INTENT_LOGS = "cluster/intent-logs/*"


def write_file(session, path, data, share="data"):
    with session.open(share, path, "w", "", "overwrite_if") as handle:
        handle.write(0, data)


def read_file(session, path, share="data"):
    with session.open(share, path, "r", "rwd") as handle:
        return handle.read(0, 1024)


def get_status(function, *arguments, **options):
    """Returns the name of the status with which the call ends."""
    try:
        function(*arguments, **options)
    except godwit.Error as error:
        return error.status.name
    return "SUCCESS"


def get_fields(message, number):
    """Returns the values of one field of an encoded protobuf message."""
    return [field.data for field in UnknownFieldSet(Empty.FromString(message))
            if field.field_number == number]


def read_batches(data):
    """Yields the batches of a log file; see src/intent_log/log_file.h. Checksums are ignored."""
    offsets = [(2 + index % 2) * (65536 << index // 2) - 131072 for index in range(20)]
    headers = [(struct.unpack_from("<Q", data, offset + 8)[0], offset)
               for offset in offsets if offset < len(data)]
    epoch, offset = max((header for header in headers if header[0] < 1 << 32), default=(None, 0))
    while offset + 20 <= len(data) and struct.unpack_from("<Q", data, offset + 8)[0] == epoch:
        end_offset = offset + 20 + struct.unpack_from("<I", data, offset + 16)[0]
        yield data[offset + 20:end_offset]
        offset = end_offset


def decode_intent_id(message):
    """Returns ((kind, key), version)."""
    kind, key, *version = ((get_fields(message, number) or [0])[0] for number in range(1, 5))
    return (kind, key), version


def list_intents(cluster):
    """Returns the payloads of the stored deletions and renames that have not ended."""
    intents, tombstones = [], []
    for path in (cluster.directory / "storage").glob(INTENT_LOGS):
        try:
            data = path.read_bytes()
        except FileNotFoundError:
            continue
        content = {}
        for batch in read_batches(data):
            for removal in get_fields(batch, 2):
                content.pop(decode_intent_id(removal)[0], None)
            tombstones += map(decode_intent_id, get_fields(batch, 3))
            for intent in get_fields(batch, 4):
                key, version = decode_intent_id(get_fields(intent, 1)[0])
                content[key] = version, get_fields(intent, 2)[0]
        intents += content.items()
    return list({key: payload for key, (version, payload) in intents if key[0] <= 1 and not any(
        key == ended_key and version <= end for ended_key, end in tombstones)}.values())
