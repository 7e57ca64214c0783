import pytest

from semantics.actor import CONTENT, EXCLUSIVE, SUCCESS, get_status

DELETE_PENDING = "DELETE_PENDING"
NOT_FOUND = "OBJECT_NAME_NOT_FOUND"


def test_pending_delete_refuses_opens_and_keeps_handles_usable(a, b, c):
    assert [b.open("rw/rwd"), a.open("d/rwd"), a.set_delete_pending(), a.close()] == [SUCCESS] * 4
    assert c.open("r/rwd") == DELETE_PENDING
    assert c.open("/rwd") == DELETE_PENDING
    assert c.open("rw/rwd", disposition="create") == DELETE_PENDING
    assert b.handle.stat().is_delete_pending
    assert b.handle.read(0, 4096) == CONTENT
    assert [b.lock(EXCLUSIVE), b.write(), b.close()] == [SUCCESS] * 3
    assert c.open("r/rwd") == NOT_FOUND


def test_attribute_only_handle_delays_the_deletion(a, b, c):
    assert [b.open("/"), a.delete()] == [SUCCESS] * 2
    assert c.open("r/rwd") == DELETE_PENDING
    assert b.close() == SUCCESS
    assert c.list_names() == []


def test_delete_on_close_becomes_pending_when_its_handle_closes(a, b, c):
    assert a.open("d/rwd", delete_on_close=True) == SUCCESS
    assert b.open("r/rwd") == SUCCESS
    assert not b.handle.stat().is_delete_pending
    assert a.close() == SUCCESS
    assert c.open("r/rwd") == DELETE_PENDING
    assert b.close() == SUCCESS
    assert c.open("r/rwd") == NOT_FOUND


def test_another_handle_can_clear_a_pending_delete(a, b, c):
    assert [a.open("d/rwd"), b.open("d/rwd"), a.set_delete_pending()] == [SUCCESS] * 3
    assert [b.set_delete_pending(False), b.close(), a.close()] == [SUCCESS] * 3
    assert c.read_file() == CONTENT


def test_clearing_a_pending_delete_does_not_cancel_delete_on_close(a, b):
    assert a.open("d/rwd", delete_on_close=True) == SUCCESS
    assert [a.set_delete_pending(False), a.close()] == [SUCCESS] * 2
    assert b.open("r/rwd") == NOT_FOUND


@pytest.mark.parametrize(
    "mode, is_read_only, expected_for_set_info, expected_for_delete_on_close",
    [
        pytest.param("rw/rwd", False, "ACCESS_DENIED", "INVALID_PARAMETER", id="no_delete_access"),
        pytest.param("d/rwd", True, "CANNOT_DELETE", "CANNOT_DELETE", id="read_only_file"),
    ],
)
def test_refused_delete_retains_the_file(
    a, b, mode, is_read_only, expected_for_set_info, expected_for_delete_on_close
):
    a.create_file("file", CONTENT, is_read_only)
    assert b.open(mode, delete_on_close=True) == expected_for_delete_on_close
    assert b.open(mode) == SUCCESS
    assert b.set_delete_pending() == expected_for_set_info
    assert b.close() == SUCCESS
    assert a.read_file() == CONTENT


def test_non_empty_directory_is_retained(a, b):
    a.make_directory("directory")
    a.create_file("directory/child")
    assert b.open("d/rwd", "directory") == SUCCESS
    assert b.set_delete_pending() == "DIRECTORY_NOT_EMPTY"
    assert b.close() == SUCCESS
    assert [b.open("d/rwd", "directory", delete_on_close=True), b.close()] == [SUCCESS] * 2
    assert a.list_names("directory") == ["child"]


def test_nothing_is_created_in_a_delete_pending_directory(a, b):
    a.make_directory("directory")
    assert [a.open("d/rwd", "directory"), a.set_delete_pending()] == [SUCCESS] * 2
    assert b.open("rw/", "directory/child", "create") == DELETE_PENDING
    assert get_status(b.make_directory, "directory/child") == DELETE_PENDING
    assert a.close() == SUCCESS
    assert b.list_names() == ["file"]


def test_share_root_cannot_be_deleted(a):
    assert get_status(a.session.delete, "data", "") == "ACCESS_DENIED"


def test_end_of_the_session_with_the_last_handle_deletes_the_file(cluster, connect, a, b):
    b.session = connect(cluster, b.session.node_id)
    assert [b.open("r/rwd"), a.delete()] == [SUCCESS] * 2
    b.session.close()
    assert a.open("r/rwd") == NOT_FOUND
