"""Failures while nodes grant requests under delegations, and pass locks on by hand-offs."""

import dataclasses
import functools
import signal
import time

from ..load import LoadSize
from ..programs import wait_until
from ..scenario import register_scenario
from .clients import kill_clients
from .handover import drain_nodes
from .network import exclude_nodes, partition_network
from .recovery import RECOVERY_EVENTS, fail_at_event
from .recovery import kill_member_in_recovery, pause_master_in_recovery
from .scale import inject_overlapping_faults

REPETITIVE_LOAD = LoadSize(
    process_count=11,
    session_count=42,
    smb_session_count=28,
    object_count=2,
    think_time_ms=5,
    is_repetitive=True,
)

# The events of a data master, of a delegate, and of a node that receives a lock by a hand-off.
RECALL = "records.recalls"
DELEGATED_GRANT = "records.delegated_grants"
HAND_OFF = "records.hand_offs"

register_delegation_scenario = functools.partial(
    register_scenario, node_count=4, load_size=REPETITIVE_LOAD
)


def wait_for_all_events(experiment):
    """Returns the nodes on which each event occurs from now on. Fails if one does not occur."""
    get_counts = experiment.cluster.get_event_counts
    initial_counts = {node: get_counts(node) for node in experiment.nodes}

    def find_nodes():
        increases = {node: get_counts(node) - initial_counts[node] for node in experiment.nodes}
        nodes_by_event = {
            event: [node for node in experiment.nodes if increases[node][event.replace(".", "_")]]
            for event in (RECALL, DELEGATED_GRANT, HAND_OFF)
        }
        return all(nodes_by_event.values()) and nodes_by_event

    return wait_until(find_nodes, "recalls, delegated grants and hand-offs", poll_interval=0.2)


def iterate_roles(experiment):
    """Yields a data master, a delegate and a holder, each with the event of its role."""
    for event in (RECALL, DELEGATED_GRANT, HAND_OFF):
        yield experiment.random.choice(wait_for_all_events(experiment)[event]), event
    wait_for_all_events(experiment)


@register_delegation_scenario("delegation-kill", is_quick=True)
def kill_each_role(experiment):
    """Nodes are killed as they recall, grant under a delegation, and accept a hand-off."""
    for node, event in iterate_roles(experiment):
        fail_at_event(experiment, node, signal.SIGKILL, event)


@register_delegation_scenario("delegation-long-pause", fencing="succeed")
def pause_each_role(experiment):
    """A data master, a delegate and a holder are each paused until they are declared dead."""
    for node, event in iterate_roles(experiment):
        fail_at_event(experiment, node, signal.SIGSTOP, event)


@register_delegation_scenario("delegation-short-pause")
def pause_each_role_briefly(experiment):
    """A data master, a delegate and a holder are each paused for 1 s; no session may end."""
    for node, event in iterate_roles(experiment):
        with experiment.record_fault(event):
            node.control.signal_at_event(signal.SIGSTOP, event)
            node.wait_until_paused()
            time.sleep(1)
            node.send_signal(signal.SIGCONT)
        experiment.wait_until_settled()


@register_delegation_scenario("delegation-slow-recoveries", node_count=5)
def delay_recoveries(experiment):
    """A member delays each step of a recovery by 50 ms, while clients unlock and queue."""
    for event in RECOVERY_EVENTS * 3:
        wait_for_all_events(experiment)
        target = experiment.choose_node()
        member = experiment.choose_node(target)
        with experiment.fail_nodes(event, [target]):
            member.control.signal_at_event(signal.SIGSTOP, event)
            target.kill_process()
            member.wait_until_paused()
            time.sleep(0.05)
            member.send_signal(signal.SIGCONT)
        experiment.cluster.wait_until_all_active()
    wait_for_all_events(experiment)


@register_delegation_scenario("delegation-partition", needs_root=True, fencing="succeed")
def isolate_each_role(experiment):
    """A data master, a delegate and a holder are each cut off from the others, but not clients."""
    for node, _ in iterate_roles(experiment):
        others = exclude_nodes(experiment, [node])
        partition_network(experiment, [node], ([node], others), (others, [node]))
        experiment.wait_until_settled()


@register_delegation_scenario("delegation-partition-partial", needs_root=True, fencing="succeed")
def disconnect_each_role_from_one_peer(experiment):
    """One link fails, so recalls, hand-offs and releases overtake each other on the other links."""
    for node, _ in iterate_roles(experiment):
        peer = experiment.choose_node(node)
        partition_network(experiment, [node, peer], ([node], [peer]), ([peer], [node]))
        experiment.wait_until_settled()


def register_repetitive_variant(name, inject_faults, **options):
    @register_delegation_scenario(name, **options)
    @functools.wraps(inject_faults)
    def inject_faults_between_events(experiment):
        wait_for_all_events(experiment)
        inject_faults(experiment)
        wait_for_all_events(experiment)


register_repetitive_variant("delegation-client-crash", kill_clients)
register_repetitive_variant("delegation-random", inject_overlapping_faults, node_count=6)
register_repetitive_variant("delegation-second-failure", kill_member_in_recovery, node_count=5)
register_repetitive_variant("delegation-master-paused", pause_master_in_recovery, node_count=5)
register_repetitive_variant(
    "delegation-drain",
    drain_nodes,
    load_size=dataclasses.replace(REPETITIVE_LOAD, smb_session_count=0),
)


@register_delegation_scenario(
    "defect-incomplete-return", defect="incomplete-return", expected_rule="conflicting_grants"
)
@register_delegation_scenario(
    "defect-skipped-successor", defect="skipped-successor", expected_rule="waiter_overtaken"
)
def run_without_faults(experiment):
    """The repetitive load runs for 5 s."""
    time.sleep(5)
