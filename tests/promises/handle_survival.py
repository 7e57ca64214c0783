"""The limits within which docs/smb-caching.md lets a durable handle end. All loads share them."""

import re

DEFAULT_TIMEOUT = 60.0
GRACE_PERIOD = 14.0
BREAK_TIMEOUT = 35.0
ENFORCEMENT_PERIOD = 11.0  # Of a persistent handle, from its node's failure.
BACKUP_DELAY = 0.2  # Nothing awaits a durable handle's first backup.
RESEND_DELAY = 0.6  # TCP repeats a lost segment twice.
# A handle survives so many simultaneous failures once it, and the cluster, have not changed for
# 3 s. The rest of this time is for its lock, a colleague's first break, and the messages.
MAX_FAILED_NODE_COUNT = 3
REPLICATION_DELAY = 5
# No node with a backup fails or is silent in these.
HARMLESS_FAULT_PATTERN = re.compile("drain|enable|rebalance|join|packet loss|.*SIGTERM restarts?")
KNOWN_ISSUE = "known issue durable-handle-lost-in-crash"


def explain_timeout(handle, start_time, end_time, has_conflict, may_be_only_cached):
    """Returns "timeout" if `handle` may have expired between the two times, or None. The grace
    period applies only to a live node's handle that is not persistent."""
    session = handle.session
    has_crashed = session.has_crashed and len(session.host_ids) == 1
    if handle.is_persistent or has_crashed or may_be_only_cached and not has_conflict:
        timeout = BREAK_TIMEOUT if has_conflict else DEFAULT_TIMEOUT
    else:
        timeout = GRACE_PERIOD
    return "timeout" if end_time > start_time + timeout else None


def explain_failure(attempts, faults, concurrent_faults, backup_time, change_time, has_conflict):
    """Returns the rule that lets a failure of its node end the handle that `attempts` reconnect, or
    None. `concurrent_faults` are those of `faults` since its last use, and at least one is lethal.
    `backup_time` is that of its last change whose backup is not awaited, and `change_time` that of
    the last other one."""
    handle, end_time = attempts[0].reconnects, attempts[-1].answered
    failures = [fault for fault in concurrent_faults if fault.lethal_node_ids]
    failed_ids = {node_id for fault in failures for node_id in fault.lethal_node_ids}
    failure_time = min(fault.start for fault in failures)
    start_time = min(handle.session.last_alive, failure_time)
    if has_conflict and (not handle.is_persistent or end_time > start_time + ENFORCEMENT_PERIOD):
        return "conflict"
    if len(failed_ids) > MAX_FAILED_NODE_COUNT or len(failed_ids) >= failures[0].node_count:
        return f"failure of all or over {MAX_FAILED_NODE_COUNT} nodes"
    has_packet_loss = any(
        fault.name == "packet loss" and fault.start <= backup_time + BACKUP_DELAY
        and backup_time <= fault.end for fault in concurrent_faults)
    if not handle.is_persistent and (
            backup_time > failure_time - BACKUP_DELAY - has_packet_loss * RESEND_DELAY):
        return "failure before the backup"

    absences = failures + [
        fault for fault in concurrent_faults
        if not fault.lethal_node_ids and not HARMLESS_FAULT_PATTERN.fullmatch(fault.name)
        and fault.suspect_id not in failed_ids]
    if len(absences) == len(failures) and len(failed_ids) == 1:
        return None
    silent_ids = failed_ids | {fault.suspect_id for fault in absences} - {None}
    if len(silent_ids) > MAX_FAILED_NODE_COUNT or len(silent_ids) >= failures[0].node_count:
        return f"silence of all or over {MAX_FAILED_NODE_COUNT} nodes"
    first_time = min(fault.start for fault in absences)
    change_times = [backup_time, change_time] + [
        fault.end for fault in faults if fault.start < first_time and fault.name != "packet loss"]
    if handle.session.lost and handle.session.lost < first_time:
        change_times.append(handle.session.lost)
    if handle.session.uses_public_address:
        change_times += [fault.move_time for fault in failures]
    if first_time < max(change_times) + REPLICATION_DELAY:
        return KNOWN_ISSUE
    if any(fault.start > max(first_time, attempts[0].sent - BACKUP_DELAY) for fault in failures):
        return "further failure during the reconnection"
    return None
