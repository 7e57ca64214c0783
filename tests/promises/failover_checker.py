"""Rules and mutations for failover_load.py, in the form of continuity_checker.py."""

import re

import move_checker
from continuity_checker import UNKNOWN_OUTCOMES, change_each
from failover_load import MAX_STALE_USE_COUNT
from handle_survival import ENFORCEMENT_PERIOD, explain_failure, explain_timeout
from office_checker import WRITE_CACHING
from promise_checker import INFINITY, RELEASE_DEADLINE

# Only beside a silent node or a lossy link can a break be up to MAX_STALE_USE_COUNT uses late.
SILENCE_PATTERN = re.compile("pause|partition|silent|suspicion|packet loss|link|resets")
MAX_PROMPT_USE_COUNT = 5


def get_close_time(handle):
    return handle.close and handle.close.answered or (
        handle.session.lost or INFINITY) + RELEASE_DEADLINE


def list_possible_sizes(name, start, end, operations):
    """Returns what a request between `start` and `end` may see of `name`. None means absent."""
    sizes = {None}
    for each in operations:
        if each.sent > end:
            break
        if getattr(each, "may_delete", None) == name and each.session.lost:
            sizes.add(None)
        if name not in each.changes or each.status not in ("SUCCESS", *UNKNOWN_OUTCOMES):
            continue
        # A deleted name stays until the last close of its file.
        is_delayed = each.changes[name] is None and each.kind != "rename" and any(
            other.kind == "open" and getattr(other, "observed_name", None) == name
            and other.status in (None, "SUCCESS") and other.sent < (each.answered or INFINITY)
            and get_close_time(other) > start
            for other in operations)
        if each.status == "SUCCESS" and each.answered < start and not is_delayed:
            sizes = set()
        sizes.add(each.changes[name])
    return sizes


def check_entries(operations, files, faults, report):
    """Each stat and listing shows the last confirmed change of a name, or a later one."""
    changes = [each for each in operations if each.changes or hasattr(each, "may_delete")
               or each.kind == "open" and hasattr(each, "observed_name")]
    names = {name for each in changes for name in each.changes} - {"outside"}
    for each in operations:
        name = getattr(each, "observed_name", None)
        if (each.kind, each.status) == ("list", "SUCCESS"):
            observed = dict.fromkeys(names) | each.sizes
        elif name and each.status in ("SUCCESS", "NAME_NOT_FOUND"):
            observed = {name: getattr(each, "size", None) if each.status == "SUCCESS" else None}
        else:
            continue
        start = each.handle.sent if each.kind == "query" else each.sent
        report.counts[f"{each.session.protocol} {each.kind} answers checked"] += 1
        for name, size in observed.items():
            if size not in (sizes := list_possible_sizes(name, start, each.answered, changes)):
                return report.add_violation(
                    f"stale_entry in {each.kind}", f"{name=} {size=}, expected one of {sizes}",
                    each, *[change for change in changes
                            if name in change.changes and change.sent < each.answered][-2:])
    for deletion in operations:
        name = getattr(deletion, "pending_name", None) or deletion.kind in (
            "remove", "close") and next(iter(deletion.changes), None)
        for each in operations if name and deletion.status == "SUCCESS" else ():
            if (each.kind == "open" and getattr(each, "observed_name", None) == name
                    and each.sent > deletion.answered and each.status):
                report.counts[f"opens of a deleted name with {each.status}"] += 1
                if each.status == "SUCCESS":
                    return report.add_violation("deleted_file_opened", deletion, each)


def check_directory_leases(operations, files, faults, report):
    """A client whose node answers gets a break soon after its listing has become stale."""
    check_entries(operations, files, faults, report)
    states = [each for each in operations if hasattr(each, "state")]
    for listing in operations:
        if not getattr(listing, "use_times", None):
            continue
        report.counts["cached listings checked"] += 1
        # A listing may show a change that is still in progress.
        change = next((each for each in states if each.answered > listing.sent
                       and each.state != listing.sizes), None)
        break_time = listing.handle.break_time
        if not change or (break_time or INFINITY) < change.answered:
            report.counts["directory breaks before the answer"] += bool(change)
            continue
        use_count = sum(time > change.answered for time in listing.use_times)
        has_silence = any(
            SILENCE_PATTERN.search(fault.name) and fault.start <= listing.use_times[-1] + 1
            and change.sent <= fault.end + 1 for fault in faults)
        if use_count > (MAX_STALE_USE_COUNT if has_silence else MAX_PROMPT_USE_COUNT):
            report.add_violation("directory_lease_not_broken", change, listing.handle, listing)
        elif break_time:
            delay = "under 0.3 s" if use_count <= 3 else f"{use_count / 10} s"
            report.counts[f"directory breaks {delay} after the answer"] += 1


def list_failures(handle, end_time, faults):
    start_time = min(handle.session.last_input, handle.session.last_alive)
    return [fault for fault in faults if fault.lethal_node_ids
            and fault.start <= end_time and start_time <= fault.end]


def explain_loss(attempts, operations, faults):
    """Returns the rule of docs/internals/leases.md that allows the refusal of all `attempts` to
    reconnect one handle, or None."""
    handle, end_time = attempts[0].reconnects, attempts[-1].answered
    failures = list_failures(handle, end_time, faults)
    start_time = min([handle.session.last_alive] + [fault.start for fault in failures])
    colleagues = [each for each in operations if hasattr(each, "is_conflicting")
                  and each.sent < end_time and (each.answered or INFINITY) > start_time]
    is_needed = any(each.is_conflicting or handle.caching & WRITE_CACHING for each in colleagues)
    if explain_timeout(handle, start_time, end_time, is_needed, False):
        return "timeout"
    concurrent_faults = [fault for fault in faults if fault in failures or (
        not fault.lethal_node_ids and start_time <= fault.end and fault.start <= end_time)]
    if not failures:
        return None
    # A waiting lock request breaks the lease, and the backup changes before the client is told.
    break_time = handle.session.break_time or max(
        [0] + [each.sent for each in colleagues
               if each.timeout and handle.caching and each.sent < failures[0].start])
    return explain_failure(
        attempts, faults, concurrent_faults, handle.answered, break_time, is_needed)


def check_release(handle, attempts, conflicts, faults, report):
    """A crashed node's persistent grant stays in force for 11 s, and no grant for over 15 s."""
    session = handle.session
    return_time = attempts[0].sent if attempts else INFINITY
    failures = list_failures(handle, session.lost, faults)
    if len(failures) != 1 or len(failures[0].lethal_node_ids) > 1:
        return
    failure = failures[0]
    later = [each for each in conflicts if each.answered and each.answered > failure.start]
    grant = next((each for each in later if each.status == "SUCCESS"), None)
    is_isolated = not any(
        fault is not failure and failure.start <= fault.end
        and fault.start <= (grant.answered if grant else failure.start + RELEASE_DEADLINE)
        and (fault.lethal_node_ids or fault.is_handover or fault.suspends_deadline
             or fault.suspect_id not in (None, session.node_id))
        for fault in faults)
    if not is_isolated or session.uses_public_address or (
            session.node_id not in failure.lethal_node_ids):
        return
    if grant and grant.answered < return_time and handle.is_persistent:
        report.counts[f"persistent grants released after {grant.answered - failure.start:.0f} s"
                      ] += 1
        if grant.answered < min(failure.start, session.last_alive) + ENFORCEMENT_PERIOD:
            report.add_violation("persistent_grant_released_early", failure, handle, grant)
    deadline = failure.start + RELEASE_DEADLINE
    for each in later:
        is_late = each.sent < deadline - 1 if each.status == "SUCCESS" else each.sent > deadline
        if is_late and deadline < each.answered < return_time:
            return report.add_violation("late_release", failure, handle, each)


def check_survivors(operations, files, faults, report):
    own = [each for each in operations if hasattr(each.handle or each, "guard")]
    grant = next((each for each in own if each.status == "SUCCESS"
                  and each.kind == ("lock" if own[0].guard == "lock" else "open")), None)
    if not grant:
        return
    held_until = min([max(each.sent for each in own if each.status == "SUCCESS")]
                     + [each.sent for each in own if each.kind == "unlock"])
    conflicts = [each for each in operations
                 if getattr(each, "is_conflicting", False) and each.sent > grant.answered]
    for each in conflicts:
        if each.answered and each.answered < held_until:
            report.counts["conflicting requests checked"] += 1
            if each.status == "SUCCESS":
                return report.add_violation("durable_grant_not_enforced", grant, each)
    for each in own:
        if each.status == "SUCCESS" and getattr(each, "saved_value", None) not in (
                None, each.value):
            report.add_violation("written_data_lost", each)
    for handle in own:
        if (handle.kind, handle.status) != ("open", "SUCCESS") or not (
                attempts := [each for each in own if each.reconnects is handle]):
            continue
        check_release(handle, attempts, conflicts, faults, report)
        winners = [each for each in attempts if each.status == "SUCCESS"]
        if len(winners) > 1:
            report.add_violation("handle_reconnected_twice", *winners)
        if not winners and attempts[-1].status is None:
            continue
        failures = list_failures(handle, attempts[-1].answered or attempts[-1].sent, faults)
        outcome = "success" if winners else explain_loss(attempts, operations, faults)
        kind = "persistent" if handle.is_persistent else "durable"
        event = failures[0].name.partition(" handover.")[0] if failures else "planned stop"
        report.counts[f"{kind} reconnections after {event}: {outcome}"] += 1
        if outcome is None:
            report.add_violation("handle_lost", *failures, vars(handle.session), handle, *attempts)


def keep_listing(operations, files):
    return [([(each, {"use_times": [INFINITY] * 99}), (each.handle, {"break_time": None})], files)
            for each in operations if getattr(each, "use_times", None)]


def delay_break(operations, files):
    """The break is 1 s late."""
    changes = [each for each in operations if hasattr(each, "state")]
    return [([(each, {"use_times": [change.answered + 0.01] * 10}),
              (each.handle, {"break_time": change.answered + 1})], files)
            for each in operations if getattr(each, "use_times", None) for change in changes[-1:]]


def reconnect_twice(operations, files):
    return [([(each, {"status": "SUCCESS"})], files) for each in operations
            if each.reconnects and each.status == "NAME_NOT_FOUND"]


def refuse_reconnection(operations, files):
    return [([(each, {"status": "NAME_NOT_FOUND"})], files) for each in operations
            if each.reconnects and each.status == "SUCCESS"]


def change_conflicts(old_status, new_status):
    return lambda operations, files: [([
        (each, {"status": new_status}) for each in operations
        if getattr(each, "is_conflicting", False) and each.status in old_status
        and each.sent > min(other.session.lost or INFINITY for other in operations
                            if hasattr(other, "guard"))], files)]


REFUSALS = ("SHARING_VIOLATION", "LOCK_NOT_GRANTED")
CHECKS_BY_ROLE = dict(
    move_checker.CHECKS_BY_ROLE, lister=check_directory_leases, watcher=check_entries,
    survivor=check_survivors)
MUTATIONS = [each for each in move_checker.MUTATIONS if each[1] in ("appender", "remover")] + [
    ("directory_lease_not_broken", "lister", keep_listing),
    ("directory_lease_not_broken", "lister", delay_break),
    ("stale_entry in list", "watcher", change_each(lambda each: each.kind == "list", sizes={})),
    ("stale_entry in stat", "watcher", change_each(lambda each: each.kind == "stat", size=0)),
    ("stale_entry in query", "watcher", change_each(lambda each: each.kind == "query", size=0)),
    ("deleted_file_opened", "watcher",
     change_each(lambda each: each.status == "DELETE_PENDING", status="SUCCESS", size=0)),
    ("durable_grant_not_enforced", "survivor",
     change_each(lambda each: getattr(each, "is_conflicting", False), status="SUCCESS")),
    ("written_data_lost", "survivor", change_each(lambda each: each.kind == "read", value=b"")),
    ("handle_lost", "survivor", refuse_reconnection),
    ("handle_reconnected_twice", "survivor", reconnect_twice),
    ("persistent_grant_released_early", "survivor", change_conflicts(REFUSALS, "SUCCESS")),
    ("late_release", "survivor", change_conflicts(("SUCCESS",), REFUSALS[0])),
]
