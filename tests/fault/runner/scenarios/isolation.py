"""A failed node affects only its own locks."""

import functools
import signal
import time

from ..scenario import register_scenario
from .fencing import NO_KILL_TIMER

# A bound of 0.5 s needs processors that no other scenario uses.
register_isolation_scenario = functools.partial(
    register_scenario, node_count=5, needs_whole_host=True
)


def start_unrelated_clients(experiment):
    experiment.load.start_client(0, options=["--unrelated"])
    experiment.load.start_client(1, options=["--unrelated"])
    experiment.load.wait_until_ready()
    time.sleep(1)


@register_isolation_scenario("isolation-silent-node", fencing="kill", is_quick=True)
def silence_node(experiment):
    """A node is silent until it is declared dead; clients of unrelated files continue."""
    start_unrelated_clients(experiment)
    for node in experiment.iterate_targets():
        with experiment.fail_nodes("pause", [node]):
            node.send_signal(signal.SIGSTOP)


@register_isolation_scenario(
    "isolation-agent-fails",
    fencing="fail",
    settings=NO_KILL_TIMER,
    is_quick=True,
)
def silence_node_without_agent(experiment):
    """A node is silent, and cannot be fenced for 8 s; clients of unrelated files continue."""
    start_unrelated_clients(experiment)
    node = experiment.choose_node()
    with experiment.fail_nodes("pause", [node]):
        node.send_signal(signal.SIGSTOP)
        time.sleep(8)
        node.kill_process()
        experiment.cluster.run_cli(experiment.choose_node(node), "node", "confirm-dead", node.id)
    experiment.wait_until_settled()


@register_isolation_scenario(
    "isolation-staggered-failures",
    fencing="slow",
    settings=NO_KILL_TIMER,
    needs_whole_host=False,
)
def silence_second_node_during_fence(experiment):
    """A node fails while another is being fenced, which must not delay that one's release."""
    first = experiment.choose_node(experiment.cluster.get_master())
    second = experiment.choose_node(experiment.cluster.get_master(), first)
    observer = experiment.choose_node(first, second)
    with experiment.record_fault("pause", [first]):
        first.send_signal(signal.SIGSTOP)
        time.sleep(7)
    with experiment.record_fault("pause", [second]):
        second.send_signal(signal.SIGSTOP)
        experiment.wait_for_state(second, observer, "fencing")
    experiment.wait_until_settled()
