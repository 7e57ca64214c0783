"""What a channel knows about its session's trees and handles."""

import dataclasses

import godwit.proto.client_pb2 as messages
from godwit._call import Call
from godwit._errors import Error, Status, UserRevoked, make_error

_MAX_REPORTED_PATH_COUNT = 10
# A tree_disconnect with one of these has closed no handle.
_REFUSAL_STATUSES = (Status.FILE_NOT_AVAILABLE, Status.NETWORK_NAME_DELETED)


@dataclasses.dataclass
class _OpenFile:
    tree_id: int
    path: str
    is_write_through: bool
    # The latest request ID when the last unsaved write, creation or truncation was answered; a
    # later flush saves it.
    unsaved_request_id: int | None = None
    is_closed_by_server: bool = False


class SessionState:
    """Guarded by its channel's mutex. Repeating a call of a method has no further effect."""

    def __init__(self) -> None:
        self.shares: dict[int, str] = {}  # By tree ID.
        self._files: dict[int, _OpenFile] = {}  # By handle ID.
        self._lost_paths: dict[int, str] = {}  # By handle ID; their writes were not saved.
        # Each has closed a file with unsaved writes, and failed.
        self._failed_closes: list[Call] = []
        self._revocations: dict[int | None, Error] = {}  # By epoch.

    def record_response(
        self, call: Call, response: messages.Response, last_request_id: int
    ) -> None:
        request = call.request
        operation = request.WhichOneof("body")
        # These three close handles also if they fail.
        if operation == "close":
            self._remove_files([request.close.handle_id], call, response)
        elif operation == "logoff":
            self._files.clear()
        elif operation == "tree_disconnect" and response.status not in _REFUSAL_STATUSES:
            tree_id = request.tree_disconnect.tree_id
            self.shares.pop(tree_id, None)
            handle_ids = [key for key, file in self._files.items() if file.tree_id == tree_id]
            self._remove_files(handle_ids, call, response)
        elif operation and response.status == Status.FILE_CLOSED:
            if file := self._files.get(getattr(getattr(request, operation), "handle_id", 0)):
                file.is_closed_by_server = True
        elif response.status != Status.SUCCESS:
            return
        elif operation == "open":
            body = request.open
            is_unsaved = not body.delete_on_close and (
                response.open.action != response.open.OPENED or call.may_have_created_file
            )
            self._files[response.open.handle_id] = _OpenFile(
                body.tree_id, body.path, body.write_through, request.id if is_unsaved else None
            )
        elif operation == "write" or request.set_info.HasField("size"):
            if file := self._files.get(getattr(request, operation).handle_id):
                is_saved = file.is_write_through and operation == "write"
                file.unsaved_request_id = None if is_saved else last_request_id
        elif operation == "flush":
            file = self._files.get(request.flush.handle_id)
            if file and request.id > (file.unsaved_request_id or 0):
                file.unsaved_request_id = None
        elif operation == "tree_connect":
            self.shares[request.tree_connect.tree_id] = request.tree_connect.share

    def has_handles(self) -> bool:
        return bool(self._files)

    def is_handle_open(self, handle_id: int) -> bool:
        return handle_id in self._files and not self._files[handle_id].is_closed_by_server

    def has_unsaved_writes(self, handle_id: int | None) -> bool:
        """Includes lost writes that no exception has reported. None selects every handle."""
        if any(handle_id in (None, call.request.close.handle_id)
               for call in self._list_unreported_closes()):
            return True
        if handle_id is None:
            return any(map(self.has_unsaved_writes, [*self._lost_paths, *self._files]))
        if file := self._files.get(handle_id):
            return file.unsaved_request_id is not None
        return handle_id in self._lost_paths

    def record_session_loss(self, epoch: int, cause: Error) -> None:
        if isinstance(cause, UserRevoked):
            self._revocations[epoch] = cause
        for handle_id, file in self._files.items():
            if file.unsaved_request_id is not None:
                self._lost_paths[handle_id] = f"{self.shares.get(file.tree_id)}/{file.path}"
        self._files.clear()

    def get_loss_cause(self, epoch: int | None) -> Error:
        """Returns the error for the handles of an earlier epoch."""
        return self._revocations.get(epoch) or make_error(
            Status.USER_SESSION_DELETED, "the handle's session was lost"
        )

    def record_reported_loss(self, handle_id: int) -> None:
        self._lost_paths.pop(handle_id, None)

    def check_unreported_losses(self) -> None:
        """Raises for lost writes that no exception has reported yet, and forgets them."""
        paths = sorted(set(self._lost_paths.values()))
        failed_closes = self._list_unreported_closes()
        self._lost_paths.clear()
        self._failed_closes.clear()
        if paths:
            raise make_error(
                Status.USER_SESSION_DELETED,
                f"the session was lost before the writes to {len(paths)} file(s) were saved: "
                + ", ".join(map(repr, paths[:_MAX_REPORTED_PATH_COUNT])))
        for call in failed_closes:
            call.get_response()

    def _list_unreported_closes(self) -> list[Call]:
        return [call for call in self._failed_closes if not call.is_failure_reported]

    def _remove_files(self, handle_ids: list[int], call: Call, response: messages.Response) -> None:
        if response.status != Status.SUCCESS and any(map(self.has_unsaved_writes, handle_ids)):
            self._failed_closes = [*self._list_unreported_closes(), call]
        for handle_id in handle_ids:
            self._files.pop(handle_id, None)
