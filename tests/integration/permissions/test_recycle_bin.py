"""A share with --recycle-days keeps deleted files for the users who deleted them."""

import contextlib
import datetime
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

import godwit
from local_cluster import wait_until
from permissions.share_site import GID, PASSWORD, SOURCE, UIDS, Site
from permissions.test_directory_saves import PRIVATE, create_directories, swap_directories
from permissions.windows_client import DELETE, READ
from smb.raw_client import Status

DELETE_ON_CLOSE, DISPOSITION_CLASS = 0x1000, 13


def enable_bin(site):
    site.cluster.run_cli("share", "set", site.share, "--recycle-days", 7)
    return site


def get_user_path(user):
    return f"#recycle/{user}-{UIDS[user]}"


def list_kept_files(site, user):
    """Maps each path below the directory of a date to the path in the share."""
    directory = site.directory / get_user_path(user)
    return {"/".join(path.relative_to(directory).parts[1:]): str(path.relative_to(site.directory))
            for path in directory.rglob("*") if path.is_file()}


def read_file(site, user, path):
    with site.sessions[user].open(site.share, path) as file:
        return file.read(0, 100)


def test_every_form_of_deletion_keeps_the_file(site, connect_user):
    session, client = enable_bin(site).sessions["hanna"], connect_user(site, "hanna")
    session.mkdir(site.share, "cad")
    names = ["cad/path", "cad/on close", "cad/pending", "smbclient"]
    for name in names:
        site.create_file("hanna", name, name.encode())
    session.delete(site.share, "cad/path")
    assert client.probe_open("cad/on close", DELETE, DELETE_ON_CLOSE) == Status.SUCCESS
    file_id = client.open_handle("cad/pending", DELETE)
    assert client.set_info(file_id, DISPOSITION_CLASS, b"\1") == Status.SUCCESS
    assert client.close_file(file_id) == Status.SUCCESS
    assert "NT_STATUS" not in site.run_smbclient("hanna", "del smbclient; rmdir cad")
    assert os.listdir(site.directory) == ["#recycle"]
    kept_files = list_kept_files(site, "hanna")
    assert {name: read_file(site, "hanna", path).decode() for name, path in kept_files.items()} == {
        name: name for name in names}


def test_restored_tree_has_its_permissions(site):
    session = enable_bin(site).sessions["hanna"]
    session.mkdir(site.share, "hr")
    site.set_acl("hr", "allow:hanna:full", "allow:lena:read")
    site.create_file("hanna", "hr/plan")
    acls = [session.get_acl(site.share, path) for path in ("hr", "hr/plan")]
    assert "NT_STATUS" not in site.run_smbclient("hanna", "deltree hr")
    directory = os.path.dirname(list_kept_files(site, "hanna")["hr/plan"])
    assert "NT_STATUS" not in site.run_smbclient("hanna", f"rename {directory} hr")
    assert [session.get_acl(site.share, path) for path in ("hr", "hr/plan")] == acls
    assert site.list_readers("hr/plan") == ["hanna", "lena"]


def test_restored_tree_keeps_the_limit_of_its_save(root_site):
    site = enable_bin(root_site)
    create_directories(site, *PRIVATE)
    swap_directories(site)
    assert "NT_STATUS" not in site.run_smbclient("hanna", "deltree document")
    path = list_kept_files(site, "hanna")["document/images/logo"]
    site.sessions["hanna"].rename(site.share, path.removesuffix("/images/logo"), "restored")
    assert site.list_readers("restored/images/logo") == ["hanna"]


def test_other_users_learn_no_name_and_no_content(site, connect_user):
    enable_bin(site).create_file("hanna", "plan")
    site.set_acl("plan", "allow:Everyone:full")
    site.sessions["hanna"].delete(site.share, "plan")
    path = list_kept_files(site, "hanna")["plan"]
    assert site.list_readers(path) == ["hanna"]
    client = connect_user(site, "erik")
    for other_path in (path + "-absent", os.path.dirname(path), get_user_path("hanna")):
        assert client.probe_open(other_path, READ) == Status.ACCESS_DENIED
    assert "plan" not in site.run_smbclient("erik", "recurse; ls")


def test_deleter_gains_no_right_to_read(root_site):
    site = enable_bin(root_site)
    site.create_file("hanna", "plan")
    site.set_acl("plan", "allow:hanna:full")
    site.set_acl("", "allow:Everyone:full")
    site.sessions["erik"].delete(site.share, "plan")
    assert site.list_readers(list_kept_files(site, "erik")["plan"]) == []


def test_each_version_of_a_name_is_kept(root_site):
    site = enable_bin(root_site)
    session, long_name = site.sessions["hanna"], "é" * 125 + ".txt"
    contents = [f"version {index}".encode() for index in range(5)]
    for name, content in zip(["plan.txt", "plan.txt", long_name, long_name], contents):
        site.create_file("hanna", name, content)
        session.delete(site.share, name)
    session.mkdir(site.share, "plan.txt")
    site.create_file("hanna", "plan.txt/part.txt", contents[-1])
    session.delete(site.share, "plan.txt/part.txt")
    paths = list_kept_files(site, "hanna").values()
    assert sorted(read_file(site, "hanna", path) for path in paths) == contents
    assert all(path.endswith(".txt") for path in paths)


def test_refused_deletions_and_temporary_files_are_not_kept(root_site):
    site = enable_bin(root_site)
    site.set_acl("", "allow:hanna:full", "allow:erik:read")
    site.create_file("hanna", "plan")
    with pytest.raises(godwit.AccessDenied):
        site.sessions["erik"].delete(site.share, "plan")
    assert "NT_STATUS_CANNOT_DELETE" in site.run_smbclient("hanna", "setmode plan +r; del plan")
    site.sessions["hanna"].open(site.share, "temporary", "wd", disposition="create",
                                delete_on_close=True).close()
    assert os.listdir(site.directory) == ["plan"]


def test_user_empties_the_bin_but_cannot_add_to_it(root_site):
    site = enable_bin(root_site)
    assert "NT_STATUS_ACCESS_DENIED" in site.run_smbclient("erik", "mkdir #RECYCLE")
    site.create_file("hanna", "plan")
    site.create_file("hanna", "other")
    site.sessions["hanna"].delete(site.share, "plan")
    path = list_kept_files(site, "hanna")["plan"]
    for command in (f"put {SOURCE} {path}2", f"rename other {path}2"):
        assert "NT_STATUS_ACCESS_DENIED" in site.run_smbclient("hanna", command)
    assert "NT_STATUS" not in site.run_smbclient("hanna", f"del {path}")
    assert list_kept_files(site, "hanna") == {}


def test_directory_that_another_user_has_prepared_gets_no_file(root_site):
    site = root_site
    for path in ("#recycle", get_user_path("hanna")):
        site.sessions["erik"].mkdir(site.share, path)
    enable_bin(site).create_file("hanna", "plan")
    assert "NT_STATUS_ACCESS_DENIED" in site.run_smbclient("hanna", "del plan")
    assert (site.directory / "plan").exists() and list_kept_files(site, "hanna") == {}


def test_file_is_kept_if_its_node_dies_before_the_close(restricted_root_cluster, exit_stack):
    cluster = restricted_root_cluster
    site = enable_bin(Site(cluster, exit_stack, 0, GID))
    site.create_file("hanna", "plan")
    file = site.sessions["hanna"].open(site.share, "plan", "d")
    file.set_info(is_delete_pending=True)
    cluster.kill_node(1)
    session = exit_stack.enter_context(cluster.connect(0, user="hanna", password=PASSWORD))
    session.open(site.share, "plan", "w", disposition="create").close()
    path = list_kept_files(site, "hanna")["plan"]
    assert path.split("/")[2] <= str(datetime.datetime.now(datetime.timezone.utc).date())
    with session.open(site.share, path) as kept_file:
        assert kept_file.read(0, 100) == b"content"


def test_concurrent_deletions_lose_no_file_in_a_crash(restricted_root_cluster, exit_stack):
    cluster = restricted_root_cluster
    site = enable_bin(Site(cluster, exit_stack, 0, GID))
    paths = [f"{index // 8}/cad/{index}" for index in range(160)]
    for path in paths:
        (site.directory / path).parent.mkdir(parents=True, exist_ok=True)
        (site.directory / path).parent.chmod(0o777)
        (site.directory / path).write_text(path)
    cluster.run_cli("share", "refresh", site.share)

    def delete_files(index):
        """Returns the paths whose deletion was acknowledged."""
        deleted_paths = []
        with contextlib.suppress(godwit.SessionLost):
            for path in paths[index::8]:
                sessions[index].delete(site.share, path)
                deleted_paths.append(path)
        return deleted_paths

    sessions = [exit_stack.enter_context(cluster.connect(node_id, user="hanna", password=PASSWORD))
                for node_id in [0, 1] * 4]
    with ThreadPoolExecutor(8) as executor:
        results = executor.map(delete_files, range(8))
        wait_until(lambda: not (site.directory / paths[17]).exists())
        cluster.kill_node(1)
        deleted_paths = {path for result in results for path in result}
    kept_files = list_kept_files(site, "hanna")
    assert set(paths[::2]) <= deleted_paths <= set(kept_files)
    assert all(path in kept_files or (site.directory / path).exists() for path in paths)
    session = sessions[0]
    for path in paths:
        with contextlib.suppress(godwit.NotFound):
            session.delete(site.share, path)
    site.sessions["hanna"] = session
    assert {path: read_file(site, "hanna", kept_path).decode() for path, kept_path
            in list_kept_files(site, "hanna").items()} == {path: path for path in paths}


def move_to_date(bin_directory, user, age_days):
    """Returns the new path of today's directory."""
    [directory] = sorted((bin_directory / get_user_path(user)).iterdir())[-1:]
    date = datetime.date.fromisoformat(directory.name) - datetime.timedelta(days=age_days)
    return directory.rename(directory.with_name(str(date)))


def test_expiry_spares_recent_files_and_reaches_a_nested_volume(root_site, exit_stack):
    site, volume = root_site, root_site.directory / "volume"
    volume.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "mode=777", "none", volume], check=True)
    exit_stack.callback(subprocess.run, ["umount", "--lazy", volume], check=True)
    exit_stack.callback(site.cluster.run_cli, "share", "remove", site.share)
    site.cluster.run_cli("share", "set", site.share, "--recycle-days", 30)
    site.sessions["hanna"].mkdir(site.share, "cad")
    for user, path in [("hanna", "cad/plan"), ("hanna", "volume/plan"), ("erik", "budget")]:
        site.create_file(user, path)
        site.sessions[user].delete(site.share, path)
    site.create_file("hanna", "cad/live")
    kept_path = list_kept_files(site, "hanna")["cad/plan"]
    for path in (kept_path, os.path.dirname(kept_path)):
        assert "NT_STATUS" not in site.run_smbclient("hanna", f"setmode {path} +r")
    old_directories = [move_to_date(path, "hanna", 9) for path in (site.directory, volume)]
    recent_directory = move_to_date(site.directory, "erik", 6)
    assert (old_directories[1] / "plan").exists()
    (old_directories[0] / "link").symlink_to(site.directory / "cad")
    site.cluster.run_cli("share", "refresh", site.share)
    enable_bin(site)
    wait_until(lambda: not any(directory.exists() for directory in old_directories))
    assert (recent_directory / "budget").exists() and (site.directory / "cad/live").exists()
