"""Proves that each rule of the checker can fail, by changing fields of a recorded history."""

import contextlib
import copy

from promise_checker import Report, bound_sessions, check_target

MAX_OPERATION_COUNT = 6000  # Each mutation is checked against this prefix of one target's history.


def select_operations(operations, kind, status, predicate=lambda _: True):
    return [
        each
        for each in operations
        if each.kind == kind
        and each.status == status
        and each.answered < each.session.min_end
        and predicate(each)
    ]


def grant_refused(kind, status, **changes):
    return lambda operations: [
        [(each, dict(changes, status="SUCCESS"))]
        for each in select_operations(operations, kind, status)
    ]


def refuse_granted(kind, status, predicate=lambda _: True):
    return lambda operations: [
        [(each, {"status": status})]
        for each in select_operations(operations, kind, "SUCCESS", predicate)
    ]


def swap_waiters(operations):
    """Exchanges the transmission and interim times of two consecutively granted waiters."""
    locks = sorted(
        select_operations(
            operations, "lock", "SUCCESS", lambda each: each.queued and not each.cancel_sent
        ),
        key=lambda each: each.answered,
    )
    return [
        [
            (first, {"sent": second.sent, "queued": second.queued}),
            (second, {"sent": first.sent, "queued": first.queued}),
        ]
        for first, second in zip(locks, locks[1:])
        if first.queued < second.sent and second.queued < first.answered
    ]


def delay_grant(operations):
    locks = select_operations(operations, "lock", "SUCCESS", lambda each: each.timeout)
    return [[(lock, {"sent": operations[0].sent - 16})] for lock in locks]


def repeat_old_value(kind):
    def list_mutations(operations):
        reads = select_operations(
            operations, kind, "SUCCESS", lambda each: each.value and (kind == "get" or each.section)
        )
        return [[(later, {"value": earlier.value})] for earlier, later in zip(reads, reads[50:])]

    return list_mutations


def apply_write_late(operations):
    writes = select_operations(operations, "write", "SUCCESS", lambda each: each.section)
    reads = select_operations(operations, "read", "SUCCESS", lambda each: each.section)
    return [
        [(write, {"status": None}), (read, {"value": write.value})]
        for write, read in zip(writes, reads[50:])
    ]


def grant_directory_rename(operations):
    return [
        [(each, {"status": "SUCCESS"})]
        for each in select_operations(operations, "rename", "ACCESS_DENIED")
    ]


def hide_creation(operations):
    return [
        [(each, {"was_created": False})]
        for each in select_operations(operations, "open", "SUCCESS", lambda each: each.was_created)[
            1:
        ]
    ]


def change_fields(kind, predicate=lambda _: True, **changes):
    return lambda operations: [
        [(each, changes) for each in select_operations(operations, kind, "SUCCESS", predicate)[5:]]
    ]


# (expected rule, target prefix, function that lists candidate mutations)
MUTATIONS = [
    ("share_mode_conflict", "opens", grant_refused("open", "SHARING_VIOLATION")),
    ("share_mode_conflict", "held_open", grant_refused("open", "SHARING_VIOLATION")),
    ("lock_conflict", "ranges", grant_refused("lock", "LOCK_NOT_GRANTED")),
    ("lock_conflict", "held_lock", grant_refused("lock", "LOCK_NOT_GRANTED")),
    ("lock_not_enforced", "ranges", grant_refused("write", "FILE_LOCK_CONFLICT")),
    ("refusal_without_cause", "readers", refuse_granted("open", "SHARING_VIOLATION")),
    (
        "refusal_without_cause",
        "ranges",
        refuse_granted("lock", "LOCK_NOT_GRANTED", lambda each: not each.timeout),
    ),
    ("waiter_overtaken", "chain", swap_waiters),
    ("late_answer", "chain", delay_grant),
    (
        "early_timeout",
        "chain",
        refuse_granted("lock", "LOCK_NOT_GRANTED", lambda each: each.timeout > 1),
    ),
    (
        "early_timeout",
        "ranges",
        refuse_granted("lock", "LOCK_NOT_GRANTED", lambda each: each.timeout > 1 and each.queued),
    ),
    ("unexpected_status", "chain", refuse_granted("lock", "RETRY")),
    ("unexpected_status", "chain", refuse_granted("unlock", "RANGE_NOT_LOCKED")),
    ("unexpected_status", "markers", refuse_granted("close", "UNEXPECTED_IO_ERROR")),
    ("written_data_lost", "chain", repeat_old_value("read")),
    ("late_write", "chain", apply_write_late),
    ("commit_not_visible", "keys", repeat_old_value("get")),
    ("transaction_order", "keys", grant_refused("commit", "COMPARE_FAILED")),
    ("directory_renamed_above_handle", "directories", grant_directory_rename),
    ("open_file_deleted", "markers", grant_refused("open", "NAME_COLLISION", was_created=True)),
    ("deleted_file_opened", "markers", hide_creation),
    ("token_not_increasing", "chain", change_fields("lock", token=(0, 0))),
    ("stale_value", "office/names", change_fields("stat", observes={"a": None})),
    ("stale_value", "office/saved", change_fields("open", observes={"content": b"0/40"})),
    ("stale_value", "office/leased", change_fields("read", value=b"0/40")),
    ("write_before_read_break", "office/leased", change_fields("open", breaks=[], caching=1)),
    ("open_beside_lease", "office/leased", change_fields("open", acknowledgements=[], caching=4)),
    (
        "reconnection_refused",
        "office/leased",
        refuse_granted("open", "NAME_NOT_FOUND", lambda each: each.reconnects),
    ),
    ("replaced_content_changed", "office/saved", change_fields("read", value=b"0/40")),
    ("handle_not_listed", "office/closed", change_fields("admin", handle_ids=[])),
    (
        "wrong_status closed admin NAME_NOT_FOUND",
        "office/closed",
        change_fields("admin", status="NAME_NOT_FOUND"),
    ),
    (
        "wrong_status deleted stat NAME_NOT_FOUND",
        "office/deleted",
        change_fields("stat", status="NAME_NOT_FOUND"),
    ),
    (
        "wrong_status repeated admin COMPARE_FAILED",
        "office/repeated",
        change_fields("admin", status="COMPARE_FAILED"),
    ),
]


@contextlib.contextmanager
def apply_mutation(mutation):
    originals = [(operation, dict(vars(operation))) for operation, _ in mutation]
    for operation, changes in mutation:
        vars(operation).update(changes)
    yield
    for operation, fields in originals:
        operation.__dict__ = fields


def count_rule(rule, target, operations, faults, end_time):
    return sum(
        name == rule for name, _ in check_target(target, operations, faults, end_time).violations
    )


def detect_mutation(index, operations_by_target, faults, end_time):
    """Returns True if one of the first candidates of MUTATIONS[index] adds a violation of its rule.
    A candidate can be a valid history, since concurrent requests have no fixed order."""
    rule, prefix, list_mutations = MUTATIONS[index]
    for target in sorted(each for each in operations_by_target if each and each.startswith(prefix)):
        operations = operations_by_target[target][:MAX_OPERATION_COUNT]
        baseline = count_rule(rule, target, operations, faults, end_time)
        for mutation in list_mutations(operations)[:25]:
            with apply_mutation(mutation):
                is_detected = count_rule(rule, target, operations, faults, end_time) > baseline
            if is_detected:
                return True
    return False


def detect_removed_faults(sessions):
    """Without the fault records, every lost session must be reported."""
    report = Report()
    lost = [copy.copy(each) for each in sessions if each.lost and not each.logoff]
    bound_sessions(lost, [], report)
    return len(report.violations) == len(lost)


def detect_removed_hosts(sessions, faults):
    """A session must not end with a node that did not have it."""
    report = Report()
    lost = [copy.copy(each) for each in sessions if each.lost and not each.logoff]
    for session in lost:
        session.host_ids = set()
    bound_sessions(lost, faults, report)
    return len(report.violations) == len(lost)
