"""Planned moves of sessions, and failures during them."""

import re
import signal
import time

from ..load import LoadSize
from ..programs import ScenarioFailure, wait_until
from ..scenario import register_scenario
from .recovery import wait_for_event

# An SMB session at a node's fixed address cannot move, so a drain would wait for it. Connections
# to public addresses move only between network namespaces.
NATIVE_LOAD = LoadSize(smb_session_count=0)
MOVABLE_LOAD = LoadSize(has_public_smb_clients=True)


@register_scenario("drain", is_quick=True, load_size=NATIVE_LOAD)
def drain_nodes(experiment):
    """A node is drained and enabled again, which must cost no session."""
    for node in experiment.iterate_targets():
        observer = experiment.choose_node(node)
        with experiment.record_fault("drain", is_move=True):
            experiment.cluster.run_cli(observer, "node", "drain", node.id)
            time.sleep(1)
            experiment.cluster.run_cli(observer, "node", "enable", node.id)


@register_scenario("drain-smb")
def drain_nodes_with_smb_sessions(experiment):
    """A node is drained by force, which moves its native sessions and closes its SMB sessions."""
    for node in experiment.iterate_targets():
        observer = experiment.choose_node(node)
        with experiment.record_fault("forced drain", smb_nodes=[node.id]):
            experiment.cluster.drain_by_force(observer, node)
        time.sleep(1)
        experiment.cluster.run_cli(observer, "node", "enable", node.id)


@register_scenario("rolling-restart-smb", is_quick=True, needs_root=True, load_size=MOVABLE_LOAD)
@register_scenario("rolling-restart", load_size=NATIVE_LOAD)
def terminate_nodes(experiment):
    """Each node in turn gets SIGTERM and restarts, which must cost no session."""
    for node in experiment.nodes:
        with experiment.record_fault("SIGTERM", is_move=True):
            terminate_node(node)
        experiment.wait_until_settled()
    check_connection_moves(experiment)


@register_scenario("rolling-restart-fixed-smb")
def terminate_nodes_with_fixed_smb_sessions(experiment):
    """Each node in turn gets SIGTERM, and closes the SMB sessions at its fixed address."""
    for node in experiment.nodes:
        observer, pid = experiment.choose_node(node), node.get_pid()
        with experiment.record_fault("SIGTERM", smb_nodes=[node.id]):
            node.send_signal(signal.SIGTERM)
            time.sleep(6)  # The stop waits for the locks that the SMB sessions never release.
            experiment.cluster.run_cli(observer, "node", "drain", node.id, "--force", check=False)
            wait_until(lambda: node.get_pid() != pid, "the exit")
        experiment.cluster.run_cli(observer, "node", "enable", node.id)
        experiment.wait_until_settled()


def check_connection_moves(experiment):
    logs = "".join((node.directory / "godwitd.log").read_text() for node in experiment.nodes)
    move_counts = re.findall(r"handed SMB connections over: .* connection_count=(\d+)", logs)
    move_count, session_count = sum(map(int, move_counts)), experiment.load.size.smb_session_count
    if move_count < session_count:
        raise ScenarioFailure(f"{move_count} SMB connections have moved; expected {session_count}")


def terminate_node(node):
    pid = node.get_pid()
    node.send_signal(signal.SIGTERM)
    wait_until(lambda: node.get_pid() != pid, "the exit")


def kill_during_drain(experiment, source, target, step):
    observer = experiment.choose_node(source, target)
    options = ["--force"] if experiment.load.size.smb_session_count else []
    drain = experiment.record_fault("drain", smb_nodes=[source.id])
    with drain, experiment.fail_nodes(step, [target]):
        target.control.signal_at_event(signal.SIGKILL, f"handover.{step}")
        experiment.cluster.run_cli(observer, "node", "drain", source.id, *options, check=False)
        wait_for_event(target)
    experiment.cluster.run_cli(observer, "node", "enable", source.id)
    experiment.wait_until_settled()


@register_scenario("handover-source-killed-smb")
@register_scenario("handover-source-killed", load_size=NATIVE_LOAD)
def kill_handover_source(experiment):
    """A draining node is killed in each step of the handover."""
    for step in ("quiesced", "copied", "committed", "completed"):
        source = experiment.choose_node()
        kill_during_drain(experiment, source, source, step)


@register_scenario("handover-destination-killed-smb")
@register_scenario("handover-destination-killed", load_size=NATIVE_LOAD)
def kill_handover_destination(experiment):
    """A node that receives sessions is killed in each step of the handover."""
    def has_each_node_an_address():
        status = experiment.cluster.get_status(experiment.nodes[1])
        return status and all(entry.get("public_addresses") for entry in status["nodes"])

    for step in ("prepared", "imported"):
        # Of equally loaded nodes, the first takes over the address and its sessions.
        wait_until(has_each_node_an_address, "the failback")
        kill_during_drain(experiment, experiment.nodes[2], experiment.nodes[0], step)
