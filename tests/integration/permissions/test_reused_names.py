"""A user's next file of a removed private name allows only what both files do."""

import os
import time

import pytest

from permissions.samba_server import SHARE, run_samba
from permissions.share_site import GID, PASSWORD, SOURCE
from permissions.test_private_files import set_acl
from smb.samba_programs import run_smbclient

BASE_ENTRIES = ["allow:admin:full", "allow:hanna:full", "allow:Everyone:read:none"]


def create_private_file(site, path):
    site.create_file("hanna", path)
    set_acl(site, path, "allow:hanna:full")


def set_old_time(site, path):
    os.utime(site.directory / path, (time.time() - 3600,) * 2)
    site.cluster.run_cli("share", "refresh", site.share)


def rotate_file(site, path, new_path):
    site.sessions["hanna"].rename(site.share, path, new_path, replace=True)
    site.create_file("hanna", path)


def test_deletion_after_a_save_with_a_backup_keeps_the_document_private(root_site):
    site, hanna = root_site, root_site.sessions["hanna"]
    set_acl(site, "", *BASE_ENTRIES, "allow:erik:read")
    create_private_file(site, "plan")
    site.create_file("hanna", "new")
    rotate_file(site, "plan", "plan.bak")
    hanna.delete(site.share, "plan")
    hanna.rename(site.share, "new", "plan")
    assert site.list_readers("plan") == ["hanna"]


@pytest.mark.parametrize("is_deleted", [False, True])
def test_rotated_log_stays_private_until_it_inherits_again(root_site, is_deleted):
    def rotate_log():
        for _ in range(3):
            if is_deleted:
                site.sessions["hanna"].delete(site.share, "app.log")
                site.create_file("hanna", "app.log")
            else:
                rotate_file(site, "app.log", "app.log.1")

    site = root_site
    set_acl(site, "", *BASE_ENTRIES, "allow:erik:read")
    create_private_file(site, "app.log")
    rotate_log()
    assert site.list_readers("app.log") == ["hanna"]
    set_acl(site, "app.log", "--inherit")
    rotate_log()
    assert site.list_readers("app.log") == ["hanna", "erik"]


@pytest.mark.parametrize("operation, source", [
    ("rename", "new"), ("rename", "staging/new"), ("link", "new"), ("link", "staging/new")])
def test_any_file_of_the_user_that_gets_the_name_is_restricted(root_site, operation, source):
    site, hanna = root_site, root_site.sessions["hanna"]
    set_acl(site, "", *BASE_ENTRIES, "allow:erik:read")
    hanna.mkdir(site.share, "staging")
    site.create_file("hanna", source)
    create_private_file(site, "plan")
    hanna.delete(site.share, "plan")
    getattr(hanna, operation)(site.share, source, "PLAN")
    assert site.list_readers("plan") == ["hanna"]


def test_entries_that_the_editor_sets_apply(root_site):
    site, hanna = root_site, root_site.sessions["hanna"]
    set_acl(site, "", *BASE_ENTRIES, "allow:erik:read")
    create_private_file(site, "plan")
    for _ in range(2):  # The staging name is private when it is removed.
        site.create_file("hanna", "plan.tmp")
        set_acl(site, "plan.tmp", "allow:hanna:full", "allow:lena:read")
        hanna.delete(site.share, "plan")
        hanna.rename(site.share, "plan.tmp", "plan")
        assert site.list_readers("plan") == ["hanna", "lena"]


def test_save_keeps_the_members_of_both_groups(root_site):
    """The directory admits hanna and erik, and the document has another group with all three."""
    site, hanna = root_site, root_site.sessions["hanna"]
    staff, team = f"staff-{site.share[:8]}", f"team-{site.share[:8]}"
    for group, members in [(staff, ["hanna", "erik"]), (team, ["hanna", "erik", "lena"])]:
        site.cluster.run_cli("group", "add", group)
        site.cluster.run_cli("group", "add-member", group, *members)
    set_acl(site, "", "allow:admin:full", f"allow:{staff}:modify", "allow:Everyone:read:none")
    site.create_file("hanna", "plan")
    set_acl(site, "plan", "allow:admin:full", f"allow:{team}:modify")
    for _ in range(2):
        rotate_file(site, "plan", "plan~")
        assert site.list_readers("plan") == ["hanna", "erik"]
    assert f"{team} & {staff}" in site.cluster.run_cli("acl", "show", f"{site.share}/plan").stdout

    entries = hanna.get_acl(site.share, "plan").entries
    site.create_file("hanna", "copy")
    hanna.set_acl(site.share, "copy", entries)
    assert hanna.get_acl(site.share, "copy").entries == entries
    site.cluster.run_cli("group", "remove-member", team, "erik")
    assert site.list_readers("plan") == site.list_readers("copy") == ["hanna"]


def test_repeated_saves_keep_an_inherited_restriction(root_site):
    site = root_site
    set_acl(site, "", *BASE_ENTRIES)
    site.create_file("hanna", "plan")
    set_old_time(site, "plan")
    set_acl(site, "", *BASE_ENTRIES, "allow:lena:read")
    rotate_file(site, "plan", "plan.sav")
    assert site.list_readers("plan") == ["hanna"]
    for _ in range(16):
        rotate_file(site, "plan", "plan.sav")
    assert site.list_readers("plan") == ["hanna"]


def test_restricted_file_is_not_published_by_replacing_a_shared_one(root_site):
    site = root_site
    set_acl(site, "", *BASE_ENTRIES, "allow:erik:modify")
    site.create_file("hanna", "shared")
    create_private_file(site, "upload.part")
    rotate_file(site, "upload.part", "private")
    site.sessions["hanna"].rename(site.share, "upload.part", "shared", replace=True)
    assert site.list_readers("private") == site.list_readers("shared") == ["hanna"]


def test_staging_name_of_a_private_documents_save_restricts_no_shared_document(root_site):
    site = root_site
    set_acl(site, "", *BASE_ENTRIES, "allow:erik:modify")
    site.create_file("hanna", "shared")
    create_private_file(site, "private")
    for path in ("private", "shared"):
        site.create_file("hanna", "upload.part")
        site.sessions["hanna"].rename(site.share, "upload.part", path, replace=True)
    assert [site.list_readers(path) for path in ("private", "shared")] == [
        ["hanna"], ["hanna", "erik"]]


@pytest.mark.parametrize("new_path", ["wheel.part.1", "wheel.old", "wheel.1"])
def test_document_with_a_staging_suffix_stays_private(root_site, new_path):
    set_acl(root_site, "", *BASE_ENTRIES, "allow:erik:modify")
    create_private_file(root_site, "wheel.part")
    rotate_file(root_site, "wheel.part", new_path)
    assert root_site.list_readers("wheel.part") == ["hanna"]


@pytest.mark.parametrize("new_path", ["scan.old", "scan.orig", "scan.tmp", "archive/scan.bak",
                                      "scan.bak", "scan~"])
def test_renamed_file_passes_on_no_grant(root_site, new_path):
    site, hanna = root_site, root_site.sessions["hanna"]
    set_acl(site, "", *BASE_ENTRIES, "allow:lena:read")
    hanna.mkdir(site.share, "archive")
    create_private_file(site, "salaries")
    site.create_file("hanna", "scan")
    set_acl(site, "scan", "allow:hanna:full", "allow:erik:read")
    rotate_file(site, "scan", new_path)
    assert site.list_readers("scan") == ["hanna"]
    hanna.rename(site.share, "scan", "salaries", replace=True)
    assert site.list_readers("salaries") == ["hanna"]


@pytest.mark.parametrize("mode, new_path", [(0o444, "plan.old"), (0o644, "plan-2026")])
def test_new_file_gives_a_missing_write_bit_only_to_its_owner(root_site, mode, new_path):
    site, path = root_site, root_site.directory / "plan"
    site.create_file("hanna", "plan")
    path.chmod(mode)
    set_old_time(site, "plan")
    rotate_file(site, "plan", new_path)
    assert path.stat().st_mode & 0o7777 == 0o644


@pytest.mark.parametrize("rights", ["0x4", "0x20", "change-acl", "take-ownership"])
def test_creation_adds_no_right_that_leads_to_the_data(root_site, rights):
    site = root_site
    set_acl(site, "", *BASE_ENTRIES, "allow:erik:read", f"allow:erik:{rights}:files")
    site.create_file("hanna", "plan")
    set_acl(site, "plan", "allow:admin:full", "allow:hanna:full", "allow:erik:0x120089")
    rotate_file(site, "plan", "plan.1")
    entries = site.administrator.get_acl(site.share, "plan").entries
    assert not any(entry.rights & ~0x120089 for entry in entries if entry.principal == "erik")


def test_denial_for_the_owner_does_not_move_to_the_saving_user(root_site):
    site = root_site
    set_acl(site, "", "allow:admin:full", "allow:Authenticated Users:full")
    site.create_file("hanna", "plan")
    set_acl(site, "plan", "deny:OWNER RIGHTS:0x1", "allow:hanna:modify", "allow:erik:modify")
    site.sessions["erik"].rename(site.share, "plan", "plan.1")
    site.create_file("erik", "plan")
    assert [site.list_readers(path) for path in ("plan.1", "plan")] == [["erik"]] * 2


@pytest.mark.parametrize("is_created", [True, False])
def test_intersection_of_large_descriptors_fits_the_storage(root_site, is_created):
    def list_entries(first_rid):
        return ["allow:hanna:full", "allow:Authenticated Users:read",
                *(f"allow:S-1-5-21-1-2-3-{first_rid + index}:modify" for index in range(60))]

    site, hanna = root_site, root_site.sessions["hanna"]
    set_acl(site, "", "allow:admin:full", *list_entries(1000))
    site.create_file("hanna", "new")
    time.sleep(0.02)  # A tick of the kernel's clock for birth times.
    site.create_file("hanna", "plan")
    set_acl(site, "plan", *list_entries(2000))
    hanna.rename(site.share, "plan", "plan.1")
    if is_created:
        site.create_file("hanna", "plan")
    else:
        hanna.rename(site.share, "new", "plan")
    assert site.list_readers("plan") == ["hanna", "erik", "lena"]
    assert len(os.getxattr(site.directory / "plan", "security.NTACL")) < 4096


@pytest.mark.parametrize("backup_name, is_created", [("link~", True), ("link~", False),
                                                     (None, False)])
def test_save_of_a_symbolic_link_keeps_its_target_private(root_site, backup_name, is_created):
    site, hanna = root_site, root_site.sessions["hanna"]
    set_acl(site, "", *BASE_ENTRIES, "allow:erik:read")
    create_private_file(site, "plan")
    site.create_file("hanna", "new")
    (site.directory / "link").symlink_to("plan")
    site.cluster.run_cli("share", "refresh", site.share)
    if backup_name:
        hanna.rename(site.share, "link", backup_name)
    else:
        hanna.delete(site.share, "link")
    if is_created:
        site.create_file("hanna", "link")
    else:
        hanna.rename(site.share, "new", "link")
    assert site.list_readers("link") == ["hanna"]


def test_other_node_learns_the_name_of_a_file_that_its_mode_makes_private(root_site):
    site, path = root_site, root_site.directory / "plans/plan"
    set_acl(site, "", "allow:admin:full", "allow:Everyone:modify")
    state_directory = site.cluster.directory.parent / f"samba-{site.share}"
    with run_samba(state_directory, site.directory, ignores_system_acls=True) as address:
        run_smbclient(site.cluster, f"mkdir plans; put {SOURCE} plans/plan", address=address,
                      credentials=("hanna", PASSWORD), share=SHARE)
    os.chown(path, -1, GID + 1)
    path.chmod(0o660)
    site.cluster.run_cli("share", "refresh", site.share)
    assert site.list_readers("plans/plan") == ["hanna"]
    site.sessions["hanna"].rename(site.share, "plans/plan", "plans/plan~")
    site.run_smbclient("hanna", f"put {SOURCE} plans/plan")
    assert site.list_readers("plans/plan") == ["hanna"]
