"""Shares that are added, changed and removed, and their mounts that disappear."""

import time

from ..programs import ScenarioFailure, wait_until
from ..scenario import register_scenario
from ..storage import DetachableStorage
from .replacing import REPLACING_ANSWERS, REPLACING_LOAD
from .storage_errors import register_fuse_scenario


def move_clients(load, clients, share):
    """Replaces each of `clients` by one that uses `share`, and returns the new ones."""
    for client in clients:
        client.process.terminate()
    wait_until(lambda: all(client.process.poll() is not None for client in clients), "the logoffs")
    successors = [load.start_client(client.index, share=share) for client in clients]
    load.wait_until_ready()
    time.sleep(1)
    return successors


@register_scenario(
    "share-changes", is_quick=True, load_size=REPLACING_LOAD, required_answers=REPLACING_ANSWERS
)
def replace_share(experiment):
    """Clients use one directory through two shares, of which one is removed and added again."""
    def change_share(*arguments):
        experiment.cluster.run_cli(experiment.choose_node(), "share", *arguments)

    load, path = experiment.load, experiment.cluster.storage.directory / "data"
    first_half, second_half = load.clients[::2], load.clients[1::2]
    change_share("add", "second", path, "--write=admin")
    move_clients(load, first_half, "second")
    for cache_age in (0, 10):
        change_share("set", "data", f"--max-cache-age={cache_age}")
        change_share("access", "second", "*", "read" if cache_age else "none")
        change_share("refresh", "second")
    second_half = move_clients(load, second_half, "second")
    change_share("remove", "data")
    change_share("add", "data", path, "--write=admin")
    move_clients(load, second_half, "data")
    experiment.kill_nodes(experiment.choose_node())
    experiment.wait_until_settled()


@register_fuse_scenario("share-unmounted", is_quick=True, storage=DetachableStorage)
def unmount_share(experiment):
    """A host loses the share's mount, which costs no session, and then restarts without it."""
    storage = experiment.cluster.storage
    for node, is_restarted in zip(experiment.iterate_targets(), (False, True), strict=True):
        flags = {"causes_storage_errors": True, "unmounts_share": True, "storage_nodes": [node.id]}
        with experiment.record_fault("unmount", **flags):
            storage.unmount_share(node)
            if is_restarted:
                experiment.kill_nodes(node)
                experiment.cluster.wait_until_all_active()
            time.sleep(3)
            storage.mount_share(node)
    if paths := list((storage.directory / "data").iterdir()):
        raise ScenarioFailure(f"paths={paths} are below the mount point; expected none")
