"""Statuses, and the exceptions that carry them."""

import enum


class Status(enum.IntEnum):
    """The NTSTATUS codes that a server returns."""

    SUCCESS = 0x00000000
    PENDING = 0x00000103
    NO_MORE_FILES = 0x80000006
    INVALID_PARAMETER = 0xC000000D
    INVALID_DEVICE_REQUEST = 0xC0000010
    END_OF_FILE = 0xC0000011
    ACCESS_DENIED = 0xC0000022
    OBJECT_NAME_INVALID = 0xC0000033
    OBJECT_NAME_NOT_FOUND = 0xC0000034
    OBJECT_NAME_COLLISION = 0xC0000035
    OBJECT_PATH_NOT_FOUND = 0xC000003A
    OBJECT_PATH_SYNTAX_BAD = 0xC000003B
    SHARING_VIOLATION = 0xC0000043
    FILE_LOCK_CONFLICT = 0xC0000054
    LOCK_NOT_GRANTED = 0xC0000055
    DELETE_PENDING = 0xC0000056
    INVALID_OWNER = 0xC000005A
    LOGON_FAILURE = 0xC000006D
    RANGE_NOT_LOCKED = 0xC000007E
    DISK_FULL = 0xC000007F
    INSUFFICIENT_RESOURCES = 0xC000009A
    FILE_IS_A_DIRECTORY = 0xC00000BA
    NOT_SUPPORTED = 0xC00000BB
    NETWORK_NAME_DELETED = 0xC00000C9
    BAD_NETWORK_NAME = 0xC00000CC
    NOT_SAME_DEVICE = 0xC00000D4
    UNEXPECTED_IO_ERROR = 0xC00000E9
    DIRECTORY_NOT_EMPTY = 0xC0000101
    NOT_A_DIRECTORY = 0xC0000103
    CANCELLED = 0xC0000120
    CANNOT_DELETE = 0xC0000121
    FILE_CLOSED = 0xC0000128
    INVALID_LOCK_RANGE = 0xC00001A1
    USER_SESSION_DELETED = 0xC0000203
    PATH_NOT_COVERED = 0xC0000257
    FILE_NOT_AVAILABLE = 0xC0000467
    COMPARE_FAILED = 0xE0000001


class Error(Exception):
    """The base of this package's exceptions.

    `status` is a `Status`, a plain integer if this version does not know the code, or None for a
    `ConfigError` or `ConnectionFailed`.
    """

    def __init__(self, message: str, status: int | None = None) -> None:
        super().__init__(message)
        self.status = status


class ConfigError(Error):
    """The configuration file is unreadable or invalid."""


class ConnectionFailed(Error):
    """No node could be reached."""


class SharingViolation(Error):
    """Another handle's access or share mode conflicts with the request."""


class LockNotGranted(Error):
    """A lock conflicts with the request, or its timeout expired."""


class LockConflict(Error):
    """A byte-range lock forbids the read or write."""


class NotFound(Error):
    """The file, one of its parent directories or the share does not exist."""


class AlreadyExists(Error):
    """The name is in use."""


class AccessDenied(Error):
    """The password is wrong, or the user or handle lacks a right."""


class DeletePending(Error):
    """The file will be deleted when its last handle closes."""


class Cancelled(Error):
    """The lock request was cancelled, and the lock is not held."""


class CompareFailed(Error):
    """A comparison of the transaction failed, and nothing was changed."""


class SessionLost(Error):
    """The session's handles and locks are lost. The request may or may not have taken effect."""


class UserRevoked(SessionLost, AccessDenied):
    """The session has ended, because its user was removed or disabled."""


class Retry(Error):
    """The request had no effect and can be repeated."""


class LockUndecided(LockNotGranted, Retry):
    """A lock's timeout expired while a failed node may hold the range. That can also be free."""


_ERROR_TYPES: dict[int, type[Error]] = {
    Status.ACCESS_DENIED: AccessDenied,
    Status.BAD_NETWORK_NAME: NotFound,
    Status.CANCELLED: Cancelled,
    Status.COMPARE_FAILED: CompareFailed,
    Status.DELETE_PENDING: DeletePending,
    Status.FILE_LOCK_CONFLICT: LockConflict,
    Status.FILE_NOT_AVAILABLE: Retry,
    Status.INVALID_OWNER: AccessDenied,
    Status.LOCK_NOT_GRANTED: LockNotGranted,
    Status.LOGON_FAILURE: AccessDenied,
    Status.OBJECT_NAME_COLLISION: AlreadyExists,
    Status.OBJECT_NAME_NOT_FOUND: NotFound,
    Status.OBJECT_PATH_NOT_FOUND: NotFound,
    Status.SHARING_VIOLATION: SharingViolation,
    Status.USER_SESSION_DELETED: SessionLost,
}


def make_error(code: int, detail: str) -> Error:
    """Returns the exception for the failure status `code`."""
    try:
        status = Status(code)
    except ValueError:
        return Error(f"status {code:#010x}: {detail}", code)
    if status == Status.UNEXPECTED_IO_ERROR:
        detail += " (a change may have been applied)"
    return _ERROR_TYPES.get(status, Error)(f"{status.name}: {detail}", status)
