"""The recorder processes of one scenario."""

import contextlib
import dataclasses
import itertools
import subprocess
import time

from .programs import PROGRAM_DIRECTORY, run_command, start_process, wait_until

# Longer than P3's deadline, so that the checker can judge whatever blocks a client.
STOP_TIMEOUT = 30.0


@dataclasses.dataclass(frozen=True)
class LoadSize:
    process_count: int = 7  # Coprime to the node counts, so each process uses all nodes.
    session_count: int = 35  # Native sessions. Each holds four handles.
    smb_session_count: int = 12  # Further sessions, on the same files.
    object_count: int = 3
    think_time_ms: int = 30
    # For these three, see WorkloadOptions in recorder/workload.h.
    is_repetitive: bool = False
    is_replacing: bool = False
    has_public_smb_clients: bool = False


@dataclasses.dataclass
class Client:
    name: str
    index: int
    process: subprocess.Popen


class Load:
    def __init__(self, directory, configuration_path, size, seed):
        self.clients = []
        self.size = size
        self._directory = directory
        self._seed = seed
        self._serial_numbers = itertools.count()
        self._command = [PROGRAM_DIRECTORY / "godwit-record-history"]
        self._command += ["--config", configuration_path, "--objects", size.object_count]
        self._log_path = directory / "clients.log"

    def start(self):
        """Returns when every session has its long-lived handles."""
        run_command(*self._command, "prepare")
        for index in range(self.size.process_count):
            self.start_client(index)
        self.wait_until_ready()

    def start_client(self, index, command_prefix=(), options=(), share="data"):
        name = f"client-{next(self._serial_numbers)}"
        smb_count = self.size.smb_session_count
        arguments = ["--clients", self.size.session_count + smb_count, "--smb-clients", smb_count]
        arguments += ["--processes", self.size.process_count]
        arguments += ["--process-index", index, "--think-time-ms", self.size.think_time_ms]
        arguments += [*options, "--seed", self._seed, self._directory / f"{name}.history"]
        if self.size.is_repetitive:
            arguments.append("--repetitive")
        if self.size.is_replacing:
            arguments.append("--replacing")
        if self.size.has_public_smb_clients:
            arguments.append("--public-smb-clients")
        with self._log_path.open("a") as log:
            command = [*command_prefix, *self._command, "--share", share, "run", *arguments]
            client = Client(name, index, start_process(*command, stdout=log, stderr=log))
        self.clients.append(client)
        return client

    def wait_until_ready(self):
        wait_until(
            lambda: self._log_path.read_text().count("ready\n") >= len(self.clients),
            "the clients to open their files",
            timeout=STOP_TIMEOUT,
        )

    def request_stop(self):
        for client in self.clients:
            client.process.terminate()

    def wait_for_exits(self, timeout=STOP_TIMEOUT):
        """Returns whether all clients have logged off and exited within `timeout`."""
        deadline = time.monotonic() + timeout + 2 * self.size.think_time_ms / 1000
        for client in self.clients:
            with contextlib.suppress(subprocess.TimeoutExpired):
                client.process.wait(max(deadline - time.monotonic(), 0))
        return all(client.process.returncode is not None for client in self.clients)

    def stop(self, timeout):
        """Kills the clients that have not logged off after `timeout`; the checker reports them."""
        self.wait_for_exits(timeout)
        for client in self.clients:
            client.process.kill()
        for client in self.clients:
            client.process.wait()

    def probe_held_files(self):
        client_count = self.size.session_count + self.size.smb_session_count
        history_path = self._directory / "probe.history"
        run_command(*self._command, "probe", "--clients", client_count, history_path)

    def read_back_values(self):
        run_command(*self._command, "read-back", self._directory / "read-back.history", timeout=120)
