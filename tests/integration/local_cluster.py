"""Runs the built programs and controls clusters of real node processes."""

import contextlib
import json
import os
import resource
import signal
import subprocess
import time
from pathlib import Path

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = REPOSITORY_DIRECTORY / "build" / os.environ.get("PRESET", "release")

# The promised maximum time, in seconds, from a node's failure to the release of its locks.
LOCK_RELEASE_TIMEOUT = 15.0


def get_program_path(name):
    return BUILD_DIRECTORY / "bin" / name


def run_program(name, *arguments, check=True, timeout=120, **options):
    """Runs a built program and captures its output. With `check`, asserts exit code 0."""
    command = [str(argument) for argument in (get_program_path(name), *arguments)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=timeout, **options)
    assert not check or result.returncode == 0, (
        f"{command} exited with code {result.returncode}:\n{result.stdout}{result.stderr}"
    )
    return result


def wait_until(predicate, timeout=30.0, description=None):
    """Returns the first true result of `predicate`, or fails after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while not (result := predicate()):
        assert time.monotonic() < deadline, (
            f"timeout={timeout} s expired while waiting for {description or predicate.__name__}"
        )
        time.sleep(0.02)
    return result


def is_process_stopped(pid):
    status_paths = Path(f"/proc/{pid}/task").glob("*/status")
    try:
        return all("State:\tT" in path.read_text() for path in status_paths)
    except (FileNotFoundError, ProcessLookupError):  # A thread exited after the listing.
        return False


class LocalCluster:
    """A cluster that `godwit cluster start` runs in `directory`."""

    common_settings = ()  # Values of `--set` for every new cluster.

    def __init__(self, directory, node_count=3, restart=False, arguments=()):
        """`restart` restarts nodes that exit. `arguments` are added to `godwit cluster start`."""
        self.directory = directory
        self.node_count = node_count
        self.config_path = directory / "client.toml"
        self.share_directory = directory / "storage" / "data"
        self._start_arguments = [*arguments] if restart else [*arguments, "--no-restart"]
        self._start_arguments += [f"--set={setting}" for setting in self.common_settings]
        self._paused_pids = {}

    def start(self):
        """Starts all nodes, also after `stop`, and returns when they serve."""
        self._run_cluster_command("start", "--nodes", self.node_count, *self._start_arguments)

    def stop(self):
        self._run_cluster_command("stop")

    def restart_with_descriptor_limit(self, limit):
        self.stop()
        self._run_cluster_command(
            "start", "--nodes", self.node_count, *self._start_arguments,
            preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limit)))

    def connect(self, node=None, **options):
        """Returns a session of the administrator, which the caller closes."""
        import godwit  # conftest.py, which imports this module, adds the package to sys.path.

        return godwit.connect(str(self.config_path), node=node, **options)

    def run_cli(self, *arguments, **options):
        """Runs `godwit` against this cluster; `options` are those of `run_program`."""
        return run_program("godwit", "--config", self.config_path, *arguments, **options)

    def get_status(self):
        return json.loads(self.run_cli("status", "--json").stdout)

    def get_node_status(self, node_id):
        return next(node for node in self.get_status()["nodes"] if node["id"] == node_id)

    def get_active_node_ids(self):
        return {node["id"] for node in self.get_status()["nodes"] if node["state"] == "active"}

    def start_node(self, node_id):
        """Returns when the node is a member."""
        self._run_cluster_command("start-node", node_id)

    def kill_node(self, *node_ids):
        """Sends SIGKILL to the given active nodes at the same time."""
        for pid in [self._get_pid(node_id) for node_id in node_ids]:
            os.kill(pid, signal.SIGKILL)

    def terminate_node(self, node_id):
        """Sends SIGTERM, and returns when the process has exited."""
        pid = self._get_pid(node_id)
        os.kill(pid, signal.SIGTERM)
        wait_until(lambda: not Path(f"/proc/{pid}").exists(), 20, "the process to exit")

    def pause_node(self, node_id):
        self._paused_pids[node_id] = self._get_pid(node_id)
        os.kill(self._paused_pids[node_id], signal.SIGSTOP)
        # kill() returns while other threads of the process may still answer requests.
        wait_until(lambda: is_process_stopped(self._paused_pids[node_id]))

    def kill_paused_node(self, node_id):
        os.kill(self._paused_pids[node_id], signal.SIGKILL)

    def resume_node(self, node_id):
        """Returns False if the paused process no longer exists because it was fenced."""
        try:
            os.kill(self._paused_pids.pop(node_id), signal.SIGCONT)
        except ProcessLookupError:
            return False
        return True

    def print_logs(self, line_count=40):
        """Prints the end of each log; pytest shows it for failed tests."""
        for path in sorted(self.directory.glob("nodes/*/*.log")):
            lines = path.read_text(errors="replace").splitlines()
            print(f"--- {path}", *lines[-line_count:], sep="\n")

    def _get_pid(self, node_id):
        node = self.get_node_status(node_id)
        assert node["pid"], f"node has no process: {node}"
        return node["pid"]

    def _run_cluster_command(self, *arguments, **options):
        run_program("godwit", "cluster", *arguments, "--dir", self.directory, **options)


@contextlib.contextmanager
def run_cluster(directory, cluster_class=LocalCluster, *arguments, **options):
    local_cluster = cluster_class(directory, *arguments, **options)
    try:
        local_cluster.start()
        yield local_cluster
    finally:
        local_cluster.print_logs()
        local_cluster.stop()
