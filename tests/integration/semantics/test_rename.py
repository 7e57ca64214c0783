import pytest

from semantics.actor import CONTENT, EXCLUSIVE, SUCCESS

ACCESS_DENIED = "ACCESS_DENIED"
SHARING_VIOLATION = "SHARING_VIOLATION"


@pytest.mark.parametrize(
    "mode, expected, expected_name", [("rw/rwd", ACCESS_DENIED, "file"), ("d/", SUCCESS, "new")]
)
def test_rename_needs_only_delete_access(a, b, mode, expected, expected_name):
    assert a.open(mode) == SUCCESS
    assert a.rename("new") == expected
    assert b.list_names() == [expected_name]


def test_handles_locks_and_share_modes_follow_a_renamed_file(a, b, c):
    assert [b.open("r/rd"), b.lock(EXCLUSIVE), a.open("d/rwd"), a.rename("new")] == [SUCCESS] * 4
    assert b.handle.stat().path == b.get_path("new")
    assert b.handle.read(0, 4096) == CONTENT
    assert c.open("w/rwd", "new") == SHARING_VIOLATION
    assert c.open("r/rwd", "new") == SUCCESS
    assert c.lock(EXCLUSIVE) == "LOCK_NOT_GRANTED"


def test_new_file_with_the_old_name_inherits_no_state(a, b, c):
    assert [b.open("rd/rd", delete_on_close=True), b.lock(EXCLUSIVE)] == [SUCCESS] * 2
    assert [a.open("d/rwd"), a.rename("new"), a.close()] == [SUCCESS] * 3
    assert [c.open("rw/", "file", "create"), c.lock(EXCLUSIVE), c.close()] == [SUCCESS] * 3
    assert b.close() == SUCCESS
    assert a.list_names() == ["file"]


TARGET_CASES = {
    "without_replace": (False, None, "OBJECT_NAME_COLLISION"),
    "closed": (True, None, SUCCESS),
    "open": (True, "r/rw", ACCESS_DENIED),
    "open_with_shared_delete": (True, "r/rwd", SUCCESS),
    "open_attribute_only": (True, "/rwd", SUCCESS),
}


@pytest.mark.parametrize("replace, target_mode, expected", TARGET_CASES.values(), ids=TARGET_CASES)
def test_rename_onto_an_existing_file(a, b, c, replace, target_mode, expected):
    b.create_file("target", b"old")
    if target_mode:
        assert b.open(target_mode, "target") == SUCCESS
    assert a.open("d/rwd") == SUCCESS
    assert a.rename("target", replace) == expected
    assert c.read_file("target") == (CONTENT if expected == SUCCESS else b"old")
    assert ("file" in c.list_names()) == (expected != SUCCESS)


def test_directory_or_read_only_file_is_not_replaced(a, b):
    b.make_directory("directory")
    b.create_file("read_only", is_read_only=True)
    assert a.open("d/rwd") == SUCCESS
    assert a.rename("directory", replace=True) == ACCESS_DENIED
    assert a.rename("read_only", replace=True) == ACCESS_DENIED


@pytest.mark.parametrize("open_name", ["outer/inner", "outer/inner/child"])
def test_directory_with_an_open_descendant_is_not_renamed(a, b, open_name):
    a.make_directory("outer")
    a.make_directory("outer/inner")
    a.create_file("outer/inner/child")
    assert [b.open("r/rwd", open_name), a.open("d/rwd", "outer")] == [SUCCESS] * 2
    assert a.rename("new") == ACCESS_DENIED
    assert [b.close(), a.rename("new")] == [SUCCESS] * 2
    assert b.list_names("new/inner") == ["child"]
    assert b.open("r/rwd", "outer/inner/child") == "OBJECT_PATH_NOT_FOUND"


DESTINATION_CASES = {
    "delete_access": ("d/rwd", SHARING_VIOLATION),
    "deny_all": ("r/", SHARING_VIOLATION),
    "deny_none": ("r/rwd", SUCCESS),
    "attribute_only": ("/", SUCCESS),
}


@pytest.mark.parametrize("mode, expected", DESTINATION_CASES.values(), ids=DESTINATION_CASES)
def test_rename_into_an_open_directory(a, b, mode, expected):
    b.make_directory("directory")
    assert [b.open(mode, "directory"), a.open("d/rwd")] == [SUCCESS] * 2
    assert a.rename("directory/file") == expected


def test_delete_pending_file_is_not_renamed(a, b):
    assert [a.open("d/rwd"), b.delete()] == [SUCCESS] * 2
    assert a.rename("new") == ACCESS_DENIED


def test_nothing_is_renamed_into_a_delete_pending_directory(a, b):
    b.make_directory("directory")
    assert [b.open("d/rwd", "directory"), b.set_delete_pending(), a.open("d/rwd")] == [SUCCESS] * 3
    assert a.rename("directory/file") == "DELETE_PENDING"


def test_directory_is_not_moved_into_its_own_subtree(a, b):
    b.make_directory("outer")
    b.make_directory("outer/inner")
    assert a.open("d/rwd", "outer") == SUCCESS
    assert a.rename("outer/inner/new") == ACCESS_DENIED


@pytest.mark.parametrize("new_name", ["FILE", "file"])
def test_rename_to_an_equal_name_stores_its_case(a, b, new_name):
    assert [a.open("d/rwd"), a.rename(new_name)] == [SUCCESS] * 2
    assert b.list_names() == [new_name]
    assert b.read_file() == CONTENT


def test_replacing_a_name_in_another_case_leaves_one_entry(a, b):
    b.create_file("target")
    assert [a.open("d/rwd"), a.rename("TARGET", replace=True)] == [SUCCESS] * 2
    assert [name.lower() for name in b.list_names()] == ["target"]
    assert b.read_file("target") == CONTENT
