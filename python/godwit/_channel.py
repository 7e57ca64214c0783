"""Requests over a session that outlives its connections. docs/protocol.md has the rules."""

import _thread
import atexit
import contextlib
import os
import sys
import threading
import time
import traceback
import weakref
from collections.abc import Callable

import godwit.proto.client_pb2 as messages
from godwit._call import Call
from godwit._config import Config, parse_address
from godwit._connection import MAX_FRAME_SIZE, Connection
from godwit._errors import Error, SessionLost, Status, make_error
from godwit._reader_role import ReaderRole
from godwit._session_state import SessionState
from godwit._setup import (
    RECONNECTION_THREAD_NAME,
    SETUP_REQUEST_ID,
    Attachment,
    LoggedOff,
    Reconnection,
    shuffle_addresses,
)
from godwit._threads import exit_if_requested, join_threads, request_exit, start_thread

_ECHO_INTERVAL = 1.0
_SILENCE_TIMEOUT = 2.0
_ANSWERING_HOST_SILENCE_TIMEOUT = 8.0  # Attempts would add to the load of a slow node.
_TIMER_INTERVAL = 0.25
_LOGOFF_RESUME_TIMEOUT = 1.0  # For a session without handles.
_LOGOFF_REFUSAL_TIMEOUT = 3.0  # While every address refuses connections.
_FIRST_RETRY_DELAY = 0.005
_MAX_RETRY_DELAY = 0.2
_NESTED_POLL_INTERVAL = 0.001
_NONREENTRANT_METHODS = (
    "_cancel", "_undo", "_handle_connection_failure", "_reconnect", "_cancel_reconnection",
    "_lose_session",
)

_channels: "weakref.WeakSet[Channel]" = weakref.WeakSet()


class Channel:
    """Thread-safe. Private methods require `_mutex`, except those that threads start in.

    One of the waiting callers, the reader, polls the socket and dispatches every response, so a
    single caller needs no other thread. A monitor thread takes that role only when there is no
    reader, and the connection ends or a timer is due.

    KeyboardInterrupt can arrive between any two statements of a caller's thread. A call stays in
    `_calls`, and its response unacknowledged, until every effect of that response is applied, and
    each effect can be repeated. So an interrupted send or dispatch resets the connection, and the
    resume repeats it.

    A signal handler, or a finalizer that the garbage collector runs, can make a *nested* call while
    its thread holds `_mutex`. That call resets the connection too. The interrupted method continues
    afterwards, so it must tolerate that its work is done, unless it is in _NONREENTRANT_METHODS.
    """

    def __init__(self, config: Config, attachment: Attachment, timeout: float, retry: bool) -> None:
        self.session = attachment.session
        self.epoch = 0
        self.is_closed = False
        self._config = config
        self._timeout = timeout
        self._retry = retry
        self._mutex = threading.RLock()  # No signal keeps Condition.wait from taking an RLock back.
        self._state_change = threading.Condition(self._mutex)
        self._reader = ReaderRole(self._state_change)
        self._connection: Connection | None = attachment.connection
        self._address = attachment.connection.address
        self._reconnection: Reconnection | None = None
        self._has_session = True
        self._is_release_confirmed = False  # A node has reported the end of the latest session.
        self._logoff: Call | None = None
        self._had_handles_at_logoff = False
        self._close_error: Error | None = None
        self._has_close_returned = False
        self._exit_thread_id: int | None = None  # Once set, only this thread starts requests.
        self._state = SessionState()
        self._calls: dict[int, Call] = {}  # Unanswered, in request ID order.
        self._last_request_id = SETUP_REQUEST_ID
        self._nested_call_count = 0
        self._sequence_number = 0
        self._echo: Call | None = None
        self._move_time = 0.0  # The timeout of retries starts again on each node.
        self._silence_start_time = 0.0
        self._silence_timeout = _SILENCE_TIMEOUT
        _channels.add(self)
        start_thread("godwit-monitor", self._run_monitor)

    def submit(
        self, request: messages.Request, handle_epoch: int, data: bytes | memoryview = b""
    ) -> Call:
        self._prepare_call()
        with self._mutex:
            return self._start(Call(request, handle_epoch, data))

    def execute(self, request: messages.Request, handle_epoch: int | None = None) -> Call:
        """Returns the completed call. If the wait is interrupted, by KeyboardInterrupt for
        example, any handle or lock that the request acquires is released. An open that can modify
        its file is awaited even then, so that it has no effect after the exception."""
        self._prepare_call()
        call = Call(request, handle_epoch)
        try:
            with self._mutex:
                self._start(call)
            self.wait_until(lambda: call.outcome is not None)
            return call
        except BaseException:
            with self._mutex:
                call.is_abandoned = True
                self._undo(call)
                self._cancel(call)
                must_wait = call.is_modifying_open() and call.has_started(self._calls)
            if must_wait:
                self.wait_until(call.is_settled)
            raise

    def execute_once(self, call: Call) -> None:
        """Starts `call` unless an earlier caller has, and waits for its outcome. If this thread
        cannot wait, another one executes the call, and this one raises."""
        try:
            self._prepare_call()
        except Error:
            # Thread.start takes locks that the interrupted code can hold.
            _thread.start_new_thread(self.execute_once, (call,))
            raise
        with self._mutex:
            if not call.has_started(self._calls):
                self._start(call)
        self.wait_until(lambda: call.outcome is not None)

    def wait_until(self, predicate: Callable[[], bool], timeout: float | None = None) -> bool:
        """Processes responses until `predicate` holds. Returns False after `timeout` seconds."""
        deadline = float("inf") if timeout is None else time.monotonic() + timeout
        is_nested = self._prepare_call()
        wait_time = interval = _NESTED_POLL_INTERVAL if is_nested else _TIMER_INTERVAL
        try:
            while True:
                with self._mutex:
                    if self._reader.release() or (is_nested and not self._reader.thread_id):
                        self._process_events()
                    if (is_satisfied := predicate()) or wait_time == 0:
                        return is_satisfied
                    wait_time = min(max(0.0, deadline - time.monotonic()), interval)
                    connection = self._connection
                    # Only this wait also releases the interrupted method's hold on the mutex.
                    if connection is None or self._reader.thread_id or is_nested:
                        self._state_change.wait(wait_time)
                        continue
                    self._reader.thread_id = threading.get_ident()
                connection.wait_until_ready(wait_time, self._reader.wakeup_descriptor)
        except BaseException:
            with self._mutex:
                self._reader.release()
            raise

    def cancel(self, call: Call) -> None:
        self._prepare_call()
        with self._mutex:
            self._cancel(call)

    def record_reported_loss(self, handle_id: int) -> None:
        with self._mutex:
            self._state.record_reported_loss(handle_id)

    def has_unsaved_writes(self, handle_id: int | None = None) -> bool:
        with self._mutex:
            return self._state.has_unsaved_writes(handle_id)

    def is_handle_open(self, handle_id: int) -> bool:
        with self._mutex:
            return self._state.is_handle_open(handle_id)

    def check_epoch(self, epoch: int) -> None:
        """Raises if the handles of `epoch` are known to be lost."""
        with self._mutex:
            if epoch != self.epoch:
                cause = self._state.get_loss_cause(epoch)
                raise type(cause)(str(cause), cause.status)

    def close(self) -> None:
        """Logs off. Raises if written data was not saved, also because a session was lost, and if
        no node has confirmed the release of the open handles. Concurrent calls share one logoff
        and its outcome; a later call does nothing."""
        if self._has_close_returned:
            return
        self._prepare_call()
        try:
            with self._mutex:
                if self._logoff is None and self._has_session and not self.is_closed:
                    self._had_handles_at_logoff = self._state.has_handles()
                    self._logoff = self._start(Call(messages.Request(logoff={}), self.epoch))
            self.wait_until(self._has_logoff_ended)
        finally:
            with self._mutex:
                self._shut_down()
        with self._mutex:
            if self._close_error is None:
                try:
                    self._state.check_unreported_losses()
                    self._check_logoff()
                except Error as error:
                    self._close_error = error
            self._has_close_returned = True
        if failure := self._close_error:
            raise type(failure)(str(failure), failure.status)

    def close_from_finalizer(self) -> None:
        """Ends the session without taking the mutex, which the interrupted code may hold."""
        self.is_closed = True
        if connection := self._connection:
            connection.shut_down()

    def prepare_exit(self) -> None:
        """The kernel resets a connection with unread input, and the node would then await a
        resume. An idle session has none, and remains usable for destructors."""
        with self._mutex:
            self._exit_thread_id = threading.get_ident()
            if self._calls:
                self.close_from_finalizer()
            self._cancel_reconnection()
            self._state_change.notify_all()

    def detach_after_fork(self) -> None:
        """Closes this object in a child process, and leaves the session to the parent."""
        self.is_closed = True
        self._mutex = threading.RLock()  # A thread of the parent may have held it.
        self._state_change = threading.Condition(self._mutex)
        self._reader = ReaderRole(self._state_change)
        self._state = SessionState()
        self._has_close_returned = True
        self._reconnection = None
        self._connection = None

    def _prepare_call(self) -> bool:
        """Precedes the acquisition of `_mutex`. Returns True for a nested call. Raises if the call
        would wait for, or corrupt the state of, the code that it has interrupted."""
        can_wait = threading.current_thread().name != RECONNECTION_THREAD_NAME
        if can_wait and not self._mutex._is_owned():  # type: ignore[attr-defined]
            return False
        if not can_wait or any(
            frame.f_globals is globals() and frame.f_code.co_name in _NONREENTRANT_METHODS
            for frame, _ in traceback.walk_stack(sys._getframe())
        ):
            detail = "a signal handler or finalizer has interrupted a reconnection or cancellation"
            raise make_error(Status.FILE_NOT_AVAILABLE, detail)
        self._nested_call_count += 1
        self._handle_connection_failure()
        return True

    def _has_logoff_ended(self) -> bool:
        logoff = self._logoff
        return logoff is None or logoff.outcome is not None or self._has_resume_stalled()

    def _check_logoff(self) -> None:
        if self._logoff is None:
            return
        is_confirmed = self._is_release_confirmed or not isinstance(self._logoff.outcome, Error)
        if self._had_handles_at_logoff and not is_confirmed:
            message = "no node answered the logoff, so the handles and locks may still be held"
            raise make_error(Status.USER_SESSION_DELETED, message)
        with contextlib.suppress(SessionLost):
            self._logoff.get_response()

    # Sending.

    def _start(self, call: Call) -> Call:
        nested_call_count = self._nested_call_count
        if call.outcome is not None:
            return call
        if self.is_closed or self._exit_thread_id not in (None, threading.get_ident()):
            call.outcome = make_error(Status.USER_SESSION_DELETED, "the session is closed")
        elif call.handle_epoch not in (None, self.epoch):
            call.outcome = self._state.get_loss_cause(call.handle_epoch)
        elif call.is_cancelled:
            call.outcome = messages.Response(status=Status.CANCELLED)
        else:
            self._register_and_send(call, nested_call_count)
        return call

    def _register_and_send(self, call: Call, nested_call_count: int) -> None:
        call.request.id = self._last_request_id = self._last_request_id + 1
        call.request.acknowledged_sequence_number = self._sequence_number
        head = call.encode_head()
        if (size := len(head) + len(call.data)) > MAX_FRAME_SIZE:
            detail = f"the request has {size} bytes; expected at most {MAX_FRAME_SIZE}"
            call.outcome = make_error(Status.INVALID_PARAMETER, detail)
            return
        if not self._calls:
            self._silence_start_time = call.start_time
        call.is_transmitted = False
        self._transmit(call, head, nested_call_count)

    def _transmit(self, call: Call, head: bytes, nested_call_count: int) -> None:
        try:
            self._calls[call.request.id] = call
            connection = self._connection
            if nested_call_count != self._nested_call_count:
                # The node would discard an ID below that of the nested call.
                if not call.is_transmitted:
                    self._calls.pop(call.request.id, None)
                    self._start(call)
                return
            if connection is None:
                return self._reconnect()
            call.is_transmitted = True
            if not connection.send_frame(head, call.data):
                self._reader.wake_all_threads()  # The reader must also poll for writability.
        except BaseException as error:
            self._handle_transfer_error(error)

    def _cancel(self, call: Call) -> None:
        call.is_cancelled = True
        is_unanswered = self._calls.get(call.request.id) is call and call.outcome is None
        if not is_unanswered or call.request.WhichOneof("body") not in ("lock", "open"):
            return
        if not call.is_transmitted:
            call.outcome = messages.Response(status=Status.CANCELLED)
            del self._calls[call.request.id]
            self._reader.wake_all_threads()
        else:
            self._start(Call(messages.Request(cancel={"request_id": call.request.id}), self.epoch))

    def _undo(self, call: Call) -> None:
        if call.undo_call is None and (request := call.make_undo_request()) is not None:
            call.undo_call = Call(request, call.response_epoch)
        if (undo_call := call.undo_call) is not None and not undo_call.has_started(self._calls):
            self._start(undo_call)

    def _send_echo(self) -> None:
        self._echo = self._start(Call(messages.Request(echo={}), self.epoch))

    # Receiving.

    def _run_monitor(self) -> None:
        while not self.is_closed:
            connection = self._connection
            has_ended = connection is None or connection.wait_for_hangup(_ECHO_INTERVAL)
            with self._mutex:
                exit_if_requested()
                if self._connection is not None and self._reader.thread_id is None:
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
            if has_input:
                if self._reconnection is not None:
                    self._cancel_reconnection()
                self._dispatch_responses(connection)
            elif self._calls:
                self._handle_silence()
        except BaseException as error:
            self._handle_transfer_error(error)

    def _handle_silence(self) -> None:
        now = time.monotonic()
        if self._echo is not None and self._echo.outcome is None:
            silence = now - self._silence_start_time
            if silence >= self._silence_timeout and (
                silence >= _ANSWERING_HOST_SILENCE_TIMEOUT or not self._is_host_answering()
            ):
                self._reconnect()
        elif now - self._silence_start_time >= _ECHO_INTERVAL:
            # The node gets its full time to answer, even if this process was paused.
            self._silence_start_time = now - _ECHO_INTERVAL
            self._send_echo()

    def _is_host_answering(self) -> bool:
        """Thread-safe."""
        connection = self._connection
        return connection is not None and connection.is_host_answering()

    def _dispatch_responses(self, connection: Connection) -> None:
        self._silence_start_time = time.monotonic()
        while connection.responses and connection is self._connection:
            response, data = connection.responses.popleft()
            if (call := self._calls.get(response.id)) is not None:
                call.response_data = data
                self._handle_response(call, response)
            elif response.HasField("session_moved"):
                self._address = parse_address(response.session_moved.address)
                self._handle_connection_failure()
            if response.sequence_number > self._sequence_number and connection is self._connection:
                self._sequence_number = response.sequence_number

    def _handle_response(self, call: Call, response: messages.Response) -> None:
        status = response.status
        if status == Status.PENDING:
            call.is_queued = True
            return
        if status == Status.USER_SESSION_DELETED:
            self._is_release_confirmed = True
            return self._lose_session(make_error(status, "the server ended the session"))
        if self._silence_timeout > _SILENCE_TIMEOUT and not call.request.HasField("echo"):
            self._silence_timeout = _SILENCE_TIMEOUT
        if status != Status.FILE_NOT_AVAILABLE or not self._schedule_retry(call, response.id):
            self._state.record_response(call, response, self._last_request_id)
            call.response_epoch = self.epoch
            call.outcome = response
            if call.is_abandoned:
                self._undo(call)
        self._calls.pop(response.id, None)

    def _schedule_retry(self, call: Call, request_id: int) -> bool:
        if call.has_lock_timed_out():
            return False
        if call.first_retry_time <= self._move_time:
            call.first_retry_time = time.monotonic()
        if not self._retry or time.monotonic() >= call.first_retry_time + self._timeout:
            return False
        call.retry_count += 1
        delay = min(_FIRST_RETRY_DELAY * call.retry_count, _MAX_RETRY_DELAY)
        timer = threading.Timer(delay, self._run_retry, [call, request_id])
        timer.daemon = True
        timer.start()
        return True

    def _run_retry(self, call: Call, request_id: int) -> None:
        with self._mutex:
            if call.request.id != request_id or call.outcome is not None:
                return  # An interrupted dispatch was repeated, and has started two timers.
            self._calls.pop(request_id, None)
            call.deduct_elapsed_time()
            self._start(call)
            self._reader.wake_all_threads()

    # Reconnecting.

    def _handle_transfer_error(self, error: BaseException) -> None:
        """Any exception, KeyboardInterrupt too, can have removed a part of the stream."""
        self._handle_connection_failure()
        if not isinstance(error, OSError) or error.errno is None:
            raise error  # Such as the TimeoutError of a signal handler.

    def _handle_connection_failure(self) -> None:
        if self._connection is not None:
            self._connection.reset()
            self._connection = None
        if self._has_session or self._calls:
            self._reconnect()
        self._reader.wake_all_threads()

    def _reconnect(self) -> None:
        if self._reconnection is not None or self.is_closed:
            return
        reconnection = Reconnection(self._config, self._timeout, self._finish_reconnection)
        if self._has_session:
            request = messages.Request(
                id=SETUP_REQUEST_ID,
                acknowledged_sequence_number=self._sequence_number,
                session_resume={"resume_token": self.session.resume_token},
            )
            reconnection.start_resume(self._address, request, self._is_host_answering)
        else:
            others = shuffle_addresses(self._config.get_all_addresses())
            reconnection.start_new_session([self._address, *others], self.session.session_id)
        self._reconnection = reconnection

    def _cancel_reconnection(self) -> None:
        if self._reconnection is not None:
            self._reconnection.cancel()
            self._reconnection = None

    def _has_resume_stalled(self) -> bool:
        if self._reconnection is None:
            return False
        if self._state.has_handles():
            deadline = self._reconnection.last_contact_time + _LOGOFF_REFUSAL_TIMEOUT
        else:
            deadline = self._reconnection.start_time + _LOGOFF_RESUME_TIMEOUT
        return time.monotonic() >= deadline

    def _finish_reconnection(self, reconnection: Reconnection, outcome: Attachment | Error) -> None:
        with self._mutex:
            if isinstance(outcome, Error):
                if reconnection is self._reconnection:
                    # Another node could still enforce the lost session's handles for a moment.
                    self._address = reconnection.loss_reporter or self._address
                    self._is_release_confirmed = reconnection.loss_reporter is not None
                    if isinstance(outcome, LoggedOff):
                        self._complete_logoff(outcome.logoff_status)
                        outcome = SessionLost(str(outcome), outcome.status)
                    self._lose_session(outcome)
            elif reconnection is self._reconnection:
                self._adopt(outcome)
            else:
                outcome.connection.close()

    def _complete_logoff(self, status: int) -> None:
        for call in list(self._calls.values()):
            if call.request.HasField("logoff") and status != Status.USER_SESSION_DELETED:
                self._handle_response(call, messages.Response(id=call.request.id, status=status))

    def _adopt(self, attachment: Attachment) -> None:
        self._cancel_reconnection()
        if self._connection is not None:
            self._connection.close()
            self._silence_timeout *= 2
        if attachment.session.node_id != self.session.node_id:
            self._move_time = time.monotonic()
        self._connection, self.session = attachment
        self._address = attachment.connection.address
        self._has_session = True
        self._is_release_confirmed = False
        for call in list(self._calls.values()):
            self._transmit(call, call.encode_head(), self._nested_call_count)
        self._send_echo()
        self._dispatch_responses(attachment.connection)
        self._reader.wake_all_threads()

    def _lose_session(self, cause: Error) -> None:
        """Fails the unanswered calls. If a node reported the loss, the cluster is reachable, so
        those that are safe to repeat continue in a new session."""
        calls = [call for call in self._calls.values() if call.outcome is None]
        try:
            self._replace_session(cause, calls)
        except BaseException:
            self._replace_session(cause, calls)
            raise

    def _replace_session(self, cause: Error, calls: list[Call]) -> None:
        self._cancel_reconnection()
        if self._connection is not None:
            self._connection.close()
            self._connection = None
        can_continue = isinstance(cause, SessionLost) and not self.is_closed
        if self._has_session and not isinstance(cause, SessionLost):
            cause = make_error(Status.USER_SESSION_DELETED, str(cause))
        self._calls = {}
        self._state.record_session_loss(self.epoch, cause)
        self._has_session = False
        self._sequence_number = 0
        self.epoch += 1
        self._queue_tree_connects()
        for call in calls:
            if can_continue and call.can_move_to_new_session():
                call.record_session_loss()
                self._start(call)
            else:
                call.outcome = cause
        self._reader.wake_all_threads()

    def _queue_tree_connects(self) -> None:
        """Makes the next session begin by connecting the trees, without starting that session."""
        for tree_id, share in self._state.shares.items():
            self._last_request_id += 1
            request = messages.Request(
                id=self._last_request_id, tree_connect={"tree_id": tree_id, "share": share}
            )
            self._calls[request.id] = Call(request, self.epoch)

    def _shut_down(self) -> None:
        self.is_closed = True
        self._lose_session(make_error(Status.USER_SESSION_DELETED, "the session is closed"))


class _ExitHandler:
    """Acts in its destructor: `atexit` releases its handlers only after the last one has run, and
    those that were registered earlier than this one can use sessions too."""

    def __call__(self) -> None:
        pass

    def __del__(self) -> None:
        request_exit()
        for channel in list(_channels):
            channel.prepare_exit()
        join_threads()


def _detach_channels_after_fork() -> None:
    for channel in list(_channels):
        channel.detach_after_fork()


atexit.register(_ExitHandler())
os.register_at_fork(after_in_child=_detach_channels_after_fork)
