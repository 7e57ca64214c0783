"""Clients cache all that their leases allow, beside slow opens and reconnections.

Each step starts random requests of several clients at once. After it, every cache must equal
the storage, and no write may have replaced a newer one. GODWIT_CACHE_SEEDS=N runs N seeds, in which
holders also ignore a break until it has expired; each of those takes about a minute.
"""

import collections
import itertools
import os
import random
import select
import socket
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from slow_storage import SlowStorage
from smb.leasing_client import OPLOCK_BREAK, LeasingClient
from smb.raw_client import (EMPTY_BODY, HEADER, Command, RawClient, Response, Status, encode_close,
                            encode_read, encode_write)
from smb.samba_programs import get_credentials, get_smb_address
from smb.test_expired_leases import BREAK_TIMEOUT, encode_acknowledgement

SEED_COUNT = int(os.environ.get("GODWIT_CACHE_SEEDS", 0))
RECORD = struct.Struct("<Q")  # The number of the write, which grows with time.
WORKER_COUNT, FILE_COUNT, STEP_COUNT, CLIENT_COUNT = 8, 20, 8, 4
OPEN = 1
OPEN_DELAY = 0.08  # Seconds, in which other clients complete several requests.


class Connection(LeasingClient):
    """Reads no byte beyond a frame, so `select` shows whether another has arrived."""

    def receive_message(self):
        """Returns a Break, a final Response or None."""
        size = int.from_bytes(self.socket.recv(4, socket.MSG_WAITALL), "big")
        frame = b""
        while len(frame) < size and (part := self.socket.recv(size - len(frame))):
            frame += part
        assert frame, "the node has closed the connection"
        if self._queue_break(frame):
            return self._breaks.popleft()
        status, _, _, flags, _, message_id = HEADER.unpack_from(frame)[3:9]
        response = Response(Status(status), flags, message_id, 0, 0, frame[HEADER.size:], b"", 0)
        return None if status == Status.PENDING else response

    def decode_open(self, response):
        self.receive_final_response = lambda: response
        return self.receive_open()


class Client:
    """Has at most one handle. Its requests are generators that yield the message IDs to await."""

    def __init__(self, sweep, node_id):
        self.sweep, self.connection = sweep, None
        self.tasks, self.responses, self.ignored_breaks = [], {}, []
        self.handle, self.is_silent, self.dirty_records = None, False, {}
        self.set_caching("")
        self.connect(node_id)

    def connect(self, node_id):
        previous_id = self.connection.session_id if self.connection else 0
        cluster = self.sweep.cluster
        self.node_id, self.responses = node_id, {}
        self.connection = Connection(get_smb_address(cluster, node_id))
        assert self.connection.log_on(*get_credentials(cluster), previous_id) == Status.SUCCESS
        assert self.connection.connect_tree() == Status.SUCCESS

    def log_event(self, text):
        self.sweep.history.append(f"client {self.sweep.clients.index(self)}@{self.node_id}: {text}")

    def set_caching(self, caching):
        self.caching = caching
        if "R" not in caching:
            self.cached_size = self.cached_content = None

    def start_task(self, generator):
        self.tasks.append([generator, None])
        self.run_tasks()

    def run_tasks(self):
        for task in list(self.tasks):
            while task in self.tasks and (task[1] is None or task[1] in self.responses):
                try:
                    task[1] = task[0].send(self.responses.pop(task[1], None))
                except StopIteration:
                    self.tasks.remove(task)

    def receive_message(self):
        message = self.connection.receive_message()
        if isinstance(message, Response):
            self.responses[message.message_id] = message
            self.run_tasks()
        elif message and self.is_silent:
            self.ignored_breaks.append(message)
        elif message:
            self.start_task(self.answer_break(message))

    def send_writes(self, records):
        return [(self.connection.send_request(Command.WRITE, encode_write(
            self.handle.file_id, index * RECORD.size, RECORD.pack(number))), index, number)
                for index, number in records.items()]

    def await_writes(self, writes, has_expired=False):
        for message_id, index, number in writes:
            status = (yield message_id).status
            self.log_event(f"write {number} at {index}: {status.name}")
            self.sweep.counts[f"write {status.name}"] += 1
            assert status == Status.SUCCESS or has_expired
            if status == Status.SUCCESS:
                self.sweep.record_write(index, number)
                self.cached_size = self.cached_content = None

    def take_dirty_records(self):
        records, self.dirty_records = self.dirty_records, {}
        return records

    def answer_break(self, notification, has_expired=False):
        """Like Linux, it acknowledges the break without awaiting its writes."""
        self.log_event(f"break from {notification.previous!r} to {notification.retained!r}")
        self.sweep.counts["break"] += 1
        if not self.handle or notification.key != self.handle.key:
            return
        self.connection.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, True)
        writes = [] if "W" in notification.retained else self.send_writes(self.take_dirty_records())
        self.set_caching("".join(kind for kind in notification.retained if kind in self.caching))
        message_id = notification.needs_acknowledgement and self.connection.send_request(
            OPLOCK_BREAK, encode_acknowledgement(notification))
        self.connection.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, False)
        yield from self.await_writes(writes, has_expired)
        if message_id:
            yield message_id

    def send_open(self, **options):
        self.connection.send_open(self.sweep.path, **options)
        response = yield self.connection.message_id - 1
        handle = self.connection.decode_open(response)
        self.log_event(f"open with {list(options)}: {handle.status.name}, {handle.caching!r}")
        self.handle = handle if handle.status == Status.SUCCESS else None
        self.set_caching(handle.caching)
        if "R" in self.caching and self.cached_size is None:
            [self.cached_size] = struct.unpack_from("<Q", response.body, 48)
        return handle.status

    def open_file(self, caching):
        assert (yield from self.send_open(caching=caching, DHnQ=bytes(16))) == Status.SUCCESS
        self.is_durable = self.handle.is_durable

    def reconnect_handle(self, node_id, is_alone):
        handle, caching = self.handle, self.caching
        self.connection.close()
        self.connect(node_id)
        status = yield from self.send_open(key=handle.key, DHnC=handle.file_id)
        self.sweep.counts[f"reconnection {status.name}"] += 1
        if status == Status.SUCCESS:
            assert "W" in self.caching or "W" not in caching
        else:
            assert status == Status.OBJECT_NAME_NOT_FOUND and not is_alone
            self.dirty_records = {}

    def write_record(self, index, number):
        if "W" in self.caching:
            self.log_event(f"cached write {number} at {index}")
            self.sweep.counts["cached write"] += 1
            self.dirty_records[index] = number
        else:
            yield from self.await_writes(self.send_writes({index: number}))

    def read_file(self):
        may_cache = "R" in self.caching
        response = yield self.connection.send_request(
            Command.READ, encode_read(self.handle.file_id, 1 << 16))
        assert response.status in (Status.SUCCESS, Status.END_OF_FILE)
        self.log_event("read")
        if may_cache and "R" in self.caching:
            self.cached_content = response.body[16:] if response.status == Status.SUCCESS else b""

    def close_file(self):
        yield from self.await_writes(self.send_writes(self.take_dirty_records()))
        handle, self.handle = self.handle, None
        self.set_caching("")
        self.log_event("close")
        response = yield self.connection.send_request(Command.CLOSE, encode_close(handle.file_id))
        assert response.status == Status.SUCCESS

    def query_file(self):
        """An open for attributes breaks no lease, but makes its node request caching."""
        self.connection.send_open(self.sweep.path, access="m", disposition=OPEN)
        handle = self.connection.decode_open((yield self.connection.message_id - 1))
        self.log_event(f"open for attributes: {handle.status.name}, {handle.caching!r}")
        yield self.connection.send_request(Command.CLOSE, encode_close(handle.file_id))

    def await_breaks(self):
        yield self.connection.send_request(Command.ECHO, EMPTY_BODY)


class Sweep:
    """Uses one file at a time. A new one follows before its breaks end all leases."""

    def __init__(self, cluster, mounts, seed):
        self.cluster, self.mounts, self.seed = cluster, mounts, seed
        self.generator, self.write_numbers = random.Random(seed), itertools.count(1)
        self.history, self.counts = collections.deque(maxlen=60), collections.Counter()
        self.clients = [Client(self, index % cluster.node_count) for index in range(CLIENT_COUNT)]
        self.path, self.stored_records = "", {}

    def record_write(self, index, number):
        """The storage must end with the newest write, in whichever order the responses arrive."""
        self.stored_records[index] = max(number, self.stored_records.get(index, 0))

    def run_tasks(self, timeout):
        deadline = time.monotonic() + timeout
        while any(client.tasks for client in self.clients) and time.monotonic() < deadline:
            clients = {client.connection.socket: client for client in self.clients}
            timeout = max(0, deadline - time.monotonic())
            for ready_socket in select.select(clients, [], [], timeout)[0]:
                clients[ready_socket].receive_message()

    def complete_tasks(self):
        self.run_tasks(BREAK_TIMEOUT + 60)
        assert not any(client.tasks for client in self.clients), "a request got no answer"

    def check_caches(self):
        for client in self.clients:
            client.start_task(client.await_breaks())
        self.complete_tasks()
        content = b"".join(RECORD.pack(self.stored_records.get(index, 0))
                           for index in range(max(self.stored_records, default=-1) + 1))
        assert (self.mounts[0].backing_directory / "data" / self.path).read_bytes() == content
        holders = [client for client in self.clients if client.handle and not client.is_silent]
        for client in holders:
            assert "W" not in client.caching or len(holders) == 1
            assert client.cached_size in (None, len(content))
            assert client.cached_content in (None, content)

    def run_requests(self, client, index, is_alone):
        # A reconnection would lose the responses to a break's writes, so no other task may run.
        if "H" in client.caching and client.is_durable and len(client.tasks) == 1:
            if self.generator.random() < 0.25:
                node_id = self.generator.randrange(self.cluster.node_count)
                yield from client.reconnect_handle(node_id, is_alone)
        for _ in range(self.generator.randint(1, 3)):
            request = self.generator.choice(["write"] * 3 + ["close"] * 3 + ["read", "query"])
            if request == "query" or (request == "read" and not client.handle):
                yield from client.query_file()
            elif not client.handle:
                yield from client.open_file(self.generator.choice(["RHW", "RHW", "RH", "R", ""]))
                if "R" in client.caching:
                    return  # Its own write would hide an outdated size.
            elif request == "write":
                yield from client.write_record(index, next(self.write_numbers))
            else:
                yield from client.close_file() if request == "close" else client.read_file()

    def run_step(self):
        clients = [client for client in self.clients if not client.is_silent]
        clients = self.generator.sample(clients, self.generator.randint(1, len(clients)))
        end_index = max(self.stored_records, default=-1) + 1
        # Concurrent writes have different indexes, and half of them extend the file.
        indexes = self.generator.sample([0, 1, 2, *range(end_index + 3, end_index + 6)],
                                        len(clients))
        with self.generator.choice(self.mounts).add_rule(
                "open", path=f"data/{self.path}", block=True, max_count=1) as slow_open:
            timer = threading.Timer(OPEN_DELAY, slow_open.disable)
            timer.start()
            for client, index in zip(clients, indexes):
                client.start_task(self.run_requests(client, index, len(clients) == 1))
                self.run_tasks(self.generator.choice([0, OPEN_DELAY / 4, OPEN_DELAY / 4]))
            self.complete_tasks()
            timer.cancel()
        self.history.append("--")
        self.check_caches()

    def expire_lease(self, holder):
        holder.is_silent = True
        for _ in range(self.generator.randint(4, 10)):
            self.run_step()
        holder.is_silent = False
        breaks, holder.ignored_breaks = holder.ignored_breaks, []
        for notification in breaks:
            holder.start_task(holder.answer_break(notification, has_expired=True))
        holder.start_task(holder.close_file())
        self.complete_tasks()
        self.counts["expiry"] += 1

    def run_files(self, has_expiry):
        try:
            for file_index in range(FILE_COUNT):
                self.path, self.stored_records = f"{self.seed}-{file_index}", {}
                # Its first write has to store its creation time, and so is slow.
                path = self.mounts[0].backing_directory / "data" / self.path
                path.touch()
                path.chmod(0o666)
                holder = self.generator.choice(self.clients)
                holder.start_task(holder.open_file("RHW"))
                self.complete_tasks()
                for index in range(3):
                    holder.start_task(holder.write_record(index, next(self.write_numbers)))
                    self.complete_tasks()
                if has_expiry and holder.dirty_records and not self.counts["expiry"]:
                    self.expire_lease(holder)
                for _ in range(STEP_COUNT):
                    self.run_step()
                for client in self.clients:
                    if client.handle:
                        client.start_task(client.close_file())
                self.complete_tasks()
                self.check_caches()
        except AssertionError as error:
            error.add_note("\n".join([f"path={self.path}", *self.history]))
            raise
        finally:
            for client in self.clients:
                RawClient.close(client.connection)
        return self.counts


@pytest.mark.parametrize("seed", range(SEED_COUNT or 1))
def test_caches_equal_the_storage(fuse_support, tmp_path, exit_stack, start_mounted_cluster, seed):
    mounts = [exit_stack.enter_context(SlowStorage(tmp_path / "backing", tmp_path / f"mount{index}",
                                                   thread_count=16)) for index in range(2)]
    settings = ["cluster.fencing=command", 'cluster.fence_agent=["/bin/false"]']
    cluster = start_mounted_cluster([mount.mount_point for mount in mounts], settings)
    sweeps = [Sweep(cluster, mounts, seed * WORKER_COUNT + index)
              for index in range(WORKER_COUNT)]
    with ThreadPoolExecutor(WORKER_COUNT) as executor:
        counts = sum(executor.map(lambda sweep: sweep.run_files(SEED_COUNT > 0), sweeps),
                     collections.Counter())
    print(counts)
    assert counts["break"] and counts["cached write"] and counts["reconnection SUCCESS"]
    assert counts["expiry"] or not SEED_COUNT
