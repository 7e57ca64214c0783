"""Creations, saves, copies and changes of a descriptor admit nobody whom no request has named."""

import os
import subprocess

import pytest

import godwit
from local_cluster import run_program
from permissions.share_site import GID, PASSWORD, UIDS, get_sid
from permissions.windows_client import (DACL_PART, DIRECTORY, FULL, HIGH_LEVEL, LABEL, LABEL_PART,
                                        READ, WRITE_DAC, WRITE_OWNER, CREATE, ALLOW, DENY,
                                        encode_descriptor)
from smb.raw_client import Status
from smb.samba_programs import get_credentials

SHARED = ("allow:Everyone:modify", "allow:admin:full")
PRIVATE = ("allow:hanna:full", "allow:admin:full")
NO_READ_OR_WRITE_UP = 0x3


def create_posix_directory(site, path, gid, mode):
    (site.directory / path).mkdir()
    os.chown(site.directory / path, 0, gid)
    (site.directory / path).chmod(mode)
    site.cluster.run_cli("share", "refresh", site.share)


def swap_directories(site):
    hanna = site.sessions["hanna"]
    hanna.mkdir(site.share, "new")
    site.create_file("hanna", "new/salaries")
    hanna.rename(site.share, "plans", "old")
    hanna.rename(site.share, "new", "plans")


def create_private_directory(site, *entries):
    site.set_acl("", *SHARED)
    site.sessions["hanna"].mkdir(site.share, "plans")
    site.set_acl("plans", *PRIVATE, *entries)


@pytest.mark.parametrize("has_default_acl", [False, True])
@pytest.mark.parametrize("gid", [0, 20300])
def test_file_in_a_drop_box_gives_no_group_right_to_all_users(root_site, gid, has_default_acl):
    site = root_site
    create_posix_directory(site, "inbox", gid, 0o773)
    if has_default_acl:
        subprocess.run(["setfacl", "-d", "-m", "g::rwx,o::x", site.directory / "inbox"], check=True)
        site.cluster.run_cli("share", "refresh", site.share)
    site.create_file("lena", "inbox/complaint")
    site.sessions["lena"].mkdir(site.share, "inbox/attachments")
    assert site.list_readers("inbox/complaint") == ["lena"]
    with pytest.raises(godwit.AccessDenied):
        site.sessions["erik"].listdir(site.share, "inbox/attachments")


@pytest.mark.parametrize("entry, expected_readers", [("o::x", ["lena"]), (f"g:{GID}:x", ["lena"]),
                                                     ("o::-", ["hanna", "lena"])])
def test_new_file_admits_a_named_group_only_if_nobody_else_can_traverse(root_site, hr_group, entry,
                                                                        expected_readers):
    site = root_site
    create_posix_directory(site, "hr", 0, 0o750)
    subprocess.run(["setfacl", "-m", f"g:{hr_group}:rwx,{entry}", site.directory / "hr"],
                   check=True)
    site.cluster.run_cli("share", "refresh", site.share)
    site.create_file("lena", "hr/plan")
    assert site.list_readers("hr/plan") == expected_readers


def test_user_creates_a_file_in_a_directory_whose_group_cannot(root_site, hr_group):
    create_posix_directory(root_site, "survey", hr_group, 0o717)
    root_site.create_file("erik", "survey/answer")
    assert root_site.list_readers("survey/answer") == ["erik"]


def test_change_of_owner_keeps_a_posix_directory_closed(root_site, hr_group):
    site = root_site
    create_posix_directory(site, "hr", hr_group, 0o770)
    site.set_acl("", *SHARED)
    site.create_file("hanna", "plan")
    site.sessions["hanna"].rename(site.share, "plan", "hr/plan")
    site.set_acl("hr", "--owner", "hanna")
    assert site.list_readers("hr/plan") == ["hanna", "lena"]


@pytest.mark.parametrize("change", ["denial", "inherit", "owner and inherit", "copy"])
def test_entries_from_a_mode_do_not_pass_a_closed_directory(site, connect_user, change):
    for path in ("hr", "hr/2027"):
        site.sessions["hanna"].mkdir(site.share, path)
    site.create_file("hanna", "hr/2027/plan")
    site.set_acl("hr", *PRIVATE)
    path = "hr/2027/plan"
    if change == "copy":
        hanna, path = connect_user(site, "hanna"), "hr/next"
        source_id = hanna.open_handle("hr/2027/plan", READ)
        target_id = hanna.open_handle(path, FULL, 0, CREATE)
        assert hanna.copy_descriptor(source_id, target_id) == Status.SUCCESS
        assert hanna.close_file(target_id) == Status.SUCCESS
    else:
        if change == "owner and inherit":
            site.set_acl(path, "--owner", "hanna")
        site.set_acl(path, *["deny:lena:write"] * (change == "denial"), "--inherit")
    assert site.list_readers(path) == ["hanna"]
    site.set_acl(path, "allow:Everyone:read")
    assert site.list_readers(path) == list(UIDS)


def test_inherited_posix_entry_of_a_user_does_not_pass_a_closed_directory(root_site):
    site, path = root_site, "hr/2027/plan"
    create_posix_directory(site, "hr", GID, 0o777)
    create_posix_directory(site, "hr/2027", GID, 0o777)
    subprocess.run(["setfacl", "-d", "-m", f"u:{UIDS['erik']}:rwx,g::-,o::-",
                    site.directory / "hr/2027"], check=True)
    site.cluster.run_cli("share", "refresh", site.share)
    site.create_file("lena", path)
    site.set_acl("hr", *PRIVATE)
    site.set_acl(path, "--owner", "hanna")
    site.set_acl(path, "--inherit")
    assert site.list_readers(path) == ["hanna"]


def test_denial_keeps_a_saved_file_behind_its_closed_directory(root_site, connect_user):
    site, hanna = root_site, connect_user(root_site, "hanna")
    create_private_directory(site, "allow:Everyone:modify")
    site.create_file("hanna", "plans/bridge")
    site.set_acl("plans/bridge", *PRIVATE, "allow:erik:read")
    site.sessions["hanna"].rename(site.share, "plans/bridge", "plans/old")
    site.create_file("hanna", "plans/bridge")
    site.set_acl("plans", *PRIVATE)
    assert site.list_readers("plans/bridge") == ["hanna"]
    file_id = hanna.open_handle("plans/bridge", READ | WRITE_DAC)
    descriptor = hanna.query_descriptor(file_id, DACL_PART)
    descriptor["dacl"].insert(0, (DENY, 0, READ, get_sid("lena")))
    assert hanna.set_descriptor(file_id, DACL_PART, **descriptor) == Status.SUCCESS
    assert site.list_readers("plans/bridge") == ["hanna"]
    site.set_acl("plans/bridge", *PRIVATE, "allow:erik:modify")
    assert site.list_readers("plans/bridge") == ["hanna", "erik"]


@pytest.mark.parametrize("content", ["", "private"])
def test_file_with_the_sticky_bit_stays_behind_its_closed_directory(root_site, content):
    site = root_site
    site.sessions["hanna"].mkdir(site.share, "hr")
    (site.directory / "hr/plan").write_text(content)
    (site.directory / "hr/plan").chmod(0o1666)
    site.cluster.run_cli("share", "refresh", site.share)
    site.set_acl("hr", *PRIVATE)
    assert site.list_readers("hr/plan") == ["hanna"]


@pytest.mark.parametrize("protection", ["mode", "entries", "save"])
def test_copy_with_backup_intent_admits_the_same_users(root_site, connect_user, grant_role,
                                                       protection):
    site = root_site
    if protection == "save":
        create_private_directory(site)
        swap_directories(site)
    else:
        site.sessions["hanna"].mkdir(site.share, "plans")
        site.create_file("hanna", "plans/salaries")
    if protection == "entries":
        site.set_acl("plans", *PRIVATE)
    elif protection == "mode":
        (site.directory / "plans").chmod(0o700)
        site.cluster.run_cli("share", "refresh", site.share)
    grant_role(site.cluster, "lena", "backup-operator")
    operator = connect_user(site, "lena")
    operator.copy_with_backup_intent("plans", "restored", DIRECTORY)
    operator.copy_with_backup_intent("plans/salaries", "restored/salaries")
    assert not site.can_read("erik", "plans/salaries")
    assert not site.can_read("erik", "restored/salaries")
    assert site.can_read("hanna", "restored/salaries")


def test_entries_that_inherit_nothing_keep_the_limit_of_a_saved_directory(root_site):
    create_private_directory(root_site, "allow:lena:read")
    swap_directories(root_site)
    root_site.run_smbcacls("hanna", "plans", "--set", f"ACL:{get_sid('hanna')}:ALLOWED/OI|CI/FULL")
    assert root_site.list_readers("plans/salaries") == ["hanna"]


@pytest.mark.parametrize("step", ["rename", "mkdir"])
@pytest.mark.parametrize("rights", ["read", "read,write"])
def test_save_of_a_listable_directory_keeps_its_files_private(root_site, rights, step):
    site = root_site
    create_private_directory(site, f"allow:Everyone:{rights}:none", "allow:lena:read")
    if step == "rename":
        swap_directories(site)
    else:
        site.sessions["hanna"].rename(site.share, "plans", "old")
        site.sessions["hanna"].mkdir(site.share, "plans")
        site.create_file("hanna", "plans/salaries")
    assert site.list_readers("plans/salaries") == ["hanna", "lena"]
    assert site.sessions["erik"].listdir(site.share, "plans") == ["salaries"]
    with pytest.raises(godwit.AccessDenied):
        site.sessions["erik"].open(site.share, "plans/salaries", "w")


@pytest.mark.parametrize("has_stored_descriptors", [False, True])
def test_save_by_a_colleague_keeps_the_owner(root_site, has_stored_descriptors):
    site, erik = root_site, root_site.sessions["erik"]
    if has_stored_descriptors:
        site.set_acl("", *SHARED)
    site.create_file("lena", "plan")
    site.create_file("erik", "new")
    erik.rename(site.share, "new", "plan", replace=True)
    assert erik.get_acl(site.share, "plan").owner == "lena"
    with pytest.raises(godwit.AccessDenied):
        erik.set_acl(site.share, "plan", [godwit.AclEntry("erik", godwit.Rights.FULL)])


def test_private_name_outlasts_its_directory_until_it_inherits_again(root_site):
    site, hanna = root_site, root_site.sessions["hanna"]

    def create_tree_again():
        hanna.delete(site.share, "config/keys")
        hanna.delete(site.share, "config")
        site.run_smbclient("hanna", "mkdir config")
        site.create_file("hanna", "config/keys")

    site.set_acl("", *SHARED)
    hanna.mkdir(site.share, "config")
    site.create_file("hanna", "config/keys")
    site.set_acl("config/keys", *PRIVATE)
    create_tree_again()
    assert site.list_readers("config/keys") == ["hanna"]
    site.set_acl("config/keys", "--inherit")
    create_tree_again()
    assert site.list_readers("config/keys") == list(UIDS)


@pytest.mark.parametrize("is_replacing", [False, True])
@pytest.mark.parametrize("denials", [[], ["deny:lena:write"]])
def test_file_whose_inherited_grants_were_set_again_is_restricted(root_site, denials, is_replacing):
    site, hanna = root_site, root_site.sessions["hanna"]
    site.set_acl("", *SHARED)
    for name in ("template", "plan"):
        site.create_file("hanna", name)
    site.set_acl("template", *denials, "--inherit")
    site.set_acl("plan", *PRIVATE)
    if not is_replacing:
        hanna.rename(site.share, "plan", "old")
    hanna.rename(site.share, "template", "plan", replace=is_replacing)
    assert site.list_readers("plan") == ["hanna"]


@pytest.mark.parametrize("directory", ["Everyone", "hr", "set-group-ID"])
def test_save_admits_nobody_through_a_share_with_another_gid(root_site, hr_group, directory):
    site, share = root_site, f"{root_site.share}-second"
    site.cluster.run_cli("share", "add", share, site.directory, "--write", "*", "--gid", GID + 1)
    site.create_file("hanna", "plan")
    (site.directory / "plan").chmod(0o660)
    if directory == "set-group-ID":
        os.chown(site.directory, 0, hr_group)
        site.directory.chmod(0o2777)
    site.cluster.run_cli("share", "refresh", site.share)
    if directory != "set-group-ID":
        site.set_acl("", f"allow:{directory}:modify", "allow:admin:full")
    site.sessions["hanna"].rename(site.share, "plan", "old")
    site.create_file("hanna", "plan")
    assert site.can_read("lena", "plan")
    with pytest.raises(godwit.AccessDenied):
        site.sessions["lena"].open(share, "plan")


@pytest.mark.parametrize("save", ["changed directory", "second link", "creation", "own entries"])
def test_save_keeps_the_integrity_label(root_site, connect_user, grant_role, save):
    site, lena = root_site, root_site.sessions["lena"]
    grant_role(site.cluster, "lena", "administrator")
    site.set_acl("", *SHARED)
    site.create_file("lena", "plan")
    client = connect_user(site, "lena")
    file_id = client.open_handle("plan", WRITE_OWNER | WRITE_DAC)
    label = (LABEL, 0, NO_READ_OR_WRITE_UP, HIGH_LEVEL)
    assert client.set_descriptor(file_id, LABEL_PART, sacl=[label]) == Status.SUCCESS
    entries = client.query_descriptor(client.open_handle("", READ), DACL_PART)["dacl"]
    assert client.close_file(file_id) == Status.SUCCESS
    if save in ("changed directory", "second link"):
        site.create_file("lena", "new")
        if save == "second link":
            lena.link(site.share, "new", "other")
        else:
            site.set_acl("", *SHARED, "allow:hanna:full")
        lena.rename(site.share, "new", "plan", replace=True)
    else:
        lena.rename(site.share, "plan", "old")
        descriptor = encode_descriptor(0x1000, dacl=[(ALLOW, 0, *entry[2:]) for entry in entries])
        contexts = {"SecD": descriptor} if save == "own entries" else {}
        assert client.probe_open("plan", READ, 0, CREATE, **contexts) == Status.SUCCESS
    assert site.list_readers("plan") == ["lena"]


def test_recursive_change_lifts_a_limit_only_after_it_has_changed_every_file(root_site):
    site, hanna = root_site, root_site.sessions["hanna"]
    create_private_directory(site)
    hanna.mkdir(site.share, "new")
    site.create_file("lena", "new/salaries")
    hanna.rename(site.share, "plans", "old")
    hanna.rename(site.share, "new", "plans")
    hanna.mkdir(site.share, "hr")
    hanna.rename(site.share, "plans", "hr/plans")
    # hanna cannot change the entries of lena's file.
    user, password = get_credentials(site.cluster)
    config_path = site.cluster.config_path.with_name(f"{site.share}.toml")
    config_path.write_text(site.cluster.config_path.read_text().replace(password, PASSWORD)
                           .replace(f'"{user}"', '"hanna"').replace(f"'{user}'", "'hanna'"))
    result = run_program("godwit", "--config", config_path, "acl", "set", f"{site.share}/hr",
                         "allow:hanna:modify", "allow:admin:full", "--recursive", check=False)
    assert "keep their previous ACL" in result.stderr
    assert site.list_readers("hr/plans/salaries") == ["hanna"]
    site.set_acl("hr", *PRIVATE, "--recursive")
    site.set_acl("hr/plans/salaries", "allow:erik:read")
    assert site.can_read("erik", "hr/plans/salaries")
