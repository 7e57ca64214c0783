"""A cluster whose nodes are hosts on one Ethernet bridge, each in its own network namespace."""

import contextlib
import ctypes
import json
import os
import subprocess
import uuid

from local_cluster import LocalCluster, get_program_path, run_program, wait_until


def run_ip(arguments):
    return subprocess.check_output(["ip", *arguments.split()], text=True)


def set_namespace(namespace_file):
    if ctypes.CDLL(None, use_errno=True).setns(namespace_file.fileno(), 0) != 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


class NamespaceCluster(LocalCluster):
    """Requires root. From `start` to `stop`, the calling thread is the clients' host."""

    def __init__(self, directory, subnet, public_interface="eth0", command_prefix=(),
                 node_count=3, address_count=None, settings=(), program_directory=None):
        """`subnet` is an address with a prefix length, and `{}` in place of the host number.

        With public_interface="eth1", each host has a second link, for its public addresses.
        """
        super().__init__(directory, node_count)
        self._address_count = address_count
        self._settings = settings
        self._program_directory = program_directory or get_program_path("godwitd").parent
        self._subnet = subnet
        self._command_prefix = command_prefix
        self._public_interface = public_interface
        self._namespace = f"godwit-{uuid.uuid4().hex[:8]}"
        self._cleanup = contextlib.ExitStack()

    @staticmethod
    def is_supported():
        return subprocess.run(["unshare", "--net", "true"], capture_output=True).returncode == 0

    def start(self):
        self._create_network()
        self._create_configuration()
        for node_id in range(self.node_count):
            self.start_node(node_id)
        wait_until(lambda: all(map(self._reports_all_nodes_active, range(self.node_count))))

    def stop(self):
        self._cleanup.close()

    def start_node(self, node_id):
        """Returns before the node is a member."""
        config_path = self._get_node_config_path(node_id)
        command = ["ip", "netns", "exec", f"{self._namespace}-{node_id}", *self._command_prefix]
        with config_path.with_suffix(".log").open("a") as log:
            process = subprocess.Popen(
                [*command, self._program_directory / "godwitd", "--config", config_path], stderr=log
            )
        self._cleanup.enter_context(process)
        self._cleanup.callback(process.kill)

    def attach_link(self, process_id, name):
        """Moves the link `name` from the namespace of a process to the bridge."""
        subprocess.run(["nsenter", "--target", str(process_id), "--net",
                        "ip", "link", "set", name, "netns", self._namespace], check=True)
        run_ip(f"-n {self._namespace} link set {name} master eth0 up")

    def set_link_state(self, node_id, state):
        run_ip(f"-n {self._namespace} link set port{node_id} {state}")

    def drop_tcp_packets(self, sender_id, recipient_id, keeps_heartbeats=False):
        address = self._subnet.format(10 + recipient_id).partition("/")[0]
        for ports in ["sport 4450", "dport 4450"] if keeps_heartbeats else [""]:  # `peer_address`.
            run_ip(f"-n {self._namespace}-{sender_id} rule add to {address} ipproto tcp {ports} "
                   "blackhole")

    def isolate_node(self, node_id):
        """Drops all packets between this node and its peers. Its clients and storage remain."""
        for peer_id in set(range(self.node_count)) - {node_id}:
            self.disconnect_nodes(node_id, peer_id)

    def disconnect_nodes(self, node_id, peer_id):
        for sender_id, recipient_id in ((node_id, peer_id), (peer_id, node_id)):
            address = self._subnet.format(10 + recipient_id).partition("/")[0]
            run_ip(f"-n {self._namespace}-{sender_id} rule add to {address} blackhole")

    def set_second_link_state(self, node_id, state):
        run_ip(f"-n {self._namespace} link set second{node_id} {state}")

    def resolve_peer_address_to_second_link(self, node_id):
        """Gives the peers the ARP entry that they have if the second link answers first."""
        [link] = json.loads(run_ip(f"-n {self._namespace}-{node_id} -json link show dev eth1"))
        address = self._subnet.format(10 + node_id).partition("/")[0]
        for peer_id in set(range(self.node_count)) - {node_id}:
            run_ip(f"-n {self._namespace}-{peer_id} neighbor replace {address} dev eth0 "
                   f"lladdr {link['address']} nud reachable")

    def list_interface_addresses(self, node_id):
        [link] = json.loads(run_ip(
            f"-n {self._namespace}-{node_id} -json address show dev {self._public_interface}"))
        return [address["local"] for address in link["addr_info"]]

    def list_permanent_routes(self, node_id):
        """Returns the destination and metric of each route in the cluster's address family."""
        family = "-6" if ":" in self._subnet else "-4"
        routes = json.loads(run_ip(f"-n {self._namespace}-{node_id} {family} -json route show"))
        return {(route["dst"], route.get("metric")) for route in routes if "expires" not in route}

    def _reports_all_nodes_active(self, node_id):
        result = self.run_cli("--node", node_id, "--timeout", 1, "status", "--json", check=False)
        return result.stdout and all(
            node["state"] == "active" for node in json.loads(result.stdout)["nodes"])

    def _create_network(self):
        self._add_namespace(self._namespace)
        run_ip(f"-n {self._namespace} link add eth0 address 02:00:00:00:00:01 type bridge")
        self._configure_host(self._namespace, host_number=1)
        for node_id in range(self.node_count):
            namespace = f"{self._namespace}-{node_id}"
            self._add_namespace(namespace)
            run_ip(
                f"-n {self._namespace} link add port{node_id} master eth0 up "
                f"type veth peer eth0 netns {namespace}"
            )
            self._configure_host(namespace, host_number=10 + node_id)
            if self._public_interface == "eth1":
                run_ip(f"-n {self._namespace} link add second{node_id} master eth0 up "
                       f"type veth peer eth1 netns {namespace}")
                run_ip(f"-n {namespace} link set eth1 up")
        original_file = self._cleanup.enter_context(open("/proc/thread-self/ns/net"))
        self._cleanup.callback(set_namespace, original_file)
        with open(f"/run/netns/{self._namespace}") as namespace_file:
            set_namespace(namespace_file)

    def _add_namespace(self, namespace):
        run_ip(f"netns add {namespace}")
        self._cleanup.callback(run_ip, f"netns delete {namespace}")

    def _configure_host(self, namespace, host_number):
        flags = "nodad" if ":" in self._subnet else ""
        run_ip(f"-n {namespace} link set eth0 up")
        run_ip(f"-n {namespace} address add {self._subnet.format(host_number)} dev eth0 {flags}")

    def _get_public_subnet(self):
        return self._subnet

    def _create_configuration(self):
        storage_directory = self.share_directory.parent
        arguments = ["--dir", self.directory, "--storage", storage_directory]
        settings = ["cluster.fencing=command", 'cluster.fence_agent=["/bin/true"]',
                    f"public_interface={self._public_interface}", "state_directory=state"]
        for node_id in range(self.node_count):
            arguments += ["--host", self._subnet.format(10 + node_id).partition("/")[0]]
            settings.append(f"{node_id}:testing.host_id=host-{node_id}")
        for index in range(self._address_count or self.node_count):
            arguments += ["--public-address", self._get_public_subnet().format(100 + index)]
        settings += [*self._settings, *self.common_settings]
        arguments += [f"--set={setting}" for setting in settings]
        run_program(self._program_directory / "godwit", "cluster", "create", *arguments)
        self.share_directory.mkdir(parents=True)
        (storage_directory / "cluster").mkdir()
        run_program(self._program_directory / "godwitd", "--config", self._get_node_config_path(0),
                    "--create-cluster")

    def _get_node_config_path(self, node_id):
        return self.directory / "nodes" / str(node_id) / "godwitd.toml"
