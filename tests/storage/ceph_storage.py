"""A real CephFS on this host, and a Godwit cluster with one ceph-fuse client per node."""

import collections
import contextlib
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

from local_cluster import BUILD_DIRECTORY
from mounted_cluster import MountedCluster, select_loopback_subnet

SCRIPT = Path(__file__).with_name("cephfs")
CEPHFS_AGENT = BUILD_DIRECTORY / "bin/godwit-cephfs-agent"
MAX_REQUEST_AGE = 25  # In seconds. Above P3's deadline, and below the timeout for a logoff.


class CephStorage:
    """A context manager that runs the servers of the script `cephfs`. Requires root.

    `address` is a local IPv4 address; the default is a random one on the loopback interface.
    """

    def __init__(self, state_directory, address=None, object_store="memstore", size_gib=4):
        self.state_directory = state_directory
        self.config_path = state_directory / "ceph.conf"
        self.address = address or f"{select_loopback_subnet()}.1"
        self._start_arguments = [self.address, object_store, size_gib]
        self._mount_points = {}

    def __enter__(self):
        with contextlib.ExitStack() as cleanup:
            cleanup.push(self)
            self._run_script("start", *self._start_arguments)
            cleanup.pop_all()
        return self

    def __exit__(self, *_):
        for client in list(self._mount_points):
            self.unmount_client(client)
        self._run_script("stop")

    def mount_client(self, client, mount_point, options=(), command_prefix=()):
        """Starts ceph-fuse with `options`. `client` is a unique name of letters and digits.

        `command_prefix` can put it in a network namespace: ["nsenter", "--net=/run/netns/NAME"].
        """
        self._run_script("mount", client, mount_point, *options, command_prefix=command_prefix)
        self._mount_points[client] = mount_point

    def unmount_client(self, client):
        self._run_script("unmount", client, self._mount_points.pop(client))

    def evict_client(self, client):
        """Makes the calls of the client's mount fail or block until it is unmounted."""
        self._run_script("evict", client)

    def get_client_pid(self, client):
        """Returns the process ID of ceph-fuse. SIGSTOP makes the client silent."""
        return int((self.state_directory / f"fuse.{client}.pid").read_text().strip("\0\n"))

    def restart_mds(self, delay=0):
        """Kills the metadata server, and starts it after `delay` seconds."""
        self._run_script("restart-mds", delay)

    def list_blocked_requests(self, min_age=MAX_REQUEST_AGE):
        """Returns the metadata server's requests that are older than `min_age` seconds."""
        requests = self._ask_mds("dump_ops_in_flight")["ops"]
        return [request for request in requests if request["age"] > min_age]

    def count_requests(self):
        """Returns the number of requests that the metadata server has answered, by kind."""
        counters = self._ask_mds("perf", "dump")["mds_server"]
        return collections.Counter({name.removeprefix("req_").removesuffix("_latency"):
                                    counter["avgcount"] for name, counter in counters.items()
                                    if name.startswith("req_")})

    def find_deadlock(self):
        """Describes a request that is blocked although each session's client runs, or returns None.

        A dead or paused client that keeps its session blocks requests too, but Godwit must fence
        that. Requires: every client can reach the servers.
        """
        clients = [session["client_metadata"] for session in self._ask_mds("session", "ls")]
        requests = self.list_blocked_requests()
        if not requests or not all(map(self._is_client_running, clients)):
            return None
        oldest = max(requests, key=lambda request: request["age"])
        return f"Ceph's MDS has blocked {oldest['description']} for {oldest['age']:.0f} s"

    def _is_client_running(self, metadata):
        if metadata["entity_id"] == "manager-a":
            return True
        try:
            process = Path("/proc", metadata["pid"])
            state = (process / "stat").read_text().rpartition(")")[2].split()[0]
            pid_file = f"--pid-file={self.state_directory}/fuse.{metadata['entity_id']}.pid"
            return state not in "TZ" and pid_file in (process / "cmdline").read_text()
        except (KeyError, FileNotFoundError, ProcessLookupError):  # The kernel's client has no pid.
            return False

    def _ask_mds(self, *command):
        return json.loads(self.run_ceph("tell", "mds.cephfs:0", *command))

    def run_ceph(self, *arguments):
        """Returns the output of the `ceph` command."""
        command = ["/usr/bin/python3", "/usr/bin/ceph", "--conf", self.config_path, *arguments]
        return subprocess.check_output(list(map(str, command)), text=True)

    def _run_script(self, command, *arguments, command_prefix=()):
        command_line = [*command_prefix, SCRIPT, command, self.state_directory, *arguments]
        # A file receives the output, because the daemons would keep a pipe open.
        with tempfile.TemporaryFile("w+") as output:
            result = subprocess.run(list(map(str, command_line)), stdin=subprocess.DEVNULL,
                                    stdout=output, stderr=output)
            if result.returncode != 0:
                output.seek(0)
                print(output.read(), file=sys.stderr)
            result.check_returncode()


class CephCluster(MountedCluster):
    """A cluster whose cluster directory and share `data` are in a new directory of `ceph`.

    Node N has the ceph-fuse client `clients[N]`, with `mount_options`. The fencing is `cephfs`.
    The other options are MountedCluster's.
    """

    def __init__(self, directory, ceph, node_count=3, mount_options=(), settings=(), **options):
        self.ceph = ceph
        self._name = os.urandom(4).hex()
        self.clients = [f"{self._name}node{node_id}" for node_id in range(node_count)]
        self._mount_options = mount_options
        self._mount_points = [directory / f"mount{node_id}" for node_id in range(node_count)]
        agent = [str(CEPHFS_AGENT), "--conf", str(ceph.config_path)]
        fence_settings = ["cluster.fencing=cephfs", f"cluster.fence_agent={json.dumps(agent)}"]
        super().__init__(directory, [path / self._name for path in self._mount_points],
                         settings=[*fence_settings, *settings], **options)

    def start(self):
        for node_id, client in enumerate(self.clients):
            self._mount_client(node_id)
            self._cleanup.callback(self.ceph.unmount_client, client)
        super().start()

    def remount_client(self, node_id):
        """Replaces a fenced client by a new one. Call it before `start_node`."""
        self.ceph.unmount_client(self.clients[node_id])
        self._mount_client(node_id)

    def _mount_client(self, node_id):
        self.ceph.mount_client(
            self.clients[node_id], self._mount_points[node_id], self._mount_options)
