"""Rules for continuity_load.py, and mutations that show that each can fail. A check gets the
operations of one round in the order of their transmission, and that round's stored files."""

import collections

from continuity_load import CELL_COUNT, CELL_SIZE, VALUE_SIZE
from handle_survival import BACKUP_DELAY, explain_failure, explain_timeout
from office_checker import HANDLE_CACHING
from promise_checker import INFINITY, REACTION_TIME, RELEASE_DEADLINE, Report
from promise_mutations import apply_mutation

SAVE_WINDOW = 90.0  # docs/permissions.md
RECYCLE_BIN = "#recycle"
UNKNOWN_OUTCOMES = (None, "UNEXPECTED_IO_ERROR")


def check_overwrites(operations, files, faults, report):
    """A cell must have the value of a change that no confirmed change of that cell has followed."""
    def get_order_time(change):
        answer_time = change.answered if change.status == "SUCCESS" else INFINITY
        return min(answer_time, getattr(change, "ordered_by", INFINITY))

    changes = [each for each in operations if hasattr(each, "cells")]
    if not changes or changes[0].status != "SUCCESS":
        return
    for first in changes:
        if hasattr(first, "ordered_by") and any(
                each.status == "SUCCESS" and each.sent > first.ordered_by for each in changes):
            cause = "blocked" if hasattr(first, "blocked_by") else "disconnected"
            report.counts[f"{cause} writes with a confirmed successor"] += 1
    reads = [(each.sent, each.data) for each in operations
             if each.kind == "read" and each.status in each.expects]
    for read_time, data in [*reads, (INFINITY, files.get(operations[0].target, b""))]:
        for index in range(CELL_COUNT):
            value = data[index * CELL_SIZE:][:CELL_SIZE].ljust(CELL_SIZE, b"\0")
            covering = [each for each in changes if index in each.cells]
            last_start = max(each.sent for each in covering
                             if each.status == "SUCCESS" and each.answered < read_time)
            sources = [each for each in covering
                       if each.cells[index] == value and each.status != "RETRY"]
            report.counts["cells checked"] += 1
            if not any(get_order_time(each) > last_start for each in sources):
                rule = "write_after_later_write" if sources else "value_never_written"
                return report.add_violation(rule, f"{index=} {value=} {read_time=}", *changes[-3:])


def check_appends(operations, files, faults, report):
    """Each confirmed record is stored once, and after those that were confirmed before it."""
    data = files.get(operations[0].target, b"")
    records = [data[offset:offset + VALUE_SIZE].rstrip(b".")
               for offset in range(0, len(data), VALUE_SIZE)]
    writes = {each.value: each for each in operations if each.kind == "write"}
    for value, write in writes.items():
        report.counts["appends checked"] += 1
        if records.count(value) not in {"SUCCESS": (1,), "RETRY": (0,)}.get(write.status, (0, 1)):
            report.add_violation("append_lost_or_repeated", f"{records.count(value)=}", write)
    last_start = 0
    for record in records:
        if not (write := writes.get(record)):
            return report.add_violation("value_never_written", record, operations[0])
        if (write.answered or INFINITY) < last_start:
            return report.add_violation("append_out_of_order", write)
        last_start = max(last_start, write.sent)


def check_removals(operations, files, faults, report):
    """The names have the state of the last confirmed change, or of a later unconfirmed one."""
    states, last_change = [], None
    for operation in operations:
        if hasattr(operation, "state") and operation.status == "SUCCESS":
            states, last_change = [operation.state], operation
        elif hasattr(operation, "state") and operation.status in UNKNOWN_OUTCOMES and states:
            states.append(operation.state)
            report.counts["changes of names with an unknown outcome"] += 1
        if hasattr(operation, "possible_state") and operation.status in (None, "SUCCESS"):
            states.append(operation.possible_state)
        for path, value in getattr(operation, "observed", {}).items():
            if all(state[path] != value for state in states):
                report.add_violation("name_change_not_visible", last_change, operation)
    if not last_change:
        return
    report.counts[f"final states after {last_change.kind}"] += 1
    if any(each.status == "SUCCESS" and each.kind == "open" and each.session.lost
           and not (each.close and each.close.answered) for each in operations):
        report.counts["final states after a lost handle"] += 1
    for each in operations:
        if value := getattr(each, "recycled_value", None):
            paths = [path for path, data in files.items() if data.rstrip(b".") == value]
            report.counts["files in the recycle bin"] += any(RECYCLE_BIN in each for each in paths)
            if not paths:
                report.add_violation("deleted_file_not_in_recycle_bin", files, last_change)
    stored = sorted((path.lower(), data.rstrip(b".")) for path, data in files.items()
                    if RECYCLE_BIN not in path)
    if all(stored != sorted(item for item in state.items() if item[1] is not None)
           for state in states):
        report.add_violation("name_change_lost", f"{stored=}, expected one of {states}",
                             last_change)


def check_saves(operations, files, faults, report):
    restriction = next(
        (each for each in operations if (each.kind, each.status) == ("set_acl", "SUCCESS")), None)
    for probe in operations:
        if not hasattr(probe, "is_probe") or probe.status is None:
            continue
        if not restriction or probe.sent < restriction.answered:
            report.counts[f"probes of a public document with {probe.status}"] += 1
        elif probe.answered > restriction.sent + SAVE_WINDOW:
            report.counts["probes after the window"] += 1
        elif probe.status == "SUCCESS":
            return report.add_violation("private_document_opened", restriction, probe)
        else:
            report.counts[f"probes of a private document with {probe.status}"] += 1


def list_faults_since_use(reconnection, faults):
    return [fault for fault in faults if fault.start <= reconnection.answered
            and reconnection.reconnects.session.last_alive <= fault.end]


def classify_disconnection(reconnection, operations, faults):
    """Returns the most severe event between the last use of a handle and its reconnection. A node's
    failure counts if the handle can have been there, as on any node after a drain."""
    session = reconnection.reconnects.session
    concurrent = list_faults_since_use(reconnection, faults)
    node_ids = {session.node_id} | {
        each.session.node_id for each in operations if each.reconnects is reconnection.reconnects}
    is_drained = any(node_ids & set(fault.smb_node_ids) for fault in concurrent)
    failed_ids = {node_id for fault in concurrent for node_id in fault.lethal_node_ids}
    if failed_ids & node_ids or failed_ids and is_drained:
        return "single failure" if len(failed_ids) == 1 else "multiple failure"
    return "reset" if session.loss_reason == "reset by the client" else "planned stop"


def is_closed_by_first_break(reconnection, operations):
    """docs/smb-caching.md lets a break close a handle that its client may merely have cached."""
    handle = reconnection.reconnects
    opens = [each for each in operations if each.kind == "open" and hasattr(each, "is_conflicting")]
    return (
        handle.guard == "share_mode" and not handle.is_persistent
        and handle.caching & HANDLE_CACHING
        and any(each.sent < reconnection.answered for each in opens)
        and not any(each.status == "SHARING_VIOLATION" and each.answered < handle.session.lost
                    for each in opens))


def explain_refusal(reconnection, event, operations, faults):
    """Returns the rule that allows the refusal, or None. `event` is of classify_disconnection."""
    handle = reconnection.reconnects
    start = handle.session.last_alive
    colleagues = [each for each in operations
                  if hasattr(each, "is_conflicting") and each.sent < reconnection.answered]
    has_conflict = any((each.answered or INFINITY) > start - BACKUP_DELAY for each in colleagues)
    loss_time = handle.session.lost or start
    if explain_timeout(handle, loss_time, reconnection.sent, has_conflict, False):
        return "timeout"
    if event == "reset" and is_closed_by_first_break(reconnection, operations):
        return "first break"
    if "failure" not in event:
        return None
    return explain_failure(
        [reconnection], faults, list_faults_since_use(reconnection, faults), handle.answered,
        handle.session.break_time, has_conflict)


def check_durable_handles(operations, files, faults, report):
    """The editor's grant excludes the colleague until the editor's last successful request."""
    own = [each for each in operations if hasattr(each.handle or each, "guard")]
    if not own or own[0].status != "SUCCESS":
        return
    guard = own[0].guard
    grant = own[0] if guard == "share_mode" else next(
        (each for each in own if (each.kind, each.status) == ("lock", "SUCCESS")), None)
    if not grant:
        return
    held_until = max(each.sent for each in own if each.status == "SUCCESS")
    held_until = min([held_until] + [each.sent for each in own if each.kind == "unlock"])
    conflicts = [each for each in operations
                 if getattr(each, "is_conflicting", False) and each.sent > grant.answered]
    for each in own:
        if each.status == "SUCCESS" and getattr(each, "saved_value", None) not in (
                None, each.value):
            report.add_violation("written_data_lost", each)
        if not each.reconnects or each.status is None:
            continue
        cause = classify_disconnection(each, own, faults)
        kind = f"persistent {guard}" if each.is_persistent else guard
        report.counts[f"reconnections of a {kind} after a {cause} with {each.status}"] += 1
        if each.status == "SUCCESS":
            continue
        if rule := explain_refusal(each, cause, operations, faults):
            report.counts[f"handles lost in a {cause}: {rule}"] += 1
        else:
            report.add_violation(f"handle_lost_in_{cause.replace(' ', '_')}", each.reconnects, each)
    for each in conflicts:
        if each.answered and each.answered < held_until:
            report.counts["conflicting requests checked"] += 1
            if each.status == "SUCCESS":
                return report.add_violation("durable_grant_not_enforced", grant, each)


def check_stops(operations, files, faults, report):
    """Only a failure or a forced drain of its node ends a connection that holds a lock."""
    lock = next((each for each in operations if (each.kind, each.status) == ("lock", "SUCCESS")),
                None)
    if not lock:
        return
    session = lock.session
    unlock = next((each for each in operations if each.kind == "unlock"), None)
    end_time = unlock.sent if unlock else session.lost or operations[-1].sent
    concurrent = [
        fault for fault in faults
        if session.node_id in fault.lethal_node_ids + fault.smb_node_ids
        and fault.start <= end_time and lock.sent <= fault.end]
    if any(fault.lethal_node_ids or fault.is_forced for fault in concurrent):
        return
    report.counts["locks that a stop has awaited"] += bool(concurrent and unlock)
    if not unlock:
        report.add_violation("lock_released_by_stop", lock, *concurrent)


CHECKS_BY_ROLE = {
    "overwriter": check_overwrites, "appender": check_appends, "remover": check_removals,
    "saver": check_saves, "locker": check_stops, "editor": check_durable_handles}


def is_answer_late(operation, faults):
    """P3 limits each wait for a dead node. A request can also wait for its colleague's grant."""
    if not operation.answered or operation.timeout or hasattr(operation, "is_conflicting") or (
            operation.answered <= operation.sent + RELEASE_DEADLINE):
        return False
    return operation.answered > RELEASE_DEADLINE + max([operation.sent] + [
        fault.end if fault.suspends_deadline else fault.start for fault in faults
        if fault.start < operation.answered and (fault.lethal_node_ids or fault.suspends_deadline)])


def may_cause_retry(fault, operation, reaction_time):
    """A suspicion's recovery only delays requests, so it can fail only a lock with a timeout."""
    return (fault.start <= operation.answered and operation.sent <= fault.end + reaction_time
            and (fault.name != "suspicion" or bool(operation.timeout)))


def check_round(target, operations, files, faults, checks_by_role):
    report = Report()
    for each in operations:
        # A replayer's request can wait for a disconnected handle, and has a deadline of its own.
        if not target.startswith("replayer") and is_answer_late(each, faults):
            report.add_violation("late_answer", each)
        if each.status == "RETRY" and any(
                may_cause_retry(fault, each, REACTION_TIME) for fault in faults):
            continue
        if each.expects and each.status and each.status not in each.expects:
            report.add_violation(f"wrong_status {each.kind} {each.status}", each)
    checks_by_role[target.partition("/")[0]](operations, files, faults, report)
    return report


def change_each(predicate, **changes):
    return lambda operations, files: [
        ([(each, changes)], files) for each in operations if predicate(each)]


def store_ordered_write(operations, files):
    return [([], {each.target: bytes(each.offset) + each.value})
            for each in operations if hasattr(each, "ordered_by")]


def change_stored_data(convert_data):
    return lambda operations, files: [
        ([], {path: convert_data(data) for path, data in files.items()})]


def store_initial_state(kind):
    def list_mutations(operations, files):
        changes = [each for each in operations if hasattr(each, "state")]
        if len(changes) != 2 or changes[1].kind != kind:
            return []
        return [([], {path: value for path, value in changes[0].state.items() if value})]

    return list_mutations


# (expected rule, role, function that lists candidates as (changed operations, stored files))
MUTATIONS = [
    ("write_after_later_write", "overwriter", store_ordered_write),
    ("value_never_written", "overwriter", change_each(lambda each: each.kind == "read", data=b"x")),
    ("append_lost_or_repeated", "appender", change_stored_data(lambda data: data[VALUE_SIZE:])),
    ("append_lost_or_repeated", "appender", change_stored_data(lambda data: data * 2)),
    ("append_out_of_order", "appender",
     change_stored_data(lambda data: data[VALUE_SIZE:] + data[:VALUE_SIZE])),
    ("late_answer", "remover", lambda operations, files: [
        ([(operations[0], {"sent": operations[0].sent - 16})], files)]),
    ("name_change_lost", "remover", store_initial_state("rename")),
    ("name_change_lost", "remover", store_initial_state("set_info")),
    ("name_change_lost", "remover", lambda operations, files: [([], {})]),
    ("name_change_not_visible", "remover", lambda operations, files: [
        ([(each, {"observed": dict.fromkeys(each.observed)})], files)
        for each in operations if hasattr(each, "observed")]),
    ("private_document_opened", "saver",
     change_each(lambda each: hasattr(each, "is_probe"), status="SUCCESS")),
    ("durable_grant_not_enforced", "editor",
     change_each(lambda each: getattr(each, "is_conflicting", False), status="SUCCESS")),
    ("handle_lost_in_planned_stop", "editor",
     change_each(lambda each: each.reconnects and each.status, status="NAME_NOT_FOUND")),
    ("handle_lost_in_single_failure", "editor",
     change_each(lambda each: each.reconnects and each.status, status="NAME_NOT_FOUND")),
    ("handle_lost_in_reset", "editor",
     change_each(lambda each: each.reconnects and each.status, status="NAME_NOT_FOUND")),
    ("lock_released_by_stop", "locker",
     change_each(lambda each: each.kind == "unlock", kind="echo")),
    ("written_data_lost", "editor", change_each(lambda each: each.kind == "read", value=b"")),
    ("wrong_status unlock RANGE_NOT_LOCKED", "editor",
     change_each(lambda each: each.kind == "unlock", status="RANGE_NOT_LOCKED")),
]
RECYCLE_BIN_MUTATION = (
    "deleted_file_not_in_recycle_bin", "remover", lambda operations, files: [
        ([], {path: data for path, data in files.items() if RECYCLE_BIN not in path})])


def check_history(operations, stored_files, faults, checks_by_role, mutations):
    """Returns the report, and the rules of the mutations that add no violation."""
    def count_rule(rule, target, files):
        violations = check_round(target, rounds[target], files, faults, checks_by_role).violations
        return sum(name == rule for name, _ in violations)

    def is_detected(rule, role, list_mutations):
        for target in (each for each in rounds if each.startswith(role)):
            baseline = count_rule(rule, target, files_by_target[target])
            for mutation, files in list_mutations(rounds[target], files_by_target[target]):
                with apply_mutation(mutation):
                    if count_rule(rule, target, files) > baseline:
                        return True
        return False

    rounds, files_by_target = collections.defaultdict(list), collections.defaultdict(dict)
    for operation in operations:
        if operation.target:
            rounds[operation.target].append(operation)
    for path, data in stored_files.items():
        files_by_target["/".join(path.split("/")[-2:]).partition(".")[0]][path] = data
    report = Report()
    for target in rounds:
        report.merge_report(
            check_round(target, rounds[target], files_by_target[target], faults, checks_by_role))
    return report, [each[0] for each in mutations if not is_detected(*each)]
