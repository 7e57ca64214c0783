"""A refused publication leaves delete-pending as it was."""

import pytest

import godwit
import godwit.proto.client_pb2 as messages


@pytest.fixture
def handle(session, test_directory):
    """The handle of a delete-pending file, beside the open file `final`."""
    session.open("data", f"{test_directory}/final", disposition="create")
    temporary = session.open("data", f"{test_directory}/temporary", "wd", disposition="create")
    temporary.set_info(is_delete_pending=True)
    return temporary


def publish_file(session, handle, new_path):
    session.call(messages.Request(
        rename={"handle_id": handle.id, "new_path": new_path, "replace": True, "publish": True}))


def test_published_file_is_kept(session, test_directory, handle):
    publish_file(session, handle, f"{test_directory}/draft")
    with pytest.raises(godwit.SharingViolation):
        publish_file(session, handle, f"{test_directory}/final")
    handle.close()
    assert sorted(session.listdir("data", test_directory)) == ["draft", "final"]


def test_read_only_temporary_file_is_deleted(session, test_directory, handle):
    handle.set_info(is_read_only=True)
    with pytest.raises(godwit.SharingViolation):
        publish_file(session, handle, f"{test_directory}/final")
    handle.close()
    assert session.listdir("data", test_directory) == ["final"]
