"""A small sample of sweep_limits.py. It asserts outcomes and counts of work, but no time."""

import json
import subprocess
import sys
from pathlib import Path

DESKTOP_COUNT, HANDLE_COUNT = 200, 400
MOVES = ["drain", "restart", "stop", "ban", "remove_node"]
FAULTS = ["kill", "kill_peer", "interrupt"]
COMMANDS = ["add_node", "add_share", "remove_share", "disable_user", "who", "list_sessions",
            "list_files", "close_handle", "close_session", "restore"]


def run_sweep(*arguments):
    """Returns the result of each event, none of which has a violation."""
    process = subprocess.run(
        [sys.executable, Path(__file__).with_name("sweep_limits.py"), "--edit-interval=1e9",
         *map(str, arguments)], stdout=subprocess.PIPE, text=True)
    results = list(map(json.loads, process.stdout.splitlines()))
    assert {result["event"]: result["violations"] for result in results
            if result["violations"]} == {}
    return results


def run_sample(events, sample_size):
    results = run_sweep(f"--desktops={DESKTOP_COUNT}", f"--handles={HANDLE_COUNT}", "--users=3",
                        "--storage=0.5", f"--sample={sample_size}", "--seed=1", *events)
    assert len(results) == sample_size
    return [result["storage_calls"] for result in results]


def test_moves_open_no_share_per_session_and_sync_each_file_once(fuse_support):
    for call_counts in run_sample(MOVES, 2):
        assert call_counts.get("opendir", 0) < DESKTOP_COUNT
        assert call_counts.get("fsync", 0) < 1.2 * HANDLE_COUNT


def test_failure_costs_a_bounded_number_of_calls_per_handle(fuse_support):
    [call_counts] = run_sample(FAULTS, 1)
    assert sum(call_counts.values()) < 30 * HANDLE_COUNT


def test_commands_cost_only_the_handles_that_they_end(fuse_support):
    for call_counts in run_sample(COMMANDS, 3):
        assert call_counts.get("open", 0) < HANDLE_COUNT / 2


def test_uploads_beyond_the_memory_budget_cost_no_connection(fuse_support):
    [result] = run_sweep("--desktops=24", "--handles=48", "--users=12", "--storage=0.5",
                         "--set=memory_budget_mib=32", "--outage=5", "upload_in_stall")
    assert "disconnections" not in result


def test_outage_at_each_step_of_a_break_a_reconnection_and_a_logon(fuse_support):
    # The outage exceeds a durable handle's 14 s.
    [result] = run_sweep("--desktops=4", "--handles=8", "--users=1", "--storage=5", "--outage=18",
                         "stall_in_requests")
    assert result["cases"] == 182
