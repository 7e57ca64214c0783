"""Rules and mutations for channel_load.py, in the form of continuity_checker.py."""

import copy

from continuity_checker import change_each, may_cause_retry
from promise_checker import RELEASE_DEADLINE, Report

# (rule, name of an event, an example of a forbidden value)
EVENT_MUTATIONS = [
    ("nonce_repeated", "repeated nonce", b""),
    ("response_without_request", "response without a request", b""),
    ("late_write_accepted", "late write", "SUCCESS"),
    ("binding_refused", "refused binding", "status=0xc0000203")]


def check_events(session, report):
    rules = {name: rule for rule, name, _ in EVENT_MUTATIONS}
    for time, name, value in session.events:
        if name == "refused binding" and session.last_alive < time:
            continue  # The session may have ended.
        report.counts[f"{name} {value}" if isinstance(value, str) else name] += 1
        if name in rules and (name != "late write" or value == "SUCCESS"):
            report.add_violation(rules[name], session.name, time, value)


def check_channels(sessions, report):
    """Returns the rules that cannot fail."""
    sessions = [each for each in sessions if each.protocol == "smb"]
    for session in sessions:
        check_events(session, report)
    for name in ("replay open", "replay lock", "late write RETRY", "discarded break"):
        if not report.counts[name]:
            report.add_violation("mechanism_not_exercised", name)
    mutated_session, mutated_report = copy.copy(sessions[0]), Report()
    mutated_session.events = [(0, name, value) for _, name, value in EVENT_MUTATIONS]
    check_events(mutated_session, mutated_report)
    return [rule for rule, _, _ in EVENT_MUTATIONS if rule not in dict(mutated_report.violations)]


def check_replays(operations, files, faults, report):
    """While both sessions exist, each answer is that of a single execution of every request."""
    end_time = min(each.session.last_alive for each in operations)
    for each in operations:
        if not hasattr(each, "expected_status") or not each.answered or each.answered > end_time:
            continue
        is_in_fault = any(fault.start <= each.answered and each.sent <= fault.end
                          for fault in faults if fault.name != "suspicion")
        report.counts["answers beside replays checked"] += 1
        if each.status == "RETRY" and any(may_cause_retry(fault, each, 0) for fault in faults):
            report.counts["RETRY beside a fault"] += 1
        elif each.status != each.expected_status:
            report.add_violation("replay_changed_status", each)
        elif each.value != getattr(each, "expected_value", each.value):
            report.add_violation("replay_changed_data", each)
        # A lost break would take its timeout of 35 s.
        if hasattr(each, "breaks_lease") and each.answered - each.sent > RELEASE_DEADLINE * (
                2 if is_in_fault else 1):
            report.add_violation("break_lost", each)


CHECKS_BY_ROLE = {"replayer": check_replays}
MUTATIONS = [
    ("replay_changed_status", "replayer",
     change_each(lambda each: hasattr(each, "was_replayed"), status="LOCK_NOT_GRANTED")),
    ("replay_changed_data", "replayer", change_each(lambda each: each.kind == "read", value=b"")),
    ("break_lost", "replayer", change_each(lambda each: hasattr(each, "breaks_lease"), sent=0)),
]
