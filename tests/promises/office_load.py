"""Roles for leases, durable handles, saves by rename, names, deletions and forced closes."""

import asyncio
import os
from time import monotonic

from promise_clients import HAS_PERSISTENT_HANDLES, READ, STREAM_NAME

SIZE, LEASED_COUNT, NAMES = 40, 24, "abc"


def create_office_files(data_directory, node_count):
    for name in (
        "leased",
        "saved",
        "deleted",
        "closed",
        *(f"names{index}" for index in range(node_count)),
    ):
        (data_directory / "office" / name).mkdir(parents=True)
    for path in [f"leased/{index}" for index in range(LEASED_COUNT)] + ["saved/doc0", "saved/doc1"]:
        (data_directory / "office" / path).write_bytes(b"0/40".ljust(SIZE, b"."))
        if STREAM_NAME:
            os.setxattr(data_directory / "office" / path, f"user.DosStream.{STREAM_NAME}:$DATA",
                        b"0/40".ljust(SIZE, b".") + b"\0")


class OfficeRoles:
    other_session = durable = None
    previous_session_id = 0  # A logon that names it ends it, and so disconnects its handle.

    def read_value(self, handle, **fields):
        return self.session.execute_request("read", handle=handle, offset=0, length=SIZE, **fields)

    def write_value(self, handle, **fields):
        return self.session.execute_request(
            "write", handle=handle, offset=0, length=SIZE, value=self.make_value(SIZE), **fields
        )

    async def execute_elsewhere(self, kind, target, **fields):
        """Uses a second session, on any node. The returned status is None if that is lost."""
        if self.other_session and self.draw_chance(0.01):
            await self.other_session.log_off()
        while not self.other_session or self.other_session.has_ended:
            await asyncio.sleep(0.02)
            self.other_session = await self.context.connect_session(
                f"{self.name}+", "native", self.random.randrange(self.context.node_count)
            )
        return await self.other_session.submit_request(kind, target, **fields)[1]

    async def run_cacher(self):
        """Keeps a durable handle with a lease or oplock, and reconnects it through any node."""

        def handle_break(flags, key, caching):
            if key == handle.lease_key:
                handle.breaks.append((monotonic(), caching))
            if flags & 1:
                asyncio.get_running_loop().call_later(
                    self.random.choice([0, 0.005, 0.1]), acknowledge_break, handle, key, caching
                )

        def handle_oplock_break(file_id, caching):
            if file_id != getattr(handle, "wire_handle", None):
                return  # Its handle is closed.
            needs_acknowledgement = handle.caching > 1 and not handle.breaks
            handle_break(needs_acknowledgement, handle.lease_key, caching)

        def acknowledge_break(handle, key, caching):
            if not session.has_ended and not session.record.logoff:
                if key == handle.lease_key:
                    handle.acknowledgements.append((monotonic(), caching))
                is_oplock = handle.is_oplock and key == handle.lease_key
                session.submit_request(
                    "acknowledge",
                    handle.target,
                    lease_key=handle.wire_handle if is_oplock else key,
                    is_oplock=is_oplock,
                    caching=caching,
                )

        session, self.node_id = self.session, self.random.randrange(self.context.node_count)
        self.previous_session_id = session.session_id
        session.on_break, session.on_oplock_break = handle_break, handle_oplock_break
        while self.is_running():
            previous = self.durable
            target = (
                previous.target
                if previous
                else f"office/leased/{self.random.randrange(LEASED_COUNT)}"
            )
            handle, future = session.submit_request(
                "open",
                target,
                path=target,
                access=3,
                share=previous.share if previous else self.random.choice([1, 7, 7]),
                lease_key=previous.lease_key if previous else os.urandom(16),
                is_oplock=previous.is_oplock if previous else self.draw_chance(0.3),
                is_persistent=previous.is_persistent if previous else (
                    HAS_PERSISTENT_HANDLES and self.draw_chance(0.5)
                ),
                reconnects=previous,
                breaks=[],
                acknowledgements=[],
                expects=("SUCCESS", "NAME_NOT_FOUND" if previous else "SHARING_VIOLATION"),
            )
            if (await future).status is None:
                return
            self.durable = handle if handle.status == "SUCCESS" else None
            if not previous:
                self.lock_state = False  # None if a lock or unlock was unanswered.
            while self.durable and self.is_running():
                await self.read_value(handle)
                if self.draw_chance(0.1):
                    await self.write_value(handle)
                if self.draw_chance(0.15):
                    state, self.lock_state = self.lock_state, None
                    operation = await session.execute_request(
                        "lock" if state is False else "unlock",
                        handle=handle,
                        ranges=[(100, 1, True)],
                        expects=("SUCCESS",) if state else (),
                    )
                    self.lock_state = operation.kind == "lock" and operation.status == "SUCCESS"
                await asyncio.sleep(self.random.uniform(0, 0.15))
                if self.draw_chance(0.04):
                    session.record.logoff = session.submit_request("echo")[0]
                    session.end_session()
                elif self.draw_chance(0.07) and not session.has_ended:
                    # Without a reconnection, an unexecuted close would leave it open for 60 s.
                    self.durable = handle if handle.is_persistent else None
                    await self.close_file(handle)
                    self.durable = None

    async def run_intruder(self):
        while self.is_running():
            await asyncio.sleep(self.random.uniform(0, 0.5))
            if handle := await self.open_file(
                f"office/leased/{int(LEASED_COUNT * self.random.random() ** 4)}", suffixes=[""]
            ):
                for _ in range(self.random.randint(1, 6)):
                    await self.random.choice([self.read_value, self.write_value])(handle)
                    await self.sleep_up_to(0.01)
                await self.close_file(handle)

    async def run_saver(self):
        while self.is_running():
            await self.sleep_up_to(0.05)
            target = f"office/saved/doc{self.random.randrange(2)}"
            path = f"{target}.{os.urandom(5).hex()}.tmp"
            if handle := await self.open_file(
                target, 7, path=path, disposition="CREATE", expects=("SUCCESS",)
            ):
                write = await self.write_value(handle, expects=("SUCCESS",))
                await self.session.execute_request(
                    "rename",
                    handle=handle,
                    path=target,
                    replace=True,
                    changes={"content": write.value},
                    expects=("SUCCESS",),
                )
                await self.session.execute_request("close", handle=handle, expects=("SUCCESS",))

    async def run_viewer(self):
        while self.is_running():
            await self.sleep_up_to(0.02)
            if handle := await self.open_file(
                f"office/saved/doc{self.random.randrange(2)}",
                READ,
                suffixes=[""],
                expects=("SUCCESS",),
            ):
                if (
                    read := await self.read_value(handle, expects=("SUCCESS",))
                ).status == "SUCCESS":
                    handle.observes = {"content": read.value}
                    await asyncio.sleep(self.random.choice([0, 0, 0, 0.05, 0.5]))
                    await self.read_value(handle, expects=("SUCCESS",), expected_value=read.value)
                await self.session.execute_request("close", handle=handle, expects=("SUCCESS",))

    async def run_namer(self):
        """Is the only writer of its directory. A name's value is its size, or None."""
        target, execute = f"office/names{self.node_id}", self.session.execute_request
        await asyncio.sleep(
            0 if self.session.record.name.endswith("#0") else 6
        )  # An unanswered change ends first.
        while self.is_running():
            await self.sleep_up_to(0.08)
            name, other = self.random.sample(NAMES, 2)
            if self.draw_chance(0.25):
                removal = await execute(
                    "remove",
                    target,
                    path=f"{target}/{name}",
                    changes={name: None},
                    expects=("SUCCESS", "NAME_NOT_FOUND"),
                )
                if removal.status == "UNEXPECTED_IO_ERROR":
                    await asyncio.sleep(15)  # The name can be delete-pending until a fence.
            elif handle := await self.open_file(
                target,
                7,
                path=f"{target}/{name}",
                disposition="OVERWRITE_IF",
                changes={name: 0},
                expects=("SUCCESS",),
            ):
                await self.sleep_up_to(0.02)
                size = next(self.value_numbers)
                await execute(
                    self.random.choice(["write", "truncate"]),
                    handle=handle,
                    size=size,
                    offset=size - 1,
                    length=1,
                    value=b"x",
                    changes={name: size},
                    expects=("SUCCESS",),
                )
                await self.sleep_up_to(0.02)
                if self.draw_chance(0.5):
                    await execute(
                        "rename",
                        handle=handle,
                        path=f"{target}/{other}",
                        replace=True,
                        changes={name: None, other: size},
                        expects=("SUCCESS",),
                    )
                await self.close_file(handle)

    async def run_observer(self):
        async def run_task(target):
            while self.is_running():
                await self.sleep_up_to(0.04)
                name, kind = self.random.choice(NAMES), self.random.choice(["stat", "list"])
                path = (
                    target
                    if kind == "list"
                    else f"{target}/{self.random.choice([name, name.upper()])}"
                )
                each = await self.session.execute_request(
                    kind, target, path=path, expects=("SUCCESS", "NAME_NOT_FOUND")
                )
                if kind == "list" and each.status == "SUCCESS":
                    each.observes = {name: each.sizes.get(name) for name in NAMES}
                elif each.status in each.expects:
                    each.observes = {name: getattr(each, "size", None)}

        await self.run_tasks(
            *[run_task(f"office/names{index}") for index in range(self.context.node_count)]
        )

    async def run_deleter(self):
        """Another session deletes this one's open file, which is then closed, restored or lost with
        its node."""
        execute, target = self.session.execute_request, "office/deleted"
        while self.is_running():
            path, expected = f"{target}/{os.urandom(6).hex()}", ()
            try:
                if not (
                    handle := await self.open_file(
                        target, 7, path=path, disposition="CREATE", expects=("SUCCESS",)
                    )
                ):
                    continue
                if (
                    await self.execute_elsewhere("remove", target, path=path, expects=("SUCCESS",))
                ).status == "SUCCESS":
                    expected = ("NAME_NOT_FOUND",)
                    await asyncio.sleep(self.random.uniform(0, 0.2))
                    await self.execute_elsewhere(
                        "open",
                        target,
                        path=path,
                        access=1,
                        share=7,
                        expects=("DELETE_PENDING", *expected),
                    )
                    if self.draw_chance(0.5) and not self.session.has_ended:
                        expected = ()
                        if (
                            await execute(
                                "set_info",
                                handle=handle,
                                is_delete_pending=False,
                                expects=("SUCCESS",),
                            )
                        ).status == "SUCCESS":
                            expected = ("SUCCESS",)
                        await asyncio.sleep(self.random.uniform(0, 0.3))
                await self.close_file(handle)
                if handle.close.status == "UNEXPECTED_IO_ERROR" and expected == ("NAME_NOT_FOUND",):
                    expected += ("SUCCESS",)  # The name can be delete-pending until a fence.
            finally:
                if expected and self.session.has_ended:
                    asyncio.create_task(self.check_name_later(path, expected))
            await self.execute_elsewhere("stat", target, path=path, expects=expected)

    async def check_name_later(self, path, expected):
        await asyncio.sleep(20)
        if session := await self.context.connect_session(f"{self.name}+", "native", self.node_id):
            await session.submit_request("stat", "office/deleted", path=path, expects=expected)[1]
            await session.log_off()

    async def run_closer(self):
        """An administrator inspects and closes this session's handle."""
        target = "office/closed"
        while self.is_running():
            path = f"{target}/{os.urandom(6).hex()}"
            if not (
                handle := await self.open_file(
                    target, share=0, path=path, disposition="CREATE", expects=("SUCCESS",)
                )
            ):
                continue
            await self.sleep_up_to(0.02)
            inspection = await self.execute_elsewhere(
                "admin",
                target,
                request={
                    "inspect": {"subject": "HANDLES", "file": {"share": "data", "path": path}}
                },
            )
            if (await self.write_value(handle, expects=("SUCCESS",))).status == "SUCCESS":
                inspection.expected_handle_id = handle.wire_handle
            forced = await self.execute_elsewhere(
                "admin",
                target,
                request={
                    "force_close": {
                        "session_id": self.session.session_id,
                        "handle_id": handle.wire_handle,
                    }
                },
            )
            is_closed = forced.status == "SUCCESS" and not forced.is_incomplete
            if is_closed:
                await self.execute_elsewhere("remove", target, path=path, expects=("SUCCESS",))
            forced.close_status = (
                await self.session.execute_request(
                    "close", handle=handle, expects=("FILE_CLOSED",) if is_closed else ()
                )
            ).status
            forced.expects = ("SUCCESS",)  # The session outlived the forced close.

    async def run_repeater(self):
        """Sends each transaction through two nodes. Both copies must succeed, although the second
        comparison would fail."""
        while self.is_running():
            await self.sleep_up_to(0.1)
            key = os.urandom(16)
            fields = dict(
                expects=("SUCCESS",),
                request={
                    "database_commit": {
                        "transaction_id": key,
                        "database": "repeated",
                        "comparisons": [{"key": key}],
                        "puts": [{"key": key, "value": b"1"}],
                    }
                },
            )
            _, future = self.session.submit_request("admin", "office/repeated", **fields)
            if self.draw_chance(0.5):
                await future
            await asyncio.gather(
                future, self.execute_elsewhere("admin", "office/repeated", **fields)
            )
