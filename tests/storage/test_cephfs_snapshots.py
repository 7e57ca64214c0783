"""Scheduled snapshots on CephFS, through ceph-fuse."""

import os
import re

from local_cluster import wait_until
from smb.samba_programs import get_smb_address, run_smbclient


def test_schedule_continues_after_its_node_has_died(start_ceph_cluster, connect):
    cluster = start_ceph_cluster(2)
    directory = cluster.share_directory / ".snap"
    old_names = {"godwit-hourly-2020-01-01T00", "godwit-hourly-2020-01-01T01", "manual"}
    for name in old_names:
        (directory / name).mkdir()
    with connect(cluster).open("data", "plan", "w", disposition="create") as file:
        file.write(0, b"first version")
    cluster.run_cli("share", "set", "data", "--hourly-snapshots", 2)
    wait_until(lambda: "godwit-hourly-2020-01-01T00" not in os.listdir(directory))
    [new_name] = set(os.listdir(directory)) - old_names
    assert len(os.listdir(directory)) == 3
    assert (directory / new_name / "plan").read_text() == "first version"

    master_id = cluster.get_status()["recovery_master"]
    cluster.kill_node(master_id)
    directory = cluster.storage_directories[1 - master_id] / "data/.snap"
    wait_until(lambda: cluster.get_active_node_ids() == {1 - master_id})
    cluster.run_cli("share", "set", "data", "--daily-snapshots", 1)
    wait_until(lambda: any(name.startswith("godwit-daily-") for name in os.listdir(directory)))
    assert "manual" in os.listdir(directory)
    address = get_smb_address(cluster, 1 - master_id)
    output = run_smbclient(cluster, "allinfo plan", address=address)
    label = max(re.findall("@GMT-[-.0-9]+", output))
    assert "first version" in run_smbclient(cluster, f"get {label}/plan -", address=address)
