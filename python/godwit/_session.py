"""Sessions, and the requests that need no handle."""

import itertools
import os
import weakref
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path
from typing import Any, Self

import godwit.proto.client_pb2 as messages
from godwit._acl import Acl, AclEntry, decode_acl, encode_entry
from godwit._call import Call
from godwit._channel import Channel
from godwit._config import load_config
from godwit._errors import ConfigError, Error, Status
from godwit._handle import Handle, list_entries
from godwit._setup import shuffle_addresses, start_session
from godwit._values import DirectoryEntry, FileInfo, decode_file_info

_ACCESS_BITS = {
    "r": messages.ACCESS_RIGHT_READ_DATA,
    "w": messages.ACCESS_RIGHT_WRITE_DATA | messages.ACCESS_RIGHT_WRITE_ATTRIBUTES,
    "d": messages.ACCESS_RIGHT_DELETE,
    "a": messages.ACCESS_RIGHT_APPEND_DATA,
    "x": messages.ACCESS_RIGHT_EXECUTE,
    "m": messages.ACCESS_RIGHT_WRITE_ATTRIBUTES,
}
_SHARE_BITS = {
    "r": messages.SHARE_ACCESS_READ,
    "w": messages.SHARE_ACCESS_WRITE,
    "d": messages.SHARE_ACCESS_DELETE,
}
_DISPOSITIONS = {name.lower(): value for name, value in messages.OpenRequest.Disposition.items()}
_KINDS = {
    None: messages.OpenRequest.ANY,
    False: messages.OpenRequest.REGULAR_FILE,
    True: messages.OpenRequest.DIRECTORY,
}


def connect(
    config_path: str | os.PathLike[str],
    node: int | None = None,
    *,
    user: str | None = None,
    password: str | None = None,
    timeout: float = 60.0,
    retry: bool = True,
) -> "Session":
    """Starts a session on the node with ID `node`, or on any node.

    `user` and `password` replace those of the configuration file. `timeout` is the time, in
    seconds, for which the client tries to reach a node or repeats a request that got `Retry`.
    Without `retry`, that exception is raised at once.
    """
    credentials = {"user": user, "password": password}
    config = load_config(
        Path(config_path), {key: value for key, value in credentials.items() if value is not None}
    )
    if node is None:
        addresses = shuffle_addresses(config.public_addresses)
        addresses += shuffle_addresses(config.node_addresses.values())
    elif node in config.node_addresses:
        addresses = [config.node_addresses[node]]
    else:
        raise ConfigError(
            f"{config_path}: no [[nodes]] table has id={node!r}; "
            f"expected one of {sorted(config.node_addresses)}"
        )
    return Session(Channel(config, start_session(config, addresses, timeout), timeout, retry))


class Session:
    """A user's connection to the cluster, from `connect`. Thread-safe.

    After a connection failure it resumes with its handles and locks. If its node dies, those are
    lost, and later requests use another node.
    """

    def __init__(self, channel: Channel) -> None:
        self._channel = channel
        self._tree_ids: dict[str, int] = {}
        self._tree_epochs: dict[str, int] = {}  # By connected share; see Call.
        self._unused_tree_ids = itertools.count(1)
        weakref.finalize(self, channel.close_from_finalizer).atexit = False

    def __enter__(self) -> Self:
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *_: object) -> None:
        """Closes the session. A failure replaces the block's exception only if written data is
        unsaved."""
        is_failure_ignored = exception_type is not None and not self._channel.has_unsaved_writes()
        try:
            self.close()
        except Error:
            if not is_failure_ignored:
                raise

    @property
    def id(self) -> int:
        """The server's ID of the latest session."""
        return int(self._channel.session.session_id)

    @property
    def node_id(self) -> int:
        """The node that hosted the session most recently."""
        return int(self._channel.session.node_id)

    def close(self) -> None:
        """Closes all handles and ends the session. Raises if written data was not saved: the
        storage's error, or `SessionLost` for unflushed writes of a handle that was lost and has not
        raised that itself. Raises `SessionLost` also if no node confirms the release."""
        self._channel.close()

    def open(
        self,
        share: str,
        path: str,
        access: str = "r",
        share_mode: str = "r",
        disposition: str = "open",
        *,
        directory: bool | None = None,
        delete_on_close: bool = False,
        write_through: bool = False,
        fencing_tokens: bool = False,
    ) -> Handle:
        """Opens or creates `path`.

        `access` has the letters r (read), w (write), d (delete or rename), a (append), x (execute)
        and m (change times and attributes, which w includes). `share_mode` has those of r, w and d
        that other handles may have. `disposition` is "open", "create", "open_if", "overwrite",
        "overwrite_if" or "supersede". `directory` requires or creates a directory if it is True,
        and requires a regular file if it is False. With `fencing_tokens`, the open and each lock
        of the handle have a `FencingToken`. That costs a round trip between nodes, so turn it on
        only to protect a resource outside the cluster (journal/delegations.md).
        """
        if disposition not in _DISPOSITIONS:
            raise ValueError(
                f"disposition={disposition!r} is invalid; expected one of {list(_DISPOSITIONS)}"
            )
        access_mask = _encode_mask("access", access, _ACCESS_BITS)
        call = self._execute_in_share(
            share,
            "open",
            path=path,
            access=access_mask | messages.ACCESS_RIGHT_READ_ATTRIBUTES,
            share_access=_encode_mask("share_mode", share_mode, _SHARE_BITS),
            disposition=_DISPOSITIONS[disposition],
            kind=_KINDS[directory],
            delete_on_close=delete_on_close,
            write_through=write_through,
            fencing_tokens=fencing_tokens,
        )
        return Handle(self, self._channel, call)

    def stat(self, share: str, path: str) -> FileInfo:
        call = self._execute_in_share(share, "stat", path=path)
        return decode_file_info(call.get_response().stat)

    def listdir(self, share: str, path: str = "") -> list[str]:
        """Returns the names in a directory, without "." and ".."."""
        return [entry.name for entry in self._list_entries(share, path, page_size=0)]

    def scandir(self, share: str, path: str = "", page_size: int = 0) -> Iterator[DirectoryEntry]:
        """Yields a directory's entries, fetching `page_size` at a time; 0 is the maximum."""
        for entry in self._list_entries(share, path, page_size):
            yield DirectoryEntry(entry.name, decode_file_info(entry.info))

    def mkdir(self, share: str, path: str) -> None:
        self._execute_in_share(share, "make_directory", path=path).get_response()

    def rename(self, share: str, path: str, new_path: str, replace: bool = False) -> None:
        fields = {"path": path, "new_path": new_path, "replace": replace}
        self._execute_in_share(share, "rename", **fields).get_response()

    def link(self, share: str, path: str, new_path: str, replace: bool = False) -> None:
        """Creates the hard link `new_path`."""
        fields = {"path": path, "new_path": new_path, "replace": replace}
        self._execute_in_share(share, "hard_link", **fields).get_response()

    def delete(self, share: str, path: str) -> None:
        """Deletes a file or an empty directory, once its last handle is closed."""
        self._execute_in_share(share, "remove", path=path).get_response()

    def get_acl(self, share: str, path: str) -> Acl:
        return decode_acl(self._execute_in_share(share, "get_acl", path=path).get_response().acl)

    def set_acl(
        self, share: str, path: str, entries: Iterable[AclEntry], *, inherit: bool = False
    ) -> None:
        """Replaces the entries of `path`. The first that applies to a right decides it, so denials
        belong first. With `inherit`, those that the parent passes on follow them. Existing files
        below `path` keep their entries."""
        dacl = {"entries": [encode_entry(entry) for entry in entries], "inherits": inherit}
        self._execute_in_share(share, "set_acl", path=path, dacl=dacl).get_response()

    def set_owner(self, share: str, path: str, owner: str) -> None:
        """Only an administrator can name another `owner` than the session's user."""
        self._execute_in_share(share, "set_acl", path=path, owner={"name": owner}).get_response()

    def get(self, database: str, key: bytes) -> bytes | None:
        """Returns the value of `key` in a persistent database, or None if it is absent."""
        body = self.administer("database_get", database=database, key=key)
        return bytes(body.value) if body.HasField("value") else None

    def items(self, database: str, prefix: bytes = b"") -> Iterator[tuple[bytes, bytes]]:
        """Yields each (key, value) whose key begins with `prefix`, in key order."""
        last_key = None
        while True:
            page = self.administer(
                "database_list", database=database, prefix=prefix, start_after=last_key
            )
            yield from ((entry.key, entry.value) for entry in page.entries)
            if not page.has_more:
                return
            last_key = page.entries[-1].key

    def commit(
        self,
        database: str,
        compare: Mapping[bytes, bytes | None] | None = None,
        put: Mapping[bytes, bytes] | None = None,
        delete: Iterable[bytes] | None = None,
    ) -> None:
        """Applies `put` and `delete` on all nodes if each key in `compare` has its value, where
        None expects an absent key. Otherwise raises `CompareFailed`."""
        if put and None in put.values():  # protobuf would store an empty value.
            raise TypeError("a value in put is None; expected bytes, or the key in delete")
        self.administer(
            "database_commit",
            transaction_id=os.urandom(16),
            database=database,
            comparisons=[{"key": key, "value": value} for key, value in (compare or {}).items()],
            puts=[{"key": key, "value": value} for key, value in (put or {}).items()],
            deletes=list(delete or ()),
        )

    def echo(self) -> None:
        """Makes one round trip."""
        self.call(messages.Request(echo={}))

    def administer(self, operation: str, /, **fields: object) -> Any:
        """Sends the field `operation` of admin.proto's AdminRequest. Returns the response's body,
        or None if it has none."""
        response = self.call(messages.Request(admin={operation: fields})).admin
        body_name = response.WhichOneof("body")
        return getattr(response, body_name) if body_name else None

    def call(self, request: messages.Request) -> messages.Response:
        """Sends any request of client.proto, and raises unless it succeeds. The ID of a handle
        of a lost session gives FILE_CLOSED."""
        call = self._channel.execute(request)
        response = call.get_response()
        if call.response_data:
            response.data = bytes(call.response_data)
        return response

    def connect_tree(self, share: str) -> int:
        """Returns the tree ID of `share`. The other methods call this when they need it."""
        if self._tree_epochs.get(share) != self._channel.epoch:
            tree_id = self._tree_ids.setdefault(share, next(self._unused_tree_ids))
            request = messages.Request(tree_connect={"tree_id": tree_id, "share": share})
            call = self._channel.execute(request)
            call.get_response()
            self._tree_epochs[share] = call.response_epoch
        return self._tree_ids[share]

    def disconnect_tree(self, share: str) -> None:
        """Closes this session's handles in `share`."""
        call = self._execute_in_share(share, "tree_disconnect")
        self._tree_epochs.pop(share, None)
        call.get_response()

    def _execute_in_share(self, share: str, operation: str, **fields: object) -> Call:
        while True:
            fields["tree_id"] = self.connect_tree(share)
            epoch = self._tree_epochs.get(share)
            call = self._channel.execute(messages.Request(**{operation: fields}))
            if call.outcome is None or call.outcome.status != Status.NETWORK_NAME_DELETED:
                return call
            self._tree_epochs.pop(share, None)
            # In a new session, the request has followed a tree_connect that failed or is retried.
            if epoch in (None, call.response_epoch):
                return call

    def _list_entries(
        self, share: str, path: str, page_size: int
    ) -> Iterator[messages.ListResponse.Entry]:
        def fetch_page(cursor: bytes) -> messages.Response:
            fields = {"path": path, "max_entry_count": page_size, "cursor": cursor}
            return self._execute_in_share(share, "list", **fields).get_response()

        return list_entries(fetch_page)


def _encode_mask(parameter: str, letters: str, bits: Mapping[str, int]) -> int:
    mask = 0
    for letter in letters:
        if letter not in bits:
            raise ValueError(
                f"{parameter}={letters!r} is invalid; expected letters of {''.join(bits)!r}"
            )
        mask |= bits[letter]
    return mask
