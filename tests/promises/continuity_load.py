"""The roles of check_continuity.py. Each round of a role uses files of its own, and is one target
of the history."""

import asyncio
import contextlib
import itertools
import os
import random
import struct
from time import monotonic

import promise_cluster
from godwit.proto.client_pb2 import Request
from office_checker import HANDLE_CACHING
from promise_clients import (
    DELETE, READ, WRITE, ClientContext, NativeSession, SessionEnded, SessionRecord, SmbSession,
)

CELL_SIZE, CELL_COUNT, VALUE_SIZE = 40, 4, 40
READ_WRITE, ALL_ACCESS = READ | WRITE, READ | WRITE | DELETE
LOCKED_RANGES = [(100, 8, True)]
OWNER, OUTSIDER, PASSWORD = "owner", "outsider", "continuity-Check-1"
FULL_CONTROL, APPEND_DATA, END_OF_FILE_OFFSET = 0x1F01FF, 4, 2**64 - 1


class ContinuitySmbSession(SmbSession):
    access_mask = 0  # The mask replaces that of each open.

    def send_message(self, command, body, *arguments):
        if command == 5 and self.access_mask:
            body = body[:24] + struct.pack("<I", self.access_mask) + body[28:]
        return super().send_message(command, body, *arguments)

    def send_operation(self, operation):
        if operation.kind != "set_info":
            return super().send_operation(operation)
        operation.wire_id = self.send_message(17, struct.pack(
            "<HBBIH6x16s?", 33, 1, 13, 1, 96, operation.handle.wire_handle,
            operation.is_delete_pending))

    def handle_frame(self, frame):
        message = self.decrypt_frame(frame)
        operation, _ = self.calls.get(int.from_bytes(message[24:32], "little"), (None, None))
        super().handle_frame(frame)
        if operation and (operation.kind, operation.status) == ("read", "SUCCESS"):
            operation.data = message[message[66]:][:int.from_bytes(message[68:72], "little")]


class ContinuityNativeSession(NativeSession):
    access_mask = 0

    def send_request(self, request):
        if self.access_mask and request.HasField("open"):
            request.open.access = self.access_mask
        super().send_request(request)

    async def open_connection(self, host, request):
        if self.previous_session_id and request.HasField("session_setup"):
            request.session_setup.previous_session_id = self.previous_session_id
        return await super().open_connection(host, request)

    def send_operation(self, operation):
        if operation.kind != "set_acl":
            return super().send_operation(operation)
        self.last_id = operation.wire_id = self.last_id + 1
        entry = {"principal": {"name": operation.principal}, "access": FULL_CONTROL}
        self.send_request(Request(
            id=self.last_id, acknowledged_sequence_number=self.sequence_number,
            set_acl={"tree_id": 1, "path": operation.path, "dacl": {"entries": [entry]}}))


class RoundEnded(Exception):
    """A request has an outcome after which the round cannot continue."""


class ContinuityLoad:
    """`storages` are the nodes' FUSE mounts, or empty."""

    smb_session_class = ContinuitySmbSession
    uses_public_addresses = False  # For SMB.
    addresses_per_node = 1
    has_recycle_bin = False

    def __init__(self, config_path, seed, storages, stop_event):
        self.seed, self.storages, self.stop_event = seed, storages, stop_event
        self.operations, self.sessions, self.contexts, self.shared_sessions = [], [], {}, {}
        for user in (None, OWNER, OUTSIDER):
            context = self.contexts[user] = ClientContext(config_path)
            context.operations = self.operations
            if user:
                context.settings.update(user=user, password=PASSWORD)
        self.node_count = context.node_count

    async def connect_session(self, name, protocol, node_id, user=None, previous_session=None,
                              is_public=True, address_index=None):
        """Returns None if the node does not accept the session."""
        is_public = is_public and self.uses_public_addresses and protocol == "smb"
        if address_index is None:
            address_index = node_id + self.node_count * random.randrange(self.addresses_per_node)
        host = (promise_cluster.get_public_host(address_index) if is_public
                else promise_cluster.get_node_host(node_id))
        record = SessionRecord(name, protocol, node_id, is_public)
        record.address_index = address_index
        session_class = self.smb_session_class if protocol == "smb" else ContinuityNativeSession
        session = session_class(self.contexts[user], record)
        session.previous_session_id = previous_session.session_id if previous_session else 0
        start = monotonic()
        try:
            await asyncio.wait_for(session.log_on(host), 5 if previous_session else 3)
        except (OSError, asyncio.TimeoutError):
            if session.connection:
                session.connection.reset_connection()
            return None
        record.last_alive = start
        self.sessions.append(record)
        record.logon_time = session.last_input = monotonic()
        session.monitor = asyncio.create_task(session.monitor_connection())
        session.connection.attach_handlers(session.handle_frame, session.handle_disconnect)
        return session

    def create_client(self, role, index):
        return Client(self, role, index)

    async def run_clients(self, client_counts):
        """Returns the names of the clients that have not finished 60 s after the stop event."""
        tasks = [
            asyncio.create_task(self.create_client(role, index).run_rounds(), name=f"{role}{index}")
            for role, count in client_counts.items() for index in range(count)]
        while not self.stop_event.is_set():
            await asyncio.sleep(0.1)
        finished, pending = await asyncio.wait(tasks, timeout=60)
        for task in finished:
            task.result()
        for session in self.shared_sessions.values():
            with contextlib.suppress(asyncio.TimeoutError):
                await asyncio.wait_for(session.log_off(), 10)
        return [task.get_name() for task in pending]


class Client:
    def __init__(self, load, role, index):
        self.load, self.role, self.name = load, role, f"{role}{index}"
        self.random = random.Random(f"{load.seed}/{self.name}")
        self.value_numbers = itertools.count(1)

    async def run_rounds(self):
        for number in itertools.count():
            if self.load.stop_event.is_set():
                return
            self.target, self.handles = f"{self.role}/{self.name}-{number}", []
            with contextlib.suppress(SessionEnded, RoundEnded):
                await getattr(self, f"run_{self.role}")()
            for session, handle in self.handles:
                if handle.close is None and not session.has_ended:
                    await session.submit_request("close", handle=handle)[1]

    def draw_chance(self, probability):
        return self.random.random() < probability

    async def sleep_for_one_of(self, *durations):
        await asyncio.sleep(self.random.choice(durations) * self.random.random())

    def make_value(self):
        return f"{self.name}:{next(self.value_numbers)}/{VALUE_SIZE}".encode()

    async def connect_to_any_node(self, protocol, **options):
        while True:
            node_ids = self.random.sample(range(self.load.node_count), self.load.node_count)
            for node_id in node_ids:
                if session := await self.load.connect_session(
                        self.name, protocol, node_id, **options):
                    return session
            await asyncio.sleep(0.1)

    async def get_shared_session(self, user=None, protocol=None):
        """Returns a session on a random node, which other clients use too."""
        sessions = self.load.shared_sessions
        while True:
            key = (protocol or self.random.choice(["smb", "native"]),
                   self.random.randrange(self.load.node_count), user)
            if key in sessions and not sessions[key].has_ended:
                return sessions[key]
            if session := await self.load.connect_session("shared-{}{}{}".format(*key), *key):
                if key in sessions and not sessions[key].has_ended:
                    await session.log_off()
                else:
                    sessions[key] = session
            else:
                await asyncio.sleep(0.05)

    async def require_success(self, session, kind, handle=None, **fields):
        fields.setdefault("expects", ("SUCCESS",))
        operation = await session.execute_request(kind, self.target, handle, **fields)
        if operation.status != "SUCCESS":
            raise RoundEnded
        return operation

    async def open_file(self, session, path, access=ALL_ACCESS, share=ALL_ACCESS, **fields):
        handle = await self.require_success(
            session, "open", path=path, access=access, share=share, **fields)
        self.handles.append((session, handle))
        return handle

    async def write_value(self, session, handle, value, **fields):
        await self.require_success(
            session, "write", handle, offset=0, length=VALUE_SIZE, value=value, **fields)

    async def create_file(self, path, value, user=None, disposition="CREATE"):
        session = await self.get_shared_session(user)
        handle = await self.open_file(session, path, disposition=disposition)
        await self.write_value(session, handle, value)
        await self.require_success(session, "close", handle)

    def submit_cell_write(self, session, handle, first_index, end_index):
        cell = self.make_value().ljust(CELL_SIZE, b".")
        return session.submit_request(
            "write", handle=handle, offset=first_index * CELL_SIZE, expects=("SUCCESS",),
            length=(end_index - first_index) * CELL_SIZE, value=cell * (end_index - first_index),
            cells=dict.fromkeys(range(first_index, end_index), cell))

    async def run_overwriter(self):
        """An unlocked write blocks in the storage or loses its connection, and a later change
        overlaps it. `ordered_by` is when the first one certainly preceded any later request."""
        path, protocol = self.target, self.random.choice(["smb", "native"])
        first_session = await self.connect_to_any_node(protocol)
        rules = []
        try:
            handle = await self.open_file(first_session, path, disposition="CREATE")
            await self.submit_cell_write(first_session, handle, 0, CELL_COUNT)[1]
            second_session = await self.get_shared_session(protocol="smb")
            second_handle = await self.open_file(second_session, path)
            for _ in range(self.random.choice([0, 0, 6])):  # Repeated writes get a delegation.
                await self.submit_cell_write(first_session, handle, 0, CELL_COUNT)[1]
            await self.sleep_for_one_of(0, 0.3)
            rules = [storage.add_rule("write", path=f"data/{path}", block=True, max_count=1)
                     for storage in self.load.storages]
            first, first_future = self.submit_cell_write(
                first_session, handle, self.random.randint(0, 1), self.random.randint(2, 4))
            while rules and not first_future.done() and monotonic() < first.sent + 1:
                await asyncio.sleep(0.01)
                if any(rule.get_fault_count() for rule in rules):
                    first.ordered_by = first.blocked_by = monotonic()
                    break
            for rule in rules:
                if not rule.get_fault_count():
                    rule.disable()
            asyncio.get_running_loop().call_later(
                self.random.choice([0.2, 0.2, 1, 3, 6]), lambda: [each.disable() for each in rules])
            if self.draw_chance(0.5 if rules else 1):
                first_session.end_session()
                if protocol == "smb" or "previous_session_id" in dir(Request().session_setup):
                    successor = await self.connect_to_any_node(
                        protocol, previous_session=first_session)
                    first.ordered_by = getattr(first, "ordered_by", monotonic())
                    first_session, handle = successor, await self.open_file(successor, path)
                    await self.submit_cell_write(successor, handle, 1, 2)[1]
            empty_cells = dict.fromkeys(range(CELL_COUNT), bytes(CELL_SIZE))
            kind = self.random.choice(["write", "write", "truncate", "overwrite"])
            if kind == "write":
                await self.submit_cell_write(second_session, second_handle, 1, 3)[1]
            elif kind == "truncate":
                await self.require_success(
                    second_session, "truncate", second_handle, size=0, cells=empty_cells)
            else:
                await self.open_file(
                    second_session, path, disposition="OVERWRITE", cells=empty_cells)
            await first_future
            await second_session.execute_request(
                "read", handle=second_handle, offset=0, length=CELL_COUNT * CELL_SIZE,
                expects=("SUCCESS", "END_OF_FILE"), data=b"")
        finally:
            await first_session.log_off()

    async def run_appender(self):
        """Three sessions with only append access add records to one file."""
        async def append_records():
            session = await self.connect_to_any_node(self.random.choice(["smb", "native"]))
            session.access_mask = APPEND_DATA
            with contextlib.suppress(SessionEnded, RoundEnded):
                handle = await self.open_file(session, self.target)
                for _ in range(40):
                    await self.require_success(
                        session, "write", handle, offset=END_OF_FILE_OFFSET, length=VALUE_SIZE,
                        value=self.make_value())
                    await self.sleep_for_one_of(0, 0, 0.3)
            await session.log_off()

        await self.create_file(self.target, self.make_value())
        await asyncio.gather(*(append_records() for _ in range(3)))

    async def observe_name(self, path):
        """Sets `observed` to the value of the file, or to None if an open does not find it."""
        with contextlib.suppress(SessionEnded, RoundEnded):
            session = await self.get_shared_session()
            handle = await session.execute_request(
                "open", self.target, path=path, access=READ, share=ALL_ACCESS,
                expects=("SUCCESS", "NAME_NOT_FOUND", "DELETE_PENDING"))
            if handle.status == "SUCCESS":
                self.handles.append((session, handle))
                read = await self.require_success(
                    session, "read", handle, offset=0, length=VALUE_SIZE)
                handle.observed = {path: read.value}
                await self.require_success(session, "close", handle)
            elif handle.status in handle.expects:
                handle.observed = {path: None}

    async def run_remover(self):
        """Deletes or renames a file that other nodes may have open. `state` is the content of the
        round's names after a successful request, and `possible_state` that if its session ends."""
        source, destination = f"{self.target}.a", f"{self.target}.b"
        action = self.random.choice([
            "remove", "delete_on_close", "disposition", "disposition", "cancel", "rename",
            "replace", "replace_with_new_case"])
        value, is_replacing = self.make_value(), action.startswith("replace")
        state = {source: value, destination: self.make_value() if is_replacing else None}
        for path in filter(state.get, state):
            await self.create_file(path, state[path])
        await self.require_success(
            await self.get_shared_session(protocol="native"), "stat", path=source, state=state,
            recycled_value=value if self.load.has_recycle_bin and action not in (
                "rename", "replace", "replace_with_new_case") else None)
        for _ in range(self.random.choice([0, 1, 1, 2])):
            await self.open_file(
                await self.get_shared_session(),
                destination if is_replacing and self.draw_chance(0.5) else source, READ)
        session = await self.get_shared_session(protocol="native" if action == "remove" else None)
        deleted_state = dict(state, **{source: None})
        if action == "remove":
            await self.require_success(session, "remove", path=source, state=deleted_state)
        elif action == "delete_on_close":
            handle = await self.open_file(
                session, source, DELETE, delete_on_close=True, possible_state=deleted_state)
            await self.require_success(session, "close", handle, state=deleted_state)
        elif action == "disposition" and hasattr(session, "execute_compound") and (
                self.draw_chance(0.5)):
            *_, close = await session.execute_compound(
                self.target, dict(path=source, access=DELETE, share=ALL_ACCESS), "set_info",
                is_delete_pending=True, state=deleted_state, expects=("SUCCESS",))
            if close.status != "SUCCESS":
                raise RoundEnded
        elif action in ("disposition", "cancel"):
            handle = await self.open_file(session, source, DELETE)
            await self.require_success(
                session, "set_info", handle, is_delete_pending=True, state=deleted_state)
            if action == "cancel":
                await self.sleep_for_one_of(0, 0.5)
                await self.require_success(
                    session, "set_info", handle, is_delete_pending=False, state=state)
        else:
            handle = await self.open_file(session, source, DELETE)
            await self.require_success(
                session, "rename", handle, replace=is_replacing,
                path=f"{self.target}.B" if action == "replace_with_new_case" else destination,
                state={source: None, destination: value})
        for _ in range(2):
            await self.observe_name(self.random.choice([source, source, destination]))
            await self.sleep_for_one_of(0, 0.3, 2)
        for session, handle in self.random.sample(self.handles, len(self.handles)):
            if handle.close is None and not session.has_ended:
                await session.submit_request("close", handle=handle, expects=("SUCCESS",))[1]
        if action in ("remove", "delete_on_close", "disposition") and self.draw_chance(0.6):
            # A replay of the deletion must spare the next file of that name.
            session, value = await self.get_shared_session(), self.make_value()
            handle = await self.open_file(
                session, source, disposition="CREATE", state=dict(state, **{source: b""}),
                expects=("SUCCESS", "DELETE_PENDING", "NAME_COLLISION"))
            await self.write_value(session, handle, value, state=dict(state, **{source: value}))
            await self.require_success(session, "close", handle)
        await self.observe_name(source)

    async def repeat_until_answered(self, step):
        """Repeats `step` through other nodes, as an editor does after a lost connection."""
        for _ in range(50):
            with contextlib.suppress(SessionEnded, RoundEnded):
                return await step()
            await asyncio.sleep(0.2)
        raise RoundEnded

    async def move_name(self, source, destination=None):
        """Renames or deletes `source`, unless an unanswered attempt has done so."""
        session = await self.get_shared_session(OWNER)
        handle = await session.execute_request(
            "open", self.target, path=source, access=DELETE, share=ALL_ACCESS,
            delete_on_close=not destination,
            expects=("SUCCESS", "NAME_NOT_FOUND", "DELETE_PENDING"))
        if handle.status == "NAME_NOT_FOUND":
            return
        if handle.status != "SUCCESS":
            raise RoundEnded
        self.handles.append((session, handle))
        if destination:
            await self.require_success(session, "rename", handle, path=destination, replace=True)
        await self.require_success(session, "close", handle)

    async def probe_document(self, path):
        with contextlib.suppress(SessionEnded):
            session = await self.get_shared_session(OUTSIDER)
            handle = await session.execute_request(
                "open", self.target, path=path, access=READ, share=ALL_ACCESS, is_probe=True)
            if handle.status == "SUCCESS":
                await session.execute_request("close", handle=handle)

    async def run_saver(self):
        """Saves a private document in a public directory. An outsider keeps opening it."""
        async def run_outsider():
            while is_saving:
                await self.probe_document(path)
                await self.sleep_for_one_of(0.02, 0.3)

        def write_file(new_path):
            return self.create_file(new_path, self.make_value(), OWNER, "OVERWRITE_IF")

        path = f"{self.target}.doc"
        await self.create_file(path, self.make_value(), OWNER)
        await self.probe_document(path)  # It is still public, so this shows that a probe can pass.
        await self.require_success(
            await self.get_shared_session(OWNER, "native"), "set_acl", path=path, principal=OWNER)
        is_saving, outsider = True, asyncio.create_task(run_outsider())
        try:
            for number in range(3):
                backup_path = path + self.random.choice([".bak", "~", ".1", ".part"]) + str(number)
                new_path = f"{path}.{number}.tmp" if self.draw_chance(0.5) else None
                if new_path:
                    await self.repeat_until_answered(lambda: write_file(new_path))
                if not new_path or self.draw_chance(0.8):
                    destination = self.random.choice([backup_path, None])
                    await self.repeat_until_answered(lambda: self.move_name(path, destination))
                await self.sleep_for_one_of(0, 0.3, 3)
                await self.repeat_until_answered(
                    lambda: self.move_name(new_path, path) if new_path else write_file(path))
                await self.probe_document(path)
        finally:
            is_saving = False
            await outsider

    async def send_conflicting_requests(self, kind):
        with contextlib.suppress(SessionEnded):
            session = await self.get_shared_session()
            handle = await session.execute_request(
                "open", self.target, path=self.target, access=READ_WRITE, share=ALL_ACCESS,
                is_conflicting=kind == "share_mode")
            if handle.status == "SUCCESS":
                if kind == "lock":
                    await session.execute_request(
                        "lock", handle=handle, ranges=LOCKED_RANGES, is_conflicting=True)
                await session.execute_request("close", handle=handle)

    async def run_locker(self):
        """Holds a lock through a handle that is not durable, for longer than a drain waits."""
        session = await self.connect_to_any_node("smb")
        try:
            handle = await self.open_file(session, self.target, disposition="CREATE")
            await self.require_success(session, "lock", handle, ranges=LOCKED_RANGES)
            for _ in range(40):
                await asyncio.sleep(0.2)
                await self.write_value(session, handle, self.make_value())
            await self.require_success(session, "unlock", handle, ranges=LOCKED_RANGES)
        finally:
            await session.log_off()

    async def run_editor(self):
        """Holds a deny-write open or a lock through a durable handle, which it reconnects at once
        after each lost connection. A colleague keeps sending conflicting requests."""
        async def run_colleague():
            if self.draw_chance(0.4):  # Its first request finds a disconnected handle.
                while is_editing and not session.has_ended:
                    await asyncio.sleep(0.005)
            while is_editing:
                await self.send_conflicting_requests(kind)
                await self.sleep_for_one_of(0.05, 0.3)

        async def connect_editor(previous_session=None):
            def acknowledge_break(flags, key, caching):
                new_session.record.break_time = monotonic()
                if flags & 1 and not new_session.has_ended:
                    new_session.submit_request(
                        "acknowledge", self.target, lease_key=key, caching=caching)

            new_session = await self.connect_to_any_node("smb", previous_session=previous_session)
            new_session.on_break = acknowledge_break
            return new_session

        kind, is_editing, colleague = self.random.choice(["share_mode", "lock"]), True, None
        fields = dict(path=self.target, access=READ_WRITE, lease_key=os.urandom(16),
                      share=READ if kind == "share_mode" else ALL_ACCESS, guard=kind,
                      is_persistent=self.draw_chance(0.5))
        await self.create_file(self.target, self.make_value())
        session = await connect_editor()
        try:
            handle = await self.require_success(
                session, "open", expects=("SUCCESS", "SHARING_VIOLATION"), **fields)
            if not (handle.is_persistent or handle.caching & HANDLE_CACHING):
                return  # It is not durable.
            if kind == "lock":
                await self.require_success(session, "lock", handle, ranges=LOCKED_RANGES)
            colleague = asyncio.create_task(run_colleague())
            deadline, value = monotonic() + self.random.uniform(3, 12), None
            while monotonic() < deadline or session.has_ended:
                try:
                    await session.execute_request(
                        "read", handle=handle, offset=0, length=VALUE_SIZE, expects=("SUCCESS",),
                        saved_value=value)
                    if self.draw_chance(0.2):
                        value, new_value = None, self.make_value()
                        await self.write_value(session, handle, new_value)
                        value = new_value
                    await self.sleep_for_one_of(0.3)
                    if self.draw_chance(0.01) and not session.has_ended:
                        session.end_session("reset by the client")
                except SessionEnded:
                    session = await connect_editor(session)
                    with contextlib.suppress(SessionEnded):
                        handle = await self.require_success(
                            session, "open", reconnects=handle,
                            expects=("SUCCESS", "NAME_NOT_FOUND"), **fields)
            if kind == "lock":
                await self.require_success(session, "unlock", handle, ranges=LOCKED_RANGES)
            await self.require_success(session, "close", handle)
        finally:
            is_editing = False
            await session.log_off()
            if colleague:
                await colleague
