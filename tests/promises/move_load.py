"""The roles of check_continuity.py --moves."""

import asyncio
import contextlib
import os
import struct
from time import monotonic

from continuity_load import (
    ALL_ACCESS, LOCKED_RANGES, READ_WRITE, Client, ContinuityLoad, ContinuitySmbSession, RoundEnded,
)
from promise_clients import DELETE, READ, SMB_HEADER, Operation, SessionEnded, SessionRecord

RELATED_FLAG, RELATED_FILE_ID = 4, b"\xff" * 16
IN_PLACE_METHODS = ("write", "compound_write", "overwrite", "link_write")
REPLACING_METHODS = ("replace", "recreate", "direct_replace")


def encode_version(version):
    """Every second version has the size of its predecessor."""
    return (b"%d" % version).ljust(100 + version // 2, b".")


def split_compound(frame):
    """Yields the header's fields and the bytes of each message."""
    while frame:
        header = SMB_HEADER.unpack_from(frame)
        size = header[7] or len(frame)
        yield header, frame[:size]
        frame = frame[size:]


class CompoundSmbSession(ContinuitySmbSession):
    messages = None  # The compound that is being built.
    creates_directory = False

    def send_message(self, command, body, *arguments):
        if command == 5 and self.creates_directory:
            body = body[:40] + struct.pack("<I", 1) + body[44:]
        if self.messages is None:
            return super().send_message(command, body, *arguments)
        self.messages.append((command, body + bytes(-len(body) % 8), self.message_id))
        self.message_id += 1
        return self.message_id - 1

    def send_operation(self, operation):
        self.creates_directory = hasattr(operation, "creates_directory")
        if operation.kind != "query":
            return super().send_operation(operation)
        operation.wire_id = self.send_message(  # FileNetworkOpenInformation
            16, struct.pack("<HBBI16x16sx", 41, 1, 34, 56, operation.handle.wire_handle))

    async def execute_compound(self, target, open_fields, kind, **fields):
        """Returns the open, the request of `kind` and the close."""
        if self.has_ended:
            raise SessionEnded
        self.messages = []
        handle, future = self.submit_request(
            "open", target, wire_handle=RELATED_FILE_ID, is_compound=True, **open_fields)
        futures = [future, self.submit_request(kind, handle=handle, **fields)[1],
                   self.submit_request("close", handle=handle)[1]]
        messages, self.messages = self.messages, None
        frame = b"".join(
            SMB_HEADER.pack(
                b"\xfeSMB", 64, 1, 0, command, 64, RELATED_FLAG if index else 0,
                64 + len(body) if index < 2 else 0, message_id, self.tree_id << 32,
                self.session_id, b"") + body
            for index, (command, body, message_id) in enumerate(messages))
        self.send_frame(frame)
        operations = await asyncio.gather(*futures)
        if handle.status == "SUCCESS":
            operations[1].expects = operations[1].expects or ("SUCCESS", "END_OF_FILE")
            operations[2].expects = ("SUCCESS",)
        return operations

    def handle_frame(self, frame):
        for header, message in split_compound(self.decrypt_frame(frame)):
            operation, _ = self.calls.get(header[8], (None, None))
            super().handle_frame(message)
            if operation and (operation.kind, operation.status) == ("query", "SUCCESS"):
                operation.size = int.from_bytes(message[112:120], "little")

    def end_session(self, loss_reason=None):
        if not self.has_ended:
            self.record.last_input = self.last_input
        super().end_session(loss_reason)


class MoveClient(Client):
    async def open_for_change(self, session, path, **fields):
        """Waits until no reader denies the access."""
        for _ in range(200):
            handle = await session.execute_request(
                "open", self.target, path=path, share=ALL_ACCESS,
                expects=("SUCCESS", "SHARING_VIOLATION", "DELETE_PENDING", "NAME_COLLISION"),
                **fields)
            if handle.status == "SUCCESS":
                self.handles.append((session, handle))
                return handle
            await asyncio.sleep(0.005)
        raise RoundEnded

    async def write_file(self, path, data, disposition):
        session = await self.get_shared_session()
        handle = await self.open_for_change(
            session, path, access=ALL_ACCESS, disposition=disposition)
        await self.require_success(session, "write", handle, offset=0, length=len(data), value=data)
        return session, handle

    async def apply_change(self, method, path, data):
        stored_path = self.load.data_directory / path
        if method == "direct_write":
            with stored_path.open("r+b") as file:
                file.write(data)
        elif method == "direct_replace":
            stored_path.with_suffix(".new").write_bytes(data)
            stored_path.with_suffix(".new").chmod(0o666)
            # docs/file-semantics.md forbids it while the file is open.
            async with self.reader_locks[0], self.reader_locks[1]:
                stored_path.with_suffix(".new").rename(stored_path)
        elif method == "compound_write":
            session = await self.get_shared_session(protocol="smb")
            fields = dict(path=path, access=READ_WRITE, share=ALL_ACCESS,
                          expects=("SUCCESS", "SHARING_VIOLATION"))
            for _ in range(200):
                _, write, _ = await session.execute_compound(
                    self.target, fields, "write", offset=0, length=len(data), value=data)
                if write.status == "SUCCESS":
                    return
                await asyncio.sleep(0.005)
            raise RoundEnded
        elif method == "replace":
            session, handle = await self.write_file(f"{self.target}.tmp", data, "CREATE")
            await self.require_success(session, "rename", handle, path=path, replace=True)
            await self.require_success(session, "close", handle)
        elif method == "link_write":
            session, link_path = await self.get_shared_session(), f"{self.target}.link"
            handle = await self.open_file(session, path, READ)
            await self.require_success(session, "hard_link", handle, path=link_path)
            await self.require_success(session, "close", handle)
            await self.apply_change("write", link_path, data)
            await self.require_success(
                await self.get_shared_session(protocol="native"), "remove", path=link_path)
        else:
            if method == "recreate":
                await self.require_success(
                    await self.get_shared_session(protocol="native"), "remove", path=path)
            disposition = {"write": "OPEN", "overwrite": "OVERWRITE", "recreate": "CREATE"}[method]
            session, handle = await self.write_file(path, data, disposition)
            await self.require_success(session, "close", handle)

    async def read_version(self, session, path):
        """Reads in one of the ways that the data cache or a compound serves."""
        ways = ["deny_write", "lease", "compound_read"]
        # Only an open for data sees a direct change at once.
        way = self.random.choice(ways if self.has_direct_changes else [*ways, "compound_stat"])
        fields = dict(
            path=path, access=READ, share=ALL_ACCESS if way == "lease" else READ | DELETE,
            is_observer=True,
            expects=("SUCCESS", "SHARING_VIOLATION", "NAME_NOT_FOUND", "DELETE_PENDING"))
        if way == "compound_stat":
            fields.update(access=0, share=ALL_ACCESS)
            return await session.execute_compound(self.target, fields, "query")
        if way == "compound_read":
            return await session.execute_compound(
                self.target, fields, "read", offset=0, length=4096, data=b"")
        handle = await session.execute_request(
            "open", self.target, lease_key=os.urandom(16) if way == "lease" else None, **fields)
        if handle.status != "SUCCESS":
            return
        for _ in range(self.random.choice([3, 12]) if way == "lease" else 3):
            await session.execute_request("read", handle=handle, offset=0, length=4096, data=b"",
                                          expects=("SUCCESS", "END_OF_FILE"))
            await self.sleep_for_one_of(0.05 if way == "lease" else 0)
        await session.execute_request("close", handle=handle, expects=("SUCCESS",))

    async def run_publisher(self):
        """Changes a file in turn by each method, while two readers keep its data cached."""
        async def run_reader(lock):
            def acknowledge_break(flags, key, caching):
                if flags & 1 and not session.has_ended:
                    session.submit_request("acknowledge", target, lease_key=key, caching=caching)

            while is_publishing:
                session = await self.connect_to_any_node("smb")
                session.on_break = acknowledge_break
                with contextlib.suppress(SessionEnded):
                    while is_publishing:
                        async with lock:
                            await self.read_version(session, path)
                        await self.sleep_for_one_of(0.05, 0.15)
                await session.log_off()

        target, path, is_publishing, readers = self.target, f"{self.target}.doc", True, []
        methods = IN_PLACE_METHODS + ("replace", "recreate")
        self.reader_locks = [asyncio.Lock(), asyncio.Lock()]
        self.has_direct_changes = self.draw_chance(0.3)
        if self.has_direct_changes:
            methods = ("write", "direct_write", "direct_replace")
        try:
            for version in range(1, 13):
                change = Operation()
                change.__dict__.update(
                    kind="change", target=target, version=version, sent=monotonic(),
                    method=self.random.choice(methods) if readers else "recreate",
                    session=SessionRecord(self.name, None, None, False))
                self.load.operations.append(change)
                if readers:
                    await self.apply_change(change.method, path, encode_version(version))
                else:
                    session, handle = await self.write_file(path, encode_version(1), "CREATE")
                    await self.require_success(session, "close", handle)
                    readers = [asyncio.create_task(run_reader(lock)) for lock in self.reader_locks]
                change.answered, change.status = monotonic(), "SUCCESS"
                # The server does not cache a file for 2 s after its change.
                await asyncio.sleep(self.random.choice([0.02, 0.2, 2.6, 3]))
        finally:
            is_publishing = False
            await asyncio.gather(*readers)

    async def race_for_name(self):
        """Creates, renames to or links to one name, in different cases, through several nodes."""
        requests = []
        for index, suffix in enumerate(("abc", "ABC", "Abc", "aBC")):
            session = await self.get_shared_session()
            kind = self.random.choice(["open", "rename", "hard_link"])
            fields = dict(path=f"{self.target}.{suffix}", is_contender=True,
                          expects=("SUCCESS", "NAME_COLLISION"))
            if kind == "open":
                fields.update(access=READ_WRITE, share=ALL_ACCESS, disposition="CREATE")
            else:
                fields["handle"] = await self.open_file(
                    session, f"{self.target}.{index}", disposition="CREATE")
            requests.append((session, kind, fields))
        futures = [session.submit_request(kind, self.target, **fields)[1]
                   for session, kind, fields in requests]
        for (session, kind, _), operation in zip(requests, await asyncio.gather(*futures)):
            if (kind, operation.status) == ("open", "SUCCESS"):
                self.handles.append((session, operation))

    async def race_for_directory(self):
        """Opens or creates a file two levels below a directory that another node renames."""
        path = f"{self.target}.dir"
        for each in (path, f"{path}/inner"):
            session = await self.get_shared_session(protocol="smb")
            await self.require_success(session, "close", await self.open_file(
                session, each, READ, disposition="CREATE", creates_directory=True))
        await self.create_file(f"{path}/inner/file", self.make_value())
        renamer, opener = await self.get_shared_session(), await self.get_shared_session()
        directory = await self.open_file(renamer, path, DELETE)

        async def open_file():
            await self.sleep_for_one_of(0, 0.003, 0.01)
            handle = await opener.execute_request(
                "open", self.target, path=f"{path}/inner/{self.random.choice(['file', 'new'])}",
                access=self.random.choice([READ, READ_WRITE]), share=ALL_ACCESS,
                disposition="OPEN_IF", is_below_directory=True,
                expects=("SUCCESS", "PATH_NOT_FOUND"))
            if handle.status == "SUCCESS":
                self.handles.append((opener, handle))
                await renaming
                await opener.execute_request("read", handle=handle, offset=0, length=1)

        async def rename_directory():
            await self.sleep_for_one_of(0, 0.003, 0.01, 1)
            with contextlib.suppress(SessionEnded):
                await renamer.execute_request(
                    "rename", handle=directory, path=f"{self.target}.moved", is_directory=True,
                    expects=("SUCCESS", "ACCESS_DENIED"))

        renaming = asyncio.create_task(rename_directory())
        try:
            await open_file()
        finally:
            await renaming

    async def run_racer(self):
        await self.sleep_for_one_of(0.1)
        await (self.race_for_name() if self.draw_chance(0.5) else self.race_for_directory())

    async def run_holder(self):
        """Holds a deny-write open or a lock through a handle that is not durable."""
        guard = self.random.choice(["share_mode", "lock"])
        session = await self.connect_to_any_node("smb")
        try:
            handle = await self.open_file(
                session, self.target, READ_WRITE, READ if guard == "share_mode" else ALL_ACCESS,
                disposition="CREATE", guard=guard)
            if guard == "lock":
                await self.require_success(session, "lock", handle, ranges=LOCKED_RANGES)
            for _ in range(60):
                value = self.make_value()
                await self.write_value(session, handle, value)
                await self.send_conflicting_requests(guard)
                await self.sleep_for_one_of(0.2)
                await self.require_success(
                    session, "read", handle, offset=0, length=40, saved_value=value)
            if guard == "lock":
                await self.require_success(session, "unlock", handle, ranges=LOCKED_RANGES)
        finally:
            await session.log_off()


class MoveLoad(ContinuityLoad):
    smb_session_class = CompoundSmbSession
    uses_public_addresses = True

    def create_client(self, role, index):
        return MoveClient(self, role, index)
