"""A cluster on one host whose nodes behave as separate hosts, each with its own storage mount."""

import contextlib
import random
import subprocess

from host_cluster import HostCluster


def select_loopback_subnet():
    """Returns the first three bytes of an IPv4 address, at random even in a seeded test."""
    return "127.{}.{}".format(*random.SystemRandom().choices(range(1, 255), k=2))


class MountedCluster(HostCluster):
    """Requires root.

    `storage_directories` has one path per node: the same directory through different mounts. Each
    node runs in a mount namespace in which its path is at `directory`/storage. The caller sees the
    share `data` through node 0's mount, at `share_directory`. The other options are HostCluster's.
    """

    def __init__(self, directory, storage_directories, settings=(), **options):
        subnet = select_loopback_subnet()
        node_ids = range(len(storage_directories))
        host_ids = (f"{node_id}:testing.host_id=host-{node_id}" for node_id in node_ids)
        super().__init__(directory, [f"{subnet}.{1 + node_id}" for node_id in node_ids],
                         [f"{subnet}.{101 + node_id}/8" for node_id in node_ids],
                         directory / "storage", ["state_directory=state", *host_ids, *settings],
                         **options)
        self.storage_directories = storage_directories
        self.share_directory = storage_directories[0] / "data"
        self._cleanup = contextlib.ExitStack()

    def stop(self):
        self.kill_node(*self.processes)
        self._cleanup.close()
        # A process that is blocked in a storage call exits only after the unmount.
        for process in self.processes.values():
            process.wait()

    def _start_command(self, node_id, command, log_path):
        script = ('mount -t fusectl none /sys/fs/fuse/connections 2>/dev/null; '  # As systemd does.
                  'mkdir -p "$1" "$2" && mount --bind "$1" "$2" && shift 2 && exec "$@"')
        with log_path.open("a") as log:
            return subprocess.Popen(
                ["unshare", "--mount", "--propagation=slave", "sh", "-c", script, "sh",
                 self.storage_directories[node_id], self._storage_path, *command],
                stdout=log, stderr=log)
