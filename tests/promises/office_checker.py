"""Rules for office_load.py. An operation has its allowed statuses in `expects`, and the values of
the registers that it writes and reads in `changes` and `observes`."""

import bisect
import collections
import itertools
from types import SimpleNamespace

from handle_survival import explain_failure, explain_timeout
from promise_clients import STREAM_NAME

INFINITY = float("inf")
READ_CACHING, HANDLE_CACHING, WRITE_CACHING = 1, 2, 4
REACTION_TIME = 3.5  # An eviction can follow the end of a fault by one lease.


def check_tokens(operations, report):
    locks = sorted((each for each in operations if each.token), key=lambda each: each.answered)
    times, highest = [each.answered for each in locks], list(
        itertools.accumulate((each.token for each in locks), max)
    )
    for lock in locks:
        report.counts["fencing tokens checked"] += 1
        if (index := bisect.bisect_left(times, lock.sent)) and highest[index - 1] >= lock.token:
            report.add_violation("token_not_increasing", highest[index - 1], lock)


def is_within_one_creation(first_read, second_read, writes):
    """A creation whose inode number still has a handle removes its file, and creates another.
    Until its answer, a read can therefore miss the name that an earlier one has shown."""
    return any(
        getattr(write, "was_created", False)
        and write.sent < first_read.answered
        and second_read.sent < write.answered
        for write, _ in writes
    )


def check_register(writes, reads, initial_value, report):
    """A read needs a write of its value that no completed access of another value certainly
    follows."""
    completed = sorted(
        (each for each in writes + reads if each[0].answered), key=lambda each: each[0].answered
    )
    times = [operation.answered for operation, _ in completed]
    writes_by_value = collections.defaultdict(list, {initial_value: [(0, 0)]})
    for operation, value in writes:
        writes_by_value[value].append(
            (operation.sent, operation.answered or operation.session.max_end)
        )
    for read, value in reads:
        report.counts[f"values checked in {read.target[:12]}"] += 1
        end = max(
            (end for start, end in writes_by_value[value] if start < read.answered), default=None
        )
        index = bisect.bisect_left(times, read.sent)
        later = [
            (each, other)
            for each, other in completed[max(0, index - 30):index]
            if other != value and each.sent > (end or 0)
        ]
        conflicts = [
            each
            for each, other in later
            if (value, other) != (None, 0)
            or not each.observes
            or not is_within_one_creation(each, read, writes)
        ]
        if end is None or conflicts:
            description = f"value={value} written_by={end}"
            report.add_violation("stale_value", description, *conflicts[:1], read)
        elif later:
            report.notes.append(("name_missed_during_creation", f"{later[0][0]}\n    {read}"))


def check_leases(operations, report):
    """A reconnection extends the period of its predecessor's caching and share mode."""
    opens = [each for each in operations if each.kind == "open" and each.status == "SUCCESS"]
    writes = [
        each for each in operations if each.kind in ("write", "lock") and each.status == "SUCCESS"
    ]
    for each in operations:
        handle = each if each.reconnects else each.handle
        if each.status != "SUCCESS" or not handle or not handle.lease_key or each.kind == "close":
            continue
        start, caching, enforced = (
            (handle.reconnects or handle).answered,
            handle.caching,
            handle.caching,
        )
        for time, retained in handle.breaks:
            caching &= retained if time <= each.answered or each is handle else 7
        for time, retained in handle.acknowledgements:
            enforced &= retained if time <= each.sent else 7
        report.counts[f"{'oplock' if handle.is_oplock else 'lease'} states checked"] += 1
        for other in writes if caching & READ_CACHING else ():
            if (
                start < other.sent
                and other.answered < each.sent
                and other.handle.lease_key != handle.lease_key
            ):
                report.add_violation(
                    f"{other.kind}_before_{'restored_lease' if each is handle else 'read_break'}",
                    handle,
                    other,
                    each,
                )
        for other in opens:
            if (
                start < other.sent
                and other.answered < each.sent
                and other.lease_key != handle.lease_key
                and (
                    enforced & WRITE_CACHING
                    or other.access & ~handle.share
                    or handle.access & ~other.share
                )
            ):
                report.add_violation("open_beside_lease", handle, other, each)


def get_lease_key(operation):
    return (operation.handle or operation).lease_key


def find_conflicts(handle, caching, start, end, operations):
    """Returns the other clients' requests in [start, end] that break a lease with `caching`."""
    return [
        other
        for other in operations
        if other.sent < end
        and (other.answered or other.session.max_end) > start
        and get_lease_key(other) != handle.lease_key
        and (
            other.kind in ("write", "lock")
            or other.kind == "open"
            and (
                caching & WRITE_CACHING
                or other.access & ~handle.share
                or handle.access & ~other.share
            )
        )
    ]


def explain_refusal(reconnection, operations, faults):
    """Returns the rule of docs/smb-caching.md that allows the refusal, or None."""
    first_open = handle = reconnection.reconnects
    while first_open.reconnects:
        first_open = first_open.reconnects
    if STREAM_NAME or not (first_open.caching & HANDLE_CACHING or handle.is_persistent):
        return "not durable"
    if handle.close:
        return "unanswered close"
    session = handle.session
    start, end = session.last_alive, reconnection.answered
    caching = handle.caching  # The most that the server can have enforced.
    for time, retained in handle.acknowledgements:
        caching &= retained if time < start else 7
    changes = [
        each
        for each in operations
        if each.kind in ("lock", "unlock")
        and each.sent < end
        and get_lease_key(each) == handle.lease_key
    ]
    has_lock = changes and (changes[-1].kind, changes[-1].status) == ("lock", "SUCCESS")
    is_breaking = any(caching & ~retained for _, retained in handle.breaks)
    has_conflict = is_breaking or find_conflicts(handle, caching, start, end, operations)
    may_have_lock = changes and (changes[-1].kind, changes[-1].status) != ("unlock", "SUCCESS")
    may_be_only_cached = caching & HANDLE_CACHING and not may_have_lock
    if explain_timeout(handle, start, end, has_conflict, may_be_only_cached):
        return "timeout"

    recent = [each for each in faults if each.start < end and each.end + REACTION_TIME > start]
    failed_ids = {node_id for fault in recent for node_id in fault.lethal_node_ids}
    # A reconnection or a drain can have taken the handle to the node that died.
    sessions = [each.session for each in operations if handle in (each, each.reconnects)]
    host_ids = {node_id for each in sessions for node_id in {each.node_id, *each.host_ids}}
    if failed_ids & host_ids or failed_ids and (
        any(each.uses_public_address for each in sessions[1:])
        or any(host_ids & set(fault.smb_node_ids) for fault in recent)
    ):
        # A break of write caching withdraws the backup until its acknowledgement.
        change_time = max([handle.answered] + [time for time, _ in handle.acknowledgements])
        is_locked_range_read = changes and any(
            each.kind == "read" and each.sent < end
            and (each.answered or each.session.max_end) > start
            and get_lease_key(each) != handle.lease_key
            for each in operations
        )
        last_change_time = max([0] + [each.answered or start for each in changes]
                               + [time for time, _ in handle.breaks])
        if cause := explain_failure(
            [reconnection], faults, recent, change_time, last_change_time,
            has_conflict or is_locked_range_read and not handle.is_persistent
        ):
            return cause
    is_drained = session.causes and not session.logoff and not session.fault.lethal_node_ids
    can_yield = caching & HANDLE_CACHING and not has_lock and not handle.is_persistent
    return "conflict" if has_conflict and can_yield and not is_drained else None


def check_reconnections(operations, faults, report):
    """A handle reconnects unless a rule allows its loss, and has kept its lock throughout."""
    locks, held_locks = [], {}
    for each in operations:
        if each.reconnects and each.status == "NAME_NOT_FOUND":
            cause = explain_refusal(each, operations, faults)
            report.counts[f"reconnections refused: {cause}"] += 1
            if cause is None:
                report.add_violation("reconnection_refused", each.reconnects, each)
        elif each.reconnects:
            report.counts[f"reconnections {each.status}"] += 1
        if each.kind not in ("lock", "unlock"):
            continue
        lock = held_locks.pop(get_lease_key(each), None)
        if each.status == "SUCCESS" and each.kind == "lock":
            held_locks[get_lease_key(each)] = each
            locks.append(each)
        elif each.status == "SUCCESS" and lock and lock.handle is not each.handle:
            report.counts["reconnected locks checked"] += 1
            for other in locks:
                if lock.answered < other.sent and other.answered < each.sent:
                    report.add_violation("lock_conflict", lock, other, each)


def check_target(target, operations, interrupted_deletions, report):
    writes, reads = collections.defaultdict(list), collections.defaultdict(list)
    is_leased = target.startswith("office/leased")
    for each in operations:
        if each in interrupted_deletions:  # Like an unanswered one, it may have taken effect.
            session = SimpleNamespace(max_end=interrupted_deletions[each])
            write = SimpleNamespace(sent=each.sent, answered=None, session=session)
            for name in each.changes:
                writes[name].append((write, each.changes[name]))
            continue
        if each.expects and each.status not in (None, "RETRY"):
            report.counts[f"statuses checked in {target[:12]}"] += 1
            if each.status not in each.expects:
                report.add_violation(
                    f"wrong_status {target.split('/')[1]} {each.kind} {each.status}", each
                )
        if each.status == "SUCCESS" and getattr(each, "expected_value", each.value) != each.value:
            report.add_violation("replaced_content_changed", each)
        if (
            each.status == "SUCCESS"
            and hasattr(each, "expected_handle_id")
            and not each.is_incomplete
            and (each.expected_handle_id not in each.handle_ids)
        ):
            report.add_violation("handle_not_listed", each)
        for name in each.changes if each.status in (None, "SUCCESS") else ():
            writes[name].append((each, each.changes[name]))
        for name in each.observes:
            reads[name].append((each, each.observes[name]))
        if is_leased and (each.kind, each.status) in (
            ("write", None),
            ("write", "SUCCESS"),
            ("read", "SUCCESS"),
        ):
            (writes if each.kind == "write" else reads)["content"].append((each, each.value))
    for name in reads:
        check_register(writes[name], reads[name], b"0/40" if name == "content" else None, report)
    if is_leased:
        check_leases(operations, report)
