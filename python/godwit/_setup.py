"""Finds a node that starts or resumes a session."""

import contextlib
import itertools
import random
import ssl
import threading
import time
from collections.abc import Callable, Collection, Iterator
from typing import NamedTuple

import godwit.proto.client_pb2 as messages
from godwit._config import Address, Config, parse_address
from godwit._connection import Connection, NoAnswer
from godwit._errors import (
    ConnectionFailed, Error, Retry, SessionLost, Status, UserRevoked, make_error
)
from godwit._kerberos import add_kerberos_token
from godwit._threads import start_thread

_ATTEMPT_TIMEOUT = 2.0
_MAX_SLOW_ATTEMPT_TIMEOUT = 16.0
_ATTEMPT_INTERVAL = 0.1
# A node that was slow works off the abandoned attempts first, and can refuse or reset a new one.
_RECOVERY_TIMEOUT = 5.0
_OTHER_ADDRESS_DELAY = 0.25
_LOGON_TIMEOUT = 15.0  # Password checks queue when many clients reconnect at once.

_NEGOTIATE_REQUEST_ID = 1
RECONNECTION_THREAD_NAME = "godwit-reconnect"
SETUP_REQUEST_ID = 2


class Attachment(NamedTuple):
    """A connection, and the session that it carries."""

    connection: Connection
    session: messages.SessionResponse


class _Redirect(Retry):
    """The node names the one at which the session starts or continues."""

    def __init__(self, address: str) -> None:
        super().__init__(f"redirected to {address}", Status.FILE_NOT_AVAILABLE)
        self.address = parse_address(address)


class _NodeEvicted(Retry):
    """The session's node is evicted, but not yet declared dead."""


class LoggedOff(SessionLost):
    """The session to resume has ended by its own logoff, whose response was lost."""

    def __init__(self, logoff_status: int) -> None:
        super().__init__("the session was logged off", Status.USER_SESSION_DELETED)
        self.logoff_status = logoff_status


def shuffle_addresses(addresses: Collection[Address]) -> list[Address]:
    # SystemRandom leaves the application's seeded generator unchanged.
    return random.SystemRandom().sample(list(addresses), len(addresses))


def start_session(
    config: Config, addresses: list[Address], timeout: float, stop: threading.Event | None = None,
    previous_session_id: int = 0,
) -> Attachment:
    """Logs on at the first of `addresses` that accepts, trying for `timeout` seconds.

    Without `stop`, fails as soon as no address has a running node. With it, waits for a node to
    start until it is set. The logon ends the session `previous_session_id`.
    """
    request = messages.Request(
        id=SETUP_REQUEST_ID, session_setup={"user": config.user, "password": config.password}
    )
    request.session_setup.previous_session_id = previous_session_id
    deadline = time.monotonic() + timeout
    logon_timeout = min(timeout, _LOGON_TIMEOUT)
    while True:
        failures: dict[Address, Exception] = {}
        for address in addresses:
            try:
                try:
                    return _attach(config, address, request, logon_timeout)
                except _Redirect as redirect:
                    return _follow_redirect(config, redirect, request, logon_timeout)
            except (OSError, Retry) as error:
                failures[address] = error
        if time.monotonic() >= deadline or (
            stop.is_set() if stop else not any(map(_is_transient, failures.values()))
        ):
            causes = (f"{host}:{port}: {error}" for (host, port), error in failures.items())
            raise ConnectionFailed(f"cannot start a session: {'; '.join(causes)}")
        time.sleep(_ATTEMPT_INTERVAL)


def _follow_redirect(
    config: Config, redirect: _Redirect, request: messages.Request, timeout: float
) -> Attachment:
    try:
        return _attach(config, redirect.address, request, timeout)
    except OSError as error:
        # The redirecting node names another target once it knows of the failure.
        raise Retry(f"{redirect}: {error}", Status.FILE_NOT_AVAILABLE) from error


def _is_transient(error: Exception) -> bool:
    return isinstance(error, (Retry, TimeoutError, ConnectionResetError, ssl.SSLEOFError))


def _attach(
    config: Config, address: Address, request: messages.Request, timeout: float,
    handshake_timeout: float | None = None,
) -> Attachment:
    """Sends the session_setup or session_resume `request` on a new connection."""
    if config.kerberos_host and request.HasField("session_setup"):
        request = add_kerberos_token(request, config.kerberos_host)
    with contextlib.ExitStack() as cleanup:
        connection = Connection(config, address, _ATTEMPT_TIMEOUT, handshake_timeout)
        cleanup.callback(connection.close)
        negotiation = messages.Request(id=_NEGOTIATE_REQUEST_ID, negotiate={
            "versions": [messages.PROTOCOL_VERSION_1], "probe_port": connection.open_probe_port()
        })
        connection.send(negotiation.SerializeToString(), request.SerializeToString())
        for operation in ("negotiate", request.WhichOneof("body")):
            response = connection.wait_for_response(timeout)
            if response.needs_kerberos_token:
                connection.send(
                    add_kerberos_token(request, config.kerberos_host).SerializeToString()
                )
                response = connection.wait_for_response(timeout)
            if response.HasField("session_moved"):
                raise _Redirect(response.session_moved.address)
            if response.is_session_node_evicted:
                raise _NodeEvicted("the session's node is evicted", Status.FILE_NOT_AVAILABLE)
            if response.HasField("logoff_status"):
                raise LoggedOff(response.logoff_status)
            if response.is_user_revoked:
                raise UserRevoked(response.error_message, Status.USER_SESSION_DELETED)
            if response.status == Status.USER_SESSION_DELETED:
                raise make_error(response.status, "the session's node failed or ended the session")
            if response.status != Status.SUCCESS:
                detail = f"{operation} user={config.user!r} {response.error_message}"
                raise make_error(response.status, detail.rstrip())
        cleanup.pop_all()
    return Attachment(connection, response.session)


class Reconnection:
    """Background attempts to get a connection with a session.

    `report` receives each conclusive outcome on the attempt's thread, even after `cancel`, and
    owns the connection in it.
    """

    def __init__(
        self,
        config: Config,
        timeout: float,
        report: Callable[["Reconnection", Attachment | Error], None],
    ) -> None:
        self.start_time = time.monotonic()
        self.loss_reporter: Address | None = None  # The node that knew the session to be lost.
        # Of the latest attempt that was not refused by a host without a running node.
        self.last_contact_time = self.start_time
        self._config = config
        self._timeout = timeout
        self._report = report
        self._stop = threading.Event()
        self._first_failure = threading.Event()
        self._session_address: Address | None = None  # From the latest redirect.
        self._is_host_answering: Callable[[], bool] = lambda: False
        self._session_failure: Exception | None = None  # The latest at the session's address.
        self._is_node_evicted = False
        self._recovery_deadline = 0.0

    def start_new_session(self, addresses: list[Address], previous_session_id: int) -> None:
        self._start_thread(lambda: self._log_on(addresses, previous_session_id))

    def start_resume(
        self, address: Address, request: messages.Request, is_host_answering: Callable[[], bool]
    ) -> None:
        """`is_host_answering` tests the session's silent connection, if it still has one."""
        self._is_host_answering = is_host_answering
        others = [other for other in self._config.get_all_addresses() if other != address]
        other_addresses = itertools.cycle(shuffle_addresses(others))
        session_addresses = (self._session_address or address for _ in itertools.count())
        self._start_thread(lambda: self._resume(session_addresses, request, delay=0))
        self._start_thread(lambda: self._resume(other_addresses, request, _OTHER_ADDRESS_DELAY))

    def cancel(self) -> None:
        self._stop.set()

    @staticmethod
    def _start_thread(target: Callable[[], None]) -> None:
        start_thread(RECONNECTION_THREAD_NAME, target)

    def _log_on(self, addresses: list[Address], previous_session_id: int) -> None:
        try:
            self._report(self, start_session(
                self._config, addresses, self._timeout, self._stop, previous_session_id))
        except Error as error:
            self._report(self, error)

    def _is_node_slow(self) -> bool:
        """Returns True if the process that has the session evidently exists, and is a member."""
        if self._is_node_evicted:
            return False
        if time.monotonic() < self._recovery_deadline:
            return True
        if self._session_failure is None:
            return self._is_host_answering()
        return isinstance(self._session_failure, NoAnswer)

    def _resume(
        self, addresses: Iterator[Address], request: messages.Request, delay: float
    ) -> None:
        self._first_failure.wait(delay)
        timeout = _ATTEMPT_TIMEOUT
        for address in addresses:
            if self._stop.is_set():
                return
            try:
                return self._report(self, _attach(self._config, address, request, timeout, timeout))
            except SessionLost as error:
                self.loss_reporter = address
                return self._report(self, error)
            except (OSError, Error) as error:
                if isinstance(error, TimeoutError) and delay == 0:
                    # The session's node can be overloaded. The other thread learns of its death.
                    timeout = min(2 * timeout, _MAX_SLOW_ATTEMPT_TIMEOUT)
                if isinstance(error, _Redirect):
                    self._session_address = error.address
                elif address == self._session_address:
                    self._session_address = None  # The redirecting node is asked again.
                if not isinstance(error, ConnectionRefusedError):
                    self.last_contact_time = time.monotonic()
                if delay == 0:
                    was_slow = isinstance(self._session_failure, NoAnswer)
                    if was_slow and not isinstance(error, (NoAnswer, ConnectionRefusedError)):
                        self._recovery_deadline = time.monotonic() + _RECOVERY_TIMEOUT
                    self._session_failure = error
                self._is_node_evicted |= isinstance(error, _NodeEvicted)
                # Giving up would release the locks that a slow node still enforces.
                if time.monotonic() >= self.start_time + self._timeout and not self._is_node_slow():
                    message = f"cannot resume within timeout={self._timeout} s: {error}"
                    return self._report(self, ConnectionFailed(message))
            self._first_failure.set()
            self._stop.wait(_ATTEMPT_INTERVAL)
