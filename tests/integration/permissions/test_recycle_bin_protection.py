"""Only the server changes a bin's own directories, and only its own period expires it."""

import os
import subprocess

import pytest

import godwit
from local_cluster import get_program_path, wait_until
from permissions.share_site import GID, PASSWORD, UIDS, Site
from permissions.test_recycle_bin import enable_bin, get_user_path, list_kept_files, move_to_date
from permissions.test_recycle_bin_entries import (add_share, mount_project, mount_volume,
                                                  remove_share_on_exit, use_all_inodes)
from permissions.windows_client import DELETE
from smb.raw_client import Status

WRITE_DAC = 0x40000


def delete_new_file(site, user, path, share=None):
    session, share = site.sessions[user], share or site.share
    with session.open(share, path, "w", disposition="create") as file:
        file.write(0, b"content")
    session.delete(share, path)


def start_expiry(site, recycle_days):
    """A new period starts it at once."""
    site.cluster.run_cli("share", "refresh", site.share)
    site.cluster.run_cli("share", "set", site.share, "--recycle-days", recycle_days)


def assert_bin_is_private(site, path):
    assert site.list_readers(path) == ["hanna"]
    with pytest.raises(godwit.AccessDenied):
        site.sessions["erik"].listdir(site.share, os.path.dirname(path))


def test_recursive_change_of_permissions_skips_the_bin(site):
    delete_new_file(enable_bin(site), "hanna", "plan")
    site.set_acl("", "allow:Everyone:full", "--owner", "erik", "--recursive")
    delete_new_file(site, "hanna", "budget")
    for path in list_kept_files(site, "hanna").values():
        assert_bin_is_private(site, path)


@pytest.mark.parametrize("uses_alias", [False, True])
def test_no_client_changes_the_directories_of_a_bin(root_site, exit_stack, connect_user,
                                                    uses_alias):
    site = enable_bin(root_site)
    site.set_acl("", "allow:Everyone:full")
    delete_new_file(site, "hanna", "plan")
    date_path = os.path.dirname(list_kept_files(site, "hanna")["plan"])
    session = site.sessions["hanna"]
    session.mkdir(site.share, "cad")
    share = add_share(site, exit_stack, "", 0) if uses_alias else site.share
    for path, new_path in [("#recycle", "moved"), (get_user_path("hanna"), "moved"),
                           ("cad", f"{date_path}/cad")]:
        with pytest.raises(godwit.AccessDenied):
            session.rename(share, path, new_path)
    client = connect_user(site, "hanna")
    assert client.connect_tree(share) == Status.SUCCESS
    for path, access in [("#recycle", DELETE), (get_user_path("hanna"), WRITE_DAC),
                         (date_path, WRITE_DAC)]:
        assert client.probe_open(path, access) == Status.ACCESS_DENIED


def test_damaged_bin_of_an_earlier_release_is_repaired(root_site):
    site = root_site
    date_path = f"{get_user_path('hanna')}/2100-01-01"
    (site.directory / date_path / "cad").mkdir(parents=True)
    (site.directory / date_path / "cad/plan").write_text("content")
    site.cluster.run_cli("share", "refresh", site.share)
    site.set_acl("", "allow:Everyone:full", "--owner", "erik", "--recursive")
    # A node has died in its mkdir.
    copy = site.directory / date_path / "cad"
    for key in os.listxattr(copy):
        os.removexattr(copy, key)
    copy.chmod(0o600)
    start_expiry(site, 7)
    wait_until(lambda: site.list_readers(f"{date_path}/cad/plan") == ["hanna"])
    assert_bin_is_private(site, f"{date_path}/cad/plan")
    delete_new_file(site, "hanna", "budget")
    site.sessions["hanna"].rename(site.share, f"{date_path}/cad", "cad")


def test_repair_leaves_an_empty_copy_to_the_next_deletion(root_site):
    site = root_site
    date_directory = site.directory / get_user_path("hanna") / "2100-01-01"
    # The repair visits them in this order.
    empty_copy, damaged_copy = date_directory / "cad", date_directory / "plans"
    for copy in (empty_copy, damaged_copy):
        copy.mkdir(parents=True, mode=0o600)
    (damaged_copy / "plan").touch()
    os.chown(date_directory.parent, UIDS["hanna"], GID)
    site.cluster.run_cli("share", "refresh", site.share)
    start_expiry(site, 7)
    wait_until(lambda: damaged_copy.stat().st_mode & 0o777 != 0o600)
    assert empty_copy.stat().st_mode & 0o777 == 0o600


@pytest.mark.parametrize("path, is_volume", [("legal", False), ("legal", True), ("", False)])
def test_bin_has_the_longest_period_of_its_shares(root_site, exit_stack, path, is_volume):
    site = root_site
    site.sessions["hanna"].mkdir(site.share, "legal")
    if is_volume:
        mount_volume(site, exit_stack, path)
    remove_share_on_exit(site, exit_stack)
    site.cluster.run_cli("share", "set", site.share, "--recycle-days", 30)
    delete_new_file(site, "hanna", "contract", add_share(site, exit_stack, path, 90))
    delete_new_file(site, "hanna", "legal/notes")
    delete_new_file(site, "lena", "budget")
    kept_directory = move_to_date(site.directory / path, "hanna", 10)
    if path and not is_volume:
        move_to_date(site.directory, "hanna", 10)
    for recycle_days in (7, 6):  # The second expiry follows the end of the first.
        old_directory = move_to_date(site.directory, "lena", 100)
        start_expiry(site, recycle_days)
        wait_until(lambda: not old_directory.exists())
        delete_new_file(site, "lena", "budget")
    assert (kept_directory / "contract").exists()


def test_inner_bin_expires_without_the_outer_one(root_site, exit_stack):
    site = root_site
    (site.directory / "cad").mkdir()
    volume = mount_volume(site, exit_stack, "cad/volume")
    remove_share_on_exit(site, exit_stack)
    site.cluster.run_cli("share", "set", site.share, "--recycle-days", 30)
    delete_new_file(site, "hanna", "cad/volume/plan")
    subprocess.run(["rm", "-rf", site.directory / "#recycle"], check=True)
    move_to_date(volume, "hanna", 9)
    start_expiry(site, 7)
    wait_until(lambda: os.listdir(volume) == [])


@pytest.mark.parametrize("is_emptied", [False, True])
def test_inner_bin_expires_after_its_directory_is_renamed(root_site, exit_stack, is_emptied):
    site = root_site
    path = mount_project(site, exit_stack)
    remove_share_on_exit(site, exit_stack)
    site.cluster.run_cli("share", "set", site.share, "--recycle-days", 30)
    delete_new_file(site, "hanna", f"{path}/plan")
    if is_emptied:
        [kept_path] = site.directory.glob(f"{path}/#recycle/*/*/plan")
        for entry in (kept_path, kept_path.parent):
            site.sessions["hanna"].delete(site.share, str(entry.relative_to(site.directory)))
    # A rename is refused while the first expiry has the bin open.
    wait_until(lambda: "NT_STATUS" not in site.run_smbclient("hanna", f"rename {path} {path}-2"))
    directory = site.directory / f"{path}-2"
    if not is_emptied:
        move_to_date(directory, "hanna", 9)
    start_expiry(site, 7)
    wait_until(lambda: os.listdir(directory) == [])
    site.sessions["hanna"].delete(site.share, f"{path}-2")


def test_expiry_removes_the_inner_bin_of_a_failed_deletion(root_site, exit_stack):
    site = root_site
    volume = mount_volume(site, exit_stack, "volume", "mode=777,nr_inodes=32")
    remove_share_on_exit(site, exit_stack)
    site.create_file("hanna", "volume/plan")
    use_all_inodes(volume)
    (volume / "filler-0").unlink()
    start_expiry(site, 30)
    index_directory = site.cluster.directory / "storage/cluster/recycle-bins"
    # The share's only search, which would find the bin too, ends with this entry.
    wait_until(lambda: any(path.resolve() == site.directory.resolve()
                           for path in index_directory.glob("*")))
    with pytest.raises(godwit.Error, match="DISK_FULL"):
        site.sessions["hanna"].delete(site.share, "volume/plan")
    assert (volume / "#recycle").exists()
    (volume / "filler-1").unlink()
    start_expiry(site, 7)
    wait_until(lambda: not (volume / "#recycle").exists())


def test_search_finds_the_inner_bin_of_an_earlier_release(root_site, exit_stack):
    site = root_site
    foreign_volume, volume = (mount_volume(site, exit_stack, name) for name in ("nas", "volume"))
    remove_share_on_exit(site, exit_stack)
    (foreign_volume / "#recycle/bridge").mkdir(parents=True)
    user_directory = volume / get_user_path("hanna")
    (user_directory / "2020-01-01").mkdir(parents=True)
    os.chown(user_directory, UIDS["hanna"], GID)
    start_expiry(site, 7)
    wait_until(lambda: os.listdir(volume) == [])
    assert site.sessions["hanna"].listdir(site.share, "nas") == ["#recycle"]


@pytest.mark.parametrize("offset_days", [-40, 40])
def test_one_wrong_clock_shortens_no_period(restricted_root_cluster, exit_stack,
                                            faulty_environment, offset_days):
    cluster = restricted_root_cluster
    site = Site(cluster, exit_stack, 0, GID)
    cluster.run_cli("share", "set", site.share, "--recycle-days", 30)
    for user in ("hanna", "lena"):
        delete_new_file(site, user, "plan")
    site.create_file("erik", "plan")
    cluster.terminate_node(1)
    process = exit_stack.enter_context(subprocess.Popen(
        [get_program_path("godwitd"), "--config", cluster.directory / "nodes/1/godwitd.toml"],
        env=faulty_environment | {"CLOCK_OFFSET_SECONDS": str(offset_days * 86400)}))
    exit_stack.callback(process.kill)
    wait_until(lambda: cluster.get_active_node_ids() == {0, 1})
    with cluster.connect(1, user="erik", password=PASSWORD) as session:
        session.delete(site.share, "plan")
    # The expiry visits the users by their names, and lena is the last.
    old_directory = move_to_date(site.directory, "lena", 100)
    if offset_days > 0:
        cluster.terminate_node(0)
    start_expiry(site, 29)
    wait_until(lambda: not old_directory.exists())
    assert all(list(list_kept_files(site, user)) == ["plan"] for user in ("erik", "hanna"))
