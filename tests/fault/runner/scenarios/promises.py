"""Runs of tests/promises, whose load has leases, durable handles, streams and lists of ranges."""

import dataclasses
import os
import re
import sys

from ..programs import PROGRAM_DIRECTORY, REPOSITORY_DIRECTORY, run_command
from ..scenario import SCENARIOS

# Without these counts of its report, a run would satisfy the rules vacuously.
STREAM_COUNTS = (
    "lock_conflict pairs checked",
    "locks of several ranges",
    "register reads checked",
    "share_mode_conflict pairs checked",
)
FILE_COUNTS = (*STREAM_COUNTS, "lease states checked", "reconnections SUCCESS")


@dataclasses.dataclass(frozen=True)
class PromiseScenario:
    """Has the members of Scenario that the runner's main module uses."""

    name: str
    description: str
    arguments: tuple[str, ...] = ()  # Of check_promises.py.
    stream_name: str = ""
    is_quick: bool = False
    needs_root = True
    needs_whole_host = False

    def run_check(self, directory, seed, settings):
        command = [sys.executable, "tests/promises/check_promises.py", *self.arguments]
        command += ["--once", f"--seed={seed}", f"--output-directory={directory}"]
        command += [f"--set={setting}" for setting in settings]
        environment = os.environ | {
            "GODWIT_BUILD": str(PROGRAM_DIRECTORY.parent),
            "LOAD_STREAM_NAME": self.stream_name,
        }
        options = {"check": False, "timeout": 1800, "cwd": REPOSITORY_DIRECTORY, "env": environment}
        result = run_command(*command, **options)
        (directory / "report.txt").write_text(result.stdout + result.stderr)
        if result.returncode != 0:
            violations = re.findall(r"^VIOLATION .*(?:\n    .*)*", result.stdout, re.MULTILINE)
            return "", violations or (result.stdout + result.stderr).splitlines()[-5:]
        names = STREAM_COUNTS if self.stream_name else FILE_COUNTS
        problems = [f"no {name}" for name in names if not re.search(f"{name}=[1-9]", result.stdout)]
        return result.stdout.splitlines()[-1], problems


@dataclasses.dataclass(frozen=True)
class ContinuityScenario(PromiseScenario):
    required_counts: tuple[str, ...] = ()  # Patterns; see STREAM_COUNTS.

    def run_check(self, directory, seed, _settings):
        command = [sys.executable, "tests/promises/check_continuity.py", directory / "run"]
        environment = os.environ | {"GODWIT_BUILD": str(PROGRAM_DIRECTORY.parent)}
        options = {"check": False, "timeout": 1800, "cwd": REPOSITORY_DIRECTORY, "env": environment}
        result = run_command(*command, f"--seed={seed}", *self.arguments, **options)
        report = result.stdout + result.stderr
        (directory / "report.txt").write_text(report)
        problems = report.splitlines()[-3:] if result.returncode != 0 else []
        if (findings := directory / "run/findings.txt").exists():
            problems += findings.read_text().splitlines()[:20]
        problems += [f"no {name}" for name in self.required_counts if not re.search(name, report)]
        return report.splitlines()[-1], problems


MOVED_SESSIONS = "SMB sessions that outlasted their node's drain or stop"
MOVES = ("--once", "--episodes", "drain", "restart", "kill", "double_restart", "short_pause",
         "kill_during_handover", "restart")
FAILOVERS = ("--once", "--episodes", "triple_kill", "drain", "kill_in_move", "long_pause",
             "kill_in_move")
RESTARTS = ("--episodes", "kill", "restart", "total_outage", "--packet-loss-probability=0")

for scenario in (
    PromiseScenario(
        "promises-restarts",
        "A kill, a restart and a crash of all nodes, under leases and durable handles.",
        RESTARTS,
        is_quick=True,
    ),
    PromiseScenario(
        "promises-streams-restarts",
        "A kill, a restart and a crash of all nodes, on named streams.",
        RESTARTS,
        stream_name="stream",
        is_quick=True,
    ),
    PromiseScenario(
        "promises-all-faults",
        "Each fault of the independent check, which also shows that its rules can fail.",
        ("--mutations",),
    ),
    PromiseScenario(
        "promises-fuse",
        "The same faults on network storage, and those of a fence agent and of the cluster log.",
        ("--fuse", "--fencing=command"),
    ),
    ContinuityScenario(
        "promises-persistent",
        "Kills, silent hosts and restarts under persistent handles, whose locks a colleague wants.",
        ("--episodes", "kill", "silent_host", "long_pause", "restart", "kill_during_handover"),
        required_counts=tuple(f"persistent {name} after a single failure with SUCCESS"
                              for name in ("lock", "share_mode")),
    ),
    ContinuityScenario(
        "promises-moves",
        "Drains, restarts and kills under SMB sessions at the public addresses.",
        ("--moves", *MOVES),
        is_quick=True,
        required_counts=(MOVED_SESSIONS, "conflicting requests checked", "compound reads checked"),
    ),
    ContinuityScenario(
        "promises-channels",
        "The same, while each session loses some of its channels and replays their requests.",
        ("--moves", "--channels", *MOVES),
        is_quick=True,
        required_counts=(MOVED_SESSIONS, "answers beside replays checked"),
    ),
    ContinuityScenario(
        "promises-failovers",
        "Kills of three nodes and in the steps of a move, under durable handles and listings.",
        ("--failover", *FAILOVERS),
        is_quick=True,
        required_counts=("cached listings checked", *(
            f"{kind} reconnections after [^:=]*: success" for kind in ("durable", "persistent"))),
    ),
    ContinuityScenario(
        "promises-all-moves",
        "Each fault of a move, with channels. It also shows that the rules can fail.",
        ("--moves", "--channels"),
    ),
    ContinuityScenario(
        "promises-all-failovers",
        "Each fault of a failover. It also shows that the rules can fail.",
        ("--failover", "--duration=240"),
    ),
    ContinuityScenario(
        "promises-attributes",
        "Moves on network storage, under cached attributes and direct changes.",
        ("--attributes", "--fuse"),
    ),
    ContinuityScenario(
        "promises-cephfs",
        "Moves on CephFS, with a ceph-fuse mount per node.",
        ("--moves", "--cephfs"),
    ),
    PromiseScenario("promises-streams", "The same faults, on named streams.", stream_name="stream"),
):
    SCENARIOS[scenario.name] = scenario
