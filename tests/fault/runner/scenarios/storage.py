"""Local disks and shared storage that stall, fill up or lose their contents."""

import contextlib
import errno
import shutil
import signal
import time

from ..programs import run_command
from ..scenario import register_scenario
from ..storage import SmallStorage


@register_scenario("storage-stall-one", is_quick=True)
@register_scenario("storage-stall-one-remote", fencing="succeed")
def stall_storage_of_one_node(experiment):
    """One node's storage calls block until it is declared dead."""
    for node in experiment.iterate_targets():
        with experiment.record_fault("stall", [node]):
            node.control.is_storage_stalled = True
            experiment.wait_until_declared_dead([node])
            time.sleep(1)
            node.control.is_storage_stalled = False


@register_scenario("storage-stall-all", is_quick=True)
@register_scenario("storage-stall-all-remote", node_count=5, fencing="kill")
def stall_storage_of_all_nodes(experiment):
    """The whole storage stalls, also for longer than a session's grace period; no session ends."""
    for duration in (4, 13):
        with experiment.record_fault("stall", extends_deadlines=True):
            for node in experiment.nodes:
                node.control.is_storage_stalled = True
            time.sleep(duration)
            for node in experiment.nodes:
                node.control.is_storage_stalled = False
                time.sleep(0.2)
        experiment.wait_until_settled()


@register_scenario("empty-disk")
def restart_with_empty_disk(experiment):
    """A node returns without its local state."""
    for node in experiment.iterate_targets():
        with experiment.fail_nodes("empty disk", [node]):
            node.kill_process()
            shutil.rmtree(node.state_directory)


@register_scenario("old-disk", is_quick=True)
def restart_with_old_disk(experiment):
    """A node returns with an earlier image of its local state."""
    for node in experiment.iterate_targets():
        image_directory = node.directory / "image"
        node.pause_process()
        shutil.copytree(node.state_directory, image_directory)
        node.send_signal(signal.SIGCONT)
        time.sleep(2)
        with experiment.fail_nodes("old disk", [node]):
            node.kill_process()
            shutil.rmtree(node.state_directory)
            image_directory.rename(node.state_directory)


def mount_small_disks(cluster):
    for node in cluster.nodes:
        node.state_directory.mkdir()
        options = "size=16m,mode=755"
        run_command("mount", "-t", "tmpfs", "-o", options, "tmpfs", node.state_directory)


@contextlib.contextmanager
def fill_disk(directory):
    path = directory / "filler"
    with path.open("wb", buffering=0) as file:
        try:
            while True:
                file.write(bytes(1 << 16))
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise
    yield
    path.unlink()


@register_scenario("full-local-disk", needs_root=True, prepare_cluster=mount_small_disks)
def fill_local_disk(experiment):
    """A node's local disk is full, which costs no session, and the node then restarts on it."""
    for node in experiment.iterate_targets():
        with fill_disk(node.state_directory):
            time.sleep(5)
            experiment.kill_nodes(node)
            experiment.wait_until_settled()


@register_scenario("full-storage", needs_root=True, storage=SmallStorage)
def fill_shared_storage(experiment):
    """The shared storage is full, which costs no session, and a node dies meanwhile."""
    node = experiment.choose_node()
    with experiment.record_fault("full", extends_deadlines=True, causes_storage_errors=True):
        with contextlib.ExitStack() as filler:
            filler.enter_context(fill_disk(experiment.cluster.storage.directory))
            time.sleep(6)
            with experiment.fail_nodes("kill", [node]):
                node.kill_process()
                time.sleep(6)
                filler.close()
    experiment.wait_until_settled()
