"""The load generator. Each client runs one role in a sequence of sessions."""

import asyncio
import collections
import contextlib
import gc
import itertools
import logging
import os
import pickle
import random
import sys
import types
from time import monotonic

from office_load import OfficeRoles, create_office_files
from promise_clients import (
    DELETE,
    READ,
    STREAM_NAME,
    WAIT_FOREVER,
    WRITE,
    ClientContext,
    SessionEnded,
)

READ_WRITE, SHARE_ALL = READ | WRITE, READ | WRITE | DELETE
SLOT_SIZE, REGISTER_SIZE = 64, 40  # A locked slot begins with its register.
FILE_COUNT = 2
MOVABLE_ROLES = (
    "ranges",
    "bursts",
    "opens",
    "readers",
)  # Their files have a hard link that is renamed.


def create_files(data_directory, node_count):
    """Creates the initial files, before the cluster starts. NAME.link is a hard link to NAME."""
    previous_mask = os.umask(0)
    paths = [
        f"{role}/{index}"
        for index in range(FILE_COUNT)
        for role in ("ranges", "bursts", "delegated", "chain", "opens", "readers", "documents")
    ]
    paths += [
        f"{role}/{node_id}" for role in ("held_lock", "held_open") for node_id in range(node_count)
    ]
    paths += [f"private/{index}" for index in range(node_count * 8)]
    paths += [f"directories/{index}.a/child/file" for index in range(FILE_COUNT)]
    paths += [f"directories/held{node_id}.a/child/file" for node_id in range(node_count)]
    for path in paths:
        (data_directory / path).parent.mkdir(parents=True, exist_ok=True)
        (data_directory / path).touch()
        os.link(data_directory / path, data_directory / f"{path}.link")
        if path.startswith(MOVABLE_ROLES):
            os.link(data_directory / path, data_directory / f"{path}.a")
        if path.startswith(("delegated", "chain", "held_lock", "private")):
            (data_directory / path).write_bytes(b"0/40".ljust(SLOT_SIZE, b".") * 32)
        if STREAM_NAME:
            os.setxattr(
                data_directory / path,
                f"user.DosStream.{STREAM_NAME}:$DATA",
                (data_directory / path).read_bytes() + b"\0",
            )
    (data_directory / "markers").mkdir()
    for index in range(FILE_COUNT if STREAM_NAME else 0):
        (data_directory / f"markers/m{index}").touch()
    create_office_files(data_directory, node_count)
    os.umask(previous_mask)


def list_movable_paths(target):
    name = target.replace("/", "-")
    return [
        f"{target}.a",
        f"{target}.b",
        f"directories/0.a/child/{name}",
        f"directories/0.b/child/{name}",
    ]


def check_movable_names(data_directory):
    """Returns the violations: each renamed hard link must have exactly one name."""
    violations = []
    for target in (f"{role}/{index}" for role in MOVABLE_ROLES for index in range(FILE_COUNT)):
        paths = [path for path in list_movable_paths(target) if (data_directory / path).exists()]
        if len(paths) != 1:
            violations.append(("renamed_link_lost_or_duplicated", f"target={target} paths={paths}"))
    return violations


class Client(OfficeRoles):
    def __init__(self, context, name, role, protocol, node_id, seed, stop_event, delay_scale):
        self.context, self.name, self.role, self.protocol = (
            context,
            name,
            role,
            "smb" if STREAM_NAME else protocol,
        )
        self.node_id, self.stop_event, self.delay_scale = node_id, stop_event, delay_scale
        self.random = random.Random(f"{seed}/{name}")
        self.value_numbers = itertools.count(1)

    def is_running(self):
        return (
            not self.stop_event.is_set()
            and monotonic() < self.session_deadline
            and not self.session.has_ended
        )

    def must_unlock(self):
        """Returns True if this session's locks may delay a stop; see FaultInjector.start_stop."""
        record, requests = self.session.record, self.context.unlock_requests
        return self.protocol == "smb" and any(
            is_requested and (node_id == record.node_id or record.uses_public_address)
            for node_id, is_requested in enumerate(requests)
        )

    def draw_chance(self, probability):
        return self.random.random() < probability

    async def sleep_up_to(self, seconds):
        await asyncio.sleep(self.random.uniform(0, seconds * self.delay_scale))

    def make_value(self, length):
        return f"{self.name}:{next(self.value_numbers)}/{length}".encode()

    async def run_sessions(self):
        is_permanent = self.role in ("holder", "waiter")
        for number in itertools.count():
            if self.stop_event.is_set():
                return
            node_id, uses_public_address = self.node_id, not is_permanent and self.draw_chance(0.15)
            if not is_permanent and self.draw_chance(0.2):  # Node 0 gets more than its share.
                node_id = 0
            self.session = await self.context.connect_session(
                f"{self.name}#{number}",
                self.protocol,
                node_id,
                uses_public_address,
                self.previous_session_id,
            )
            if self.session is None:
                await asyncio.sleep(0.1)
                continue
            self.session_deadline = (
                WAIT_FOREVER if is_permanent else monotonic() + self.random.uniform(5, 40)
            )
            tasks = [getattr(self, f"run_{self.role}")()]
            if self.protocol == "native" and self.draw_chance(0.3):
                tasks.append(self.reset_connections())
            await self.run_tasks(*tasks)
            await self.session.log_off()

    async def run_tasks(self, *coroutines):
        for result in await asyncio.gather(*coroutines, return_exceptions=True):
            if isinstance(result, BaseException) and not isinstance(result, SessionEnded):
                raise result

    async def reset_connections(self):
        while self.is_running():
            await asyncio.sleep(0.2)
            if (
                self.draw_chance(0.08)
                and self.is_running()
                and not self.session.connection.is_closed
            ):
                self.session.handle_disconnect()

    async def open_file(
        self, target, access=READ_WRITE, share=SHARE_ALL, suffixes=("", "", ".link"), **fields
    ):
        """Returns the open operation if it succeeded."""
        fields.setdefault("path", target + self.random.choice(suffixes))
        operation = await self.session.execute_request(
            "open", target, access=access, share=share, **fields
        )
        return operation if operation.status == "SUCCESS" else None

    async def open_until_granted(self, target, **fields):
        while not (handle := await self.open_file(target, **fields)):
            await asyncio.sleep(0.02)
        return handle

    async def close_file(self, handle):
        if handle.close is None:
            await self.session.execute_request("close", handle=handle)

    async def lock_ranges(self, handle, ranges, timeout=0, cancel_delay=None):
        """Returns the lock operation if it succeeded."""
        if self.must_unlock():
            await asyncio.sleep(0.02)
            return None
        if self.protocol == "smb" and 0 < timeout < WAIT_FOREVER:
            timeout, cancel_delay = WAIT_FOREVER, timeout
        operation, future = self.session.submit_request(
            "lock", handle=handle, ranges=ranges, timeout=timeout
        )
        if cancel_delay == 0:
            self.session.cancel_lock(operation)
        elif cancel_delay:
            asyncio.get_running_loop().call_later(cancel_delay, self.session.cancel_lock, operation)
        await future
        return operation if operation.status == "SUCCESS" else None

    def start_unlock(self, lock, indexes=None):
        """Returns a future. Requires: the handle has no other lock with the same offset and
        length."""
        indexes = indexes or range(len(lock.ranges))
        operation, future = self.session.submit_request(
            "unlock", handle=lock.handle, ranges=[lock.ranges[index] for index in indexes]
        )
        lock.unlocks.update(dict.fromkeys(indexes, operation))
        return future

    def draw_wait(self):
        """Returns (timeout, cancel_delay) of a blocking lock."""
        return self.random.choice(
            [
                (WAIT_FOREVER, None),
                (WAIT_FOREVER, None),
                (WAIT_FOREVER, None),
                (8, None),
                (self.random.randint(1, 30) / 1000, None),
                (WAIT_FOREVER, 0),
                (WAIT_FOREVER, self.random.uniform(0.0005, 0.03)),
                (self.random.randint(1, 4000) / 1000, None),
            ]
        )

    async def update_register(self, grant, handle, offset):
        """Reads and rewrites the register under `grant`. Returns the futures of requests left in
        flight."""
        execute = self.session.execute_request
        await execute("read", handle=handle, offset=offset, length=REGISTER_SIZE, section=grant)
        _, future = self.session.submit_request(
            "write",
            handle=handle,
            offset=offset,
            length=REGISTER_SIZE,
            value=self.make_value(REGISTER_SIZE),
            section=grant,
        )
        if self.draw_chance(0.3):
            return [future]  # The unlock or close is pipelined behind the write.
        await future
        if self.draw_chance(0.03):
            await execute("flush", handle=handle)
        if self.draw_chance(0.2):
            await execute("read", handle=handle, offset=offset, length=REGISTER_SIZE, section=grant)
        return []

    async def access_byte(self, handle, offset):
        if self.draw_chance(0.5):
            await self.session.execute_request("read", handle=handle, offset=offset, length=1)
        else:
            await self.session.execute_request(
                "write", handle=handle, offset=offset, length=1, value=b"x"
            )

    def draw_range(self):
        offset = self.random.randrange(24)
        length = self.random.choice([0, 1, 2, 4, 4, 8])
        if self.draw_chance(0.02):
            length = 2**64 - 1 - max(offset - 1, 0)  # Through the last byte.
        return offset, length, self.draw_chance(0.55)

    async def run_ranges(self):
        """Four concurrent tasks share one handle, which is closed while they have requests in
        flight."""

        async def run_task(handle, used_ranges):
            while handle.close is None and self.is_running():
                await self.sleep_up_to(0.04)
                if handle.close:
                    return
                if self.draw_chance(0.25):
                    await self.access_byte(handle, self.random.randrange(30))
                    continue
                if self.draw_chance(0.02):
                    await self.session.execute_request(
                        "truncate", handle=handle, size=self.random.choice([0, 64, 64])
                    )
                    continue
                ranges = [self.draw_range() for _ in range(self.random.choice([1, 1, 1, 2, 3]))]
                keys = {each[:2] for each in ranges}
                if len(keys) < len(ranges) or keys & used_ranges:
                    continue
                used_ranges |= keys
                wait = self.draw_wait() if len(ranges) == 1 and self.draw_chance(0.7) else ()
                if lock := await self.lock_ranges(handle, ranges, *wait):
                    await self.sleep_up_to(0.004)
                    if handle.close is None and self.draw_chance(0.5):
                        await self.start_unlock(lock)
                    elif handle.close is None:
                        await asyncio.gather(
                            *[self.start_unlock(lock, [index]) for index in range(len(ranges))]
                        )
                used_ranges -= keys

        async def close_later(handle):
            await asyncio.sleep(self.random.choice([0.1, 0.5, 2, 6]) * self.random.random())
            await self.close_file(handle)

        while self.is_running():
            target = f"ranges/{self.random.randrange(FILE_COUNT)}"
            if handle := await self.open_file(
                target,
                suffixes=("", ".link", ".a", ".b", ".temporary"),
                fencing_tokens=self.draw_chance(0.1),
            ):
                used_ranges = set()
                await self.run_tasks(
                    close_later(handle), *[run_task(handle, used_ranges) for _ in range(4)]
                )

    async def run_bursts(self):
        """Sends dependent requests without waiting: stacked locks, unlocks of locks that are still
        pending, concurrent renames, and finally a close. It is unknown which lock an unlock
        releases,
        so each lock of that range counts as possibly released, and as possibly held until the
        close.
        """

        def submit_random_request(handle, locks, unlocks):
            submit = self.session.submit_request
            ranges = [
                (
                    self.random.choice([0, 0, 0, 4]),
                    self.random.choice([8, 8, 8, 0]),
                    self.draw_chance(0.6),
                )
                for _ in range(self.random.choice([1, 1, 1, 1, 2]))
            ]
            kind = self.random.choice(
                ["lock"] * 8 + ["unlock"] * 8 + ["cancel"] * 2 + ["read", "write"] * 2 + ["other"]
            )
            if kind == "lock":
                timeouts = [0, WAIT_FOREVER] + ([0.002] if self.protocol == "native" else [])
                lock, future = submit(
                    kind,
                    handle=handle,
                    ranges=ranges,
                    timeout=self.random.choice(timeouts) if len(ranges) == 1 else 0,
                )
                locks.append(lock)
            elif kind == "unlock":
                unlock, future = submit(kind, handle=handle, ranges=ranges)
                unlocks.append(unlock)
            elif kind == "cancel":
                return self.session.cancel_lock(self.random.choice(locks)) if locks else None
            elif kind != "other":
                _, future = submit(
                    kind, handle=handle, offset=self.random.randrange(14), length=1, value=b"x"
                )
            elif handle.access & DELETE and not STREAM_NAME:
                _, future = submit(
                    "rename",
                    handle=handle,
                    path=self.random.choice(list_movable_paths(handle.target)),
                )
            else:
                _, future = submit("truncate", handle=handle, size=16)
            unlocks[:] = [each for each in unlocks if each.answered is None]
            for lock, unlock in itertools.product(locks, unlocks):
                for index, (offset, length, _) in enumerate(lock.ranges):
                    if any(each[:2] == (offset, length) for each in unlock.ranges):
                        lock.unlocks.setdefault(
                            index, types.SimpleNamespace(sent=unlock.sent, answered=None)
                        )
            return future

        while self.is_running():
            await self.sleep_up_to(0.05)
            if self.must_unlock():
                continue
            target = f"bursts/{self.random.randrange(FILE_COUNT)}"
            is_movable = self.draw_chance(0.7)
            path = self.random.choice(list_movable_paths(target)) if is_movable else target
            if handle := await self.open_file(
                target, SHARE_ALL if is_movable else READ_WRITE, path=path
            ):
                futures, locks, unlocks = [], [], []
                for _ in range(self.random.randint(1, 4)):
                    futures += [
                        submit_random_request(handle, locks, unlocks)
                        for _ in range(self.random.randint(1, 10))
                    ]
                    if self.draw_chance(0.7):
                        await self.sleep_up_to(0.01)
                await asyncio.gather(self.close_file(handle), *filter(None, futures))

    async def run_delegated(self):
        """Repeats one lock, so that its node gets a delegation. Slot 31 is a shared lock of all
        nodes."""
        handle = await self.open_until_granted(f"delegated/{self.random.randrange(FILE_COUNT)}")
        while self.is_running():
            is_exclusive = self.draw_chance(0.75)
            offset = (self.node_id if is_exclusive else 31) * SLOT_SIZE
            pipelined_unlock = None
            for _ in range(self.random.randint(4, 30)):
                wait = self.draw_wait() if self.draw_chance(0.5) else ()
                lock = await self.lock_ranges(handle, [(offset, SLOT_SIZE, is_exclusive)], *wait)
                if pipelined_unlock:
                    await pipelined_unlock
                pipelined_unlock = None
                if lock:
                    futures = (
                        await self.update_register(lock, handle, offset)
                        if is_exclusive and self.draw_chance(0.3)
                        else []
                    )
                    await (
                        asyncio.sleep(self.random.uniform(0, 5))
                        if self.draw_chance(0.001)
                        else self.sleep_up_to(0.012)
                    )
                    pipelined_unlock = self.start_unlock(lock)
                    if self.draw_chance(0.8):
                        await asyncio.gather(pipelined_unlock, *futures)
                        await self.sleep_up_to(0.006)
            if pipelined_unlock:
                await pipelined_unlock

    async def run_contender(self):
        """Makes occasional requests that conflict with delegated and permanently held grants."""
        while self.is_running():
            await self.sleep_up_to(0.25)
            node_id = self.random.randrange(self.context.node_count)
            if self.draw_chance(0.2):
                if handle := await self.open_file(f"held_open/{node_id}", access=READ):
                    await self.close_file(handle)
                continue
            target, slot = self.random.choice(
                [
                    (f"held_lock/{node_id}", 0),
                    (f"chain/{self.random.randrange(FILE_COUNT)}", 0),
                    (f"private/{self.random.randrange(self.context.node_count * 8)}", 0),
                    *[
                        (f"delegated/{index}", self.random.choice([node_id, node_id, 31]))
                        for index in range(FILE_COUNT)
                    ],
                ]
            )
            if not (handle := await self.open_file(target)):
                continue
            offset = slot * SLOT_SIZE + REGISTER_SIZE + 4
            ranges = self.random.choice(
                [
                    [(offset, 0, True)],
                    [(offset, 1, False)],
                    [(offset, SLOT_SIZE, True)],
                    [(9000, 1, True), (offset, 2, True)],
                    None,
                ]
            )
            if ranges is None:
                await self.access_byte(handle, offset)
            else:
                may_wait = (
                    len(ranges) == 1
                    and target.startswith(("delegated", "chain"))
                    and self.draw_chance(0.5)
                )
                if await self.lock_ranges(handle, ranges, *(self.draw_wait() if may_wait else ())):
                    await self.sleep_up_to(0.02)
            await self.close_file(handle)

    async def run_chain(self):
        """Two handles queue for one exclusive lock, which makes hand-off chains."""

        async def run_task(target):
            while self.is_running():
                handle = await self.open_until_granted(target, fencing_tokens=self.draw_chance(0.2))
                while self.is_running() and handle.close is None:
                    await self.sleep_up_to(0.004)
                    wait = self.draw_wait() if self.draw_chance(0.3) else (WAIT_FOREVER,)
                    if not (lock := await self.lock_ranges(handle, [(0, SLOT_SIZE, True)], *wait)):
                        continue
                    futures = (
                        await self.update_register(lock, handle, 0) if self.draw_chance(0.5) else []
                    )
                    if self.draw_chance(
                        0.05
                    ):  # A second lock of the holder, inside its exclusive one.
                        nested = await self.lock_ranges(handle, [(REGISTER_SIZE, 8, False)])
                        futures.append(self.start_unlock(lock))
                        await self.sleep_up_to(0.004)
                        futures += [self.start_unlock(nested)] if nested else []
                    else:
                        futures.append(
                            self.close_file(handle)
                            if self.draw_chance(0.03)
                            else self.start_unlock(lock)
                        )
                    await asyncio.gather(*futures)

        await self.run_tasks(*[run_task(f"chain/{index}") for index in range(FILE_COUNT)])

    async def run_opens(self):
        """Random share modes and truncating dispositions. `readers` files are mostly opened
        read-only."""

        async def run_task():
            while self.is_running():
                await self.sleep_up_to(0.03)
                role = self.random.choice(["opens", "readers", "readers"])
                access, share, disposition = READ, READ | DELETE, "OPEN"
                if role == "opens" or self.draw_chance(0.02):
                    access, share = self.random.randrange(8), self.random.choice(
                        [7, 7, 3, self.random.randrange(8)]
                    )
                    disposition = self.random.choice(["OPEN"] * 8 + ["OVERWRITE"])
                suffixes = (
                    ("", "", "", ".link", ".a", ".b", ".temporary")
                    if role == "opens"
                    else ("", "", "", ".link")
                )
                if handle := await self.open_file(
                    f"{role}/{self.random.randrange(FILE_COUNT)}",
                    access,
                    share,
                    suffixes,
                    disposition=disposition,
                ):
                    await self.sleep_up_to(0.01)
                    await self.close_file(handle)

        await self.run_tasks(run_task(), run_task(), run_task())

    async def run_links(self):
        """Renames, links and unlinks names of files that others have open and locked."""
        while self.is_running():
            await self.sleep_up_to(0.15)
            target = (
                self.random.choice(["ranges", "opens", "readers"])
                + f"/{self.random.randrange(FILE_COUNT)}"
            )
            action = self.random.choice(["rename", "rename", "hard_link", "delete"])
            source, destination = self.random.sample([".a", ".b"], 2)
            if action != "rename":
                source, destination = "" if action == "hard_link" else ".temporary", ".temporary"
            if handle := await self.open_file(
                "office/base" if STREAM_NAME else target,
                DELETE,
                path=target + source,
                delete_on_close=action == "delete",
            ):
                if action != "delete":
                    await self.session.execute_request(
                        action, handle=handle, path=target + destination
                    )
                await self.close_file(handle)

    async def run_documents(self):
        """Truncates and rewrites a file under a deny-write open."""
        execute = self.session.execute_request
        while self.is_running():
            await self.sleep_up_to(0.08)
            target = f"documents/{self.random.randrange(FILE_COUNT)}"
            if not (
                handle := await self.open_file(
                    target, share=READ, write_through=self.draw_chance(0.2)
                )
            ):
                continue
            await execute("read", handle=handle, offset=0, length=65536, section=handle)
            if (
                await execute("truncate", handle=handle, size=0, value=b"", section=handle)
            ).status == "SUCCESS":
                length = self.random.randint(REGISTER_SIZE, 3000 if STREAM_NAME else 60000)
                _, future = self.session.submit_request(
                    "write",
                    handle=handle,
                    offset=0,
                    length=length,
                    value=self.make_value(length),
                    section=handle,
                )
                if self.draw_chance(0.7):
                    await future
            await self.close_file(handle)

    async def run_directories(self):
        """Opens a file two levels below a directory, or renames that directory."""
        while self.is_running():
            await self.sleep_up_to(0.06)
            target = f"directories/{self.random.randrange(FILE_COUNT)}"
            source, destination = self.random.sample([".a", ".b"], 2)
            if self.draw_chance(0.25):
                if handle := await self.open_file(
                    target, DELETE, suffixes=[source], is_directory=True
                ):
                    await self.session.execute_request(
                        "rename", handle=handle, path=target + destination
                    )
            elif handle := await self.open_file(
                target, share=self.random.choice([0, READ_WRITE]), suffixes=[f"{source}/child/file"]
            ):
                await self.lock_ranges(handle, [(0, 1, True)])
                await self.sleep_up_to(0.05)
                await self.access_byte(handle, 0)
            if handle:
                await self.close_file(handle)

    async def run_renamer(self):
        """Keeps trying to rename the directories above the holders' files, also while those
        sessions move."""
        while self.is_running():
            await self.sleep_up_to(0.03)
            target = f"directories/held{self.random.randrange(self.context.node_count)}"
            for source, destination in ((".a", ".b"), (".b", ".a")):
                if handle := await self.open_file(
                    target, DELETE, suffixes=[source], is_directory=True
                ):
                    await self.session.execute_request(
                        "rename", handle=handle, path=target + destination
                    )
                    await self.close_file(handle)

    async def run_markers(self):
        """Creates delete-on-close files, and opens those of other clients."""
        while self.is_running():
            await self.sleep_up_to(0.04)
            disposition = self.random.choice(["CREATE", "OPEN", "OPEN_IF"])
            if handle := await self.open_file(
                f"markers/m{self.random.randrange(FILE_COUNT)}",
                READ_WRITE | DELETE,
                suffixes=[""],
                disposition=disposition,
                delete_on_close=disposition == "CREATE" or self.draw_chance(0.5),
            ):
                await self.lock_ranges(handle, [(0, 1, True)])
                await self.sleep_up_to(0.015)
                await self.close_file(handle)

    async def run_private(self):
        """Holds idle opens on eight files that few others open. Each recovery makes their records
        implied."""
        locks = collections.deque()
        for index in itertools.count():
            if not self.is_running():
                return
            await self.sleep_up_to(0.5)
            while len(locks) == 7 or (locks and self.must_unlock()):
                await self.close_file(locks.popleft())
            handle = await self.open_file(
                f"private/{self.node_id * 8 + index % 8}",
                share=self.random.choice([READ, SHARE_ALL]),
            )
            if handle:
                locks.append(handle)
                if self.draw_chance(0.5) and (
                    lock := await self.lock_ranges(handle, [(0, SLOT_SIZE, True)])
                ):
                    await asyncio.gather(*await self.update_register(lock, handle, 0))

    async def run_transactions(self):
        """Increments two keys in one transaction, and reads either, with three requests in
        flight."""

        async def run_task(may_commit):
            while self.is_running():
                target = f"keys/{self.random.randrange(FILE_COUNT)}"
                keys = [f"{target}/{name}".encode() for name in "ab"]
                read = await self.session.execute_request(
                    "get", target, key=self.random.choice(keys)
                )
                if may_commit and read.status == "SUCCESS":
                    count = int(read.value.split()[0]) if read.value else 0
                    await self.session.execute_request(
                        "commit",
                        target,
                        keys=keys,
                        expected_value=read.value,
                        value=b"%d %s" % (count + 1, self.make_value(0)),
                    )
                await self.sleep_up_to(0.1 if may_commit else 0.04)

        await self.run_tasks(run_task(True), run_task(False), run_task(False))

    async def run_holder(self):
        """Holds a lock, a deny-all open and a file below a directory for as long as its node
        lives."""
        handle = await self.open_until_granted(f"held_lock/{self.node_id}")
        lock = await self.lock_ranges(handle, [(0, SLOT_SIZE, True)], WAIT_FOREVER)
        exclusive_handle = await self.open_until_granted(f"held_open/{self.node_id}", share=0)
        await self.open_until_granted(
            f"directories/held{self.node_id}", suffixes=[".a/child/file", ".b/child/file"]
        )
        while lock and self.is_running() and not self.must_unlock():
            await asyncio.gather(*await self.update_register(lock, handle, 0))
            await asyncio.sleep(0.2)
        if lock and self.is_running():
            await self.start_unlock(lock)
        if self.is_running():  # A stop also waits for a share mode.
            await self.close_file(exclusive_handle)
        while self.is_running() and self.must_unlock():  # The stop must end this session itself.
            await asyncio.sleep(0.2)

    async def run_waiter(self):
        """Queues behind every other node's holder, which measures the release after that node's
        death."""

        async def run_task(node_id):
            handle = await self.open_until_granted(f"held_lock/{node_id}")
            while self.is_running():
                await asyncio.sleep(self.random.uniform(0.1, 0.5))
                if lock := await self.lock_ranges(handle, [(0, SLOT_SIZE, True)], WAIT_FOREVER):
                    futures = await self.update_register(lock, handle, 0)
                    await asyncio.gather(self.start_unlock(lock), *futures)

        await self.run_tasks(
            *[run_task(each) for each in range(self.context.node_count) if each != self.node_id]
        )

    async def read_final_values(self):
        for index in range(FILE_COUNT):
            for key in "" if STREAM_NAME else "ab":
                await self.session.execute_request(
                    "get", f"keys/{index}", key=f"keys/{index}/{key}".encode()
                )
            handle = await self.open_until_granted(f"documents/{index}", share=READ)
            await self.session.execute_request(
                "read", handle=handle, offset=0, length=65536, section=handle
            )
            await self.close_file(handle)
            for role in (*MOVABLE_ROLES, "delegated", "chain"):  # No share mode or lock may remain.
                if handle := await self.open_file(f"{role}/{index}", SHARE_ALL, share=0):
                    await self.lock_ranges(handle, [(0, 2**63, True)])
                    await self.close_file(handle)
        slots = [(f"chain/{index}", 0) for index in range(FILE_COUNT)]
        for node_id in range(self.context.node_count):
            slots += [
                (f"held_lock/{node_id}", 0),
                *[(f"delegated/{index}", node_id) for index in range(FILE_COUNT)],
            ]
        for target, slot in slots:
            handle = await self.open_until_granted(target)
            if lock := await self.lock_ranges(handle, [(slot * SLOT_SIZE, SLOT_SIZE, True)]):
                await self.session.execute_request(
                    "read",
                    handle=handle,
                    offset=slot * SLOT_SIZE,
                    length=REGISTER_SIZE,
                    section=lock,
                )
            await self.close_file(handle)


# The clients of each node, as (role, protocol). "mixed" is SMB on odd nodes.
NODE_CLIENTS = [
    ("holder", "native"),
    ("waiter", "native"),
    ("ranges", "native"),
    ("ranges", "smb"),
    ("bursts", "mixed"),
    ("delegated", "native"),
    ("delegated", "mixed"),
    ("contender", "mixed"),
    ("chain", "native"),
    ("chain", "mixed"),
    ("opens", "native"),
    ("opens", "smb"),
    ("links", "mixed"),
    ("documents", "mixed"),
    ("directories", "mixed"),
    ("renamer", "native"),
    ("markers", "mixed"),
    ("private", "native"),
    ("transactions", "native"),
    *[("cacher", "smb")] * 3,
    ("intruder", "mixed"),
    ("saver", "mixed"),
    ("viewer", "native"),
    ("viewer", "smb"),
    ("namer", "native"),
    ("observer", "native"),
    ("deleter", "native"),
    ("closer", "native"),
    ("repeater", "native"),
]
# The other roles need native requests, or open whole files, which the checker does not compare with
# their streams.
STREAM_ROLES = (
    "holder", "waiter", "ranges", "bursts", "delegated", "contender", "chain", "opens",
    "documents", "markers", "private", "cacher", "intruder",
)


def save_history(context, output_path):
    with open(output_path, "wb") as output:
        pickle.dump((context.sessions, context.operations), output, pickle.HIGHEST_PROTOCOL)


def run_load_process(
    config_path,
    output_path,
    process_index,
    process_count,
    seed,
    delay_scale,
    roles,
    start_event,
    stop_event,
    unlock_requests,
):
    async def run_clients():
        local_stop_event = asyncio.Event()
        entries = [
            (node_id, index, *client)
            for node_id in range(context.node_count)
            for index, client in enumerate(NODE_CLIENTS)
            if (not roles or client[0] in roles) and (not STREAM_NAME or client[0] in STREAM_ROLES)
        ]
        random.Random(seed).shuffle(entries)
        tasks = []
        for node_id, index, role, protocol in entries[process_index::process_count]:
            if protocol == "mixed":
                protocol = "smb" if node_id % 2 else "native"
            client = Client(
                context,
                f"{role}{node_id}.{index}",
                role,
                protocol,
                node_id,
                seed,
                local_stop_event,
                delay_scale,
            )
            tasks.append(asyncio.create_task(client.run_sessions()))
        while not stop_event.is_set():
            await asyncio.sleep(0.1)
        local_stop_event.set()
        # Requests that remain unanswered after this timeout are reported by the checker.
        finished, _ = await asyncio.wait(tasks, timeout=25)
        for task in finished:
            task.result()
        save_history(context, output_path)
        os._exit(0)

    logging.getLogger("asyncio").setLevel(logging.ERROR)
    gc.disable()
    sys.setrecursionlimit(20000)
    start_event.wait()
    context = ClientContext(config_path, unlock_requests)
    asyncio.run(run_clients())


def record_final_values(config_path, output_path):
    """Reads every register and key through every node."""

    async def read_values():
        for node_id in range(context.node_count):
            client = Client(context, f"final{node_id}", None, "native", node_id, 0, None, 1)
            client.session = await context.connect_session(client.name, "native", node_id)
            with contextlib.suppress(asyncio.TimeoutError, SessionEnded):
                await asyncio.wait_for(client.read_final_values(), 20)
                await client.session.log_off()

    context = ClientContext(config_path)
    asyncio.run(read_values())
    save_history(context, output_path)
