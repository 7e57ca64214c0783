"""Open files and their lock requests."""

import collections
import contextlib
import io
import math
from collections.abc import Callable, Generator, Iterable, Iterator
from typing import Self

import godwit.proto.client_pb2 as messages
from godwit._call import WAIT_FOREVER_MS, Call
from godwit._channel import Channel
from godwit._decoder import MAX_IO_SIZE
from godwit._errors import Error, SessionLost, Status, make_error
from godwit._values import (
    DirectoryEntry,
    FencingToken,
    FileInfo,
    HandleInfo,
    decode_fencing_token,
    decode_file_info,
    split_time,
)

_PIPELINE_DEPTH = 4


class PendingLock:
    """A lock request in progress, from `Handle.lock_async`.

    The `timeout` of these methods limits only the call, which then raises TimeoutError.
    """

    def __init__(self, handle: "Handle", channel: Channel, call: Call) -> None:
        self.handle = handle
        self._channel = channel
        self._call = call

    def wait_until_queued(self, timeout: float | None = None) -> bool:
        """Waits for the first answer. Returns True if the request got a queue position, and False
        if it ended without waiting."""
        self._wait_until(lambda: self._call.is_queued or self._has_outcome(), timeout)
        return self._call.is_queued

    def result(self, timeout: float | None = None) -> FencingToken | None:
        """Waits for the final answer, and returns or raises as `Handle.lock` does."""
        self._wait_until(self._has_outcome, timeout)
        return self.handle._get_grant(self._call)

    def done(self) -> bool:
        """Returns True if the final answer has arrived."""
        return self._channel.wait_until(self._has_outcome, timeout=0)

    def cancel(self) -> None:
        """Makes `result` raise `Cancelled`, unless the lock is granted first. Does not wait."""
        self._channel.cancel(self._call)

    def _has_outcome(self) -> bool:
        return self._call.outcome is not None

    def _wait_until(self, predicate: Callable[[], bool], timeout: float | None) -> None:
        if not self._channel.wait_until(predicate, timeout):
            raise TimeoutError(f"the lock request had no answer within timeout={timeout} s")


class Handle:
    """An open file or directory, from `Session.open`. It stays open until it is closed or its
    session ends. Once that session is lost, every method raises `SessionLost`."""

    def __init__(self, session: object, channel: Channel, open_call: Call) -> None:
        self._session = session  # Keeps the session's finalizer from running.
        self._channel = channel
        self._epoch = open_call.response_epoch
        self._open_response = open_call.get_response().open
        self._is_closed = False
        self._has_close_returned = False
        self._has_reported_loss = False
        self.id: int = self._open_response.handle_id
        self._close_call = Call(messages.Request(close={"handle_id": self.id}), self._epoch)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *_: object) -> None:
        """Closes the handle. A failure replaces the block's exception only if written data is
        unsaved, and a loss is not reported twice."""
        is_failure_ignored = self._has_reported_loss or (
            exception_type is not None and not self._channel.has_unsaved_writes(self.id)
        )
        try:
            if (call := self._execute_close()) is None:
                return
            if exception_type is GeneratorExit:
                # The garbage collector discards this exception, so Session.close repeats it.
                call.get_response(can_be_discarded=True)
            self._get_response(call)
        except Error:
            if not is_failure_ignored:
                raise

    @property
    def action(self) -> str:
        """What the open did: "opened", "created", "overwritten" or "superseded"."""
        return str(messages.OpenResponse.Action.Name(self._open_response.action)).lower()

    @property
    def info(self) -> FileInfo:
        """The metadata at the time of the open."""
        return decode_file_info(self._open_response.info)

    @property
    def fencing_token(self) -> FencingToken | None:
        return decode_fencing_token(self._open_response)

    def close(self) -> None:
        """Saves written data, and releases the locks and the share mode. Does nothing if the
        handle or its session was closed before. After an interruption, it continues that close."""
        if call := self._execute_close():
            self._get_response(call)

    def read(self, offset: int, length: int) -> bytes:
        """Returns `length` bytes, or fewer at the end of the file. Each MiB is one request."""

        def submit_read(start: int, size: int) -> Call:
            body = {"handle_id": self.id, "offset": offset + start, "length": size}
            return self._channel.submit(messages.Request(read=body), self._epoch)

        output = io.BytesIO()  # Unlike a list of chunks, it becomes the result without a copy.
        with contextlib.closing(self._execute_pipelined(length, submit_read)) as calls:
            for call in calls:
                if call.outcome is not None and call.outcome.status == Status.END_OF_FILE:
                    break
                chunk = call.response_data or self._get_response(call).data
                if length <= MAX_IO_SIZE:
                    return bytes(chunk)
                if output.write(chunk) < MAX_IO_SIZE:
                    break
        return output.getvalue()

    def write(self, offset: int, data: bytes | bytearray | memoryview) -> int:
        """Writes all of `data` and returns its size. Each MiB is one request, so after a failure
        other parts of a larger write may have been applied."""
        view = memoryview(data).cast("B")

        def submit_write(start: int, size: int) -> Call:
            request = messages.Request(write={"handle_id": self.id, "offset": offset + start})
            chunk = view[start:start + size]
            # An interrupted write can be sent again after the caller has changed its buffer.
            immutable_chunk = chunk if isinstance(view.obj, bytes) else memoryview(bytes(chunk))
            return self._channel.submit(request, self._epoch, immutable_chunk)

        with contextlib.closing(self._execute_pipelined(len(view), submit_write)) as calls:
            for call in calls:
                self._get_response(call)
        return len(view)

    def flush(self) -> None:
        """Makes the written data durable."""
        self._execute(messages.Request(flush={"handle_id": self.id}))

    def lock(
        self, offset: int, length: int, exclusive: bool = True, timeout: float | None = 0
    ) -> FencingToken | None:
        """Locks a range, or raises `LockNotGranted` after `timeout` seconds; None waits forever."""
        return self.lock_ranges([(offset, length, exclusive)], timeout)

    def lock_async(
        self, offset: int, length: int, exclusive: bool = True, timeout: float | None = None
    ) -> PendingLock:
        """Sends a lock request, which by default waits forever, and returns at once."""
        request = self._make_lock_request([(offset, length, exclusive)], timeout)
        return PendingLock(self, self._channel, self._channel.submit(request, self._epoch))

    def lock_ranges(
        self, ranges: Iterable[tuple[int, int, bool]], timeout: float | None = 0
    ) -> FencingToken | None:
        """Locks every (offset, length, exclusive), or none. Only a single range can wait."""
        request = self._make_lock_request(ranges, timeout)
        return self._get_grant(self._channel.execute(request, self._epoch))

    def unlock(self, offset: int, length: int) -> None:
        """Releases one lock on exactly this range."""
        self.unlock_ranges([(offset, length)])

    def unlock_ranges(self, ranges: Iterable[tuple[int, int]]) -> None:
        """Releases each (offset, length) in order, and raises at the first that is not held."""
        request = messages.Request()
        body = request.unlock
        body.handle_id = self.id
        for offset, length in ranges:
            body.ranges.add(offset=offset, length=length)
        self._execute(request)

    def stat(self) -> HandleInfo:
        body = self._execute(messages.Request(query_info={"handle_id": self.id})).query_info
        fields = vars(decode_file_info(body.info))
        return HandleInfo(**fields, path=body.path, is_delete_pending=body.is_delete_pending)

    def set_info(
        self,
        *,
        size: int | None = None,
        access_time: int | None = None,
        modification_time: int | None = None,
        is_read_only: bool | None = None,
        is_delete_pending: bool | None = None,
    ) -> None:
        """Changes the given properties. Times are nanoseconds since the Unix epoch."""
        access_time, access_extra_seconds = split_time(access_time)
        modification_time, modification_extra_seconds = split_time(modification_time)
        body = messages.SetInfoRequest(
            handle_id=self.id,
            size=size,
            access_time=access_time,
            access_time_extra_seconds=access_extra_seconds,
            modification_time=modification_time,
            modification_time_extra_seconds=modification_extra_seconds,
            is_read_only=is_read_only,
            is_delete_pending=is_delete_pending,
        )
        self._execute(messages.Request(set_info=body))

    def truncate(self, size: int) -> None:
        self.set_info(size=size)

    def rename(self, new_path: str, replace: bool = False) -> None:
        """Needs delete access. `new_path` is relative to the share's root."""
        body = {"handle_id": self.id, "new_path": new_path, "replace": replace}
        self._execute(messages.Request(rename=body))

    def link(self, new_path: str, replace: bool = False) -> None:
        """Creates a hard link."""
        body = {"handle_id": self.id, "new_path": new_path, "replace": replace}
        self._execute(messages.Request(hard_link=body))

    def scandir(self, page_size: int = 0) -> Iterator[DirectoryEntry]:
        """Yields this directory's entries, fetching `page_size` at a time; 0 is the maximum."""

        def fetch_page(cursor: bytes) -> messages.Response:
            body = {"handle_id": self.id, "max_entry_count": page_size, "cursor": cursor}
            return self._execute(messages.Request(list=body))

        for entry in list_entries(fetch_page):
            yield DirectoryEntry(entry.name, decode_file_info(entry.info))

    def _make_lock_request(
        self, ranges: Iterable[tuple[int, int, bool]], timeout: float | None
    ) -> messages.Request:
        request = messages.Request()
        body = request.lock
        body.handle_id = self.id
        if timeout is None:
            body.timeout_ms = WAIT_FOREVER_MS
        elif timeout >= 0:
            body.timeout_ms = math.ceil(min(timeout * 1000, WAIT_FOREVER_MS))
        else:
            raise ValueError(f"timeout={timeout!r} is invalid; expected None or timeout >= 0")
        for offset, length, exclusive in ranges:
            body.ranges.add(offset=offset, length=length, is_exclusive=exclusive)
        return request

    def _execute(self, request: messages.Request) -> messages.Response:
        return self._get_response(self._channel.execute(request, self._epoch))

    def _execute_close(self) -> Call | None:
        if self._has_close_returned or (
            self._channel.is_closed and not self._channel.has_unsaved_writes(self.id)
        ):
            return None
        self._is_closed = True
        self._channel.execute_once(self._close_call)
        self._has_close_returned = True
        return self._close_call

    def _get_grant(self, call: Call) -> FencingToken | None:
        """Raises also if the lock was granted, but has ended with its handle since."""
        response = self._get_response(call, requires_live_session=True)
        if self._is_closed or not self._channel.is_handle_open(self.id):
            raise make_error(Status.FILE_CLOSED, f"lock handle_id={self.id}")
        return decode_fencing_token(response.lock)

    def _get_response(self, call: Call, requires_live_session: bool = False) -> messages.Response:
        try:
            response = call.get_response()
            if requires_live_session:
                self._channel.check_epoch(self._epoch)
            return response
        except SessionLost:
            self._has_reported_loss = True
            self._channel.record_reported_loss(self.id)
            raise

    def _execute_pipelined(
        self, length: int, submit: Callable[[int, int], Call]
    ) -> Generator[Call, None, None]:
        """Calls `submit(start, size)` for each part of a transfer, and yields the completed calls
        in order. Closing the generator waits for those in flight, so that no write takes effect
        after the failure of an earlier one was raised."""
        calls: collections.deque[Call] = collections.deque()

        def complete_oldest() -> Call:
            self._channel.wait_until(lambda: calls[0].outcome is not None)
            return calls.popleft()

        try:
            for start, size in _split_transfer(length):
                calls.append(submit(start, size))
                if len(calls) == _PIPELINE_DEPTH:
                    yield complete_oldest()
            while calls:
                yield complete_oldest()
        except GeneratorExit:
            while calls:
                complete_oldest()


def _split_transfer(length: int) -> Iterator[tuple[int, int]]:
    """Yields (start, size) for each request. An empty transfer has one, to check the handle."""
    for start in range(0, max(length, 1), MAX_IO_SIZE):
        yield start, min(MAX_IO_SIZE, length - start)


def list_entries(
    fetch_page: Callable[[bytes], messages.Response]
) -> Iterator[messages.ListResponse.Entry]:
    """`fetch_page` takes the cursor."""
    cursor = b""
    while True:
        page = fetch_page(cursor).list
        yield from page.entries
        if not (cursor := page.next_cursor):
            return
