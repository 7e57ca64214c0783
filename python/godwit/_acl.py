"""Access control lists."""

import dataclasses
import enum

import godwit.proto.client_pb2 as messages


class Rights(enum.IntFlag):
    """The bits of a Windows access mask, and the combinations that Explorer offers."""

    READ_DATA = messages.ACCESS_RIGHT_READ_DATA
    WRITE_DATA = messages.ACCESS_RIGHT_WRITE_DATA
    APPEND_DATA = messages.ACCESS_RIGHT_APPEND_DATA
    EXECUTE = messages.ACCESS_RIGHT_EXECUTE
    DELETE_CHILD = messages.ACCESS_RIGHT_DELETE_CHILD
    READ_ATTRIBUTES = messages.ACCESS_RIGHT_READ_ATTRIBUTES
    WRITE_ATTRIBUTES = messages.ACCESS_RIGHT_WRITE_ATTRIBUTES
    DELETE = messages.ACCESS_RIGHT_DELETE
    READ_ACL = messages.ACCESS_RIGHT_READ_ACL
    WRITE_ACL = messages.ACCESS_RIGHT_WRITE_ACL
    WRITE_OWNER = messages.ACCESS_RIGHT_WRITE_OWNER
    READ = messages.ACCESS_RIGHT_READ
    WRITE = messages.ACCESS_RIGHT_WRITE
    MODIFY = messages.ACCESS_RIGHT_MODIFY
    FULL = messages.ACCESS_RIGHT_FULL


class Inheritance(enum.IntFlag):
    """Which new files get a directory's entry, and where an entry came from."""

    NONE = 0
    FILES = messages.AclEntry.FILES_INHERIT
    DIRECTORIES = messages.AclEntry.DIRECTORIES_INHERIT
    NO_PROPAGATE = messages.AclEntry.NO_PROPAGATE
    INHERIT_ONLY = messages.AclEntry.INHERIT_ONLY
    INHERITED = messages.AclEntry.INHERITED


@dataclasses.dataclass(frozen=True)
class AclEntry:
    """Allows or denies `rights` to `principal`: a user, a group, a well-known name or a SID.

    In an entry that the server has returned, `principal` is the name if there is one, and `sid` is
    set. That field takes precedence, so such an entry can be sent back unchanged.

    A conditional entry has no `rights`. It allows `conditional_rights` to a user who is `principal`
    and also has each of `required_sids`.
    """

    principal: str
    rights: Rights
    is_denying: bool = False
    inheritance: Inheritance = Inheritance.FILES | Inheritance.DIRECTORIES
    sid: str = dataclasses.field(default="", compare=False)
    conditional_rights: Rights = Rights(0)
    required_sids: tuple[str, ...] = ()


@dataclasses.dataclass(frozen=True)
class Acl:
    """`owner` and `group` are names, or else SIDs. A protected list inherits nothing."""

    owner: str
    group: str
    entries: list[AclEntry]
    is_protected: bool


def encode_entry(entry: AclEntry) -> messages.AclEntry:
    return messages.AclEntry(
        principal={"sid": entry.sid, "name": entry.principal},
        is_denying=entry.is_denying,
        access=entry.rights,
        flags=entry.inheritance,
        conditional_access=entry.conditional_rights,
        required_principals=[{"sid": sid} for sid in entry.required_sids],
    )


def decode_acl(acl: messages.Acl) -> Acl:
    entries = [
        AclEntry(
            _get_display_name(entry.principal),
            Rights(entry.access),
            entry.is_denying,
            Inheritance(entry.flags),
            entry.principal.sid,
            Rights(entry.conditional_access),
            tuple(principal.sid for principal in entry.required_principals),
        )
        for entry in acl.entries
    ]
    owner, group = _get_display_name(acl.owner), _get_display_name(acl.group)
    return Acl(owner, group, entries, acl.is_protected)


def _get_display_name(principal: messages.Principal) -> str:
    return str(principal.name or principal.sid)
