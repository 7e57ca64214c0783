"""Starts the built programs, and waits for conditions."""

import os
import subprocess
import time
from pathlib import Path

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[3]
PROGRAM_DIRECTORY = REPOSITORY_DIRECTORY / "build" / os.environ.get("PRESET", "release") / "bin"


class ScenarioFailure(Exception):
    pass


def read_boot_clock():
    return time.clock_gettime_ns(time.CLOCK_BOOTTIME)


def run_command(*command, check=True, timeout=600, **options):
    command = [str(argument) for argument in command]
    try:
        result = subprocess.run(command, capture_output=True, text=True, timeout=timeout, **options)
    except subprocess.TimeoutExpired as error:
        raise ScenarioFailure(str(error)) from error
    if check and result.returncode != 0:
        raise ScenarioFailure(f"{command} exited with code {result.returncode}: {result.stderr}")
    return result


def start_process(*command, **options):
    """Starts a process that the kernel kills when the calling thread ends."""
    return subprocess.Popen(["setpriv", "--pdeathsig", "KILL", *map(str, command)], **options)


def wait_until(predicate, description, timeout=40.0, poll_interval=0.05):
    """Returns the first true result of `predicate`."""
    deadline = time.monotonic() + timeout
    while not (result := predicate()):
        if time.monotonic() > deadline:
            raise ScenarioFailure(f"timeout={timeout} s expired while waiting for {description}")
        time.sleep(poll_interval)
    return result
