"""Failures at chosen steps of recoveries, migrations and transactions."""

import signal
import time

from ..load import LoadSize
from ..programs import wait_until
from ..scenario import register_scenario

# At any time, some clients hold ranges of each counter file and others wait.
QUEUING_LOAD = LoadSize(session_count=70, object_count=8, think_time_ms=5)

RECOVERY_EVENTS = [f"recovery.{step}" for step in ("freeze", "select", "merge", "queue", "thaw")]


def wait_for_event(node):
    event = node.control.event_name.decode()
    wait_until(lambda: node.control.event_signal == 0, f"{event} on node {node.id}")


def fail_at_event(experiment, node, signal_number, event):
    with experiment.fail_nodes(event, [node]):
        node.control.signal_at_event(signal_number, event)
        wait_for_event(node)
    experiment.wait_until_settled()


def fail_after_first_failure(experiment, node, signal_number, event, first_signal=signal.SIGKILL):
    first_node = experiment.choose_node(node, experiment.cluster.get_master())
    with experiment.fail_nodes(event, [first_node, node]):
        node.control.signal_at_event(signal_number, event)
        first_node.send_signal(first_signal)
        wait_for_event(node)
    experiment.wait_until_settled()


@register_scenario("master-killed-in-recovery", is_quick=True, node_count=5)
def kill_master_in_recovery(experiment):
    """The recovery master is killed in each step of a recovery."""
    for event in RECOVERY_EVENTS:
        fail_after_first_failure(experiment, experiment.cluster.get_master(), signal.SIGKILL, event)


@register_scenario("master-paused-in-recovery", node_count=5)
def pause_master_in_recovery(experiment):
    """The recovery master is paused in each step of a recovery."""
    for event in RECOVERY_EVENTS:
        fail_after_first_failure(experiment, experiment.cluster.get_master(), signal.SIGSTOP, event)


@register_scenario("member-killed-in-recovery", node_count=5)
def kill_member_in_recovery(experiment):
    """A second node, not the master, is killed in each step of a recovery."""
    for event in RECOVERY_EVENTS:
        member = experiment.choose_node(experiment.cluster.get_master())
        fail_after_first_failure(experiment, member, signal.SIGKILL, event)


@register_scenario("second-silent-failure", node_count=4, fencing="kill")
def silence_master_after_first_failure(experiment):
    """A host goes silent, and then the master as it evicts, fences or thaws: P3's worst case."""
    for event in ("membership.proposal_won", "membership.fence_agent_success", "recovery.thaw"):
        master = experiment.cluster.get_master()
        fail_after_first_failure(experiment, master, signal.SIGSTOP, event, signal.SIGSTOP)


@register_scenario("joiner-killed", node_count=4)
def kill_joining_node(experiment):
    """A returning node is killed in the recovery that admits it."""
    for node, event in zip(experiment.nodes, RECOVERY_EVENTS[1:]):
        with experiment.record_fault(event, [node]):
            with experiment.fail_nodes("kill", [node]):
                node.kill_process()
                node.control.signal_at_event(signal.SIGKILL, event)
            wait_for_event(node)
        experiment.wait_until_settled()


@register_scenario("master-killed-in-transaction", is_quick=True)
@register_scenario(
    "defect-early-acknowledgement",
    is_quick=True,
    defect="early-acknowledgement",
    expected_rule="commit_not_visible",
)
def kill_master_in_transaction(experiment):
    """The master is killed after each step of a persistent transaction."""
    for step in ("prepared", "appended", "applied") * 3:
        master = experiment.cluster.get_master()
        fail_at_event(experiment, master, signal.SIGKILL, f"persistent.group_{step}")


@register_scenario("killed-in-migration", node_count=4)
def kill_node_in_migration(experiment):
    """A data master is killed as it sends a record."""
    for node in experiment.nodes:
        fail_at_event(experiment, node, signal.SIGKILL, "records.migrated")


@register_scenario(
    "shared-record-master-killed",
    is_quick=True,
    node_count=4,
    load_size=QUEUING_LOAD,
)
@register_scenario(
    "defect-reordered-waiters",
    is_quick=True,
    node_count=4,
    load_size=QUEUING_LOAD,
    defect="reordered-waiters",
    expected_rule="waiter_overtaken",
)
def kill_data_masters_with_waiters(experiment):
    """Each node is killed while the contended records hold other nodes' grants and waiters.

    All nodes have the counter files open, so their records are shared. Some of the clients are
    paused with the locks that they hold, so the others are queued.
    """
    paused_clients = experiment.load.clients[::3]
    for node in experiment.random.sample(experiment.nodes, len(experiment.nodes)):
        for client in paused_clients:
            client.process.send_signal(signal.SIGSTOP)
        time.sleep(0.5)
        experiment.kill_nodes(node)
        for client in paused_clients:
            client.process.send_signal(signal.SIGCONT)
        experiment.wait_until_settled()


@register_scenario(
    "defect-dropped-claim",
    is_quick=True,
    load_size=QUEUING_LOAD,
    defect="dropped-claim",
    expected_rule="conflicting_grants",
)
def probe_locks_after_recovery(experiment):
    """Node 1 is killed, and then a client tries to lock each file that the others hold."""
    experiment.kill_nodes(experiment.nodes[1])
    experiment.wait_until_settled()
    experiment.load.probe_held_files()
