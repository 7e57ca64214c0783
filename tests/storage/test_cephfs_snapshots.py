"""Scheduled snapshots on CephFS, through ceph-fuse."""

import os
import re
import time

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


def format_daily_name(day_offset):
    return time.strftime("godwit-daily-%F", time.gmtime(time.time() + day_offset * 86400))


def start_with_snapshots(start_ceph_cluster, names):
    cluster = start_ceph_cluster(1)
    directory = cluster.share_directory / ".snap"
    for name in names:
        (directory / name).mkdir()
    return cluster, directory


def test_snapshot_with_a_future_date_displaces_none(start_ceph_cluster):
    old_name, future_name = format_daily_name(-5), format_daily_name(365)
    cluster, directory = start_with_snapshots(start_ceph_cluster, [old_name, future_name])
    cluster.run_cli("share", "set", "data", "--daily-snapshots", 1)
    wait_until(lambda: old_name not in os.listdir(directory))
    wait_until(lambda: len(set(os.listdir(directory)) - {future_name}) == 1)
    assert future_name in os.listdir(directory)


def test_shares_of_one_directory_keep_the_largest_count(start_ceph_cluster):
    names = [format_daily_name(-day) for day in range(2, 6)]
    cluster, directory = start_with_snapshots(start_ceph_cluster, names)
    cluster.run_cli("share", "set", "data", "--daily-snapshots", 30)
    cluster.run_cli("share", "add", "backup", cluster.directory / "storage/data")
    cluster.run_cli("share", "set", "backup", "--daily-snapshots", 1, "--hourly-snapshots", 1)
    wait_until(lambda: any("hourly" in name for name in os.listdir(directory)))
    # The next job of that share starts only after this one has ended.
    (directory / "godwit-hourly-2020-01-01T00").mkdir()
    (directory / "godwit-hourly-2020-01-01T01").mkdir()
    cluster.run_cli("share", "set", "backup", "--hourly-snapshots", 2)
    wait_until(lambda: "godwit-hourly-2020-01-01T00" not in os.listdir(directory))
    assert set(names) < set(os.listdir(directory))


def test_schedule_continues_at_the_limit_of_the_storage(start_ceph_cluster):
    names = {"godwit-hourly-2020-01-01T00", *(format_daily_name(-day) for day in range(2, 101))}
    cluster, directory = start_with_snapshots(start_ceph_cluster, names)
    cluster.run_cli("share", "set", "data", "--hourly-snapshots", 24, "--daily-snapshots", 200)
    wait_until(lambda: len(set(os.listdir(directory)) - names) >= 2)
    assert len(os.listdir(directory)) == 100


def test_repeated_failure_above_the_limit_removes_no_further_snapshot(start_ceph_cluster):
    names = [format_daily_name(-day) for day in range(2, 7)]
    cluster, directory = start_with_snapshots(start_ceph_cluster, names)
    parent = cluster.share_directory.parent / ".snap"
    for index in range(100):
        (parent / f"site-{index}").mkdir()
    log_path = cluster.directory / "nodes/0/godwitd.log"
    for count in range(30, 33):  # Each change repeats the job.
        cluster.run_cli("share", "set", "data", "--daily-snapshots", count)
        wait_until(lambda: f"snapshot_count={count} " in log_path.read_text())
    assert set(names[:-1]) <= set(os.listdir(directory))

    for index in range(100):
        (parent / f"site-{index}").rmdir()
    cluster.run_cli("share", "set", "data", "--daily-snapshots", 1)
    wait_until(lambda: set(names).isdisjoint(os.listdir(directory)))
