"""The roles of check_continuity.py --attributes."""

import asyncio
import contextlib
import os
import struct
from time import monotonic

from continuity_load import ALL_ACCESS, OUTSIDER, READ_WRITE
from move_load import CompoundSmbSession, MoveClient, MoveLoad, split_compound
from promise_clients import READ, SessionEnded

MAX_CACHE_AGE = 1
MIN_CONFIRMABLE_AGE = 30  # docs/names.md
NORMAL_ATTRIBUTE = 0x80


class AttributeSmbSession(CompoundSmbSession):
    """The responses to an open, a query and a close have their fields at the same offsets."""

    def send_operation(self, operation):
        if operation.kind == "close":  # With SMB2_CLOSE_FLAG_POSTQUERY_ATTRIB.
            operation.wire_id = self.send_message(
                6, struct.pack("<HH4x16s", 24, 1, operation.handle.wire_handle))
        elif operation.kind == "clear_archive":  # FileBasicInformation
            operation.wire_id = self.send_message(17, struct.pack(
                "<HBBIH6x16s32xI4x", 33, 1, 4, 40, 96, operation.handle.wire_handle,
                NORMAL_ATTRIBUTE))
        else:
            super().send_operation(operation)

    def handle_frame(self, frame):
        for header, message in split_compound(self.decrypt_frame(frame)):
            operation, _ = self.calls.get(header[8], (None, None))
            super().handle_frame(message[:20] + bytes(4) + message[24:])
            if operation and operation.status == "SUCCESS" and (
                    operation.kind in ("open", "query")
                    or operation.kind == "close" and message[66] & 1):
                operation.creation_time, operation.size, operation.attributes = struct.unpack_from(
                    "<Q32xQI", message, 72)


class AttributeClient(MoveClient):
    async def create_stored_file(self):
        """Returns the path of a new file that has none of the server's extended attributes."""
        path = self.load.data_directory / self.target
        path.write_bytes(b"x")
        path.chmod(0o666)
        await asyncio.sleep(MAX_CACHE_AGE + 0.1)
        return path

    async def run_coauthor(self):
        """Opens handles before a file's first write. Each extends it, idles and closes."""
        async def write_and_close(session, handle):
            with contextlib.suppress(SessionEnded):
                for _ in range(self.random.randint(1, 3)):
                    await self.sleep_for_one_of(0, 0, 0.3)
                    await session.execute_request(
                        "write", handle=handle, offset=next(self.value_numbers), length=1,
                        value=b"x", expects=("SUCCESS",))
                await self.sleep_for_one_of(0, 0.3, 0.6)
                if self.draw_chance(0.3):
                    await session.execute_request("query", handle=handle, expects=("SUCCESS",))
                await session.execute_request("close", handle=handle, expects=("SUCCESS",))

        if self.draw_chance(0.5):
            await self.create_stored_file()
        else:
            await self.create_file(self.target, self.make_value())
        for _ in range(self.random.randint(1, 4)):
            session = await self.get_shared_session(protocol="smb")
            await self.open_file(session, self.target, READ_WRITE)
        if self.draw_chance(0.5):
            session = await self.get_shared_session(protocol="smb")
            session.access_mask = 0x180  # Reads and writes only attributes.
            handle, future = session.submit_request(
                "open", self.target, path=self.target, access=0, share=ALL_ACCESS)
            session.access_mask = 0
            if (await future).status == "SUCCESS":
                await self.require_success(session, "clear_archive", handle)
                await self.require_success(session, "close", handle)
        await asyncio.gather(*(
            write_and_close(session, handle) for session, handle in self.handles
            if not handle.close))
        await self.observe_file(0)

    async def observe_file(self, access, user=None, **fields):
        with contextlib.suppress(SessionEnded):
            session = await self.get_shared_session(user, "smb")
            await session.execute_compound(self.target, dict(
                fields, path=self.target, access=access, share=ALL_ACCESS), "query")

    async def run_restorer(self):
        """Stats a file until one call can confirm its cached value, and then changes its size or
        its mode directly. `changed` is the time of that change, which keeps the last-write time."""
        path = await self.create_stored_file()
        deadline = monotonic() + MIN_CONFIRMABLE_AGE + self.random.uniform(8, 20)
        while monotonic() < deadline:
            if self.load.stop_event.is_set():
                return
            await self.observe_file(self.random.choice([0, 0, READ]), OUTSIDER,
                                    expects=("SUCCESS",))
            await self.sleep_for_one_of(1)
        if is_private := self.draw_chance(0.5):
            path.chmod(0o600)
        else:
            status = path.stat()
            path.write_bytes(b"xy")
            os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
        changed, uses_opens = monotonic(), is_private or self.draw_chance(0.3)
        while monotonic() < changed + 9 * MAX_CACHE_AGE:
            await self.observe_file(
                READ if uses_opens else 0, OUTSIDER, changed=changed, is_private=is_private)
            await self.sleep_for_one_of(0.3)


class AttributeLoad(MoveLoad):
    smb_session_class = AttributeSmbSession

    def create_client(self, role, index):
        return AttributeClient(self, role, index)
