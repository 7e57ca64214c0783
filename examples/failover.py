"""Shows a share conflict, a lock wait and a failover. It kills node 0 of a local 3-node cluster."""

import json
import os
import signal
import subprocess
import sys
import threading
import time

import godwit


def run_cli(config_path: str, *arguments: str) -> str:
    return subprocess.check_output(["godwit", "--config", config_path, *arguments], text=True)


def open_database(session: godwit.Session) -> godwit.Handle:
    return session.open("data", "parts.db", access="rw", share_mode="rw", disposition="open_if")


def show_share_conflict(first: godwit.Session, second: godwit.Session) -> None:
    print("1. A share conflict")
    with first.open("data", "frame.asm", access="rw", share_mode="r", disposition="open_if"):
        print("   Client A opens frame.asm through node 0, and denies writers.")
        try:
            second.open("data", "frame.asm", access="rw", share_mode="rw")
        except godwit.SharingViolation:
            print("   Client B opens it for writing through node 1: SharingViolation.")
        else:
            sys.exit("the conflicting open succeeded; expected SharingViolation")


def show_lock_wait(first: godwit.Session, second: godwit.Session) -> None:
    print("2. A lock wait")
    with open_database(first) as holder, open_database(second) as waiter:
        holder.lock(0, 4096, exclusive=True)
        print("   A locks a range of parts.db for one second. B waits for the same range.")
        start_time = time.monotonic()
        release = threading.Timer(1.0, holder.unlock, (0, 4096))
        release.start()
        waiter.lock(0, 4096, exclusive=True, timeout=30.0)
        print(f"   B is granted the lock after {time.monotonic() - start_time:.3f} s.")
        release.join()


def show_failover(first: godwit.Session, second: godwit.Session, node_pid: int) -> None:
    print("3. A failover")
    holder = open_database(first)
    holder.lock(0, 4096, exclusive=True)
    holder.write(0, b"saved by A")
    holder.flush()
    with open_database(second) as waiter:
        print("   A locks the range again and saves. Then its node gets SIGKILL.")
        start_time = time.monotonic()
        os.kill(node_pid, signal.SIGKILL)
        waiter.lock(0, 4096, exclusive=True, timeout=30.0)
        print(f"   B is granted the lock after {time.monotonic() - start_time:.3f} s,"
              f" and reads {waiter.read(0, 4096)!r}.")
    try:
        holder.write(0, b"stale")
    except godwit.SessionLost:
        print("   A's next write fails with SessionLost.")
    else:
        sys.exit("a write through a lost handle succeeded; expected SessionLost")
    print(f"   A continues on another node, and lists {sorted(first.listdir('data', ''))}.")


def main(config_path: str) -> None:
    print("\n" + run_cli(config_path, "status"))
    node_pid = json.loads(run_cli(config_path, "status", "--json"))["nodes"][0]["pid"]
    with godwit.connect(config_path, node=0) as first:
        with godwit.connect(config_path, node=1) as second:
            show_share_conflict(first, second)
            show_lock_wait(first, second)
            show_failover(first, second, node_pid)
    print("\n" + run_cli(config_path, "status"), end="")


if __name__ == "__main__":
    main(sys.argv[1])
