"""All hosts lose power and boot again, under `command` fencing on network storage."""

import json
import subprocess
import time
import uuid

import pytest

from local_cluster import get_program_path, wait_until

# The agent only stores each request, and succeeds when the test has carried it out.
AGENT_SCRIPT = """
eval "$(cat)"
if [ "$action" = metadata ]; then exec echo '<action name="on"/> <action name="reboot"/>'; fi
request="$1/$action.$nodename.$$"
touch "$request"
while [ -e "$request" ]; do sleep 0.05; done
"""

BOOT_SCRIPT = """
mount --bind "$1" /proc/sys/kernel/random/boot_id && mount --bind cpuinfo /proc/cpuinfo &&
mount -t tmpfs tmpfs /sys/class && mkdir -p /sys/class/dmi/id &&
cp product_uuid /sys/class/dmi/id && exec "$0" --config godwitd.toml 2>> godwitd.log
"""


class Hosts:
    """Runs each node with a firmware UUID and processor flags, and a new boot ID at each start."""

    def __init__(self, cluster, request_directory, host_type):
        self.fenced_ids = set()
        self.node_ids = range(cluster.node_count)
        self.cluster = cluster
        self._request_directory = request_directory
        self._processes = {}
        # Each read of that file gives a new UUID. A container's boot ID is an ordinary file.
        self._boot_id_path = (
            "boot_id" if host_type == "container" else "/proc/sys/kernel/random/uuid")
        processor_flags = "fpu hypervisor" if host_type == "virtual" else "fpu"
        for node_id in self.node_ids:
            (self._get_directory(node_id) / "product_uuid").write_text(f"{uuid.uuid4()}\n")
            (self._get_directory(node_id) / "cpuinfo").write_text(f"flags\t: {processor_flags}\n")

    def power_on(self, *node_ids):
        for node_id in node_ids:
            (self._get_directory(node_id) / "boot_id").write_text(f"{uuid.uuid4()}\n")
            self._processes[node_id] = subprocess.Popen(
                ["unshare", "--mount", "sh", "-c", BOOT_SCRIPT, get_program_path("godwitd"),
                 self._boot_id_path], cwd=self._get_directory(node_id))

    def power_off(self, *node_ids):
        processes = [self._processes.pop(key) for key in node_ids if key in self._processes]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()

    def wait_until_active(self, timeout=90):
        def are_all_nodes_active():
            self._execute_requests()
            result = self.cluster.run_cli("--timeout", 1, "status", "--json", check=False)
            nodes = json.loads(result.stdout)["nodes"] if result.stdout else []
            return [node["state"] for node in nodes] == ["active"] * len(self.node_ids)

        wait_until(are_all_nodes_active, timeout)

    def _execute_requests(self):
        for path in self._request_directory.iterdir():
            action, node_id, _ = path.name.split(".")
            self.fenced_ids.add(int(node_id))
            self.power_off(int(node_id))
            if action == "reboot":
                self.power_on(int(node_id))
            path.unlink()

    def _get_directory(self, node_id):
        return self.cluster.directory / "nodes" / str(node_id)


@pytest.fixture
def start_hosts(start_slow_cluster, tmp_path, exit_stack):
    """A function (node_count, host_type, agent_script) that returns Hosts with active nodes."""

    def start(node_count, host_type, agent_script):
        agent_path, request_directory = tmp_path / "agent", tmp_path / "requests"
        agent_path.write_text(agent_script)
        request_directory.mkdir()
        agent = json.dumps(["/bin/sh", str(agent_path), str(request_directory)])
        cluster, _ = start_slow_cluster(node_count, arguments=[
            "--set", "cluster.fencing=command", "--set", f"cluster.fence_agent={agent}"])
        cluster.stop()
        hosts = Hosts(cluster, request_directory, host_type)
        exit_stack.callback(hosts.power_off, *hosts.node_ids)
        hosts.power_on(*hosts.node_ids)
        hosts.wait_until_active()
        return hosts

    return start


@pytest.mark.parametrize("host_type", ["physical", "virtual", "container"])
def test_all_nodes_return_after_a_power_loss(start_hosts, host_type):
    """A virtual machine may be a clone whose original runs, and a container's kernel may too."""
    needs_agent = host_type != "physical"
    hosts = start_hosts(3, host_type, AGENT_SCRIPT if needs_agent else "exit 1")
    cluster = hosts.cluster
    with cluster.connect() as session, session.open("data", "file", "w", "", "create") as handle:
        handle.write(0, b"saved")

    hosts.power_off(*hosts.node_ids)
    hosts.power_on(*hosts.node_ids)
    hosts.wait_until_active()
    assert hosts.fenced_ids == (set(hosts.node_ids) if needs_agent else set())
    with cluster.connect() as session, session.open("data", "file", "r", "") as handle:
        assert handle.read(0, 10) == b"saved"


@pytest.mark.parametrize("node_count, agent_script", [
    (3, AGENT_SCRIPT.replace('<action name="reboot"/>', "")), (1, AGENT_SCRIPT)],
    ids=["agent_without_reboot", "one_node"])
def test_virtual_machines_without_a_power_cycle_await_their_death_files(
        start_hosts, node_count, agent_script):
    """Each may be a clone whose original is only paused."""
    hosts = start_hosts(node_count, "virtual", agent_script)
    hosts.power_off(*hosts.node_ids)
    host_paths = list(hosts.cluster.share_directory.parent.glob("cluster/incarnations/*.host"))
    hosts.power_on(*hosts.node_ids)
    time.sleep(10)  # Beyond the timeout of a takeover.
    assert not hosts.cluster.run_cli("--timeout", 1, "status", "--json", check=False).stdout
    for path in host_paths:
        path.with_suffix(".dead").touch()
    hosts.wait_until_active(30)
    assert not hosts.fenced_ids
