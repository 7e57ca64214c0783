"""`cephfs` fencing of nodes on the kernel's CephFS client, with Ceph's default timeouts."""

import contextlib
import json
import threading

import godwit
import pytest

from ceph_storage import CEPHFS_AGENT
from local_cluster import wait_until
from mounts import STORAGE_MOUNT_POINT, mount_cephfs

# Below the 60 s after which Ceph itself gives up on a silent client.
GRANT_TIMEOUT = 50


@pytest.fixture
def cluster(start_guests, start_guest_cluster, ceph):
    guests = start_guests(3)
    for guest in guests:
        mount_cephfs(guest, ceph)
    agent = json.dumps([str(CEPHFS_AGENT), "--conf", str(ceph.config_path)])
    # An emulated guest needs several seconds to start Python.
    return start_guest_cluster(guests, ["cluster.fencing=cephfs", f"cluster.fence_agent={agent}",
                                        "cluster.fence_agent_timeout_ms=40000"])


@pytest.fixture
def handles(cluster, connect):
    """Node 1's handle, which holds a lock, and node 0's."""
    holder, waiter = (
        connect(cluster, node_id).open("data", "file", access="rw", share_mode="rw",
                                       disposition="open_if") for node_id in (1, 0))
    holder.lock(0, 5)
    holder.write(0, b"older")
    return holder, waiter


def write_stale_data(handle):
    with contextlib.suppress(godwit.Error):
        handle.write(0, b"STALE")


def has_unsent_data(guest, ceph):
    """Returns whether a socket of the guest has queued data for Ceph's OSD."""
    (osd,) = json.loads(ceph.run_ceph("osd", "dump", "--format=json"))["osds"]
    endpoint = osd["public_addr"].partition("/")[0]
    return any(row.split()[2] != "0" for row in guest.run(f"ss -Htn dst {endpoint}").splitlines())


def test_a_write_in_the_kernel_of_a_fenced_node_never_lands(cluster, handles, ceph, connect):
    holder, waiter = handles
    guest = cluster.guests[1]
    request = waiter.lock_async(0, 5)
    assert request.wait_until_queued()
    guest.run(f"ip rule add to {ceph.address} ipproto tcp dport 6789-7300 blackhole")
    threading.Thread(target=write_stale_data, args=[holder], daemon=True).start()
    wait_until(lambda: has_unsent_data(guest, ceph))
    request.result(GRANT_TIMEOUT)
    waiter.write(0, b"SAVED")
    waiter.flush()

    guest.run(f"ip rule delete to {ceph.address} ipproto tcp dport 6789-7300 blackhole")
    wait_until(lambda: not has_unsent_data(guest, ceph), 120)
    cluster.processes[1].wait(120)
    guest.run(f"umount --lazy {STORAGE_MOUNT_POINT}")
    mount_cephfs(guest, ceph)
    cluster.start_node(1)
    waiter.unlock(0, 5)
    with connect(cluster, 1).open("data", "file", share_mode="rw") as file:
        assert file.read(0, 5) == b"SAVED"


def test_a_silent_host_is_fenced(cluster, handles):
    request = handles[1].lock_async(0, 5)
    assert request.wait_until_queued()
    cluster.guests[1].power_off()
    request.result(GRANT_TIMEOUT)
    assert handles[1].read(0, 5) == b"older"


def test_a_restart_of_the_metadata_server_costs_no_lock(cluster, handles, ceph):
    holder, waiter = handles
    generation = cluster.get_status()["generation"]
    ceph.restart_mds(delay=5)
    holder.write(0, b"newer")
    holder.flush()
    wait_until(lambda: len(cluster.get_active_node_ids()) == 3, GRANT_TIMEOUT)
    assert cluster.get_status()["generation"] == generation
    with pytest.raises(godwit.Error, match="LOCK_NOT_GRANTED"):
        waiter.lock(0, 5)


def test_a_mount_that_reconnects_after_a_fence_is_refused(start_guests, ceph):
    (guest,) = start_guests(1)
    mount_cephfs(guest, ceph, options=["recover_session=clean"])
    output = guest.run(f"printf 'action=identify\\npath={STORAGE_MOUNT_POINT}' |"
                       f"{CEPHFS_AGENT} --conf {ceph.config_path} 2>&1 || true")
    assert "reconnects after a fence" in output
