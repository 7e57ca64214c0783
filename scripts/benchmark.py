"""Runs workloads on a new local cluster, and prints one line of results for each."""

import argparse
import contextlib
import json
import re
import shlex
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

PROGRAM_DIRECTORY = Path(__file__).resolve().parent.parent / "build/release/bin"
OMITTED_FIELDS = {
    "client_count", "duration_s", "handle_count", "mix_percent", "offered_requests_per_second",
    "open_not_found_percent", "request_count", "send_delay_ms", "status_counts"}
HEADLINE_OPERATIONS = ("open", "lock")
REJOIN_TIMEOUT_SECONDS = 30
MEMORY_SAMPLE_INTERVAL_SECONDS = 0.1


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
    fields = report | (headline or latencies)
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


def run_workload(config: Path, workload: str) -> bool:
    process_ids = wait_for_all_nodes(config)
    command = [str(PROGRAM_DIRECTORY / "godwit-bench"), "--config", str(config), "--json", "run",
               *shlex.split(workload)]
    peak_memory_mib = 0
    with ThreadPoolExecutor() as executor:
        run = executor.submit(lambda: subprocess.run(command, capture_output=True, text=True))
        while not run.done():
            peak_memory_mib = max(peak_memory_mib, read_anonymous_memory_mib(process_ids))
            time.sleep(MEMORY_SAMPLE_INTERVAL_SECONDS)
    result = run.result()
    summary = summarize_report(json.loads(result.stdout)) if result.stdout else "no result"
    print(f"{workload}: {summary} peak_node_memory_mib={peak_memory_mib}", flush=True)
    if result.returncode != 0:
        print(result.stderr, file=sys.stderr)
    return result.returncode == 0


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", nargs="+", help="arguments of `godwit-bench run`, quoted")
    parser.add_argument("--nodes", default="24")
    parser.add_argument("--parent-directory", default="/dev/shm", help="of the cluster's storage")
    parser.add_argument("--server-directory", type=Path, default=PROGRAM_DIRECTORY,
                        help="has the godwit and godwitd to measure")
    parser.add_argument("--set", action="append", default=[], help="a node setting, KEY=VALUE")
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    cluster_command = [arguments.server_directory / "godwit", "cluster"]
    with tempfile.TemporaryDirectory(prefix="godwit-", dir=arguments.parent_directory) as directory:
        try:
            subprocess.run(
                [*cluster_command, "start", "--dir", directory, "--nodes", arguments.nodes,
                 *(f"--set={setting}" for setting in arguments.set)],
                check=True, stdout=subprocess.DEVNULL)
            config = Path(directory, "client.toml")
            successes = [run_workload(config, workload) for workload in arguments.workloads]
        finally:
            subprocess.run([*cluster_command, "stop", "--dir", directory], check=True)
    return 0 if all(successes) else 1


if __name__ == "__main__":
    sys.exit(main())
