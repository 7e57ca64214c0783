"""The values that requests return."""

import dataclasses
from typing import NamedTuple

import godwit.proto.client_pb2 as messages


class FencingToken(NamedTuple):
    """Compares greater for each later grant on the same file, also across node failures."""

    generation: int
    sequence_number: int


@dataclasses.dataclass(frozen=True)
class FileInfo:
    """A file's metadata. Times are nanoseconds since the Unix epoch."""

    is_directory: bool
    is_read_only: bool
    file_id: int
    size: int
    allocated_size: int
    link_count: int
    creation_time: int
    access_time: int
    modification_time: int
    change_time: int


@dataclasses.dataclass(frozen=True)
class HandleInfo(FileInfo):
    """An open file's metadata. `path` follows renames."""

    path: str
    is_delete_pending: bool


class DirectoryEntry(NamedTuple):
    name: str
    info: FileInfo


_SECOND = 10**9


def decode_file_info(info: messages.FileInfo) -> FileInfo:
    return FileInfo(
        info.is_directory,
        info.is_read_only,
        info.file_id,
        info.size,
        info.allocated_size,
        info.link_count,
        info.creation_time + info.creation_time_extra_seconds * _SECOND,
        info.access_time + info.access_time_extra_seconds * _SECOND,
        info.modification_time + info.modification_time_extra_seconds * _SECOND,
        info.change_time + info.change_time_extra_seconds * _SECOND,
    )


def split_time(time: int | None) -> tuple[int | None, int]:
    """Returns nanoseconds that fit in 64 bits, and the seconds to add to them."""
    if time is None or -(2**63) <= time < 2**63:
        return time, 0
    extra_seconds, nanoseconds = divmod(time, _SECOND)
    return nanoseconds, extra_seconds


def decode_fencing_token(
    response: messages.OpenResponse | messages.LockResponse,
) -> FencingToken | None:
    if not response.HasField("fencing_token"):
        return None
    return FencingToken(response.fencing_token.generation, response.fencing_token.sequence_number)
