"""Failures while clients change names, sizes and times, and nodes with stale caches of them."""

import functools
import signal
import time

from ..load import LoadSize
from ..scenario import register_scenario
from ..storage import FaultyStorage
from .recovery import fail_at_event

# Few objects, so that every node uses each name often.
TREE_LOAD = LoadSize(smb_session_count=24, object_count=2, think_time_ms=5)
TREE_ANSWERS = (
    "delete DIRECTORY_NOT_EMPTY",
    "link SUCCESS",
    "list SUCCESS",
    "open OBJECT_NAME_COLLISION",
    "set_size SUCCESS",
    "set_time SUCCESS",
    "stat OBJECT_NAME_NOT_FOUND",
    "stat SUCCESS",
    "use_old_handle FILE_CLOSED",
)

register_tree_scenario = functools.partial(register_scenario, load_size=TREE_LOAD)


@register_tree_scenario("names-kill", is_quick=True, node_count=4, required_answers=TREE_ANSWERS)
def kill_at_name_changes(experiment):
    """Nodes are killed as they create, rename and delete."""
    for event in ("files.creations", "files.renames_announced", "files.renames", "files.deletions"):
        fail_at_event(experiment, experiment.choose_node(), signal.SIGKILL, event)


@register_tree_scenario(
    "defect-cached-absence", defect="cached-absence", expected_rule="stale_name"
)
@register_tree_scenario("defect-cached-data", defect="cached-data", expected_rule="stale_data")
@register_tree_scenario(
    "defect-cached-size", is_quick=True, defect="cached-size", expected_rule="stale_size"
)
@register_tree_scenario("defect-cached-time", defect="cached-time", expected_rule="stale_time")
def run_without_faults(experiment):
    """The load runs for 5 s on nodes that reuse an answer of the storage for 100 ms."""
    time.sleep(5)


# On a local file system, a stat reads the storage.
register_fuse_tree_scenario = functools.partial(
    register_tree_scenario, needs_root=True, storage=FaultyStorage, fencing="kill"
)


@register_fuse_tree_scenario("names-kill-cached", node_count=4, required_answers=TREE_ANSWERS)
def kill_with_cached_entries(experiment):
    """Nodes are killed as they create, rename and delete, while directory records answer stats."""
    kill_at_name_changes(experiment)


@register_fuse_tree_scenario(
    "defect-unclaimed-write", defect="unclaimed-write", expected_rule="stale_size"
)
def run_without_claims(experiment):
    """The load runs for 5 s on nodes whose writes leave the cached entry as it is."""
    time.sleep(5)
