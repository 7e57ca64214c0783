"""Exchanges of one client, during each step of which a storage outage can begin.

A scenario yields its steps. It raises an exception if the outage has cost a session, a handle, a
lock or a cached write.
"""

import asyncio
import os

from desktop_client import OPEN_IF, DesktopClient, StatusError, get_status
from promise_cluster import get_public_host
from smb.raw_client import EXCLUSIVE, UNLOCK, Status

USER = "contender"
HOST, OTHER_HOST = get_public_host(1), get_public_host(2)
# From the start of the outage to that of the step, in seconds. A node's lease ends after 3 s.
STEP_OFFSETS = (-0.15, -0.1, -0.06, -0.03, 0.2, 2.7, 5)
PREPARATION_TIME = 1.5  # For the earlier steps, of which the first can start a client's deadline.


class Scenario:
    def __init__(self, path):
        self.path = path

    async def prepare_state(self):
        self.client = await DesktopClient().log_on(HOST, USER)
        self.other = await DesktopClient().log_on(OTHER_HOST, USER)

    async def run_steps(self, index, start_time, step_time):
        """Step `index` starts at `step_time` of the event loop."""
        await sleep_until(start_time)
        for step in self.list_steps()[:index]:
            await step()
        await sleep_until(step_time)
        await self.finish_steps(index)

    async def finish_steps(self, index):
        for step in self.list_steps()[index:]:
            await step()


class LeaseBreak(Scenario):
    """The holder sends a cached write and a cached lock, and then acknowledges the break."""

    async def prepare_state(self):
        await super().prepare_state()
        self.notification = asyncio.get_running_loop().create_future()
        self.client.on_break = self.store_break
        self.file_id = await self.client.open_file(self.path, "rwd", OPEN_IF, os.urandom(16))

    async def store_break(self, *notification):
        if self.notification.done():
            await self.client.acknowledge_break(*notification)
        else:
            self.notification.set_result(notification)

    async def start_open(self):
        self.opening = asyncio.create_task(self.other.open_file(self.path))

    async def check_opener(self):
        file_id = await self.opening
        assert await self.other.read_data(file_id, 0, 6) == b"cached"
        assert await get_status(self.other.lock_range(file_id, 9, 1)) == Status.LOCK_NOT_GRANTED

    def list_steps(self):
        return [self.start_open, lambda: self.notification,
                lambda: self.client.write_data(self.file_id, 0, b"cached"),
                lambda: self.client.lock_range(self.file_id, 9, 1),
                lambda: self.client.flush_file(self.file_id),
                lambda: self.client.acknowledge_break(*self.notification.result()),
                self.check_opener]


class Reconnection(Scenario):
    """A durable handle has a lock, for which another client waits."""

    host = HOST

    async def prepare_state(self):
        await super().prepare_state()
        self.lease_key = os.urandom(16)
        self.file_id = await self.client.open_file(self.path, "rwd", OPEN_IF, self.lease_key,
                                                   DHnQ=bytes(16))
        await self.client.lock_range(self.file_id, 0, 1)
        self.waiter = asyncio.create_task(
            self.other.lock_range(await self.other.open_file(self.path), 0, 1, EXCLUSIVE))
        self.successor = DesktopClient(self.client.client_guid)

    async def reset_connection(self):
        self.client.reset_connection()

    async def reconnect_handle(self):
        self.file_id = await self.successor.open_file(self.path, lease_key=self.lease_key,
                                                      DHnC=self.file_id)

    async def pass_lock(self):
        assert not self.waiter.done(), "the waiter has got the lock"
        await self.successor.lock_range(self.file_id, 0, 1, UNLOCK)
        await self.waiter

    def list_steps(self):
        return [self.reset_connection,
                *self.successor.list_logon_steps(self.host, USER, "data", self.client.session_id),
                self.reconnect_handle, self.pass_lock]

    async def finish_steps(self, index):
        """As a desktop does, it starts over if its logon or tree connect fails."""
        while True:
            try:
                return await super().finish_steps(index)
            except (OSError, StatusError, asyncio.TimeoutError):
                if self.successor.tree_id:
                    raise
            self.successor.reset_connection()
            self.successor, index = DesktopClient(self.client.client_guid), 0
            await asyncio.sleep(1)


class ReconnectionElsewhere(Reconnection):
    host = get_public_host(0)


class Logon(Scenario):
    """A second session starts on a connection whose first session has a lock. It may fail."""

    async def prepare_state(self):
        await super().prepare_state()
        self.file_id = await self.client.open_file(self.path, "rwd", OPEN_IF)
        await self.client.lock_range(self.file_id, 0, 1)
        self.first_session = self.client.exchange_session()

    def list_steps(self):
        return self.client.list_logon_steps(HOST, USER, "second")[2:]

    async def finish_steps(self, index):
        await get_status(super().finish_steps(index))
        self.client.exchange_session(self.first_session)
        await self.client.lock_range(self.file_id, 0, 1, UNLOCK)


async def sleep_until(loop_time):
    await asyncio.sleep(loop_time - asyncio.get_running_loop().time())


async def run_scenarios(storage, outage_duration):
    """Runs all steps of all scenarios in one outage. Returns their number, and the failures."""
    cases = []
    with storage.suspend_delay():
        for scenario_class in (LeaseBreak, Reconnection, ReconnectionElsewhere, Logon):
            for offset in STEP_OFFSETS:
                index, step_count = 0, 1
                while index < step_count:
                    scenario = scenario_class(f"{scenario_class.__name__}-{index}-at-{offset}-"
                                              + os.urandom(4).hex())
                    await scenario.prepare_state()
                    cases.append((scenario, index, offset))
                    index, step_count = index + 1, len(scenario.list_steps())
    start_time = asyncio.get_running_loop().time()
    outage_time = start_time + PREPARATION_TIME
    results = asyncio.gather(
        *(asyncio.wait_for(scenario.run_steps(index, start_time, outage_time + offset),
                           outage_duration + 120) for scenario, index, offset in cases),
        return_exceptions=True)
    await sleep_until(outage_time)
    with storage.block_calls():
        await asyncio.sleep(outage_duration)
    return len(cases), [f"{scenario.path}: {error!r}"
                        for (scenario, _, _), error in zip(cases, await results) if error]
