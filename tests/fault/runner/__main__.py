"""Runs fault scenarios on real processes under load, and checks the clients' histories."""

import argparse
import collections
import fnmatch
import functools
import multiprocessing
import os
import shutil
import sys
import tempfile
import time
from pathlib import Path

from . import scenarios  # noqa: F401 (registers the scenarios)
from .network import can_create_namespaces
from .programs import ScenarioFailure
from .scenario import SCENARIOS, DEADLOCK_PREFIX, UNMET_PREFIX


def parse_arguments():
    parser = argparse.ArgumentParser(prog="scripts/fault-test", description=__doc__)
    parser.add_argument("patterns", nargs="*", metavar="SCENARIO", help="names or glob patterns")
    parser.add_argument("--list", action="store_true", help="describe the scenarios and exit")
    parser.add_argument("--quick", action="store_true", help="only the selection of scripts/test")
    parser.add_argument("--seed", type=int, default=1, help="selects the steps and the targets")
    parser.add_argument(
        "--set", action="append", default=[], metavar="[ID:]KEY=VALUE", help="a node setting"
    )
    parser.add_argument(
        "--jobs",
        type=int,
        default=max(2, len(os.sched_getaffinity(0)) // 3),
        help="concurrent scenarios",
    )
    parser.add_argument("--dir", default="/dev/shm", help="where the clusters and histories go")
    parser.add_argument("--keep", action="store_true", help="keep the files of passed scenarios")
    arguments = parser.parse_args()
    for pattern in arguments.patterns:
        if not fnmatch.filter(SCENARIOS, pattern):
            parser.error(f"no scenario matches {pattern!r}; see --list")
    return arguments


def select_scenarios(arguments):
    return [
        scenario
        for name, scenario in sorted(SCENARIOS.items())
        if any(fnmatch.fnmatch(name, pattern) for pattern in arguments.patterns or ["*"])
        and (scenario.is_quick or not arguments.quick)
    ]


def run_in_new_directory(arguments, name):
    """Returns the name, the summary, the problems and the directory."""
    directory = Path(tempfile.mkdtemp(prefix=f"godwit-{name}-", dir=arguments.dir)).resolve()
    start_time = time.monotonic()
    try:
        summary, problems = SCENARIOS[name].run_check(directory, arguments.seed, arguments.set)
    except ScenarioFailure as failure:
        summary, problems = "", [str(failure)]
    return name, f"{name} ({time.monotonic() - start_time:.0f} s) {summary}", problems, directory


def select_verdict(summary, problems):
    if problems:
        return "FAIL"
    if DEADLOCK_PREFIX in summary:
        return "DEADLOCK"
    return "XFAIL" if UNMET_PREFIX in summary else "PASS"


def run_scenarios(arguments, names, job_count, can_repeat=True):
    """Counts the verdicts. Each scenario has a process, which may enter namespaces. One that the
    storage's deadlock has cut short proves nothing, so it runs again, and then must complete."""
    verdict_counts, incomplete_names = collections.Counter(), []
    with multiprocessing.Pool(job_count, maxtasksperchild=1) as pool:
        results = pool.imap_unordered(functools.partial(run_in_new_directory, arguments), names)
        for name, summary, problems, directory in results:
            verdict = select_verdict(summary, problems)
            if verdict == "DEADLOCK":
                incomplete_names.append(name)
                verdict = verdict if can_repeat else "FAIL"
            verdict_counts[verdict] += 1
            lines = [f"{verdict} {summary}", *problems]
            if problems or arguments.keep:
                lines.append(f"The logs and histories are in {directory}")
            else:
                shutil.rmtree(directory)
            print(*lines, sep="\n    ", flush=True)
    if incomplete_names and can_repeat:
        verdict_counts += run_scenarios(arguments, incomplete_names, job_count, can_repeat=False)
    return verdict_counts


def main():
    arguments = parse_arguments()
    selection = select_scenarios(arguments)
    if arguments.list:
        for scenario in selection:
            print(f"{scenario.name:32}{scenario.description}")
        return
    counts = collections.Counter()
    if not can_create_namespaces() or not os.access("/dev/fuse", os.W_OK):
        for scenario in selection:
            if scenario.needs_root:
                print(f"SKIP {scenario.name}: namespaces and FUSE need root", flush=True)
                counts["SKIP"] += 1
        selection = [scenario for scenario in selection if not scenario.needs_root]
    # The longest scenarios start first.
    selection.sort(key=lambda scenario: not scenario.name.startswith("promises"))
    for is_alone, job_count in ((False, arguments.jobs), (True, 1)):
        names = [scenario.name for scenario in selection if scenario.needs_whole_host == is_alone]
        counts += run_scenarios(arguments, names, job_count)
    unmet = f", {counts['XFAIL']} with a known unmet rule" if counts["XFAIL"] else ""
    skipped = f", {counts['SKIP']} skipped for lack of root" if counts["SKIP"] else ""
    if counts["DEADLOCK"]:
        skipped += f", {counts['DEADLOCK']} repeated after a deadlock of the storage"
    print(f"{counts['PASS']} passed, {counts['FAIL']} failed{unmet}{skipped}", end=", ")
    print(f"seed={arguments.seed}")
    sys.exit(1 if counts["FAIL"] or counts["SKIP"] else 0)


if __name__ == "__main__":
    main()
