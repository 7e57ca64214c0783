"""A cluster of test daemons under a supervisor that scenarios control."""

import collections
import contextlib
import http.client
import json
import os
import re
import signal
import threading
import time
from pathlib import Path

from .injector import create_control
from .programs import (
    PROGRAM_DIRECTORY,
    ScenarioFailure,
    read_boot_clock,
    run_command,
    start_process,
    wait_until,
)

GODWIT = PROGRAM_DIRECTORY / "godwit"
SMB_PORT = 4456  # The recorder's default: the native port plus 1.
MONITORING_PORT = 4459


class Node:
    """Runs one daemon, and restarts it at once whenever it exits, unless that is suspended."""

    def __init__(self, node_id, directory, command, storage, defect):
        self.id = node_id
        self.directory = directory
        self.state_directory = directory / "state"
        self.control = create_control(directory / "control")
        self.exits = []  # (CLOCK_BOOTTIME in ns, code), except those with code 0 after SIGTERM.
        self.exit_times = []  # Of all exits.
        self._command = [*command, "--config", directory / "godwitd.toml"]
        self._storage = storage
        self._environment = os.environ | {
            "GODWIT_FAULT_CONTROL": str(directory / "control"),
            "GODWIT_DEFECT": defect or "",
        }
        self._process = self._terminated_process = None
        self._restart_lock = threading.Lock()
        self._is_stopped = False
        self._supervisor = threading.Thread(target=self._supervise_process, daemon=True)

    def create_cluster_directory(self):
        run_command(*self._command, "--create-cluster", env=self._environment)

    def install_program(self, name):
        """The next process runs that daemon."""
        self._command[-3] = PROGRAM_DIRECTORY / name

    def start(self):
        self._supervisor.start()

    def stop(self):
        with self._restart_lock:
            self._is_stopped = True
        if self._process:
            self._process.kill()

    def wait_until_stopped(self):
        if self._process:
            self._supervisor.join()

    def get_pid(self):
        """Returns None while no process runs."""
        return self._process.pid if self._process and self._process.returncode is None else None

    def get_stop_time(self, start_ns):
        """Returns the time of the last exit if that follows `start_ns`, and otherwise now."""
        exit_times = (time_ns for time_ns, _ in self.exits if time_ns > start_ns)
        return max(exit_times, default=read_boot_clock())

    def send_signal(self, signal_number):
        if signal_number == signal.SIGTERM:
            self._terminated_process = self._process
        self._process.send_signal(signal_number)

    def pause_process(self):
        self.send_signal(signal.SIGSTOP)
        self.wait_until_paused()

    def wait_until_paused(self):
        status_path = Path(f"/proc/{self._process.pid}/status")
        wait_until(lambda: "(stopped)" in status_path.read_text(), "the pause")

    def kill_process(self):
        process = self._process
        process.kill()
        wait_until(lambda: process.returncode is not None, "the exit", poll_interval=0.005)

    @contextlib.contextmanager
    def suspend_restarts(self):
        with self._restart_lock:
            yield

    def _supervise_process(self):
        with (self.directory / "godwitd.log").open("a") as log:
            while True:
                with self._restart_lock:
                    if self._is_stopped:
                        return
                    if self._process:
                        self._storage.prepare_restart(self.id)
                    self._process = start_process(*self._command, stderr=log, env=self._environment)
                    (self.directory / "pid.new").write_text(str(self._process.pid))
                    (self.directory / "pid.new").rename(self.directory / "pid")
                code = self._process.wait()
                self.exit_times.append(read_boot_clock())
                if code != 0 or self._process is not self._terminated_process:
                    self.exits.append((read_boot_clock(), code))
                if code not in self._storage.expected_exit_codes:
                    time.sleep(0.5)


class Cluster:
    def __init__(self, directory, network, storage, node_count, settings, defect):
        self.configuration_path = directory / "client.toml"
        self.storage = storage
        self._network = network
        arguments = ["--dir", directory, "--storage", storage.directory]
        for host in range(node_count):
            arguments += ["--host", network.get_address(host)]
            arguments += ["--public-address", network.get_public_address(host)]
            monitoring_address = f"{network.get_address(host)}:{MONITORING_PORT}"
            arguments += ["--set", f"{host}:monitoring.address={monitoring_address}"]
        arguments += ["--set", f"smb.port={SMB_PORT}"]
        for setting in ("state_directory=state", "cluster.fencing=process", *network.settings):
            arguments += ["--set", setting]
        settings = [*storage.settings, *settings]
        run_command(GODWIT, "cluster", "create", *arguments, *(f"--set={s}" for s in settings))
        daemon = PROGRAM_DIRECTORY / ("godwitd-defective" if defect else "godwitd-instrumented")
        self.nodes = [
            Node(
                host,
                directory / "nodes" / str(host),
                [*network.get_command_prefix(host), *storage.get_command_prefix(host), daemon],
                storage,
                defect,
            )
            for host in range(node_count)
        ]

    def start(self):
        self.nodes[0].create_cluster_directory()
        for node in self.nodes:
            node.start()
        self.wait_until_all_active()

    def stop(self):
        for node in self.nodes:
            node.stop()
        # A daemon that is blocked in a storage call exits only when its mount ends.
        self.storage.close()
        for node in self.nodes:
            node.wait_until_stopped()

    def run_cli(self, node, *arguments, **options):
        global_options = ["--config", self.configuration_path, "--node", node.id]
        return run_command(GODWIT, *global_options, *arguments, **options)

    def drain_by_force(self, observer, node):
        result = self.run_cli(observer, "node", "drain", node.id, "--force", check=False)
        if result.returncode not in (0, 11):  # The second reports disconnections.
            raise ScenarioFailure(f"the drain has exit code {result.returncode}: {result.stderr}")

    def get_status(self, observer):
        """Returns what `godwit status` prints through the node `observer`, or None."""
        result = self.run_cli(observer, "--timeout", 2, "status", "--json", check=False)
        return json.loads(result.stdout) if result.returncode == 0 else None

    def get_state(self, node, observer):
        status = self.get_status(observer)
        return status and status["nodes"][node.id]["state"]

    def get_event_counts(self, node):
        """Returns the counters of the node's current process, by names like `records_recalls`."""
        address = self._network.get_address(node.id)
        with contextlib.closing(http.client.HTTPConnection(address, MONITORING_PORT, 10)) as client:
            try:
                client.request("GET", "/metrics")
                metrics = client.getresponse().read().decode()
            except (OSError, http.client.HTTPException) as error:
                raise ScenarioFailure(f"cannot read /metrics of node {node.id}: {error}") from error
        samples = re.findall(r"^godwit_(\w+)_total (\S+)$", metrics, re.MULTILINE)
        return collections.Counter({name: float(value) for name, value in samples})

    def get_master(self):
        status = wait_until(lambda: self.get_status(self.nodes[0]), "the status")
        return self.nodes[status["recovery_master"]]

    def wait_until_all_active(self):
        def are_all_active(observer):
            status = self.get_status(observer)
            return status and all(
                (entry["state"], entry["pid"]) == ("active", node.get_pid())
                for entry, node in zip(status["nodes"], self.nodes)
            )

        wait_until(
            lambda: all(map(are_all_active, self.nodes)), "all nodes to be active", 60, 0.2
        )
