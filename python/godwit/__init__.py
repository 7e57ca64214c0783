"""Client for the Godwit clustered file server.

    with godwit.connect("client.toml") as session:
        with session.open("data", "a.txt", access="rw", disposition="open_if") as handle:
            handle.lock(0, 4096, timeout=5.0)
            handle.write(0, b"text")
"""

from godwit._acl import Acl, AclEntry, Inheritance, Rights
from godwit._errors import (
    AccessDenied,
    AlreadyExists,
    Cancelled,
    CompareFailed,
    ConfigError,
    ConnectionFailed,
    DeletePending,
    Error,
    LockConflict,
    LockNotGranted,
    LockUndecided,
    NotFound,
    Retry,
    SessionLost,
    SharingViolation,
    Status,
    UserRevoked,
)
from godwit._handle import Handle, PendingLock
from godwit._session import Session, connect
from godwit._values import DirectoryEntry, FencingToken, FileInfo, HandleInfo

__all__ = [
    "AccessDenied",
    "Acl",
    "AclEntry",
    "AlreadyExists",
    "Cancelled",
    "CompareFailed",
    "ConfigError",
    "ConnectionFailed",
    "DeletePending",
    "DirectoryEntry",
    "Error",
    "FencingToken",
    "FileInfo",
    "Handle",
    "HandleInfo",
    "Inheritance",
    "LockConflict",
    "LockNotGranted",
    "LockUndecided",
    "NotFound",
    "PendingLock",
    "Retry",
    "Rights",
    "Session",
    "SessionLost",
    "SharingViolation",
    "Status",
    "UserRevoked",
    "connect",
]
