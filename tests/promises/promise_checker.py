"""Checks a history. A request takes effect at some instant between `sent` and `answered`, and a
rule
reports only what no choice of those instants explains."""

import bisect
import collections
import itertools
import re

import office_checker
from office_checker import REACTION_TIME
from promise_clients import WRITE

INFINITY = float("inf")
PAGE_SIZE = 4096
RELEASE_DEADLINE = 15.0
ORDER_MARGIN = (
    0.5  # Requests that were sent this far apart have a request order without an interim answer.
)

PROMISES_BY_RULE = {
    "share_mode_conflict": "P1",
    "lock_conflict": "P1",
    "lock_not_enforced": "P2",
    "session_lost_without_fault": "P2",
    "lock_released_by_stop": "P2",
    "reconnection_refused": "P2",
    "refusal_without_cause": "P3",
    "late_answer": "P3",
    "late_release": "P3",
    "waiter_overtaken": "P3",
    "waiter_overtaken_before_interim_answer": "P3",
    "early_timeout": "P4",
    "unexpected_status": "P4",
    "commit_not_visible": "P5",
    "transaction_order": "P5",
    "written_data_lost": "data",
    "late_write": "data",
    "directory_renamed_above_handle": "names",
    "open_file_deleted": "names",
    "deleted_file_opened": "names",
}
EXPECTED_FAILURES = {
    "open": {"SHARING_VIOLATION"},
    "lock": {"LOCK_NOT_GRANTED"},
    "read": {"FILE_LOCK_CONFLICT", "END_OF_FILE"},
    "write": {"FILE_LOCK_CONFLICT"},
    "commit": {"COMPARE_FAILED"},
    "hard_link": {"NAME_COLLISION"},
    "rename": {"NAME_COLLISION"},
}


class Report:
    def __init__(self):
        self.violations = []  # (rule, description)
        self.notes = []  # Observations that the documents allow, as (name, description).
        self.counts = collections.Counter()
        self.release_times = []  # (seconds from the fault to the next grant, fault name)

    def add_violation(self, rule, *operations):
        self.violations.append((rule, "\n    ".join(map(str, operations))))

    def merge_report(self, other):
        self.violations += other.violations
        self.notes += other.notes
        self.counts += other.counts
        self.release_times += other.release_times


def bound_sessions(sessions, faults, report):
    """Sets `min_end`, `death` and `max_end`: the earliest end of each session, the instant from
    which
    the 15 s count, and the latest end."""
    for session in sessions:
        logoff = session.logoff
        session.min_end = logoff.sent if logoff else INFINITY
        session.death = session.max_end = logoff and logoff.answered or INFINITY
        session.fault, session.causes = None, []
        if session.lost is None:
            continue
        recent = [
            fault
            for fault in faults
            if fault.start <= session.lost and min(fault.end, fault.stop) >= session.last_alive
        ]
        # A drain or stop ends only the SMB sessions that cannot move.
        is_fixed = session.protocol == "smb" and not session.uses_public_address
        causes = [
            fault
            for fault in recent
            if session.host_ids & {*fault.lethal_node_ids, *fault.smb_node_ids * is_fixed}
        ]
        session.has_crashed = bool(causes) and all(fault.lethal_node_ids for fault in causes)
        if not causes:
            # A node can report the session's end to an echo or a resume before the logoff's answer.
            if not (logoff and (logoff.answered or "SESSION_DELETED" in session.loss_reason)):
                report.add_violation("session_lost_without_fault", vars(session))
            session.min_end = min(session.min_end, session.lost if logoff else session.last_alive)
            session.death = session.lost
        else:
            session.fault, session.causes = causes[-1], causes
            session.min_end = min(session.min_end, max(session.last_alive, causes[0].start))
            session.death = max(session.last_alive, causes[-1].start)
        session.max_end = RELEASE_DEADLINE + max(
            [session.death] + [fault.end for fault in recent if fault.suspends_deadline]
        )


class Entry:
    """A request for a share mode or a range, and the bounds of the grant that it may have got.

    If `is_granted`, the grant began by `answered` and lasted at least until `min_end`. Whatever the
    request held or queued had ended by `max_end`.
    """

    __slots__ = (
        "operation",
        "handle",
        "sent",
        "answered",
        "is_granted",
        "may_hold",
        "min_end",
        "max_end",
        "mode",
        "start",
        "end",
        "access",
        "share",
        "needs_cause_from",
        "waiting_until",
        "blockers",
        "is_lost",
    )

    def __init__(self, operation, handle, release=None):
        session = operation.session
        self.operation, self.handle = operation, handle
        self.sent, self.answered = operation.sent, operation.answered or session.max_end
        self.is_granted = operation.status == "SUCCESS"
        releases = [each for each in (release, handle.close) if each]
        self.min_end = max(self.sent, min([session.min_end] + [each.sent for each in releases]))
        self.max_end = min(
            [session.max_end]
            + [each.answered for each in releases if each.answered and each.status == "SUCCESS"]
        )
        self.is_lost = session.lost is not None and self.max_end == session.max_end
        # A request that its handle's close ends can have been granted at the data master.
        self.may_hold = operation.status in (None, "SUCCESS", "RANGE_NOT_LOCKED")
        if not self.may_hold:
            self.max_end = self.answered
        self.needs_cause_from = self.waiting_until = self.blockers = None

    def __repr__(self):
        return f"{self.operation} min_end={self.min_end:.6f} max_end={self.max_end:.6f}"


def iterate_concurrent_pairs(entries):
    """Yields (earlier, later) by `sent`, for the entries whose [sent, max_end] intersect."""
    active = []
    for entry in sorted(entries, key=lambda each: each.sent):
        active = [each for each in active if each.max_end >= entry.sent]
        for earlier in active:
            yield earlier, entry
        active.append(entry)


def check_exclusion(first, second, rule, report):
    """Two conflicting grants must have an order in which one ends before the other begins."""
    if not (first.is_granted and second.is_granted):
        return
    report.counts[f"{rule} pairs checked"] += 1
    if first.min_end > second.answered and second.min_end > first.answered:
        report.add_violation(rule, first, second)
        return
    for holder, successor in ((first, second), (second, first)):
        if (
            holder.is_lost and successor.min_end > holder.answered
        ):  # The later grant proves the release.
            holder.max_end = min(holder.max_end, successor.answered)


def apply_cause(refused, cause):
    if (
        refused.needs_cause_from is not None
        and cause.sent <= refused.answered
        and cause.max_end >= refused.needs_cause_from
    ):
        refused.needs_cause_from = None


def check_share_modes(operations, report):
    entries = []
    for operation in operations:
        if (
            operation.kind != "open"
            or operation.is_directory
            or operation.status
            not in (
                None,
                "SUCCESS",
                None if operation.target.startswith("office") else "SHARING_VIOLATION",
            )
        ):
            continue
        entry = Entry(operation, operation)
        entry.access, entry.share = operation.access, operation.share
        entries.append(entry)
        if (
            operation.disposition == "OVERWRITE"
        ):  # The truncation counts as write access during the open.
            entry = Entry(operation, operation)
            entry.access, entry.share = operation.access | WRITE, operation.share
            entry.min_end, entry.max_end, entry.is_lost = entry.sent, entry.answered, False
            entries.append(entry)
        if operation.status == "SHARING_VIOLATION":
            entry.needs_cause_from = entry.sent
    for first, second in iterate_concurrent_pairs(entries):
        if (
            first.access
            and second.access
            and first.operation is not second.operation
            and (first.access & ~second.share or second.access & ~first.share)
        ):
            check_exclusion(first, second, "share_mode_conflict", report)
            if first.may_hold:
                apply_cause(second, first)
            if second.may_hold:
                apply_cause(first, second)
    for entry in entries:
        if entry.needs_cause_from is not None:
            report.add_violation("refusal_without_cause", entry)
    return entries


def has_mode_conflict(requested, held):
    """The rules of docs/file-semantics.md, for overlapping ranges. `held` is a lock."""
    if requested.mode == "exclusive":
        return True
    if held.mode == "exclusive":
        return requested.handle is not held.handle
    return requested.mode == "write"


def has_overlap(first, second):
    return first.start < second.end and second.start < first.end


def make_range_entries(operations):
    entries, siblings = [], {}
    for operation in operations:
        if operation.kind in ("read", "write") and operation.status in (
            "SUCCESS",
            "FILE_LOCK_CONFLICT",
        ):
            entry = Entry(operation, operation.handle)
            entry.mode, entry.start, entry.end = (
                operation.kind,
                operation.offset,
                operation.offset + operation.length,
            )
            entry.min_end, entry.max_end, entry.may_hold, entry.is_lost = (
                entry.sent,
                entry.answered,
                False,
                False,
            )
            entry.needs_cause_from = None if entry.is_granted else entry.sent
            entries.append(entry)
        elif operation.kind == "lock":
            group = []
            for index, (offset, length, is_exclusive) in enumerate(operation.ranges):
                entry = Entry(operation, operation.handle, operation.unlocks.get(index))
                entry.mode, entry.start, entry.end = (
                    "exclusive" if is_exclusive else "shared",
                    offset,
                    offset + length,
                )
                if operation.status == "LOCK_NOT_GRANTED":
                    entry.needs_cause_from = min(
                        entry.answered, entry.sent + operation.timeout * 0.9
                    )
                if (
                    operation.timeout
                ):  # The request is certainly waiting or granted until `waiting_until`.
                    entry.waiting_until = (
                        entry.min_end
                        if entry.is_granted
                        and not operation.cancel_sent
                        and (entry.answered < entry.sent + operation.timeout)
                        else min(
                            entry.min_end,
                            entry.sent + operation.timeout * 0.9,
                            operation.cancel_sent or INFINITY,
                        )
                    )
                    entry.blockers = []
                group.append(entry)
            if any(
                has_overlap(*pair) and has_mode_conflict(pair[1], pair[0])
                for pair in itertools.combinations(group, 2)
            ):
                group[0].needs_cause_from = None
            siblings[operation] = group
            entries += group
    return entries, siblings


def get_longest_gap(start, end, intervals):
    """Returns the length of the longest part of [start, end] that no interval covers."""
    longest = 0.0
    for low, high in sorted(intervals):
        longest, start = max(longest, min(low, end) - start), max(start, high)
    return max(longest, end - start)


def is_refused_early(operation):
    return (
        operation.status == "LOCK_NOT_GRANTED"
        and operation.answered - operation.sent < operation.timeout * 0.98 - 0.001
    )


def list_concurrent_faults(operation, faults):
    return [
        fault
        for fault in faults
        if fault.start <= operation.answered and operation.sent <= fault.end + REACTION_TIME
    ]


def is_retried_early(entry, faults):
    """A blocking lock keeps its position until its timeout. It has none if it was refused for a
    deadlock, or if its node has to hand it over before a failed node lets it be queued."""
    operation = entry.operation
    if operation.status != "RETRY" or entry.answered - entry.sent >= operation.timeout * 0.9:
        return False
    faults = list_concurrent_faults(operation, faults)
    may_be_withdrawn = (
        operation.queued is None
        and any(fault.smb_node_ids for fault in faults)
        and any(fault.lethal_node_ids for fault in faults)
    )
    return not may_be_withdrawn and find_deadlock_time(entry) == INFINITY


def find_deadlock_time(refused):
    """Returns the first instant at which `refused` can have been blocked by no lock, but by a
    waiter that a later lock of its own session blocked. Returns INFINITY if there is none."""
    blocked_intervals = sorted(
        (held.answered, held.min_end)
        for held in refused.blockers
        if held.is_granted and has_mode_conflict(refused, held)
    )
    first_time = INFINITY
    for waiter in refused.blockers:
        wait_end = waiter.answered if waiter.is_granted else waiter.max_end
        for own in waiter.blockers or ():
            if not (
                own.operation.session is refused.operation.session
                and own.may_hold
                and own.answered > waiter.sent
                and has_mode_conflict(waiter, own)
            ):
                continue
            time = max(refused.sent, waiter.sent, own.sent)
            for start, end in blocked_intervals:
                time = end if start < time < end else time
            if time <= min(refused.answered, wait_end, own.max_end):
                first_time = min(first_time, time)
    return first_time


def has_order_of_arrival(waiter, successor, faults):
    """Returns True if docs/guarantees.md orders two requests without an interim answer: they have
    waited for a paused or replaced node, and the first one's own node has read it at once."""
    concurrent = [
        fault
        for fault in faults
        if fault.start <= successor.answered and waiter.sent <= fault.end + REACTION_TIME
    ]
    session, node_ids = waiter.session, set(waiter.node_ids)
    if len(node_ids) > 1 or session.protocol == "smb" and session.uses_public_address:
        return False  # It can have moved.
    return any(fault.start <= successor.sent <= fault.end for fault in concurrent) and all(
        re.search("kill|pause|suspicion|disk", fault.name)
        and not node_ids & {*fault.lethal_node_ids, fault.suspect_id}
        for fault in concurrent
    )


def check_ranges(operations, faults, end_time, report):
    entries, siblings = make_range_entries(operations)
    report.counts["locks of several ranges"] += sum(
        len(group) > 1 and group[0].is_granted for group in siblings.values()
    )
    overtakings = []
    lock_modes = ("exclusive", "shared")
    for first, second in iterate_concurrent_pairs(entries):
        if (
            not (first.start < second.end and second.start < first.end)
            or first.operation is second.operation
        ):
            continue
        are_locks = first.mode in lock_modes and second.mode in lock_modes
        for requested, held in ((first, second), (second, first)):
            if held.mode not in lock_modes:
                continue
            is_conflict = has_mode_conflict(requested, held)
            is_queue_conflict = (
                are_locks
                and held.waiting_until is not None
                and (is_conflict or has_mode_conflict(held, requested))
            )
            if is_conflict and held.may_hold or is_queue_conflict:
                apply_cause(requested, held)
            if requested.blockers is not None and (is_conflict or is_queue_conflict):
                requested.blockers.append(held)
            if (
                is_conflict
                and requested.is_granted
                and held.is_granted
                and not (are_locks and requested.handle is not held.handle)
            ):
                if held.answered < requested.sent and requested.answered < held.min_end:
                    report.add_violation(
                        "lock_conflict" if are_locks else "lock_not_enforced", held, requested
                    )
        if are_locks and first.handle is not second.handle and has_mode_conflict(second, first):
            check_exclusion(first, second, "lock_conflict", report)
            if first.waiting_until is not None and second.is_granted:
                is_queued = (
                    first.operation.queued is not None and first.operation.queued < second.sent
                )
                report.counts["waiter pairs checked"] += is_queued
                if second.answered < first.waiting_until and (
                    is_queued or first.sent + ORDER_MARGIN < second.sent
                ):
                    overtakings.append((first, second, is_queued))

    for entry in entries:
        if is_retried_early(entry, faults):
            report.add_violation("unexpected_status", entry)
        if entry.blockers is None or entry.operation.status not in ("LOCK_NOT_GRANTED", "RETRY"):
            continue
        if (deadlock_time := find_deadlock_time(entry)) < INFINITY:
            report.counts["refusals that prevent a deadlock"] += is_refused_early(entry.operation)
            entry.needs_cause_from = None
            entry.waiting_until = min(entry.waiting_until, deadlock_time)
        elif is_refused_early(entry.operation):
            report.add_violation("early_timeout", entry)

    for waiter, successor, is_queued in overtakings:
        if successor.answered >= waiter.waiting_until:
            continue
        if any(
            held.handle is successor.handle
            and held.may_hold
            and held.operation is not successor.operation
            and held.sent < successor.answered
            and held.max_end > successor.sent
            for held in waiter.blockers
        ):
            report.counts["waiters overtaken by a handle that they wait for"] += 1
        elif is_queued:
            report.add_violation("waiter_overtaken", waiter, successor)
        elif has_order_of_arrival(waiter.operation, successor.operation, faults):
            report.add_violation("waiter_overtaken_before_interim_answer", waiter, successor)
        else:
            report.notes.append(("overtaken_before_interim_answer", f"{waiter}\n    {successor}"))

    suspensions = [(fault.start, fault.end) for fault in faults if fault.suspends_deadline]
    for entry in entries:
        group = siblings.get(entry.operation, [entry])
        if entry is group[0] and all(each.needs_cause_from is not None for each in group):
            report.add_violation("refusal_without_cause", entry)
        if entry.blockers is None:
            continue
        operation = entry.operation
        end = min(
            operation.answered or min(operation.session.min_end, end_time), operation.session.death
        )
        if end - entry.sent > RELEASE_DEADLINE:
            # A dead node's grant is no reason to wait, and neither is a waiter behind this one.
            intervals = suspensions + [
                (
                    (
                        held.sent
                        if held.sent < (operation.queued or end) or not held.operation.timeout
                        else held.answered if held.is_granted else INFINITY
                    ),
                    min(held.max_end, held.operation.session.death),
                )
                for held in entry.blockers
            ]
            intervals = [(low, high) for low, high in intervals if low < high]
            if (gap := get_longest_gap(entry.sent, end, intervals)) > RELEASE_DEADLINE:
                report.add_violation("late_answer", f"no live holder for {gap:.1f} s", entry)

    # The role `holder` has the only lock that its file's waiters wait for.
    for entry in entries:
        session = entry.operation.session
        if not (
            entry.is_granted
            and entry.is_lost
            and session.fault
            and session.name.startswith("holder")
        ):
            continue
        successor = min(
            (
                each
                for each in entries
                if each.is_granted
                and each.mode in lock_modes
                and each.answered > entry.answered
                and has_overlap(each, entry)
            ),
            key=lambda each: each.answered,
            default=None,
        )
        if successor and successor.sent < session.death:
            report.release_times.append(
                (successor.answered - session.fault.start, session.fault.name)
            )
            if successor.answered > session.max_end:
                report.add_violation(
                    "late_release",
                    f"after {successor.answered - session.death:.1f} s",
                    entry,
                    successor,
                )


def may_remove_name(operation):
    if operation.kind != "close":
        return operation.kind == "remove"
    is_temporary = operation.handle.path.endswith(".temporary")
    return is_temporary or operation.target.startswith(("markers", "office/deleted"))


def find_interrupted_deletions(operations, faults):
    """Returns the latest time of the effect of each deletion whose outcome is unknown, because its
    node was stopped or drained by force while a fence agent failed; see docs/maintenance.md."""
    deadlines = {}
    for operation in operations:
        if (
            operation.status != "UNEXPECTED_IO_ERROR"
            or operation.session.protocol != "native"
            or not may_remove_name(operation)
        ):
            continue
        concurrent_faults = list_concurrent_faults(operation, faults)
        outage_ends = [fault.end for fault in concurrent_faults if fault.name == "failing agent"]
        if outage_ends and any(
            fault.is_handover and set(fault.smb_node_ids) & set(operation.node_ids)
            for fault in concurrent_faults
        ):
            deadlines[operation] = max(outage_ends) + RELEASE_DEADLINE
    return deadlines


def check_stops(operations, report):
    """A stop without --force ends an SMB session only when that holds no lock."""
    for lock in operations:
        session = lock.session
        if lock.kind != "lock" or lock.status != "SUCCESS" or not session.causes or session.logoff:
            continue
        if any(fault.lethal_node_ids or fault.is_forced for fault in session.causes):
            continue
        report.counts["locks before a stop checked"] += 1
        if not lock.handle.close and len(lock.unlocks) < len(lock.ranges):
            report.add_violation("lock_released_by_stop", lock, *session.causes)


def check_statuses(operations, faults, end_time, interrupted_deletions, report):
    suspensions = [(fault.start, fault.end) for fault in faults if fault.suspends_deadline]
    for operation in operations:
        kind, status, handle = operation.kind, operation.status, operation.handle
        end = min(
            operation.answered or min(operation.session.min_end, end_time), operation.session.death
        )
        if (
            not operation.timeout
            and end - operation.sent > RELEASE_DEADLINE
            and get_longest_gap(operation.sent, end, suspensions) > RELEASE_DEADLINE
        ):
            report.add_violation("late_answer", operation)
        # Only these roles can deadlock, and check_ranges demands the deadlock.
        if is_refused_early(operation) and not operation.target.startswith(("ranges", "bursts")):
            report.add_violation("early_timeout", operation)
        if status == "RETRY" and not list_concurrent_faults(operation, faults):
            report.add_violation("unexpected_status", operation)
        if status in (None, "SUCCESS", "RETRY") or status in EXPECTED_FAILURES.get(kind, ()):
            continue
        # After this error the load accepts both outcomes, and office_checker.py checks no close.
        is_failed_close = (
            kind == "close" and status == "UNEXPECTED_IO_ERROR" and may_remove_name(operation)
        )
        is_office = (operation.target or "").startswith("office")
        if is_office and not is_failed_close or operation in interrupted_deletions:
            continue
        releases = [
            each
            for each in (handle and handle.close, operation.session.logoff)
            if each and each is not operation
        ]
        is_closing = any(each.sent < operation.answered for each in releases)
        has_variable_name = kind == "open" and operation.path not in (
            operation.target,
            f"{operation.target}.link",
        )
        is_marker = kind == "open" and operation.target.startswith("markers")
        if not (
            status == "CANCELLED"
            and operation.cancel_sent
            or is_closing
            and (status == "FILE_CLOSED" or kind == "lock" and status == "RANGE_NOT_LOCKED")
            or (has_variable_name or is_marker)
            and status in ("NAME_NOT_FOUND", "PATH_NOT_FOUND")
            or status == "DELETE_PENDING"
            and (is_marker or kind == "open" and operation.path.endswith(".temporary"))
            or status == "NAME_COLLISION"
            and operation.disposition == "CREATE"
            or status == "ACCESS_DENIED"
            and kind == "rename"
            and handle.is_directory
            or (operation.target or "").startswith("bursts")
            and (kind, status) in (("unlock", "RANGE_NOT_LOCKED"), ("rename", "PATH_NOT_FOUND"))
        ):
            report.add_violation("unexpected_status", operation)


def list_possible_values(change):
    """The kernel can end the write of a killed process after any page; see decode_value."""
    length = change.length if change.kind == "write" else 0
    prefixes = (b"%s?%d" % (change.value, size) for size in range(PAGE_SIZE, length, PAGE_SIZE))
    return {change.value, *prefixes}


def check_registers(operations, report):
    """Replays the critical sections of each register in the order of their grants."""
    registers = collections.defaultdict(lambda: collections.defaultdict(list))
    for operation in operations:
        if operation.section:
            registers[getattr(operation, "offset", 0)][operation.section].append(operation)
    for sections in registers.values():
        allowed_values, unconfirmed_values, last_write = None, set(), None
        for grant in sorted(sections, key=lambda each: each.answered):
            if not any(
                each.kind == "read" and each.status in ("SUCCESS", "END_OF_FILE")
                for each in sections[grant]
            ):
                continue
            for operation in sections[grant]:
                if operation.kind == "read" and operation.status in ("SUCCESS", "END_OF_FILE"):
                    value = operation.value or b""
                    report.counts["register reads checked"] += 1
                    if allowed_values is not None and value not in allowed_values:
                        rule = "late_write" if value in unconfirmed_values else "written_data_lost"
                        report.add_violation(
                            rule, f"expected one of {allowed_values}", last_write, operation
                        )
                    allowed_values = {value}
                elif operation.kind != "read" and operation.status == "SUCCESS":
                    allowed_values, last_write = {operation.value}, operation
                elif operation.kind != "read" and operation.status is None:
                    values = list_possible_values(operation)
                    allowed_values = allowed_values and allowed_values | values
                    unconfirmed_values |= values
                    report.counts["unanswered writes under a grant"] += 1


def check_transactions(operations, report):
    """Each value is `COUNT WRITER`, and each commit increments COUNT by compare-and-swap."""
    commits = {each.value: each for each in operations if each.kind == "commit"}
    observations = [
        each for each in operations if each.kind in ("get", "commit") and each.status == "SUCCESS"
    ]
    observations.sort(key=lambda each: each.answered)
    counts = [int(each.value.split()[0]) if each.value else 0 for each in observations]
    answer_times = [each.answered for each in observations]
    highest_counts = [0, *itertools.accumulate(counts, max)]
    values_by_count = {}
    for operation, count in zip(observations, counts):
        minimum = highest_counts[bisect.bisect_left(answer_times, operation.sent)] + (
            operation.kind == "commit"
        )
        if count < minimum:
            report.add_violation("commit_not_visible", f"expected count >= {minimum}", operation)
        commit = commits.get(operation.value)
        if operation.value and (
            values_by_count.setdefault(count, operation.value) != operation.value
            or not commit
            or commit.status not in (None, "SUCCESS")
            or commit.sent > operation.answered
        ):
            report.add_violation("transaction_order", values_by_count[count], commit, operation)


def find_covering_entry(entries, maximum_ends, answer_times, operation):
    """Returns a grant that was certainly held during all of `operation`."""
    index = bisect.bisect_left(answer_times, operation.sent)
    if index and maximum_ends[index - 1] > operation.answered:
        return next(each for each in reversed(entries[:index]) if each.min_end > operation.answered)
    return None


def check_names(target, operations, open_entries, report):
    granted = sorted(
        (each for each in open_entries if each.is_granted), key=lambda each: each.answered
    )
    lookup = (
        granted,
        list(itertools.accumulate((each.min_end for each in granted), max)),
        [each.answered for each in granted],
    )
    if target.startswith("directories"):
        for operation in operations:
            if (
                operation.kind == "rename"
                and operation.status == "SUCCESS"
                and operation.path != operation.handle.path
            ):
                report.counts["directory renames checked"] += 1
                if entry := find_covering_entry(*lookup, operation):
                    # Another handle's rename can have given the directory this name already.
                    if not entry.operation.path.startswith(operation.path):
                        report.add_violation("directory_renamed_above_handle", entry, operation)
    if not target.startswith("markers"):
        return
    opens = sorted((each for each in operations if each.kind == "open"), key=lambda each: each.sent)
    for operation in opens:
        if (
            operation.status == "NAME_NOT_FOUND"
            or operation.status == "SUCCESS"
            and operation.was_created
        ):
            if entry := find_covering_entry(*lookup, operation):
                report.add_violation("open_file_deleted", entry, operation)
    # After a delete-on-close handle is closed, the name cannot be opened until it is created again.
    deletions = sorted(
        (
            each.close
            for each in opens
            if each.delete_on_close and each.close and each.close.status == "SUCCESS"
        ),
        key=lambda each: each.answered,
    )
    deletion_times = [each.answered for each in deletions]
    creations = [each for each in opens if each.status == "SUCCESS" and each.was_created]
    creation_starts = [each.sent for each in creations]
    creation_ends = [0, *itertools.accumulate((each.answered for each in creations), max)]
    # An unanswered open can have created it once, before its node's failure ended.
    possible_creations = [
        [each.sent, min(each.session.max_end, getattr(each.session.fault, "end", INFINITY))]
        for each in opens
        if each.status is None and each.disposition != "OPEN"
    ]
    reopens = [each for each in opens if each.status == "SUCCESS" and not each.was_created]
    for operation in sorted(reopens, key=lambda each: each.answered):
        if not (index := bisect.bisect_left(deletion_times, operation.sent)):
            continue
        report.counts["opens after a deletion checked"] += 1
        start, end = deletions[index - 1].sent, operation.answered
        if creation_ends[bisect.bisect_left(creation_starts, end)] >= start:
            continue
        if intervals := [each for each in possible_creations if each[0] < end and each[1] >= start]:
            interval = min(intervals, key=lambda each: each[1])
            interval[1] = min(interval[1], end)
        else:
            report.add_violation("deleted_file_opened", deletions[index - 1], operation)


def is_refused_by_log(operation, faults):
    """Such a commit has no effect, so a read of its value is reported like one of no commit."""
    return (
        operation.status == "DISK_FULL"
        and (operation.kind == "commit" or "database_commit" in getattr(operation, "request", ()))
        and any(
            fault.name == "errors of the cluster log"
            for fault in list_concurrent_faults(operation, faults)
        )
    )


def check_target(target, operations, faults, end_time):
    """Requires `bound_sessions`."""
    report = Report()
    operations = [each for each in operations if not is_refused_by_log(each, faults)]
    interrupted_deletions = find_interrupted_deletions(operations, faults)
    report.notes += [("interrupted_deletion", str(each)) for each in interrupted_deletions]
    check_statuses(operations, faults, end_time, interrupted_deletions, report)
    office_checker.check_tokens(operations, report)
    if target and target.startswith("office"):
        office_checker.check_target(target, operations, interrupted_deletions, report)
        if target.startswith("office/leased"):
            office_checker.check_reconnections(operations, faults, report)
            check_share_modes(operations, report)
    elif target is not None:
        open_entries = check_share_modes(operations, report)
        check_ranges(operations, faults, end_time, report)
        check_stops(operations, report)
        check_registers(operations, report)
        check_transactions(operations, report)
        check_names(target, operations, open_entries, report)
    return report
