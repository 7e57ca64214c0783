"""Measures a node's costs with very many accounts, shares, watches, records and names.

Each case runs on a new 3-node cluster, checks its answers, and prints table rows with the longest
echo of another client.
"""

import collections
import os
import select
import struct
import time
from typing import Any

import godwit
from local_cluster import NODE_COUNT, SHARE
from measure_memory import start_benchmark
from measure_stalls import run_cases
from smb import raw_client as smb
from smb_stall_cases import make_create, open_files
from stall_loads import Load

PASSWORD = "scale-password"
GROUPS_PER_USER = 5
SAMPLE_COUNT = 100
WATCHES_PER_CONNECTION = 30
FILE_NAME_FILTER = 0x1
FILE_ADDED = 1
USED_DIRECTORY_COUNT = 200
FILES_PER_DIRECTORY = 1000


def check_answer(description: str, actual: object, expected: object) -> None:
    if actual != expected:
        raise ValueError(f"{description} is {actual!r:.200}; expected {expected!r:.200}")


def list_groups(user_index: int, group_count: int) -> list[str]:
    return [f"group-{(user_index + offset) % group_count}" for offset in range(GROUPS_PER_USER)]


def import_users(load: Load, indexes: range, group_count: int) -> None:
    path = load.cluster.directory / "users.csv"
    path.write_text("name,groups\n" + "".join(
        f"user-{index},{';'.join(list_groups(index, group_count))}\n" for index in indexes))
    load.run_cli("user", "import", path)
    check_answer("the import's result", dict(load.statuses), {"exit code 0": 1})


def add_shares(load: Load, session: godwit.Session, indexes: range) -> None:
    for index in indexes:
        path = load.cluster.directory / f"storage/share-{index}"
        path.mkdir(mode=0o755)
        session.administer("share_set", name=f"share-{index}", create=True, path=str(path),
                           read_list=[f"group-{index}"])
        load.statuses["SUCCESS"] += 1


def connect_shares(load: Load, share_count: int) -> None:
    """user-0 may read only the first GROUPS_PER_USER shares."""
    client = smb.RawClient(load.cluster.smb_addresses[1])
    check_answer("the logon's status", client.log_on("user-0", PASSWORD), smb.Status.SUCCESS)
    for index in range(min(SAMPLE_COUNT, share_count)):
        status = client.connect_tree(f"share-{index}")
        load.statuses[status.name] += 1
        check_answer(f"the status for share-{index}", status.name,
                     "SUCCESS" if index < GROUPS_PER_USER else "ACCESS_DENIED")
    client.close()


def measure_accounts(load: Load) -> None:
    user_count, group_count, share_count = map(load.scale_count, (100_000, 20_000, 5_000))
    sample_count = min(SAMPLE_COUNT, share_count // 2)
    later_user_count = user_count // 100
    with godwit.connect(load.cluster.config, node=0) as session:
        with load.measure(f"`user import`: {user_count:,} users in {group_count:,} groups"):
            import_users(load, range(user_count), group_count)
        for indexes in (range(sample_count), range(sample_count, share_count - sample_count),
                        range(share_count - sample_count, share_count)):
            with load.measure(f"`share add`: shares {indexes.start + 1:,} to {indexes.stop:,}"):
                add_shares(load, session, indexes)
        with load.measure(f"`user import`: {later_user_count:,} further users"):
            import_users(load, range(user_count, user_count + later_user_count), group_count)
        with load.measure(f"`group add-member`, {SAMPLE_COUNT} times"):
            for _ in range(SAMPLE_COUNT):
                session.administer("group_member", group="group-0", users=["user-0"],
                                   is_member=True)
        session.administer("user_set", name="user-0", password=PASSWORD)
        with load.measure("A logon and its TREE_CONNECTs"):
            connect_shares(load, share_count)
    for command in ("user list", "share list", "status", "doctor"):
        with load.measure(f"`{command}`"):
            load.run_cli(*command.split())
    print_memory(load, 0, NODE_COUNT, "node")


def print_memory(load: Load, initial_size: int, count: int, unit: str) -> None:
    size = (load.cluster.get_resident_size() - initial_size) // count
    print(f"| Memory per {unit}: {size:,} B | | | |", flush=True)


def receive_events(client: Any) -> bytes:
    response = client.receive_response()
    check_answer("CHANGE_NOTIFY's status", response.status, smb.Status.SUCCESS)
    return bytes(response.body[8:])


def measure_watches(load: Load) -> None:
    (load.share_directory / "directory").mkdir()
    initial_size = load.cluster.get_resident_size()
    clients = [load.connect_smb(index % NODE_COUNT)
               for index in range(load.scale_count(30_000 // WATCHES_PER_CONNECTION))]
    watch_count = len(clients) * WATCHES_PER_CONNECTION
    handles = {client: open_files(load, client,
                                  [make_create("directory", 0x1)] * WATCHES_PER_CONNECTION)
               for client in clients}
    writer = load.connect_smb()
    for name in ("first", "second"):
        with load.measure(f"CHANGE_NOTIFY: {watch_count:,} watches of one directory"):
            for client, file_ids in handles.items():
                for file_id in file_ids:
                    client.send_request(smb.Command.CHANGE_NOTIFY, struct.pack(
                        "<HHI16sI4x", 32, 0, 4096, file_id, FILE_NAME_FILTER))
                load.statuses.update(client.receive_response().status.name for _ in file_ids)
            check_answer("the interim responses", dict(load.statuses), {"PENDING": watch_count})
        with load.measure("CREATE there, until every connection has an answer"):
            open_files(load, writer, [make_create(f"directory/{name}")])
            for client in clients:
                poll = select.poll()
                poll.register(client.socket)
                poll.poll(1000 * client.socket.gettimeout())
        events = collections.Counter(
            receive_events(client) for client, file_ids in handles.items() for _ in file_ids)
        encoded_name = smb.encode_text(name)
        expected_event = (struct.pack("<III", 0, FILE_ADDED, len(encoded_name)) + encoded_name +
                          bytes(len(encoded_name) % 4))
        check_answer("the count of each event", dict(events), {expected_event: watch_count})
    print_memory(load, initial_size, watch_count, "watch")


def check_held_records(load: Load, record_count: int) -> None:
    with godwit.connect(load.cluster.config, node=0) as session:
        for index in range(0, record_count, record_count // 1000 + 1):
            status: int | None = godwit.Status.SUCCESS
            try:
                session.open(SHARE, f"hold/{index // 1000}/{index}", "r", "rwd").close()
            except godwit.Error as error:
                status = error.status
            check_answer(f"the status for record {index}", status,
                         godwit.Status.SHARING_VIOLATION)


def measure_records(load: Load) -> None:
    """Each node has as many records as in a cluster of 24 with 20 million."""
    record_count = load.scale_count(20_000_000 * NODE_COUNT // 24)
    initial_size = load.cluster.get_resident_size()
    with start_benchmark(load.cluster, "hold", "--records", record_count) as process:
        with load.measure(f"Creating and opening {record_count:,} files"):
            check_answer("the output of `hold`", process.stdout and process.stdout.readline(),
                         "ready\n")
        with load.measure("Keeping them open, through two periodic sweeps"):
            time.sleep(12)
        print_memory(load, initial_size, record_count, "record")
        check_held_records(load, record_count)


def create_directories(load: Load, prefix: str, count: int, names: list[str]) -> list[str]:
    paths = [f"{prefix}-{index}" for index in range(count)]
    for path in paths:
        (load.share_directory / path).mkdir()
        for name in names:
            os.mknod(f"{load.share_directory}/{path}/{name}")
    return paths


def list_directories(load: Load, description: str, paths: list[str], names: list[str]) -> None:
    counters = ("names_scans", "names_evictions")
    counts = {name: load.cluster.get_event_count(name) for name in counters}
    with load.measure(description), godwit.connect(load.cluster.config, node=0) as session:
        for path in paths:
            check_answer(f"the listing of {path}", sorted(session.listdir(SHARE, path)), names)
        for name, count in counts.items():
            load.statuses[name] = load.cluster.get_event_count(name) - count


def measure_scan(load: Load) -> None:
    """The scan's long names exceed the nodes' caches with fewer files."""
    load.run_cli("share", "set", SHARE, "--max-cache-age", 3600)  # So only evictions cause scans.
    names = [f"{index:0250}" for index in range(FILES_PER_DIRECTORY)]
    used_paths = create_directories(load, "used", USED_DIRECTORY_COUNT, names[:50])
    scanned_paths = create_directories(load, "scanned", load.scale_count(2000), names)
    for ordinal in ("first", "second"):
        list_directories(load, f"{len(used_paths)} directories, the {ordinal} time", used_paths,
                         names[:50])
    list_directories(load, f"A scan of {len(scanned_paths) * len(names):,} other names",
                     scanned_paths, names)
    list_directories(load, f"The {len(used_paths)} directories again", used_paths, names[:50])


CASES = [measure_accounts, measure_watches, measure_records, measure_scan]

if __name__ == "__main__":
    raise SystemExit(run_cases(__doc__, CASES))
