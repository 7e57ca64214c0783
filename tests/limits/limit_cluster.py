"""A cluster whose nodes are hosts, each with its own mount of slow FUSE storage or of CephFS."""

import collections
import contextlib
import json
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ceph_storage import CEPHFS_AGENT, CephStorage
from promise_cluster import (BUILD_DIRECTORY, MONITORING_PORT, Cluster, Node,
                             enter_private_namespaces, get_node_host, run_command)
from slow_storage import SlowStorage

PASSWORD = "limit-sweep-password-1"
COMMAND_TIMEOUT = 120
# A node's mount appears at the storage's path. systemd mounts fusectl too.
MOUNT_SCRIPT = ('mount -t fusectl none /sys/fs/fuse/connections 2>/dev/null; '
                'mount --bind "$1" "$2" && shift 2 && exec "$@"')
FENCE_SCRIPT = ('id=$(sed -n "s/^nodename=//p"); [ -z "$id" ] || '
                'kill -KILL "$(cat "$1/server$id.pid")"')


class FuseStorage:
    """Each call takes `delay` seconds, except within `suspend_delay`.

    The fence agent ends the server of its target's mount, so that a killed process does not flush
    its files. A host that is powered off does not either.
    """

    fencing = "command"

    def __init__(self, directory, exit_stack, delay):
        self.root = directory / "backing"
        self._mounts_by_node = {}
        self._directory, self._exit_stack, self._delay = directory, exit_stack, delay
        agent = ["/bin/sh", "-c", FENCE_SCRIPT, "sh", str(directory)]
        self.settings = [f"cluster.fence_agent={json.dumps(agent)}"]

    @property
    def mounts(self):
        return list(self._mounts_by_node.values())

    def add_mount(self, node_id):
        """Returns the path of the node's mount."""
        return self._start_server(node_id, self._directory / f"mount{node_id}")

    def expect_fence(self, node_id):
        """Excludes the node's mount from `mounts` until it is replaced."""
        self._fenced_mount = self._mounts_by_node.pop(node_id)

    def replace_fenced_mount(self, node_id):
        self._fenced_mount.process.kill()
        run_command("umount", "--lazy", "--no-canonicalize", self._fenced_mount.mount_point)
        self.add_mount(node_id)

    def _start_server(self, node_id, mount_point):
        mount = self._exit_stack.enter_context(SlowStorage(self.root, mount_point, self._delay, 2))
        self._mounts_by_node[node_id] = mount
        (self._directory / f"server{node_id}.pid").write_text(str(mount.process.pid))
        return mount_point

    @contextlib.contextmanager
    def suspend_delay(self):
        for mount in self.mounts:
            mount.set_delay(0)
        yield
        for mount in self.mounts:
            mount.set_delay(self._delay)

    @contextlib.contextmanager
    def block_calls(self):
        with contextlib.ExitStack() as stack:
            for mount in self.mounts:
                stack.enter_context(mount.add_rule(block=True))
            yield

    @contextlib.contextmanager
    def record_log_calls(self):
        """Yields a function that lists the calls which have changed the cluster log."""
        with contextlib.ExitStack() as stack:
            rules = [stack.enter_context(mount.add_rule("create", "link", "fsyncdir",
                                                        path="cluster/log*"))
                     for mount in self.mounts]
            yield lambda: [call for rule in rules for call in rule.get_calls()]

    def take_call_counts(self):
        """Returns the calls of all nodes since the previous invocation, by operation."""
        return sum((mount.take_statistics().call_counts for mount in self.mounts),
                   collections.Counter())


class SingleHostStorage(FuseStorage):
    """All nodes run on one host, with one mount and `process` fencing."""

    fencing = "process"

    def __init__(self, directory, exit_stack, delay):
        super().__init__(directory, exit_stack, delay)
        self.settings = []

    def add_mount(self, node_id):
        if node_id == 0:
            self._start_server(node_id, self._directory / "cluster/storage")

    def expect_fence(self, node_id):
        """No mount is fenced."""

    replace_fenced_mount = expect_fence


class CephFuseStorage:
    """Has the interface of FuseStorage. It counts no calls."""

    fencing = "command"
    suspend_delay = contextlib.nullcontext
    take_call_counts = collections.Counter

    def __init__(self, directory, exit_stack):
        self._directory = directory
        self._ceph = exit_stack.enter_context(CephStorage(directory / "ceph", "192.0.2.254"))
        self._ceph.mount_client("observer", directory / "observer")
        self.root = directory / "observer/godwit"
        self.root.mkdir()
        agent = [str(CEPHFS_AGENT), "--conf", str(self._ceph.config_path)]
        self.settings = ["cluster.fencing=cephfs", f"cluster.fence_agent={json.dumps(agent)}",
                         "testing.kill_timer=true"]

    def add_mount(self, node_id):
        mount_point = self._directory / f"mount{node_id}"
        self._ceph.mount_client(f"node{node_id}", mount_point, ["--client_oc=false"])
        return mount_point / "godwit"

    def expect_fence(self, node_id):
        """No other method uses a node's mount."""

    def replace_fenced_mount(self, node_id):
        self._ceph.unmount_client(f"node{node_id}")
        self.add_mount(node_id)

    @contextlib.contextmanager
    def block_calls(self):
        self._ceph.run_ceph("osd", "pause")
        try:
            yield
        finally:
            self._ceph.run_ceph("osd", "unpause")


class LimitCluster(Cluster):
    """Commands run through `observer`, which no event affects."""

    def __init__(self, directory, storage, node_count, settings):
        self.storage = storage
        super().__init__(directory, node_count, storage.fencing,
                         ["io_thread_count=2", *storage.settings, *settings])
        self.peer, self.loaded_node, self.observer = self.nodes[:3]
        self.address_home_count = node_count

    def create_storage_directories(self):
        self.storage_directory.mkdir()
        self.storage.root.mkdir(exist_ok=True)
        for name in ("cluster", "data", "second", "third"):
            (self.storage.root / name).mkdir()
            (self.storage.root / name).chmod(0o700 if name == "cluster" else 0o777)

    def create_network(self, node):
        super().create_network(node)
        if mount_point := self.storage.add_mount(node.id):
            node.prefix += ["unshare", "--mount", "sh", "-c", MOUNT_SCRIPT, "sh", mount_point,
                            self.storage_directory]

    def run_checked(self, *arguments):
        """Returns the output of `godwit`. Raises RuntimeError unless its exit code is 0."""
        result = self.run_cli(self.observer, *arguments, timeout=COMMAND_TIMEOUT)
        if result.returncode != 0:
            raise RuntimeError(f"`godwit {' '.join(map(str, arguments))}` exited with "
                               f"{result.returncode}: {(result.stderr or result.stdout)[-300:]}")
        return result.stdout

    def run_json(self, *arguments):
        return json.loads(self.run_checked(*arguments, "--json"))

    def add_users(self, users):
        """They can write to the shares `data` and `second`."""
        def import_users(node):
            path = self.directory / f"users-{node.id}.csv"
            rows = (f"{user},{PASSWORD}\n" for user in users[node.id::len(self.nodes)])
            path.write_text("name,password\n" + "".join(rows))
            self.run_cli(node, "user", "import", path, timeout=COMMAND_TIMEOUT).check_returncode()

        with ThreadPoolExecutor() as executor:
            list(executor.map(import_users, self.nodes[:len(users)]))
        self.run_checked("share", "access", "data", "*", "write")
        self.add_share("second")

    def add_share(self, name):
        self.run_checked("share", "add", name, self.storage_directory / name, "--write", "*")

    def add_host(self):
        """Starts a further node, which has no public address of its own."""
        node = Node(len(self.nodes), self.directory)
        host = get_node_host(node.id)
        settings = [f"monitoring.address={host}:{MONITORING_PORT}"]
        if self.fencing == "command":
            settings.append(f"testing.host_id=host-{node.id}")
        run_command(BUILD_DIRECTORY / "bin/godwit", "cluster", "add-node", "--dir", self.directory,
                    "--host", host, *(f"--set={node.id}:{setting}" for setting in settings))
        self.create_network(node)
        self.run_checked("node", "reload")
        self.nodes.append(node)
        node.may_start.set()
        node.supervisor.start()

    def wait_until_settled(self, timeout=180):
        """Returns when every node is active and has one public address."""
        deadline = time.monotonic() + timeout
        self.wait_until_active(timeout)
        while True:
            nodes = self.run_json("status")["nodes"]
            if sum(len(node["public_addresses"]) == 1
                   and node["state"] == "active" for node in nodes) == self.address_home_count:
                return
            if time.monotonic() > deadline:
                raise TimeoutError(f"the addresses have not returned after {timeout=} s: {nodes}")
            time.sleep(0.2)

    def list_evicted_ids(self, start_time):
        return {int(node_id) for event_time, _, node_ids
                in self.list_log_events(r"view: .* evicted=\[(.+?)\]")
                if event_time >= start_time for node_id in node_ids.split(",")}


@contextlib.contextmanager
def start_limit_cluster(storage_name, node_count, is_single_host, settings):
    """`storage_name` is `cephfs`, or the milliseconds per call on FUSE. Requires root."""
    enter_private_namespaces()
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="limits-")))
        run_command("mount", "-t", "tmpfs", "-o", "mode=755,size=8g", "tmpfs", directory)
        stack.callback(run_command, "umount", "--lazy", directory)
        if storage_name == "cephfs":
            storage = CephFuseStorage(directory, stack)
        else:
            storage_class = SingleHostStorage if is_single_host else FuseStorage
            storage = storage_class(directory, stack, float(storage_name) / 1000)
        cluster = LimitCluster(directory / "cluster", storage, node_count, settings)
        with storage.suspend_delay():
            stack.enter_context(cluster)
            cluster.wait_until_settled()
        yield cluster
