"""Failures while clients replace and delete files, and administrators force closes."""

import dataclasses
import functools
import signal
import time

from ..load import LoadSize
from ..programs import ScenarioFailure
from ..scenario import register_scenario
from .clients import kill_clients
from .delegation import REPETITIVE_LOAD, delay_recoveries, kill_each_role
from .network import disconnect_two_nodes, isolate_node
from .processes import kill_all_nodes, terminate_all_nodes
from .recovery import fail_at_event
from .scale import inject_overlapping_faults, saturate_cluster

REPLACING_LOAD = LoadSize(smb_session_count=24, object_count=6, think_time_ms=5, is_replacing=True)
DELEGATING_LOAD = dataclasses.replace(REPETITIVE_LOAD, is_replacing=True)
REPLACING_ANSWERS = (
    "delete SUCCESS",
    "open DELETE_PENDING",
    "read FILE_CLOSED",
    "replace ACCESS_DENIED",
    "replace SUCCESS",
)

# Before and after the storage's rename, before its unlink, and before a forced close.
EVENTS = ("files.renames_announced", "files.renames", "files.deletions", "inspection.forced_closes")

register_replacing_scenario = functools.partial(
    register_scenario, node_count=4, load_size=REPLACING_LOAD, required_answers=REPLACING_ANSWERS
)


@register_replacing_scenario("replacing-kill")
def kill_at_each_event(experiment):
    """Nodes are killed as they rename, delete and force a close."""
    for event in EVENTS * 3:
        fail_at_event(experiment, experiment.choose_node(), signal.SIGKILL, event)


@register_replacing_scenario("replacing-long-pause", fencing="succeed")
def pause_at_each_event(experiment):
    """Nodes are paused as they rename, delete and force a close, until they are declared dead."""
    for event in EVENTS:
        fail_at_event(experiment, experiment.choose_node(), signal.SIGSTOP, event)


@register_replacing_scenario(
    "replacing-drain", load_size=dataclasses.replace(REPLACING_LOAD, smb_session_count=0)
)
def drain_nodes_repeatedly(experiment):
    """Sessions move 40 times as they rename, delete and are closed; no other session may end."""
    for node in experiment.nodes * 10:
        observer = experiment.choose_node(node)
        with experiment.record_fault("drain", is_move=True):
            experiment.cluster.run_cli(observer, "node", "drain", node.id)
            experiment.cluster.run_cli(observer, "node", "enable", node.id)


@register_replacing_scenario(
    "replacing-connection-resets",
    needs_root=True,
    load_size=dataclasses.replace(DELEGATING_LOAD, smb_session_count=0),
)
def reset_connections(experiment):
    """For 20 s, connections of clients and between nodes are reset; no session may be lost."""
    with experiment.record_fault("resets"):
        for node in experiment.nodes:
            experiment.network.reset_connections(node.id, packet_count=1000)
        time.sleep(20)
        experiment.network.restore_connectivity()
    experiment.wait_until_settled()
    counts = [experiment.cluster.get_event_counts(node) for node in experiment.nodes]
    if not all(count["sessions_resumed"] for count in counts):
        raise ScenarioFailure("expected a resumed session on each node")


def register_variant(name, inject_faults, **options):
    register_replacing_scenario(f"replacing-{name}", **options)(inject_faults)


register_variant("client-crash", kill_clients)
register_variant(
    "contention", saturate_cluster, load_size=dataclasses.replace(REPLACING_LOAD, think_time_ms=0)
)
register_variant("delegation-kill", kill_each_role, load_size=DELEGATING_LOAD)
register_variant("kill-all", kill_all_nodes, is_quick=True)
register_variant("partition", isolate_node, needs_root=True, fencing="succeed")
register_variant("partition-partial", disconnect_two_nodes, needs_root=True, fencing="succeed")
register_variant("random", inject_overlapping_faults, node_count=6)
register_variant("restart-all", terminate_all_nodes)
register_variant("slow-recoveries", delay_recoveries, node_count=5, load_size=DELEGATING_LOAD)


@register_replacing_scenario(
    "defect-open-target-replaced", defect="open-target-replaced", expected_rule="replaced_file_used"
)
@register_replacing_scenario(
    "defect-skipped-deletion", defect="skipped-deletion", expected_rule="deleted_file_opened"
)
@register_replacing_scenario(
    "defect-skipped-forced-close", defect="skipped-forced-close", expected_rule="closed_handle_used"
)
def run_without_faults(experiment):
    """The replacing load runs for 5 s."""
    time.sleep(5)
