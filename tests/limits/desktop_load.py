"""Desktops that hold handles and locks, keep working, and report each broken promise."""

import asyncio
import collections
import contextlib
import enum
import os
import random
from time import monotonic

from desktop_client import OPEN_IF, DesktopClient, StatusError, get_status, run_concurrently
from promise_cluster import get_node_host, get_public_host
from smb.raw_client import EXCLUSIVE, UNLOCK, Command, Status

DESKTOPS_PER_DATABASE = 50
VALUE_SIZE = 8
UPLOAD_BLOCK = bytes(1 << 20)
REFUSAL = Status.INSUFFICIENT_RESOURCES  # The manual allows it while uploads fill the memory.
WAITER_COUNT = 20
CONTENDED_DESKTOP_COUNT = 25  # Per check, of which a conflicting open breaks the leases.


class Loss(enum.IntEnum):
    """What the present event may cost a desktop."""

    NOTHING = 0
    CONNECTION = 1  # And the handles that are not durable.
    EVERYTHING = 2


class OpenFile:
    """A value at `offset` that only one desktop writes, and that desktop's handle."""

    def __init__(self, path, offset=0, share="r", is_durable=False, has_lock=False):
        self.path, self.offset, self.share = path, offset, share
        self.is_durable, self.has_lock = is_durable, has_lock
        self.file_id = self.lease_key = None
        self.written_value = self.acknowledged_value = 0


class Desktop:
    """`files[0]` is a record of a shared database. The others are documents that deny writing."""

    def __init__(self, load, index, node_id, host, handle_count):
        self.load, self.node_id, self.host = load, node_id, host
        self.user = load.users[index % len(load.users)]
        group_index, record_index = divmod(index, DESKTOPS_PER_DATABASE)
        self.share = "second" if group_index % 10 == 1 else "data"
        self.directory = f"desktop{index}"
        self.files = [OpenFile(f"database{group_index}", record_index * VALUE_SIZE, "rwd",
                               has_lock=True)]
        self.files += [OpenFile(f"{self.directory}/document{number}", is_durable=number % 4 != 3,
                                has_lock=number % 2 == 1) for number in range(1, handle_count)]
        self.allowed_loss = Loss.NOTHING
        self.client = DesktopClient()
        self.is_idle = False  # It has all its handles, and no request in progress.
        self._previous_session_id = 0
        self._random = random.Random(index)

    def create_files(self, root):
        (root / self.share / self.directory).mkdir()
        (root / self.share / self.directory).chmod(0o777)
        for file in self.files:
            descriptor = os.open(root / self.share / file.path, os.O_CREAT | os.O_WRONLY)
            os.fchmod(descriptor, 0o666)
            os.pwrite(descriptor, bytes(VALUE_SIZE), file.offset)
            os.close(descriptor)

    async def connect_files(self):
        if self.client.tree_id:
            self._previous_session_id = self.client.session_id
        self.client = DesktopClient(self.client.client_guid)
        await self.client.log_on(self.host, self.user, self.share, self._previous_session_id)
        # Durable handles come first, as on Windows.
        for is_durable in (True, False):
            results = await asyncio.gather(
                *(self._connect_file(file) for file in self.files if file.is_durable == is_durable),
                return_exceptions=True)
            for error in filter(None, results):
                raise error

    async def run_forever(self):
        while True:
            self.is_idle = True
            with contextlib.suppress(asyncio.TimeoutError):
                await asyncio.wait_for(self.client.loss.wait(),
                                       self._random.expovariate(1 / self.load.edit_interval))
            self.is_idle = False
            try:
                if self.load.is_active or self.client.loss.is_set():
                    await self._edit_file(self._random.choice(self.files))
            except (ConnectionError, StatusError) as error:
                if self.load.upload_barrier and getattr(error, "status", None) == REFUSAL:
                    self.load.statistics["refusals"] += 1
                    continue
                self.report_error(error)
                await self._reconnect()

    def report_error(self, error):
        is_disconnection = isinstance(error, ConnectionError)
        if self.allowed_loss < (Loss.CONNECTION if is_disconnection else Loss.EVERYTHING):
            self.load.report_violation(f"a desktop of node {self.node_id} got `{error}`")
        self.client.reset_connection()

    async def upload_file(self, block_count):
        """Sends all writes at once, as a copy does."""
        try:
            file_id = await self.client.open_file(f"{self.directory}/upload", disposition=OPEN_IF)
            await self.load.upload_barrier.wait()
            for status in await asyncio.gather(
                    *(get_status(self.client.write_data(file_id, 0, UPLOAD_BLOCK))
                      for _ in range(block_count))):
                if status == REFUSAL:
                    self.load.statistics["refusals"] += 1
                elif status != Status.SUCCESS:
                    raise StatusError(Command.WRITE, status)
            await self.client.close_file(file_id)
        except (ConnectionError, StatusError) as error:
            self.report_error(error)

    async def check_files(self):
        try:
            for file in self.files:
                await self._check_value(file)
                if file.has_lock and Status.LOCK_NOT_GRANTED != await get_status(
                        self.client.lock_range(file.file_id, file.offset, VALUE_SIZE)):
                    self.load.report_violation("a handle has lost its lock")
        except (ConnectionError, StatusError) as error:
            self.report_error(error)

    async def _connect_file(self, file):
        if file.is_durable and file.file_id:
            try:
                file.file_id = await self.client.open_file(
                    file.path, lease_key=file.lease_key, DHnC=file.file_id)
                return
            except StatusError as error:
                if error.status != Status.OBJECT_NAME_NOT_FOUND:
                    raise
                if self.allowed_loss < Loss.EVERYTHING:
                    self.load.report_violation("a durable handle did not reconnect")
        file.file_id = None
        file.lease_key = os.urandom(16) if file.is_durable else None
        contexts = {"DHnQ": bytes(16)} if file.is_durable else {}
        file_id = await self.client.open_file(file.path, file.share, lease_key=file.lease_key,
                                              **contexts)
        if file.has_lock:
            await self.client.lock_range(file_id, file.offset, VALUE_SIZE, EXCLUSIVE)
        file.file_id = file_id
        await self._write_value(file)

    async def _reconnect(self):
        start_time = monotonic()
        self.load.statistics["disconnections"] += 1
        while True:
            self.load.record_maximum("max_latency_s", self.client.max_latency)
            try:
                await self.connect_files()
                return self.load.record_maximum("max_reconnection_s", monotonic() - start_time)
            except (OSError, StatusError, asyncio.TimeoutError) as error:
                self.load.statistics[f"retries after {str(error)[:28] or 'a timeout'}"] += 1
                self.client.reset_connection()
                await asyncio.sleep(self._random.uniform(0.5, 1.5))

    async def _edit_file(self, file):
        await self._check_value(file)
        await self._write_value(file)
        file_id = await self.client.open_file(f"{self.directory}/settings", disposition=OPEN_IF)
        await self.client.close_file(file_id)
        self.load.statistics["edits"] += 1

    async def _write_value(self, file):
        file.written_value += 1
        await self.client.write_data(file.file_id, file.offset,
                                     file.written_value.to_bytes(VALUE_SIZE))
        file.acknowledged_value = file.written_value

    async def _check_value(self, file):
        min_value = file.acknowledged_value
        value = int.from_bytes(await self.client.read_data(file.file_id, file.offset, VALUE_SIZE))
        if not min_value <= value <= file.written_value:
            self.load.report_violation("a read has missed an acknowledged write")


class DesktopLoad:
    """`desktop_count` desktops at the loaded node's address, and a twenty-fifth at the peer's."""

    def __init__(self, cluster, desktop_count, handle_count, user_count, edit_interval):
        self.cluster, self.edit_interval = cluster, edit_interval
        self.users = [f"user{index}" for index in range(user_count)]
        self.is_active = False
        node_ids = ([cluster.loaded_node.id] * desktop_count
                    + [cluster.peer.id] * -(-desktop_count // 25))
        self.desktops = [
            Desktop(self, index, node_id, get_public_host(node_id), handle_count // desktop_count)
            for index, node_id in enumerate(node_ids)]
        self._random = random.Random(0)
        self._contenders, self._tasks, self._waiters = {}, [], {}
        self.reset_results()

    def report_violation(self, description):
        self.violations[description] += 1

    def report_delay(self, description):
        """For a missed deadline, which a loaded host can cause too."""
        self.delays.append(description)

    def record_maximum(self, name, value):
        self.statistics[name] = max(self.statistics[name], round(value, 1))

    def list_desktops(self, node):
        return [desktop for desktop in self.desktops if desktop.node_id == node.id]

    def reset_results(self):
        self.violations, self.statistics = collections.Counter(), collections.Counter()
        self.upload_barrier = None  # It exists in an event with uploads.
        self.delays, self.grant_times = [], []  # The grants are those of the waiters.
        for desktop in self.desktops:
            desktop.allowed_loss, desktop.client.max_latency = Loss.NOTHING, 0

    async def start_desktops(self):
        for desktop in self.desktops:
            desktop.create_files(self.cluster.storage.root)
        await asyncio.to_thread(self.cluster.add_users, [*self.users, "contender"])
        await self._connect_contenders()
        await run_concurrently((desktop.connect_files() for desktop in self.desktops), 32)
        self._tasks = [asyncio.create_task(desktop.run_forever()) for desktop in self.desktops]

    def start_waiters(self):
        """Each waits, through the observer, for the database record of one desktop."""
        step = -(-len(self.desktops) // WAITER_COUNT)
        for desktop in {*self.desktops[::step], self.desktops[-1]}:
            if desktop not in self._waiters or self._waiters[desktop].done():
                self._waiters[desktop] = asyncio.create_task(self._wait_for_record(desktop))

    async def wait_for_waiters(self, desktops):
        """Returns when the waiters for the locks of `desktops` have been granted."""
        await asyncio.wait([self._waiters[each] for each in desktops if each in self._waiters])

    async def wait_until_idle(self, timeout=200):
        deadline = monotonic() + timeout
        while busy_count := sum(not each.is_idle or each.client.loss.is_set()
                                for each in self.desktops):
            if monotonic() > deadline:
                raise TimeoutError(f"{busy_count} desktops have no answer after {timeout=} s")
            await asyncio.sleep(0.1)

    async def is_record_free(self, desktop):
        client, file = self._contenders[desktop.share], desktop.files[0]
        file_id = await client.open_file(file.path)
        status = await get_status(client.lock_range(file_id, file.offset, VALUE_SIZE))
        await client.close_file(file_id)
        return status == Status.SUCCESS

    async def check_state(self):
        """Checks every handle, value and lock, and that they exclude a client of another node."""
        await run_concurrently((desktop.check_files() for desktop in self.desktops), 64)
        await self.wait_until_idle()
        await self._connect_contenders()
        for is_free in await run_concurrently(map(self.is_record_free, self.desktops), 16):
            if is_free:
                self.report_violation("a second client has got a held lock")
        sample = self._random.sample(self.desktops,
                                     min(CONTENDED_DESKTOP_COUNT, len(self.desktops)))
        for status in await run_concurrently(
                (get_status(self._contenders[desktop.share].open_file(file.path))
                 for desktop in sample for file in desktop.files[1:]), 16):
            if status != Status.SHARING_VIOLATION:
                self.report_violation(f"a second writer's open got status={status:#x}")

    async def _connect_contenders(self):
        for share in ("data", "second"):
            if share in self._contenders:
                self._contenders[share].reset_connection()
            self._contenders[share] = await self.connect_observer(share)

    def connect_observer(self, share="data"):
        return DesktopClient().log_on(get_node_host(self.cluster.observer.id), "contender", share)

    async def _wait_for_record(self, desktop):
        file = desktop.files[0]
        try:
            client = await self.connect_observer(desktop.share)
            file_id = await client.open_file(file.path)
            await client.lock_range(file_id, file.offset, VALUE_SIZE, EXCLUSIVE)
            self.grant_times.append(monotonic())
            if desktop.allowed_loss == Loss.NOTHING:
                self.report_violation("a waiter has got the lock of a healthy node's desktop")
            await client.lock_range(file_id, file.offset, VALUE_SIZE, UNLOCK)
            client.reset_connection()
        except (OSError, StatusError) as error:
            if desktop.allowed_loss < Loss.EVERYTHING:
                self.report_violation(f"a waiter got `{error}`")
