"""Runs workloads on a new local cluster, and prints one line of results for each."""

import argparse
import collections
import contextlib
import json
import math
import os
import re
import shlex
import shutil
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

REPOSITORY_DIRECTORY = Path(__file__).resolve().parent.parent
sys.path += [str(REPOSITORY_DIRECTORY / "tests" / name) for name in ("integration", "storage")]

from ceph_storage import CephCluster, CephStorage  # noqa: E402
from namespace_cluster import NamespaceCluster, wait_until  # noqa: E402
from slow_storage import SlowStorage  # noqa: E402
from time_breakdown import TimeBreakdown  # noqa: E402

PROGRAM_DIRECTORY = REPOSITORY_DIRECTORY / "build/release/bin"
OMITTED_FIELDS = {
    "client_count", "completed_count", "duration_s", "handle_count", "mix_percent",
    "offered_requests_per_second", "open_not_found_percent", "request_count", "send_delay_ms",
    "status_counts"}
# Of a workload that runs beside `office-peak`: its field in the report, and its main result.
CONCURRENT_RESULTS = {"saves": "save_time_ms", "assembly": "load_time_ms",
                      "updates": "grant_time_ms"}
HEADLINE_OPERATIONS = ("open", "lock")
REJOIN_TIMEOUT_SECONDS = 30
MEMORY_SAMPLE_INTERVAL_SECONDS = 0.1
DEFAULT_STORAGE_DELAY_MS = 0.5
# Above this, the wake-ups that polling saves are a small part of a call.
MAX_POLLED_DELAY_MS = 1
# With half as many threads, the FUSE server limits the headline: journal/measuring-the-full-load.md
CORES_PER_POLLING_THREAD = 4
CEPH_SIZE_GIB = 16
NAMESPACE_SUBNET = "192.0.2.{}/24"
# Longer than a node caches a file's attributes, so that the measurement includes their rereading.
NETWORK_STORAGE_WARMUP_SECONDS = 65
WARMED_WORKLOADS = ("office-peak", "save-storm")
SYNC_CALLS = ("fsync", "fsyncdir")
STORAGE_PROBE_INTERVAL_SECONDS = 0.01
# The phase that begins with each diagnostic of godwit-bench.
PHASES = {"preparing": "set-up", "running": "warm-up", "measuring": "measurement",
          "measured": "clean-up", "finished": "clean-up"}

Report = dict[str, Any]


class Suite(NamedTuple):
    storage: str
    echo: str  # The roofline, with the same connections and rate.
    workloads: dict[str, str]  # They run in this order, on one new cluster.


QUARTER_OFFICE = ("office-peak --protocol smb --clients 7500 --handles 30000 --files 250000 "
                  "--hot-clients 200 --rate 37500")
WHOLE_OFFICE = "office-peak --protocol smb --warmup 5"
PAUSE_AT_PEAK = ("failover --protocol smb --fault pause --warmup 30 --duration 20 --clients 7500 "
                 "--handles 30000 --files 250000 --hot-clients 200 --rate 30000")
CRASH_AT_PEAK = "failover --protocol smb --public-addresses --warmup 5 --duration 20"
SUITES = {
    "headline": Suite("slow", "open-loop-echo --clients 7500 --servers 6 --rate 37500 --duration 3",
                      {"cold": f"{QUARTER_OFFICE} --warmup 12 --save-rate 25",
                       "warm": QUARTER_OFFICE}),
    "hot-file": Suite(
        "slow", "open-loop-echo --clients 200 --servers 6 --rate 10000 --duration 2",
        {"alone": "record-updates --protocol smb --warmup 2 --duration 8",
         "databases": "record-updates --protocol smb --clients 1600 --files 4 --rate 10000 "
                      "--warmup 2 --duration 8",
         "office": f"{QUARTER_OFFICE} --warmup 25 --update-rate 2500"}),
    "firm": Suite("tmpfs", "open-loop-echo --duration 3",
                  {"peak": WHOLE_OFFICE, "assembly": f"{WHOLE_OFFICE} --assembly-users 800"}),
    "failure": Suite("slow", "open-loop-echo --clients 7500 --servers 6 --rate 30000 --duration 3",
                     {"pause": PAUSE_AT_PEAK}),
    "crash": Suite("tmpfs", "open-loop-echo --duration 3", {"crash": CRASH_AT_PEAK}),
}


class Cluster(NamedTuple):
    config_path: Path
    share_directory: Path  # Where the set-up creates files.
    is_on_network: bool = True
    # Returns the calls since the previous invocation, if the storage counts them.
    take_call_counts: Callable[[], collections.Counter[str]] = collections.Counter
    # Its `fstat` makes one storage call that is not counted.
    probe_descriptor: int | None = None
    breakdown_directory: Path | None = None  # For the files of `--breakdown`.


class Usage(NamedTuple):
    """The processor time since the boot or the start, in clock ticks."""

    host_ticks: int
    stolen_ticks: int
    node_ticks: int


def format_value(value: Any) -> str:
    if isinstance(value, dict):
        return "/".join(map(format_value, value.values()))
    if isinstance(value, list):
        return f"[{','.join(map(format_value, value))}]"
    if isinstance(value, float):
        return f"{value:.0f}" if value >= 100 else f"{value:.3g}"
    return str(value)


def summarize_report(report: Report) -> str:
    """Omits zeros, and joins the members of a field, such as p50/p99/p999/max, with slashes.

    A timeline is reduced to each period's p50/p99.
    """
    report = dict(report)
    for name, result in CONCURRENT_RESULTS.items():
        report[result] = report.pop(name, report).get(result)
    neighbor = report.pop("neighbor", {})
    report |= {f"neighbor_{name}": neighbor.get(name)
               for name in ("requests_per_second", "written_mib_per_second")}
    report["timeline"] = [{name: period["latency_ms"][name] for name in ("p50", "p99")}
                          for period in report.get("timeline", [])]
    latencies = report.pop("latency_ms")
    headline = {name: latencies[name] for name in HEADLINE_OPERATIONS if name in latencies}
    opens = {f"open_{name}": value for name, value in report.pop("open_latency_ms", {}).items()}
    fields = report | (headline or latencies) | (opens if len(opens) > 1 else {})
    return " ".join(f"{name}={format_value(value)}" for name, value in fields.items()
                    if (value or name == "stolen_percent") and name not in OMITTED_FIELDS)


def summarize_target_results(report: Report, echo_report: Report) -> str:
    """Returns the figures that the targets name, with p50/p99 for a latency, and keeps zeros."""
    parts = [report, *(report[name] for name in CONCURRENT_RESULTS if name in report)]
    latencies = {f"{name}_ms": report["latency_ms"].get(name) for name in HEADLINE_OPERATIONS}
    latencies |= {result: report.get(name, report).get(result)
                  for name, result in CONCURRENT_RESULTS.items()}
    latencies |= {f"survivors_{phase}_ms": latency
                  for phase, latency in report.get("survivor_latency_ms", {}).items()}
    latencies |= {name: report.get(name) for name in (
        "fault_to_reconnection_ms", "storage_call_ms", "generator_delay_ms")}
    fields = {
        "served_per_second": report["completed_per_second"],
        **{name: {"p50": latency["p50"], "p99": latency["p99"]}
           for name, latency in latencies.items() if latency},
        "echo_p99_ms": echo_report["latency_ms"]["echo"]["p99"],
        **{name: report[name]
           for name in ("storage_calls_per_request", "node_cpu_us_per_request") if report[name]},
        **{name: sum(part[name] for part in parts)
           for name in ("timeout_count", "unsent_count", "error_count", "violation_count")},
        "max_worker_cpu_percent": max(part["max_worker_cpu_percent"] for part in parts),
        "stolen_percent": report["stolen_percent"]}
    return " ".join(f"{name}={format_value(value)}" for name, value in fields.items())


def wait_for_all_nodes(config: Path) -> list[int]:
    """Returns their process IDs. A node that failed in the previous workload may be restarting."""
    command = [str(PROGRAM_DIRECTORY / "godwit"), "--config", str(config), "status", "--json"]
    deadline = time.monotonic() + REJOIN_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        nodes = json.loads(subprocess.check_output(command))["nodes"]
        if all(node["state"] == "active" for node in nodes):
            return [node["pid"] for node in nodes]
        time.sleep(0.2)
    raise TimeoutError(f"a node is not active after {REJOIN_TIMEOUT_SECONDS} s")


def read_anonymous_memory_mib(process_ids: list[int]) -> int:
    """Returns the sum over the processes that are still running."""
    total_kib = 0
    for process_id in process_ids:
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            status = Path(f"/proc/{process_id}/status").read_text()
            total_kib += sum(map(int, re.findall(r"RssAnon:\s*(\d+)", status)))
    return total_kib // 1024


def read_usage(process_ids: list[int]) -> Usage:
    # The columns from `user` to `steal` of proc(5).
    host_ticks = list(map(int, Path("/proc/stat").read_text().split()[1:9]))
    node_ticks = 0
    for process_id in process_ids:
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
            node_ticks += int(fields[11]) + int(fields[12])  # utime and stime.
    return Usage(sum(host_ticks), host_ticks[-1], node_ticks)


def summarize_costs(start: Usage, end: Usage, call_counts: collections.Counter[str],
                    request_count: int) -> dict[str, Any]:
    host_ticks, stolen_ticks, node_ticks = (after - before for before, after in zip(start, end))
    node_microseconds = node_ticks * 1e6 / os.sysconf("SC_CLK_TCK")
    return {
        "node_cpu_us_per_request": max(node_microseconds, 0) / request_count,
        "storage_calls_per_request": call_counts.total() / request_count,
        "syncs_per_request": sum(call_counts[name] for name in SYNC_CALLS) / request_count,
        "storage_calls_by_kind": ",".join(f"{name}:{count / request_count:.2g}"
                                          for name, count in call_counts.most_common()),
        "stolen_percent": round(100 * stolen_ticks / max(host_ticks, 1), 1)}


def time_storage_calls(descriptor: int | None, stop: threading.Event) -> dict[str, float]:
    """Returns the p50 and p99 in ms. They exceed the storage's delay if it is overloaded."""
    latencies = []
    while descriptor is not None and not stop.wait(STORAGE_PROBE_INTERVAL_SECONDS):
        start_time = time.perf_counter()
        os.fstat(descriptor)
        latencies.append(1000 * (time.perf_counter() - start_time))
    if len(latencies) < 2:
        return {}
    percentiles = statistics.quantiles(latencies, n=100, method="inclusive")
    return {"p50": percentiles[49], "p99": percentiles[98]}


def run_bench(cluster: Cluster, workload: str, process_ids: list[int],
              breakdown: TimeBreakdown | None) -> tuple[Report, bool]:
    """Returns the report with the costs, if there is one, and whether the run has succeeded."""
    command = [str(PROGRAM_DIRECTORY / "godwit-bench"), "--config", str(cluster.config_path),
               "--json", *([] if workload.startswith("replay ") else ["run"]),
               *shlex.split(workload)]
    if cluster.is_on_network and workload.startswith(WARMED_WORKLOADS) and "--warm" not in workload:
        command += ["--warmup", str(NETWORK_STORAGE_WARMUP_SECONDS)]
    if "--share-directory" not in workload:
        command += ["--share-directory", str(cluster.share_directory)]
    if breakdown:
        command += ["--history", str(breakdown.history_path)]
    start = read_usage(process_ids)
    end = None
    call_counts = collections.Counter[str]()
    diagnostics = []
    probe = None
    probe_stop = threading.Event()
    with (tempfile.TemporaryFile("w+") as output, ThreadPoolExecutor() as executor,
          contextlib.ExitStack() as cleanup):
        cleanup.callback(probe_stop.set)
        with subprocess.Popen(command, stdout=output, stderr=subprocess.PIPE, text=True) as process:
            for line in process.stderr or ():
                diagnostics.append(line)
                phase = PHASES.get(line.removeprefix("godwit-bench: ").partition(" ")[0].strip())
                if breakdown and phase:
                    breakdown.start_phase(phase)
                if phase == "measurement":
                    start = read_usage(process_ids)
                    cluster.take_call_counts()
                    probe = executor.submit(time_storage_calls, cluster.probe_descriptor,
                                            probe_stop)
                    if breakdown:
                        executor.submit(breakdown.record_activities, probe_stop)
                elif phase == "clean-up" and not end:
                    end, call_counts = read_usage(process_ids), cluster.take_call_counts()
                    probe_stop.set()
        output.seek(0)
        report = json.loads(output.read() or "null")
    if process.returncode != 0:
        print(*diagnostics, sep="", file=sys.stderr)
    if not report:
        return {}, False
    # A roofline has no nodes, and prints none of those diagnostics.
    request_count = max(1, report["completed_count"] + sum(
        report[name]["completed_count"] for name in CONCURRENT_RESULTS if name in report))
    report["storage_call_ms"] = probe.result() if probe else {}
    report |= summarize_costs(start, end or read_usage([]), call_counts, request_count)
    if breakdown and probe:
        print(*breakdown.describe_activities(request_count),
              *breakdown.describe_requests("measurement"), sep="\n")
    return report, process.returncode == 0


def run_workload(cluster: Cluster, workload: str) -> tuple[Report, bool]:
    """Prints a line of results, and returns what run_bench does."""
    process_ids = wait_for_all_nodes(cluster.config_path)
    peak_memory_mib = 0
    directory = cluster.breakdown_directory
    breakdown = TimeBreakdown(process_ids, directory) if directory else None
    with ThreadPoolExecutor() as executor:
        run = executor.submit(run_bench, cluster, workload, process_ids, breakdown)
        while not run.done():
            peak_memory_mib = max(peak_memory_mib, read_anonymous_memory_mib(process_ids))
            time.sleep(MEMORY_SAMPLE_INTERVAL_SECONDS)
    report, has_succeeded = run.result()
    summary = summarize_report(report) if report else "no result"
    print(f"{workload}: {summary} peak_node_memory_mib={peak_memory_mib}", flush=True)
    return report, has_succeeded


def measure_idle_nodes(cluster: Cluster, duration: float) -> None:
    process_ids = wait_for_all_nodes(cluster.config_path)
    start = read_usage(process_ids)
    time.sleep(duration)
    seconds = (read_usage(process_ids).node_ticks - start.node_ticks) / os.sysconf("SC_CLK_TCK")
    print(f"idle: cpu_percent_per_node={100 * seconds / duration / len(process_ids):.2f}")


def run_suite(cluster: Cluster, suite: Suite) -> bool:
    """Ends with a line for each workload. Returns whether all have succeeded."""
    echo_report, has_echo_succeeded = run_workload(cluster, suite.echo)
    if not has_echo_succeeded:
        return False
    runs = {name: run_workload(cluster, workload) for name, workload in suite.workloads.items()}
    for name, (report, _) in runs.items():
        print(f"{name}: {summarize_target_results(report, echo_report) if report else 'no result'}")
    return all(has_succeeded for _, has_succeeded in runs.values())


@contextlib.contextmanager
def run_namespace_cluster(directory: Path, arguments: argparse.Namespace) -> Iterator[Cluster]:
    address_count = arguments.nodes * arguments.namespaces
    cluster = NamespaceCluster(directory, NAMESPACE_SUBNET, node_count=arguments.nodes,
                               address_count=address_count, settings=arguments.set,
                               program_directory=arguments.server_directory)
    try:
        cluster.start()
        wait_until(lambda: address_count == sum(
            len(node["public_addresses"]) for node in cluster.get_status()["nodes"]))
        yield Cluster(cluster.config_path, cluster.share_directory, is_on_network=False)
    finally:
        cluster.stop()


@contextlib.contextmanager
def run_loopback_cluster(directory: Path, arguments: argparse.Namespace) -> Iterator[Cluster]:
    command = [arguments.server_directory / "godwit", "cluster"]
    try:
        subprocess.run([*command, "start", "--dir", directory, "--nodes", str(arguments.nodes),
                        *(f"--set={setting}" for setting in arguments.set)],
                       check=True, stdout=subprocess.DEVNULL)
        yield Cluster(directory / "client.toml", directory / "storage/data", is_on_network=False)
    finally:
        subprocess.run([*command, "stop", "--dir", directory], check=True)


def run_local_cluster(directory: Path,
                      arguments: argparse.Namespace) -> contextlib.AbstractContextManager[Cluster]:
    run_cluster = run_namespace_cluster if arguments.namespaces else run_loopback_cluster
    return run_cluster(directory, arguments)


@contextlib.contextmanager
def run_slow_cluster(directory: Path, arguments: argparse.Namespace) -> Iterator[Cluster]:
    polling_count = len(os.sched_getaffinity(0)) // CORES_PER_POLLING_THREAD
    if arguments.storage_delay_ms > MAX_POLLED_DELAY_MS:
        polling_count = 0
    with (SlowStorage(directory / "backing", directory / "storage",
                      arguments.storage_delay_ms / 1000, polling_count or 4,
                      poll=polling_count > 0) as storage,
          run_local_cluster(directory, arguments) as cluster,
          open(storage.mount_point / "cluster/benchmark-probe", "w") as probe_file):
        yield Cluster(cluster.config_path, storage.backing_directory / "data",
                      take_call_counts=lambda: collections.Counter(
                          storage.take_statistics().call_counts),
                      probe_descriptor=probe_file.fileno())


@contextlib.contextmanager
def run_ceph_cluster(directory: Path, arguments: argparse.Namespace) -> Iterator[Cluster]:
    with CephStorage(directory / "ceph", size_gib=CEPH_SIZE_GIB) as ceph:
        cluster = CephCluster(directory / "cluster", ceph, arguments.nodes, settings=arguments.set,
                              program_directory=arguments.server_directory)
        taken_counts = collections.Counter[str]()

        def take_call_counts() -> collections.Counter[str]:
            counts: collections.Counter[str] = ceph.count_requests() - taken_counts
            taken_counts.update(counts)
            return counts

        try:
            cluster.start()
            yield Cluster(cluster.config_path, cluster.share_directory,
                          take_call_counts=take_call_counts)
        finally:
            cluster.stop()


CLUSTER_RUNNERS = {"tmpfs": run_local_cluster, "slow": run_slow_cluster, "cephfs": run_ceph_cluster}
DEFAULT_NODE_COUNTS = {"tmpfs": 24, "slow": 6, "cephfs": 4}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", nargs="*",
                        help="arguments of `godwit-bench run`, or `replay TRACE`, quoted")
    parser.add_argument("--suite", choices=SUITES,
                        help="runs the workloads of a target instead, beside their roofline")
    parser.add_argument("--storage", choices=CLUSTER_RUNNERS,
                        help="by default tmpfs, or the suite's; slow is FUSE with a delay per "
                             "call; it and cephfs need root")
    parser.add_argument("--storage-delay-ms", type=float,
                        help=f"of each call on slow; by default {DEFAULT_STORAGE_DELAY_MS}")
    parser.add_argument("--nodes", type=int, help=f"by default {DEFAULT_NODE_COUNTS}")
    parser.add_argument("--namespaces", type=int, metavar="ADDRESSES", choices=range(1, 7),
                        help="runs each node in a network namespace, with so many public "
                             "addresses; needs root")
    parser.add_argument("--parent-directory", default="/dev/shm", help="of the cluster's storage")
    parser.add_argument("--server-directory", type=Path, default=PROGRAM_DIRECTORY,
                        help="has the godwit and godwitd to measure")
    parser.add_argument("--set", action="append", default=[], help="a node setting, KEY=VALUE")
    parser.add_argument("--idle", type=float, default=0, metavar="SECONDS",
                        help="first measures the idle nodes' processor time for so long")
    parser.add_argument("--breakdown", action="store_true",
                        help="also prints where the nodes' time goes, and which requests are the "
                             "slowest; needs root and perf")
    arguments = parser.parse_args()
    if arguments.breakdown and (os.geteuid() != 0 or not shutil.which("perf")):
        parser.error("--breakdown needs root and perf, which is in Debian's linux-perf")
    if bool(arguments.suite) == bool(arguments.workloads):
        parser.error("expected either --suite or workloads")
    if arguments.storage is None:
        arguments.storage = SUITES[arguments.suite].storage if arguments.suite else "tmpfs"
    if arguments.storage != "tmpfs" and os.geteuid() != 0:
        parser.error(f"--storage {arguments.storage} needs root")
    if arguments.namespaces and (arguments.storage == "cephfs" or os.geteuid() != 0):
        parser.error("--namespaces needs root, and excludes --storage cephfs")
    if arguments.storage_delay_ms is None:
        arguments.storage_delay_ms = DEFAULT_STORAGE_DELAY_MS
    elif arguments.storage != "slow" or not 0 <= arguments.storage_delay_ms < math.inf:
        parser.error("--storage-delay-ms needs --storage slow, and a number that is not negative")
    if arguments.nodes is None:
        arguments.nodes = DEFAULT_NODE_COUNTS[arguments.storage]
    arguments.server_directory = arguments.server_directory.resolve()
    return arguments


def main() -> int:
    arguments = parse_arguments()
    start_cluster = CLUSTER_RUNNERS[arguments.storage]
    with tempfile.TemporaryDirectory(prefix="godwit-", dir=arguments.parent_directory) as directory:
        with start_cluster(Path(directory).resolve(), arguments) as cluster:
            if arguments.breakdown:
                cluster = cluster._replace(breakdown_directory=Path(directory))
            if arguments.idle > 0:
                measure_idle_nodes(cluster, arguments.idle)
            successes = [run_workload(cluster, workload)[1] for workload in arguments.workloads]
            if arguments.suite:
                successes.append(run_suite(cluster, SUITES[arguments.suite]))
    return 0 if all(successes) else 1


if __name__ == "__main__":
    sys.exit(main())
