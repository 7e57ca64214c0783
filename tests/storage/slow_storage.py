"""An uncached FUSE file system that delays and counts calls, and blocks or fails chosen ones."""

import collections
import json
import subprocess
import threading
from pathlib import Path
from typing import Any, NamedTuple

from local_cluster import get_program_path, wait_until

UNLIMITED_COUNT = 2**63


class Statistics(NamedTuple):
    call_counts: collections.Counter[str]
    # The most calls in progress at once, apart from releases, for which no caller waits.
    peak_concurrency: int


class SlowStorage:
    """A context manager that mounts `backing_directory` on `mount_point`. Requires root.

    Each call takes `delay` seconds. The file system stores owners, modes and extended attributes,
    and reports no birth times. Several instances can share one `backing_directory`. With
    `check_permissions`, the kernel enforces modes and owners, which costs further getattr calls.
    With `poll`, each thread occupies a core, and a call takes closer to `delay`: it saves three
    wake-ups. That is off because tests share their cores; see journal/test-storage.md.
    """

    def __init__(self, backing_directory: Path, mount_point: Path, delay: float = 0.0,
                 thread_count: int = 4, check_permissions: bool = False,
                 poll: bool = False) -> None:
        self.backing_directory = backing_directory
        self.mount_point = mount_point
        self._lock = threading.Lock()
        self._rules: list[Rule] = []
        for directory in (backing_directory, mount_point):
            directory.mkdir(parents=True, exist_ok=True)
        command = [str(get_program_path("godwit-slow-storage")), str(backing_directory),
                   str(mount_point), f"--threads={thread_count}"]
        if check_permissions:
            command.append("--check-permissions")
        if poll:
            command.append("--poll")
        # In its own session, it survives Ctrl-C until the cluster on it has been stopped.
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                                        text=True, start_new_session=True)
        self._operations = set(self.run_command("take_statistics")["call_counts"])
        self.set_delay(delay)

    def __enter__(self) -> "SlowStorage":
        return self

    def __exit__(self, *_: object) -> None:
        """Unmounts the file system, and fails the calls that are still blocked."""
        self.process.communicate()

    def set_delay(self, delay: float) -> None:
        self.run_command("set_delay", microseconds=round(delay * 1e6))

    def take_statistics(self) -> Statistics:
        """Returns the calls since the previous invocation, except those below `cluster`.

        The kernel sends a `release` or `releasedir` after the close has returned.
        """
        statistics = self.run_command("take_statistics")
        return Statistics(+collections.Counter(statistics["call_counts"]),
                          statistics["peak_concurrency"])

    def add_rule(self, *operations: str, path: str = "*", error: int = 0, block: bool = False,
                 after_effect: bool = False, shorten: bool = False, discard: bool = False,
                 skip_count: int = 0, max_count: int = UNLIMITED_COUNT,
                 probability: float = 1.0) -> "Rule":
        """Records the matching calls, and applies a fault to `max_count` after `skip_count`.

        `operations` are FUSE's, in lower case (`write`, `fsync`, `fsyncdir`, `rename`, `setxattr`);
        none means all. `path` is a shell pattern for the path below the mount point, in which `*`
        also matches a slash; a rename matches by either name.

        A call fails with the errno value `error`, blocks until the rule is disabled, or both in
        turn; with `after_effect`, it is executed first. `shorten` halves a read, write or listing.
        `discard` makes a write succeed without effect. Each call gets the fault with `probability`.
        A process that is killed in a blocked call exits only when that call ends.
        """
        if unknown := set(operations) - self._operations:
            raise ValueError(f"operations={unknown} are unknown; expected {self._operations}")
        self._rules.append(Rule(self, self.run_command(
            "add_rule", operations=operations, path=path, error=error, block=block,
            after_effect=after_effect, shorten=shorten, discard=discard, skip_count=skip_count,
            max_count=max_count, probability=probability)))
        return self._rules[-1]

    def disable_rules(self) -> None:
        for rule in self._rules:
            rule.disable()

    def run_command(self, command: str, **arguments: object) -> Any:
        assert self.process.stdin and self.process.stdout
        with self._lock:
            self.process.stdin.write(json.dumps({"command": command, **arguments}) + "\n")
            self.process.stdin.flush()
            if answer := self.process.stdout.readline():
                return json.loads(answer)
        raise RuntimeError(f"godwit-slow-storage exited with code {self.process.wait()}")


class Rule:
    """A context manager that disables the rule on exit."""

    def __init__(self, storage: SlowStorage, index: int) -> None:
        self._storage = storage
        self._index = index

    def __enter__(self) -> "Rule":
        return self

    def __exit__(self, *_: object) -> None:
        self.disable()

    def disable(self) -> None:
        """Stops matching calls, and continues the blocked ones."""
        self._storage.run_command("disable_rule", index=self._index)

    def get_calls(self) -> list[tuple[str, str]]:
        """Returns the operation and path of each matching call, in order of arrival."""
        return [(operation, path) for operation, path in self._get_status()["calls"]]

    def get_fault_count(self) -> int:
        return int(self._get_status()["fault_count"])

    def wait_until_blocked(self, call_count: int = 1) -> None:
        wait_until(lambda: self._get_status()["blocked_count"] >= call_count,
                   description=f"call_count={call_count} blocked calls")

    def _get_status(self) -> Any:
        return self._storage.run_command("get_rule_status", index=self._index)
