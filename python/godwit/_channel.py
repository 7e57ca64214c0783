"""Requests over a session that outlives its connections. docs/protocol.md has the rules."""

import contextlib
import os
import threading
import time
import weakref
from collections.abc import Callable
from os import eventfd, eventfd_read, eventfd_write  # type: ignore[attr-defined]

import godwit.proto.client_pb2 as messages
from godwit._call import Call
from godwit._config import Config, parse_address
from godwit._connection import MAX_FRAME_SIZE, Connection
from godwit._errors import Error, SessionLost, Status, make_error
from godwit._setup import SETUP_REQUEST_ID, Attachment, Reconnection, shuffle_addresses

_ECHO_INTERVAL = 1.0
_SILENCE_TIMEOUT = 2.0
_TIMER_INTERVAL = 0.25
_LOGOFF_RESUME_TIMEOUT = 1.0
_FIRST_RETRY_DELAY = 0.005
_MAX_RETRY_DELAY = 0.2


class Channel:
    """Thread-safe. Private methods require `_mutex`, except those that threads start in.

    One of the waiting callers, the reader, polls the socket and dispatches every response, so a
    single caller needs no other thread. A monitor thread takes that role only when there is no
    reader, and the connection ends or a timer is due.
    """

    def __init__(self, config: Config, attachment: Attachment, timeout: float, retry: bool) -> None:
        self.session = attachment.session
        self.epoch = 0
        self.is_closed = False
        self._config = config
        self._timeout = timeout
        self._retry = retry
        self._process_id = os.getpid()
        self._mutex = threading.Lock()
        self._state_change = threading.Condition(self._mutex)
        self._wakeup_descriptor = eventfd(0)
        self._has_reader = False
        self._is_wakeup_pending = False
        self._connection: Connection | None = attachment.connection
        self._address = attachment.connection.address
        self._reconnection: Reconnection | None = None
        self._has_session = True
        self._shares: dict[int, str] = {}  # By tree ID.
        self._calls: dict[int, Call] = {}  # Unanswered, in request ID order.
        self._last_request_id = SETUP_REQUEST_ID
        self._sequence_number = 0
        self._echo: Call | None = None
        self._silence_start_time = 0.0
        self._silence_timeout = _SILENCE_TIMEOUT
        weakref.finalize(self, os.close, self._wakeup_descriptor).atexit = False
        threading.Thread(target=self._run_monitor, name="godwit-monitor", daemon=True).start()

    def submit(
        self, request: messages.Request, handle_epoch: int, data: bytes | memoryview = b""
    ) -> Call:
        with self._mutex:
            return self._start(Call(request, handle_epoch, data))

    def execute(self, request: messages.Request, handle_epoch: int | None = None) -> Call:
        """Returns the completed call. If the wait is interrupted, by KeyboardInterrupt for
        example, any handle or lock that the request acquires is released."""
        with self._mutex:
            call = self._start(Call(request, handle_epoch))
            try:
                while call.outcome is None:
                    self._wait_for_event(_TIMER_INTERVAL)
            except BaseException:
                call.is_abandoned = True
                self._undo(call)
                self._cancel(call)
                raise
            return call

    def wait_until(self, predicate: Callable[[], bool], timeout: float | None = None) -> bool:
        """Processes responses until `predicate` holds. Returns False after `timeout` seconds."""
        deadline = float("inf") if timeout is None else time.monotonic() + timeout
        with self._mutex:
            while not predicate():
                remaining_time = max(0.0, deadline - time.monotonic())
                self._wait_for_event(min(remaining_time, _TIMER_INTERVAL))
                if remaining_time == 0:
                    return predicate()
            return True

    def cancel(self, call: Call) -> None:
        with self._mutex:
            self._cancel(call)

    def close(self) -> None:
        """Logs off. Raises if a written file could not be saved, but not if the session is lost."""
        with self._mutex:
            if self.is_closed or not self._has_session:
                return self._shut_down()
            logoff = self._start(Call(messages.Request(logoff={}), self.epoch))
            try:
                while logoff.outcome is None and not self._has_resume_stalled():
                    self._wait_for_event(_TIMER_INTERVAL)
            finally:
                self._shut_down()
        with contextlib.suppress(SessionLost):
            logoff.get_response()

    def close_from_finalizer(self) -> None:
        """Ends the session without taking the mutex, which the interrupted code may hold."""
        self.is_closed = True
        # A forked process shares the socket with the session's owner.
        if (connection := self._connection) and os.getpid() == self._process_id:
            connection.shut_down()

    # Sending.

    def _start(self, call: Call) -> Call:
        if self.is_closed:
            call.outcome = make_error(Status.USER_SESSION_DELETED, "the session is closed")
        elif call.handle_epoch not in (None, self.epoch):
            call.outcome = make_error(Status.USER_SESSION_DELETED, "the handle's session was lost")
        elif call.is_cancelled:
            call.outcome = messages.Response(status=Status.CANCELLED)
        else:
            self._register_and_send(call)
        return call

    def _register_and_send(self, call: Call) -> None:
        self._last_request_id += 1
        call.request.id = self._last_request_id
        call.request.acknowledged_sequence_number = self._sequence_number
        head = call.encode_head()
        if (size := len(head) + len(call.data)) > MAX_FRAME_SIZE:
            detail = f"the request has {size} bytes; expected at most {MAX_FRAME_SIZE}"
            call.outcome = make_error(Status.INVALID_PARAMETER, detail)
            return
        if not self._calls:
            self._silence_start_time = call.start_time
        self._calls[self._last_request_id] = call
        call.is_transmitted = False
        self._transmit(call, head)

    def _transmit(self, call: Call, head: bytes) -> None:
        if self._connection is None:
            return self._reconnect()
        call.is_transmitted = True
        try:
            if not self._connection.send_frame(head, call.data):
                self._wake_waiters()  # The reader must also poll for writability.
        except BaseException as error:
            self._handle_transfer_error(error)

    def _cancel(self, call: Call) -> None:
        call.is_cancelled = True
        if call.request.HasField("lock") and self._calls.get(call.request.id) is call:
            self._start(Call(messages.Request(cancel={"request_id": call.request.id}), self.epoch))

    def _undo(self, call: Call) -> None:
        if (request := call.make_undo_request()) is not None:
            self._start(Call(request, call.response_epoch))

    def _send_echo(self) -> None:
        self._echo = self._start(Call(messages.Request(echo={}), self.epoch))

    # Receiving.

    def _wait_for_event(self, timeout: float) -> None:
        connection = self._connection
        if self._has_reader or connection is None:
            self._state_change.wait(timeout)
            return
        self._has_reader = True
        try:
            self._mutex.release()
            connection.wait_until_ready(timeout, self._wakeup_descriptor)
        finally:
            self._mutex.acquire()
            self._has_reader = False
            self._state_change.notify_all()
        if self._is_wakeup_pending:
            self._is_wakeup_pending = False
            eventfd_read(self._wakeup_descriptor)
        self._process_events()

    def _wake_waiters(self) -> None:
        self._state_change.notify_all()
        if self._has_reader:
            eventfd_write(self._wakeup_descriptor, 1)
            self._is_wakeup_pending = True

    def _run_monitor(self) -> None:
        while not self.is_closed:
            connection = self._connection
            has_ended = connection is None or connection.wait_for_hangup(_ECHO_INTERVAL)
            with self._mutex:
                if self._connection is not None and not self._has_reader:
                    self._process_events()
                elif has_ended and connection is self._connection and not self.is_closed:
                    self._state_change.wait(_ECHO_INTERVAL)
        with self._mutex:
            self._shut_down()

    def _process_events(self) -> None:
        if (connection := self._connection) is None:
            return
        try:
            has_input = connection.receive()
            connection.flush()
        except BaseException as error:
            return self._handle_transfer_error(error)
        if has_input:
            self._cancel_reconnection()
            self._dispatch_responses(connection)
        elif self._calls:
            self._handle_silence()

    def _handle_silence(self) -> None:
        now = time.monotonic()
        if self._echo is not None and self._echo.outcome is None:
            if now - self._silence_start_time >= self._silence_timeout:
                self._reconnect()
        elif now - self._silence_start_time >= _ECHO_INTERVAL:
            # The node gets its full time to answer, even if this process was paused.
            self._silence_start_time = now - _ECHO_INTERVAL
            self._send_echo()

    def _dispatch_responses(self, connection: Connection) -> None:
        self._silence_start_time = time.monotonic()
        while connection.responses and connection is self._connection:
            response, data = connection.responses.popleft()
            self._sequence_number = max(self._sequence_number, response.sequence_number)
            if (call := self._calls.get(response.id)) is not None:
                call.response_data = data
                self._handle_response(call, response)
            elif response.HasField("session_moved"):
                self._address = parse_address(response.session_moved.address)
                self._handle_connection_failure()

    def _handle_response(self, call: Call, response: messages.Response) -> None:
        status = response.status
        if status == Status.PENDING:
            call.is_queued = True
            return
        if status == Status.USER_SESSION_DELETED:
            return self._lose_session(make_error(status, "the server ended the session"))
        del self._calls[response.id]
        if self._silence_timeout > _SILENCE_TIMEOUT and not call.request.HasField("echo"):
            self._silence_timeout = _SILENCE_TIMEOUT
        if status == Status.FILE_NOT_AVAILABLE and self._schedule_retry(call):
            return
        call.outcome = response
        call.response_epoch = self.epoch
        if call.is_abandoned:
            self._undo(call)
        if call.handle_epoch is None and status == Status.SUCCESS:
            self._track_trees(call.request)

    def _track_trees(self, request: messages.Request) -> None:
        operation = request.WhichOneof("body")
        if operation == "tree_connect":
            self._shares[request.tree_connect.tree_id] = request.tree_connect.share
        elif operation == "tree_disconnect":
            self._shares.pop(request.tree_disconnect.tree_id, None)

    def _schedule_retry(self, call: Call) -> bool:
        if call.retry_count == 0:
            call.first_retry_time = time.monotonic()
        if not self._retry or time.monotonic() >= call.first_retry_time + self._timeout:
            return False
        call.retry_count += 1
        delay = min(_FIRST_RETRY_DELAY * call.retry_count, _MAX_RETRY_DELAY)
        timer = threading.Timer(delay, self._run_retry, [call])
        timer.daemon = True
        timer.start()
        return True

    def _run_retry(self, call: Call) -> None:
        with self._mutex:
            call.deduct_elapsed_time()
            self._start(call)
            self._wake_waiters()

    # Reconnecting.

    def _handle_transfer_error(self, error: BaseException) -> None:
        """Any exception, KeyboardInterrupt too, can have removed a part of the stream."""
        self._handle_connection_failure()
        if not isinstance(error, OSError):
            raise error

    def _handle_connection_failure(self) -> None:
        assert self._connection is not None
        self._connection.reset()
        self._connection = None
        self._reconnect()
        self._wake_waiters()

    def _reconnect(self) -> None:
        if self._reconnection is not None or self.is_closed:
            return
        self._reconnection = Reconnection(self._config, self._timeout, self._finish_reconnection)
        if self._has_session:
            request = messages.Request(
                id=SETUP_REQUEST_ID,
                acknowledged_sequence_number=self._sequence_number,
                session_resume={"resume_token": self.session.resume_token},
            )
            self._reconnection.start_resume(self._address, request)
        else:
            others = shuffle_addresses(self._config.get_all_addresses())
            self._reconnection.start_new_session([self._address, *others])

    def _cancel_reconnection(self) -> None:
        if self._reconnection is not None:
            self._reconnection.cancel()
            self._reconnection = None

    def _has_resume_stalled(self) -> bool:
        return (
            self._reconnection is not None
            and time.monotonic() >= self._reconnection.start_time + _LOGOFF_RESUME_TIMEOUT
        )

    def _finish_reconnection(self, reconnection: Reconnection, outcome: Attachment | Error) -> None:
        with self._mutex:
            if isinstance(outcome, Error):
                if reconnection is self._reconnection:
                    # Another node could still enforce the lost session's handles for a moment.
                    self._address = reconnection.loss_reporter or self._address
                    self._lose_session(outcome)
            elif reconnection is self._reconnection:
                self._adopt(outcome)
            else:
                outcome.connection.close()

    def _adopt(self, attachment: Attachment) -> None:
        self._cancel_reconnection()
        if self._connection is not None:
            self._connection.close()
            self._silence_timeout *= 2
        self._connection, self.session = attachment
        self._address = attachment.connection.address
        self._has_session = True
        for call in list(self._calls.values()):
            self._transmit(call, call.encode_head())
        self._send_echo()
        self._dispatch_responses(attachment.connection)
        self._wake_waiters()

    def _lose_session(self, cause: Error) -> None:
        """Fails the unanswered calls. If a node reported the loss, the cluster is reachable, so
        those that are safe to repeat continue in a new session."""
        self._cancel_reconnection()
        if self._connection is not None:
            self._connection.close()
            self._connection = None
        can_continue = isinstance(cause, SessionLost) and not self.is_closed
        if self._has_session and not isinstance(cause, SessionLost):
            cause = make_error(Status.USER_SESSION_DELETED, str(cause))
        calls, self._calls = self._calls, {}
        self._has_session = False
        self._sequence_number = 0
        self.epoch += 1
        self._queue_tree_connects()
        for call in calls.values():
            if can_continue and call.can_move_to_new_session():
                self._start(call)
            else:
                call.outcome = cause
        self._wake_waiters()

    def _queue_tree_connects(self) -> None:
        """Makes the next session begin by connecting the trees, without starting that session."""
        for tree_id, share in self._shares.items():
            self._last_request_id += 1
            request = messages.Request(
                id=self._last_request_id, tree_connect={"tree_id": tree_id, "share": share}
            )
            self._calls[request.id] = Call(request, self.epoch)

    def _shut_down(self) -> None:
        self.is_closed = True
        self._lose_session(make_error(Status.USER_SESSION_DELETED, "the session is closed"))
