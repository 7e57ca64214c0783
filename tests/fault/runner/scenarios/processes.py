"""Daemons that are killed, paused or partly hung, and clocks that step."""

import contextlib
import signal
import time

from ..programs import wait_until
from ..scenario import register_scenario


def pause_node(node, duration):
    node.send_signal(signal.SIGSTOP)
    time.sleep(duration)
    node.send_signal(signal.SIGCONT)


@register_scenario("kill", is_quick=True)
@register_scenario("kill-remote", fencing="kill")
def kill_nodes(experiment):
    """A node is killed, and stays down until it is declared dead."""
    for node in experiment.iterate_targets():
        experiment.kill_nodes(node)


@register_scenario("fast-restart")
@register_scenario("fast-restart-remote", is_quick=True, fencing="succeed")
def restart_nodes(experiment):
    """A node is killed and restarts before its silence is noticed."""
    for node in experiment.iterate_targets(round_count=2):
        with experiment.record_fault("restart", [node]):
            node.kill_process()


@register_scenario("kill-all")
def kill_all_nodes(experiment):
    """All nodes are killed at once and restart."""
    for _ in range(3):
        with experiment.record_fault("kill", experiment.nodes), contextlib.ExitStack() as stack:
            for node in experiment.nodes:
                stack.enter_context(node.suspend_restarts())
                node.send_signal(signal.SIGKILL)
            time.sleep(0.5)
        experiment.wait_until_settled()


@register_scenario("restart-all")
def terminate_all_nodes(experiment):
    """All nodes get SIGINT, and then SIGTERM, at once and restart."""
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        pids = {node.get_pid() for node in experiment.nodes}
        with experiment.record_fault(signal_number.name, experiment.nodes):
            for node in experiment.nodes:
                node.send_signal(signal_number)
            wait_until(
                lambda: pids.isdisjoint(node.get_pid() for node in experiment.nodes), "the exits"
            )
        experiment.wait_until_settled()


@register_scenario("short-pause", is_quick=True)
def pause_briefly(experiment):
    """A node is paused for 1 s, which must cost no session."""
    for node in experiment.iterate_targets():
        with experiment.record_fault("pause"):
            pause_node(node, 1)


@register_scenario("borderline-pause", fencing="succeed")
def pause_until_lease_ends(experiment):
    """A node resumes at about the time of its eviction."""
    for node in experiment.iterate_targets(round_count=3):
        with experiment.record_fault("pause", [node]):
            pause_node(node, experiment.random.uniform(2.6, 3.3))


@register_scenario("long-pause", is_quick=True, node_count=4)
@register_scenario("long-pause-remote", node_count=4, fencing="succeed")
@register_scenario("long-pause-agent", fencing="kill", settings=("testing.kill_timer=false",))
def pause_until_declared_dead(experiment):
    """A node is paused until it is declared dead."""
    for node in experiment.iterate_targets():
        with experiment.fail_nodes("pause", [node]):
            node.send_signal(signal.SIGSTOP)
        node.send_signal(signal.SIGCONT)


def hang_thread(experiment, flag):
    for node in experiment.iterate_targets():
        with experiment.record_fault(flag, [node]):
            setattr(node.control, flag, True)
            experiment.wait_until_declared_dead([node])
            setattr(node.control, flag, False)


@register_scenario("hung-record-loop", is_quick=True)
def hang_record_loop(experiment):
    """A node's record loop hangs while its other threads run."""
    hang_thread(experiment, "is_record_loop_hung")


@register_scenario("hung-control-loop", fencing="succeed")
def hang_control_loop(experiment):
    """A node's control loop hangs while its other threads run."""
    hang_thread(experiment, "is_control_loop_hung")


@register_scenario("clock-steps", is_quick=True)
def step_clocks(experiment):
    """The nodes' calendar clocks step by up to a year, also before a recovery."""
    def step_all_clocks():
        for node in experiment.nodes:
            magnitude = experiment.random.choice((5, 3600, 365 * 86400))
            node.control.wall_clock_offset_s = experiment.random.choice((-1, 1)) * magnitude

    for _ in range(8):
        step_all_clocks()
        time.sleep(0.5)
    target = experiment.choose_node()
    with experiment.fail_nodes("pause", [target]):
        target.send_signal(signal.SIGSTOP)
        time.sleep(0.05)
        step_all_clocks()
    experiment.wait_until_settled()
