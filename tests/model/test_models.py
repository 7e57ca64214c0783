"""Checks the Spin models exhaustively, and that each of their mutations fails."""

import subprocess
from pathlib import Path

import pytest

# A mutation's name can be followed by the definitions that it needs.
MUTATIONS = {
    "adoption": [
        "YIELDED_HANDLE_COMMITTED", "COMMIT_IGNORES_BREAK", "COMMIT_BEFORE_ENTRY",
        "ENTRY_IGNORES_WRITE", "COMMIT_BEFORE_WITHDRAWAL", "FAILED_ADOPTION_IGNORED",
        "SERVED_BEFORE_RELEASE", "RELEASE_BEFORE_ADOPTION", "SOURCE_CONTINUES"],
    "live_lease": [
        "NO_DESTINATION_ENTRY", "CONTENTION_IGNORED", "BREAK_DOES_NOT_AWAIT_ARRIVAL",
        "FINAL_STATE_OMITTED", "STARTED_WITHOUT_FINAL_STATE", "SOURCE_RESUMES_AFTER_EXPORT",
        "ALWAYS_CONTENDED"],
    "moving_backup": [
        "BACKUP_WITHDRAWN_BEFORE_YIELD", "BACKUP_KEPT_AFTER_ADOPTION", "COPY_NOT_WITHDRAWN",
        "RESTORED_WITHOUT_ADOPTION", "OTHER_RESTORATION_IGNORED", "DISCARDED_BEFORE_NEW_BACKUP",
        "ENTRY_WITHOUT_OPEN_CONFLICTS", "SURVIVOR_DISCARDS", "CONTENDED_LEASE_RESTORED"],
    "restoration": [
        "NO_COMMIT", "COMMIT_BEFORE_ENTRY", "COMMIT_IGNORES_BREAK", "ENTRY_IGNORES_WRITE",
        "BREAK_BEFORE_WITHDRAWAL", "COMMIT_BEFORE_WITHDRAWAL", "NO_WATCH"],
    "records": [
        "NO_GENERATION_CHECK", "EVICTED_NODE_NOT_AWAITED", "RELEASE_AT_EVICTION",
        "NO_RELEASE_AT_DEATH", "SHARED_RECORD_MIGRATES", "RETAINED_RECORD_NOT_REPORTED",
        "WAITERS_NOT_SORTED", "OPERATION_NOT_REPEATED", "NO_REGISTRATION",
        "BOUND_WITHOUT_MARKER", "REGISTRATION_NOT_REPEATED",
        "ORIGIN_DECIDES_WITHDRAWAL WITHDRAWAL_COUNT=1"],
    "takeover": [
        "NO_REGISTRATION", "OUTDATED_MASTER_ACKNOWLEDGED", "RECORD_NOT_RETAINED",
        "REGISTRATION_NOT_RETAINED", "INCOMPLETE_BOUNDS_USED", "BOUND_IGNORED",
        "OUTDATED_GRANT_ACCEPTED", "COMMIT_WITHOUT_RECOVERY",
        "OTHER_CONTRIBUTION_REPLACES_EVICTION", "DEGRADED_NODE_COUNTS_AS_MASTER DEGRADATION=1"],
    "unbounded": [
        "SERVED_AT_EVICTION", "MISSING_BOUND_IS_EMPTY", "COMMIT_WITHOUT_BOUNDS",
        "NOT_SERVED_BEFORE_FENCE", "SOLE_MEMBER_ACTIVATED REPLACED=1",
        "HALF_OF_MEMBERS_SUFFICE REPLACED=1 NODE_COUNT=4", "OUTDATED_BOUNDS_USED REPLACED=1",
        "ADOPTION_BEFORE_LEASE_END REPLACED=1 NODE_COUNT=3"],
    "withdrawal": [
        "ORIGIN_DECIDES_WITHDRAWAL", "EXECUTED_OPERATION_WITHDRAWN", "WITHDRAWAL_NOT_REPEATED",
        "DEFERRED_OPERATION_ERASED", "WITHDRAWN_OPERATION_REPEATED", "NOTICE_AWAITS_FENCE",
        "NOTICE_OMITTED_AT_EVICTION", "CLOSE_DISCARDS_DELETION"],
    "deletion": [
        "CLAIM_REMOVED_AT_ANSWER", "CLOSE_NOT_REPEATED", "OUTDATED_CONFIRMATION_ACCEPTED"],
    "delegation": [
        "NO_RECALL", "RETURN_WITHOUT_GRANT", "RELEASE_OVERTAKES_RETURN",
        "DELEGATION_SURVIVES_FREEZE"],
    "data_cache": [
        "NO_VERIFICATION", "VERIFICATION_OUTLASTS_PERIOD", "LOAD_OUTLASTS_PERIOD",
        "STAMP_REPLACED_UNDER_DATA", "STAMP_CONFIRMED_DURING_CLAIM", "STAMP_SURVIVES_RECORD",
        "PERIOD_SURVIVES_CLOSE", "PERIOD_SURVIVES_BREAK", "PERIOD_SURVIVES_LOCAL_WRITE",
        "PERIOD_DURING_LOCAL_WRITE"],
    "hand_off": [
        "CANCELLED_SUCCESSOR_ACCEPTS", "NO_REPORT", "PENDING_REQUEST_IGNORED",
        "UNANSWERED_RELEASE_IGNORED", "SUCCESSORS_SURVIVE_FREEZE"],
    "withheld_grant": [
        "STATEMENT_NOT_AWAITED", "STATEMENT_PRECEDES_ANSWER", "GRANT_NOT_WITHHELD",
        "RELEASE_BEFORE_LEASE_END", "GRANT_NOT_SENT_AT_RETURN"],
    "write_order": [
        "WRITES_COMPATIBLE", "LOCKED_WRITE_UNRESERVED", "NO_HANDLE_ORDER", "NO_RECALL",
        "RETURN_WITHOUT_GRANT", "RESERVATION_NOT_REPORTED", "DELEGATION_NOT_IN_BOUND",
        "RELEASE_AT_EVICTION", "COMMIT_IGNORES_SESSION", "LOGON_BEFORE_EVICTION",
        "COMMITTED_RESERVATION_REVOKED"],
    "directory": [
        "VALUE_SERVED_DURING_CLAIM", "READ_STORED_DURING_CLAIM", "READ_STORED_ACROSS_CLAIM",
        "OVERLAPPED_OUTCOME_STORED CHANGE_COUNT=2 MOVES=0", "CLAIM_NOT_RESTORED",
        "PROVISIONAL_RECORD_CACHES", "CLAIM_BEFORE_MARKERS NODE_COUNT=4", "NO_CONFIRMATION",
        "OLD_ANSWER_ACCEPTED", "NO_RECALL HOLDS=1", "RECALL_IGNORES_LOAD HOLDS=1",
        "HOLD_SURVIVES_MOVE HOLDS=1", "RECALLING_CLAIM_OMITS_ONE_MARKER HOLDS=1"],
    "directory_use": [
        "NO_VERIFICATION", "VERIFICATION_BEFORE_GRANT", "VERIFICATION_SURVIVES_RELEASE",
        "RELEASE_IGNORES_PIN", "RELEASE_IGNORES_HANDLE", "NOTICE_ACKNOWLEDGED_BEFORE_GRANT",
        "ADOPTION_BEFORE_GRANT", "ADOPTION_AFTER_DEATH", "RENAME_IGNORES_USERS"],
    "entry_locks": [
        "CALL_BEFORE_INTENT", "RELEASE_BEFORE_INTENT_END", "LOCK_ENDS_AT_ABSENCE",
        "GRANT_USED_BEFORE_LOG_READ STARTS_IN_DOUBT=1", "LOG_READ_BEFORE_FENCE",
        "REPLAY_UNDER_SHARED_LOCK STARTS_IN_DOUBT=1",
        "REPLAY_WITHOUT_SECOND_READ STARTS_IN_DOUBT=1", "REPLAY_LEAVES_INTENT STARTS_IN_DOUBT=1",
        "GRANT_HANDLED_IN_OLD_EPOCH STARTS_IN_DOUBT=1", "DOUBT_ENDS_AT_RELEASE STARTS_IN_DOUBT=1",
        "VALUE_KEPT_UNDER_EXCLUSIVE_LOCK",
        "VALUE_SURVIVES_MOVE FAILURE_COUNT=0 MOVE_COUNT=2 REQUEST_COUNT=1", "CLAIM_NOT_REPORTED",
        "OUTDATED_GRANT_ACCEPTED", "OUTDATED_RELEASE_ACCEPTED FAILURE_COUNT=0 MOVE_COUNT=2",
        "NO_REGISTRATION", "LOCKS_NOT_RETAINED MOVE_COUNT=1",
        "INCOMPLETE_BOUNDS_USED FAILURE_COUNT=2", "NO_BOUNDS", "REGISTRATION_KEPT_WHILE_IDLE"],
    "removed_entries": [
        "NO_LOG", "SILENT_MEMBER_SKIPPED", "NO_FETCH", "FETCH_IN_OLD_VIEW", "NO_SECOND_FETCH",
        "INCOMPLETE_FETCH", "ORPHANS_IGNORED"],
    "confirmation": [
        "NO_CONFIRMATION", "CONFIRMED_BY_PEER", "EARLIER_CONFIRMATION_COUNTS",
        "CONFIRMED_BEFORE_DECISION", "ERROR_CONFIRMS", "DEATH_WITHOUT_REVOCATION"],
    "intent_log": [
        "ONLY_DELETER_LOGS", "END_WITHOUT_TOMBSTONE", "END_NOT_REPEATED", "REPLAY_WITHOUT_EXCHANGE",
        "RESTORATION_AFTER_CANCELLATION", "TOMBSTONE_IGNORES_DEAD_LOG", "CLOSE_KEEPS_INTENT",
        "TOMBSTONE_NOT_INHERITED", "NO_SECOND_LISTING JOIN=1", "DEATH_IN_EXCHANGE_IGNORED",
        "READER_DOES_NOT_SYNC POWER_LOSS=1 FAILURE_COUNT=1", "LOG_DELETED_WITH_ORPHAN"],
    "lost_handle": [
        "RECONNECTION_IGNORES_IDENTITY", "REPLACEMENT_IGNORES_IDENTITY", "CHANGE_KEEPS_OWNER",
        "REPLACEMENT_IGNORES_OWNER", "CHANGE_KEEPS_LOST_CACHE", "OPEN_WITHOUT_BREAK",
        "OUTDATED_OWNER_REMOVED", "FLUSH_NOT_RECORDED", "GRANT_NOT_RECORDED",
        "MISSING_OWNER_ACCEPTED", "GRANT_NOT_SYNCED"],
    "fencing": [
        "NO_LEASE_WAIT", "NO_FENCE", "NO_REVOCATION", "CACHED_REVOCATION", "CACHED_COUNTER",
        "TIME_NOTED_AFTER_WRITE", "REVOCATION_READ_BEFORE_WRITE", "COUNTER_READ_BEFORE_REVOCATION",
        "LOWER_ANNOUNCEMENT_USED", "FENCE_ENDS_LEASE_AT_ONCE", "FENCE_EXPIRES",
        "FREE_LOCK_ON_NETWORK_STORAGE", "EXIT_WITHOUT_SYNC", "CLONE_IGNORES_LOCK",
        "REBOOT_WITHOUT_LEASE_END", "REBOOT_REPLACES_AGENT"],
}


def run_verifier(directory, model, definitions):
    source = Path(__file__).with_name(f"{model}.pml")
    for command in (
            ["spin", *(f"-D{definition}" for definition in definitions), "-a", source],
            ["gcc", "-O1", "-w", "-DSAFETY", "-DCOLLAPSE", "-DMEMLIM=4000", "pan.c", "-o", "pan"],
            ["./pan", "-n", "-w24"]):
        output = subprocess.check_output(command, cwd=directory, text=True)
    return output


@pytest.mark.parametrize("model, definitions", [
    ("adoption", []),
    ("live_lease", []),
    ("moving_backup", []),
    ("restoration", []),
    ("records", ["LOCK_COUNT=3"]),
    ("records", ["LOCK_COUNT=2", "REBUILD_COUNT=1"]),
    ("records", ["LOCK_COUNT=2", "EVICTION_COUNT=2"]),
    ("records", ["LOCK_COUNT=2", "WITHDRAWAL_COUNT=2"]),
    ("takeover", []),
    ("takeover", ["DEGRADATION=1"]),
    ("unbounded", []),
    ("unbounded", ["REPLACED=1"]),
    ("withdrawal", []),
    ("deletion", []),
    ("delegation", []),
    ("data_cache", []),
    ("hand_off", ["LOCK_COUNT=3", "EVENT_COUNT=2"]),
    ("hand_off", ["LOCK_COUNT=4", "EVENT_COUNT=1"]),
    ("withheld_grant", []),
    ("write_order", []),
    ("directory", []),
    ("directory", ["HOLDS=1"]),
    ("directory", ["MOVES=0", "CHANGE_COUNT=2", "READ_COUNT=2", "IS_CACHED=0"]),
    ("directory_use", []),
    ("entry_locks", []),
    ("entry_locks", ["FAILURE_COUNT=0", "MOVE_COUNT=1"]),
    ("entry_locks", ["STARTS_IN_DOUBT=1", "MOVE_COUNT=1"]),
    ("entry_locks", ["STARTS_IN_DOUBT=1", "FAILURE_COUNT=2"]),
    ("removed_entries", []),
    ("intent_log", []),
    ("intent_log", ["JOIN=1"]),
    ("intent_log", ["POWER_LOSS=1", "FAILURE_COUNT=0"]),
    ("lost_handle", []),
    ("fencing", []),
    ("confirmation", []),
])
def test_model_has_no_violation(tmp_path, model, definitions):
    output = run_verifier(tmp_path, model, definitions)
    assert "errors: 0" in output
    assert "Search not completed" not in output and "max search depth too small" not in output


@pytest.mark.parametrize(
    "model, mutation", [(model, name) for model, names in MUTATIONS.items() for name in names])
def test_mutation_violates_an_assertion(tmp_path, model, mutation):
    assert "assertion violated" in run_verifier(tmp_path, model, f"MUTATION={mutation}".split())
