"""Runs workloads on a new local cluster, and prints one line of results for each."""

import argparse
import collections
import contextlib
import json
import os
import re
import shlex
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

REPOSITORY_DIRECTORY = Path(__file__).resolve().parent.parent
sys.path += [str(REPOSITORY_DIRECTORY / "tests" / name) for name in ("integration", "storage")]

from ceph_storage import CephCluster, CephStorage  # noqa: E402
from slow_storage import SlowStorage  # noqa: E402

PROGRAM_DIRECTORY = REPOSITORY_DIRECTORY / "build/release/bin"
OMITTED_FIELDS = {
    "client_count", "completed_count", "duration_s", "handle_count", "mix_percent",
    "offered_requests_per_second", "open_not_found_percent", "request_count", "send_delay_ms",
    "status_counts"}
HEADLINE_OPERATIONS = ("open", "lock")
REJOIN_TIMEOUT_SECONDS = 30
MEMORY_SAMPLE_INTERVAL_SECONDS = 0.1
SLOW_STORAGE_DELAY_SECONDS = 0.0005
CORES_PER_POLLING_THREAD = 8
CEPH_SIZE_GIB = 16
# Longer than a node caches a file's attributes, so that the measurement includes their rereading.
NETWORK_STORAGE_WARMUP_SECONDS = 65
WARMED_WORKLOADS = ("office-peak", "save-storm")
SYNC_CALLS = ("fsync", "fsyncdir")


class Cluster(NamedTuple):
    config_path: Path
    share_directory: Path  # Where the set-up creates files.
    is_on_network: bool = True
    # Returns the calls since the previous invocation, if the storage counts them.
    take_call_counts: Callable[[], collections.Counter[str]] = collections.Counter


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


def summarize_report(report: dict[str, Any]) -> str:
    """Omits zeros, and joins the members of a field, such as p50/p99/p999/max, with slashes.

    A timeline is reduced to each period's p50/p99.
    """
    report["timeline"] = [{name: period["latency_ms"][name] for name in ("p50", "p99")}
                          for period in report.get("timeline", [])]
    latencies = report.pop("latency_ms")
    headline = {name: latencies[name] for name in HEADLINE_OPERATIONS if name in latencies}
    opens = {f"open_{name}": value for name, value in report.pop("open_latency_ms", {}).items()}
    fields = report | (headline or latencies) | (opens if len(opens) > 1 else {})
    return " ".join(f"{name}={format_value(value)}" for name, value in fields.items()
                    if value and name not in OMITTED_FIELDS)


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
        "stolen_percent": 100 * stolen_ticks / max(host_ticks, 1)}


def run_bench(cluster: Cluster, workload: str, process_ids: list[int]) -> tuple[str, bool]:
    """Returns the summary, and whether the run has succeeded."""
    command = [str(PROGRAM_DIRECTORY / "godwit-bench"), "--config", str(cluster.config_path),
               "--json", *([] if workload.startswith("replay ") else ["run"]),
               *shlex.split(workload)]
    if cluster.is_on_network and workload.startswith(WARMED_WORKLOADS) and "--warm" not in workload:
        command += ["--warmup", str(NETWORK_STORAGE_WARMUP_SECONDS)]
    if "--share-directory" not in workload:
        command += ["--share-directory", str(cluster.share_directory)]
    start = read_usage(process_ids)
    end = None
    call_counts = collections.Counter[str]()
    diagnostics = []
    with tempfile.TemporaryFile("w+") as output:
        with subprocess.Popen(command, stdout=output, stderr=subprocess.PIPE, text=True) as process:
            for line in process.stderr or ():
                diagnostics.append(line)
                if line == "godwit-bench: measuring\n":
                    start = read_usage(process_ids)
                    cluster.take_call_counts()
                elif line in ("godwit-bench: measured\n", "godwit-bench: finished\n") and not end:
                    end, call_counts = read_usage(process_ids), cluster.take_call_counts()
        output.seek(0)
        report = json.loads(output.read() or "null")
    if process.returncode != 0:
        print(*diagnostics, sep="", file=sys.stderr)
    if not report:
        return "no result", False
    # A roofline has no nodes, and prints none of those diagnostics.
    costs = summarize_costs(start, end or read_usage([]), call_counts,
                            max(report["completed_count"], 1))
    stolen_percent = costs.pop("stolen_percent")
    summary = summarize_report(report | costs)
    return f"{summary} stolen_percent={stolen_percent:.1f}", process.returncode == 0


def run_workload(cluster: Cluster, workload: str) -> bool:
    process_ids = wait_for_all_nodes(cluster.config_path)
    peak_memory_mib = 0
    with ThreadPoolExecutor() as executor:
        run = executor.submit(run_bench, cluster, workload, process_ids)
        while not run.done():
            peak_memory_mib = max(peak_memory_mib, read_anonymous_memory_mib(process_ids))
            time.sleep(MEMORY_SAMPLE_INTERVAL_SECONDS)
    summary, has_succeeded = run.result()
    print(f"{workload}: {summary} peak_node_memory_mib={peak_memory_mib}", flush=True)
    return has_succeeded


@contextlib.contextmanager
def run_local_cluster(directory: Path, arguments: argparse.Namespace) -> Iterator[Cluster]:
    command = [arguments.server_directory / "godwit", "cluster"]
    try:
        subprocess.run([*command, "start", "--dir", directory, "--nodes", str(arguments.nodes),
                        *(f"--set={setting}" for setting in arguments.set)],
                       check=True, stdout=subprocess.DEVNULL)
        yield Cluster(directory / "client.toml", directory / "storage/data", is_on_network=False)
    finally:
        subprocess.run([*command, "stop", "--dir", directory], check=True)


@contextlib.contextmanager
def run_slow_cluster(directory: Path, arguments: argparse.Namespace) -> Iterator[Cluster]:
    polling_count = len(os.sched_getaffinity(0)) // CORES_PER_POLLING_THREAD
    with (SlowStorage(directory / "backing", directory / "storage", SLOW_STORAGE_DELAY_SECONDS,
                      polling_count or 4, poll=polling_count > 0) as storage,
          run_local_cluster(directory, arguments) as cluster):
        yield Cluster(cluster.config_path, storage.backing_directory / "data",
                      take_call_counts=lambda: collections.Counter(
                          storage.take_statistics().call_counts))


@contextlib.contextmanager
def run_ceph_cluster(directory: Path, arguments: argparse.Namespace) -> Iterator[Cluster]:
    with CephStorage(directory / "ceph", size_gib=CEPH_SIZE_GIB) as ceph:
        cluster = CephCluster(directory / "cluster", ceph, arguments.nodes, settings=arguments.set,
                              program_directory=arguments.server_directory)
        try:
            cluster.start()
            yield Cluster(cluster.config_path, cluster.share_directory)
        finally:
            cluster.stop()


CLUSTER_RUNNERS = {"tmpfs": run_local_cluster, "slow": run_slow_cluster, "cephfs": run_ceph_cluster}
DEFAULT_NODE_COUNTS = {"tmpfs": 24, "slow": 6, "cephfs": 4}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", nargs="+",
                        help="arguments of `godwit-bench run`, or `replay TRACE`, quoted")
    parser.add_argument("--storage", choices=CLUSTER_RUNNERS, default="tmpfs",
                        help="slow is FUSE with 0.5 ms per call; it and cephfs need root")
    parser.add_argument("--nodes", type=int, help=f"by default {DEFAULT_NODE_COUNTS}")
    parser.add_argument("--parent-directory", default="/dev/shm", help="of the cluster's storage")
    parser.add_argument("--server-directory", type=Path, default=PROGRAM_DIRECTORY,
                        help="has the godwit and godwitd to measure")
    parser.add_argument("--set", action="append", default=[], help="a node setting, KEY=VALUE")
    arguments = parser.parse_args()
    if arguments.storage != "tmpfs" and os.geteuid() != 0:
        parser.error(f"--storage {arguments.storage} needs root")
    if arguments.nodes is None:
        arguments.nodes = DEFAULT_NODE_COUNTS[arguments.storage]
    arguments.server_directory = arguments.server_directory.resolve()
    return arguments


def main() -> int:
    arguments = parse_arguments()
    with tempfile.TemporaryDirectory(prefix="godwit-", dir=arguments.parent_directory) as directory:
        with CLUSTER_RUNNERS[arguments.storage](Path(directory).resolve(), arguments) as cluster:
            successes = [run_workload(cluster, workload) for workload in arguments.workloads]
    return 0 if all(successes) else 1


if __name__ == "__main__":
    sys.exit(main())
