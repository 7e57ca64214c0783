"""No save, write or default makes a file more accessible than its owner has set."""

import os
import shutil
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import godwit
from godwit import AclEntry, Rights
from permissions.share_site import GID, PASSWORD, UIDS
from permissions.test_acls import encode_public_ntacl
from smb.drain_helpers import run_set_up
from smb.leasing_client import LeasingClient
from smb.raw_client import Command, Status, encode_contexts, encode_text
from test_stored_formats import use_sample_password

TEAM_ENTRIES = ["allow:admin:full", "allow:hanna:modify", "allow:erik:read"]
FILE_EXECUTE, WRITE_ATTRIBUTES, WRITE_DAC = 0x20, 0x100, 0x40000
BASIC_CLASS = 4


def set_acl(site, path, *arguments, **options):
    return site.cluster.run_cli("acl", "set", f"{site.share}/{path}", *arguments, **options)


def connect_smb(site, exit_stack, user):
    client = LeasingClient(site.cluster.get_node_status(0)["smb_address"])
    exit_stack.callback(client.close)
    assert client.log_on(user, PASSWORD) == client.connect_tree(site.share) == Status.SUCCESS
    return client


def encode_descriptor(uids):
    """Gives each user full control."""
    entries = b"".join(struct.pack("<BBHI", 0, 3, 24, 0x1F01FF) + b"\1\2\0\0\0\0\0\x16"
                       + struct.pack("<II", 1, uid) for uid in uids)
    return (struct.pack("<BxH4I", 1, 0x8004, 0, 0, 0, 20)
            + struct.pack("<HHH2x", 2, 8 + len(entries), len(uids)) + entries)


def create_private_document(site, has_descriptor=True):
    site.administrator.mkdir(site.share, "team")
    if has_descriptor:
        set_acl(site, "team", *TEAM_ENTRIES)
    site.create_file("hanna", "team/plan")
    set_acl(site, "team/plan", "allow:hanna:full")
    site.create_file("hanna", "team/plan.tmp")


def save_document(site):
    site.sessions["hanna"].rename(site.share, "team/plan.tmp", "team/plan", replace=True)


@pytest.mark.parametrize("has_descriptor", [True, False])
def test_save_stays_private_after_a_change_of_the_directory(site, has_descriptor):
    create_private_document(site, has_descriptor)
    set_acl(site, "team", *TEAM_ENTRIES, "allow:lena:read")
    save_document(site)
    assert site.list_readers("team/plan") == ["hanna"]


def test_save_stays_private_if_its_source_has_another_link(root_site):
    site = root_site
    create_private_document(site, has_descriptor=False)
    site.sessions["erik"].link(site.share, "team/plan.tmp", "team/copy")
    save_document(site)
    assert site.list_readers("team/plan") == ["hanna"]


@pytest.mark.parametrize("has_descriptor", [True, False])
def test_owner_of_a_colleagues_draft_does_not_get_the_document(root_site, has_descriptor):
    site = root_site
    site.administrator.mkdir(site.share, "team")
    if has_descriptor:
        set_acl(site, "team", "allow:admin:full", "allow:hanna:modify", "allow:erik:modify")
    site.create_file("hanna", "team/plan")
    site.create_file("erik", "team/plan.tmp")
    if has_descriptor:
        set_acl(site, "team/plan", "allow:hanna:full")
        set_acl(site, "team", *TEAM_ENTRIES)
    else:
        (site.directory / "team/plan").chmod(0o600)
        (site.directory / "team/plan.tmp").chmod(0o640)
        site.cluster.run_cli("share", "refresh", site.share)
    save_document(site)
    assert site.list_readers("team/plan") == ["hanna"]
    assert site.sessions["hanna"].get_acl(site.share, "team/plan").owner == "hanna"


def test_submitter_of_a_draft_with_the_same_entries_does_not_get_the_document(root_site):
    site, hanna = root_site, root_site.sessions["hanna"]
    site.administrator.mkdir(site.share, "inbox")
    set_acl(site, "inbox", "allow:hanna:full", "allow:erik:write,traverse:none")
    site.create_file("hanna", "plan")
    set_acl(site, "plan", "allow:hanna:full")
    site.create_file("erik", "inbox/draft")
    hanna.rename(site.share, "inbox/draft", "draft")
    hanna.rename(site.share, "draft", "plan", replace=True)
    assert hanna.get_acl(site.share, "plan").owner == "hanna"
    assert site.list_readers("plan") == ["hanna"]


def test_save_that_deletes_the_document_first_keeps_it_private(site):
    hanna = site.sessions["hanna"]
    create_private_document(site)
    site.create_file("hanna", "team/new")
    hanna.delete(site.share, "team/plan")
    hanna.rename(site.share, "team/new", "team/plan")
    assert site.list_readers("team/plan") == ["hanna"]


@pytest.mark.parametrize("name", ["plan", "~plan"])
@pytest.mark.parametrize("copies_creation_time", [False, True])
def test_save_that_keeps_a_backup_leaves_a_colleague_its_access(root_site, exit_stack,
                                                                copies_creation_time, name):
    site, erik = root_site, root_site.sessions["erik"]
    set_acl(site, "", "allow:Authenticated Users:modify")
    site.create_file("hanna", name)
    set_acl(site, name, "allow:hanna:full", "allow:erik:modify")
    time.sleep(0.02)  # A tick of the kernel's clock for birth times.
    site.create_file("erik", "new")
    if copies_creation_time:
        client = connect_smb(site, exit_stack, "erik")
        file_ids = [client.open_file(name, "r"), client.open_file("new", "m")]
        times = client.query_info(file_ids[0], BASIC_CLASS)[:8] + bytes(32)
        assert client.set_info(file_ids[1], BASIC_CLASS, times) == Status.SUCCESS
        assert [client.close_file(file_id) for file_id in file_ids] == [Status.SUCCESS] * 2
    erik.rename(site.share, name, "backup")
    erik.rename(site.share, "new", name)
    assert site.list_readers(name) == ["hanna", "erik"]


def test_exchange_of_names_gives_no_old_file_to_another_user(root_site, exit_stack):
    site, hanna = root_site, root_site.sessions["hanna"]
    set_acl(site, "", "allow:admin:full", "allow:hanna:modify", "allow:Everyone:read,write:none")
    site.create_file("lena", "second")
    set_acl(site, "second", "allow:hanna:modify", "allow:lena:full")
    site.create_file("hanna", "first")
    client = connect_smb(site, exit_stack, "hanna")
    for name, age in [("second", 7200), ("first", 3600)]:
        file_id = client.create_file(name, WRITE_ATTRIBUTES, 7)[1]
        file_time = int(time.time() - age + 11644473600) * 10**7
        times = struct.pack("<q8xq16x", file_time, file_time)
        assert client.set_info(file_id, BASIC_CLASS, times) == Status.SUCCESS
        client.close_file(file_id)
    for names in [("first", "moved"), ("second", "first"), ("moved", "second")]:
        hanna.rename(site.share, *names)
    assert site.list_readers("second") == ["hanna"]


@pytest.mark.parametrize("name", ["~plan", "plan.tmp"])
def test_save_with_a_backup_keeps_a_document_with_a_temporary_name_private(site, name):
    set_acl(site, "", *TEAM_ENTRIES)
    site.create_file("hanna", "first")
    site.sessions["hanna"].rename(site.share, "first", name)
    set_acl(site, name, "allow:hanna:full")
    site.create_file("hanna", "new")
    site.sessions["hanna"].rename(site.share, name, "backup")
    site.sessions["hanna"].rename(site.share, "new", name)
    assert site.list_readers(name) == ["hanna"]


@pytest.mark.parametrize("name", ["plan", "plan.tmp"])
def test_user_can_delete_a_file_that_took_the_name_of_one_without_a_descriptor(root_site, name):
    site, hanna = root_site, root_site.sessions["hanna"]
    site.create_file("hanna", name)
    set_acl(site, "", "allow:Authenticated Users:modify")
    site.create_file("hanna", "new")
    hanna.delete(site.share, name)
    hanna.rename(site.share, "new", name)
    hanna.delete(site.share, name)
    assert not (site.directory / name).exists()


@pytest.mark.parametrize("user", ["hanna", "erik"])
@pytest.mark.parametrize("has_descriptor", [True, False])
def test_save_that_creates_the_document_again_keeps_it_private(site, has_descriptor, user):
    if has_descriptor:
        set_acl(site, "", "allow:Authenticated Users:modify")
    site.create_file("hanna", "plan")
    set_acl(site, "plan", "allow:hanna:full", "allow:erik:modify")
    session = site.sessions[user]
    for _ in range(2):
        session.rename(site.share, "plan", "plan~")
        site.create_file(user, "plan")
        session.delete(site.share, "plan~")
        assert site.list_readers("plan") == ["hanna", "erik"]
    session.delete(site.share, "plan")
    site.create_file(user, "plan")
    assert site.list_readers("plan") == ["hanna", "erik"]


def test_creation_after_a_deletion_keeps_the_document_private(root_site):
    site = root_site
    set_acl(site, "", "allow:Authenticated Users:modify")
    site.create_file("hanna", "plan")
    set_acl(site, "plan", "allow:hanna:full")
    site.sessions["hanna"].delete(site.share, "plan")
    site.create_file("hanna", "plan")
    assert site.list_readers("plan") == ["hanna"]
    site.sessions["hanna"].delete(site.share, "plan")
    site.create_file("erik", "plan")
    assert site.list_readers("plan") == ["hanna", "erik", "lena"]


@pytest.mark.parametrize("backup_name", ["plan.old", "plan.orig", "plan.tmp", "archive/plan~",
                                         "plan.1", "archive/copy"])
@pytest.mark.parametrize("user", ["hanna", "erik"])
def test_creation_after_any_rename_keeps_the_document_private(site, backup_name, user):
    session = site.sessions[user]
    set_acl(site, "", "allow:Authenticated Users:modify")
    session.mkdir(site.share, "archive")
    site.create_file("hanna", "plan")
    set_acl(site, "plan", "allow:hanna:full", "allow:erik:modify")
    for _ in range(2):
        session.rename(site.share, "plan", backup_name, replace=True)
        site.create_file(user, "plan")
        assert site.list_readers("plan") == ["hanna", "erik"]
    session.delete(site.share, "plan")
    site.create_file(user, "plan")
    assert site.list_readers("plan") == ["hanna", "erik"]


def test_creation_by_a_reader_keeps_the_document_private(root_site):
    site = root_site
    set_acl(site, "", "allow:Authenticated Users:full")
    site.create_file("hanna", "plan")
    set_acl(site, "plan", "allow:hanna:full", "allow:erik:read")
    site.sessions["erik"].rename(site.share, "plan", "plan~")
    site.create_file("erik", "plan")
    assert site.list_readers("plan") == ["hanna", "erik"]
    site.sessions["erik"].open(site.share, "plan", "w").close()


def test_name_of_a_moved_file_widens_no_access(root_site):
    site, hanna = root_site, root_site.sessions["hanna"]
    set_acl(site, "", "allow:admin:full", "allow:hanna:full", "allow:erik:read",
            "allow:Everyone:read:none")
    hanna.mkdir(site.share, "outbox")
    for name in ("salaries", "scan"):
        site.create_file("hanna", name)
    set_acl(site, "salaries", "allow:hanna:full")
    set_acl(site, "scan", "allow:hanna:read", "allow:erik:read", "allow:lena:read")
    hanna.rename(site.share, "scan", "outbox/lena")
    site.create_file("hanna", "scan")
    assert site.list_readers("scan") == ["hanna", "erik"]
    hanna.open(site.share, "scan", "w").close()
    hanna.rename(site.share, "scan", "salaries", replace=True)
    assert site.list_readers("salaries") == ["hanna"]


@pytest.mark.parametrize("mode, expected_mode", [(0o600, 0o600), (0o400, 0o600), (0o444, 0o644)])
def test_creation_after_a_rename_takes_no_read_only_attribute(root_site, mode, expected_mode):
    site, path = root_site, root_site.directory / "plan"
    site.create_file("hanna", "plan")
    path.chmod(mode)
    site.cluster.run_cli("share", "refresh", site.share)
    site.sessions["hanna"].rename(site.share, "plan", "plan.released")
    site.create_file("hanna", "plan")
    assert path.stat().st_mode & 0o7777 == expected_mode


def test_reused_name_gets_an_entry_that_was_added_during_a_write_only_on_request(root_site):
    site = root_site
    set_acl(site, "", *TEAM_ENTRIES, "allow:Everyone:read:none")
    site.create_file("hanna", "export.part")
    set_acl(site, "", *TEAM_ENTRIES, "allow:Everyone:read:none", "allow:lena:read")
    site.sessions["hanna"].rename(site.share, "export.part", "export-1")
    site.create_file("hanna", "export.part")
    assert site.list_readers("export.part") == ["hanna", "erik"]
    set_acl(site, "export.part", "--inherit")
    site.sessions["hanna"].rename(site.share, "export.part", "export-2")
    site.create_file("hanna", "export.part")
    assert site.list_readers("export.part") == ["hanna", "erik", "lena"]


def test_creation_keeps_a_new_document_private_that_only_inherited(root_site):
    site, hanna = root_site, root_site.sessions["hanna"]
    set_acl(site, "", "allow:Authenticated Users:modify")
    hanna.mkdir(site.share, "home")
    set_acl(site, "home", "allow:hanna:full")
    site.create_file("hanna", "home/plan")
    hanna.rename(site.share, "home/plan", "plan")
    hanna.rename(site.share, "plan", "plan.1")
    site.create_file("hanna", "plan")
    assert site.list_readers("plan.1") == ["hanna"]
    assert site.list_readers("plan") == ["hanna"]


def test_save_of_a_document_for_authenticated_users_admits_no_guests_gid(root_site):
    site, hanna, guest_gid = root_site, root_site.sessions["hanna"], GID + 79
    set_acl(site, "", "allow:admin:full", "allow:hanna:modify", "allow:erik:read",
            f"allow:S-1-22-2-{guest_gid}:read", "allow:Everyone:read:none")
    site.create_file("hanna", "plan")
    set_acl(site, "plan", "allow:hanna:full", "allow:Authenticated Users:read")
    hanna.rename(site.share, "plan", "plan.1")
    site.create_file("hanna", "plan")
    assert site.list_readers("plan") == ["hanna", "erik"]
    principals = {entry.principal for entry in hanna.get_acl(site.share, "plan").entries}
    assert principals == {"admin", "hanna", "erik"}


@pytest.mark.parametrize("is_created", [True, False])
def test_reused_name_keeps_no_revoked_entry(root_site, is_created):
    site, hanna = root_site, root_site.sessions["hanna"]
    entries = ["allow:admin:full", "allow:hanna:modify", "allow:Everyone:read:none"]
    for index, reader in enumerate(["erik", "lena"]):
        set_acl(site, "", *entries, f"allow:{reader}:read", "--recursive")
        time.sleep(0.02)  # A tick of the kernel's clock for birth times.
        site.create_file("hanna", "export" if is_created else "new")
        if not is_created:
            hanna.rename(site.share, "new", "export")
        hanna.rename(site.share, "export", f"export-{index}")
    assert site.list_readers("export-1") == ["hanna", "lena"]


@pytest.mark.parametrize("backup_name", ["plan.bak", "~WRL0001.tmp"])
def test_save_with_a_backup_keeps_the_authenticated_users_of_the_directory(root_site, backup_name):
    site, hanna = root_site, root_site.sessions["hanna"]
    set_acl(site, "", "allow:admin:full", "allow:hanna:modify", "allow:erik:modify",
            "allow:Everyone:read:none")
    site.create_file("hanna", "plan")
    set_acl(site, "plan", "allow:admin:full", "allow:Authenticated Users:modify")
    time.sleep(0.02)  # A tick of the kernel's clock for birth times.
    site.create_file("hanna", "new")
    hanna.rename(site.share, "plan", backup_name)
    hanna.rename(site.share, "new", "plan")
    assert site.list_readers("plan") == ["hanna", "erik"]


def test_save_keeps_a_document_private_that_has_just_got_a_temporary_name(root_site):
    site, hanna = root_site, root_site.sessions["hanna"]
    set_acl(site, "", "allow:Authenticated Users:modify")
    site.create_file("hanna", "plan")
    set_acl(site, "plan", "allow:hanna:full")
    hanna.rename(site.share, "plan", "~plan")
    hanna.rename(site.share, "~plan", "~plan~")
    site.create_file("hanna", "~plan")
    assert site.list_readers("~plan") == ["hanna"]


def test_save_that_creates_a_write_protected_document_again_keeps_it_private(root_site):
    set_acl(root_site, "", "allow:Authenticated Users:full")
    root_site.create_file("hanna", "plan")
    set_acl(root_site, "plan", "allow:hanna:read")
    root_site.sessions["hanna"].rename(root_site.share, "plan", "plan~")
    root_site.create_file("hanna", "plan")
    assert root_site.list_readers("plan") == ["hanna"]


def test_save_that_creates_the_document_again_keeps_its_mode(root_site):
    site, path = root_site, root_site.directory / "plan"
    site.create_file("hanna", "plan")
    path.chmod(0o600)
    site.cluster.run_cli("share", "refresh", site.share)
    site.sessions["hanna"].rename(site.share, "plan", "plan~")
    site.create_file("hanna", "plan")
    assert site.list_readers("plan") == ["hanna"]
    assert path.stat().st_mode & 0o7777 == 0o600 and "security.NTACL" not in os.listxattr(path)


def test_temporary_name_restricts_only_the_next_file_of_the_same_user(root_site):
    site, hanna = root_site, root_site.sessions["hanna"]
    set_acl(site, "", "allow:Authenticated Users:modify")
    for name, user in [("private", "hanna"), ("shared", "erik"), ("next", "hanna")]:
        site.create_file(user, name)
    set_acl(site, "private", "allow:hanna:full")
    for name in ("private", "shared", "next"):
        session = site.sessions["erik"] if name == "shared" else hanna
        session.rename(site.share, name, "case.tmp")
        session.rename(site.share, "case.tmp", name.upper())
    assert site.list_readers("PRIVATE") == site.list_readers("NEXT") == ["hanna"]
    assert site.list_readers("SHARED") == ["hanna", "erik", "lena"]


def test_name_of_a_file_of_the_shares_group_restricts_no_other_group(root_site, hr_group):
    site, hanna = root_site, root_site.sessions["hanna"]
    for name, gid in [("older", hr_group), ("plan", GID)]:
        site.create_file("hanna", name)
        os.chown(site.directory / name, -1, gid)
        (site.directory / name).chmod(0o660)
    site.cluster.run_cli("share", "refresh", site.share)
    hanna.rename(site.share, "plan", "plan.bak")
    hanna.rename(site.share, "older", "plan")
    assert site.list_readers("plan") == ["hanna", "lena"]
    site.sessions["lena"].open(site.share, "plan", "w").close()


def test_renumbering_gives_no_file_to_another_user(root_site):
    site, hanna = root_site, root_site.sessions["hanna"]
    set_acl(site, "", "allow:hanna:modify", "allow:CREATOR OWNER:full",
            "allow:Everyone:read,write:none")
    for name, user in [("1", "hanna"), ("2", "erik"), ("3", "lena")]:
        site.create_file(user, name)
    for number in (3, 2, 1):
        hanna.rename(site.share, str(number), str(number + 1))
    assert [site.list_readers(name) for name in "234"] == [
        ["hanna"], ["hanna", "erik"], ["hanna", "lena"]]


def test_replacement_keeps_an_equal_posix_acl(root_site):
    site = root_site
    for user in ("hanna", "erik"):
        site.create_file(user, user)
        subprocess.run(["setfacl", "--set", f"u::rw,u:{UIDS['lena']}:rw,g::-,o::-",
                        site.directory / user], check=True)
    site.cluster.run_cli("share", "refresh", site.share)
    site.sessions["hanna"].rename(site.share, "hanna", "erik", replace=True)
    assert site.list_readers("erik") == ["hanna", "lena"]


def test_chown_supersedes_a_descriptor_that_needs_no_posix_acl(root_site):
    site, path = root_site, root_site.directory / "plan"
    site.create_file("hanna", "plan")
    os.chown(path, -1, GID + 1)
    site.cluster.run_cli("share", "refresh", site.share)
    set_acl(site, "plan", "allow:hanna:full", f"allow:S-1-22-2-{GID + 1}:modify")
    os.chown(path, UIDS["erik"], -1)
    site.cluster.run_cli("share", "refresh", site.share)
    assert site.list_readers("plan") == ["erik"]


def test_new_file_does_not_give_a_groups_rights_to_all_users(root_site):
    site, directory = root_site, root_site.directory / "hr"
    directory.mkdir()
    os.chown(directory, UIDS["hanna"], GID + 1)
    directory.chmod(0o771)
    site.create_file("hanna", "hr/plan")
    assert site.list_readers("hr/plan") == ["hanna"]
    assert (directory / "plan").stat().st_gid == GID + 1


def test_save_that_keeps_a_backup_keeps_the_document_private(site):
    hanna = site.sessions["hanna"]
    create_private_document(site)
    site.create_file("hanna", "team/new")
    hanna.rename(site.share, "team/plan", "team/plan.bak")
    hanna.rename(site.share, "team/new", "team/plan")
    assert site.list_readers("team/plan") == site.list_readers("team/plan.bak") == ["hanna"]


def test_name_of_a_renamed_public_file_publishes_no_other(root_site):
    site, hanna = root_site, root_site.sessions["hanna"]
    create_private_document(site)
    set_acl(site, "team/plan", "allow:Everyone:full")
    site.create_file("hanna", "team/new")
    expected_acl = hanna.get_acl(site.share, "team/new")
    hanna.rename(site.share, "team/plan", "team/plan.bak")
    hanna.rename(site.share, "team/new", "team/plan")
    assert hanna.get_acl(site.share, "team/plan") == expected_acl


def test_colleagues_save_leaves_the_owner_its_rights(root_site):
    site = root_site
    site.administrator.mkdir(site.share, "team")
    set_acl(site, "team", "allow:OWNER RIGHTS:modify", "allow:lena:modify",
            "allow:hanna:read,write:none")
    site.create_file("hanna", "team/plan")
    site.create_file("lena", "team/plan.tmp")
    site.sessions["lena"].rename(site.share, "team/plan.tmp", "team/plan", replace=True)
    assert site.list_readers("team/plan") == ["hanna", "lena"]


def test_copy_without_posix_acl_stays_private(root_site):
    site, path = root_site, root_site.directory / "plan"
    site.create_file("hanna", "plan")
    set_acl(site, "plan", "allow:hanna:full", "allow:lena:modify")
    os.removexattr(path, "system.posix_acl_access")
    assert (path.stat().st_mode & 0o777, path.stat().st_gid) == (0o660, GID)
    site.cluster.run_cli("share", "refresh", site.share)
    assert site.list_readers("plan") == ["hanna", "lena"]


def test_save_over_a_copy_without_posix_acl_keeps_its_readers(root_site):
    site = root_site
    for name in ("plan", "new"):
        site.create_file("hanna", name)
    set_acl(site, "plan", "allow:hanna:full", "allow:lena:modify")
    os.removexattr(site.directory / "plan", "system.posix_acl_access")
    site.cluster.run_cli("share", "refresh", site.share)
    site.sessions["hanna"].rename(site.share, "new", "plan", replace=True)
    assert site.list_readers("plan") == ["hanna", "lena"]


def test_copy_of_the_visible_entries_does_not_undo_a_chmod(root_site):
    site, hanna = root_site, root_site.sessions["hanna"]
    for name in ("plan", "new"):
        site.create_file("hanna", name)
    path = site.directory / "plan"
    os.setxattr(path, "security.NTACL", encode_public_ntacl())
    os.chown(path, -1, GID + 1)
    path.chmod(0o640)
    site.cluster.run_cli("share", "refresh", site.share)
    readers = site.list_readers("plan")
    assert "erik" not in readers
    hanna.set_acl(site.share, "new", hanna.get_acl(site.share, "plan").entries)
    assert site.list_readers("new") == readers


def test_visible_entries_keep_a_group_that_authenticated_users_include(root_site):
    site, group, path = root_site, f"group-{root_site.share}", root_site.directory / "plan"
    site.cluster.run_cli("group", "add", group, "--gid", GID + 78)
    site.cluster.run_cli("group", "add-member", group, "erik")
    for name in ("plan", "new"):
        site.create_file("hanna", name)
    everyone, authenticated_users = (bytes.fromhex("0101" + text) for text in (
        "00000000000100000000", "0000000000050b000000"))
    ntacl = encode_public_ntacl().replace(everyone, authenticated_users)
    os.setxattr(path, "security.NTACL", ntacl)
    os.chown(path, -1, GID + 78)
    path.chmod(0o660)
    site.cluster.run_cli("share", "refresh", site.share)
    hanna = site.sessions["hanna"]
    hanna.set_acl(site.share, "new", hanna.get_acl(site.share, "plan").entries)
    with run_set_up():
        assert site.list_readers("plan") == ["hanna", "erik"]
    assert site.list_readers("new") == ["hanna", "erik"]


def test_copy_without_posix_acl_keeps_a_denial(root_site):
    site = root_site
    site.create_file("hanna", "plan")
    set_acl(site, "plan", "deny:erik:read", "allow:Everyone:read")
    os.removexattr(site.directory / "plan", "system.posix_acl_access")
    site.cluster.run_cli("share", "refresh", site.share)
    assert site.list_readers("plan") == ["hanna", "lena"]


def test_group_with_the_shares_gid_admits_only_its_members(root_site):
    site, hanna, group = root_site, root_site.sessions["hanna"], f"group-{root_site.share}"
    gid = GID + 77
    site.cluster.run_cli("group", "add", group, "--gid", gid)
    site.cluster.run_cli("group", "add-member", group, "hanna")
    site.cluster.run_cli("share", "set", site.share, "--gid", gid)
    os.chown(site.directory, 0, gid)
    site.directory.chmod(0o770)
    site.cluster.run_cli("share", "refresh", site.share)
    hanna.mkdir(site.share, "team")
    for path in ("plan", "team/old"):
        site.create_file("hanna", path)
    set_acl(site, "team", f"allow:{group}:modify")
    site.create_file("hanna", "team/secret")
    hanna.rename(site.share, "team/secret", "secret")
    hanna.rename(site.share, "secret", "plan", replace=True)
    assert [site.list_readers(path) for path in ("team/old", "plan")] == [["hanna"]] * 2


def test_new_owner_of_a_sticky_directory_leaves_users_their_files(root_site):
    site = root_site
    (site.directory / "scratch").mkdir()
    (site.directory / "scratch").chmod(0o1777)
    set_acl(site, "scratch", "--owner", "lena")
    site.create_file("hanna", "scratch/file")
    with pytest.raises(godwit.AccessDenied):
        site.sessions["erik"].delete(site.share, "scratch/file")
    site.sessions["hanna"].delete(site.share, "scratch/file")


def test_link_to_another_users_file_cannot_change_its_permissions(root_site):
    site = root_site
    create_private_document(site, has_descriptor=False)
    site.create_file("erik", "team/public")
    site.sessions["hanna"].link(site.share, "team/public", "team/link")
    site.sessions["hanna"].rename(site.share, "team/link", "team/plan", replace=True)
    assert site.list_readers("team/public") == list(UIDS)


def test_save_over_a_symbolic_link_takes_the_permissions_of_its_target(root_site):
    site = root_site
    (site.directory / "current").symlink_to("team/plan")
    create_private_document(site)
    site.create_file("hanna", "current.tmp")
    site.sessions["hanna"].rename(site.share, "current.tmp", "current", replace=True)
    assert site.list_readers("current") == ["hanna"]


def test_change_of_a_replaced_file_is_not_acknowledged(root_site, exit_stack):
    site = root_site
    site.create_file("hanna", "plan")
    site.create_file("hanna", "plan.tmp")
    client = connect_smb(site, exit_stack, "hanna")
    _, file_id, _ = client.create_file("plan", WRITE_DAC, 7)
    site.sessions["hanna"].rename(site.share, "plan.tmp", "plan", replace=True)
    descriptor = encode_descriptor([UIDS["hanna"]])
    body = struct.pack("<HBBIH2xI", 33, 3, 0, len(descriptor), 96, 4) + file_id + descriptor
    assert client.execute_request(Command.SET_INFO, body).status == Status.DELETE_PENDING


def test_acknowledged_change_survives_concurrent_saves(root_site):
    def save_repeatedly():
        while not is_finished:
            site.create_file("hanna", "team/plan.tmp")
            save_document(site)

    site, is_finished = root_site, False
    create_private_document(site)
    save_document(site)
    private = [AclEntry("admin", Rights.FULL), AclEntry("hanna", Rights.FULL)]
    with ThreadPoolExecutor() as executor:
        saves = executor.submit(save_repeatedly)
        try:
            for _ in range(200):
                site.administrator.set_acl(site.share, "team/plan",
                                           [*private, AclEntry("erik", Rights.READ)])
                site.administrator.set_acl(site.share, "team/plan", private)
                assert len(site.administrator.get_acl(site.share, "team/plan").entries) == 2
        finally:
            is_finished = True
    saves.result()


@pytest.mark.parametrize("rights", ["traverse", "traverse,write"])
def test_right_to_traverse_reads_no_file(site, exit_stack, rights):
    site.administrator.mkdir(site.share, "hr")
    set_acl(site, "hr", "allow:admin:full", "allow:hanna:modify", f"allow:erik:{rights}")
    site.sessions["hanna"].mkdir(site.share, "hr/inner")
    for path in ("hr/inner/salaries", "hr/inner/handbook"):
        site.create_file("hanna", path)
    set_acl(site, "hr/inner/handbook", "allow:erik:read")
    assert site.can_read("erik", "hr/inner/handbook")
    client = connect_smb(site, exit_stack, "erik")
    assert client.create_file("hr/inner/salaries", FILE_EXECUTE, 7)[0] == Status.ACCESS_DENIED


@pytest.mark.parametrize("mode", [0o711, 0o715])
def test_execute_bit_of_a_directory_reads_no_file(root_site, exit_stack, mode):
    site, directory = root_site, root_site.directory / "home"
    directory.mkdir()
    os.chown(directory, UIDS["hanna"], GID)
    directory.chmod(mode)
    site.create_file("hanna", "home/plan")
    set_acl(site, "home/plan", "deny:lena:write", "--inherit")
    client = connect_smb(site, exit_stack, "erik")
    assert client.create_file("home/plan", FILE_EXECUTE, 7)[0] == Status.ACCESS_DENIED
    assert site.list_readers("home/plan") == ["hanna"]


@pytest.mark.parametrize("mode", [0o2770, 0o4770, 0o6770])
def test_write_keeps_the_descriptor_of_a_set_id_file(root_site, mode):
    site, path = root_site, root_site.directory / "handbook"
    path.write_text("internal")
    os.chown(path, UIDS["hanna"], GID)
    path.chmod(mode)
    set_acl(site, "handbook", "allow:hanna:modify", "allow:Authenticated Users:read")
    expected = site.administrator.get_acl(site.share, "handbook")
    with site.sessions["hanna"].open(site.share, "handbook", "w") as handle:
        handle.write(0, b"INTERNAL")
    assert site.administrator.get_acl(site.share, "handbook") == expected


@pytest.mark.parametrize("owner", ["Everyone", f"S-1-22-2-{GID}"])
def test_user_cannot_give_a_file_to_its_group(root_site, owner):
    root_site.create_file("hanna", "plan")
    with pytest.raises(godwit.Error, match="INVALID_OWNER"):
        root_site.sessions["hanna"].set_owner(root_site.share, "plan", owner)


def test_right_to_add_a_file_deletes_none_on_the_storage(root_site):
    site = root_site
    site.administrator.mkdir(site.share, "inbox")
    set_acl(site, "inbox", "allow:admin:full", "allow:hanna:modify", "allow:erik:read,write:none")
    site.create_file("hanna", "inbox/report")
    subprocess.run("touch own; rm -f report", shell=True, cwd=site.directory / "inbox",
                   user=UIDS["erik"], group=GID, extra_groups=[], capture_output=True)
    assert sorted(os.listdir(site.directory / "inbox")) == ["own", "report"]


def test_right_to_delete_a_file_needs_none_of_its_directory(root_site):
    site = root_site
    (site.directory / "outbox").mkdir(0o755)
    (site.directory / "outbox/scan").touch()
    set_acl(site, "outbox/scan", "allow:erik:full", "allow:lena:read")
    with pytest.raises(godwit.AccessDenied):
        site.sessions["lena"].delete(site.share, "outbox/scan")
    site.sessions["erik"].delete(site.share, "outbox/scan")
    assert not (site.directory / "outbox/scan").exists()


def test_recursive_change_continues_after_a_deleted_file(root_site):
    site = root_site
    site.administrator.mkdir(site.share, "hr")
    site.create_file("hanna", "hr/salaries")
    with site.administrator.open(site.share, "hr/.draft", "wd", "rwd", "create"):
        site.administrator.delete(site.share, "hr/.draft")
        result = set_acl(site, "hr", "allow:admin:full", "allow:hanna:read",
                         "allow:Everyone:read:none", "--recursive", check=False)
    assert site.list_readers("hr/salaries") == ["hanna"]
    assert result.returncode == 4 and "hr/.draft" in result.stderr


def test_root_of_a_nested_volume_inherits(root_site, exit_stack):
    site, mount_point = root_site, root_site.directory / "projects/archive"
    mount_point.mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "mode=777", "tmpfs", mount_point], check=True)
    exit_stack.callback(subprocess.run, ["umount", "--lazy", mount_point])
    site.create_file("hanna", "projects/archive/old")
    set_acl(site, "projects", "allow:admin:full", "allow:hanna:modify", "--recursive")
    assert site.list_readers("projects/archive/old") == ["hanna"]
    assert set_acl(site, "", "--inherit", check=False).returncode == 2


def test_large_descriptor_costs_linear_time(root_site, exit_stack):
    def measure_creation(name, uids):
        path, contexts = encode_text(name), encode_contexts({"SecD": encode_descriptor(uids)})
        body = struct.pack("<H22xI4xIIIHHII", 57, 0x80, 7, 2, 1, 120, len(path), 128, len(contexts))
        start_time = time.monotonic()
        client.execute_request(Command.CREATE, body + path.ljust(8, b"\0") + contexts)
        return time.monotonic() - start_time

    client = connect_smb(root_site, exit_stack, "erik")
    # The minimum excludes other load. Equal IDs were never slow.
    distinct_time = min(measure_creation(f"a{index}", range(30000, 32700)) for index in range(30))
    equal_time = min(measure_creation(f"b{index}", [30000] * 2700) for index in range(30))
    assert distinct_time < 4 * equal_time


def test_watch_has_the_groups_that_its_user_has_now(root_site, exit_stack):
    def watch_change(path):
        watcher.send_request(Command.CHANGE_NOTIFY, request)
        site.create_file("hanna", path)
        site.create_file("hanna", f"marker-{path[-1]}")
        return watcher.receive_final_response()

    site, group = root_site, f"staff-{root_site.share[:8]}"
    site.cluster.run_cli("group", "add", group)
    site.cluster.run_cli("group", "add-member", group, "hanna", "erik")
    site.administrator.mkdir(site.share, "hr")
    set_acl(site, "hr", f"allow:{group}:modify")
    watcher = connect_smb(site, exit_stack, "erik")
    request = struct.pack("<HHI16sI4x", 32, 1, 4096, watcher.open_file("", "r", disposition=1), 1)
    watcher.send_request(Command.CHANGE_NOTIFY, request)
    assert watcher.receive_response().status == Status.PENDING
    site.create_file("hanna", "hr/allowed")
    assert encode_text("allowed") in watcher.receive_final_response().body
    site.cluster.run_cli("group", "remove-member", group, "erik")
    responses = [watch_change(f"hr/private{index}") for index in range(3)]
    assert not any(encode_text("private") in response.body for response in responses)
    assert encode_text("marker") in responses[-1].body


def test_moved_handle_keeps_the_groups_of_its_user(fresh_cluster, connect):
    if os.geteuid() != 0:
        pytest.skip("files of several users need root")
    cluster, directory = fresh_cluster, fresh_cluster.share_directory / "design"
    cluster.run_cli("user", "add", "lena", input=PASSWORD)
    cluster.run_cli("share", "access", "data", "lena", "read")
    cluster.run_cli("group", "add", "design", "--gid", 30001)
    cluster.run_cli("group", "add-member", "design", "lena")
    (directory / "version2").mkdir(parents=True)
    (directory / "latest").symlink_to("version2")
    os.chown(directory, 0, 30001)
    directory.chmod(0o770)
    session = connect(cluster, 1, user="lena", password=PASSWORD)
    handle = session.open("data", "design", "r", "rwd", directory=True)
    cluster.run_cli("node", "drain", 1)
    assert dict(handle.scandir())["latest"].is_directory


def test_name_with_two_domains_does_not_escape_the_throttle(root_cluster):
    root_cluster.connect(user="GODWIT\\erik", password=PASSWORD).close()
    with pytest.raises(godwit.Error, match="LOGON_FAILURE"):
        root_cluster.connect(user="GODWIT\\erik@godwit", password=PASSWORD)


def test_demoted_administrator_of_version_1_loses_the_files_of_root(
    root_cluster, start_cluster, connect, tmp_path
):
    shutil.unpack_archive(Path(__file__).parents[1] / "samples/format_version_1.tar.xz", tmp_path)
    cluster = start_cluster(1)
    cluster.run_cli("db", "restore", tmp_path / "backup", "--with-identities")
    use_sample_password(cluster)
    (cluster.share_directory / "private").touch(0o600)
    cluster.run_cli("share", "add", "new", cluster.share_directory, "--write", "*")
    cluster.run_cli("user", "add", "other", "--admin", input=PASSWORD)
    session = connect(cluster)
    session.open("new", "private").close()
    cluster.run_cli("user", "demote", "admin")
    with pytest.raises(godwit.AccessDenied):
        session.open("new", "private")


@pytest.mark.parametrize("origin", ["moved", "linked", "mode"])
def test_save_does_not_publish_an_older_private_file(root_site, origin):
    site, hanna = root_site, root_site.sessions["hanna"]
    hanna.mkdir(site.share, "home")
    set_acl(site, "home", "allow:hanna:full")
    site.create_file("erik", "public")
    if origin == "mode":
        site.create_file("hanna", "draft")
        os.chown(site.directory / "draft", UIDS["hanna"], GID + 1)
        (site.directory / "draft").chmod(0o640)
        site.cluster.run_cli("share", "refresh", site.share)
    else:
        site.create_file("hanna", "home/draft")
        (hanna.link if origin == "linked" else hanna.rename)(site.share, "home/draft", "draft")
    hanna.rename(site.share, "draft", "public", replace=True)
    assert site.list_readers("public") == ["hanna"]


def test_watch_of_a_directory_that_its_user_has_lost_fails(root_site, exit_stack):
    site, group = root_site, f"staff-{root_site.share[:8]}"
    site.cluster.run_cli("group", "add", group)
    site.cluster.run_cli("group", "add-member", group, "hanna", "erik")
    site.administrator.mkdir(site.share, "hr")
    set_acl(site, "hr", f"allow:{group}:modify")
    watcher = connect_smb(site, exit_stack, "erik")
    file_id = watcher.open_file("hr", "r", disposition=1)
    watcher.send_request(Command.CHANGE_NOTIFY, struct.pack("<HHI16sI4x", 32, 0, 4096, file_id, 1))
    assert watcher.receive_response().status == Status.PENDING
    site.cluster.run_cli("group", "remove-member", group, "erik")
    site.create_file("hanna", "hr/private")
    assert watcher.receive_final_response().status == Status.ACCESS_DENIED
