import pytest

from semantics.actor import (
    CONTENT,
    EXCLUSIVE,
    SUCCESS,
    add_share_alias,
    get_status,
    run_concurrently,
)

COLLISION = "OBJECT_NAME_COLLISION"


def assert_same_lock_state(holder, holder_name, other, other_name, other_share="data"):
    assert [holder.open("r/r", holder_name), holder.lock(EXCLUSIVE)] == [SUCCESS] * 2
    assert other.open("w/rwd", other_name, share=other_share) == "SHARING_VIOLATION"
    assert other.open("r/rwd", other_name, share=other_share) == SUCCESS
    assert other.lock(EXCLUSIVE) == "LOCK_NOT_GRANTED"


def test_names_are_case_insensitive_and_case_preserving(a, b):
    a.make_directory("Drawings")
    assert b.open("r/rwd", "DRAWINGS/PLAN.DWG") == "OBJECT_NAME_NOT_FOUND"
    a.create_file("drawings/Plan.dwg")
    assert_same_lock_state(a, "Drawings/Plan.dwg", b, "DRAWINGS/PLAN.DWG")
    assert b.list_names() == ["Drawings", "file"]
    assert b.list_names("dRAWINGS") == ["Plan.dwg"]


def test_exactly_one_concurrent_create_of_equal_names_succeeds(a, b, c):
    for index in range(30):
        names = [f"{index}a.txt", f"{index}A.TXT", f"{index}A.txt"]
        statuses = run_concurrently(
            lambda actor, name: actor.open("rw/rw", name, "create"), [a, b, c], names
        )
        assert sorted(statuses) == [COLLISION, COLLISION, SUCCESS]
    assert len(a.list_names()) == 31


@pytest.mark.parametrize(
    "first, second, expected",
    [
        pytest.param("ä", "Ä", COLLISION, id="umlaut"),
        pytest.param("ß", "SS", SUCCESS, id="no_multi_character_mapping"),
        pytest.param("\u00e9", "e\u0301", SUCCESS, id="no_normalization"),
    ],
)
def test_case_mapping_of_non_ascii_names(a, b, first, second, expected):
    a.create_file(first)
    assert b.open("rw/", second, "create") == expected


INVALID_NAMES = {
    "control_character": [f"a{chr(code)}b" for code in range(0x20)],
    "reserved_character": [f"a{character}b" for character in '"*:<>?|'],
    "over_255_characters": ["a" * 256],
    "over_255_bytes": ["ä" * 128],
}


@pytest.mark.parametrize("names", INVALID_NAMES.values(), ids=INVALID_NAMES)
def test_invalid_name_is_not_created(a, b, names):
    assert b.open("d/rwd") == SUCCESS
    for name in names:
        statuses = [a.open("rw/", name, "create"), get_status(a.make_directory, name)]
        assert statuses + [b.rename(name)] == ["OBJECT_NAME_INVALID"] * 3, name
    assert a.list_names() == ["file"]


def test_names_at_the_limits_are_valid(a, b):
    names = ["a" * 255, "CON", "aux.c", "name.", "name ", ".hidden", " leading space", "~$owner"]
    for name in names:
        a.create_file(name)
    assert b.list_names() == sorted(names + ["file"])


@pytest.mark.parametrize(
    "path, expected", [("../file", "OBJECT_PATH_SYNTAX_BAD"), ("\\file", "INVALID_PARAMETER")]
)
def test_path_must_stay_below_the_share_root(a, path, expected):
    assert get_status(a.session.open, "data", path) == expected


def test_hard_links_have_the_same_lock_state(a, b):
    assert a.link("file", "link") == SUCCESS
    assert_same_lock_state(a, "file", b, "link")


def test_shares_of_one_directory_have_the_same_lock_state(a, b):
    add_share_alias(a.session, a.directory, write_list=["*"])
    assert_same_lock_state(a, "file", b, "file", other_share=a.directory)


def test_pending_delete_concerns_only_its_own_link(a, b, c):
    assert [a.link("file", "link"), a.open("r/rwd"), b.open("r/rwd", "link")] == [SUCCESS] * 3
    assert c.delete("file") == SUCCESS
    assert c.open("r/rwd", "file") == "DELETE_PENDING"
    assert c.read_file("link") == CONTENT
    assert not b.handle.stat().is_delete_pending
    assert a.close() == SUCCESS
    assert c.list_names() == ["link"]
    assert b.close() == SUCCESS
    assert c.list_names() == ["link"]


def test_hard_link_needs_a_regular_file_and_an_unused_name(a, b):
    b.make_directory("directory")
    b.create_file("existing")
    assert a.link("directory", "link") == "FILE_IS_A_DIRECTORY"
    assert a.link("file", "existing") == COLLISION
    assert a.link("file", "existing", replace=True) == SUCCESS
    assert b.read_file("existing") == CONTENT
