"""Pipelined random requests on a few names, beside lost connections.

No node may end, and every request gets a public status. `scripts/sanitize asan` also finds the
accesses to freed handles and claims that a release build survives.
"""

import collections
import contextlib
import os
import random
import socket
import struct
from concurrent.futures import ThreadPoolExecutor

import pytest

from smb.leasing_client import BATCH_OPLOCK, LEASE, OPLOCK_BREAK, DirectoryClient, encode_caching
from smb.raw_client import (EXCLUSIVE, FAIL_IMMEDIATELY, HEADER, SHARED, UNLOCK, Command,
                            RawClient, Status, encode_close, encode_lock, encode_read,
                            encode_write)
from smb.samba_programs import get_credentials, get_smb_address
from smb.test_leases import DISPOSITION, END_OF_FILE, RENAME, encode_rename, send_set_info
from smb.test_notification import encode_notify
from volume_mounts import mount_tmpfs

CLIENT_COUNT, CONNECTION_COUNT, BATCH_COUNT = 6, 8, 40
FILES = ["a", "b", "d/a", "d/b", "inner/a", "inner/b"]
DIRECTORIES = ["d", "e", "inner/d"]
STREAMS = [":x", ":y"]
LINK = 11
DIRECTORY_OPTION, DELETE_ON_CLOSE_OPTION = 0x1, 0x1000
CUSTOMER_STATUS_BIT = 0x20000000  # Internal statuses have it.


class RandomClient(DirectoryClient):
    """Sends batches of requests without waiting, and acknowledges each break."""

    def __init__(self, address):
        super().__init__(address)
        self._cached_ids = set()

    def run_batch(self, generator, file_ids, counts):
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
        pending_ids, file_id = set(), file_ids and generator.choice(file_ids)
        for _ in range(generator.randint(1, 5)):
            message_id = self.message_id
            if not file_id or generator.random() < 0.3:
                self._send_random_open(generator)
            elif not self._send_random_request(generator, file_id, file_ids, not pending_ids):
                continue
            pending_ids.add(message_id)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 0)
        while pending_ids:
            frame = RawClient.receive_frame(self)
            if self._queue_break(frame):
                self._send_acknowledgement(self._breaks.popleft())
                continue
            status, command, _, _, _, message_id = HEADER.unpack_from(frame)[3:9]
            assert not status & CUSTOMER_STATUS_BIT, f"{command=} got status={status:#x}"
            if status != Status.PENDING:
                pending_ids.discard(message_id)
            if status == Status.SUCCESS:
                counts[command] += 1
                if command == Command.CREATE:
                    file_ids.append(frame[HEADER.size + 64:HEADER.size + 80])
                    if frame[HEADER.size + 2] != 0:
                        self._cached_ids.add(file_ids[-1])

    def _send_random_open(self, generator):
        choose = generator.choice
        is_directory = generator.random() < 0.2
        path = choose(DIRECTORIES) if is_directory else choose(FILES) + choose(["", "", *STREAMS])
        self.send_open(
            path, choose(["", "R", "RH", "RHW"]), choose(["r", "rwd", "rwd"]),
            choose(["rwd"] * 8 + ["r"]), 3 if is_directory else choose([3, 3, 3, 5]),
            oplock_level=choose([LEASE, LEASE, BATCH_OPLOCK, 0]),
            options=DIRECTORY_OPTION * is_directory | choose([0] * 6 + [DELETE_ON_CLOSE_OPTION]))

    def _send_random_request(self, generator, file_id, file_ids, is_first):
        """Returns false if no response is to be awaited."""
        choose, offset = generator.choice, generator.randrange(20)
        match choose(["close"] * 4 + ["rename"] * 3 + ["write", "read", "lock", "resize", "link",
                                                       "delete", "flush", "watch"]):
            case "close" if file_id in self._cached_ids and not is_first:
                # Two such closes, each behind a rename that breaks the other's lease, take 35 s.
                return False
            case "close":
                self.send_request(Command.CLOSE, encode_close(file_id))
                if file_id in file_ids:
                    file_ids.remove(file_id)
            case "rename" | "link" as kind:
                name = encode_rename(choose(FILES + DIRECTORIES + STREAMS * 2), choose([0, 1, 1]))
                send_set_info(self, file_id, RENAME if kind == "rename" else LINK, name)
            case "write":
                self.send_request(Command.WRITE, encode_write(file_id, offset, b"data"))
            case "read":
                self.send_request(Command.READ, encode_read(file_id, 20))
            case "lock":
                flags = choose([SHARED | FAIL_IMMEDIATELY, EXCLUSIVE | FAIL_IMMEDIATELY, UNLOCK])
                self.send_request(Command.LOCK, encode_lock(file_id, offset // 8, 4, flags))
            case "resize":
                send_set_info(self, file_id, END_OF_FILE, struct.pack("<Q", offset))
            case "delete":
                send_set_info(self, file_id, DISPOSITION, choose([b"\0", b"\1"]))
            case "flush":
                self.send_request(Command.FLUSH, encode_close(file_id))
            case "watch":
                self.send_request(Command.CHANGE_NOTIFY, encode_notify(file_id))
                return False
        return True

    def _send_acknowledgement(self, notification):
        if notification.previous is None:
            body = struct.pack("<HB5x16s", 24, notification.retained, notification.key)
        else:
            body = struct.pack("<H6x16sI8x", 36, notification.key,
                               encode_caching(notification.retained))
        self.send_request(OPLOCK_BREAK, body)


def run_client(cluster, seed):
    """Returns the counts of the successful requests, by command."""
    generator, counts = random.Random(seed), collections.Counter()
    for _ in range(CONNECTION_COUNT):
        address = get_smb_address(cluster, generator.randrange(2))
        with contextlib.closing(RandomClient(address)) as client:
            client.socket.settimeout(120)
            assert client.log_on(*get_credentials(cluster)) == Status.SUCCESS
            assert client.connect_tree() == Status.SUCCESS
            file_ids = []
            for _ in range(BATCH_COUNT):
                client.run_batch(generator, file_ids, counts)
    return counts


@pytest.mark.usefixtures("extended_attributes")
def test_nodes_survive_random_requests(start_cluster, exit_stack):
    cluster = start_cluster(2)
    inner_directory = cluster.share_directory / "inner"
    mount_tmpfs(exit_stack, inner_directory) if os.geteuid() == 0 else inner_directory.mkdir()
    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        results = executor.map(run_client, [cluster] * CLIENT_COUNT, range(CLIENT_COUNT))
        counts = sum(results, collections.Counter())
    assert all(counts[command] > 0 for command in (
        Command.CREATE, Command.CLOSE, Command.WRITE, Command.SET_INFO, Command.LOCK)), counts
    assert cluster.get_active_node_ids() == {0, 1}
