"""A cluster on one host whose nodes behave as separate hosts, each with its own storage mount."""

import contextlib
import json
import random
import subprocess

from local_cluster import BUILD_DIRECTORY, LocalCluster, wait_until

NODE_START_TIMEOUT = 90


def select_loopback_subnet():
    """Returns the first three bytes of an IPv4 address, at random even in a seeded test."""
    return "127.{}.{}".format(*random.SystemRandom().choices(range(1, 255), k=2))


class MountedCluster(LocalCluster):
    """Requires root. A node that exits stays down until `start_node`.

    `storage_directories` has one path per node: the same directory through different mounts. Each
    node runs in a mount namespace in which its path is at `directory`/storage. The caller sees the
    share `data` through node 0's mount, at `share_directory`. `settings` are those of `--set`, and
    must select the fencing.
    """

    def __init__(self, directory, storage_directories, settings=(),
                 program_directory=BUILD_DIRECTORY / "bin"):
        super().__init__(directory, len(storage_directories))
        self.storage_directories = storage_directories
        self.share_directory = storage_directories[0] / "data"
        self.processes = {}
        self._subnet = select_loopback_subnet()
        self._settings = settings
        self._program_directory = program_directory
        self._cleanup = contextlib.ExitStack()

    def start(self):
        if not self.config_path.exists():
            self._create_cluster()
        for node_id in range(self.node_count):
            self.start_process(node_id)
        for node_id in range(self.node_count):
            self._wait_until_active(node_id, range(self.node_count))

    def stop(self):
        for process in self.processes.values():
            process.kill()
        self._cleanup.close()
        # A process that is blocked in a storage call exits only after the unmount.
        for process in self.processes.values():
            process.wait()

    def get_address(self, node_id):
        return f"{self._subnet}.{1 + node_id}"

    def start_node(self, node_id):
        self.start_process(node_id)
        self._wait_until_active(node_id, [node_id])

    def start_process(self, node_id):
        """Returns before the node is a member."""
        with (self.directory / f"nodes/{node_id}/godwitd.log").open("a") as log:
            self.processes[node_id] = subprocess.Popen(self._get_command(node_id), stderr=log)

    def terminate_node(self, node_id):
        self.processes[node_id].terminate()
        self.processes[node_id].wait()

    def _get_pid(self, node_id):
        return self.processes[node_id].pid

    def _get_command(self, node_id):
        return ["unshare", "--mount", "--propagation=slave",
                "sh", "-c", 'mount --bind "$1" "$2" && shift 2 && exec "$@"', "sh",
                self.storage_directories[node_id], self.directory / "storage",
                self._program_directory / "godwitd",
                "--config", self.directory / f"nodes/{node_id}/godwitd.toml"]

    def _create_cluster(self):
        arguments = ["--dir", self.directory, "--storage", self.directory / "storage"]
        settings = ["state_directory=state"]
        for node_id in range(self.node_count):
            arguments += ["--host", self.get_address(node_id),
                          "--public-address", f"{self._subnet}.{101 + node_id}/8"]
            settings.append(f"{node_id}:testing.host_id=host-{node_id}")
        arguments += [f"--set={setting}" for setting in (*settings, *self._settings)]
        subprocess.run([self._program_directory / "godwit", "cluster", "create", *arguments],
                       check=True, stdout=subprocess.DEVNULL)
        (self.directory / "storage").mkdir(exist_ok=True)
        (self.storage_directories[0] / "cluster").mkdir(parents=True)
        self.share_directory.mkdir(exist_ok=True)
        self.share_directory.chmod(0o770)  # Users access a share with the group of its directory.
        subprocess.run([*self._get_command(0), "--create-cluster"], check=True,
                       stdout=subprocess.DEVNULL)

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
