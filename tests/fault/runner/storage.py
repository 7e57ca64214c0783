"""The shared storage of a scenario's cluster. Every node sees it at `directory`."""

import contextlib
import json
import os
import signal
import time

from ceph_storage import CEPHFS_AGENT, CephStorage
from slow_storage import SlowStorage

from .programs import read_boot_clock, run_command

RECONNECTION_TIME = 10


class LocalStorage(contextlib.ExitStack):
    """One directory of this host. The other classes need a NamespaceNetwork."""

    settings = ()
    size = None
    # Faults and fencing end a daemon only by SIGKILL.
    expected_exit_codes = (0, -signal.SIGKILL)

    def __init__(self, scenario_directory, network, node_count):
        super().__init__()
        self.directory = scenario_directory / "storage"
        self._scenario_directory = scenario_directory
        self._network = network
        self._hosts = range(node_count)

    def start(self):
        if self.size:
            self.directory.mkdir()
            options = f"size={self.size},mode=755"
            run_command("mount", "-t", "tmpfs", "-o", options, "tmpfs", self.directory)
        self._create_directories(self.directory)

    def get_command_prefix(self, host):
        return []

    def prepare_restart(self, host):
        """Does what a node's supervisor does before it starts the daemon again."""

    def find_deadlock(self):
        """Returns the storage's own evidence that it has stopped answering, or None."""
        return None

    def get_deadlock_start_time(self):
        """Returns when the oldest blocked request began, as `read_boot_clock` does."""
        raise NotImplementedError

    def restart_servers(self):
        """Ends the deadlock that `find_deadlock` has reported."""
        raise NotImplementedError

    @staticmethod
    def _create_directories(root):
        for name in ("cluster", "data"):
            (root / name).mkdir(parents=True)
        (root / "data").chmod(0o770)


class SmallStorage(LocalStorage):
    size = "64m"


class MountedStorage(LocalStorage):
    """One mount per host, which a mount namespace of each daemon has at `directory`."""

    @property
    def _mounts_directory(self):
        return self._scenario_directory / "mounts"

    def start(self):
        self.directory.mkdir()
        self._mounts_directory.mkdir()
        run_command("mount", "-t", "tmpfs", "tmpfs", self._mounts_directory)
        self._mount_all_hosts()
        self._create_directories(self.get_mount_point(0))

    def get_mount_point(self, host):
        return self._mounts_directory / str(host)

    def get_command_prefix(self, host):
        # The namespace must not keep the other hosts' mounts alive.
        script = 'mount --bind "$1" "$2" && umount --lazy "$3" && shift 3 && exec "$@"'
        paths = [self.get_mount_point(host), self.directory, self._mounts_directory]
        return ["unshare", "--mount", "sh", "-c", script, "sh", *paths]

    def _mount_all_hosts(self):
        raise NotImplementedError


class FaultyStorage(MountedStorage):
    """FUSE file systems on one directory, whose calls a scenario can fail."""

    def _mount_all_hosts(self):
        backing_directory = self._scenario_directory / "backing"
        self.mounts = [
            self.enter_context(SlowStorage(backing_directory, self.get_mount_point(host)))
            for host in self._hosts
        ]


class DetachableStorage(FaultyStorage):
    """Only the share is on FUSE, and a host can lose that mount."""

    def start(self):
        super().start()
        self._create_directories(self.directory)

    def get_command_prefix(self, host):
        script = '[ -e "$3" ] || mount --bind "$1" "$2" && shift 3 && exec "$@"'
        paths = [*self._get_bind_paths(host), self._get_marker_path(host)]
        return ["unshare", "--mount", "sh", "-c", script, "sh", *paths]

    def unmount_share(self, node):
        """The node's later daemons lack the mount too."""
        self._get_marker_path(node.id).touch()
        self._run_on_host(node, "umount", "--lazy", self.directory / "data")

    def mount_share(self, node):
        self._get_marker_path(node.id).unlink()
        self._run_on_host(node, "mount", "--bind", *self._get_bind_paths(node.id))

    def _get_bind_paths(self, host):
        return self.get_mount_point(host) / "data", self.directory / "data"

    def _get_marker_path(self, host):
        return self._scenario_directory / f"unmounted-{host}"

    @staticmethod
    def _run_on_host(node, *command):
        run_command("nsenter", "--mount", "--target", node.get_pid(), *command)


class CephFs(MountedStorage):
    """A real CephFS with Ceph's defaults. Each host runs ceph-fuse, and reaches it by its link."""

    # A fenced daemon exits, because it needs a new mount.
    expected_exit_codes = (*MountedStorage.expected_exit_codes, 1)

    def __init__(self, scenario_directory, network, node_count):
        super().__init__(scenario_directory, network, node_count)
        self.ceph = CephStorage(scenario_directory / "ceph", network.bridge_address)
        agent = json.dumps([str(CEPHFS_AGENT), "--conf", str(self.ceph.config_path)])
        self.settings = ("cluster.fencing=cephfs", f"cluster.fence_agent={agent}")
        self._process_descriptors = {}

    def prepare_restart(self, host):
        self.kill_client(host)
        self.ceph.unmount_client(f"host{host}")
        self._mount_host(host)

    def find_deadlock(self):
        if not self._process_descriptors or not self.ceph.list_blocked_requests():
            return None
        self._network.restore_connectivity()
        time.sleep(RECONNECTION_TIME)
        return self.ceph.find_deadlock()

    def get_deadlock_start_time(self):
        now = read_boot_clock()
        ages = [request["age"] for request in self.ceph.list_blocked_requests()]
        return now - int(max(ages, default=0) * 10**9)

    def restart_servers(self):
        self.ceph.restart_mds()

    def kill_client(self, host):
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(self._process_descriptors[host], signal.SIGKILL)

    def evict_client(self, host):
        self.ceph.evict_client(f"host{host}")

    def _mount_all_hosts(self):
        # As systemd does. The agent needs it to abort a connection that blocks its daemon's exit.
        run_command("mount", "-t", "fusectl", "none", "/sys/fs/fuse/connections", check=False)
        self.enter_context(self.ceph)
        for host in self._hosts:
            self._mount_host(host)
            self.callback(self.kill_client, host)

    def _mount_host(self, host):
        client = f"host{host}"
        prefix = self._network.get_command_prefix(host)
        self.ceph.mount_client(client, self.get_mount_point(host), command_prefix=prefix)
        self._process_descriptors[host] = os.pidfd_open(self.ceph.get_client_pid(client))
