import pytest

from semantics.actor import CONTENT, EXCLUSIVE, SHARED, SUCCESS, run_concurrently

pytestmark = pytest.mark.usefixtures("open_handles")

CONFLICT = "FILE_LOCK_CONFLICT"

# The holder's locks; the expected read and write statuses of the holder, and of another handle.
ENFORCEMENT_CASES = {
    "exclusive": ([EXCLUSIVE], (SUCCESS, SUCCESS), (CONFLICT, CONFLICT)),
    "shared": ([SHARED], (SUCCESS, CONFLICT), (SUCCESS, CONFLICT)),
    "exclusive_and_shared": ([EXCLUSIVE, SHARED], (SUCCESS, CONFLICT), (CONFLICT, CONFLICT)),
}


@pytest.mark.parametrize(
    "modes, expected_for_holder, expected_for_other",
    ENFORCEMENT_CASES.values(),
    ids=ENFORCEMENT_CASES,
)
def test_lock_is_enforced_on_reads_and_writes(a, b, modes, expected_for_holder, expected_for_other):
    for mode in modes:
        assert a.lock(mode) == SUCCESS
    assert (a.read(), a.write()) == expected_for_holder
    assert (b.read(), b.write()) == expected_for_other


def test_overlap_of_one_byte_refuses_the_whole_transfer(a, b):
    assert a.lock(EXCLUSIVE, 20, 10) == SUCCESS
    for offset in [11, 29]:
        assert (b.read(offset, 10), b.write(offset, 10)) == (CONFLICT, CONFLICT)
    assert a.handle.read(0, 4096) == CONTENT
    for offset in [10, 30]:
        assert (b.read(offset, 10), b.write(offset, 10)) == (SUCCESS, SUCCESS)


def test_empty_transfer_ignores_locks(a, b):
    assert a.lock(EXCLUSIVE) == SUCCESS
    assert (b.read(5, 0), b.write(5, 0)) == (SUCCESS, SUCCESS)


def test_transfer_ignores_waiters(a, b, c):
    assert a.lock(EXCLUSIVE, 0, 10) == SUCCESS
    b.queue_lock(EXCLUSIVE, 0, 30)
    assert (c.read(20, 10), c.write(20, 10)) == (SUCCESS, SUCCESS)


@pytest.mark.parametrize("method", ["overwrite", "supersede", "set_size"])
def test_truncation_ignores_and_keeps_locks(a, b, method):
    assert a.lock(EXCLUSIVE) == SUCCESS
    if method == "set_size":
        b.handle.truncate(0)
    else:
        assert b.open("rw/rwd", disposition=method) == SUCCESS
    assert a.handle.stat().size == 0
    assert b.lock(SHARED) == "LOCK_NOT_GRANTED"


@pytest.mark.parametrize(
    "access, expected_read, expected_write",
    [
        ("r", SUCCESS, "ACCESS_DENIED"),
        ("w", "ACCESS_DENIED", SUCCESS),
        ("d", "ACCESS_DENIED", "ACCESS_DENIED"),
    ],
)
def test_transfer_needs_the_matching_access(a, access, expected_read, expected_write):
    assert a.open(f"{access}/rwd") == SUCCESS
    assert (a.read(), a.write()) == (expected_read, expected_write)


def test_read_ends_at_the_end_of_the_file(b):
    assert b.handle.read(len(CONTENT) - 1, 10) == CONTENT[-1:]
    assert b.read(len(CONTENT), 1) == "END_OF_FILE"
    assert b.read(len(CONTENT) + 1, 1) == "END_OF_FILE"


def test_open_after_close_sees_the_new_data_and_size(a, b):
    assert b.read_file() == CONTENT
    a.handle.write(90, b"x" * 20)
    assert a.close() == SUCCESS
    assert b.open("r/rwd") == SUCCESS
    assert b.handle.info.size == 110
    assert b.read_file() == CONTENT[:90] + b"x" * 20


def test_read_modify_write_under_a_lock_loses_no_update(actors):
    def increment_counter(actor):
        for _ in range(40):
            assert actor.lock(EXCLUSIVE, 1000, 4, timeout=30) == SUCCESS
            count = int.from_bytes(actor.handle.read(1000, 4), "big")
            actor.handle.write(1000, (count + 1).to_bytes(4, "big"))
            assert actor.unlock(1000, 4) == SUCCESS

    run_concurrently(increment_counter, actors)
    assert int.from_bytes(actors[0].handle.read(1000, 4), "big") == 40 * len(actors)


def test_unlocked_write_never_takes_effect_after_a_conflicting_grant(a, b):
    size = 1 << 20

    def lock_and_read():
        assert b.lock(EXCLUSIVE, size - 1, 1) == SUCCESS
        return b.handle.read(size - 1, 1)

    for _ in range(20):
        b.handle.write(size - 1, b"-")
        operations = [lambda: a.write(0, size), lock_and_read]
        write_status, first_value = run_concurrently(lambda operation: operation(), operations)
        assert (write_status, first_value) in [(SUCCESS, b"w"), (CONFLICT, b"-")]
        assert b.handle.read(size - 1, 1) == first_value
        assert b.unlock(size - 1, 1) == SUCCESS
