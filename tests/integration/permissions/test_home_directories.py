"""A share of home directories gives each user a private one."""

import json
import os
import stat
import struct
import subprocess
import uuid

import pytest

import godwit
from local_cluster import wait_until
from permissions.share_site import GID, PASSWORD, SOURCE, UIDS
from permissions.windows_client import READ
from smb.raw_client import Status, encode_text
from smb.samba_programs import get_smb_address, run_smbclient

DFS_GET_REFERRALS = 0x60194
GUEST_UID = 65534
UNIX_EPOCH_TICKS = 116444736000000000


class HomeShare:
    def __init__(self, cluster, directory=None):
        self.cluster = cluster
        self.name = uuid.uuid4().hex
        self.directory = directory or cluster.directory / "storage" / self.name
        self.directory.mkdir(exist_ok=True)
        os.chown(self.directory, 0, GID)
        self.directory.chmod(0o755)
        cluster.run_cli("share", "add", self.name, self.directory, "--home-directories")

    def run_commands(self, user, commands, share=None, node_id=0):
        return run_smbclient(self.cluster, commands, credentials=(user, PASSWORD),
                             share=share or self.name,
                             address=get_smb_address(self.cluster, node_id))


@pytest.fixture
def homes(root_cluster):
    share = HomeShare(root_cluster)
    yield share
    root_cluster.run_cli("share", "remove", share.name)


def test_first_connection_creates_a_private_directory(homes):
    commands = f"mkdir plans; put {SOURCE} draft; rename draft plans/bridge"
    assert "NT_STATUS" not in homes.run_commands("hanna", commands)
    assert (homes.directory / "hanna/plans/bridge").is_file()
    status = (homes.directory / "hanna").stat()
    assert (status.st_uid, stat.S_IMODE(status.st_mode) & 0o007) == (UIDS["hanna"], 0)
    assert "bridge" in homes.run_commands("hanna", "ls plans/*", share="HANNA", node_id=1)
    assert "plans" not in homes.run_commands("erik", "ls")
    assert sorted(os.listdir(homes.directory)) == ["erik", "hanna"]


def test_other_users_reach_the_directory_through_no_share(homes):
    assert "NT_STATUS" not in homes.run_commands("hanna", f"put {SOURCE} plan")
    assert "NT_STATUS_BAD_NETWORK_NAME" in homes.run_commands("erik", "ls", share="hanna")
    outer_share = homes.name + "-all"
    homes.cluster.run_cli("share", "add", outer_share, homes.directory, "--write", "*")
    command = "get hanna/plan /dev/null"
    assert "NT_STATUS" not in homes.run_commands("hanna", command, share=outer_share)
    assert "NT_STATUS_ACCESS_DENIED" in homes.run_commands("erik", command, share=outer_share)


def test_parent_reference_does_not_leave_the_directory(homes):
    with homes.cluster.connect(1, user="erik", password=PASSWORD) as session:
        session.mkdir(homes.name, "own")
        with pytest.raises(Exception, match="(?i)syntax"):
            session.mkdir(homes.name, "own/../../lena")
    assert os.listdir(homes.directory) == ["erik"]


def test_share_list_has_only_the_own_name(homes):
    host, port = get_smb_address(homes.cluster).rsplit(":", 1)
    output = subprocess.run(["smbclient", "-s", "/dev/null", "-g", "-L", host, "-p", port,
                             "-U", f"hanna%{PASSWORD}"], capture_output=True, text=True).stdout
    assert "Disk|hanna|" in output and "Disk|erik|" not in output


def test_directory_of_another_account_is_refused(homes):
    directory = homes.directory / "lena"
    directory.mkdir(0o755)
    os.chown(directory, UIDS["erik"], GID)
    assert "NT_STATUS_ACCESS_DENIED" in homes.run_commands("lena", "ls")


@pytest.mark.parametrize("owner_uid, is_accepted", [(UIDS["erik"], False), (0, True)])
def test_writable_directory_is_refused_if_a_colleague_owns_it(homes, owner_uid, is_accepted):
    directory = homes.directory / "lena"
    directory.mkdir()
    directory.chmod(0o777)
    os.chown(directory, owner_uid, GID)
    assert ("NT_STATUS" not in homes.run_commands("lena", f"put {SOURCE} diary")) == is_accepted


@pytest.mark.parametrize("owner_uid", [UIDS["erik"], GUEST_UID])
@pytest.mark.parametrize("parent_mode, is_accepted", [(0o755, True), (0o777, False)])
def test_directory_that_names_its_user_is_accepted_unless_anybody_could_create_it(
        homes, owner_uid, parent_mode, is_accepted):
    directory = homes.directory / "lena"
    directory.mkdir(0o700)
    os.chown(directory, owner_uid, GID)
    subprocess.run(["setfacl", "-m", f"u:{UIDS['lena']}:rwx", directory], check=True)
    homes.directory.chmod(parent_mode)
    homes.cluster.run_cli("share", "refresh", homes.name)
    assert ("NT_STATUS" not in homes.run_commands("lena", f"put {SOURCE} diary")) == is_accepted


def create_home(path, user):
    (path / "plans").mkdir(parents=True)
    (path / "plans/bridge").write_text(f"text of {user}")
    for each in (path, path / "plans"):
        each.chmod(0o755)
        os.chown(each, UIDS[user], GID)


@pytest.mark.parametrize("home", ["hanna", "HANNA", "disk/hanna"])
def test_symbolic_link_stays_in_the_home_directory(homes, connect, home):
    directory = homes.directory / home
    create_home(directory, "hanna")
    create_home(directory.with_name("erik"), "erik")
    if home == "disk/hanna":
        (homes.directory / "hanna").symlink_to(f"../{homes.name}/{home}")
    inner_targets = ["plans", "plans/../plans", f"../{directory.name}/plans", directory / "plans"]
    outer_targets = ["../erik/plans", "plans/../../erik/plans", directory.parent / "erik/plans"]
    for index, target in enumerate(inner_targets + outer_targets):
        (directory / str(index)).symlink_to(target)
    session = connect(homes.cluster, user="hanna", password=PASSWORD)
    for index in range(len(inner_targets)):
        assert session.open(homes.name, f"{index}/bridge").read(0, 99) == b"text of hanna"
    for index in range(len(inner_targets), len(inner_targets + outer_targets)):
        with pytest.raises(godwit.AccessDenied):
            session.open(homes.name, f"{index}/bridge")


def test_user_cannot_delete_the_home_directory(homes, connect):
    homes.directory.chmod(0o777)
    session = connect(homes.cluster, user="erik", password=PASSWORD)
    with pytest.raises(godwit.AccessDenied):
        session.delete(homes.name, "")
    assert os.listdir(homes.directory) == ["erik"]


@pytest.mark.parametrize("options", [["--home-directories"], None])
def test_new_share_changes_no_connected_home(homes, connect, exit_stack, options):
    session = connect(homes.cluster, user="erik", password=PASSWORD)
    session.mkdir("erik", "first")
    name = "0" * 40 if options else "erik"
    directory = homes.directory.with_suffix(".other")
    directory.mkdir()
    homes.cluster.run_cli("share", "add", name, directory, *(options or ["--write", "*"]))
    exit_stack.callback(homes.cluster.run_cli, "share", "remove", name)
    assert session.listdir("erik") == ["first"]
    if options:
        assert "first" in homes.run_commands("erik", "ls", share="erik")


def test_moved_session_keeps_its_home(restricted_root_cluster, connect):
    cluster = restricted_root_cluster
    homes = HomeShare(cluster)
    session = connect(cluster, 1, user="erik", password=PASSWORD)
    session.mkdir("erik", "first")
    cluster.run_cli("share", "add", "erik", homes.directory, "--write", "*")
    cluster.run_cli("node", "drain", 1)
    assert session.listdir("erik") == ["first"]


def test_previous_version_of_another_accounts_home_is_refused(root_cluster, start_cluster,
                                                              connect_user):
    cluster = start_cluster(1, arguments=["--set", "smb.snapshot_directory=.snapshots"])
    cluster.run_cli("user", "add", "erik", "--uid", UIDS["erik"], input=PASSWORD)
    homes = HomeShare(cluster)
    homes.share = homes.name
    for day, owner in ((1, "erik"), (2, "lena")):
        create_home(homes.directory / f".snapshots/@GMT-1970.01.0{day}-00.00.00/erik", owner)
    client = connect_user(homes, "erik")
    statuses = [
        client.create_handle("plans\\bridge", READ, TWrp=struct.pack("<Q", ticks))[0]
        for ticks in (UNIX_EPOCH_TICKS, UNIX_EPOCH_TICKS + 86400 * 10**7)]
    assert statuses == [Status.SUCCESS, Status.ACCESS_DENIED]


def test_interrupted_creation_is_completed(homes):
    (homes.directory / "lena").mkdir(0o700)
    assert "NT_STATUS" not in homes.run_commands("lena", f"put {SOURCE} plan")
    assert (homes.directory / "lena").stat().st_uid == UIDS["lena"]


def test_administrator_sees_paths_in_the_home_share(homes):
    path = f"{homes.name}/hanna/plan"
    with homes.cluster.connect(1, user="hanna", password=PASSWORD) as session:
        with session.open(homes.name, "draft", "wd", disposition="create") as file:
            file.rename("plan")
            assert path in homes.cluster.run_cli("who", f"{homes.name}/hanna").stdout
            assert path in homes.cluster.run_cli("who", path).stdout
    assert "NT_STATUS" not in homes.run_commands("hanna", "del plan", share="hanna")

    def list_events():
        events = json.loads(homes.cluster.run_cli("audit", "--json", path).stdout)
        return [(event["type"], event["share"], event["path"]) for event in events]

    wait_until(lambda: list_events() == [("rename", homes.name, "hanna/draft"),
                                         ("delete", homes.name, "hanna/plan")])


def test_dfs_link_is_relative_to_the_home_directory(homes, connect_user):
    assert "NT_STATUS" not in homes.run_commands("hanna", "ls")
    os.symlink("msdfs:server\\share", homes.directory / "hanna/link")
    homes.cluster.run_cli("share", "set", homes.name, "--dfs-root", "yes")
    homes.cluster.run_cli("share", "refresh", homes.name)
    homes.share = "IPC$"
    client = connect_user(homes, "hanna")
    path = f"\\host\\{homes.name}\\link"
    status, output = client.control_file(b"\xff" * 16, DFS_GET_REFERRALS,
                                         b"\3\0" + encode_text(path + "\\a\\b\0"))
    assert (status, int.from_bytes(output[:2], "little")) == (Status.SUCCESS, 2 * len(path))


def test_directory_is_private_without_extended_attributes(root_cluster, exit_stack):
    directory = root_cluster.directory / "storage" / uuid.uuid4().hex
    directory.mkdir()
    subprocess.run(["mount", "-t", "ramfs", "-o", "mode=755", "none", directory], check=True)
    exit_stack.callback(subprocess.run, ["umount", "--lazy", directory], check=True)
    homes = HomeShare(root_cluster, directory)
    exit_stack.callback(root_cluster.run_cli, "share", "remove", homes.name)
    root_cluster.run_cli("share", "set", homes.name, "--recycle-days", 1)
    assert "NT_STATUS" not in homes.run_commands("hanna", f"put {SOURCE} plan; del plan")
    assert len(list(directory.glob("hanna/#recycle/hanna-*/*/plan"))) == 1
    for private_directory in (directory / "hanna", *directory.glob("hanna/#recycle/*")):
        status = private_directory.stat()
        assert (status.st_uid, stat.S_IMODE(status.st_mode) & 0o077) == (UIDS["hanna"], 0)


def test_directories_are_served_after_a_node_has_died(restricted_root_cluster):
    homes = HomeShare(restricted_root_cluster)
    assert "NT_STATUS" not in homes.run_commands("hanna", f"put {SOURCE} plan", node_id=1)
    homes.cluster.kill_node(1)
    assert "NT_STATUS" not in homes.run_commands("hanna", "get plan /dev/null", share="hanna")
    assert "NT_STATUS" not in homes.run_commands("erik", f"put {SOURCE} plan", share="erik")
    assert (homes.directory / "erik/plan").is_file()
