"""Roles of groups, backup intent, audit entries and integrity labels."""

import json
import struct

import pytest

import godwit
from local_cluster import wait_until
from permissions.share_site import PASSWORD, SOURCE, get_sid
from permissions.windows_client import (
    ALLOW, AUDIT, AUDIT_PART, AUDIT_SUCCESS, BACKUP_INTENT, BACKUP_PART, CREATE, DACL_PART, DELETE,
    DENY, DIRECTORY, EVERYONE, FULL, HIGH_LEVEL, INHERITABLE, INHERITED, LABEL, LABEL_PART,
    LOW_LEVEL, OPEN, READ, READ_CONTROL, SYSTEM_SECURITY, WRITE, WRITE_DAC, WRITE_OWNER,
    WindowsClient, encode_descriptor)
from smb.leasing_client import BATCH_OPLOCK
from smb.raw_client import Status
from smb.samba_programs import get_smb_address, run_smbclient

AUDIT_ENTRY = (AUDIT, AUDIT_SUCCESS, DELETE, EVERYONE)
FOREIGN_SID = "S-1-5-21-7-8-9-1105"
BASIC_CLASS, ACCESS_CLASS, DISPOSITION_CLASS = 4, 8, 13
READ_ATTRIBUTES, MAXIMUM_ALLOWED = 0x80, 0x2000000
OVERWRITE = 4


@pytest.fixture(params=["stored", "posix"])
def private_site(request, root_site):
    """Only hanna can access home and home/mail."""
    root_site.run_smbclient("hanna", "mkdir home")
    root_site.create_file("hanna", "home/mail")
    if request.param == "stored":
        for path in ("home/mail", "home"):
            root_site.set_acl(path, "allow:hanna:full")
    else:
        (root_site.directory / "home/mail").chmod(0o600)
        (root_site.directory / "home").chmod(0o700)
    root_site.cluster.run_cli("share", "set", root_site.share, "--traverse-check", "yes",
                              "--access-based-enumeration", "yes")
    root_site.cluster.run_cli("share", "refresh", root_site.share)
    return root_site


def test_backup_intent_needs_the_role_and_the_role_needs_the_intent(private_site, connect_user,
                                                                    grant_role):
    lena = connect_user(private_site, "lena", 1)
    assert lena.probe_open("home/mail", READ, BACKUP_INTENT) == Status.ACCESS_DENIED
    group = grant_role(private_site.cluster, "lena", "backup-operator")
    assert lena.probe_open("home/mail", READ, BACKUP_INTENT) == Status.SUCCESS
    assert private_site.list_readers("home/mail") == ["hanna"]
    with pytest.raises(godwit.AccessDenied):
        private_site.sessions["lena"].administer("cluster_status")
    private_site.cluster.run_cli("group", "revoke", group, "backup-operator")
    assert lena.probe_open("home/mail", READ, BACKUP_INTENT) == Status.ACCESS_DENIED


@pytest.mark.parametrize("role", ["backup-operator", "administrator"])
def test_backup_intent_reads_and_restores_everything(private_site, connect_user, grant_role, role):
    grant_role(private_site.cluster, "lena", role)
    lena = connect_user(private_site, "lena")
    assert lena.list_names(lena.open_handle("home", READ, BACKUP_INTENT)) == ["mail"]
    old_id = lena.open_handle("home/mail", READ | WRITE | DELETE, BACKUP_INTENT)
    assert lena.query_info(old_id, ACCESS_CLASS) == struct.pack("<I", READ | WRITE | DELETE)
    assert lena.read_data(old_id) == b"content"
    assert lena.set_info(old_id, DISPOSITION_CLASS, b"\1") == lena.close_file(old_id) == 0

    new_id = lena.open_handle("home/restored", WRITE | DELETE, BACKUP_INTENT, CREATE)
    assert lena.write_data(new_id, 0, b"restored") == Status.SUCCESS
    assert lena.rename_file(new_id, "home/mail") == lena.close_file(new_id) == Status.SUCCESS
    stream_id = lena.open_handle("home/mail:zone", WRITE, BACKUP_INTENT, CREATE)
    assert lena.write_data(stream_id, 0, b"3") == Status.SUCCESS
    assert [path.read_bytes() for path in (private_site.directory / "home").iterdir()] == [
        b"restored"]


@pytest.mark.parametrize("role", ["backup-operator", "administrator"])
def test_open_with_the_backup_privilege_is_audited(private_site, connect_user, grant_role, role):
    site = private_site
    grant_role(site.cluster, "lena", role)
    hanna, lena = connect_user(site, "hanna"), connect_user(site, "lena")
    # These have no event: no role, no intent, only attributes, and no file.
    assert hanna.probe_open("home/mail", READ, BACKUP_INTENT) == Status.SUCCESS
    assert lena.probe_open("", READ) == Status.SUCCESS
    assert lena.probe_open("home/mail", READ_ATTRIBUTES, BACKUP_INTENT) == Status.SUCCESS
    assert lena.probe_open("home/absent", READ, BACKUP_INTENT) == Status.OBJECT_NAME_NOT_FOUND

    expected_events = []
    for path, access, disposition, detail in (
            ("home", READ, OPEN, f"access:{READ:#x}"),
            ("home/mail", READ, OPEN, f"access:{READ:#x}"),
            ("home/mail", READ_CONTROL, OPEN, f"access:{READ_CONTROL:#x}"),
            ("home/mail", MAXIMUM_ALLOWED, OPEN, f"access:{MAXIMUM_ALLOWED:#x}"),
            ("home/mail", READ_ATTRIBUTES, OVERWRITE, "access:0x80 overwritten"),
            ("home/new", READ_ATTRIBUTES, CREATE, "access:0x80 created"),
            ("home/mail:zone", WRITE, CREATE, f"access:{WRITE:#x} created")):
        assert lena.probe_open(path, access, BACKUP_INTENT, disposition) == Status.SUCCESS
        expected_events.append(("lena", path, detail))

    def list_events():
        output = site.cluster.run_cli("audit", "--json", "--type=backup_open", site.share).stdout
        return [(event["user"], event["path"], event["detail"]) for event in json.loads(output)
                if event["type"] == "backup_open"]

    wait_until(lambda: len(list_events()) >= len(expected_events))
    assert list_events() == expected_events


def test_hard_link_with_backup_intent_is_audited(private_site, connect_user, grant_role):
    site = private_site
    grant_role(site.cluster, "lena", "backup-operator")
    lena = connect_user(site, "lena")
    file_id = lena.open_handle("home/mail", READ_ATTRIBUTES, BACKUP_INTENT)
    name = "home\\alias".encode("utf-16-le")
    link_class, request = 11, struct.pack("<16xI", len(name)) + name
    assert lena.set_info(file_id, link_class, request) == Status.SUCCESS
    query = ("audit", "--type=backup_open", f"{site.share}/home/alias")
    wait_until(lambda: "lena" in site.cluster.run_cli(*query).stdout)


def test_lists_of_the_share_limit_a_backup_operator(private_site, connect_user, grant_role):
    site = private_site
    grant_role(site.cluster, "lena", "backup-operator")
    site.cluster.run_cli("share", "access", site.share, "*", "read")
    lena = connect_user(site, "lena")
    file_id = lena.open_handle("home/mail", READ | SYSTEM_SECURITY, BACKUP_INTENT)
    assert lena.query_descriptor(file_id, BACKUP_PART)["owner"] == get_sid("hanna")
    assert lena.set_descriptor(file_id, AUDIT_PART, sacl=[AUDIT_ENTRY]) == Status.ACCESS_DENIED
    for access in (WRITE, DELETE):
        assert lena.probe_open("home/mail", access, BACKUP_INTENT) == Status.ACCESS_DENIED
    assert lena.probe_open("home/new", READ, BACKUP_INTENT, CREATE) == Status.ACCESS_DENIED
    site.cluster.run_cli("share", "access", site.share, "*", "none")
    assert lena.probe_open("home/mail", READ, BACKUP_INTENT) == Status.ACCESS_DENIED


def test_requests_of_robocopy_copy_a_tree_exactly(site, connect_user, grant_role):
    grant_role(site.cluster, "lena", "backup-operator")
    source, destination = connect_user(site, "lena", 0), connect_user(site, "lena", 1)
    access = READ | WRITE | WRITE_DAC | WRITE_OWNER | SYSTEM_SECURITY
    times = struct.pack("<QQQ8x", *[132_000_000_000_000_001] * 3)
    tree = {
        "": {"control": 0x3C00, "owner": "S-1-5-32-544", "group": "S-1-5-18",
             "dacl": [(ALLOW, INHERITABLE, FULL, FOREIGN_SID), (ALLOW, 0xB, 1 << 28, "S-1-3-0")],
             "sacl": [(AUDIT, 0xC3, WRITE, EVERYONE), (LABEL, INHERITABLE, 1, HIGH_LEVEL)]},
        "/inheriting": {"control": 0xC00, "owner": FOREIGN_SID, "group": "S-1-5-21-7-8-9-513",
                        "dacl": [(ALLOW, INHERITED, FULL, FOREIGN_SID)],
                        "sacl": [(AUDIT, 0xD0, WRITE, EVERYONE),
                                 (LABEL, INHERITED, 1, HIGH_LEVEL)]},
        "/unordered": {"control": 0x1000, "owner": get_sid("erik"), "group": "S-1-5-18",
                       "dacl": [(ALLOW, 0, READ, EVERYONE), (DENY, 0, READ, EVERYONE)]},
        "/closed": {"control": 0x3000, "owner": "S-1-5-18", "group": "S-1-5-18", "dacl": [],
                    "sacl": []},
    }

    def write_file(client, path, descriptor, basic_information):
        is_directory = "/" not in path
        file_id = client.open_handle(path, access, BACKUP_INTENT | DIRECTORY * is_directory, CREATE)
        # A program adds the bits without which Windows clears the auto-inherited ones.
        control = descriptor["control"] | (descriptor["control"] & 0xC00) >> 2
        assert client.set_descriptor(file_id, 0x1F, **{**descriptor, "control": control}) == 0
        assert is_directory or client.write_data(file_id, 0, path[-5:].encode()) == 0
        assert client.set_info(file_id, BASIC_CLASS, basic_information) == 0
        assert client.close_file(file_id) == 0

    def read_file(client, path):
        file_id = client.open_handle(path, READ | SYSTEM_SECURITY, BACKUP_INTENT)
        basic_information = client.query_info(file_id, BASIC_CLASS)
        content = client.read_data(file_id) if "/" in path else client.list_names(file_id)
        return client.query_descriptor(file_id, BACKUP_PART), basic_information, content

    for name, descriptor in tree.items():
        write_file(source, f"old{name}", descriptor, times + struct.pack("<I4x", 0x2))
    for name in tree:
        write_file(destination, f"new{name}", *read_file(source, f"old{name}")[:2])
    for name, descriptor in tree.items():
        original, copy = read_file(destination, f"old{name}"), read_file(source, f"new{name}")
        assert original[0] == copy[0] == descriptor
        assert (original[2], original[1][32:]) == (copy[2], copy[1][32:])
        assert copy[1][:8] == times[:8] and (not name or copy[1][16:24] == times[16:24])


def test_audit_entries_need_the_privilege(site, connect_user, grant_role):
    site.create_file("hanna", "plan")
    hanna = connect_user(site, "hanna")
    for options in (0, BACKUP_INTENT):
        assert hanna.probe_open("plan", SYSTEM_SECURITY, options) == Status.PRIVILEGE_NOT_HELD
    assert hanna.probe_open("new", READ, 0, CREATE, SecD=encode_descriptor(sacl=[AUDIT_ENTRY])) == (
        Status.PRIVILEGE_NOT_HELD)
    owner_id = hanna.open_handle("plan", FULL)
    for parts in (AUDIT_PART, BACKUP_PART):
        assert hanna.try_query_descriptor(owner_id, parts) == Status.ACCESS_DENIED
        assert hanna.set_descriptor(owner_id, parts, sacl=[], dacl=[]) == Status.ACCESS_DENIED

    grant_role(site.cluster, "lena", "administrator")
    lena = connect_user(site, "lena", 1)
    audit_id = lena.open_handle("plan", SYSTEM_SECURITY)
    assert lena.set_descriptor(audit_id, AUDIT_PART, sacl=[AUDIT_ENTRY]) == Status.SUCCESS
    assert lena.try_query_descriptor(audit_id, DACL_PART) == Status.ACCESS_DENIED
    # Neither a label nor a DACL shows, adds or removes audit entries.
    label = (LABEL, 0, 1, LOW_LEVEL)
    assert hanna.set_descriptor(owner_id, LABEL_PART | DACL_PART, dacl=[(ALLOW, 0, READ, EVERYONE)],
                                sacl=[label, (AUDIT, 0x80, READ, EVERYONE)]) == Status.SUCCESS
    assert hanna.query_descriptor(owner_id, LABEL_PART)["sacl"] == [label]
    assert lena.query_descriptor(audit_id, AUDIT_PART)["sacl"] == [AUDIT_ENTRY]
    wait_until(lambda: "audit:S-1-1-0:0x10000:0x40" in site.cluster.run_cli(
        "audit", f"{site.share}/plan").stdout)


def test_new_files_inherit_audit_entries_and_the_label(site, connect_user, grant_role):
    grant_role(site.cluster, "lena", "administrator")
    lena = connect_user(site, "lena")
    sacl = [(AUDIT, AUDIT_SUCCESS | INHERITABLE, DELETE, EVERYONE), (LABEL, 1, 1, LOW_LEVEL)]
    descriptor = encode_descriptor(dacl=[(ALLOW, INHERITABLE, FULL, EVERYONE)], sacl=sacl)
    assert lena.probe_open("hr", READ, DIRECTORY, CREATE, SecD=descriptor) == Status.SUCCESS
    site.run_smbclient("hanna", f"mkdir hr/2027; put {SOURCE} hr/2027/offer")
    file_id = lena.open_handle("hr/2027/offer", READ_CONTROL | SYSTEM_SECURITY)
    assert lena.query_descriptor(file_id, AUDIT_PART | LABEL_PART)["sacl"] == [
        (AUDIT, AUDIT_SUCCESS | INHERITED, DELETE, EVERYONE), (LABEL, INHERITED, 1, LOW_LEVEL)]


def test_high_label_restricts_an_ordinary_user(site, connect_user, grant_role):
    site.create_file("hanna", "plan")
    site.set_acl("plan", "allow:Everyone:full")
    grant_role(site.cluster, "lena", "administrator")
    hanna, lena = connect_user(site, "hanna"), connect_user(site, "lena", 1)
    assert hanna.set_descriptor(hanna.open_handle("plan", WRITE_OWNER), LABEL_PART,
                                sacl=[(LABEL, 0, 1, HIGH_LEVEL)]) == Status.PRIVILEGE_NOT_HELD
    label_id = lena.open_handle("plan", WRITE_OWNER)
    for policy, readers in ((1, ["hanna", "erik", "lena"]), (3, ["lena"])):
        assert lena.set_descriptor(label_id, LABEL_PART, sacl=[(LABEL, 0, policy, HIGH_LEVEL)]) == 0
        assert site.list_readers("plan") == readers
        for access in (WRITE, DELETE, WRITE_DAC, WRITE_OWNER):
            assert hanna.probe_open("plan", access) == Status.ACCESS_DENIED
            assert lena.probe_open("plan", access) == Status.SUCCESS
    assert lena.set_descriptor(label_id, LABEL_PART) == Status.SUCCESS
    assert hanna.probe_open("plan", WRITE) == Status.SUCCESS


def test_rename_over_a_document_keeps_its_label_and_audit_entries(site, connect_user, grant_role):
    site.set_acl("", "allow:Everyone:full")
    grant_role(site.cluster, "lena", "administrator")
    lena = connect_user(site, "lena")
    sacl = [AUDIT_ENTRY, (LABEL, 0, 3, HIGH_LEVEL)]
    assert lena.probe_open("plan", READ, 0, CREATE, SecD=encode_descriptor(sacl=sacl)) == 0
    site.create_file("lena", "draft")
    site.sessions["lena"].rename(site.share, "draft", "plan", replace=True)
    assert site.list_readers("plan") == ["lena"]
    file_id = lena.open_handle("plan", READ_CONTROL | SYSTEM_SECURITY)
    assert lena.query_descriptor(file_id, BACKUP_PART)["sacl"] == sacl


def test_backup_intent_of_an_attribute_open_breaks_no_lease(root_site, connect_user):
    hanna, erik = connect_user(root_site, "hanna"), connect_user(root_site, "erik", 1)
    assert hanna.open_leased("plan").caching == "RHW"
    assert erik.probe_open("plan", 0x100080, BACKUP_INTENT) == Status.SUCCESS
    assert hanna.take_breaks() == []


def test_group_list_shows_roles_and_bad_input_changes_none(root_cluster, grant_role):
    group = grant_role(root_cluster, "lena", "help-desk")
    for arguments, message in (((group, "operator"), "expected administrator, help-desk or"),
                               (("lena", "administrator"), 'group="lena" does not exist')):
        assert message in root_cluster.run_cli("group", "grant", *arguments, check=False).stderr
    groups = json.loads(root_cluster.run_cli("group", "list", "--json").stdout)
    assert [entry["roles"] for entry in groups if entry["name"] == group] == [["help-desk"]]


@pytest.mark.parametrize("is_revoked", [False, True])
@pytest.mark.parametrize("failure", ["disconnection", "crash"])
def test_reconnection_keeps_backup_intent_while_the_role_lasts(start_cluster, exit_stack,
                                                               failure, is_revoked):
    cluster = start_cluster(3)
    cluster.run_cli("user", "add", "lena", input=PASSWORD)
    cluster.run_cli("group", "add", "backup")
    cluster.run_cli("group", "add-member", "backup", "lena")
    cluster.run_cli("group", "grant", "backup", "backup-operator")
    cluster.run_cli("share", "access", "data", "lena", "write")
    run_smbclient(cluster, f"put {SOURCE} mail")
    cluster.run_cli("acl", "set", "data/mail", "allow:admin:full")

    def connect_lena(node_id):
        client = WindowsClient(get_smb_address(cluster, node_id))
        exit_stack.callback(client.close)
        assert client.log_on("lena", PASSWORD) == client.connect_tree() == Status.SUCCESS
        return client

    first = connect_lena(2)
    status, file_id, contexts = first.create_handle(
        "mail", READ | WRITE | SYSTEM_SECURITY, BACKUP_INTENT, oplock_level=BATCH_OPLOCK,
        DHnQ=bytes(16))
    assert status == Status.SUCCESS and "DHnQ" in contexts
    if is_revoked:
        cluster.run_cli("group", "revoke", "backup", "backup-operator")
    if failure == "crash":
        cluster.kill_node(2)
    first.close()
    second = connect_lena(1)
    status, file_id, _ = second.create_handle("mail", 0, DHnC=file_id)
    if is_revoked:
        assert status == Status.OBJECT_NAME_NOT_FOUND
        return
    assert status == second.write_data(file_id, 0, b"restored") == Status.SUCCESS
    assert second.set_descriptor(file_id, AUDIT_PART, sacl=[AUDIT_ENTRY]) == Status.SUCCESS
    assert second.probe_open("mail", READ) == Status.ACCESS_DENIED
