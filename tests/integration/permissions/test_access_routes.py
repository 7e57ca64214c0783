"""Links, renames, streams, reconnections and watches give no access that the path does not."""

import os
import struct
from pathlib import Path

import pytest

import godwit
from permissions.share_site import GID, UIDS, Site
from permissions.windows_client import (ALLOW, BACKUP_INTENT, DACL_PART, DELETE, DIRECTORY,
                                        EVERYONE, FULL, OVERWRITE_IF, READ, SECURITY_INFO)
from smb.raw_client import Command, RawClient, Status, encode_text
from smb.samba_programs import get_credentials, get_smb_address
from smb.test_notification import ADDED, collect_events, start_watch
from volume_mounts import mount_tmpfs

SHARED = ("allow:Everyone:modify", "allow:admin:full")
PRIVATE = ("allow:hanna:full", "allow:admin:full")
BASIC_CLASS, RENAME_CLASS, READ_ONLY_ATTRIBUTE = 4, 10, 0x1
MODIFY = 0x1301BF


def save_directory(site, *entries):
    """Gives `plans`, which has `entries`, a new directory whose file `salaries` allows all."""
    hanna = site.sessions["hanna"]
    site.set_acl("", *SHARED)
    for name in ("plans", "new"):
        hanna.mkdir(site.share, name)
    site.set_acl("plans", *PRIVATE, *entries)
    site.create_file("hanna", "new/salaries")
    hanna.rename(site.share, "plans", "old")
    hanna.rename(site.share, "new", "plans")


@pytest.fixture
def checking_site(root_site):
    """The share checks traversal, and everybody can change hr/plan."""
    root_site.cluster.run_cli("share", "set", root_site.share, "--traverse-check", "yes")
    root_site.set_acl("", *SHARED)
    root_site.sessions["hanna"].mkdir(root_site.share, "hr")
    root_site.create_file("hanna", "hr/plan")
    return root_site


@pytest.mark.parametrize("rights", ["traverse", "read", "traverse,write,delete,delete-child"])
def test_new_name_adds_no_right_that_a_saved_directory_withholds(root_site, rights):
    site = root_site
    save_directory(site, f"allow:erik:{rights}")
    for operation in (site.sessions["erik"].link, site.sessions["erik"].rename):
        with pytest.raises(godwit.AccessDenied):
            operation(site.share, "plans/salaries", "copy")
    site.sessions["hanna"].link(site.share, "plans/salaries", "copy")


def test_colleague_moves_a_file_out_of_a_saved_directory(root_site):
    save_directory(root_site, "allow:erik:modify")
    root_site.sessions["erik"].link(root_site.share, "plans/salaries", "copy")
    root_site.sessions["erik"].rename(root_site.share, "plans/salaries", "moved")


@pytest.mark.parametrize("path", ["plans/offers", "plans/offers/bridge"])
@pytest.mark.parametrize("options", [["--inherit"], PRIVATE])
def test_later_grant_applies_below_a_listable_saved_directory(root_site, path, options):
    site = root_site
    save_directory(site, "allow:erik:read:none")
    site.sessions["hanna"].mkdir(site.share, "plans/offers")
    site.create_file("hanna", "plans/offers/bridge")
    site.set_acl(path, "allow:erik:read", *options, "--recursive")
    assert site.list_readers("plans/offers/bridge") == ["hanna", "erik"]
    assert site.list_readers("plans/salaries") == ["hanna"]


def test_directory_moves_within_a_saved_directory_that_withholds_its_files(root_site):
    site, erik = root_site, root_site.sessions["erik"]
    save_directory(site, "allow:erik:modify:directories")
    for path in ("plans/drafts", "plans/2027"):
        erik.mkdir(site.share, path)
    erik.rename(site.share, "plans/drafts", "plans/2027/drafts")
    with pytest.raises(godwit.AccessDenied):
        erik.rename(site.share, "plans/2027", "2027")


def test_handle_without_data_access_gets_no_file_out_of_a_closed_directory(checking_site,
                                                                           connect_user):
    site, erik = checking_site, connect_user(checking_site, "erik")
    file_id = erik.open_handle("hr/plan", DELETE)
    with site.sessions["erik"].open(site.share, "hr/plan", "", "rwd") as handle:
        site.set_acl("hr", *PRIVATE)
        with pytest.raises(godwit.AccessDenied):
            handle.link("copy")
    assert erik.rename_file(file_id, "moved") == Status.ACCESS_DENIED


@pytest.mark.parametrize("is_closed", [False, True])
def test_reconnection_through_another_node_needs_the_path(checking_site, connect_user, is_closed):
    site, first = checking_site, connect_user(checking_site, "erik", 0)
    handle = first.open_durable("hr/plan", disposition=1)
    first.close()
    if is_closed:
        site.set_acl("hr", *PRIVATE)
    status = connect_user(site, "erik", 1).reconnect_handle("hr/plan", handle).status
    assert status == (Status.OBJECT_NAME_NOT_FOUND if is_closed else Status.SUCCESS)


@pytest.mark.parametrize("crashes", [False, True])
def test_handles_of_a_link_and_through_it_reconnect(restricted_root_cluster, exit_stack,
                                                    connect_user, crashes):
    """erik may delete the symbolic link, but only read its target."""
    site = Site(restricted_root_cluster, exit_stack, 0, GID)
    (site.directory / "library").mkdir(0o755)
    (site.directory / "library/plan").touch(0o644)
    (site.directory / "link").symlink_to("library/plan")
    (site.directory / "linked_root").symlink_to(".")
    site.cluster.run_cli("share", "refresh", site.share)
    first = connect_user(site, "erik", 1)
    handles = [(path, first.open_durable(path, "RH", access, "rwd", disposition=1))
               for path in ("link", "linked_root/link") for access in "dr"]
    site.cluster.kill_node(1) if crashes else first.close()
    second = connect_user(site, "erik", 0)
    for path, handle in handles:
        assert second.reconnect_handle(path, handle).status == Status.SUCCESS


@pytest.mark.parametrize("node_id", [0, 1])
@pytest.mark.parametrize("path", ["plan", "created"])
def test_reconnection_with_backup_intent_needs_the_role(root_site, connect_user, grant_role, path,
                                                        node_id):
    site = root_site
    site.create_file("hanna", "plan")
    site.set_acl("plan", *PRIVATE)
    group = grant_role(site.cluster, "lena", "backup-operator")
    first = connect_user(site, "lena", 0)
    handle = first.open_durable(path, access="r", options=BACKUP_INTENT)
    first.close()
    site.cluster.run_cli("group", "remove-member", group, "lena")
    status = connect_user(site, "lena", node_id).reconnect_handle(path, handle).status
    assert status == Status.OBJECT_NAME_NOT_FOUND


def test_user_on_the_read_list_renames_no_stream(root_site, connect_user):
    erik = connect_user(root_site, "erik")
    file_id = erik.open_handle("plan:notes", MODIFY, 0, OVERWRITE_IF)
    assert erik.rename_file(file_id, ":first") == Status.SUCCESS
    root_site.cluster.run_cli("share", "access", root_site.share, "*", "read")
    assert erik.rename_file(file_id, ":second") == Status.ACCESS_DENIED


def test_stream_of_a_read_only_file_is_not_renamed(root_site, connect_user):
    erik = connect_user(root_site, "erik")
    assert erik.probe_open("plan:signature", MODIFY, 0, OVERWRITE_IF) == Status.SUCCESS
    stream_id = erik.open_handle("plan:draft", MODIFY, 0, OVERWRITE_IF)
    assert erik.set_info(erik.open_handle("plan", FULL), BASIC_CLASS,
                         struct.pack("<32xI4x", READ_ONLY_ATTRIBUTE)) == Status.SUCCESS
    name = encode_text(":signature")
    status = erik.set_info(stream_id, RENAME_CLASS, struct.pack("<B15xI", 1, len(name)) + name)
    assert status == Status.ACCESS_DENIED


def test_right_to_execute_reads_no_stream_in_a_snapshot(start_cluster, exit_stack):
    cluster = start_cluster(1, arguments=["--set", "smb.snapshot_directory=.snapshots"])
    client, execute_access = RawClient(get_smb_address(cluster, 0)), 0x20
    exit_stack.callback(client.close)
    assert client.log_on(*get_credentials(cluster)) == client.connect_tree() == Status.SUCCESS
    assert client.close_file(client.open_file("plan:notes")) == Status.SUCCESS
    cluster.run_cli("acl", "set", "data/plan", "allow:Everyone:traverse:none")
    snapshot = ".snapshots/@GMT-2026.02.01-08.30.00"
    (cluster.share_directory / snapshot).mkdir(parents=True)
    os.link(cluster.share_directory / "plan", cluster.share_directory / snapshot / "plan")
    cluster.run_cli("share", "refresh", "data")
    assert client.create_file("plan:notes", execute_access, 7)[0] == Status.SUCCESS
    assert client.create_file(f"{snapshot}/plan:notes", execute_access, 7)[0] == (
        Status.ACCESS_DENIED)


def test_watch_reports_nothing_below_a_directory_without_traversal(checking_site, connect_user):
    site = checking_site
    site.sessions["hanna"].mkdir(site.share, "hr/cases")
    site.set_acl("hr", *PRIVATE, "allow:Everyone:0x120089:none")
    erik = connect_user(site, "erik")
    file_id, _ = start_watch(erik, "hr", is_recursive=True)
    site.create_file("hanna", "hr/cases/dismissal")
    site.create_file("hanna", "hr/listed")
    assert collect_events(erik, file_id, 1) == [(ADDED, "listed")]


@pytest.mark.parametrize("hides_entries", [False, True])
def test_watch_from_above_applies_the_limit_of_a_saved_directory(root_site, connect_user,
                                                                 hides_entries):
    site, hanna = root_site, root_site.sessions["hanna"]
    save_directory(site, "allow:erik:read:none")
    site.cluster.run_cli("share", "set", site.share, "--access-based-enumeration",
                         "yes" if hides_entries else "no")
    hanna.mkdir(site.share, "cases")
    hanna.rename(site.share, "cases", "plans/cases")
    erik = connect_user(site, "erik")
    file_id, _ = start_watch(erik, "", is_recursive=True)
    site.create_file("hanna", "plans/cases/dismissal")
    if hides_entries:
        hanna.link(site.share, "plans/salaries", "plans/hidden")
    site.create_file("hanna", "public")
    assert collect_events(erik, file_id, 1) == [(ADDED, "public")]


def test_listing_hides_the_files_of_a_directory_without_traversal(checking_site):
    site = checking_site
    site.cluster.run_cli("share", "set", site.share, "--access-based-enumeration", "yes")
    site.set_acl("hr", *PRIVATE, "allow:Everyone:0x120089:none")
    assert site.sessions["erik"].listdir(site.share, "hr") == []
    assert site.sessions["hanna"].listdir(site.share, "hr") == ["plan"]


def test_watch_hides_a_private_name_that_a_hard_link_takes(root_site, connect_user):
    site, hanna = root_site, root_site.sessions["hanna"]
    site.cluster.run_cli("share", "set", site.share, "--access-based-enumeration", "yes")
    site.set_acl("", *SHARED)
    for name in ("dismissal", "new"):
        site.create_file("hanna", name)
    site.set_acl("dismissal", *PRIVATE)
    hanna.delete(site.share, "dismissal")
    erik = connect_user(site, "erik")
    file_id, _ = start_watch(erik, "")
    hanna.link(site.share, "new", "dismissal")
    site.create_file("hanna", "public")
    assert collect_events(erik, file_id, 1) == [(ADDED, "public")]


def test_open_watch_applies_access_based_enumeration_once_it_is_enabled(root_site, connect_user):
    site = root_site
    site.set_acl("", *PRIVATE, "allow:erik:read:none")
    erik = connect_user(site, "erik")
    start_watch(erik, "")
    site.cluster.run_cli("share", "set", site.share, "--access-based-enumeration", "yes")
    site.create_file("hanna", "dismissal")
    assert erik.receive_response().status == Status.NOTIFY_ENUM_DIR


@pytest.mark.parametrize("entry", ["symbolic link", "older file"])
@pytest.mark.parametrize("rights", ["modify", "read,write"])
def test_right_to_delete_new_files_covers_those_without_a_descriptor(root_site, entry, rights):
    site, erik = root_site, root_site.sessions["erik"]
    if entry == "symbolic link":
        (site.directory / "latest").symlink_to("absent")
        os.lchown(site.directory / "latest", UIDS["hanna"], -1)
        site.cluster.run_cli("share", "refresh", site.share)
    else:
        site.create_file("hanna", "latest")
    site.set_acl("", f"allow:Everyone:{rights}", "allow:admin:full")
    if rights == "modify":
        erik.delete(site.share, "latest")
    else:
        with pytest.raises(godwit.AccessDenied):
            erik.delete(site.share, "latest")


@pytest.mark.parametrize("create_entry", [Path.touch, Path.mkdir])
def test_right_to_delete_new_files_spares_a_private_one_without_a_descriptor(root_site,
                                                                             create_entry):
    site = root_site
    create_entry(site.directory / "diary", 0o700)
    os.chown(site.directory / "diary", UIDS["hanna"], -1)
    site.cluster.run_cli("share", "refresh", site.share)
    site.set_acl("", *SHARED)
    with pytest.raises(godwit.AccessDenied):
        site.sessions["erik"].delete(site.share, "diary")
    site.sessions["hanna"].delete(site.share, "diary")


def test_denial_with_inherit_locks_nobody_out_of_a_share(root_site):
    site, share = root_site, f"{root_site.share}-bridge"
    site.set_acl("", *SHARED)
    result = site.cluster.run_cli("acl", "set", site.share, "deny:erik:write", "--inherit",
                                  check=False)
    assert result.returncode != 0
    site.sessions["hanna"].mkdir(site.share, "bridge")
    site.cluster.run_cli("share", "add", share, site.directory / "bridge", "--write", "*")
    site.cluster.run_cli("acl", "set", share, "deny:erik:write", "--inherit")
    site.sessions["lena"].mkdir(share, "drawings")
    with pytest.raises(godwit.AccessDenied):
        site.sessions["erik"].mkdir(share, "notes")


def test_inherited_grant_passes_a_directory_that_is_not_auto_inherited(root_site, connect_user):
    site, hanna = root_site, connect_user(root_site, "hanna")
    site.sessions["hanna"].mkdir(site.share, "offers")
    entries = [(ALLOW, 0x3, FULL, f"S-1-22-1-{UIDS['hanna']}"), (ALLOW, 0xB, READ, EVERYONE)]
    assert hanna.set_descriptor(hanna.open_handle("offers", FULL, DIRECTORY), DACL_PART,
                                control=0x1000, dacl=entries) == Status.SUCCESS
    site.create_file("hanna", "offers/offer")
    assert site.list_readers("offers/offer") == list(UIDS)


def test_descriptor_beyond_the_size_of_an_acl_gives_an_error(fuse_support, root_site, connect_user,
                                                             exit_stack):
    site = root_site
    directory = mount_tmpfs(exit_stack, site.directory / "project")
    entries = [(1, 7, -1), *((2, 5, 10000 + index) for index in range(1500)), (4, 7, -1),
               (16, 7, -1), (32, 7, -1)]
    for kind in ("access", "default"):
        os.setxattr(directory, f"system.posix_acl_{kind}", struct.pack("<I", 2)
                    + b"".join(struct.pack("<HHi", *entry) for entry in entries))
    erik = connect_user(site, "erik")
    request = struct.pack("<HBBI8xI4x16s", 41, SECURITY_INFO, 0, 65536, DACL_PART,
                          erik.open_handle("project", READ))
    response = erik.execute_request(Command.QUERY_INFO, request)
    assert response.status == Status.INSUFFICIENT_RESOURCES


def test_open_directory_applies_access_based_enumeration_once_it_is_enabled(root_site,
                                                                            connect_user):
    site = root_site
    site.set_acl("", *PRIVATE, "allow:erik:read:none")
    site.create_file("hanna", "dismissal")
    erik = connect_user(site, "erik")
    file_id = erik.open_handle("", READ)
    site.cluster.run_cli("share", "set", site.share, "--access-based-enumeration", "yes")
    assert erik.list_names(file_id) == []


def test_overwrite_sets_the_read_only_attribute_only_with_that_right(root_site, connect_user):
    root_site.create_file("hanna", "plan")
    root_site.set_acl("plan", *PRIVATE, "allow:erik:0x12008B")
    erik = connect_user(root_site, "erik")
    assert erik.try_open("plan", "w", disposition=OVERWRITE_IF,
                         attributes=READ_ONLY_ATTRIBUTE) == Status.ACCESS_DENIED
    assert erik.try_open("plan", "w", disposition=OVERWRITE_IF) == Status.SUCCESS
