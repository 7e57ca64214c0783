"""The cases of measure_stalls.py that use SMB."""

import os
import struct
from typing import Any

from native_stall_cases import create_directory
from smb.raw_client import (FAIL_IMMEDIATELY, SHARED, Command, encode_close, encode_contexts,
                            encode_lock, encode_text, encode_write)
from stall_loads import Load, SmbRequest, run_in_parallel

LOGOFF = (Command.LOGOFF, struct.pack("<H2x", 4))
READ_WRITE_ACCESS = 0x1B  # To data and extended attributes.
EA_CLASS = 15


def make_create(path: str, access: int = READ_WRITE_ACCESS, **contexts: bytes) -> SmbRequest:
    name = encode_text(path.replace("/", "\\"))
    padded_name = name + bytes(-len(name) % 8)
    encoded = encode_contexts(contexts)
    body = struct.pack("<HxB20xI4xII4xHHII", 57, 0xFF if "RqLs" in contexts else 0, access, 7, 3,
                       120, len(name), 120 + len(padded_name), len(encoded))
    return Command.CREATE, body + padded_name + encoded


def open_files(load: Load, client: Any, requests: list[SmbRequest]) -> list[bytes]:
    return [body[64:80] for body in load.call_smb(client, requests)]


def make_lease_request() -> bytes:
    return struct.pack("<16sI12x", os.urandom(16), 0x3)


def make_control(file_id: bytes, code: int, data: bytes) -> SmbRequest:
    return Command.IOCTL, struct.pack("<H2xI16sII12xII4x", 57, code, file_id, 120, len(data),
                                      0xF000, 1) + data


def encode_attribute_list(entry_format: str, entries: list[tuple[object, ...]]) -> bytes:
    size = struct.calcsize(entry_format)
    return b"".join(struct.pack(entry_format, size if index < len(entries) else 0, *entry)
                    for index, entry in enumerate(entries, 1))


def measure_leases(load: Load) -> None:
    count = load.scale_count(50_000)
    client, other = load.connect_smb(), load.connect_smb(1)
    with load.measure(f"CREATE: {count:,} durable handles of one file, each with a lease"):
        file_ids = open_files(load, client, [
            make_create("file", RqLs=make_lease_request(), DHnQ=bytes(16)) for _ in range(count)])
    with load.measure("LOCK, WRITE: 1,000 each, through them"):
        load.call_smb(client, ((Command.LOCK, encode_lock(each, 9, 1, SHARED | FAIL_IMMEDIATELY))
                               for each in file_ids[-1000:]))
        load.call_smb(client, ((Command.WRITE, encode_write(each, 0, b"x"))
                               for each in file_ids[:1000]))
    with load.measure("CREATE: 1,000 more, on each of two nodes"):
        for each in (client, other):
            open_files(load, each, [make_create("file", RqLs=make_lease_request())] * 1000)
    with load.measure("LOGOFF: those handles"):
        load.call_smb(client, [LOGOFF])


def measure_one_lease(load: Load) -> None:
    count = load.scale_count(100_000)
    client = load.connect_smb()
    with load.measure(f"CREATE: {count:,} durable handles of one lease"):
        open_files(load, client,
                   [make_create("file", RqLs=make_lease_request(), DHnQ=bytes(16))] * count)
    with load.measure("A disconnection, and an open that ends those handles"):
        client.close()
        load.call_smb(load.connect_smb(1), [make_create("file", 0x10000)])


def measure_watches(load: Load) -> None:
    count = load.scale_count(20_000)
    create_directory(load, "directory", 0)
    client, writer = load.connect_smb(), load.connect_smb()
    file_ids = open_files(load, client, [make_create("directory", 0x1)] * count)
    with load.measure(f"CHANGE_NOTIFY: {count:,} watches of one directory, with 4,096 filters"):
        for index, file_id in enumerate(file_ids):
            client.send_request(Command.CHANGE_NOTIFY, struct.pack(
                "<HHI16sI4x", 32, index % 2, 4096, file_id, index % 4096 | 1))
            client.receive_frame()
    with load.measure("CREATE: 2,000 files there"):
        open_files(load, writer, [make_create(f"directory/{index}") for index in range(2000)])
    with load.measure("A disconnection of the watches"):
        client.close()


def measure_many_smb_connections(load: Load) -> None:
    clients = [load.connect_smb() for _ in range(load.scale_count(100))]

    def call_all(description: str, create: SmbRequest, make_request: Any, count: int = 8) -> None:
        requests = {client: [make_request(*open_files(load, client, [create]))] * count
                    for client in clients}
        with load.measure(f"{description}, from {len(clients)} connections"):
            run_in_parallel(clients, lambda client: load.call_smb(client, requests[client]))

    file_count = load.scale_count(100_000)
    create_directory(load, "directory", file_count)
    pattern = encode_text("*0" * 127 + "x")
    call_all(f"QUERY_DIRECTORY: a pattern of 255 characters on {file_count // 10:,} names",
             make_create(create_directory(load, "small", file_count // 10)[0].split("/")[0], 0x1),
             lambda file_id: (Command.QUERY_DIRECTORY, struct.pack(
                 "<HBB4x16sHHI", 33, 37, 1, file_id, 96, len(pattern), 0xF000) + pattern), 1)

    file = make_create("file")
    stored = encode_attribute_list("<IxBH5s3s", [(4, 1, b"%04d" % index, b"x")
                                                 for index in range(4000)])
    (file_id,) = open_files(load, clients[0], [file])
    with load.measure("SET_INFO: 4,000 extended attributes"):
        load.call_smb(clients[0], [(Command.SET_INFO, struct.pack(
            "<HBBIH6x16s", 33, 1, EA_CLASS, len(stored), 96, file_id) + stored)])
    names = encode_attribute_list("<IB7s", [(4, b"3999")] * 4000)
    call_all("QUERY_INFO: 4,000 of them by name", file, lambda file_id: (
        Command.QUERY_INFO,
        struct.pack("<HBBIH2xI8x16s", 41, 1, EA_CLASS, 0xF000, 104, len(names), file_id) + names),
        1)

    with open(load.share_directory / "sparse", "wb") as sparse_file:
        for index in range(10_000):
            os.pwrite(sparse_file.fileno(), b"x", index << 16)
    call_all("IOCTL: the allocated ranges of a file with 10,000", make_create("sparse"),
             lambda file_id: make_control(file_id, 0x940CF, struct.pack("<QQ", 0, 1 << 40)))
    call_all("IOCTL: a copy of 256 chunks", make_create("sparse"),
             lambda file_id: make_control(file_id, 0x1480F2, struct.pack("<16s8xI4x", file_id, 256)
                                          + struct.pack("<QQI4x", 0, 1 << 20, 4096) * 256), 1)
    with load.measure(f"CREATE, CLOSE: 100 streams of one file, from {len(clients)} connections"):
        run_in_parallel(clients, lambda client: load.call_smb(client, [
            (Command.CLOSE, encode_close(file_id)) for file_id in
            open_files(load, client, [make_create(f"sparse:{index}") for index in range(100)])]))


def measure_equal_locks(load: Load) -> None:
    clients = [load.connect_smb() for _ in range(load.scale_count(100))]
    elements = b"".join(struct.pack("<QQI4x", 2 * index, 1, SHARED | FAIL_IMMEDIATELY)
                        for index in range(2700))
    requests = {client: [(Command.LOCK, struct.pack("<HH4x16s", 48, 2700, file_id) + elements)] * 8
                for client in clients
                for file_id in open_files(load, client, [make_create("file")])}
    with load.measure(f"LOCK: 8 times the same 2,700 ranges, from {len(clients)} connections"):
        run_in_parallel(clients, lambda client: load.call_smb(client, requests[client]))
    with load.measure("LOGOFF: those locks"):
        run_in_parallel(clients, lambda client: load.call_smb(client, [LOGOFF]))


CASES = [measure_leases, measure_one_lease, measure_watches, measure_equal_locks,
         measure_many_smb_connections]
