"""The sessions and the role of check_continuity.py --channels."""

import asyncio
import collections
import contextlib
import dataclasses
import os
import random
import struct
from time import monotonic

from cryptography.hazmat.primitives.ciphers.algorithms import AES
from cryptography.hazmat.primitives.cmac import CMAC

from continuity_load import (
    ALL_ACCESS, END_OF_FILE_OFFSET, LOCKED_RANGES, READ_WRITE, VALUE_SIZE, RoundEnded,
)
from failover_load import FailoverClient, FailoverLoad, ListingSmbSession
from move_load import split_compound
from office_checker import WRITE_CACHING
from promise_clients import (
    READ, STATUS_NAMES, WAIT_FOREVER, Operation, SessionEnded, SmbSession, derive_key,
)

CHANNEL_COUNT = 3
MULTICHANNEL_CAPABILITY, BINDING_FLAG, SIGNED_FLAG, REPLAY_FLAG = 0x8, 0x1, 0x8, 0x20000000
BREAK_MESSAGE_ID = 2**64 - 1
SHARED_RANGES = [(offset, length, False) for offset, length, _ in LOCKED_RANGES]


class Binding(SmbSession):
    """The signed exchange that makes a new connection a channel of `session`."""

    capabilities, setup_flags = SmbSession.capabilities | MULTICHANNEL_CAPABILITY, BINDING_FLAG
    signing_key = None

    async def bind_session(self, session):
        await self.negotiate_dialect(session.host)
        self.session_id = session.session_id
        self.signing_key = derive_key(session.session_key, b"SMB2AESCMAC", b"SmbSign")
        await self.authenticate_user()

    def send_frame(self, frame):
        if self.signing_key:
            frame = frame[:16] + struct.pack("<I", SIGNED_FLAG) + frame[20:]
            signer = CMAC(AES(self.signing_key))
            signer.update(frame)
            frame = frame[:48] + signer.finalize() + frame[64:]
        super().send_frame(frame)


@dataclasses.dataclass
class Message:
    """`data` has the session's own message ID, which each channel replaces."""

    data: bytes
    operation: Operation
    is_replayable: bool
    is_replay: bool = False
    channel_sequence: int = 0


class Channel:
    def __init__(self, connection, message_id):
        self.connection, self.message_id = connection, message_id
        self.messages = {}  # The unanswered ones, by this channel's message ID.


def is_replayable(operation):
    """Returns true if a second execution, or the server's replay rules, give the same result."""
    if hasattr(operation.handle or operation, "is_compound") or hasattr(operation, "cells"):
        return False
    if operation.kind == "open":
        return bool(operation.lease_key) and not operation.reconnects
    if operation.kind == "write":
        return operation.offset != END_OF_FILE_OFFSET
    return operation.kind in ("read", "truncate", "lock", "unlock", "echo", "acknowledge")


class ChannelSmbSession(ListingSmbSession):
    """Sends each frame on a random channel. The server's closing of any channel ends the session.
    `record.events` has (time, name, value) for channel_checker.py."""

    capabilities = Binding.capabilities
    loss_probability = 0.01  # Per request or break.
    lock_counts = collections.Counter()  # By target, because a reconnection keeps the sequences.

    def __init__(self, context, record):
        super().__init__(context, record)
        self.channels, self.delayed_channels, self.bindings = [], set(), set()
        self.operations_by_id, self.nonces, self.channel_sequence = {}, set(), 0
        record.events = []

    def record_event(self, name, value=None):
        self.record.events.append((monotonic(), name, value))

    async def log_on(self, host):
        await super().log_on(host)
        self.host, connection = host, self.connection
        # The caller attaches its handlers to `connection`, and ends the session by resetting it.
        self.connection = self
        self.first_channel = Channel(connection, self.message_id)

    def attach_handlers(self, *_):
        self.add_channel(self.first_channel)
        for _ in range(CHANNEL_COUNT - 1):
            self.start_binding()

    def reset_connection(self):
        for channel in [self.first_channel, *self.channels, *self.delayed_channels]:
            channel.connection.reset_connection()

    def add_channel(self, channel):
        self.channels.append(channel)
        channel.connection.attach_handlers(
            lambda frame: self.handle_channel_frame(channel, frame), self.handle_disconnect)

    def start_binding(self):
        self.bindings.add(task := asyncio.create_task(self.bind_channel()))
        task.add_done_callback(self.bindings.remove)

    async def bind_channel(self):
        while not self.has_ended:
            binding = Binding(self.context, self.record)
            try:
                await asyncio.wait_for(binding.bind_session(self), 20)
                if not self.has_ended:
                    self.record_event("binding")
                    return self.add_channel(Channel(binding.connection, binding.message_id))
            except (OSError, asyncio.TimeoutError) as error:
                if "status=" in str(error):
                    self.record_event("refused binding", str(error))
            if binding.connection:
                binding.connection.reset_connection()
            await asyncio.sleep(0.2)

    def send_operation(self, operation):
        self.operations_by_id[self.message_id] = operation
        super().send_operation(operation)

    def send_frame(self, frame):
        if not self.channels:
            return super().send_frame(frame)
        messages = []
        for header, data in split_compound(frame):
            operation = self.operations_by_id.pop(header[8])
            if operation.kind in ("lock", "unlock"):
                self.lock_counts[operation.target] += 1
                number, index = divmod(self.lock_counts[operation.target], 64)
                data = data[:68] + struct.pack("<I", (index + 1) << 4 | number % 16) + data[72:]
            messages.append(Message(data, operation, is_replayable(operation)))
        channel, loop = random.choice(self.channels), asyncio.get_running_loop()
        if random.random() >= self.loss_probability:
            self.transmit_messages(channel, messages)
        elif (operation.kind == "write" and messages[0].is_replayable and not channel.messages
              and len(self.channels) > 1 and random.random() < 0.5):
            self.delay_write(channel, messages[0])
        else:
            self.transmit_messages(channel, messages)
            loop.call_later(random.choice([0, 0, 0.002, 0.05]), self.lose_channel, channel)

    def encode_messages(self, channel, messages):
        frame = b""
        for message in messages:
            data, message.channel_sequence = bytearray(message.data), self.channel_sequence
            flags = int.from_bytes(data[16:20], "little") | REPLAY_FLAG * message.is_replay
            struct.pack_into("<H", data, 8, self.channel_sequence)
            struct.pack_into("<I", data, 16, flags)
            struct.pack_into("<Q", data, 24, channel.message_id)
            channel.messages[channel.message_id] = message
            channel.message_id += 1
            frame += data
        return self.encrypt_frame(frame)

    def transmit_messages(self, channel, messages):
        channel.connection.send_frame(self.encode_messages(channel, messages))

    def replay_message(self, message):
        if not self.has_ended:
            message.is_replay = message.operation.was_replayed = True
            self.transmit_messages(random.choice(self.channels), [message])

    def abandon_channel(self, channel):
        self.channels.remove(channel)
        self.channel_sequence += 1
        self.start_binding()
        for message in channel.messages.values():
            self.record_event("replay", message.operation.kind)
            self.replay_message(message)

    def reset_channel(self, channel):
        if not self.has_ended and not channel.connection.is_closed:
            self.record_event("lost channel")
            channel.connection.reset_connection()
        self.delayed_channels.discard(channel)

    def lose_channel(self, channel):
        """Returns false if the channel is the last, or has a request that cannot be replayed."""
        if self.has_ended or channel not in self.channels or len(self.channels) == 1 or not all(
                each.is_replayable for each in channel.messages.values()):
            return False
        self.reset_channel(channel)
        self.abandon_channel(channel)
        return True

    def delay_write(self, channel, message):
        """The write reaches the server on its own channel only after its replay has succeeded."""
        def send_original():
            if message.operation.status == "SUCCESS":
                channel.connection.send_frame(frame)
                loop.call_later(0.5, self.reset_channel, channel)
            else:
                self.reset_channel(channel)

        def handle_late_frame(frame):
            [(header, _)] = split_compound(self.decrypt_frame(frame))
            status = STATUS_NAMES.get(header[3], hex(header[3]))
            if header[8] != BREAK_MESSAGE_ID and status != "PENDING":
                self.record_event("late write", status)
                self.reset_channel(channel)

        frame, loop = self.encode_messages(channel, [message]), asyncio.get_running_loop()
        self.delayed_channels.add(channel)
        channel.connection.attach_handlers(handle_late_frame, self.handle_disconnect)
        self.abandon_channel(channel)
        loop.call_later(random.choice([0.02, 0.2, 0.6]), send_original)

    def handle_channel_frame(self, channel, frame):
        if frame[0] == 0xFD:  # A lease break belongs to no session, so it is not encrypted.
            if frame[20:31] in self.nonces:
                self.record_event("repeated nonce", frame[:52])
            self.nonces.add(frame[20:31])
        for header, data in split_compound(self.decrypt_frame(frame)):
            status, message = STATUS_NAMES.get(header[3]), channel.messages.get(header[8])
            if header[8] == BREAK_MESSAGE_ID:
                if random.random() < self.loss_probability and self.lose_channel(channel):
                    return self.record_event("discarded break")
                self.handle_frame(data)
            elif not message or header[4] != message.data[12]:
                self.record_event("response without a request", data[:64])
            else:
                if status != "PENDING":
                    del channel.messages[header[8]]
                self.handle_response(message, status, data)

    def handle_response(self, message, status, data):
        """A request that was refused for its channel sequence, or beside its original, is sent
        again. A compound's handle has seen only one sequence."""
        is_compound = hasattr(message.operation.handle or message.operation, "is_compound")
        if status == "RETRY" and not is_compound and (
                message.is_replay or message.channel_sequence != self.channel_sequence):
            self.record_event("repeated request", message.operation.kind)
            asyncio.get_running_loop().call_later(0.01, self.replay_message, message)
        else:
            self.handle_frame(data[:20] + bytes(4) + message.data[24:32] + data[32:])


class ChannelClient(FailoverClient):
    """`expected_status` and `expected_value` hold only while both sessions of a round exist."""

    async def expect_status(self, session, kind, handle=None, status="SUCCESS", **fields):
        operation = await session.execute_request(
            kind, self.target, handle, expected_status=status, **fields)
        if (kind, operation.status) == ("open", "SUCCESS"):
            self.handles.append((session, operation))
        if operation.status != status:
            raise RoundEnded
        return operation

    async def read_value(self, session, handle, value):
        await self.expect_status(
            session, "read", handle, offset=0, length=VALUE_SIZE, expected_value=value)

    async def replay_locks(self, session, handle, colleague, other_handle):
        """A shared lock that took effect twice would outlast its unlock."""
        ranges = self.random.choice([LOCKED_RANGES, SHARED_RANGES])
        if self.draw_chance(0.5):
            await self.expect_status(session, "lock", handle, ranges=ranges)
        else:
            await self.expect_status(colleague, "lock", other_handle, ranges=LOCKED_RANGES)
            _, future = session.submit_request(
                "lock", handle=handle, ranges=ranges, timeout=WAIT_FOREVER,
                expected_status="SUCCESS")
            await self.sleep_for_one_of(0, 0.005, 0.3)
            await self.expect_status(colleague, "unlock", other_handle, ranges=LOCKED_RANGES)
            if (await future).status != "SUCCESS":
                raise RoundEnded
        await self.sleep_for_one_of(0, 0.1)
        await self.expect_status(
            colleague, "lock", other_handle, "LOCK_NOT_GRANTED", ranges=LOCKED_RANGES)
        await self.expect_status(session, "unlock", handle, ranges=ranges)
        for kind in ("lock", "unlock"):
            await self.expect_status(colleague, kind, other_handle, ranges=LOCKED_RANGES)

    async def replay_requests(self, session, colleague, path):
        """The session has a write in its cache until the colleague's open breaks the lease."""
        async def answer_break(key, caching):
            nonlocal flush
            with contextlib.suppress(SessionEnded, RoundEnded):
                handle = await opening
                if handle.caching & WRITE_CACHING and key == handle.lease_key:
                    flush = flush or asyncio.create_task(self.write_value(session, handle, value))
                    await flush
                session.submit_request("acknowledge", target, lease_key=key, caching=caching)

        def handle_break(flags, key, caching):
            if flags & 1:
                tasks.append(asyncio.create_task(answer_break(key, caching)))

        target, value, flush, tasks = self.target, self.make_value(), None, []
        session.on_break = handle_break
        opening = asyncio.create_task(self.expect_status(
            session, "open", path=path, access=READ_WRITE, share=READ_WRITE, disposition="CREATE",
            lease_key=os.urandom(16), is_persistent=self.draw_chance(0.3)))
        handle = await opening
        if not handle.caching & WRITE_CACHING:
            await self.write_value(session, handle, value)
        await self.sleep_for_one_of(0, 0.3)
        other_handle = await self.expect_status(
            colleague, "open", path=path, access=READ_WRITE, share=ALL_ACCESS, breaks_lease=True)
        await self.read_value(colleague, other_handle, value)
        for _ in range(4):
            await self.replay_locks(session, handle, colleague, other_handle)
            for _ in range(2):
                await self.write_value(session, handle, new_value := self.make_value())
            await self.sleep_for_one_of(0, 0.1)
            await self.read_value(colleague, other_handle, new_value)
        await self.expect_status(session, "close", handle)
        await self.expect_status(colleague, "close", other_handle)
        # A second handle from a replayed open would refuse this.
        await self.expect_status(colleague, "close", await self.expect_status(
            colleague, "open", path=path, access=READ, share=0))

    async def run_replayer(self):
        session = await self.connect_to_any_node("smb")
        session.loss_probability = self.random.choice([0.05, 0.3])
        colleague = await self.connect_to_any_node(self.random.choice(["smb", "native"]))
        try:
            for number in range(4):
                await self.replay_requests(session, colleague, f"{self.target}.{number}")
        finally:
            for each in (session, colleague):
                with contextlib.suppress(SessionEnded):  # It shows that the session still exists.
                    await each.execute_request(
                        "open", self.target, path=self.target, access=READ, share=ALL_ACCESS,
                        disposition="OPEN_IF")
                await each.log_off()


class ChannelLoad(FailoverLoad):
    smb_session_class = ChannelSmbSession

    def create_client(self, role, index):
        return ChannelClient(self, role, index)
