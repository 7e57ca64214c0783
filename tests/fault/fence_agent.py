"""A fence agent for tests. Usage: fence_agent.py kill|slow|succeed|fail|hang DIRECTORY

`kill` ends the process in DIRECTORY/nodes/ID/pid and waits for its exit, and `slow` does that
after 8 s. The others do nothing.
"""

import contextlib
import os
import select
import signal
import sys
import time
from pathlib import Path

SLOW_FENCE_DELAY = 8


def kill_node(node_directory):
    with contextlib.suppress(ProcessLookupError, FileNotFoundError):
        pid = int((node_directory / "pid").read_text())
        process = os.pidfd_open(pid)
        # The node may have exited, and another process may have its ID.
        if str(node_directory) in Path(f"/proc/{pid}/cmdline").read_text():
            signal.pidfd_send_signal(process, signal.SIGKILL)
            select.select([process], [], [])


def main():
    behavior, directory = sys.argv[1:]
    parameters = dict(line.rstrip("\n").split("=", 1) for line in sys.stdin)
    if behavior == "slow":
        time.sleep(SLOW_FENCE_DELAY)
    if behavior in ("kill", "slow"):
        kill_node(Path(directory) / "nodes" / parameters["nodename"])
    elif behavior == "hang":
        time.sleep(60)
    sys.exit(0 if behavior in ("kill", "slow", "succeed") else "the test agent failed")


if __name__ == "__main__":
    main()
