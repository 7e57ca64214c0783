import pytest

from semantics.actor import CONTENT, EXCLUSIVE, SHARED, SUCCESS, get_status

pytestmark = pytest.mark.usefixtures("open_handles")

NOT_GRANTED = "LOCK_NOT_GRANTED"
NOT_LOCKED = "RANGE_NOT_LOCKED"
MAX_OFFSET = 2**64 - 1

OVERLAP_CASES = {
    "shared_after_shared": (SHARED, SHARED, SUCCESS, SUCCESS),
    "exclusive_after_shared": (SHARED, EXCLUSIVE, NOT_GRANTED, NOT_GRANTED),
    "shared_after_exclusive": (EXCLUSIVE, SHARED, NOT_GRANTED, SUCCESS),
    "exclusive_after_exclusive": (EXCLUSIVE, EXCLUSIVE, NOT_GRANTED, NOT_GRANTED),
}


@pytest.mark.parametrize(
    "first, second, expected_for_other, expected_for_holder",
    OVERLAP_CASES.values(),
    ids=OVERLAP_CASES,
)
def test_overlapping_lock(a, b, first, second, expected_for_other, expected_for_holder):
    assert a.lock(first, 0, 10) == SUCCESS
    assert [b.probe_lock(second, 9, 10) for _ in range(3)] == [expected_for_other] * 3
    assert a.probe_lock(second, 9, 10) == expected_for_holder
    assert b.lock(second, 10, 10) == SUCCESS


def test_each_stacked_lock_needs_its_own_unlock(a, b):
    assert [a.lock(SHARED), a.lock(SHARED), a.unlock()] == [SUCCESS] * 3
    assert b.lock(EXCLUSIVE) == NOT_GRANTED
    assert a.unlock() == SUCCESS
    assert a.unlock() == NOT_LOCKED
    assert b.lock(EXCLUSIVE) == SUCCESS


def test_unlock_releases_the_exclusive_lock_before_the_shared_one(a, b):
    assert [a.lock(EXCLUSIVE), a.lock(SHARED), a.unlock()] == [SUCCESS] * 3
    assert b.lock(EXCLUSIVE) == NOT_GRANTED
    assert b.lock(SHARED) == SUCCESS


def test_unlock_must_match_handle_offset_and_length(a, b, c):
    assert [a.lock(EXCLUSIVE, 0, 10), a.lock(EXCLUSIVE, 10, 10)] == [SUCCESS] * 2
    c.queue_lock(EXCLUSIVE, 0, 10)
    assert a.unlock(2, 5) == NOT_LOCKED
    assert a.unlock(0, 20) == NOT_LOCKED
    assert b.unlock(10, 10) == NOT_LOCKED
    assert c.unlock(0, 10) == NOT_LOCKED
    assert b.lock(SHARED, 10, 10) == NOT_GRANTED
    assert c.is_waiting()
    assert a.unlock(0, 10) == SUCCESS
    assert c.finish_lock() == SUCCESS


@pytest.mark.parametrize(
    "empty_range, other_range, expected",
    [
        ((10, 0), (9, 2), NOT_GRANTED),
        ((10, 0), (9, 3), NOT_GRANTED),
        ((10, 0), (10, 0), SUCCESS),
        ((10, 0), (9, 1), SUCCESS),
        ((10, 0), (10, 1), SUCCESS),
        ((10, 0), (10, 2), SUCCESS),
        ((10, 0), (11, 1), SUCCESS),
        ((0, 0), (0, MAX_OFFSET), SUCCESS),
    ],
    ids=str,
)
def test_empty_lock_conflicts_only_strictly_inside_a_range(
    a, b, empty_range, other_range, expected
):
    for first, second in [(empty_range, other_range), (other_range, empty_range)]:
        assert a.lock(EXCLUSIVE, *first) == SUCCESS
        assert a.probe_lock(EXCLUSIVE, *second) == expected
        assert b.probe_lock(EXCLUSIVE, *second) == expected
        assert [a.unlock(*first), a.unlock(*first)] == [SUCCESS, NOT_LOCKED]


@pytest.mark.parametrize(
    "length, expected", [(0, SUCCESS), (1, SUCCESS), (2, "INVALID_LOCK_RANGE")]
)
def test_range_must_end_within_64_bits(a, length, expected):
    assert a.lock(EXCLUSIVE, MAX_OFFSET, length) == expected
    assert a.unlock(MAX_OFFSET, length) == expected


@pytest.mark.parametrize("offset", [0x7FFFFF00, 2**63 - 1, 2**63, MAX_OFFSET], ids=hex)
def test_lock_beyond_the_end_of_the_file_is_enforced(a, b, offset):
    assert a.lock(EXCLUSIVE, offset, 1) == SUCCESS
    assert b.lock(SHARED, offset, 1) == NOT_GRANTED
    assert b.lock(EXCLUSIVE, offset - 1, 1) == SUCCESS
    assert b.handle.stat().size == len(CONTENT)


def test_refused_multi_range_lock_retains_no_range(a, b):
    assert b.lock(EXCLUSIVE, 20, 10) == SUCCESS
    ranges = [(0, 10, EXCLUSIVE), (20, 10, EXCLUSIVE)]
    assert get_status(a.handle.lock_ranges, ranges) == NOT_GRANTED
    assert b.lock(EXCLUSIVE, 0, 10) == SUCCESS


@pytest.mark.parametrize("case", OVERLAP_CASES)
def test_ranges_of_one_request_conflict_like_consecutive_requests(a, b, case):
    first, second, _, expected = OVERLAP_CASES[case]
    assert get_status(a.handle.lock_ranges, [(0, 10, first), (5, 10, second)]) == expected
    assert b.lock(EXCLUSIVE, 0, 1) == (NOT_GRANTED if expected == SUCCESS else SUCCESS)


def test_refused_multi_range_lock_keeps_an_older_exclusive_lock(a, b):
    assert [a.lock(EXCLUSIVE, 0, 10), b.lock(EXCLUSIVE, 20, 10)] == [SUCCESS] * 2
    assert get_status(a.handle.lock_ranges, [(0, 10, SHARED), (20, 10, SHARED)]) == NOT_GRANTED
    assert b.lock(SHARED, 0, 10) == NOT_GRANTED
    assert [a.unlock(0, 10), a.unlock(0, 10)] == [SUCCESS, NOT_LOCKED]


def test_multi_range_unlock_stops_at_the_first_range_that_is_not_held(a, b):
    a.handle.lock_ranges([(0, 10, EXCLUSIVE), (40, 10, EXCLUSIVE)])
    assert get_status(a.handle.unlock_ranges, [(0, 10), (20, 10), (40, 10)]) == NOT_LOCKED
    assert b.lock(EXCLUSIVE, 0, 10) == SUCCESS
    assert b.lock(EXCLUSIVE, 40, 10) == NOT_GRANTED


# The protocol cannot express a request that mixes locks with unlocks, or that has no lock mode.
INVALID_REQUESTS = {
    "lock_without_ranges": ("lock", {}),
    "unlock_without_ranges": ("unlock", {}),
    "waiting_multi_range_lock": (
        "lock",
        {"ranges": [{"offset": 0, "length": 1}, {"offset": 5, "length": 1}], "timeout_ms": 1},
    ),
}


@pytest.mark.parametrize("operation, fields", INVALID_REQUESTS.values(), ids=INVALID_REQUESTS)
def test_invalid_request_changes_nothing(a, b, operation, fields):
    assert a.send_request(operation, **fields) == "INVALID_PARAMETER"
    assert b.lock(EXCLUSIVE) == SUCCESS


def test_closed_handle_cannot_lock(a):
    assert a.close() == SUCCESS
    assert a.lock(EXCLUSIVE) == "FILE_CLOSED"


HANDLE_CASES = {
    "directory": ("r/rwd", "", "INVALID_PARAMETER"),
    "attribute_only": ("/rwd", "file", "ACCESS_DENIED"),
    "delete_only": ("d/rwd", "file", "ACCESS_DENIED"),
    "read_only": ("r/rwd", "file", SUCCESS),
    "write_only": ("w/rwd", "file", SUCCESS),
}


@pytest.mark.parametrize("mode, name, expected", HANDLE_CASES.values(), ids=HANDLE_CASES)
def test_lock_needs_a_file_handle_with_data_access(a, mode, name, expected):
    assert a.open(mode, name) == SUCCESS
    assert a.lock(EXCLUSIVE) == expected
