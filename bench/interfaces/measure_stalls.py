"""Measures how long large requests delay another client, each case on a new 3-node cluster."""

import argparse
import contextlib
import sys

import native_stall_cases
import smb_stall_cases
from local_cluster import run_cluster
from stall_loads import Load

CASES = {case.__name__.removeprefix("measure_"): case
         for case in native_stall_cases.CASES + smb_stall_cases.CASES}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Exits with 1 if a node fails.")
    parser.add_argument("--scale", type=float, default=1.0, help="multiplies the sizes")
    parser.add_argument("cases", nargs="*", metavar="CASE", help=", ".join(CASES))
    arguments = parser.parse_args()
    if unknown := set(arguments.cases) - set(CASES):
        parser.error(f"CASE={unknown.pop()!r} is invalid; expected one of {', '.join(CASES)}")
    print("| Requests | Longest echo, ms | Duration, s | Responses |\n|---|--:|--:|---|")
    exit_code = 0
    for name in arguments.cases or CASES:
        with run_cluster() as cluster, contextlib.closing(Load(cluster, arguments.scale)) as load:
            try:
                CASES[name](load)
            except ConnectionError as error:
                print(f"{name}: {error}", file=sys.stderr)
                exit_code = 1
    return exit_code


if __name__ == "__main__":
    sys.exit(main())
