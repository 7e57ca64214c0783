"""Upgrades to a following release, which daemon/next_release.cmake builds."""

from ..programs import ScenarioFailure, wait_until
from ..scenario import register_scenario
from .handover import MOVABLE_LOAD, terminate_node

OLD_PROGRAM, NEW_PROGRAM = "godwitd-instrumented", "godwitd-next-release"


def install_program(experiment, node, program):
    node.install_program(program)
    with experiment.record_fault("SIGTERM", is_move=True):
        terminate_node(node)
    experiment.cluster.wait_until_all_active()


def check_upgraded_nodes(experiment, expected_ids):
    status = experiment.cluster.get_status(experiment.nodes[0])
    actual_ids = [node["id"] for node in status["nodes"] if node.get("has_later_release")]
    if actual_ids != expected_ids:
        raise ScenarioFailure(f"nodes {actual_ids} have a later release; expected {expected_ids}")


def count_new_messages(experiment, node):
    return experiment.cluster.get_event_counts(node)["node_next_version_messages"]


def finalize_upgrade(experiment, node, check=True):
    return experiment.cluster.run_cli(node, "cluster", "finalize-upgrade", check=check)


@register_scenario("rolling-upgrade", is_quick=True, needs_root=True, load_size=MOVABLE_LOAD)
def upgrade_nodes(experiment):
    """The nodes are upgraded in turn, with crashes and one step back, and the upgrade finalized."""
    first, second, third = experiment.nodes
    for node in first, second:
        install_program(experiment, node, NEW_PROGRAM)
    check_upgraded_nodes(experiment, [0, 1])
    refusal = finalize_upgrade(experiment, first, check=False)
    if "node 2 has max_cluster_version=5" not in refusal.stderr:
        raise ScenarioFailure(f"finalize-upgrade did not name the old node: {refusal}")
    for node in third, first:
        experiment.kill_nodes(node)
        experiment.wait_until_settled()

    install_program(experiment, third, NEW_PROGRAM)
    install_program(experiment, second, OLD_PROGRAM)
    check_upgraded_nodes(experiment, [0, 2])
    install_program(experiment, second, NEW_PROGRAM)
    if any(count_new_messages(experiment, node) for node in experiment.nodes):
        raise ScenarioFailure("a node has used the next version before the finalization")

    with experiment.record_fault("finalization", is_move=True):
        finalize_upgrade(experiment, third)
    for node in experiment.nodes:
        wait_until(lambda: count_new_messages(experiment, node), "a message of the next version")
    check_upgraded_nodes(experiment, [])
    experiment.kill_nodes(second)
    experiment.wait_until_settled()
