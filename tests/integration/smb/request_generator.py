"""Random SMB requests on a few names, their encoding, and the comparable part of responses."""

import dataclasses
import hashlib
import struct

from smb.leasing_client import LEASE, encode_caching
from smb.raw_client import (EXCLUSIVE, FAIL_IMMEDIATELY, SHARED, UNLOCK, Command, Control, Status,
                            decode_contexts, encode_contexts, encode_lock, encode_text,
                            encode_write)

READ_ACCESS, WRITE_ACCESS, DELETE_ACCESS, ATTRIBUTE_ACCESS = 0x120089, 0x120116, 0x10000, 0x80
ALL_ACCESS = READ_ACCESS | WRITE_ACCESS | DELETE_ACCESS
OTHER_ACCESSES = [READ_ACCESS, READ_ACCESS | WRITE_ACCESS, ATTRIBUTE_ACCESS,
                  ATTRIBUTE_ACCESS | DELETE_ACCESS]
SUPERSEDE, OPEN, CREATE, OPEN_IF, OVERWRITE_IF = 0, 1, 2, 3, 5
DIRECTORY_OPTION, DELETE_ON_CLOSE = 0x1, 0x1000
PERSISTENT = 0x2
SET_TIME = 130_000_000_000_000_000
FILES, DIRECTORIES, STREAMS = ["a", "a", "b", "d/x", "d/x"], ["d", "e"], ["a:s", "a:t", "d:s"]
# A kind is the more likely the more often it is listed.
HANDLE_KINDS = ("close close read write write flush lock lock lock resize delete delete basic "
                "query query query streams security set_ea get_ea list list zero rename rename "
                "rename link").split()
QUERY_CLASSES = {"query": 18, "streams": 22, "get_ea": 15}
SET_CLASSES = {"basic": 4, "rename": 10, "link": 11, "delete": 13, "set_ea": 15, "resize": 20}


@dataclasses.dataclass(frozen=True)
class Open:
    path: str
    access: int = ALL_ACCESS
    share: int = 7
    disposition: int = OPEN_IF
    options: int = 0
    attributes: int = 0
    oplock_level: int = 0
    caching: str = ""
    lease_name: str = ""
    durable_flags: int | None = None


@dataclasses.dataclass(frozen=True)
class Request:
    """`open` precedes `kind` in a compound, which a close ends, unless `kind` is "open"."""

    client_index: int
    kind: str
    value: object = None
    open: Open | None = None
    step: int | None = None  # Of the request that has opened the handle, or that is cancelled.


def generate_open(random, client_index, is_persistent):
    """A reconnection ends the handle of a stream, and can reduce a lease."""
    path = random.choice(FILES * 2 + DIRECTORIES + STREAMS * (not is_persistent))
    is_deleting = not is_persistent and random.random() < 0.1
    request = Open(
        path, random.choice([ALL_ACCESS] * 5 + OTHER_ACCESSES),
        random.choice([7] * 8 + [3, 1, 0]),
        random.choice([OPEN_IF] * 6 + [OPEN, CREATE, OVERWRITE_IF, SUPERSEDE]),
        DIRECTORY_OPTION * (path in DIRECTORIES) | DELETE_ON_CLOSE * is_deleting,
        random.choice([0] * 12 + [1, 2]),
        durable_flags=PERSISTENT if is_persistent else random.choice([None, 0]))
    if is_persistent or path not in FILES or (draw := random.random()) > 0.5:
        return request
    if draw > 0.45:
        return dataclasses.replace(request, oplock_level=random.choice([1, 8, 9]))
    return dataclasses.replace(
        request, oplock_level=LEASE, caching=random.choice(["RH", "RH", "RHW", "R"]),
        lease_name=f"{client_index} {path} {random.choice([0, 0, 1])}")


def generate_value(random, kind, step):
    choose = random.choice
    return {
        "read": choose([0, 10]),
        "write": (choose([0, 10, 30]), b"%04d" % step),
        "lock": (choose([0, 10]), 10,
                 choose([EXCLUSIVE, EXCLUSIVE | FAIL_IMMEDIATELY, SHARED, UNLOCK, UNLOCK])),
        "resize": choose([0, 15, 50]),
        "delete": choose([True, True, False]),
        "set_ea": choose([b"x", b"y"]),
        "basic": choose([(SET_TIME, 0), (-1, 0), (-2, 0), (0, 0x21), (0, 0x80), (0, 0x22)]),
        "rename": (choose(["a", "b", "d/x", "d/y", "e", "A", "e/x", ":t"]), random.random() < 0.7),
        "link": (choose(["a", "b", "d/x", "d/y"]), random.random() < 0.3),
        "list": choose([0, 0, 0, 1]),  # 1 restarts the listing.
    }.get(kind)


def get_guid(root, name):
    return hashlib.sha256(f"{root} {name}".encode()).digest()[:16]


def encode_open(root, request, create_guid, **contexts):
    if request.caching:
        contexts["RqLs"] = struct.pack("<16sI32x", get_guid(root, request.lease_name),
                                       encode_caching(request.caching))
    if request.durable_flags is not None:
        contexts["DH2Q"] = struct.pack("<II8x16s", 0, request.durable_flags, create_guid)
    name = encode_text(f"{root}/{request.path}".replace("/", "\\"))
    padded_name, encoded = name + bytes(-len(name) % 8), encode_contexts(contexts)
    return struct.pack(
        "<HxB20xIIIIIHHII", 57, request.oplock_level, request.access, request.attributes,
        request.share, request.disposition, request.options, 120, len(name),
        (120 + len(padded_name)) * bool(encoded), len(encoded)) + padded_name + encoded


def _encode_information(root, kind, value):
    if kind in ("rename", "link"):
        path = value[0] if value[0].startswith(":") else f"{root}/{value[0]}"
        name = encode_text(path.replace("/", "\\"))
        return struct.pack("<?15xI", value[1], len(name)) + name
    if kind == "basic":
        return struct.pack("<16xq8xI4x", *value)
    if kind == "set_ea":
        return struct.pack("<5xBH", 1, 1) + value + b"\0" + value
    return struct.pack("<Q" if kind == "resize" else "?", value)


def encode_handle_request(root, kind, value, file_id):
    """Returns the command and the body."""
    if kind in SET_CLASSES:
        information = _encode_information(root, kind, value)
        return Command.SET_INFO, struct.pack(
            "<HBBIH6x16s", 33, 1, SET_CLASSES[kind], len(information), 96, file_id) + information
    if kind in QUERY_CLASSES or kind == "security":
        selector = (3, 0, 4096, 7) if kind == "security" else (1, QUERY_CLASSES[kind], 4096, 0)
        return Command.QUERY_INFO, struct.pack("<HBBI8xI4x16s", 41, *selector, file_id)
    return {
        "close": lambda: (Command.CLOSE, struct.pack("<HH4x16s", 24, 1, file_id)),
        "flush": lambda: (Command.FLUSH, struct.pack("<H6x16s", 24, file_id)),
        "read": lambda: (Command.READ, struct.pack("<H2xIQ16s17x", 49, 20, value, file_id)),
        "write": lambda: (Command.WRITE, encode_write(file_id, *value)),
        "lock": lambda: (Command.LOCK, encode_lock(file_id, *value)),
        # A page has two names.
        "list": lambda: (Command.QUERY_DIRECTORY, struct.pack(
            "<HBB4x16sHHI", 33, 12, value, file_id, 96, 2, 40) + encode_text("*")),
        "zero": lambda: (Command.IOCTL, struct.pack(
            "<H2xI16sII12xII4xQQ", 57, Control.SET_ZERO_DATA, file_id, 120, 16, 0, 1, 2, 8)),
    }[kind]()


def describe_grant(body):
    """Returns the oplock level, the lease's caching and the durability of a successful open."""
    contexts = decode_contexts(body[88:][:struct.unpack_from("<84xI", body)[0]])
    return body[2], contexts.get("RqLs", b"")[16:20], "DH2Q" in contexts


def describe_response(root, kind, status, body):
    """Omits the IDs, the grants, and the times that the server's clock has set."""
    if status != Status.SUCCESS:
        return hex(status)
    if kind == "open":
        return dict(zip(["action", "size", "attributes"], struct.unpack_from("<4xI40xQI", body)))
    if kind == "close":
        write_time, size, attributes = struct.unpack_from("<24xQ16xQI", body)
        return dict(has_set_time=write_time == SET_TIME, size=size, attributes=attributes)
    if kind == "query":  # Without the position; see journal/bugs/reconnection-resets-position.md.
        write_time, *fields, name_size = struct.unpack_from("<24xQ8xI12xQI?11xII8xI4xI", body)
        names = "attributes size link_count is_delete_pending ea_size access mode".split()
        return dict(zip(names, fields), has_set_time=write_time == SET_TIME,
                    name=body[108:][:name_size].decode("utf-16-le").replace(root, ""))
    if kind in ("read", "list", "streams", "security", "get_ea"):
        offset = 16 if kind == "read" else 8
        return body[offset:][:struct.unpack_from("<4xI", body)[0]]
    return "success"
