"""What a scenario acts on: a cluster under load, and the log of the faults that it injects."""

import contextlib
import json
import random
import signal
import time

from .programs import wait_until

# Enough for the clients that failed over to return to their home nodes.
SETTLE_TIME = 2.0

# The states of a node whose last incarnation was declared dead.
DEAD_STATES = ("down", "joining")


def read_boot_clock():
    return time.clock_gettime_ns(time.CLOCK_BOOTTIME)


class Experiment:
    def __init__(self, cluster, load, network, fault_path, seed):
        self.cluster = cluster
        self.nodes = cluster.nodes
        self.load = load
        self.network = network
        self.random = random.Random(seed)
        self._fault_path = fault_path
        fault_path.touch()

    @contextlib.contextmanager
    def record_fault(self, name, nodes=(), clients=(), **flags):
        """Records the block as a fault, which may end the sessions of `nodes` and `clients` only.

        The block may add to `nodes`. `flags` are the other fields of the fault file in
        docs/fault-tests.md.
        """
        fault = {"name": name, "start_ns": read_boot_clock(), **flags}
        if nodes and self.cluster.storage.resets_times_at_eviction:
            fault["resets_times"] = True
        fault["clients"] = [client.name for client in clients]
        try:
            yield
        finally:
            fault["nodes"] = [node.id for node in nodes]
            with self._fault_path.open("a") as file:
                print(json.dumps(fault | {"end_ns": read_boot_clock()}), file=file)

    @contextlib.contextmanager
    def fail_nodes(self, name, nodes):
        """The block makes `nodes` fail. They restart only after they were declared dead."""
        with self.record_fault(name, nodes), contextlib.ExitStack() as stack:
            for node in nodes:
                stack.enter_context(node.suspend_restarts())
            yield
            self.wait_until_declared_dead(nodes)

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
