"""One request and its outcome."""

import time

import godwit.proto.admin_pb2 as admin_messages
import godwit.proto.client_pb2 as messages
from godwit._errors import Error, LockUndecided, Status, make_error

WAIT_FOREVER_MS = 0xFFFFFFFF

# The cluster recognizes a repeated change for 300 s. The rest of that time is for the repetition.
MAX_REPEATED_CHANGE_AGE = 120.0

_REPEATABLE_DISPOSITIONS = (messages.OpenRequest.OPEN, messages.OpenRequest.OPEN_IF)
# These failures of a repeated change do not show the outcome of its earlier copy.
_INCONCLUSIVE_STATUSES = (
    Status.ACCESS_DENIED, Status.DISK_FULL, Status.FILE_NOT_AVAILABLE,
    Status.INSUFFICIENT_RESOURCES, Status.LOGON_FAILURE, Status.UNEXPECTED_IO_ERROR, None,
)
_LENGTH_DELIMITED_WIRE_TYPE = 2
_DATA_TAG = bytes([messages.Request.DATA_FIELD_NUMBER << 3 | _LENGTH_DELIMITED_WIRE_TYPE])


class Call:
    """Guarded by its channel's mutex until `outcome` is set.

    An epoch numbers the successive server sessions of a channel. `handle_epoch` is that of the
    handle in `request`, if it has one, and `response_epoch` is that of the response. `data` is the
    request's field of that name, which protobuf would copy twice.
    """

    outcome: "messages.Response | Error | None" = None
    response_data: memoryview | None = None  # See ResponseDecoder.
    undo_call: "Call | None" = None
    response_epoch = 0
    retry_count = 0
    first_retry_time = 0.0
    is_transmitted = False
    is_queued = False
    is_cancelled = False
    is_abandoned = False
    has_earlier_copy = False  # It is a change that a lost session has transmitted too.
    may_have_created_file = False  # It is an open_if that a lost session has transmitted too.
    is_failure_reported = False

    def __init__(
        self, request: messages.Request, handle_epoch: int | None, data: bytes | memoryview = b""
    ) -> None:
        self.request = request
        self.handle_epoch = handle_epoch
        self.data = data
        self.start_time = self._creation_time = time.monotonic()

    def encode_head(self) -> bytes:
        """Returns the part of the serialized request that precedes `data`."""
        head: bytes = self.request.SerializeToString()
        return head + _DATA_TAG + _encode_varint(len(self.data)) if self.data else head

    def get_response(self, can_be_discarded: bool = False) -> messages.Response:
        """Returns the successful response, or raises the failure. `can_be_discarded` means that
        the exception may not reach the program."""
        assert self.outcome is not None
        if isinstance(self.outcome, Error):
            error = type(self.outcome)(str(self.outcome), self.outcome.status)
        elif self.outcome.status == Status.FILE_NOT_AVAILABLE and self.has_lock_timed_out():
            detail = "the timeout expired while a failed node may hold the range"
            error = LockUndecided(
                f"FILE_NOT_AVAILABLE: {self._describe_request()} {detail}",
                Status.FILE_NOT_AVAILABLE)
        elif self.outcome.status != Status.SUCCESS:
            detail = f"{self._describe_request()} {self.outcome.error_message}"
            error = make_error(self.outcome.status, detail.rstrip())
        else:
            return self.outcome
        self.is_failure_reported |= not can_be_discarded
        if self.has_earlier_copy and error.status in _INCONCLUSIVE_STATUSES:
            detail = f"the outcome in the lost session is unknown; the repetition got {error}"
            raise make_error(Status.USER_SESSION_DELETED, detail)
        raise error

    def is_modifying_open(self) -> bool:
        """Returns True for an open that can create, truncate or delete its file."""
        body = self.request.open
        return bool(body.disposition != messages.OpenRequest.OPEN or body.delete_on_close)

    def is_settled(self) -> bool:
        """Returns True once the request, and any request that undoes it, has its outcome."""
        return self.outcome is not None and (self.undo_call is None or self.undo_call.is_settled())

    def has_started(self, unanswered_calls: "dict[int, Call]") -> bool:
        return (
            unanswered_calls.get(self.request.id) is self
            or self.outcome is not None
            or self.retry_count > 0
        )

    def can_move_to_new_session(self) -> bool:
        if self.handle_epoch is not None:
            return False
        if not self.is_transmitted:
            return True
        operation = self.request.WhichOneof("body")
        if operation == "open":
            body = self.request.open
            return body.disposition in _REPEATABLE_DISPOSITIONS and not body.delete_on_close
        if self._get_idempotency() == admin_messages.IDEMPOTENT:
            return time.monotonic() - self._creation_time < MAX_REPEATED_CHANGE_AGE
        if operation == "admin":
            return bool(self._get_idempotency() != admin_messages.NOT_IDEMPOTENT)
        return operation in ("echo", "get_acl", "list", "stat", "tree_connect")

    def record_session_loss(self) -> None:
        if self.is_transmitted and self._get_idempotency() == admin_messages.IDEMPOTENT:
            self.has_earlier_copy = True
        if self.is_transmitted and self.request.open.disposition == messages.OpenRequest.OPEN_IF:
            self.may_have_created_file = True

    def deduct_elapsed_time(self) -> None:
        """Shortens a lock timeout, so that a retry does not extend it."""
        now = time.monotonic()
        if 0 < (timeout_ms := self.request.lock.timeout_ms) < WAIT_FOREVER_MS:
            self.request.lock.timeout_ms = max(1, timeout_ms - int((now - self.start_time) * 1000))
        self.start_time = now

    def has_lock_timed_out(self) -> bool:
        """Returns True for a lock request that was repeated after its timeout. One such repetition
        suffices for a planned move, but not for a silent node."""
        return (self.retry_count > 0 and self.request.HasField("lock")
                and self.request.lock.timeout_ms <= 1)

    def make_undo_request(self) -> "messages.Request | None":
        """Returns the request that releases what this call acquired, if anything."""
        if self.outcome is None or self.outcome.status != Status.SUCCESS:
            return None
        if self.request.HasField("open"):
            return messages.Request(close={"handle_id": self.get_response().open.handle_id})
        if self.request.HasField("lock"):
            body = self.request.lock
            ranges = [{"offset": each.offset, "length": each.length} for each in body.ranges]
            # A shared lock can lie on the range of an earlier exclusive one, which must remain.
            return messages.Request(unlock={
                "handle_id": body.handle_id,
                "ranges": ranges,
                "prefers_shared": not all(each.is_exclusive for each in body.ranges),
            })
        return None

    def _get_idempotency(self) -> int:
        for field, _ in self.request.admin.ListFields():
            return int(field.GetOptions().Extensions[admin_messages.idempotency])
        return int(admin_messages.NOT_IDEMPOTENT)

    def _describe_request(self) -> str:
        request = self.request.admin if self.request.HasField("admin") else self.request
        operation = request.WhichOneof("body")
        fields = getattr(request, operation).ListFields() if operation else []
        names = ("database", "name", "share", "path", "new_path", "handle_id", "offset", "length")
        values = [f"{field.name}={value!r}" for field, value in fields if field.name in names]
        return " ".join([operation or "request", *values])


def _encode_varint(value: int) -> bytes:
    if value < 0x80:
        return bytes([value])
    return bytes([value & 0x7F | 0x80]) + _encode_varint(value >> 7)
