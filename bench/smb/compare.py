"""Measures Godwit and Samba with CTDB alternately, and prints a Markdown table."""

import argparse
import collections
import filecmp
import functools
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager
from pathlib import Path

from clusters import (
    PASSWORD, PROGRAM_DIRECTORY, SHARE, USER, Deployment, run_command, run_godwit, run_samba
)

Server = Callable[[Path, Deployment], AbstractContextManager[list[str]]]
CLUSTERED_SERVERS: dict[str, Server] = {
    "Samba": functools.partial(run_samba, mode="default"),
    "Samba, sticky records": functools.partial(run_samba, mode="sticky"),
    "Godwit": run_godwit,
}
# One Samba server is faster without CTDB.
SINGLE_SERVERS: dict[str, Server] = {
    "Samba": functools.partial(run_samba, mode="standalone"),
    "Godwit": run_godwit,
}
TRANSFER_WORKLOADS = ["write", "read"]
WORKLOADS = ["single-hot-lock", "single-private", "copy", "list", *TRANSFER_WORKLOADS, "private",
             "zipf", "hot-open", "hot-lock"]
MEBIBYTE = 1 << 20

Rates = Iterator[tuple[str, float]]  # Each has the label of its row.
Rows = dict[str, dict[str, list[float]]]  # By label and server.


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scripts/compare-samba", description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--nodes", type=int, default=24, help="nodes per cluster")
    parser.add_argument("--clients", type=int, default=800, help="concurrent sessions")
    parser.add_argument("--transfer-clients", type=int, default=32, help="of write and read")
    parser.add_argument("--guests", action="store_true", help="use unencrypted guest sessions")
    parser.add_argument("--server-cores", type=int, help="cores that only the nodes use")
    parser.add_argument("--samba-root", type=Path, default="/", help="see bench/smb/install-samba")
    parser.add_argument("--files", type=int, default=100_000, help="files to open, and to list")
    parser.add_argument("--copy-size", type=int, default=2048, help="in MiB")
    parser.add_argument("--duration", type=int, default=10, help="seconds per request workload")
    parser.add_argument("--rounds", type=int, default=3, help="runs of each server")
    parser.add_argument("--directory", default="/dev/shm", help="parent of the temporary files")
    parser.add_argument("--workloads", nargs="+", choices=WORKLOADS, default=WORKLOADS,
                        metavar="NAME", help="what to measure")
    options = parser.parse_args()
    core_count = len(os.sched_getaffinity(0))
    if options.server_cores is not None and not 0 < options.server_cores < core_count:
        parser.error(f"--server-cores {options.server_cores} is invalid; expected 1 to "
                     f"{core_count - 1}")
    return options


def assign_cores(server_core_count: int | None) -> str:
    """Returns the servers' cores, and moves this process and its clients to the others."""
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[server_core_count:])
    return ",".join(map(str, cores[:server_core_count]))


def create_files(share_directory: Path, options: argparse.Namespace) -> None:
    previous_mask = os.umask(0)
    (share_directory / "listing").mkdir(parents=True)
    (share_directory / "hot").touch()
    for number in range(options.files):
        directory = share_directory / f"d{number // 1000}"
        directory.mkdir(exist_ok=True)
        (directory / f"f{number}").touch()
        (share_directory / "listing" / f"file{number}").touch()
    with (share_directory / "original").open("wb") as original:
        original.writelines(os.urandom(MEBIBYTE) for _ in range(options.copy_size))
    os.umask(previous_mask)


def time_smbclient(address: str, command: str, protection: str = "sign") -> tuple[float, str]:
    """Returns the duration in seconds, including the logon, and the output."""
    host, port = address.split(":")
    start_time = time.monotonic()
    output = subprocess.check_output(
        ["smbclient", "-s", "/dev/null", f"//{host}/{SHARE}", "-p", port, f"-U{USER}%{PASSWORD}",
         f"--client-protection={protection}", "--option=client smb3 signing algorithms=HMAC-SHA256",
         "-c", command], stderr=subprocess.STDOUT, text=True)
    return time.monotonic() - start_time, output


def measure_copies(address: str, share_directory: Path, size: int) -> Rates:
    original, copy = share_directory / "original", share_directory / "copy"
    for protection in ("sign", "encrypt"):
        for command in (f'put "{original}" copy', f'get original "{copy}"'):
            duration, _ = time_smbclient(address, command, protection)
            if not filecmp.cmp(original, copy, shallow=False):
                raise RuntimeError(f"the copy differs from the original after {command}")
            copy.unlink()
            yield f"{command.split()[0]}, {protection}ed, MiB/s", size / duration


def measure_workload(workload: str, addresses: list[str], share_directory: Path,
                     options: argparse.Namespace) -> Rates:
    if workload == "copy":
        yield from measure_copies(addresses[0], share_directory, options.copy_size)
    elif workload == "list":
        duration, output = time_smbclient(addresses[0], "ls listing/*")
        if (entry_count := output.count("  file")) != options.files:
            raise RuntimeError(f"the listing has {entry_count} files; expected {options.files}")
        yield "list, entries/s", entry_count / duration
    else:
        yield measure_load(workload, addresses, options)


def measure_load(workload: str, addresses: list[str],
                 options: argparse.Namespace) -> tuple[str, float]:
    is_transfer = workload in TRANSFER_WORKLOADS
    client_count = options.transfer_clients if is_transfer else options.clients
    # A guest's dialect has no requests of 1 MiB.
    is_guest = options.guests and not is_transfer
    report = json.loads(run_command(
        PROGRAM_DIRECTORY / "godwit-smb-load", workload.removeprefix("single-"), *addresses,
        "--share", SHARE, "--clients", 1 if workload.startswith("single-") else client_count,
        "--threads", max(len(os.sched_getaffinity(0)) // 2, 1),
        "--files", options.files, "--duration", options.duration,
        *([] if is_guest else ["--user", USER, "--password", PASSWORD])))
    print(f"{workload}, latency in ms: {report['latency_ms']}", file=sys.stderr)
    return f"{workload}, {'MiB' if is_transfer else 'requests'}/s", report["requests_per_second"]


def measure_server(name: str, server: Server, deployment: Deployment, options: argparse.Namespace,
                   rows: Rows) -> list[str]:
    """Runs all workloads, on a new cluster after each failure. Returns the failures."""
    failures = []
    workloads = collections.deque(options.workloads)
    while workloads:
        directory = Path(tempfile.mkdtemp(dir=deployment.share_directory.parent))
        directory.chmod(0o755)
        try:
            with server(directory / "cluster", deployment) as addresses:
                while workloads:
                    for label, rate in measure_workload(workloads[0], addresses,
                                                        deployment.share_directory, options):
                        print(f"{name}: {label}: {rate:,.0f}", file=sys.stderr)
                        rows[label].setdefault(name, []).append(rate)
                    workloads.popleft()
        except (subprocess.SubprocessError, RuntimeError, TimeoutError) as error:
            print(error, getattr(error, "output", None) or "", file=sys.stderr)
            failures.append(f"{name} failed in {workloads.popleft() if workloads else 'its stop'}.")
    return failures


def print_table(servers: list[str], rows: Rows) -> None:
    print("| Workload |", " | ".join(servers), "| Ratio of medians to the better Samba |")
    print("|---" * (len(servers) + 2) + "|")
    for label, rates in rows.items():
        cells = [" / ".join(f"{rate:,.0f}" for rate in rates.get(name, [])) for name in servers]
        *samba_medians, godwit_median = (statistics.median(rates.get(name, [0]))
                                         for name in servers)
        has_ratio = godwit_median > 0 and max(samba_medians) > 0
        ratio = f"{godwit_median / max(samba_medians):.2f}" if has_ratio else ""
        print(f"| {label} |", " | ".join(cells), f"| {ratio} |")


def main() -> int:
    options = parse_options()
    servers = SINGLE_SERVERS if options.nodes == 1 else CLUSTERED_SERVERS
    rows: Rows = collections.defaultdict(dict)
    failures = []
    with tempfile.TemporaryDirectory(prefix="smb-comparison-", dir=options.directory) as root:
        os.chmod(root, 0o755)
        deployment = Deployment(Path(root).resolve() / "share", options.nodes,
                                assign_cores(options.server_cores), options.samba_root.resolve())
        create_files(deployment.share_directory, options)
        for name in list(servers) * options.rounds:
            failures += measure_server(name, servers[name], deployment, options, rows)
    print_table(list(servers), rows)
    for failure in failures:
        print(f"\n{failure}")
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
