"""Previous versions from the storage's snapshots."""

import datetime
import os
import shutil
import struct

import godwit
import pytest

from smb.raw_client import Command, Control, Status, encode_read
from smb.samba_programs import run_smbclient

READ_ACCESS, WRITE_ACCESS, DELETE_ACCESS = 0x120089, 0x120116, 0x10000
LABELS = ["@GMT-2026.02.01-08.30.00", "@GMT-2025.12.31-23.59.59"]


def list_versions(client, file_id):
    status, output = client.control_file(file_id, Control.ENUMERATE_SNAPSHOTS)
    assert status == Status.SUCCESS
    return output[12:].decode("utf-16-le").replace("\0", " ").split()


def open_version(client, path, label, access=READ_ACCESS, share=7):
    time = datetime.datetime.strptime(label, "@GMT-%Y.%m.%d-%H.%M.%S")
    ticks = (time - datetime.datetime(1601, 1, 1)) // datetime.timedelta(seconds=1) * 10**7
    return client.create_file(path, access, share, TWrp=struct.pack("<Q", ticks))[:2]


def read_data(client, file_id):
    return client.execute_request(Command.READ, encode_read(file_id, 100)).body[16:]


@pytest.fixture
def snapshot_cluster(start_cluster):
    """In the first snapshot, `plan` has the live file's inode number, as in a real one."""
    cluster = start_cluster(2, arguments=["--set", "smb.snapshot_directory=.snapshots"])
    directory = cluster.share_directory / ".snapshots"
    for name in [*LABELS, "other"]:
        (directory / name).mkdir(parents=True)
    (cluster.share_directory / "plan").write_text("live")
    os.link(cluster.share_directory / "plan", directory / LABELS[0] / "plan")
    (directory / LABELS[1] / "plan").write_text("old")
    return cluster


def test_version_is_read_only_and_ignores_the_live_locks(snapshot_cluster, connect_smb):
    editor, reader = connect_smb(snapshot_cluster, 0), connect_smb(snapshot_cluster, 1)
    live_id = editor.open_file("plan", share="")
    assert editor.lock_range(live_id) == Status.SUCCESS
    assert list_versions(editor, live_id) == LABELS

    for label, content in zip(LABELS, [b"live", b"old"]):
        status, file_id = open_version(reader, "PLAN", label, share=1)
        assert (status, read_data(reader, file_id)) == (Status.SUCCESS, content)
        for access in (WRITE_ACCESS, DELETE_ACCESS):
            assert open_version(reader, "plan", label, access)[0] == Status.ACCESS_DENIED
    assert open_version(reader, "plan", "@GMT-2020.01.01-00.00.00")[0] == (
        Status.OBJECT_NAME_NOT_FOUND
    )


def test_refresh_shows_a_file_that_was_added_to_a_version(start_slow_cluster, connect_smb):
    cluster, storage = start_slow_cluster(2, arguments=["--set", "smb.snapshot_directory=.snaps"])
    cluster.run_cli("share", "set", "data", "--storage-access", "exclusive")
    (snapshot := storage.backing_directory / "data/.snaps" / LABELS[0]).mkdir(parents=True)
    client = connect_smb(cluster, 0)
    assert open_version(client, "plan", LABELS[0])[0] == Status.OBJECT_NAME_NOT_FOUND
    (snapshot / "plan").write_text("old")
    cluster.run_cli("share", "refresh", "data")
    assert open_version(client, "plan", LABELS[0])[0] == Status.SUCCESS


def test_right_to_execute_reads_no_version(snapshot_cluster, connect_smb):
    client, execute_access = connect_smb(snapshot_cluster, 0), 0x20
    snapshot_cluster.run_cli("acl", "set", "data/plan", "allow:Everyone:traverse:none")
    assert client.create_file("plan", execute_access, 7)[0] == Status.SUCCESS
    assert open_version(client, "plan", LABELS[0], execute_access)[0] == Status.ACCESS_DENIED
    assert client.create_file(f".snapshots/{LABELS[0]}/plan", execute_access, 7)[0] == (
        Status.ACCESS_DENIED)
    assert open_version(client, "plan", LABELS[1], execute_access)[0] == Status.SUCCESS


def test_withdrawn_snapshot_is_not_served(snapshot_cluster, connect_smb):
    client = connect_smb(snapshot_cluster, 0)
    assert open_version(client, "plan", LABELS[1], share=0)[0] == Status.SUCCESS
    snapshot = snapshot_cluster.share_directory / ".snapshots" / LABELS[1]
    outside = snapshot.rename(snapshot_cluster.share_directory.with_name("staging"))
    assert open_version(client, "", LABELS[1])[0] == Status.OBJECT_NAME_NOT_FOUND
    snapshot.mkdir()
    os.link(outside / "plan", snapshot / "other")
    assert open_version(client, "other", LABELS[1])[0] == Status.SUCCESS


def test_clients_cannot_change_the_snapshot_directory(snapshot_cluster, connect):
    subdirectory = snapshot_cluster.share_directory / "team"
    subdirectory.mkdir(mode=0o777)
    for path in snapshot_cluster.share_directory.rglob("*"):
        path.chmod(0o777)
    snapshot_cluster.run_cli("share", "add", "team", subdirectory, "--write=admin")
    session = connect(snapshot_cluster)
    session.mkdir("team", "forged")
    plan = f".snapshots/{LABELS[1]}/plan"
    for function, *arguments in [
            (session.open, "data", plan, "w"), (session.delete, "data", plan),
            (session.rename, "data", ".snapshots", "other"),
            (session.rename, "data", "plan", ".snapshots/plan"),
            (session.link, "data", plan, "link"), (session.mkdir, "data", ".SNAPSHOTS/new"),
            (session.mkdir, "team", ".snapshots"), (session.mkdir, "data", "team/.snapshots"),
            (session.rename, "team", "forged", ".snapshots")]:
        with pytest.raises(godwit.AccessDenied):
            function(*arguments)
    assert session.open("data", plan, "r").read(0, 9) == b"old"
    session.mkdir("team", "forged/.snapshots")


def test_recursive_acl_change_skips_the_snapshot_directory(snapshot_cluster, connect):
    session = connect(snapshot_cluster)
    paths = [".snapshots", f".snapshots/{LABELS[1]}/plan"]
    acls = [session.get_acl("data", path) for path in paths]
    snapshot_cluster.run_cli("acl", "set", "data", "--recursive", "allow:admin:full")
    assert [session.get_acl("data", path) for path in paths] == acls
    assert len(session.get_acl("data", "plan").entries) == 1


def test_share_without_snapshots_has_no_versions(cluster, connect_smb, path):
    client = connect_smb(cluster)
    assert list_versions(client, client.open_file(path)) == []
    assert open_version(client, path, LABELS[0])[0] == Status.OBJECT_NAME_NOT_FOUND


def test_cephfs_snapshot_is_a_version(start_ceph_cluster, connect_smb):
    cluster = start_ceph_cluster(2, settings=["smb.port=1445"])
    editor, reader = connect_smb(cluster, 0), connect_smb(cluster, 1)
    live_id = editor.open_file("plan", share="")
    assert editor.write_data(live_id, 0, b"old") == Status.SUCCESS
    assert editor.close_file(live_id) == Status.SUCCESS
    (cluster.share_directory / ".snap" / "daily").mkdir()
    live_id = editor.open_file("plan", share="")
    assert editor.write_data(live_id, 0, b"new") == Status.SUCCESS

    [label] = list_versions(editor, live_id)
    status, file_id = open_version(reader, "plan", label)
    assert (status, read_data(reader, file_id)) == (Status.SUCCESS, b"old")


def test_snapshots_of_the_volume_serve_a_share_below_its_root(start_cluster, connect_smb):
    cluster = start_cluster(2, arguments=["--set", "smb.snapshot_directory=.snapshots"])
    directory = cluster.share_directory.parent / ".snapshots"
    labels = {"autosnap_2026-03-04_05:06:07_hourly": "@GMT-2026.03.04-05.06.07",
              "zfs-auto-snap_daily-2026-03-03-2315": "@GMT-2026.03.03-23.15.00",
              "weekly.20260301": "@GMT-2026.03.01-00.00.01",
              "daily.2026-03-01": "@GMT-2026.03.01-00.00.00"}
    undated_names = ["hourly.0", "hourly.1", "17/snapshot", "build-2026-99-99"]
    for name in [*labels, *undated_names]:
        (directory / name / "data").mkdir(parents=True)
        (directory / name / "data/plan").write_text(name)
    (directory / "17/info.xml").touch()
    (directory / "2026-01-01.log").touch()
    lister, reader = connect_smb(cluster, 0), connect_smb(cluster, 1)
    versions = list_versions(lister, lister.create_file("", READ_ACCESS, 7)[1])
    contents = {read_data(reader, open_version(reader, "plan", label)[1]).decode(): label
                for label in versions}
    assert len(versions) == len(contents) and set(contents) == {*labels, *undated_names}
    assert {name: contents[name] for name in labels} == labels


def test_client_of_an_outer_share_cannot_forge_a_snapshot(start_cluster, connect_smb):
    cluster = start_cluster(1, arguments=["--set", "smb.snapshot_directory=.snapshots"])
    (cluster.share_directory / "projects/bridge").mkdir(parents=True)
    (cluster.share_directory / ".snapshots" / LABELS[1]).mkdir(parents=True)
    cluster.run_cli("share", "add", "bridge", cluster.share_directory / "projects/bridge",
                    "--write", "*")
    (cluster.share_directory / "projects/.snapshots" / LABELS[0] / "bridge").mkdir(parents=True)
    client = connect_smb(cluster, 0)
    assert client.connect_tree("bridge") == Status.SUCCESS
    assert list_versions(client, client.create_file("", READ_ACCESS, 7)[1]) == [LABELS[1]]


def test_newest_versions_are_listed_if_not_all_fit(start_cluster):
    cluster = start_cluster(1, arguments=["--set", "smb.snapshot_directory=.snapshots"])
    labels = [f"@GMT-2026.01.01-00.{index // 60:02}.{index % 60:02}" for index in range(1500)]
    (cluster.share_directory / "plan").touch()
    for label in labels:
        (cluster.share_directory / ".snapshots" / label).mkdir(parents=True)
        (cluster.share_directory / ".snapshots" / label / "plan").touch()
    output = run_smbclient(cluster, "allinfo plan")
    assert output.count("@GMT-") > 1000 and labels[-1] in output


def read_versions(client, labels):
    """Returns the content of `plan` for each label that has a snapshot."""
    opens = {label: open_version(client, "plan", label) for label in labels}
    return {label: read_data(client, file_id) for label, (status, file_id) in opens.items()
            if status == Status.SUCCESS}


def test_label_keeps_its_snapshot_after_another_expires(start_cluster, connect_smb):
    """The snapshots' directories have one time, as those of an unchanged root have."""
    cluster = start_cluster(2, arguments=["--set", "smb.snapshot_directory=.snapshots"])
    directory = cluster.share_directory / ".snapshots"
    for name in "abcd":
        (directory / name).mkdir(parents=True)
        (directory / name / "plan").write_text(name)
    (cluster.share_directory / "plan").touch()
    client = connect_smb(cluster, 0)
    versions = read_versions(client, list_versions(client, client.open_file("plan", "r")))
    assert sorted(versions.values()) == [b"a", b"b", b"c", b"d"]
    shutil.rmtree(directory / "a")
    client = connect_smb(cluster, 1)
    assert read_versions(client, versions).items() <= versions.items()
    remaining = read_versions(client, list_versions(client, client.open_file("plan", "r")))
    assert sorted(remaining.values()) == [b"b", b"c", b"d"]


def test_no_label_is_inherited_while_many_snapshots_of_one_time_expire(start_cluster, connect_smb):
    """An expiry can end another snapshot's collision, which then gets an earlier label."""
    cluster = start_cluster(1, arguments=["--set", "smb.snapshot_directory=.snapshots"])
    # A response of list_versions has space for 81 labels.
    directories = [cluster.share_directory / f".snapshots/hourly.{index}" for index in range(80)]
    for directory in directories:
        directory.mkdir(parents=True)
        (directory / "plan").write_text(directory.name)
    (cluster.share_directory / "plan").touch()
    client = connect_smb(cluster, 0)
    file_id = client.open_file("plan", "r")
    labels = {}  # By snapshot.
    for directory in directories:
        new_labels = set(list_versions(client, file_id)) - set(labels.values())
        labels |= {name: label for label, name in read_versions(client, new_labels).items()}
        shutil.rmtree(directory)
        assert labels.pop(directory.name.encode()) not in list_versions(client, file_id)
