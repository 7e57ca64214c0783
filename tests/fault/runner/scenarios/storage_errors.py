"""Storage calls on the share that fail, before or after they take effect."""

import contextlib
import errno
import functools
import time

from ..load import LoadSize
from ..programs import ScenarioFailure
from ..scenario import SCENARIOS, check_history, list_required_answers, register_scenario
from ..storage import FaultyStorage
from .replacing import REPLACING_ANSWERS

ERROR_LOAD = LoadSize(smb_session_count=24, object_count=4, think_time_ms=10, is_replacing=True)
MAX_LOSS_ROUND_COUNT = 8
# Lookups outnumber these calls, which therefore fail at a higher rate.
CHANGES = (
    "create", "flush", "fsync", "fsyncdir", "link", "mkdir", "rename", "rmdir", "setattr",
    "setxattr", "unlink", "write",
)

register_fuse_scenario = functools.partial(
    register_scenario,
    needs_root=True,
    storage=FaultyStorage,
    fencing="kill",
    load_size=ERROR_LOAD,
    required_answers=REPLACING_ANSWERS,
)


def apply_rules(experiment, rules):
    """Applies each rule, a pair of operations and options, to the share on every node for 8 s."""
    with contextlib.ExitStack() as stack:
        active_rules = [
            stack.enter_context(mount.add_rule(*operations, path="data/*/*", **options))
            for mount in experiment.cluster.storage.mounts
            for operations, options in rules
        ]
        time.sleep(8)
        if sum(rule.get_fault_count() for rule in active_rules) == 0:
            raise ScenarioFailure("expected a call that fails")


@register_fuse_scenario("storage-errors", is_quick=True)
def fail_random_calls(experiment):
    """Any call on the share can fail, before or after it takes effect; no session may end."""
    for after_effect in (False, True):
        options = {"error": errno.EIO, "after_effect": after_effect}
        rules = [((), options | {"probability": 0.002}), (CHANGES, options | {"probability": 0.02})]
        with experiment.record_fault("errors", causes_storage_errors=True):
            apply_rules(experiment, rules)
    experiment.wait_until_settled()


@register_fuse_scenario("storage-errors-kill", node_count=4)
def kill_nodes_during_errors(experiment):
    """Nodes are killed while calls on the share fail."""
    with experiment.record_fault("errors", causes_storage_errors=True):
        for mount in experiment.cluster.storage.mounts:
            mount.add_rule(*CHANGES, path="data/*/*", error=errno.EIO, probability=0.02)
        for node in experiment.iterate_targets(round_count=2):
            experiment.kill_nodes(node)
        for mount in experiment.cluster.storage.mounts:
            mount.disable_rules()
    experiment.wait_until_settled()


@register_fuse_scenario("storage-retransmissions", is_quick=True)
def retransmit_calls(experiment):
    """A change of a name takes effect and gets the error of its repetition; no request may fail."""
    options = {"after_effect": True, "probability": 0.1}
    creations = (("create", "mkdir", "link"), options | {"error": errno.EEXIST})
    removals = (("rename", "unlink", "rmdir"), options | {"error": errno.ENOENT})
    apply_rules(experiment, [creations, removals])
    experiment.wait_until_settled()


@register_scenario(
    "lost-writes",
    is_quick=True,
    load_size=ERROR_LOAD,
    required_answers=("close DISK_FULL", "flush DISK_FULL"),
)
def lose_writes(experiment):
    """Writes succeed and are lost. One sync reports that, or in the second half only one close."""
    scenario, directory = SCENARIOS["lost-writes"], experiment.cluster.configuration_path.parent
    # About one write in 60 ends in a failed close, so a slow host needs further rounds to show one.
    for _ in range(MAX_LOSS_ROUND_COUNT):
        run_loss_round(experiment)
        answer_counts = check_history(scenario, directory)["answer_counts"]
        if all(name in answer_counts for name in list_required_answers(scenario)):
            break
    experiment.wait_until_settled()


def run_loss_round(experiment):
    for is_reported_by_close in (False, True):
        with experiment.record_fault("lost writes", causes_storage_errors=True):
            for node in experiment.nodes:
                node.control.is_loss_reported_by_close = is_reported_by_close
                node.control.writes_per_lost_write = 20
            time.sleep(4)
            for node in experiment.nodes:
                node.control.writes_per_lost_write = 0
