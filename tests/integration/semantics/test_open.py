import itertools

import pytest

from semantics.actor import CONTENT, SUCCESS, add_share_alias, run_concurrently

SHARING_VIOLATION = "SHARING_VIOLATION"
MASKS = ["", "r", "w", "d", "rw", "rd", "wd", "rwd"]


def has_conflict(first, second):
    (first_access, first_share), (second_access, second_share) = first, second
    return bool(first_access and second_access) and not (
        set(first_access) <= set(second_share) and set(second_access) <= set(first_share)
    )


def test_opens_conflict_if_one_has_access_that_the_other_does_not_share(a, b):
    modes = list(itertools.product(MASKS, MASKS))
    for first in modes:
        assert a.open("/".join(first)) == SUCCESS
        for second in modes:
            expected = SHARING_VIOLATION if has_conflict(first, second) else SUCCESS
            assert b.open("/".join(second)) == expected, (first, second)
            if expected == SUCCESS:
                assert b.close() == SUCCESS
        assert a.close() == SUCCESS


SHARE_CASES = {
    "reader_beside_editor": ("rw/r", "r/rw", SUCCESS),
    "reader_that_denies_write": ("rw/r", "r/r", SHARING_VIOLATION),
    "second_editor": ("rw/r", "rw/rw", SHARING_VIOLATION),
    "attribute_only_first": ("/", "rwd/", SUCCESS),
    "attribute_only_second": ("rwd/", "/", SUCCESS),
    "delete_of_open_file": ("r/rw", "d/rwd", SHARING_VIOLATION),
    "open_during_delete": ("d/rwd", "r/rw", SHARING_VIOLATION),
    "execute_counts_as_read": ("w/w", "x/rwd", SHARING_VIOLATION),
    "append_counts_as_write": ("r/r", "a/rwd", SHARING_VIOLATION),
}


@pytest.mark.parametrize("first, second, expected", SHARE_CASES.values(), ids=SHARE_CASES)
def test_share_check(a, b, first, second, expected):
    assert a.open(first) == SUCCESS
    assert b.open(second) == expected


def test_refused_open_succeeds_after_the_conflicting_handle_closes(a, b, c):
    assert a.open("r/r") == SUCCESS
    assert b.open("r/rw") == SUCCESS
    assert c.open("w/rw") == SHARING_VIOLATION
    assert a.close() == SUCCESS
    assert c.open("w/rw") == SUCCESS


@pytest.mark.parametrize("disposition", ["overwrite", "overwrite_if", "supersede"])
def test_refused_truncation_leaves_the_file_unchanged(a, b, disposition):
    assert a.open("rm/r") == SUCCESS
    a.handle.set_info(modification_time=10**18)
    for mode in ["w/rwd", "r/rwd", "/rwd"]:
        assert b.open(mode, disposition=disposition) == SHARING_VIOLATION, mode
    assert b.read_file() == CONTENT
    assert a.handle.stat().modification_time == 10**18


def test_supersede_needs_shared_delete_access(a, b):
    assert a.open("r/rw") == SUCCESS
    assert b.open("w/rwd", disposition="supersede") == SHARING_VIOLATION
    assert b.open("w/rwd", disposition="overwrite") == SUCCESS


@pytest.mark.parametrize(
    "disposition, expected_if_absent, expected_if_present, expected_content",
    [
        ("open", "OBJECT_NAME_NOT_FOUND", "opened", CONTENT),
        ("create", "created", "OBJECT_NAME_COLLISION", CONTENT),
        ("open_if", "created", "opened", CONTENT),
        ("overwrite", "OBJECT_NAME_NOT_FOUND", "overwritten", b""),
        ("overwrite_if", "created", "overwritten", b""),
        ("supersede", "created", "superseded", b""),
    ],
    ids=["open", "create", "open_if", "overwrite", "overwrite_if", "supersede"],
)
def test_disposition(a, b, disposition, expected_if_absent, expected_if_present, expected_content):
    def get_outcome(name):
        status = b.open("rw/rwd", name, disposition)
        return b.handle.action if status == SUCCESS else status

    assert get_outcome("absent") == expected_if_absent
    assert ("absent" in a.list_names()) == (expected_if_absent == "created")
    assert get_outcome("file") == expected_if_present
    assert a.read_file() == expected_content
    assert get_outcome("absent_directory/file") == "OBJECT_PATH_NOT_FOUND"


@pytest.mark.parametrize(
    "disposition, expected_others", [("create", "OBJECT_NAME_COLLISION"), ("open_if", "opened")]
)
def test_exactly_one_concurrent_open_creates_the_file(actors, disposition, expected_others):
    def get_outcome(actor, name):
        status = actor.open("rw/rw", name, disposition)
        return actor.handle.action if status == SUCCESS else status

    for index in range(20):
        outcomes = run_concurrently(get_outcome, actors, [f"new{index}"] * len(actors))
        assert sorted(outcomes) == sorted(["created"] + [expected_others] * (len(actors) - 1))


def test_read_only_attribute_takes_precedence_over_the_share_check(a, b):
    a.create_file("read_only", is_read_only=True)
    assert b.open("w/rwd", "read_only") == "ACCESS_DENIED"
    assert a.open("r/r", "read_only") == SUCCESS
    assert b.open("w/rwd", "read_only") == "ACCESS_DENIED"


def test_open_checks_the_requested_kind(a, b):
    a.make_directory("directory")
    assert b.open("r/rwd", "directory", directory=False) == "FILE_IS_A_DIRECTORY"
    assert b.open("r/rwd", "file", directory=True) == "NOT_A_DIRECTORY"


def test_user_without_write_permission_cannot_deny_read(cluster, connect, a, b):
    name = a.directory[:16]
    a.session.administer("user_set", name=name, create=True, password="reader-password")
    add_share_alias(a.session, name, read_list=[name])
    b.session = connect(cluster, b.session.node_id, user=name, password="reader-password")
    assert b.open("r/", share=name) == SUCCESS
    assert a.open("r/rwd") == SUCCESS
    assert a.open("w/rwd") == SHARING_VIOLATION
