"""Measures how long large requests delay another client, each case on a new 3-node cluster."""

import argparse
import contextlib
import sys
from collections.abc import Callable, Sequence

import native_stall_cases
import smb_stall_cases
from local_cluster import run_cluster
from stall_loads import Load


def run_cases(description: str, functions: Sequence[Callable[[Load], None]]) -> int:
    """Runs those that the command line selects, and returns the exit code."""
    cases = {function.__name__.removeprefix("measure_"): function for function in functions}
    parser = argparse.ArgumentParser(description=description,
                                     epilog="Exits with 1 if a node fails.")
    parser.add_argument("--scale", type=float, default=1.0, help="multiplies the sizes")
    parser.add_argument("cases", nargs="*", metavar="CASE", help=", ".join(cases))
    arguments = parser.parse_args()
    if unknown := set(arguments.cases) - set(cases):
        parser.error(f"CASE={unknown.pop()!r} is invalid; expected one of {', '.join(cases)}")
    print("| Requests | Longest echo, ms | Duration, s | Responses |\n|---|--:|--:|---|")
    exit_code = 0
    for name in arguments.cases or cases:
        with run_cluster() as cluster, contextlib.closing(Load(cluster, arguments.scale)) as load:
            try:
                cases[name](load)
            except ConnectionError as error:
                print(f"{name}: {error}", file=sys.stderr)
                exit_code = 1
    return exit_code


if __name__ == "__main__":
    sys.exit(run_cases(__doc__, native_stall_cases.CASES + smb_stall_cases.CASES))
