"""Failures on a real CephFS, with Ceph's default timeouts and the shipped fence agent."""

import functools
import os
import signal
import time

from ..load import LoadSize
from ..programs import wait_until
from ..scenario import register_scenario
from ..storage import CephFs
from .network import block_directions, exclude_nodes

# Longer than P3's deadline, so that the cluster has to recover while the host is silent.
SILENCE_TIME = 16

# Saves by rename and locked updates of shared files, through both protocols.
OFFICE_LOAD = LoadSize(session_count=24, smb_session_count=18, object_count=4, is_replacing=True)

register_cephfs_scenario = functools.partial(
    register_scenario,
    needs_root=True,
    storage=CephFs,
    fencing="cephfs",
    load_size=OFFICE_LOAD,
    required_answers=("delete SUCCESS", "replace SUCCESS", "stat SUCCESS"),
)


@register_cephfs_scenario("cephfs-silent-host", is_quick=True)
def silence_host(experiment):
    """A host loses power while its ceph-fuse client holds capabilities."""
    for node in experiment.iterate_targets():
        with experiment.fail_nodes("power loss", [node]):
            experiment.network.disconnect_host(node.id)
            node.send_signal(signal.SIGKILL)
            experiment.cluster.storage.kill_client(node.id)
            time.sleep(SILENCE_TIME)
            experiment.network.restore_connectivity()


@register_cephfs_scenario("cephfs-isolated-host")
def isolate_host(experiment):
    """A host loses its link, keeps running, and returns with its unsent writes."""
    for node in experiment.iterate_targets():
        with experiment.fail_nodes("link failure", [node]):
            experiment.network.disconnect_host(node.id)
            time.sleep(SILENCE_TIME)
            experiment.network.restore_connectivity()


@register_cephfs_scenario("cephfs-kill")
def kill_daemon(experiment):
    """A daemon is killed, and its mount stays alive."""
    for node in experiment.iterate_targets():
        experiment.kill_nodes(node)


@register_cephfs_scenario("cephfs-fenced")
def fence_live_node(experiment):
    """A live node is fenced without an eviction, and its clients still reach it."""
    for node, is_cut_off in zip(experiment.iterate_targets(), (True, False), strict=True):
        others = exclude_nodes(experiment, [node])
        flags = {"causes_storage_errors": True, "storage_nodes": [node.id]}
        with experiment.record_fault("fence", [node], **flags):
            if is_cut_off:
                block_directions(experiment, ([node], others), (others, [node]))
            experiment.cluster.storage.evict_client(node.id)
            time.sleep(8)
            experiment.network.restore_connectivity()


@register_cephfs_scenario("cephfs-mds-restart")
def restart_metadata_server(experiment):
    """The metadata server is down for 5 s; no session may end."""
    with experiment.record_fault("restart", extends_deadlines=True):
        experiment.cluster.storage.ceph.restart_mds(delay=5)
        os.listdir(experiment.cluster.storage.get_mount_point(0) / "data")
    experiment.wait_until_settled()


def move_share_to_own_pool(cluster):
    ceph = cluster.storage.ceph
    ceph.run_ceph("osd", "pool", "create", "share", 8)
    ceph.run_ceph("fs", "add_data_pool", "cephfs", "share")
    os.setxattr(cluster.storage.get_mount_point(0) / "data", "ceph.dir.layout.pool", b"share")


@register_cephfs_scenario("cephfs-full-pool", is_quick=True, prepare_cluster=move_share_to_own_pool)
def exceed_pool_quota(experiment):
    """The share's pool reaches its quota, and clients repeat the requests that fail."""
    ceph = experiment.cluster.storage.ceph
    with experiment.record_fault("full", extends_deadlines=True, causes_storage_errors=True):
        ceph.run_ceph("osd", "pool", "set-quota", "share", "max_objects", 1)
        wait_until(lambda: "full_quota" in ceph.run_ceph("osd", "dump"), "a full pool")
        time.sleep(5)
        ceph.run_ceph("osd", "pool", "set-quota", "share", "max_objects", 0)
        wait_until(lambda: "full_quota" not in ceph.run_ceph("osd", "dump"), "a pool with space")
    experiment.wait_until_settled()
