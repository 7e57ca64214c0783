"""The base of the clusters whose nodes behave as separate hosts."""

import json
import signal
import subprocess

from local_cluster import BUILD_DIRECTORY, LocalCluster, wait_until

NODE_START_TIMEOUT = 120


class HostCluster(LocalCluster):
    """A cluster from `godwit cluster create`. A node that exits stays down until `start_node`.

    Every node sees the storage at `storage_path`. `settings` are those of `--set`, and must select
    the fencing. A subclass defines where a node's commands run.
    """

    def __init__(self, directory, addresses, public_addresses, storage_path, settings,
                 program_directory=BUILD_DIRECTORY / "bin"):
        super().__init__(directory, len(addresses))
        self.addresses = addresses
        self.processes = {}
        self._public_addresses = public_addresses
        self._storage_path = storage_path
        self._settings = settings
        self._program_directory = program_directory

    def start(self):
        if not self.config_path.exists():
            self._create_cluster()
        for node_id in range(self.node_count):
            self.start_process(node_id)
        for node_id in range(self.node_count):
            self._wait_until_active(node_id, range(self.node_count))

    def start_node(self, node_id):
        self.start_process(node_id)
        self._wait_until_active(node_id, [node_id])

    def start_process(self, node_id):
        """Returns before the node is a member."""
        self.processes[node_id] = self._start_command(
            node_id, self._get_daemon_command(node_id), self._get_log_path(node_id))

    def kill_node(self, *node_ids):
        for node_id in node_ids:
            self.processes[node_id].kill()

    def terminate_node(self, node_id):
        self.processes[node_id].terminate()
        self.processes[node_id].wait()

    def pause_node(self, node_id):
        """Returns when the signal is sent."""
        self.processes[node_id].send_signal(signal.SIGSTOP)

    def resume_node(self, node_id):
        self.processes[node_id].send_signal(signal.SIGCONT)
        return self.processes[node_id].poll() is None

    def _start_command(self, node_id, command, log_path):
        """Returns a subprocess.Popen or its equivalent, whose output is appended to `log_path`."""
        raise NotImplementedError

    def _get_daemon_command(self, node_id):
        return [self._program_directory / "godwitd",
                "--config", self.directory / f"nodes/{node_id}/godwitd.toml"]

    def _get_log_path(self, node_id):
        return self.directory / f"nodes/{node_id}/godwitd.log"

    def _create_cluster(self):
        subprocess.run([self._program_directory / "godwit", "cluster", "create",
                        "--dir", self.directory, "--storage", self._storage_path,
                        *(f"--host={address}" for address in self.addresses),
                        *(f"--public-address={address}" for address in self._public_addresses),
                        *(f"--set={each}" for each in (*self._settings, *self.common_settings))],
                       check=True, stdout=subprocess.DEVNULL)
        # Users access a share with the group of its directory.
        for command in (["install", "-d", f"{self._storage_path}/cluster"],
                        ["install", "-d", "--mode=770", "--group=users",
                         f"{self._storage_path}/data"],
                        [*self._get_daemon_command(0), "--create-cluster"]):
            exit_code = self._start_command(0, command, self._get_log_path(0)).wait()
            assert exit_code == 0, f"{command} exited with code {exit_code}"

    def _wait_until_active(self, observer_id, node_ids):
        command = [self._program_directory / "godwit", "--config", self.config_path,
                   "--node", str(observer_id), "--timeout", "5", "status", "--json"]

        def are_nodes_active():
            for node_id in node_ids:
                exit_code = self.processes[node_id].poll()
                assert exit_code is None, f"node {node_id} exited with code {exit_code}"
            result = subprocess.run(command, capture_output=True)
            nodes = json.loads(result.stdout)["nodes"] if result.returncode == 0 else None
            return nodes and all(
                (nodes[node_id]["state"], nodes[node_id]["pid"])
                == ("active", self.processes[node_id].pid) for node_id in node_ids)

        wait_until(are_nodes_active, NODE_START_TIMEOUT)
