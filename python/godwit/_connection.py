"""Frames over one TLS connection."""

import collections
import contextlib
import errno
import os
import select
import socket
import ssl
import struct
import time
import weakref

import godwit.proto.client_pb2 as messages
from godwit._config import Address, Config
from godwit._decoder import FRAME_LENGTH, TLS_RECORD_SIZE, ResponseDecoder
from godwit._threads import exit_if_requested, poll_descriptors

MAX_FRAME_SIZE = 2 << 20

_BULK_RECEIVE_SIZE = 256 << 10
_PROBE_BACKLOG = 128  # Each planned move during one pause takes an entry.
_TCP_INFO = struct.Struct("BxBB")  # tcpi_state, tcpi_retransmits and tcpi_probes.
_TCP_ESTABLISHED = 1

_connections: "weakref.WeakSet[Connection]" = weakref.WeakSet()


class NoAnswer(TimeoutError):
    """The node's kernel has accepted the connection, but its process has not answered."""


class Connection:
    """Not thread-safe, except where stated. A failure raises OSError.

    TLS runs over memory buffers, so that one system call transfers any number of TLS records.
    """

    def __init__(self, config: Config, address: Address, timeout: float,
                 handshake_timeout: float | None = None) -> None:
        """Connects within `timeout` seconds, and completes TLS within `handshake_timeout`.

        Both count from the call, and are equal by default.
        """
        exit_if_requested()
        deadline = time.monotonic() + (handshake_timeout or timeout)
        self.address = address
        self._decoder = ResponseDecoder()
        self.responses = self._decoder.responses
        self._output: collections.deque[memoryview] = collections.deque()
        self._tls_input = ssl.MemoryBIO()
        self._tls_output = ssl.MemoryBIO()
        self._tls = config.reload_tls_context().wrap_bio(
            self._tls_input, self._tls_output, server_hostname=config.server_name
        )
        self._probe_listener: socket.socket | None = None
        self._socket = socket.create_connection(address, timeout)
        self._descriptor = self._socket.fileno()
        _connections.add(self)
        try:
            self._socket.setblocking(False)
            self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
            self._run_handshake(deadline)
        except BaseException:
            self.close()
            raise

    def open_probe_port(self) -> int:
        """Listens until the connection is closed; see NegotiateRequest.probe_port.

        Returns the port, or zero if the host has none to spare.
        """
        try:
            self._probe_listener = socket.create_server(
                (self._socket.getsockname()[0], 0), family=self._socket.family,
                backlog=_PROBE_BACKLOG
            )
        except OSError:
            return 0
        return int(self._probe_listener.getsockname()[1])

    def send(self, *payloads: bytes) -> bool:
        """Queues one frame for each payload, and returns the result of `flush`."""
        for payload in payloads:
            self._tls.write(FRAME_LENGTH.pack(len(payload)) + payload)
        self._output.append(memoryview(self._tls_output.read()))
        return self.flush()

    def send_frame(self, head: bytes, tail: bytes | memoryview) -> bool:
        """Equals `send(head + tail)`, but does not copy a large `tail` before encrypting it."""
        if len(tail) < TLS_RECORD_SIZE:
            return self.send(head + tail)
        self._tls.write(FRAME_LENGTH.pack(len(head) + len(tail)) + head)
        self._tls.write(tail)
        return self.send()

    def flush(self) -> bool:
        """Writes queued output without blocking. Returns True if none remains."""
        while self._output:
            try:
                sent_size = self._socket.send(self._output[0], socket.MSG_NOSIGNAL)
            except BlockingIOError:
                return False
            if sent_size < len(self._output[0]):
                self._output[0] = self._output[0][sent_size:]
                return False
            self._output.popleft()
        return True

    def receive(self) -> bool:
        """Appends to `responses` without blocking. Returns True if any byte arrived."""
        if not self._receive_ciphertext():
            return False
        try:
            while self._tls_input.pending or self._tls.pending():
                if not self._decoder.read_record(self._tls):
                    break
        except ssl.SSLWantReadError:
            pass
        return True

    def wait_for_response(self, timeout: float) -> messages.Response:
        deadline = time.monotonic() + timeout
        while not self.responses:
            self._wait_until(deadline)
            self.flush()
            self.receive()
        return self.responses.popleft()[0]

    def wait_until_ready(self, timeout: float, wakeup_descriptor: int | None = None) -> bool:
        """Returns True once `flush` or `receive` can make progress, or `wakeup_descriptor` is
        readable. Thread-safe."""
        events = {self._descriptor: select.POLLIN | (select.POLLOUT if self._output else 0)}
        if wakeup_descriptor is not None:
            events[wakeup_descriptor] = select.POLLIN
        return poll_descriptors(events, timeout)

    def wait_for_hangup(self, timeout: float) -> bool:
        """Returns True once either side has ended the connection; arriving data does not wake the
        caller. Thread-safe."""
        return poll_descriptors({self._descriptor: select.POLLRDHUP}, timeout)

    def is_host_answering(self) -> bool:
        """Returns False while a retransmission or a window probe is unanswered. The node's kernel
        answers those, however slow its process is. Thread-safe."""
        try:
            info = self._socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
        except OSError:
            return False
        return bool(_TCP_INFO.unpack(info) == (_TCP_ESTABLISHED, 0, 0))

    def shut_down(self) -> None:
        """Sends FIN, and wakes the threads that wait for the connection. Thread-safe."""
        with contextlib.suppress(OSError):
            self._socket.shutdown(socket.SHUT_RDWR)

    def close(self) -> None:
        self.shut_down()
        self.close_descriptors()

    def reset(self) -> None:
        """Closes with a TCP reset, after which the server keeps the session for a resume."""
        with contextlib.suppress(OSError):  # It is already closed.
            self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        self.close_descriptors()

    def close_descriptors(self) -> None:
        """Leaves the connection intact if another process shares it."""
        self._socket.close()
        if self._probe_listener:
            self._probe_listener.close()

    def _run_handshake(self, deadline: float) -> None:
        while True:
            try:
                # The last handshake message is sent together with the first frame.
                return self._tls.do_handshake()
            except ssl.SSLWantReadError:
                self.send()
            self._wait_until(deadline)
            self._receive_ciphertext()

    def _wait_until(self, deadline: float) -> None:
        if not self.wait_until_ready(max(0.0, deadline - time.monotonic())):
            raise NoAnswer("the node did not answer")

    def _receive_ciphertext(self) -> bool:
        size = _BULK_RECEIVE_SIZE if self._decoder.has_partial_frame() else TLS_RECORD_SIZE
        try:
            data = self._socket.recv(size)
        except BlockingIOError:
            return False
        if not data:
            raise ConnectionResetError(errno.ECONNRESET, "the node closed the connection")
        self._tls_input.write(data)
        return True


def _close_descriptors_after_fork() -> None:
    """A child's descriptors would keep the sessions alive after the end of their process."""
    for connection in list(_connections):
        connection.close_descriptors()


os.register_at_fork(after_in_child=_close_descriptors_after_fork)
