"""Rules and mutations for move_load.py, in the form of continuity_checker.py."""

import continuity_checker
from continuity_checker import UNKNOWN_OUTCOMES, change_each, change_stored_data
from move_load import IN_PLACE_METHODS, REPLACING_METHODS, encode_version
from promise_checker import INFINITY, Report
from promise_mutations import apply_mutation

# Only network storage has them.
REQUIRED_COUNTERS = ["files_cached_reads", "files_confirmed_data", "files_shared_descriptors"]


def get_min_version(handle, start_time, changes):
    """Returns the last version that preceded the open, or that was written to the handle's file
    through the cluster before `start_time`."""
    version = 0
    for change in changes:
        end_time = change.answered or INFINITY
        if end_time < handle.sent or end_time < start_time and change.method in IN_PLACE_METHODS:
            version = change.version
        elif change.method in REPLACING_METHODS:
            break
    return version


def check_versions(operations, files, faults, report):
    """Each answer shows a version between the last confirmed one and the last that has begun."""
    changes = [each for each in operations if each.kind == "change"]
    for each in operations:
        handle = each.handle or each
        if not hasattr(handle, "is_observer") or each.status is None or each.kind == "close":
            continue
        min_version = get_min_version(handle, each.sent, changes)
        possible = [change for change in changes
                    if change.version >= min_version and change.sent < each.answered]
        contents = [encode_version(change.version) for change in possible]
        later_methods = {change.method for change in possible if change.version > min_version}
        if later_methods & {"overwrite", "recreate"}:
            contents.append(b"")
        way = "compound" if hasattr(handle, "is_compound") else "single"
        if each is handle and each.status in ("NAME_NOT_FOUND", "DELETE_PENDING"):
            if "recreate" not in later_methods:
                report.add_violation("existing_file_not_found", each, *possible)
        elif each.kind == "read" and each.status in ("SUCCESS", "END_OF_FILE"):
            report.counts[f"{way} reads checked"] += 1
            if each.data not in contents:
                is_torn = len(each.data) in map(len, contents) and any(
                    each.data.startswith(content) for content in contents if content)
                report.add_violation(
                    "torn_read" if is_torn else "stale_data", handle, each, *possible)
        elif each.status == "SUCCESS":
            report.counts[f"{way} sizes checked"] += 1
            if each.size not in map(len, contents):
                report.add_violation("stale_size", handle, each, *possible)
    last_change = changes[-1]
    if last_change.status and files.get(f"{last_change.target}.doc") != encode_version(
            last_change.version):
        report.add_violation("written_data_lost", last_change, files)


def check_races(operations, files, faults, report):
    contenders = [each for each in operations if hasattr(each, "is_contender")]
    statuses = [each.status for each in contenders]
    stored_count = sum(path.lower().endswith(".abc") for path in files)
    report.counts["races for a name checked"] += bool(contenders)
    max_count = min(1, sum(status in ("SUCCESS", *UNKNOWN_OUTCOMES) for status in statuses))
    if not statuses.count("SUCCESS") <= stored_count <= max_count or (
            statuses == ["NAME_COLLISION"] * 4):
        report.add_violation("name_without_one_winner", list(files), *contenders)
    rename = next((each for each in operations if each.is_directory), None)
    handle = next((each for each in operations if hasattr(each, "is_below_directory")), None)
    if not rename or not handle:
        return
    report.counts[f"races for a directory with {rename.status} and {handle.status}"] += 1
    was_open = any(each.handle is handle and each.status in ("SUCCESS", "END_OF_FILE")
                   for each in operations if each.kind == "read")
    if rename.status == "SUCCESS" and was_open:
        report.add_violation("directory_in_use_renamed", rename, handle)
    if handle.status == "PATH_NOT_FOUND" and (
            rename.status == "ACCESS_DENIED" or handle.answered < rename.sent):
        report.add_violation("existing_directory_not_found", rename, handle)


def has_failed_host(session, faults):
    return any(session.host_ids & set(fault.lethal_node_ids) and fault.start <= session.lost
               and getattr(session, "last_input", session.last_alive) <= fault.end
               for fault in faults)


def has_outlasted_forced_drain(session, operations, faults):
    """After 10 s, `drain --force` closes a session whose request has outlasted a move's shortest
    wait of 0.4 s. That is allowed only if a node has failed during that drain."""
    def was_busy(drain):
        return any(min(each.answered or session.lost, session.lost) - max(each.sent, drain.start)
                   >= 0.4 for each in operations if each.session is session)

    return any(drain.is_forced and session.host_ids & set(drain.smb_node_ids)
               and drain.start + 10 <= session.lost < drain.end and was_busy(drain)
               and any(fault.lethal_node_ids and drain.start <= fault.start <= session.lost
                       for fault in faults)
               for drain in faults)


def check_sessions(sessions, operations, faults, report):
    """Only its node's failure, or an overdue forced drain, ends a session at a public address.
    Returns the rule if it cannot fail."""
    def check_session(session, report):
        if not session.lost:
            return
        if has_failed_host(session, faults):
            report.counts["SMB sessions lost in a failure"] += 1
        elif has_outlasted_forced_drain(session, operations, faults):
            report.counts["SMB sessions closed by a forced drain beside a failure"] += 1
        else:
            report.add_violation("session_lost_in_move", vars(session))

    mutated_report = Report()
    for session in (each for each in sessions if each.uses_public_address):
        check_session(session, report)
        for fault in faults:
            if (session.home_node_id in fault.smb_node_ids and session.logon_time < fault.start
                    and session.last_alive > fault.end):
                report.counts["SMB sessions that outlasted their node's drain or stop"] += 1
                with apply_mutation([(session, {"lost": fault.end, "last_input": fault.start})]):
                    check_session(session, mutated_report)
    return [] if mutated_report.violations else ["session_lost_in_move"]


def change_observations(kind, **changes):
    return change_each(
        lambda each: each.kind == kind and hasattr(each.handle or each, "is_observer"), **changes)


CHECKS_BY_ROLE = dict(
    continuity_checker.CHECKS_BY_ROLE, publisher=check_versions, racer=check_races,
    holder=continuity_checker.check_durable_handles)
MUTATIONS = [
    each for each in continuity_checker.MUTATIONS if each[1] not in ("locker", "editor")] + [
    ("stale_data", "publisher", change_observations("read", data=encode_version(1))),
    ("stale_size", "publisher", change_observations("query", size=len(encode_version(1)))),
    ("existing_file_not_found", "publisher", change_observations("open", status="NAME_NOT_FOUND")),
    ("written_data_lost", "publisher", change_stored_data(lambda data: encode_version(1))),
    ("name_without_one_winner", "racer",
     change_each(lambda each: hasattr(each, "is_contender"), status="SUCCESS")),
    ("directory_in_use_renamed", "racer",
     change_each(lambda each: each.is_directory, status="SUCCESS")),
    ("existing_directory_not_found", "racer",
     change_each(lambda each: hasattr(each, "is_below_directory"), status="PATH_NOT_FOUND")),
    ("durable_grant_not_enforced", "holder",
     change_each(lambda each: getattr(each, "is_conflicting", False), status="SUCCESS")),
    ("written_data_lost", "holder", change_each(lambda each: each.kind == "read", value=b"")),
]
