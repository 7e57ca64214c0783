"""What a scenario acts on: a cluster under load, and the log of the faults that it injects."""

import contextlib
import json
import random
import signal
import time

from .programs import read_boot_clock, wait_until

# Enough for the clients that failed over to return to their home nodes.
SETTLE_TIME = 2.0

# The states of a node whose last incarnation was declared dead.
DEAD_STATES = ("down", "joining")

# An eviction can follow a fault's end by one lease, and a fenced daemon's exit can block for 2 s.
MAX_EXIT_DELAY_NS = 6 * 10**9


class Experiment:
    def __init__(self, cluster, load, network, fault_path, seed, fence_delay):
        self.cluster = cluster
        self.nodes = cluster.nodes
        self.load = load
        self.network = network
        self.random = random.Random(seed)
        self._faults = []
        self._max_exit_delay_ns = MAX_EXIT_DELAY_NS + fence_delay * 10**9
        self._fault_path = fault_path
        fault_path.touch()

    @contextlib.contextmanager
    def record_fault(self, name, nodes=(), clients=(), **flags):
        """Records the block as a fault, which may end the sessions of `nodes` and `clients` only.

        The block may add to `nodes`. `flags` are the other fields of the fault file in
        docs/fault-tests.md.
        """
        fault = {"name": name, "start_ns": read_boot_clock(), **flags}
        fault["clients"] = [client.name for client in clients]
        try:
            yield fault
        finally:
            fault["nodes"] = [node.id for node in nodes]
            fault["end_ns"] = read_boot_clock()
            self._faults.append(fault)
            with self._fault_path.open("a") as file:
                print(json.dumps(fault), file=file)

    def describe_unexpected_exits(self):
        """A daemon may exit only in a fault of its node, with a code that the storage explains."""
        def is_expected(node, time_ns, code):
            return code in self.cluster.storage.expected_exit_codes and any(
                node.id in fault["nodes"]
                and fault["start_ns"] <= time_ns <= fault["end_ns"] + self._max_exit_delay_ns
                for fault in self._faults
            )

        return [
            f"node {node.id} exited with code={code} at time_ns={time_ns}"
            for node in self.nodes
            for time_ns, code in node.exits
            if not is_expected(node, time_ns, code)
        ]

    @contextlib.contextmanager
    def fail_nodes(self, name, nodes):
        """The block makes `nodes` fail. They restart only after they were declared dead."""
        with self.record_fault(name, nodes) as fault, contextlib.ExitStack() as stack:
            for node in nodes:
                stack.enter_context(node.suspend_restarts())
            yield
            self.wait_until_declared_dead(nodes)
            fault["stop_ns"] = max(node.get_stop_time(fault["start_ns"]) for node in nodes)

    def kill_nodes(self, *nodes):
        with self.fail_nodes("kill", nodes):
            for node in nodes:
                node.send_signal(signal.SIGKILL)

    def wait_until_declared_dead(self, nodes):
        observer = self.choose_node(*nodes)
        for node in nodes:
            self.wait_for_state(node, observer, *DEAD_STATES)

    def wait_for_state(self, node, observer, *states):
        wait_until(
            lambda: self.cluster.get_state(node, observer) in states,
            f"node {node.id} to be {' or '.join(states)}",
            poll_interval=0.2,
        )

    def choose_node(self, *excluded_nodes):
        return self.random.choice([node for node in self.nodes if node not in excluded_nodes])

    def iterate_targets(self, round_count=1):
        """Yields the recovery master and then another node; the cluster settles after each."""
        for _ in range(round_count):
            yield self.cluster.get_master()
            self.wait_until_settled()
            yield self.choose_node(self.cluster.get_master())
            self.wait_until_settled()

    def wait_until_settled(self):
        self.cluster.wait_until_all_active()
        time.sleep(SETTLE_TIME)
