"""The roles of check_continuity.py --failover."""

import asyncio
import contextlib
import os
import struct
from time import monotonic

from continuity_load import ALL_ACCESS, LOCKED_RANGES, READ_WRITE, VALUE_SIZE, RoundEnded
from move_load import CompoundSmbSession, MoveClient, MoveLoad
from office_checker import HANDLE_CACHING, READ_CACHING
from promise_clients import DELETE, READ, WAIT_FOREVER, SessionEnded

ADDRESSES_PER_NODE = 3
UNLOCKED_RANGES = [(200, 8, True)]
MAX_STALE_USE_COUNT = 20  # Each takes a round trip and CACHE_USE_INTERVAL.
CACHE_USE_INTERVAL = 0.1
SUCCESS = ("SUCCESS",)
DELETING_METHODS = ("remove", "delete_on_close", "disposition", "compound_disposition")


class ListingSmbSession(CompoundSmbSession):
    def send_operation(self, operation):
        if operation.kind != "list":
            return super().send_operation(operation)
        operation.wire_id = self.send_message(14, struct.pack(  # FileDirectoryInformation
            "<HBB4x16sHHI2s", 33, 1, 1, operation.handle.wire_handle, 96, 2, 65536, b"*\0"))

    def handle_frame(self, frame):
        message = self.decrypt_frame(frame)
        operation, _ = self.calls.get(int.from_bytes(message[24:32], "little"), (None, None))
        super().handle_frame(frame)
        if operation and (operation.kind, operation.status) == ("list", "SUCCESS"):
            operation.sizes, offset, distance = {}, message[66], None
            while distance != 0:
                distance, size, name_size = struct.unpack_from("<I36xQ12xI", message, offset)
                name = message[offset + 64:][:name_size].decode("utf-16-le").lower()
                if name not in (".", ".."):
                    operation.sizes[name] = size
                offset += distance


class FailoverClient(MoveClient):
    """`changes` maps each name that a request changes to its size, or to None if it is absent."""

    async def create_directory(self):
        self.directory, self.sizes = f"{self.target}.dir", {}
        session = await self.get_shared_session(protocol="smb")
        await self.require_success(session, "close", await self.open_file(
            session, self.directory, READ, disposition="CREATE", creates_directory=True))

    async def resize_file(self, session, handle, name):
        size = next(self.value_numbers)
        await self.require_success(
            session, self.random.choice(["write", "truncate"]), handle, size=size, offset=size - 1,
            length=1, value=b"x", changes={name: size})
        return size

    async def change_entry(self, methods):
        """Applies one change to the round's directory, and returns its last request."""
        method = self.random.choice(methods) if self.sizes else "create"
        new_name = f"n{next(self.value_numbers)}"
        name = new_name if method in ("create", "move_in") else self.random.choice([*self.sizes])
        path, outer_path = f"{self.directory}/{name}", f"{self.target}.{new_name}"
        session = await self.get_shared_session(protocol="native" if method == "remove" else None)
        if method == "remove":
            del self.sizes[name]
            return await self.require_success(session, "remove", path=path, changes={name: None})
        if method.startswith("compound"):
            return await self.change_in_compound(method, name, new_name)
        if method in ("create", "overwrite"):
            handle = await self.open_file(
                session, path, disposition=method.upper(), changes={name: 0})
            self.sizes[name] = 0
            if self.draw_chance(0.5):
                self.sizes[name] = await self.resize_file(session, handle, name)
        elif method in ("resize", "resize_through_link"):
            handle = await self.open_file(session, path)
            if method == "resize_through_link":
                await self.require_success(session, "hard_link", handle, path=outer_path)
                await self.require_success(session, "close", handle)
                session = await self.get_shared_session()
                handle = await self.open_file(session, outer_path)
            for _ in range(self.random.choice([1, 1, 4])):
                await self.sleep_for_one_of(0, 0.05, 0.5)
                self.sizes[name] = await self.resize_file(session, handle, name)
        elif method in ("move_in", "save"):
            handle = await self.open_file(session, outer_path, disposition="CREATE")
            size = await self.resize_file(session, handle, "outside")
            await self.require_success(
                session, "rename", handle, path=path, replace=True, changes={name: size})
            self.sizes[name] = size
            if self.draw_chance(0.3):
                self.sizes[name] = await self.resize_file(session, handle, name)
        elif method == "rename":
            handle = await self.open_file(session, path)
            self.sizes[new_name] = self.sizes.pop(name)
            await self.require_success(
                session, "rename", handle, path=f"{self.directory}/{new_name}",
                changes={name: None, new_name: self.sizes[new_name]})
        elif method == "move_out":
            del self.sizes[name]
            handle = await self.open_file(session, path)
            await self.require_success(
                session, "rename", handle, path=outer_path, changes={name: None})
        else:
            del self.sizes[name]
            reader = await self.get_shared_session()
            held = self.draw_chance(0.3) and await self.open_file(
                reader, path, READ, observed_name=name)
            handle = await self.open_file(
                session, path, DELETE, delete_on_close=method == "delete_on_close",
                may_delete=name)
            if method == "disposition":
                await self.require_success(
                    session, "set_info", handle, is_delete_pending=True, pending_name=name)
                await self.sleep_for_one_of(0, 0.2)
            close = await self.require_success(session, "close", handle, changes={name: None})
            if not held:
                return close
            await self.sleep_for_one_of(0, 0.3, 3)  # The name is delete-pending meanwhile.
            session, handle = reader, held
        return await self.require_success(session, "close", handle)

    async def change_in_compound(self, method, name, new_name):
        session, size = await self.get_shared_session(protocol="smb"), self.sizes.pop(name)
        fields = dict(path=f"{self.directory}/{name}", access=DELETE, share=ALL_ACCESS,
                      expects=SUCCESS)
        if method == "compound_rename":
            self.sizes[new_name] = size
            *_, close = await session.execute_compound(
                self.target, fields, "rename", path=f"{self.directory}/{new_name}",
                changes={name: None, new_name: size}, expects=SUCCESS)
        else:
            *_, close = await session.execute_compound(
                self.target, fields, "set_info", is_delete_pending=True, pending_name=name,
                expects=SUCCESS)
            close.changes = {name: None}
        if close.status != "SUCCESS":
            raise RoundEnded
        return close

    async def list_directory(self, session):
        if session.record.protocol == "native":
            return await self.require_success(session, "list", path=self.directory)
        handle = await self.open_file(session, self.directory, READ, is_directory=True)
        listing = await self.require_success(session, "list", handle)
        await self.require_success(session, "close", handle)
        return listing

    async def cache_listing(self, session, caches):
        """Uses a listing until its lease is broken. `use_times` has the start of each round trip
        that ended without a break."""
        def handle_break(flags, key, caching):
            if key == handle.lease_key and not caching & READ_CACHING:
                handle.break_time = handle.break_time or monotonic()
            if flags & 1 and not session.has_ended and not handle.close:
                session.submit_request("acknowledge", handle.target, lease_key=key, caching=caching)

        session.on_break = handle_break
        handle, future = session.submit_request(
            "open", self.target, path=self.directory, access=READ, share=ALL_ACCESS,
            lease_key=os.urandom(16), is_directory=True, expects=SUCCESS, break_time=None)
        if (await future).status != "SUCCESS":
            return
        listing = await session.execute_request(
            "list", handle=handle, expects=SUCCESS, use_times=[])
        if listing.status == "SUCCESS" and handle.caching & READ_CACHING:
            caches.add(listing)
            try:
                while self.is_changing and not handle.break_time:
                    echo = await session.execute_request("echo")
                    if not handle.break_time:
                        listing.use_times.append(echo.sent)
                        await asyncio.sleep(CACHE_USE_INTERVAL)
            finally:
                caches.remove(listing)
        await session.execute_request("close", handle=handle, expects=SUCCESS)

    async def run_lister(self):
        """Two clients cache a listing under leases. No change follows while a cache is stale, so
        no later break hides a missing one. `state` is the directory's content after a request."""
        async def run_cacher():
            while self.is_changing:
                session = await self.connect_to_any_node("smb")
                with contextlib.suppress(SessionEnded):
                    while self.is_changing:
                        await self.cache_listing(session, caches)
                        await self.sleep_for_one_of(0, 0.03, 0.2)
                await session.log_off()

        async def wait_for_breaks(last_request):
            last_request.state = dict(self.sizes)
            while any(each.sizes != self.sizes and MAX_STALE_USE_COUNT >= sum(
                    time > last_request.answered for time in each.use_times) for each in caches):
                await asyncio.sleep(0.05)

        await self.create_directory()
        caches, self.is_changing = set(), True
        cachers = [asyncio.create_task(run_cacher()) for _ in range(2)]
        try:
            for _ in range(6):  # After 16 breaks a directory gets no lease.
                await self.sleep_for_one_of(0.05, 0.5, 2)
                await wait_for_breaks(await self.change_entry([
                    "create", "overwrite", "resize", "move_in", "save", "rename", "move_out",
                    *DELETING_METHODS, "compound_rename"]))
        except (SessionEnded, RoundEnded):  # Only a listing shows the outcome of that change.
            for _ in range(3):
                await asyncio.sleep(1.5)
                listing = await self.list_directory(await self.get_shared_session())
                self.sizes = listing.sizes
                await wait_for_breaks(listing)
        finally:
            self.is_changing = False
            await asyncio.gather(*cachers)

    async def observe_entry(self, names):
        session = await self.get_shared_session()
        if not names or self.draw_chance(0.3):
            return await self.list_directory(session)
        name = self.random.choice(names[-3:] if self.draw_chance(0.8) else names)
        fields = dict(path=f"{self.directory}/{name}", observed_name=name)
        if session.record.protocol == "native":
            return await session.execute_request(
                "stat", self.target, expects=("SUCCESS", "NAME_NOT_FOUND"), **fields)
        await session.execute_compound(self.target, dict(
            fields, access=self.random.choice([0, 0, READ]), share=ALL_ACCESS,
            expects=("SUCCESS", "NAME_NOT_FOUND", "DELETE_PENDING")), "query", observed_name=name)

    async def run_watcher(self):
        """Stats and lists a directory through all nodes while its files are written, saved and
        deleted."""
        async def run_observer():
            while self.is_changing:
                with contextlib.suppress(SessionEnded, RoundEnded):
                    await self.observe_entry(names)
                await self.sleep_for_one_of(0, 0.02, 0.1)

        await self.create_directory()
        names, self.is_changing = [], True
        observers = [asyncio.create_task(run_observer()) for _ in range(2)]
        try:
            for _ in range(20):
                await self.change_entry([
                    "create", "overwrite", "resize", "resize", "resize_through_link", "save",
                    "save", "rename", "compound_rename", "move_out", *DELETING_METHODS])
                names += [name for name in self.sizes if name not in names]
                await self.observe_entry(names)
                await self.sleep_for_one_of(0, 0.05, 0.3)
        finally:
            self.is_changing = False
            await asyncio.gather(*observers)

    async def send_colleague_requests(self, guard, behavior):
        """A bystander reads and locks beside the grant. A contender asks for the grant itself."""
        session = await self.get_shared_session()
        is_contender = behavior == "contender"
        handle = await session.execute_request(
            "open", self.target, path=self.target, share=ALL_ACCESS,
            access=READ if guard == "share_mode" and not is_contender else READ_WRITE,
            is_conflicting=is_contender and guard == "share_mode")
        if handle.status != "SUCCESS":
            return
        if guard == "lock":
            lock, future = session.submit_request(
                "lock", handle=handle, ranges=LOCKED_RANGES if is_contender else UNLOCKED_RANGES,
                timeout=WAIT_FOREVER if is_contender and self.draw_chance(0.05) else 0,
                is_conflicting=is_contender)
            await future
        if not is_contender:
            await session.execute_request("read", handle=handle, offset=0, length=VALUE_SIZE)
        await session.execute_request("close", handle=handle)

    async def run_survivor(self):
        """Holds a deny-write open or a lock through a durable or persistent handle. After a lost
        connection it returns at once, through two nodes at once, or late."""
        async def run_colleague():
            while is_holding:
                with contextlib.suppress(SessionEnded):
                    await self.send_colleague_requests(guard, behavior)
                await self.sleep_for_one_of(0.1, 0.4)

        async def connect_holder(previous_session=None):
            def acknowledge_break(flags, key, caching):
                new_session.record.break_time = monotonic()
                if flags & 1 and not new_session.has_ended:
                    new_session.submit_request(
                        "acknowledge", fields["path"], lease_key=key, caching=caching)

            new_session = await self.connect_to_any_node(
                "smb", previous_session=previous_session, is_public=is_public)
            new_session.on_break = acknowledge_break
            return new_session

        async def reconnect_handle():
            while True:
                sessions = [await connect_holder(session) for _ in range(reconnection_count)]
                attempts = await asyncio.gather(*(
                    each.submit_request("open", self.target, reconnects=handle, **fields)[1]
                    for each in sessions if not each.has_ended))
                winner = next((each for each in attempts if each.status == "SUCCESS"), None)
                for each in sessions:
                    if not winner or each.record is not winner.session:
                        await each.log_off()
                if winner:
                    return next(each for each in sessions if each.record is winner.session), winner
                if attempts and all(each.status == "NAME_NOT_FOUND" for each in attempts):
                    await asyncio.sleep(1)  # The colleague must now get the grant.
                    raise RoundEnded

        guard = self.random.choice(["share_mode", "lock"])
        behavior = self.random.choice([None, "bystander", "contender"])
        is_persistent, is_public = self.draw_chance(0.5), self.draw_chance(0.6)
        return_delay = self.random.choice([0, 0, self.random.uniform(4, 8)])
        if self.draw_chance(0.25):
            behavior, is_persistent, is_public = "contender", True, False
            return_delay = self.random.choice([self.random.uniform(10, 13), 17])
        reconnection_count = self.random.choice([1, 1, 2])
        fields = dict(
            path=self.target, access=READ_WRITE, lease_key=os.urandom(16), guard=guard,
            share=READ if guard == "share_mode" else ALL_ACCESS, is_persistent=is_persistent,
            behavior=behavior, expects=("SUCCESS", "NAME_NOT_FOUND"))
        await self.create_file(self.target, self.make_value())
        if behavior:  # Beside this open, the handle gets no write caching.
            await self.open_file(await self.get_shared_session(), self.target, READ)
        session, is_holding, colleague = await connect_holder(), True, None
        try:
            handle = await self.require_success(
                session, "open", **dict(fields, expects=("SUCCESS", "SHARING_VIOLATION")))
            if not (is_persistent or handle.caching & HANDLE_CACHING):
                return  # It is not durable.
            if guard == "lock":
                await self.require_success(session, "lock", handle, ranges=LOCKED_RANGES)
            colleague = behavior and asyncio.create_task(run_colleague())
            deadline, value = monotonic() + self.random.uniform(5, 25), None
            while monotonic() < deadline and not self.load.stop_event.is_set() or session.has_ended:
                try:
                    await session.execute_request(
                        "read", handle=handle, offset=0, length=VALUE_SIZE, expects=SUCCESS,
                        saved_value=value)
                    if self.draw_chance(0.1):
                        value, new_value = None, self.make_value()
                        await self.write_value(session, handle, new_value)
                        value = new_value
                    await self.sleep_for_one_of(0.4)
                except SessionEnded:
                    await asyncio.sleep(return_delay)
                    session, handle = await reconnect_handle()
            if guard == "lock":
                await self.require_success(session, "unlock", handle, ranges=LOCKED_RANGES)
            await self.require_success(session, "close", handle)
        finally:
            is_holding = False
            await session.log_off()
            if colleague:
                await colleague

    async def run_crowd(self):
        """Logs on many times at the addresses of one node, so that the cluster balances them."""
        node_id, node_count = self.random.randrange(self.load.node_count), self.load.node_count
        sessions = [
            await self.load.connect_session(
                self.name, "smb", node_id, address_index=node_id + node_count * index)
            for index in range(ADDRESSES_PER_NODE) for _ in range(12)]
        deadline = monotonic() + 10
        while monotonic() < deadline and not self.load.stop_event.is_set():
            await asyncio.sleep(0.2)
        await asyncio.gather(*(each.log_off() for each in sessions if each))


class FailoverLoad(MoveLoad):
    smb_session_class = ListingSmbSession
    addresses_per_node = ADDRESSES_PER_NODE

    def create_client(self, role, index):
        return FailoverClient(self, role, index)
