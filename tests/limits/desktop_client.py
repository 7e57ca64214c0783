"""An asynchronous, signed SMB 2.1 client, of which one process can run thousands."""

import asyncio
import hmac
import itertools
import os
import struct
from time import monotonic

from limit_cluster import PASSWORD
from promise_clients import STATUS_NAMES, Connection
from promise_cluster import SMB_PORT
from smb.leasing_client import LEASE, OPLOCK_BREAK
from smb.raw_client import (BYTES_PER_CREDIT, EXCLUSIVE, FAIL_IMMEDIATELY, HEADER, SHARE_BITS,
                            SIGNED, Command, Status, answer_challenge, encode_close,
                            encode_contexts, encode_lock, encode_text, encode_write)

OPEN, OPEN_IF = 1, 3
ALL_CACHING = 7
# All clients have one IP address, but none may look like the previous connection of another.
LOCAL_PORTS = itertools.cycle(range(10000, 32768))


class StatusError(Exception):
    def __init__(self, command, status):
        super().__init__(f"{Command(command).name if command != OPLOCK_BREAK else 'BREAK'}: "
                         f"{STATUS_NAMES.get(status, hex(status))}")
        self.status = status


class DesktopClient:
    """One connection. A request raises StatusError, or ConnectionError after the loss."""

    def __init__(self, client_guid=None):
        self.client_guid = client_guid or os.urandom(16)
        self.connection = None
        self.session_id = self.tree_id = self._message_id = 0
        self.max_latency = 0  # Of the requests other than waiting locks.
        self.loss = asyncio.Event()
        self.on_break = self.acknowledge_break
        self._session_key = None
        self._calls = {}

    async def connect_host(self, host):
        _, self.connection = await asyncio.wait_for(asyncio.get_running_loop().create_connection(
            Connection, host, SMB_PORT, local_addr=("0.0.0.0", next(LOCAL_PORTS))), 5)
        self.connection.attach_handlers(self._handle_frame, self.reset_connection)

    async def negotiate_dialect(self):
        await self.execute_request(
            Command.NEGOTIATE, struct.pack("<HHH2xI16s8xH", 36, 1, 1, 0, self.client_guid, 0x210))

    async def request_challenge(self):
        body = await self._send_token(b"NTLMSSP\0" + struct.pack("<II16x", 1, 0x201), 0)
        self._challenge = body[32:40]

    async def answer_challenge(self, user, previous_session_id=0):
        token, session_key = answer_challenge(self._challenge, user, PASSWORD)
        await self._send_token(token, previous_session_id)
        self._session_key = session_key

    async def connect_tree(self, share):
        path = encode_text(rf"\\server\{share}")
        await self.execute_request(Command.TREE_CONNECT,
                                   struct.pack("<H2xHH", 9, 72, len(path)) + path)

    def list_logon_steps(self, host, user, share="data", previous_session_id=0):
        return [lambda: self.connect_host(host), self.negotiate_dialect, self.request_challenge,
                lambda: self.answer_challenge(user, previous_session_id),
                lambda: self.connect_tree(share)]

    async def log_on(self, *arguments):
        """Takes the arguments of `list_logon_steps`."""
        for step in self.list_logon_steps(*arguments):
            await step()
        return self

    def exchange_session(self, session=(0, 0, None)):
        """Returns the session of the earlier requests. The default allows a further logon."""
        previous_session = self.session_id, self.tree_id, self._session_key
        self.session_id, self.tree_id, self._session_key = session
        return previous_session

    def reset_connection(self):
        if self.connection:
            self.connection.reset_connection()
        self.loss.set()
        calls, self._calls = self._calls, {}
        for future in calls.values():
            if not future.done():
                future.set_exception(ConnectionResetError("the connection has ended"))

    async def execute_request(self, command, body, is_waiting=False):
        """Returns the body of the final response."""
        if self.loss.is_set():
            raise ConnectionResetError("the connection has ended")
        start_time = monotonic()
        future = self._calls[self._message_id] = asyncio.get_running_loop().create_future()
        credit_charge = max(1, len(body) // BYTES_PER_CREDIT)
        head = HEADER.pack(b"\xfeSMB", 64, credit_charge, 0, command, 64,
                           SIGNED * bool(self._session_key), 0, self._message_id, 0, self.tree_id,
                           self.session_id, b"")
        if self._session_key:
            head = head[:48] + hmac.digest(self._session_key, head + body, "sha256")[:16]
        self._message_id += credit_charge
        self.connection.send_frame(head + body)
        try:
            frame = await future
        finally:
            if not is_waiting:
                self.max_latency = max(self.max_latency, monotonic() - start_time)
        status, *_, tree_id, session_id, _ = HEADER.unpack_from(frame)[3:]
        if status not in (Status.SUCCESS, Status.MORE_PROCESSING_REQUIRED):
            raise StatusError(command, status)
        self.session_id = session_id
        if command == Command.TREE_CONNECT:
            self.tree_id = tree_id
        return frame[HEADER.size:]

    async def open_file(self, path, share="rwd", disposition=OPEN, lease_key=None, **contexts):
        """Opens `path` for reading and writing, and returns the file ID.

        As Windows does, it repeats the request after the retryable error.
        """
        if lease_key:
            contexts["RqLs"] = struct.pack("<16sI12x", lease_key, ALL_CACHING)
        name = encode_text(path.replace("/", "\\"))
        padded_name, encoded = name + bytes(-len(name) % 8), encode_contexts(contexts)
        body = struct.pack("<HxB20xI4xII4xHHII", 57, LEASE if lease_key else 0, 0x83,
                           sum(map(SHARE_BITS.get, share)), disposition, 120, len(name),
                           120 + len(padded_name) if encoded else 0, len(encoded))
        body += padded_name + encoded
        while True:
            try:
                return (await self.execute_request(Command.CREATE, body))[64:80]
            except StatusError as error:
                if error.status != Status.FILE_NOT_AVAILABLE:
                    raise
            await asyncio.sleep(0.5)

    async def close_file(self, file_id):
        await self.execute_request(Command.CLOSE, encode_close(file_id))

    async def flush_file(self, file_id):
        await self.execute_request(Command.FLUSH, encode_close(file_id))

    async def write_data(self, file_id, offset, data):
        await self.execute_request(Command.WRITE, encode_write(file_id, offset, data))

    async def read_data(self, file_id, offset, length):
        body = struct.pack("<H2xIQ16s17x", 49, length, offset, file_id)
        return (await self.execute_request(Command.READ, body))[16:]

    async def lock_range(self, file_id, offset, length, flags=EXCLUSIVE | FAIL_IMMEDIATELY):
        await self.execute_request(Command.LOCK, encode_lock(file_id, offset, length, flags),
                                   is_waiting=flags == EXCLUSIVE)

    async def acknowledge_break(self, lease_key, caching):
        await self.execute_request(OPLOCK_BREAK, struct.pack("<H6x16sI8x", 36, lease_key, caching))

    def _send_token(self, token, previous_session_id):
        body = struct.pack("<H10xHHQ", 25, 88, len(token), previous_session_id) + token
        return self.execute_request(Command.SESSION_SETUP, body)

    def _handle_frame(self, frame):
        status, _, _, _, _, message_id = HEADER.unpack_from(frame)[3:9]
        if message_id == 2**64 - 1:
            flags, lease_key, caching = struct.unpack_from("<4xI16s4xI", frame, HEADER.size)
            if flags & 1:
                self._break_task = asyncio.gather(self.on_break(lease_key, caching),
                                                  return_exceptions=True)
        elif status != Status.PENDING and not (future := self._calls.pop(message_id)).done():
            future.set_result(frame)


async def get_status(request):
    """Returns the status with which the coroutine `request` has ended."""
    try:
        await request
    except StatusError as error:
        return error.status
    return Status.SUCCESS


async def run_concurrently(coroutines, max_count):
    """Returns the results of `coroutines`, of which at most `max_count` run at once."""
    semaphore = asyncio.Semaphore(max_count)

    async def run_with_permit(coroutine):
        async with semaphore:
            return await coroutine

    return await asyncio.gather(*map(run_with_permit, coroutines))
