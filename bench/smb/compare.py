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

from clusters import PASSWORD, PROGRAM_DIRECTORY, SHARE, USER, run_command, run_godwit, run_samba

SERVERS: dict[str, Callable[[Path, Path, int], AbstractContextManager[list[str]]]] = {
    "Samba": functools.partial(run_samba, tuning="default"),
    "Samba, sticky records": functools.partial(run_samba, tuning="sticky"),
    "Godwit": run_godwit,
}
WORKLOADS = ["single-hot-lock", "single-private", "copy", "list", "private", "zipf", "hot-open",
             "hot-lock"]
MEBIBYTE = 1 << 20

Rates = Iterator[tuple[str, float]]  # Each has the label of its row.


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scripts/compare-samba", description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--nodes", type=int, default=24, help="nodes per cluster")
    parser.add_argument("--clients", type=int, default=800, help="concurrent sessions")
    parser.add_argument("--files", type=int, default=100_000, help="files to open, and to list")
    parser.add_argument("--copy-size", type=int, default=2048, help="in MiB")
    parser.add_argument("--duration", type=int, default=10, help="seconds per request workload")
    parser.add_argument("--rounds", type=int, default=3, help="runs of each server")
    parser.add_argument("--directory", default="/dev/shm", help="parent of the temporary files")
    parser.add_argument("--workloads", nargs="+", choices=WORKLOADS, default=WORKLOADS,
                        metavar="NAME", help="what to measure")
    return parser.parse_args()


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
        is_single = workload.startswith("single-")
        report = json.loads(run_command(
            PROGRAM_DIRECTORY / "godwit-smb-load", workload.removeprefix("single-"),
            *addresses, "--share", SHARE, "--clients", 1 if is_single else options.clients,
            "--files", options.files, "--duration", options.duration))
        print(f"{workload}, latency in ms: {report['latency_ms']}", file=sys.stderr)
        yield f"{workload}, requests/s", report["requests_per_second"]


def print_table(rows: dict[str, dict[str, list[float]]]) -> None:
    print("| Workload |", " | ".join(SERVERS), "| Ratio of medians to the better Samba |")
    print("|---" * (len(SERVERS) + 2) + "|")
    for label, rates in rows.items():
        cells = [" / ".join(f"{rate:,.0f}" for rate in rates[server]) for server in SERVERS]
        *samba_medians, godwit_median = (statistics.median(rates[server]) for server in SERVERS)
        print(f"| {label} |", " | ".join(cells), f"| {godwit_median / max(samba_medians):.2f} |")


def main() -> None:
    options = parse_options()
    rows: dict[str, dict[str, list[float]]] = collections.defaultdict(dict)
    with tempfile.TemporaryDirectory(prefix="smb-comparison-", dir=options.directory) as root:
        os.chmod(root, 0o755)
        share_directory = Path(root).resolve() / "share"
        create_files(share_directory, options)
        for run_index, server in enumerate(list(SERVERS) * options.rounds):
            directory = share_directory.with_name(f"run{run_index}")
            with SERVERS[server](directory, share_directory, options.nodes) as addresses:
                for name in options.workloads:
                    for label, rate in measure_workload(name, addresses, share_directory, options):
                        print(f"{server}: {label}: {rate:,.0f}", file=sys.stderr)
                        rows[label].setdefault(server, []).append(rate)
    print_table(rows)


if __name__ == "__main__":
    main()
