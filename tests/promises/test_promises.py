"""Short runs of the independent check, for the requests that the load of tests/fault lacks."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

from local_cluster import BUILD_DIRECTORY

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")


def run_check(output_directory, *arguments, **environment):
    """Asserts that no rule is violated while nodes fail, and returns the report."""
    command = [sys.executable, Path(__file__).with_name("check_promises.py"), *arguments]
    command += ["--episodes", "kill", "restart", "total_outage", "--duration=18"]
    command += ["--packet-loss-probability=0", f"--output-directory={output_directory}"]
    environment = os.environ | environment | {"GODWIT_BUILD": str(BUILD_DIRECTORY)}
    result = subprocess.run(command, env=environment, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def get_count(report, name):
    match = re.search(rf"{name}=(\d+)", report)
    return int(match[1]) if match else 0


def test_leases_durable_handles_and_range_lists_survive_faults(tmp_path):
    roles = ("cacher", "intruder", "ranges", "bursts", "contender", "markers")
    report = run_check(tmp_path, "--roles", *roles)
    for name in ("reconnections SUCCESS", "lease states checked", "lock_conflict pairs checked"):
        assert get_count(report, name) > 0, report


def test_streams_survive_faults(tmp_path):
    report = run_check(tmp_path, LOAD_STREAM_NAME="stream")
    for name in ("register reads checked", "share_mode_conflict pairs checked"):
        assert get_count(report, name) > 0, report
