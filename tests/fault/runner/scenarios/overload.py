"""Nodes that are slow, and must not be taken for dead."""

import contextlib
import os
import time
from pathlib import Path

from ..programs import start_process
from ..scenario import register_scenario

STARVATION_TIME = 10.0  # Longer than every timeout that evicts a node which is not overloaded.
BUSY_PROCESS_COUNT = 8


def schedule_threads(node, name_prefix, policy, processors):
    for task in Path(f"/proc/{node.get_pid()}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # The thread has ended.
            if (task / "comm").read_text().startswith(name_prefix):
                os.sched_setaffinity(int(task.name), processors)
                os.sched_setscheduler(int(task.name), policy, os.sched_param(0))


@contextlib.contextmanager
def starve_record_loop(experiment, node):
    """Gives the loop under 0.1% of one processor. No session may end because of that."""
    processors = os.sched_getaffinity(0)
    busy_processors = {max(processors)}
    with contextlib.ExitStack() as stack:
        stack.enter_context(experiment.record_fault("starvation"))
        stack.callback(schedule_threads, node, "", os.SCHED_OTHER, processors)
        for _ in range(BUSY_PROCESS_COUNT):
            process = stack.enter_context(start_process("sh", "-c", "while :; do :; done"))
            stack.callback(process.kill)
            os.sched_setaffinity(process.pid, busy_processors)
        schedule_threads(node, "record", os.SCHED_IDLE, busy_processors)
        yield
        time.sleep(STARVATION_TIME)


@register_scenario("starved-record-loop", is_quick=True, needs_root=True, node_count=4)
def starve_nodes(experiment):
    """A record loop gets almost no processor time, also during a recovery."""
    with starve_record_loop(experiment, experiment.cluster.get_master()):
        pass
    experiment.wait_until_settled()
    master = experiment.cluster.get_master()
    starved_node = experiment.choose_node(master)
    target = experiment.choose_node(master, starved_node)
    with starve_record_loop(experiment, starved_node), experiment.record_fault("kill", [target]):
        target.kill_process()
    experiment.wait_until_settled()


@register_scenario("starved-in-allocator", needs_root=True)
def starve_lock_holder(experiment):
    """A record loop gets almost no processor time while it holds the lock of its heap."""
    node = experiment.cluster.get_master()
    node.control.is_record_loop_in_allocator = True
    time.sleep(0.1)
    with starve_record_loop(experiment, node):
        pass
    node.control.is_record_loop_in_allocator = False
    experiment.wait_until_settled()
