"""Windows ACLs through the clients, the command and smbcacls."""

import contextlib
import errno
import json
import os
import re
import struct
import subprocess
import time

import pytest

import godwit
from godwit import AclEntry, Inheritance, Rights
from local_cluster import get_program_path, wait_until
from permissions.share_site import GID, PASSWORD, SOURCE, UIDS, UNPRIVILEGED_ID, Site, get_sid
from smb.raw_client import Command, RawClient, Status, encode_create
from smb.samba_programs import get_smb_address, run_samba_program


def test_directory_acl_holds_for_both_protocols(site):
    hanna, erik = site.sessions["hanna"], site.sessions["erik"]
    hanna.mkdir(site.share, "hr")
    site.create_file("hanna", "hr/old")
    hanna.set_acl(site.share, "hr", [AclEntry("hanna", Rights.FULL), AclEntry("erik", Rights.READ)])
    site.create_file("hanna", "hr/new")
    hanna.mkdir(site.share, "hr/2027")
    site.create_file("hanna", "hr/2027/new")

    assert site.list_readers("hr/old") == site.list_readers("hr/new") == ["hanna", "erik"]
    assert site.list_readers("hr/2027/new") == ["hanna", "erik"]
    assert erik.get_acl(site.share, "hr/new").owner == "hanna"
    assert erik.get_acl(site.share, "hr/new").entries == [
        AclEntry("hanna", Rights.FULL, inheritance=Inheritance.INHERITED),
        AclEntry("erik", Rights.READ, inheritance=Inheritance.INHERITED),
    ]
    for command in ["del hr/new", "mkdir hr/a", "rename hr/new new", f"put {SOURCE} hr/new"]:
        assert "NT_STATUS_ACCESS_DENIED" in site.run_smbclient("erik", command), command
    assert "NT_STATUS_ACCESS_DENIED" in site.run_smbclient("lena", "ls hr/*")
    with pytest.raises(godwit.AccessDenied):
        erik.set_acl(site.share, "hr/new", [AclEntry("erik", Rights.FULL)])
    with pytest.raises(godwit.AccessDenied):
        site.sessions["lena"].listdir(site.share, "hr")


def test_smbcacls_sets_and_shows_entries(site):
    site.create_file("hanna", "file")
    entries = [f"ACL:{get_sid('erik')}:1/0x0/0x00000001", "ACL:S-1-1-0:0/0x0/0x001f01ff"]
    site.run_smbcacls("hanna", "file", "--set", ",".join(["REVISION:1", *entries]))
    assert site.run_smbcacls("hanna", "file").splitlines()[-2:] == entries
    assert site.list_readers("file") == ["hanna", "lena"]


def test_group_membership_applies_to_an_existing_session(site):
    group = f"group-{site.share}"
    site.cluster.run_cli("group", "add", group)
    site.create_file("hanna", "file")
    site.sessions["hanna"].set_acl(site.share, "file", [AclEntry(group, Rights.READ)])
    assert site.list_readers("file") == []
    site.cluster.run_cli("group", "add-member", group, "lena")
    assert site.list_readers("file") == ["lena"]


def test_administrator_repairs_an_undecodable_descriptor(site):
    site.create_file("hanna", "file")
    os.setxattr(site.directory / "file", "user.NTACL", b"\4\0\4\0")
    assert site.list_readers("file") == []
    with pytest.raises(godwit.AccessDenied):
        site.administrator.open(site.share, "file")
    site.administrator.set_acl(site.share, "file", [AclEntry("hanna", Rights.FULL)])
    assert site.list_readers("file") == ["hanna"]


def encode_public_ntacl(mode=None):
    """Returns version 1 with full control for Everyone, and the fingerprint of `mode`, if any."""
    pointer = 0x20000 if mode is None else 1 << 30 | mode << 9 | mode
    entry = struct.pack("<BBHI", 0, 0, 20, Rights.FULL) + bytes.fromhex("010100000000000100000000")
    acl = struct.pack("<HHI", 2, 8 + len(entry), 1) + entry
    return struct.pack("<HHI", 1, 1, pointer) + struct.pack("<HH4I", 1, 0x8004, 0, 0, 0, 28) + acl


@pytest.mark.parametrize("mode", [0o600, 0o622, 0o666])
def test_root_daemon_grants_nothing_from_an_attribute_that_a_writer_can_set(root_site, mode):
    path = root_site.directory / "file"
    root_site.create_file("hanna", "file")
    path.chmod(mode)
    os.setxattr(path, "user.NTACL", encode_public_ntacl(mode))
    assert root_site.list_readers("file") == ["hanna"]
    os.setxattr(path, "security.NTACL", encode_public_ntacl(mode))
    assert root_site.list_readers("file") == list(UIDS)


def test_chmod_supersedes_a_descriptor_of_version_1(root_site):
    root_site.create_file("hanna", "file")
    os.setxattr(root_site.directory / "file", "security.NTACL", encode_public_ntacl())
    (root_site.directory / "file").chmod(0o600)
    assert root_site.list_readers("file") == ["hanna"]


def test_command_adopts_the_descriptors_of_an_unprivileged_daemon(
        root_cluster, unprivileged_cluster, exit_stack):
    old_site = Site(unprivileged_cluster, exit_stack, UNPRIVILEGED_ID, UNPRIVILEGED_ID)
    hanna = old_site.sessions["hanna"]
    hanna.mkdir(old_site.share, "hr")
    hanna.set_acl(old_site.share, "hr", [AclEntry(get_sid("hanna"), Rights.FULL),
                                         AclEntry(get_sid("erik"), Rights.READ)])
    old_site.create_file("hanna", "hr/plan")
    old_site.create_file("hanna", "outside")
    hanna.set_acl(old_site.share, "outside", [AclEntry(get_sid("lena"), Rights.READ)])
    site = Site(root_cluster, exit_stack, 0, GID)
    (old_site.directory / "hr").rename(site.directory / "hr")
    (site.directory / "hr/link").symlink_to(old_site.directory / "outside")
    root_cluster.run_cli("share", "refresh", site.share)

    assert site.list_readers("hr/plan") == []
    assert "Adopted 2 " in root_cluster.run_cli("acl", "adopt", site.directory).stdout
    root_cluster.run_cli("share", "refresh", site.share)
    assert site.list_readers("hr/plan") == ["hanna", "erik"]
    assert "user.NTACL" not in os.listxattr(site.directory / "hr/plan")
    assert "security.NTACL" not in os.listxattr(old_site.directory / "outside")


def test_root_daemon_without_the_security_namespace_keeps_other_writers_out(
        restricted_root_cluster, exit_stack):
    site = Site(restricted_root_cluster, exit_stack, 0, GID)
    site.create_file("hanna", "file")
    site.sessions["hanna"].set_acl(site.share, "file", [AclEntry("erik", Rights.FULL)])
    path = site.directory / "file"
    assert "security.NTACL" not in os.listxattr(path) and path.stat().st_mode & 0o022 == 0
    assert site.list_readers("file") == ["erik"]
    site.sessions["erik"].open(site.share, "file", "w").close()

    site.create_file("hanna", "other")
    (site.directory / "other").chmod(0o666)
    os.setxattr(site.directory / "other", "user.NTACL", os.getxattr(path, "user.NTACL"))
    assert site.list_readers("other") == ["hanna"]


SIGNATURE_RANGE = slice(14, 46)


def remove_signature(value):
    """Returns what version 0.3.0 stored, and what anybody can compute."""
    return value[:SIGNATURE_RANGE.start] + bytes(32) + value[SIGNATURE_RANGE.stop:]


def restart_without_key(cluster):
    """The cluster directory is then as version 0.3.0 left it."""
    cluster.stop()
    [key_path] = (cluster.directory / "storage").rglob("descriptor-key")
    assert key_path.stat().st_mode & 0o077 == 0
    key_path.unlink()
    cluster.start()
    wait_until(key_path.exists)
    time.sleep(0.02)  # A tick of the kernel's clock for change times.


@pytest.mark.parametrize("convert_value", [bytes, remove_signature])
def test_chmod_does_not_activate_a_user_attribute_of_a_former_writer(restricted_root_cluster,
                                                                     exit_stack, convert_value):
    site = Site(restricted_root_cluster, exit_stack, 0, GID)
    for name in ("model", "file"):
        site.create_file("hanna", name)
    site.sessions["hanna"].set_acl(site.share, "model", [
        AclEntry("hanna", Rights.FULL), AclEntry("Authenticated Users", Rights.FULL)])
    model, path = site.directory / "model", site.directory / "file"
    os.setxattr(path, "user.NTACL", convert_value(os.getxattr(model, "user.NTACL")))
    path.chmod(model.stat().st_mode)
    assert "NT_STATUS" in site.run_smbclient("erik", f"put {SOURCE} file")
    assert "NT_STATUS" not in site.run_smbclient("erik", f"put {SOURCE} model")


def test_unsigned_descriptors_from_before_the_upgrade_keep_applying(restricted_root_cluster):
    cluster = restricted_root_cluster
    with contextlib.ExitStack() as sessions:
        site = Site(cluster, sessions, 0, GID)
        site.sessions["hanna"].mkdir(site.share, "team")
        site.sessions["hanna"].set_acl(site.share, "team", [AclEntry("hanna", Rights.FULL),
                                                            AclEntry("erik", Rights.FULL)])
        for name in ("team/plan", "team/prepared"):
            site.create_file("hanna", name)
    for name in ("team", "team/plan", "team/prepared"):
        path = site.directory / name
        os.setxattr(path, "user.NTACL", remove_signature(os.getxattr(path, "user.NTACL")))
    prepared_path = site.directory / "team/prepared"
    mode = prepared_path.stat().st_mode
    prepared_path.chmod(0o666)
    restart_without_key(cluster)
    prepared_path.chmod(mode)

    for _ in range(2):  # The first round changes the file and its directory.
        assert "NT_STATUS" not in site.run_smbclient(
            "erik", f"put {SOURCE} team/plan; rename team/plan team/new; rename team/new team/plan")
        assert "NT_STATUS_ACCESS_DENIED" in site.run_smbclient("lena", "get team/plan /dev/null")
        assert "NT_STATUS_ACCESS_DENIED" in site.run_smbclient("erik",
                                                               f"put {SOURCE} team/prepared")
        cluster.run_cli("share", "refresh", site.share)


@pytest.mark.parametrize("is_remote", [False, True])
def test_unsigned_descriptor_of_a_root_survives_the_changes_of_the_daemon(
        restricted_root_cluster, mount_slow_storage, exit_stack, is_remote):
    cluster = restricted_root_cluster
    root = mount_slow_storage().mount_point if is_remote else cluster.directory / "storage/cad"
    exit_stack.callback(cluster.stop)
    root.mkdir(exist_ok=True)
    cluster.run_cli("share", "add", "cad", root, "--write", "*")
    cluster.run_cli("acl", "set", "cad", "allow:admin:full", "allow:erik:modify")
    os.setxattr(root, "user.NTACL", remove_signature(os.getxattr(root, "user.NTACL")))
    restart_without_key(cluster)
    if is_remote:
        cluster.run_cli("doctor", check=False)  # It creates a directory on network storage.
    else:
        cluster.run_cli("share", "add", "second", root)  # It stores a volume ID.
    with cluster.connect(user="erik", password=PASSWORD) as session:
        session.mkdir("cad", "plans")


def test_damaged_key_is_named(start_cluster):
    cluster = start_cluster(1)
    key_path = cluster.directory / "storage/cluster/descriptor-key"
    wait_until(key_path.exists)
    cluster.stop()
    os.truncate(key_path, 0)
    cluster.start()
    [log_path] = cluster.directory.glob("nodes/0/*.log")
    wait_until(lambda: "descriptor-key in the cluster directory is damaged" in log_path.read_text())


def test_command_signs_the_descriptors_of_a_restored_tree(restricted_root_cluster, exit_stack):
    def adopt_tree(*options):
        return subprocess.run(["setpriv", "--bounding-set=-sys_admin", get_program_path("godwit"),
                               "acl", "adopt", site.directory, *options],
                              capture_output=True, text=True)

    site = Site(restricted_root_cluster, exit_stack, 0, GID)
    site.create_file("hanna", "plan")
    site.sessions["hanna"].set_acl(site.share, "plan", [AclEntry("hanna", Rights.FULL),
                                                        AclEntry("erik", Rights.FULL)])
    subprocess.run(["cp", "-a", site.directory / "plan", site.directory / "copy"], check=True)
    site.cluster.run_cli("share", "refresh", site.share)
    assert site.list_readers("copy") == ["hanna"]
    assert "expected --cluster-directory" in adopt_tree().stderr
    assert adopt_tree("--cluster-directory", site.directory).returncode != 0
    [key_path] = (site.cluster.directory / "storage").rglob("descriptor-key")
    assert adopt_tree("--cluster-directory", key_path.parent).returncode == 0
    site.cluster.run_cli("share", "refresh", site.share)
    assert site.list_readers("copy") == site.list_readers("plan") == ["hanna", "erik"]


def test_direct_chmod_applies_to_stats_and_listings_after_a_refresh(root_site):
    site, erik = root_site, root_site.sessions["erik"]
    site.sessions["hanna"].mkdir(site.share, "hr")
    site.create_file("hanna", "hr/plan")
    assert erik.listdir(site.share, "hr") == ["plan"] and erik.stat(site.share, "hr/plan").size
    (site.directory / "hr").chmod(0o700)
    site.cluster.run_cli("share", "refresh", site.share)
    for request, path in [(erik.listdir, "hr"), (erik.stat, "hr/plan"), (erik.open, "hr/plan")]:
        with pytest.raises(godwit.AccessDenied):
            request(site.share, path)


def test_only_an_administrator_gives_a_file_away(root_site):
    root_site.create_file("hanna", "file")
    with pytest.raises(godwit.AccessDenied) as failure:
        root_site.sessions["hanna"].set_owner(root_site.share, "file", "erik")
    assert failure.value.status == godwit.Status.INVALID_OWNER
    root_site.administrator.set_owner(root_site.share, "file", "erik")
    assert (root_site.directory / "file").stat().st_uid == UIDS["erik"]


def test_command_sets_a_tree_without_following_links(site):
    def show_entries(path):
        output = site.cluster.run_cli("acl", "show", f"{site.share}/{path}").stdout
        return [line.split() for line in output.splitlines()[3:]]

    site.cluster.run_cli("mkdir", "-p", f"{site.share}/hr/2027")
    site.create_file("lena", "hr/2027/plan")
    site.create_file("lena", "public")
    (site.directory / "hr/link").symlink_to("../public")
    site.cluster.run_cli("acl", "set", f"{site.share}/hr", "allow:admin:full",
                         "ALLOW:Everyone:Read", "deny:ERIK:0x1:files,inherit-only", "--recursive")
    assert show_entries("hr/2027/plan") == [["deny", "erik", "0x1", "inherited"],
                                            ["allow", "admin", "full", "inherited"],
                                            ["allow", "Everyone", "read", "inherited"]]
    assert site.list_readers("hr/2027/plan") == ["hanna", "lena"]
    assert site.list_readers("public") == list(UIDS)
    acl = json.loads(site.cluster.run_cli("acl", "show", f"{site.share}/hr", "--json").stdout)
    assert acl["is_protected"] and acl["entries"][2]["principal"]["sid"] == "S-1-1-0"


@pytest.mark.parametrize("entries, expected_message", [
    (["allow:nobody-known:full"], 'principal="nobody-known" is unknown'),
    (["allow:erik:everything"], 'ENTRY="allow:erik:everything" is invalid'),
    (["allow:erik:0x1000000"], "access=0x1000000"),
    (["allow:erik:read"] * 2000, "entry_count=2000 is too large"),
    ([], "nothing to set"),
])
def test_command_names_an_invalid_entry(root_site, entries, expected_message):
    result = root_site.cluster.run_cli("acl", "set", root_site.share, *entries, check=False)
    assert result.returncode == 2 and expected_message in result.stderr
    assert "security.NTACL" not in os.listxattr(root_site.directory)


def test_put_keeps_the_permissions_of_the_replaced_file(site):
    path = f"{site.share}/file"
    site.cluster.run_cli("put", "-", path, input="old")
    site.cluster.run_cli("acl", "set", path, "allow:admin:full", "allow:erik:read")
    site.cluster.run_cli("put", "-", path, input="new")
    assert (site.directory / "file").read_text() == "new"
    assert site.list_readers("file") == ["erik"]


def test_save_copies_a_colleagues_dacl_and_learns_its_access(site, exit_stack):
    def encode_context(name, data, is_last):
        data += bytes(-len(data) % 8)
        next_offset = 0 if is_last else 24 + len(data)
        return struct.pack("<IHH2xHI4s4x", next_offset, 16, 4, 24, len(data), name) + data

    site.create_file("hanna", "book")
    site.sessions["hanna"].set_acl(
        site.share, "book", [AclEntry("hanna", Rights.FULL), AclEntry("erik", Rights.MODIFY)])
    client = RawClient(get_smb_address(site.cluster))
    exit_stack.callback(client.close)
    assert client.log_on("erik", PASSWORD) == client.connect_tree(site.share) == Status.SUCCESS
    dacl = client.query_info(client.open_file("book", "*"), info_class=0, info_type=3, parts=4)

    request = bytearray(encode_create("save"))
    contexts = encode_context(b"SecD", dacl, False) + encode_context(b"MxAc", b"", True)
    struct.pack_into("<II", request, 48, 64 + len(request), len(contexts))
    response = client.execute_request(Command.CREATE, bytes(request) + contexts)
    assert response.status == Status.SUCCESS
    assert struct.unpack("<16x4s4xII", response.body[88:]) == (
        b"MxAc", 0, Rights.MODIFY | Rights.WRITE_ACL)
    assert site.list_readers("save") == ["hanna", "erik"]


def test_posix_acls_are_enforced_shown_and_inherited(root_site):
    directory = root_site.directory / "project"
    directory.mkdir()
    os.chown(directory, UIDS["hanna"], GID)
    acl = f"u::rwx,u:{UIDS['erik']}:rx,g::-,o::-"
    for options in (["--set"], ["--default", "--set"]):
        subprocess.run(["setfacl", *options, acl, directory], check=True)
    root_site.create_file("hanna", "project/file")

    assert root_site.list_readers("project/file") == ["hanna", "erik"]
    entries = root_site.sessions["erik"].get_acl(root_site.share, "project/file").entries
    assert [entry.principal for entry in entries] == ["hanna", "erik"]
    assert entries[1] == AclEntry("erik", Rights.READ, inheritance=Inheritance.NONE)
    assert "NT_STATUS_ACCESS_DENIED" in root_site.run_smbclient("erik", "del project/file")


def test_administrator_owns_roots_files_and_no_others(root_site):
    (root_site.directory / "system").mkdir(0o700)
    (root_site.directory / "system/file").touch(0o600)
    root_site.create_file("hanna", "private")
    (root_site.directory / "private").chmod(0o600)
    administrator, share = root_site.administrator, root_site.share
    administrator.open(share, "system/file", "rw").close()
    administrator.open(share, "system/new", "rw", disposition="create").close()
    assert (root_site.directory / "system/new").stat().st_uid != 0
    administrator.rename(share, "system/new", "system/file", replace=True)
    administrator.delete(share, "system/file")
    with pytest.raises(godwit.AccessDenied):
        administrator.open(share, "private")


def test_storage_without_extended_attributes_refuses_what_it_cannot_keep(root_site, exit_stack):
    directory = root_site.directory / "ramfs"
    directory.mkdir()
    if subprocess.run(["mount", "-t", "ramfs", "-o", "mode=777", "ramfs", directory]).returncode:
        pytest.skip("mounting a ramfs needs CAP_SYS_ADMIN")
    exit_stack.callback(subprocess.run, ["umount", "--lazy", directory], check=True)
    root_site.share += "-ramfs"
    root_site.cluster.run_cli("share", "add", root_site.share, directory, "--write", "*")
    root_site.create_file("hanna", "file")

    assert "NT_STATUS_NOT_SUPPORTED" in root_site.run_smbclient("hanna", "setmode file +h")
    with pytest.raises(godwit.Error, match="NOT_SUPPORTED"):
        root_site.sessions["hanna"].set_acl(root_site.share, "file", [])
    assert "NT_STATUS" not in root_site.run_smbclient("hanna", "setmode file +r")
    assert root_site.sessions["erik"].stat(root_site.share, "file").is_read_only

    # A saved directory gets only the mode, which is all that this storage keeps.
    session = root_site.sessions["hanna"]
    for name in ("document", "new"):
        session.mkdir(root_site.share, name)
    (directory / "document").chmod(0o755)
    root_site.cluster.run_cli("share", "refresh", root_site.share)
    session.rename(root_site.share, "document", "old")
    session.rename(root_site.share, "new", "document")
    assert (directory / "document").stat().st_mode & 0o7777 == 0o755
    session.delete(root_site.share, "document")
    session.mkdir(root_site.share, "document")
    assert (directory / "document").stat().st_mode & 0o7777 == 0o755


def test_acls_hold_on_storage_that_cannot_list_attributes(start_slow_cluster, connect):
    cluster, storage = start_slow_cluster(1)
    session = connect(cluster)
    session.open("data", "file", "w", disposition="create").close()
    rule = storage.add_rule("listxattr", error=errno.EOPNOTSUPP)
    session.set_acl("data", "file", [AclEntry("Everyone", Rights.READ)])
    session.open("data", "file", "r").close()
    with pytest.raises(godwit.AccessDenied):
        session.open("data", "file", "w")
    assert rule.get_fault_count() > 0


def test_smbtorture_acl_suite_passes(site, tmp_path):
    def run_suite(name, **options):
        output = run_samba_program("smbtorture", site.cluster, f"--basedir={tmp_path}", name,
                                   share=site.share, **options).stdout
        matches = re.findall(r"^(success|failure|error|skip): (\S+)", output, re.MULTILINE)
        return {name: result for result, name in matches}, output

    results, output = run_suite("smb2.acls", credentials=("hanna", PASSWORD))
    del results["ACCESSBASED"]  # It needs a share that hides unreadable files.
    # This one gives a file to Everyone, which only an administrator may.
    assert results.pop("SDFLAGSVSCHOWN") == "failure" and "NT_STATUS_INVALID_OWNER" in output
    assert len(results) >= 11 and set(results.values()) == {"success"}, output
    results, output = run_suite("smb2.acls.SDFLAGSVSCHOWN")
    assert results == {"SDFLAGSVSCHOWN": "success"}, output


def test_rename_through_an_old_handle_uses_the_current_groups(root_site):
    group, share = f"group-{root_site.share}", root_site.share
    root_site.cluster.run_cli("group", "add", group)
    root_site.cluster.run_cli("group", "add-member", group, "erik")
    root_site.administrator.mkdir(share, "hr")
    root_site.administrator.set_acl(share, "hr", [AclEntry(group, Rights.FULL)])
    with root_site.sessions["erik"].open(share, "file", "wd", disposition="create") as handle:
        handle.link("hr/link")
        root_site.cluster.run_cli("group", "remove-member", group, "erik")
        with pytest.raises(godwit.AccessDenied):
            handle.rename("hr/file")
        handle.rename("elsewhere")
