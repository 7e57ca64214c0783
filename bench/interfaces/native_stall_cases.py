"""The cases of measure_stalls.py that use the native protocol."""

import subprocess
from typing import Any

from stall_loads import Load, Request, run_in_parallel

TREE = {"tree_id": 1}
ALL_ACCESS = {"access": 0x10003, "share_access": 7, "disposition": "OPEN_IF"}
MAX_RANGE_COUNT = 16_384


def open_files(load: Load, client: Any, paths: list[str], **fields: object) -> list[int]:
    requests = ({"open": TREE | ALL_ACCESS | {"path": path} | fields} for path in paths)
    return [response.open.handle_id for response in load.call_native(client, requests)]


def make_lock_request(handle_id: int, index: int, kind: str = "lock") -> Request:
    offsets = range(index * MAX_RANGE_COUNT, (index + 1) * MAX_RANGE_COUNT)
    ranges = [{"offset": 2 * offset, "length": 1} for offset in offsets]
    return {kind: {"handle_id": handle_id, "ranges": ranges}}


def create_directory(load: Load, path: str, file_count: int) -> list[str]:
    (load.share_directory / path).mkdir(parents=True)
    paths = [f"{path}/{index:0200}" for index in range(file_count)]
    for file_path in paths:
        (load.share_directory / file_path).touch()
    return paths


def measure_handles_of_one_file(load: Load) -> None:
    count = load.scale_count(300_000)
    client, other = load.connect_native(), load.connect_native(1)
    with load.measure(f"open: {count:,} handles of one file"):
        handle_ids = open_files(load, client, ["file"] * count)
        open_files(load, other, ["file"] * 100)
    with load.measure("read, write, query_info, set_info, flush: 1,000 each, through them"):
        bodies: dict[str, Request] = {"read": {"length": 1}, "write": {}, "query_info": {},
                                      "set_info": {"size": 1}, "flush": {}}
        for kind, fields in bodies.items():
            load.call_native(client, ({kind: {"handle_id": handle_id} | fields, "data": b"x"}
                                      for handle_id in handle_ids[-1000:]))
    with load.measure("rename: that file, 100 times"):
        load.call_native(client, ({"rename": {"handle_id": handle_ids[0], "new_path": str(index)}}
                                  for index in range(100)), depth=1)
    load.call_native(other, ({"make_directory": TREE | {"path": f"d{index}"}}
                             for index in range(256)))
    with load.measure("rename: 256 other directories at once"):
        load.call_native(other, ({"rename": TREE | {"path": f"d{index}", "new_path": f"e{index}"}}
                                 for index in range(256)), depth=256)
    with load.measure("`who`, `session list`"):
        load.run_cli("who", "data/99")
        load.run_cli("session", "list")
    with load.measure("remove, logoff: that file"):
        load.call_native(client, [{"remove": TREE | {"path": "99"}}, {"logoff": {}}], depth=1)


def measure_handles_of_many_files(load: Load) -> None:
    count = load.scale_count(500_000)
    paths = create_directory(load, "directory", count)
    client = load.connect_native()
    with load.measure(f"open: {count:,} files"):
        open_files(load, client, paths)
    with load.measure("`who`, `session list`, `top`, `doctor`"):
        load.run_cli("who", "data/directory")
        load.run_cli("session", "list")
        load.run_cli("top", "--samples", 1)
        load.run_cli("doctor")
    with load.measure("A crash of another node"):
        load.kill_node(2)
        load.call_native(client, ({"stat": TREE | {"path": path}} for path in paths[:100]))
    with load.measure("tree_disconnect: those handles"):
        load.call_native(client, [{"tree_disconnect": TREE}])


def measure_hard_links(load: Load) -> None:
    count = load.scale_count(10_000)  # The node refuses opens of more than 1,024.
    directory = "/".join(["d" * 250] * 14)
    (path,) = create_directory(load, directory, 1)
    paths = [f"{directory}/{index}" for index in range(count)]
    client, other = load.connect_native(), load.connect_native(1)
    with load.measure(f"hard_link: {count:,} links of one file, with paths of 3.5 KB"):
        load.call_native(client, ({"hard_link": TREE | {"path": path, "new_path": link}}
                                  for link in paths))
    open_files(load, other, [path])
    with load.measure("open, rename: each of them"):
        handle_ids = open_files(load, client, paths)
        load.call_native(client, ({"rename": {"handle_id": handle_id, "new_path": f"{link}x"}}
                                  for handle_id, link in zip(handle_ids, paths) if handle_id))
    with load.measure("set_info: each becomes delete-pending"):
        load.call_native(client, ({"set_info": {"handle_id": handle_id, "is_delete_pending": True}}
                                  for handle_id in handle_ids if handle_id))
    with load.measure("logoff: those handles"):
        load.call_native(client, [{"logoff": {}}])


def lock_one_file(load: Load, client: Any) -> int:
    request_count = load.scale_count(60)
    (handle_id,) = open_files(load, client, ["file"])
    load.call_native(client, (make_lock_request(handle_id, index)
                              for index in range(request_count)), depth=4)
    return handle_id


def measure_locks(load: Load) -> None:
    client = load.connect_native()
    with load.measure(f"lock: {load.scale_count(60) * MAX_RANGE_COUNT:,} ranges of one file"):
        handle_id = lock_one_file(load, client)
    with load.measure("unlock: 16,384 of them"):
        load.call_native(client, [make_lock_request(handle_id, 0, "unlock")])
    with load.measure("`who`"):
        load.run_cli("who", "data/file")
    with load.measure("close: that handle"):
        load.call_native(client, [{"close": {"handle_id": handle_id}}])


def measure_moved_locks(load: Load) -> None:
    clients = [load.connect_native() for _ in range(3)]
    for client in clients:
        lock_one_file(load, client)
    count = len(clients) * load.scale_count(60) * MAX_RANGE_COUNT
    with load.measure(f"`node drain`: {count:,} locks of one file"):
        load.stop_observer(0)
        load.run_cli("node", "drain", 0)
    with load.measure("`node restart` of that node"):
        load.run_cli("node", "restart", 0)
    with load.measure("A crash of another node"):
        load.kill_node(2)


def measure_many_connections(load: Load) -> None:
    clients = [load.connect_native() for _ in range(load.scale_count(100))]

    def call_all(description: str, requests: list[Request]) -> None:
        with load.measure(f"{description}, from {len(clients)} connections"):
            run_in_parallel(clients, lambda client: load.call_native(client, requests))

    paths = create_directory(load, "directory", load.scale_count(100_000))
    call_all("list: 32 pages of 1,024 names", [{"list": TREE | {"path": "directory"}}] * 32)
    deep_path = "/".join(["d"] * 1900)
    subprocess.run(["mkdir", "--parents", deep_path], cwd=load.share_directory, check=True)
    call_all("stat: 32 paths of 1,900 names", [{"stat": TREE | {"path": deep_path.upper()}}] * 32)
    subprocess.run(["rm", "--recursive", load.share_directory / "d"], check=True)
    entries = [{"principal": {"sid": f"S-1-22-1-{index + 5000}"}, "access": 1}
               for index in range(2500)]
    acl = TREE | {"path": paths[0]}
    call_all("set_acl, get_acl: 8 ACLs of 2,500 entries",
             [{"set_acl": acl | {"dacl": {"entries": entries}}}, {"get_acl": acl}] * 8)
    call_all("make_directory, remove: 128 of one name",
             [{kind: TREE | {"path": "new"}} for kind in ["make_directory", "remove"] * 64])
    call_all("tree_connect: 1,000 trees",
             [{"tree_connect": {"tree_id": 2 + index, "share": "data"}} for index in range(1000)])
    requests = {client: [make_lock_request(open_files(load, client, ["file"])[0], 0)]
                for client in clients}
    with load.measure(f"lock: 16,384 ranges of one file, from {len(clients)} connections"):
        run_in_parallel(clients, lambda client: load.call_native(client, requests[client]))
    call_all("logoff: those locks", [{"logoff": {}}])


CASES = [measure_handles_of_one_file, measure_handles_of_many_files, measure_hard_links,
         measure_locks, measure_moved_locks, measure_many_connections]
