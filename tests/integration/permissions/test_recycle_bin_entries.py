"""A recycle bin has an entry exactly for each completed deletion."""

import contextlib
import datetime
import errno
import os
import shutil
import subprocess

import pytest

import godwit
from expected_failure import expect_failure, known_issue
from local_cluster import wait_until
from loop_volume import LoopVolume
from name_helpers import get_status
from permissions.share_site import GID, PASSWORD, UIDS, Site
from permissions.test_recycle_bin import (DELETE_ON_CLOSE, DISPOSITION_CLASS, enable_bin,
                                          get_user_path, list_kept_files, read_file)
from permissions.windows_client import DELETE
from smb.raw_client import Status


def mount_volume(site, exit_stack, path, options="mode=777"):
    """Returns the mount point of a new tmpfs."""
    volume = site.directory / path
    volume.mkdir(exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", options, "none", volume], check=True)
    exit_stack.callback(subprocess.run, ["umount", "--lazy", volume], check=True)
    return volume


def mount_project(site, exit_stack):
    """Returns the path of a project's directory on a new XFS volume, as a quota would have."""
    if not shutil.which("mkfs.xfs"):
        pytest.skip("a project needs mkfs.xfs")
    image, volume = site.directory.with_suffix(".image"), site.directory / "volume"
    volume.mkdir()
    subprocess.run(["mkfs.xfs", "-q", "-d", f"file,name={image},size=320m"], check=True)
    exit_stack.callback(image.unlink)
    if subprocess.run(["mount", "-o", "loop", image, volume]).returncode:
        pytest.skip("a project needs loop devices and a kernel with XFS")
    exit_stack.callback(subprocess.run, ["umount", "--lazy", volume], check=True)
    volume.chmod(0o777)
    site.sessions["hanna"].mkdir(site.share, "volume/project")
    subprocess.run(["chattr", "+P", "-p", "7", volume / "project"], check=True)
    return "volume/project"


def remove_share_on_exit(site, exit_stack):
    exit_stack.callback(site.cluster.run_cli, "share", "remove", site.share)


def add_share(site, exit_stack, path, recycle_days):
    """Returns the name of a new share of a directory in the site's."""
    share = f"{site.share}-{len(path)}-{recycle_days}"
    site.cluster.run_cli("share", "add", share, site.directory / path, "--write", "*")
    exit_stack.callback(site.cluster.run_cli, "share", "remove", share)
    site.cluster.run_cli("share", "set", share, "--recycle-days", recycle_days)
    return share


def use_all_inodes(directory):
    with pytest.raises(OSError) as error:
        for index in range(1000):
            (directory / f"filler-{index}").touch()
    assert error.value.errno == errno.ENOSPC


def test_cancelled_deletion_leaves_no_entry(site, connect_user):
    enable_bin(site).create_file("hanna", "plan")
    client = connect_user(site, "hanna")
    file_id = client.open_handle("plan", DELETE)
    for value in (b"\1", b"\0"):
        assert client.set_info(file_id, DISPOSITION_CLASS, value) == Status.SUCCESS
    assert client.close_file(file_id) == Status.SUCCESS
    assert list_kept_files(site, "hanna") == {}
    assert (site.directory / "plan").stat().st_nlink == 1


def test_close_creates_a_purged_destination_again(root_site, connect_user):
    site = enable_bin(root_site)
    site.sessions["hanna"].mkdir(site.share, "cad")
    site.create_file("hanna", "cad/plan")
    client = connect_user(site, "hanna")
    file_id = client.open_handle("cad/plan", DELETE, DELETE_ON_CLOSE)
    for path in sorted((site.directory / get_user_path("hanna")).rglob("*"), reverse=True):
        site.sessions["hanna"].delete(site.share, str(path.relative_to(site.directory)))
    assert client.close_file(file_id) == Status.SUCCESS
    assert read_file(site, "hanna", list_kept_files(site, "hanna")["cad/plan"]) == b"content"


def test_last_close_through_another_share_uses_the_bin_of_the_deleter(root_site, exit_stack):
    site = enable_bin(root_site)
    site.set_acl("", "allow:Everyone:full")
    site.sessions["hanna"].mkdir(site.share, "cad")
    site.create_file("hanna", "cad/plan")
    inner_share = add_share(site, exit_stack, "cad", 0)
    with site.cluster.connect(0, user="erik", password=PASSWORD) as session:
        with session.open(inner_share, "plan", share_mode="rwd"):
            site.sessions["hanna"].delete(site.share, "cad/plan")
    assert read_file(site, "hanna", list_kept_files(site, "hanna")["cad/plan"]) == b"content"


def test_deleted_file_is_kept_if_it_is_replaced_before_its_close(root_site):
    site = enable_bin(root_site)
    session = site.sessions["hanna"]
    site.create_file("hanna", "plan", b"old")
    site.create_file("hanna", "draft", b"new")
    with session.open(site.share, "plan", share_mode="rwd"):
        session.delete(site.share, "plan")
        session.rename(site.share, "draft", "plan", replace=True)
    kept_path = wait_until(lambda: list_kept_files(site, "hanna").get("plan"))
    assert [read_file(site, "hanna", path) for path in (kept_path, "plan")] == [b"old", b"new"]


def test_replaced_file_is_kept_without_its_directory(root_site):
    site = enable_bin(root_site)
    session = site.sessions["hanna"]
    session.mkdir(site.share, "cad")
    site.create_file("hanna", "cad/plan", b"old")
    site.create_file("hanna", "draft", b"new")
    with session.open(site.share, "cad/plan", "d", share_mode="rwd", delete_on_close=True):
        session.rename(site.share, "draft", "cad/plan", replace=True)
        for path in ("cad/plan", "cad"):
            session.delete(site.share, path)
    assert {path: read_file(site, "hanna", kept_path) for path, kept_path
            in list_kept_files(site, "hanna").items()} == {"plan": b"old", "cad/plan": b"new"}


@pytest.mark.parametrize("uses_inner_share", [False, True])
def test_replaced_file_is_kept_if_its_node_dies(restricted_root_cluster, exit_stack,
                                                uses_inner_share):
    cluster = restricted_root_cluster
    site = enable_bin(Site(cluster, exit_stack, 0, GID))
    session = site.sessions["hanna"]
    session.mkdir(site.share, "cad")
    site.create_file("hanna", "cad/plan", b"old")
    site.create_file("hanna", "cad/draft", b"new")
    share, prefix = site.share, "cad/"
    if uses_inner_share:
        share, prefix = add_share(site, exit_stack, "cad", 0), ""
    with contextlib.suppress(godwit.SessionLost):
        with session.open(site.share, "cad/plan", share_mode="rwd"):
            session.delete(site.share, "cad/plan")
            session.rename(share, f"{prefix}draft", f"{prefix}plan", replace=True)
            cluster.kill_node(1)
    wait_until(lambda: cluster.get_active_node_ids() == {0})
    kept_path = list_kept_files(site, "hanna")["cad/plan"]
    assert (site.directory / kept_path).read_bytes() == b"old"
    assert (site.directory / "cad/plan").read_bytes() == b"new"


def test_file_with_a_link_in_another_project_is_kept(root_site, exit_stack):
    site = root_site
    path = mount_project(site, exit_stack)
    remove_share_on_exit(site, exit_stack)
    site.create_file("hanna", f"{path}/plan")
    site.sessions["hanna"].link(site.share, f"{path}/plan", "volume/alias")
    subprocess.run(["chattr", "-p", "8", site.directory / "volume/alias"], check=True)
    enable_bin(site).sessions["hanna"].delete(site.share, f"{path}/plan")
    assert len(list(site.directory.glob("volume/#recycle/*/*/project/plan"))) == 1


@pytest.mark.parametrize("directory", ["#recycle/bridge", "nas/#recycle/budget-2020"])
def test_directory_of_that_name_is_no_bin(root_site, directory):
    site = root_site
    (site.directory / directory).mkdir(parents=True)
    (site.directory / directory / "deck").write_text("drawing")
    site.cluster.run_cli("share", "refresh", site.share)
    site.set_acl("", "allow:Everyone:full", "--recursive")
    enable_bin(site).sessions["hanna"].delete(site.share, f"{directory}/deck")
    assert list(list_kept_files(site, "hanna")) == [f"{directory}/deck"]


def test_entry_with_a_live_name_cannot_be_written(root_site):
    site = enable_bin(root_site)
    session = site.sessions["hanna"]
    site.create_file("hanna", "plan")
    session.link(site.share, "plan", "alias")
    session.delete(site.share, "alias")
    with pytest.raises(godwit.AccessDenied):
        session.open(site.share, list_kept_files(site, "hanna")["alias"], "w")
    session.rename(site.share, list_kept_files(site, "hanna")["alias"], "alias")


def test_deletion_on_a_full_volume_fails_until_its_user_has_a_bin(root_site, exit_stack):
    site = root_site
    volume = mount_volume(site, exit_stack, "volume", "mode=777,nr_inodes=32")
    remove_share_on_exit(site, exit_stack)
    enable_bin(site)
    site.sessions["erik"].mkdir(site.share, "volume/cad")
    for user, name in [("hanna", "plan"), ("erik", "old"), ("erik", "cad/budget")]:
        site.create_file(user, f"volume/{name}")
    site.sessions["erik"].delete(site.share, "volume/old")
    use_all_inodes(volume)
    with pytest.raises(godwit.Error, match="DISK_FULL"):
        site.sessions["hanna"].delete(site.share, "volume/plan")
    assert "NT_STATUS_DISK_FULL" in site.run_smbclient("hanna", "del volume/plan")
    assert (volume / "plan").exists()
    site.sessions["erik"].delete(site.share, "volume/cad/budget")
    [kept_path] = volume.glob("#recycle/*/*/budget")
    site.sessions["erik"].delete(site.share, str(kept_path.relative_to(site.directory)))
    assert not list(volume.rglob("budget"))


def test_user_without_a_bin_frees_a_full_volume_by_truncation(root_site, exit_stack):
    site = root_site
    volume = mount_volume(site, exit_stack, "volume", "mode=777,size=1m,nr_inodes=32")
    remove_share_on_exit(site, exit_stack)
    enable_bin(site).create_file("hanna", "volume/plan", bytes(1 << 20))
    use_all_inodes(volume)
    assert shutil.disk_usage(volume).free == 0
    site.sessions["hanna"].open(site.share, "volume/plan", "w", disposition="overwrite").close()
    assert shutil.disk_usage(volume).free == 1 << 20


def test_tree_of_a_quota_can_be_deleted(root_site, exit_stack):
    """Each user's entries move to the outer bin, and stay private."""
    site = root_site
    path = mount_project(site, exit_stack)
    remove_share_on_exit(site, exit_stack)
    enable_bin(site).create_file("erik", f"{path}/plan", b"old")
    site.sessions["erik"].delete(site.share, f"{path}/plan")
    [date_path] = (site.directory / path).glob("#recycle/*/*")
    date_path.rename(date_path.with_name(
        str(datetime.date.fromisoformat(date_path.name) - datetime.timedelta(days=1))))
    site.cluster.run_cli("share", "refresh", site.share)
    site.create_file("erik", f"{path}/plan", b"new")
    site.sessions["erik"].delete(site.share, f"{path}/plan")
    site.sessions["hanna"].mkdir(site.share, f"{path}/cad")
    site.create_file("hanna", f"{path}/cad/deck", b"deck")
    with pytest.raises(godwit.Error, match="DIRECTORY_NOT_EMPTY"):
        site.sessions["hanna"].delete(site.share, path)
    assert len(list((site.directory / path).glob("#recycle/*/*/plan"))) == 2

    assert "NT_STATUS" not in site.run_smbclient("hanna", f"deltree {path}")
    assert not (site.directory / path).exists()
    new_path, old_path = (str(each.relative_to(site.directory)) for each in sorted(
        site.directory.glob("volume/#recycle/erik-*/*/project/plan*")))
    assert [read_file(site, "erik", each) for each in (new_path, old_path)] == [b"new", b"old"]
    with pytest.raises(godwit.AccessDenied):
        read_file(site, "hanna", new_path)
    [copy_path] = site.directory.glob("volume/#recycle/hanna-*/*/project")
    site.sessions["hanna"].rename(site.share, str(copy_path.relative_to(site.directory)), path)
    assert read_file(site, "hanna", f"{path}/cad/deck") == b"deck"


def test_directory_of_a_quota_can_be_deleted_after_the_bin_is_turned_off(root_site, exit_stack):
    site = root_site
    path = mount_project(site, exit_stack)
    remove_share_on_exit(site, exit_stack)
    enable_bin(site).create_file("hanna", f"{path}/plan")
    site.sessions["hanna"].delete(site.share, f"{path}/plan")
    site.cluster.run_cli("share", "set", site.share, "--recycle-days", 0)
    site.sessions["hanna"].delete(site.share, path)
    assert len(list(site.directory.glob("volume/#recycle/hanna-*/*/project/plan"))) == 1


def test_quota_is_deleted_during_the_expiry_of_its_bin(root_site, exit_stack):
    """Both remove the empty directories of that bin's users."""
    site, session = enable_bin(root_site), root_site.sessions["hanna"]
    path = mount_project(site, exit_stack)
    remove_share_on_exit(site, exit_stack)
    site.create_file("hanna", f"{path}/plan")
    session.delete(site.share, f"{path}/plan")
    bin_directory = site.directory / path / "#recycle"
    for uid in range(30000, 30500):
        (bin_directory / f"user-{uid}").mkdir()
    site.cluster.run_cli("share", "refresh", site.share)
    site.cluster.run_cli("share", "set", site.share, "--recycle-days", 2)
    wait_until(lambda: len(os.listdir(bin_directory)) <= 500)
    session.delete(site.share, path)
    assert len(list(site.directory.glob("volume/#recycle/*/*/project/plan"))) == 1


@pytest.mark.parametrize("outer_days, inner_days, deletes_through_inner, bin_directory", [
    (1, 365, False, "volume/cad"), (0, 365, False, "volume/cad"), (365, 1, False, "volume"),
    (365, 1, True, "volume/cad/project"), (7, 7, True, "volume/cad")])
def test_deletion_of_a_quota_shortens_no_period(
        root_site, exit_stack, outer_days, inner_days, deletes_through_inner, bin_directory):
    """The quota's bin has the longer period of the two shares that contain it."""
    site, session = root_site, root_site.sessions["hanna"]
    path = mount_project(site, exit_stack)
    remove_share_on_exit(site, exit_stack)
    session.mkdir(site.share, "volume/cad")
    session.rename(site.share, path, "volume/cad/project")
    site.cluster.run_cli("share", "set", site.share, "--recycle-days", outer_days)
    share = add_share(site, exit_stack, "volume/cad", inner_days)
    site.create_file("erik", "volume/cad/project/plan")
    site.sessions["erik"].delete(share, "project/plan")
    address = (share, "project") if deletes_through_inner else (site.share, "volume/cad/project")
    is_refused = bin_directory == "volume/cad/project"
    assert get_status(session.delete, *address) == (
        "DIRECTORY_NOT_EMPTY" if is_refused else "SUCCESS")
    [kept_path] = site.directory.rglob("plan")
    assert kept_path.is_relative_to(site.directory / bin_directory / "#recycle")


def test_quota_with_a_read_only_directory_in_its_bin_can_be_deleted(root_site, exit_stack):
    """Explorer gives that attribute to a directory that has its own icon."""
    site, session = root_site, root_site.sessions["hanna"]
    path = mount_project(site, exit_stack)
    remove_share_on_exit(site, exit_stack)
    session.mkdir(site.share, f"{path}/cad")
    enable_bin(site).create_file("erik", f"{path}/cad/deck")
    with session.open(site.share, f"{path}/cad", "m", "rwd") as directory:
        directory.set_info(is_read_only=True)
        site.sessions["erik"].delete(site.share, f"{path}/cad/deck")
        directory.set_info(is_read_only=False)
    session.delete(site.share, f"{path}/cad")
    session.delete(site.share, path)
    assert len(list(site.directory.glob("volume/#recycle/erik-*/*/project/cad/deck"))) == 1


@known_issue
def test_tree_of_a_closed_quota_can_be_deleted(root_site, exit_stack):
    """Between projects without enforcement XFS refuses renames and links, as an NFS server does."""
    site = root_site
    path = mount_project(site, exit_stack)
    remove_share_on_exit(site, exit_stack)
    subprocess.run(["chattr", "+P", "-p", "6", site.directory / "volume"], check=True)
    enable_bin(site).create_file("hanna", f"{path}/plan")
    output = site.run_smbclient("hanna", f"deltree {path}")
    assert len(list(site.directory.glob("volume/**/#recycle/**/plan"))) == 1
    with expect_failure():
        assert "NT_STATUS" not in output


def test_full_outer_volume_does_not_affect_an_inner_bin(root_site, exit_stack):
    site = root_site
    outer_volume = mount_volume(site, exit_stack, "outer", "mode=777,nr_inodes=32")
    inner_volume = mount_volume(site, exit_stack, "outer/inner")
    remove_share_on_exit(site, exit_stack)
    share = add_share(site, exit_stack, "outer", 7)
    site.create_file("hanna", "outer/inner/plan")
    use_all_inodes(outer_volume)
    site.sessions["hanna"].delete(share, "inner/plan")
    assert len(list(inner_volume.glob("#recycle/*/*/plan"))) == 1


def test_repeated_recursive_deletion_spares_an_inner_bin(root_site, exit_stack):
    site = root_site
    volume = mount_volume(site, exit_stack, "volume")
    remove_share_on_exit(site, exit_stack)
    enable_bin(site).create_file("hanna", "volume/plan")
    for _ in range(2):
        site.run_smbclient("hanna", "deltree volume")
    [kept_path] = volume.glob("#recycle/*/*/plan")
    assert site.sessions["hanna"].listdir(site.share, "volume/#recycle") == ["hanna-20001"]
    site.sessions["hanna"].rename(site.share, str(kept_path.relative_to(site.directory)),
                                  "volume/plan")


def test_file_below_a_large_posix_acl_is_kept(root_site, exit_stack, tmp_path):
    site = root_site
    volume = exit_stack.enter_context(LoopVolume(tmp_path / "image", site.directory / "volume"))
    remove_share_on_exit(site, exit_stack)
    directory = volume.mount_point / "project"
    directory.mkdir()
    os.chown(directory, UIDS["hanna"], GID)
    entries = [f"u:{30000 + index}:rwx,d:u:{30000 + index}:rwx" for index in range(90)]
    subprocess.run(["setfacl", "-m", ",".join(entries), directory], check=True)
    enable_bin(site).create_file("hanna", "volume/project/plan")
    site.sessions["hanna"].delete(site.share, "volume/project/plan")
    assert len(list(volume.mount_point.glob("#recycle/*/*/project/plan"))) == 1


def test_directory_without_space_for_another_attribute_is_kept(root_site, exit_stack, tmp_path):
    site = root_site
    volume = exit_stack.enter_context(LoopVolume(tmp_path / "image", site.directory / "volume"))
    remove_share_on_exit(site, exit_stack)
    volume.mount_point.chmod(0o777)
    directory = volume.mount_point / "project"
    directory.mkdir(0o750)
    os.chown(directory, UIDS["hanna"], GID)
    enable_bin(site).create_file("hanna", "volume/project/plan")
    with pytest.raises(OSError, match="No space"):
        for index in range(1000):
            os.setxattr(directory, f"user.key{index}", bytes(20))
    keys, mode = sorted(os.listxattr(directory)), directory.stat().st_mode
    for path in ("volume/project/plan", "volume/project"):
        site.sessions["hanna"].delete(site.share, path)
    [copy] = volume.mount_point.glob("#recycle/*/*/*")
    assert (sorted(os.listxattr(copy)), copy.stat().st_mode) == (keys, mode)
    assert os.listdir(copy) == ["plan"]


def test_second_directory_of_a_path_gets_another_copy(root_site):
    site = enable_bin(root_site)
    session = site.sessions["hanna"]
    for name, entry in [("private", "allow:hanna:full"), ("public", "allow:Everyone:full")]:
        session.mkdir(site.share, "hr")
        site.set_acl("hr", entry)
        site.create_file("hanna", f"hr/{name}")
        assert "NT_STATUS" not in site.run_smbclient("hanna", "deltree hr")
    paths = sorted(list_kept_files(site, "hanna"))
    assert paths[0] == "hr/private" and paths[1].startswith("hr~")
