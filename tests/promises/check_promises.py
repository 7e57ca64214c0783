"""Checks Godwit's promises P1-P5 from the clients' side while faults are injected.

Run it as root from the project's root, after scripts/build. It needs ip, nft, nsenter and setpriv,
and the promise_*.py modules beside it. All traffic stays in network namespaces that it creates.
The seed selects the clients' steps and the faults, but not the timing.

The exit status is 0 if nothing is violated and the checker detects every
mutated history, 1 after a violation, and 2 if the run proves nothing. The last line has the number
of violations.
"""

import argparse
import collections
import gc
import multiprocessing
import pickle
import random
import shutil
import signal
import sys
import tempfile
import time
from pathlib import Path

import promise_checker
import promise_cluster
import promise_load
import promise_mutations
from promise_clients import HAS_PERSISTENT_HANDLES

LOAD_PROCESS_COUNT = 3
REQUIRED_COUNTERS = ["records_delegated_grants", "records_recalls", "records_hand_offs"]
history = argparse.Namespace()  # The checker's worker processes inherit it.


def parse_arguments():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=float, default=140, help="seconds of fault injection")
    parser.add_argument("--once", action="store_true", help="runs each episode once instead")
    parser.add_argument("--nodes", type=int, default=5, help="at least 5")
    parser.add_argument("--fencing", choices=["process", "command", "resume"], default="process")
    parser.add_argument(
        "--episodes", nargs="+", choices=promise_cluster.FaultInjector.list_episodes()
    )
    parser.add_argument("--roles", nargs="+", default=[], help="run only these client roles")
    parser.add_argument(
        "--delay-scale", type=float, default=1, help="multiplies the clients' delays"
    )
    parser.add_argument(
        "--packet-loss-probability",
        type=float,
        default=0.3,
        help="of an episode having packet loss between nodes",
    )
    parser.add_argument(
        "--storage-image", action="store_true", help="uses a loop device, and also freezes it"
    )
    parser.add_argument(
        "--set", action="append", default=[], metavar="KEY=VALUE", help="a node setting"
    )
    parser.add_argument("--output-directory", type=Path, help="keeps the logs and histories there")
    parser.add_argument(
        "--fuse", action="store_true", help="uses network storage, on which names are cached"
    )
    parser.add_argument(
        "--mutations", action="store_true", help="also shows that each rule can fail"
    )
    parser.add_argument(
        "--check-only", action="store_true", help="checks the history in --output-directory"
    )
    return parser.parse_args()


def record_history(arguments, directory):
    promise_cluster.enter_private_namespaces()
    storage = (
        promise_cluster.create_file_system(directory, "storage")[1]
        if arguments.storage_image
        else None
    )
    fuse = promise_cluster.mount_fuse(directory) if arguments.fuse else None
    cluster = promise_cluster.Cluster(
        directory / "cluster",
        arguments.nodes,
        arguments.fencing,
        arguments.set,
        fuse.mount_point if fuse else storage,
    )
    cluster.fuse = fuse
    promise_load.create_files(cluster.data_directory, arguments.nodes)
    start_event, stop_event = multiprocessing.Event(), multiprocessing.Event()
    unlock_requests = multiprocessing.RawArray("b", arguments.nodes)  # A flag for each node ID.
    processes = [
        multiprocessing.Process(
            target=promise_load.run_load_process,
            daemon=True,
            args=(
                cluster.config_path,
                directory / f"{index}.history",
                index,
                LOAD_PROCESS_COUNT,
                arguments.seed,
                arguments.delay_scale,
                arguments.roles,
                start_event,
                stop_event,
                unlock_requests,
            ),
        )
        for index in range(LOAD_PROCESS_COUNT)
    ]
    for process in processes:
        process.start()
    generator = random.Random(arguments.seed)
    failures = []
    with cluster:
        if HAS_PERSISTENT_HANDLES:
            cluster.run_cli(
                cluster.nodes[0], "share", "set", "data", "--continuously-available", "yes"
            ).check_returncode()
        start_event.set()
        time.sleep(3)
        injector = promise_cluster.FaultInjector(
            cluster, generator, arguments.packet_loss_probability, unlock_requests
        )
        names = arguments.episodes or [
            name
            for name in injector.list_episodes()
            if (storage or name != "storage_freeze")
            and (fuse or name != "log_errors")
            and (arguments.fencing == "command" or "agent" not in name)
        ]
        deadline, schedule = time.monotonic() + arguments.duration, []
        while (arguments.once or time.monotonic() < deadline) and not failures:
            schedule = schedule or generator.sample(names, len(names))
            name, start = schedule.pop(), time.monotonic()
            try:
                injector.run_episode(name)
            except TimeoutError as error:
                failures.append(("cluster_not_restored", f"episode={name}: {error}"))
            print(
                f"{start:.3f} episode={name} duration={time.monotonic() - start:.1f} s", flush=True
            )
            time.sleep(generator.uniform(0.7, 1.8))
            if arguments.once and not schedule:
                break
        stop_event.set()
        for process in processes:
            process.join()
            if process.exitcode != 0:
                raise RuntimeError(f"a load process has exitcode={process.exitcode}; expected 0")
        counters = cluster.sample_counters()
        placements = cluster.record_log_events()
        if not failures:
            promise_load.record_final_values(cluster.config_path, directory / "final.history")
            failures += promise_load.check_movable_names(cluster.data_directory)
        failures += [
            ("daemon_crash", f"node={node_id} time={exit_time:.3f} returncode={code}")
            for node_id, exit_time, code in cluster.list_crashes()
        ]
    if fuse:
        fuse.__exit__()
    if storage:
        promise_cluster.run_command("umount", storage)
    (directory / "run.pickle").write_bytes(
        pickle.dumps((cluster.faults, placements, counters, failures, time.monotonic()))
    )


def check_one_target(target):
    return promise_checker.check_target(
        target, history.operations_by_target[target], history.faults, history.end_time
    )


def check_one_mutation(index):
    return promise_mutations.detect_mutation(
        index, history.operations_by_target, history.faults, history.end_time
    )


def check_history(arguments, directory):
    gc.disable()
    history.faults, placements, counters, failures, history.end_time = pickle.loads(
        (directory / "run.pickle").read_bytes()
    )
    sessions, operations = [], []
    for path in sorted(directory.glob("*.history")):
        new_sessions, new_operations = pickle.loads(path.read_bytes())
        sessions += new_sessions
        operations += new_operations
    history.operations_by_target = collections.defaultdict(list)
    for operation in sorted(operations, key=lambda each: each.sent):
        history.operations_by_target[operation.target].append(operation)

    report = promise_checker.Report()
    report.violations += failures
    placements.assign_hosts(sessions)
    promise_checker.bound_sessions(sessions, history.faults, report)
    targets = sorted(
        history.operations_by_target, key=lambda each: -len(history.operations_by_target[each])
    )
    mutation_indexes = range(len(promise_mutations.MUTATIONS)) if arguments.mutations else []
    with multiprocessing.Pool(4) as pool:
        for target_report in pool.imap_unordered(check_one_target, targets):
            report.merge_report(target_report)
        detections = pool.map(check_one_mutation, mutation_indexes, 1)
    detections.append(
        promise_mutations.detect_removed_faults(sessions)
        and promise_mutations.detect_removed_hosts(sessions, history.faults)
    )

    def print_counts(title, values):
        print(
            f"{title}: "
            + ", ".join(
                f"{key}={count}" for key, count in sorted(collections.Counter(values).items())
            )
        )

    print_counts("faults", (fault.name for fault in history.faults))
    print_counts("operations", (each.kind for each in operations))
    print_counts("protocols", (each.session.protocol for each in operations))
    print_counts("statuses", (each.status or "unanswered" for each in operations))
    print(
        f"sessions: started={len(sessions)},"
        f" lost={sum(each.lost is not None for each in sessions)},"
        f" moves={sum(each.move_count for each in sessions)},"
        f" resumes={sum(each.resume_count for each in sessions)}"
    )
    print_counts("coverage", report.counts)
    print_counts(
        "server counters",
        {
            name: count
            for name, count in counters.items()
            if count and name.startswith(("records", "recover", "handover"))
        },
    )
    print_counts("allowed by the documents", (name for name, _ in report.notes))
    longest_release = max(report.release_times, default=(0, "none"))
    print(
        f"dead holders: count={len(report.release_times)}, longest"
        f" release={longest_release[0]:.2f} s ({longest_release[1]})"
    )
    print(
        f"mutated histories: detected={sum(detections)} of {len(detections)}",
        *[
            f"undetected={promise_mutations.MUTATIONS[index][:2]}"
            for index in mutation_indexes
            if not detections[index]
        ],
    )
    (directory / "findings.txt").write_text(
        "".join(f"{name}: {text}\n" for name, text in report.violations + report.notes)
    )
    counts_by_rule = collections.Counter()
    for rule, description in report.violations:
        counts_by_rule[rule] += 1
        if counts_by_rule[rule] <= 2:
            print(
                f"VIOLATION {rule} ({promise_checker.PROMISES_BY_RULE.get(rule, 'availability')}):"
                f" {description}"
            )
    print_counts("violations by rule", counts_by_rule)
    missing_counters = (
        []
        if arguments.set or arguments.roles
        else [name for name in REQUIRED_COUNTERS if not counters.get(name)]
    )
    if missing_counters:
        print(f"the load did not exercise counters={missing_counters}")
    summary = (
        f"{len(report.violations)} in {len(operations)} random operations with"
        f" {len(history.faults)} faults (longest release {longest_release[0]:.1f} s)"
    )
    return (
        1 if report.violations else 2 if missing_counters or not all(detections) else 0,
        len(report.violations),
        summary,
    )


def main():
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    directory = (
        arguments.output_directory or Path(tempfile.mkdtemp(prefix="check-promises-"))
    ).resolve()
    directory.mkdir(parents=True, exist_ok=True)
    directory.chmod(0o755)
    if not arguments.check_only:
        record_history(arguments, directory)
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    exit_status, _, summary = check_history(arguments, directory)
    if exit_status == 0 and not arguments.output_directory:
        shutil.rmtree(directory)
    else:
        print(f"output_directory={directory}")
    print(f"violations: {summary}; expected 0")
    return exit_status


if __name__ == "__main__":
    sys.exit(main())
