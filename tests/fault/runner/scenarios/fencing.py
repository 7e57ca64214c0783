"""Nodes that are still alive after their eviction."""

import contextlib
import os
import shutil
import signal
import time
import uuid

from ..programs import PROGRAM_DIRECTORY, ScenarioFailure, start_process, wait_until
from ..scenario import register_scenario
from .processes import pause_node

NO_KILL_TIMER = ("testing.kill_timer=false",)


def pause_with_write_in_flight(node):
    node.control.stalled_data_write_count = 0
    node.control.are_data_writes_stalled = True
    wait_until(lambda: node.control.stalled_data_write_count > 0, "a write")
    node.pause_process()
    node.control.are_data_writes_stalled = False


@register_scenario("late-write", fencing="succeed")
@register_scenario("late-write-agent", is_quick=True, fencing="kill", settings=NO_KILL_TIMER)
def fence_node_with_write_in_flight(experiment):
    """A node is paused with a write that has passed its lease check."""
    for node in experiment.iterate_targets():
        with experiment.fail_nodes("pause", [node]):
            pause_with_write_in_flight(node)
        node.send_signal(signal.SIGCONT)


@register_scenario("late-write-unfenced", is_quick=True, settings=NO_KILL_TIMER)
@register_scenario(
    "defect-no-fencing-wait",
    is_quick=True,
    settings=NO_KILL_TIMER,
    defect="no-fencing-wait",
    expected_rule="saved_data_lost",
)
def resume_node_with_write_in_flight(experiment):
    """Nothing can fence a paused node, so its locks must remain until its write has landed."""
    land_delayed_write(experiment, contextlib.nullcontext())
    # A late write is invisible if it lands between another client's read and write.
    land_delayed_write(experiment, restart_clients(experiment))


def land_delayed_write(experiment, landing_context):
    node = experiment.choose_node()
    with experiment.record_fault("pause", [node], extends_deadlines=True):
        pause_with_write_in_flight(node)
        # The write must land before the node reads of its eviction and restarts.
        node.control.is_control_loop_hung = True
        time.sleep(8)
        with landing_context:
            node.send_signal(signal.SIGCONT)
            time.sleep(0.5)
        node.control.is_control_loop_hung = False
    experiment.load.wait_until_ready()
    experiment.wait_until_settled()


@contextlib.contextmanager
def restart_clients(experiment):
    """No client runs during the block."""
    clients = list(experiment.load.clients)
    with experiment.record_fault("client crash", clients=clients):
        for client in clients:
            client.process.kill()
        time.sleep(0.5)  # Their last requests finish.
    yield
    for client in clients:
        experiment.load.start_client(client.index)


@register_scenario("cloned-node", is_quick=True, needs_root=True, fencing="fail")
def start_clone(experiment):
    """A copy of a host runs without a network, and the original pauses; no session may end."""
    for node in experiment.iterate_targets():
        with run_clone(node, experiment.network.get_address(node.id)):
            time.sleep(3)
        time.sleep(1)
        with experiment.record_fault("pause"):
            pause_node(node, 2)


@contextlib.contextmanager
def run_clone(node, address):
    """Runs a daemon with the node's configuration and disk, but another boot ID."""
    boot_id = uuid.uuid4()
    directory = node.directory.with_name(f"clone-{boot_id}")
    node.pause_process()
    shutil.copytree(node.directory, directory, ignore=shutil.ignore_patterns("*.sock", "*.log"))
    node.send_signal(signal.SIGCONT)
    (directory / "boot_id").write_text(f"{boot_id}\n")
    script = """ip link set lo up && ip address add "$1" dev lo && ip link add eth0 type bridge &&
        mount --bind boot_id /proc/sys/kernel/random/boot_id && exec "$2" --config godwitd.toml"""
    command = ["unshare", "--mount", "--net", "sh", "-c", script, "sh", address]
    environment = os.environ | {"GODWIT_FAULT_CONTROL": str(directory / "control")}
    with (directory / "godwitd.log").open("w") as log:
        daemon = PROGRAM_DIRECTORY / "godwitd-instrumented"
        clone = start_process(*command, daemon, cwd=directory, env=environment, stderr=log)
    yield
    if clone.poll() is not None:
        raise ScenarioFailure(f"the clone exited with code {clone.returncode}")
    clone.terminate()
    clone.wait()


@register_scenario("fence-agent-fails", fencing="fail", settings=NO_KILL_TIMER)
@register_scenario("fence-agent-hangs", fencing="hang", settings=NO_KILL_TIMER)
def confirm_death_after_agent_failure(experiment):
    """The locks outlast P3's deadline and status names the node, until it is confirmed dead."""
    node = experiment.choose_node()
    observer = experiment.choose_node(node)
    with experiment.fail_nodes("pause", [node]):
        with experiment.record_fault("fencing failure", extends_deadlines=True):
            pause_with_write_in_flight(node)
            time.sleep(18)
            status = wait_until(lambda: experiment.cluster.get_status(observer), "the status")
            entry = status["nodes"][node.id]
            if entry["state"] != "fencing" or "fencing_error" not in entry:
                raise ScenarioFailure(f"status={entry}; expected state fencing and an error")
            node.kill_process()
        experiment.cluster.run_cli(observer, "node", "confirm-dead", node.id)
    experiment.wait_until_settled()
