"""Active Directory, with a real controller."""

import contextlib
import json
import os
import re
import subprocess
import time

import gssapi
import pytest

import godwit
from domain.controller import ACCOUNT, CLOCK_SKEW, DOMAIN_SID, PASSWORD, REALM, SERVER
from godwit import AclEntry, Rights
from godwit._kerberos import add_kerberos_token
from domain.member_cluster import MemberCluster
from local_cluster import get_program_path, wait_until
from permissions.windows_client import BACKUP_INTENT, READ, WindowsClient
from smb.raw_client import (EXCLUSIVE, Command, RawClient, Status, encode_close, encode_create,
                            encode_lock, encode_write)
from smb.samba_programs import get_smb_address
from test_lost_log import recreate_cluster_directory

SPNEGO = gssapi.OID.from_int_seq("1.3.6.1.5.5.2")
SESSION_KEY = gssapi.OID.from_int_seq("1.2.840.113554.1.2.2.5.5")
SOURCE = "/etc/passwd"  # Any regular file, for smbclient's put.


def create_context(cache, flags=None):
    return gssapi.SecurityContext(
        name=gssapi.Name(f"cifs@{SERVER}", gssapi.NameType.hostbased_service), mech=SPNEGO,
        flags=flags, creds=gssapi.Credentials(usage="initiate", store={"ccache": cache}))


def send_ticket(client, cache):
    return send_context_token(client, create_context(cache))


def send_context_token(client, context):
    """Logs a RawClient on, or on again. Returns the status."""
    response = client.send_token(context.step())
    if response.status == Status.SUCCESS and not client.session_key:
        context.step(response.body[8:])
        client.session_id = response.session_id
        client.session_key = gssapi.raw.inquire_sec_context_by_oid(context, SESSION_KEY)[0][:16]
    return response.status


@pytest.fixture
def connect_raw(member, exit_stack):
    def connect(node_id=0):
        client = RawClient(get_smb_address(member, node_id))
        exit_stack.callback(client.close)
        client.negotiate_dialect()
        return client

    return connect


def get_user(member, name):
    users = json.loads(member.run_cli("user", "list", "--json").stdout)
    return next(user for user in users if user["name"] == name)


def test_status_shows_the_domain_and_no_file_has_its_keys(member, controller, tmp_path):
    status = json.loads(member.run_cli("domain", "status", "--json").stdout)
    assert (status["realm"], status["name"], status["sid"]) == (REALM, "CORP", DOMAIN_SID)
    assert (status["account"], status["controller"]) == (f"{ACCOUNT}@{REALM}", "dc.corp.test")

    member.run_cli("db", "backup", tmp_path / "backup")
    listing = subprocess.check_output(["klist", "-kK", controller.keytab_path], text=True)
    keys = [bytes.fromhex(line.split("(0x")[1].rstrip(")")) for line in listing.splitlines()[3:]]
    paths = [tmp_path / "backup", *filter(lambda path: path.is_file(), member.directory.rglob("*"))]
    assert keys and not [path for path in paths for key in keys if key in path.read_bytes()]


def test_join_names_what_is_wrong_and_keeps_the_keys(member, controller, tmp_path):
    def get_error(*arguments, **options):
        result = member.join_domain(*arguments, check=False, **options)
        assert result.returncode != 0
        return result.stderr

    corrupt_path = tmp_path / "corrupt.keytab"
    subprocess.run(["ktutil"], text=True, capture_output=True, input=(
        f"addent -password -p {ACCOUNT}@{REALM} -k 9 -e aes256-cts\nwrong\nwkt {corrupt_path}\n"))
    assert "Preauthentication failed" in get_error(keytab_path=corrupt_path)
    assert "cannot read --keytab" in get_error(keytab_path=SOURCE)
    assert 'controller="absent.corp.test"' in get_error("--controller", "absent.corp.test")
    result = member.run_cli("domain", "join", "--keytab", controller.keytab_path,
                            "--realm", "other.test", check=False)
    assert "no key of realm=OTHER.TEST" in result.stderr
    member.run_cli("domain", "status")


def test_share_lists_take_users_and_nested_groups(member, controller, make_name):
    alice, bob, carol, team, staff = map(make_name, ["alice", "bob", "carol", "team", "staff"])
    controller.add_user(alice, [team])
    controller.add_member(staff, team)
    controller.add_user(bob)
    controller.add_user(carol)
    share, directory = member.add_share("--write", f"corp\\{staff.upper()}")
    member.run_cli("share", "access", share, f"{bob}@corp.test", "read")

    def put_file(user):
        return member.run_smbclient(controller.log_on(user), share, f"put {SOURCE} file", node_id=1)

    assert "NT_STATUS" not in put_file(alice)
    assert (directory / "file").stat().st_uid == get_user(member, f"CORP\\{alice}")["uid"]
    assert "NT_STATUS_ACCESS_DENIED opening remote file" in put_file(bob)
    assert "tree connect failed: NT_STATUS_ACCESS_DENIED" in put_file(carol)
    result = member.run_cli("share", "access", share, "CORP\\absent", "read", check=False)
    assert result.returncode == 3 and "does not exist" in result.stderr


def test_nested_domain_groups_have_roles_without_a_controller(member, controller, make_name):
    roles = ("administrator", "help-desk", "backup-operator")
    users = {role: make_name(role[:6]) for role in roles}
    for role, user in users.items():
        controller.add_user(user, [f"{user}-team"])
        controller.add_member(f"{user}-staff", f"{user}-team")
        member.run_cli("group", "grant", f"corp\\{user}-staff", role)
    caches = {role: controller.log_on(user) for role, user in users.items()}
    share, directory = member.add_share("--read", "*")
    (directory / "mail").touch(0o600)
    os.chown(directory / "mail", 20001, 20001)

    def list_rights(role):
        commands = (["user", "list"], ["session", "list"])
        rights = [member.run_cli_with_ticket(caches[role], *command, check=False).returncode == 0
                  for command in commands]
        client = WindowsClient(get_smb_address(member, 1))
        with contextlib.closing(client):
            client.negotiate_dialect()
            assert send_ticket(client, caches[role]) == client.connect_tree(share) == Status.SUCCESS
            return [*rights, client.probe_open("mail", READ, BACKUP_INTENT) == Status.SUCCESS]

    expected = [[True, True, True], [False, True, False], [False, False, True]]
    assert [list_rights(role) for role in users] == expected
    with controller.pause():
        assert [list_rights(role) for role in users] == expected
    for role, user in users.items():
        member.run_cli("group", "revoke", f"corp\\{user}-staff", role)
        assert list_rights(role) == [False] * 3


def test_user_in_1000_groups_logs_on_with_every_dialect_and_cipher(member, controller, make_name):
    user = make_name("large")
    groups = [make_name(f"g{index}") for index in range(1000)]
    controller.add_user(user, groups)
    share, _ = member.add_share("--write", f"CORP\\{groups[-1]}")
    cache = controller.log_on(user)
    for option in ["client max protocol=SMB2_10", "client max protocol=SMB3_02",
                   "client smb3 encryption algorithms=AES-128-GCM",
                   "client smb3 encryption algorithms=AES-256-GCM"]:
        assert "blocks available" in member.run_smbclient(cache, share, "ls", "--option", option)
    member.run_cli_with_ticket(cache, "ls", share)


def test_logon_without_mutual_authentication_signs_with_the_clients_key(
        controller, make_name, connect_raw):
    user = make_name("alice")
    controller.add_user(user)
    context = create_context(controller.log_on(user), gssapi.RequirementFlag.integrity)
    client = connect_raw()
    assert send_context_token(client, context) == Status.SUCCESS
    assert client.connect_tree("IPC$") == Status.SUCCESS


def test_token_of_64_kib_is_read(connect_raw):
    assert connect_raw().send_token(bytes(65535)).status == Status.INVALID_PARAMETER


def test_acls_name_domain_accounts_in_all_clients(member, controller, make_name, monkeypatch):
    alice, bob, team = map(make_name, ["alice", "bob", "team"])
    alice_sid, bob_sid = controller.add_user(alice), controller.add_user(bob, [team])
    team_sid = controller.get_sid(team)
    share, _ = member.add_share("--write", "*")
    cache = controller.log_on(alice)
    monkeypatch.setenv("KRB5CCNAME", cache)
    with member.connect_with_ticket() as session:
        session.open(share, "plan", "w", disposition="create").close()
        session.set_acl(share, "plan", [AclEntry(f"CORP\\{team}", Rights.READ)])
        acl = session.get_acl(share, "plan")
        assert (acl.owner, acl.entries[0].principal) == (f"CORP\\{alice}", f"CORP\\{team}")
        with pytest.raises(godwit.AccessDenied):
            session.open(share, "plan")
    uid = get_user(member, f"CORP\\{alice}")["uid"]

    sids = [alice_sid, bob_sid, team_sid, f"S-1-22-1-{uid}", "S-1-1-0", "S-1-5-32-544"]
    names = [f"CORP\\{alice} (1)", f"CORP\\{bob} (1)", f"CORP\\{team} (2)", f"CORP\\{alice} (1)",
             "\\Everyone (5)", "BUILTIN\\Administrators (4)"]
    output = member.run_rpcclient(cache, f"lookupsids {' '.join(sids)} {DOMAIN_SID}-99999")
    assert output.splitlines()[:-1] == [f"{sid} {name}" for sid, name in zip(sids, names)]
    assert output.splitlines()[-1].endswith("(8)")
    output = member.run_rpcclient(cache, f"lookupnames {bob} CORP\\\\{team}; lsaquery; getusername")
    assert f"{bob_sid} (User: 1)" in output and f"{team_sid} (Domain Group: 2)" in output
    assert f"Domain Sid: {DOMAIN_SID}" in output and f"Account Name: {alice}" in output
    output = member.run_rpcclient(cache, "debuglevel 10; dsroledominfo")
    assert "Machine Role = [3]" in output and re.search(r"forest +: 'corp.test'", output)
    assert "NT_STATUS" not in member.run_smbclient(controller.log_on(bob), share, "get plan -")


def test_local_user_of_the_same_name_is_another_user(member, controller, make_name):
    name = make_name("alice")
    controller.add_user(name)
    member.run_cli("user", "add", name, input=PASSWORD)
    share, _ = member.add_share("--write", name)
    assert "NT_STATUS_ACCESS_DENIED" in member.run_smbclient(controller.log_on(name), share, "ls")
    output = member.run_samba_client("smbclient", f"//{SERVER}/{share}", "ls", "-W", "GODWIT",
                                     f"-U{name}%{PASSWORD}")
    assert "blocks available" in output


def test_seen_token_opens_no_session(member, controller, make_name, connect_raw, monkeypatch):
    user = make_name("alice")
    controller.add_user(user)
    cache = controller.log_on(user)
    token = create_context(cache).step()
    assert connect_raw(0).send_token(token).status == Status.SUCCESS
    assert connect_raw(0).send_token(token).status == Status.LOGON_FAILURE
    client = connect_raw(1)
    client.session_id = client.send_token(token).session_id
    assert client.connect_tree("IPC$") == Status.ACCESS_DENIED

    monkeypatch.setenv("KRB5CCNAME", cache)
    monkeypatch.setattr(gssapi.raw, "ChannelBindings", lambda **_: None)
    with pytest.raises(godwit.AccessDenied, match="lacks the channel bindings"):
        member.connect_with_ticket()


def test_expired_sessions_keep_their_handles_and_get_new_groups(
        member, controller, make_name, connect_raw, monkeypatch, exit_stack):
    alice, bob, team = map(make_name, ["alice", "bob", "team"])
    controller.add_user(alice)
    controller.add_user(bob, [team])
    share, _ = member.add_share("--write", "*")
    team_share, _ = member.add_share("--write", f"CORP\\{team}")
    cache = controller.log_on(alice, lifetime=2 * CLOCK_SKEW)
    monkeypatch.setenv("KRB5CCNAME", cache)
    session = exit_stack.enter_context(member.connect_with_ticket())
    handle = session.open(share, "native", "w", disposition="create")
    holder = exit_stack.enter_context(subprocess.Popen(
        [get_program_path("godwit"), "--config", member.get_kerberos_config_path(), "put", "-",
         f"{share}/command"], stdin=subprocess.PIPE))
    client = connect_raw()
    assert send_ticket(client, cache) == Status.SUCCESS
    assert client.connect_tree(team_share) == Status.ACCESS_DENIED
    assert client.connect_tree(share) == Status.SUCCESS
    file_ids = [client.execute_request(Command.CREATE, encode_create(name)).body[64:80]
                for name in ("first", "second")]

    controller.add_member(team, alice)
    wait_until(lambda: client.try_open("first") == Status.NETWORK_SESSION_EXPIRED)
    assert client.execute_request(Command.CLOSE, encode_close(file_ids[0])).status == Status.SUCCESS
    controller.log_on(alice, cache=cache)
    assert send_ticket(client, cache) == Status.SUCCESS
    assert client.execute_request(Command.CLOSE, encode_close(file_ids[1])).status == Status.SUCCESS
    assert client.connect_tree(team_share) == Status.SUCCESS
    assert session.listdir(team_share, "") == []
    handle.write(0, b"after the expiry")
    holder.communicate(b"after the expiry")
    assert holder.returncode == 0
    assert send_ticket(client, controller.log_on(bob)) == Status.ACCESS_DENIED


def test_native_session_keeps_its_groups_on_another_node(
        member, controller, make_name, monkeypatch, exit_stack):
    user, team = map(make_name, ["alice", "team"])
    controller.add_user(user, [team])
    share, _ = member.add_share("--write", f"CORP\\{team}")
    monkeypatch.setenv("KRB5CCNAME", controller.log_on(user))
    with member.connect_with_ticket(node=1) as session:
        handle = session.open(share, "file", "w", disposition="create")
        monkeypatch.setenv("KRB5CCNAME", "FILE:/nonexistent")
        exit_stack.callback(member.start_node, 1)
        member.terminate_node(1)
        handle.write(0, b"moved")
        session.mkdir(share, "directory")


def test_session_with_an_expired_ticket_keeps_its_lock_in_a_move(
        member, controller, make_name, connect_raw, monkeypatch, exit_stack):
    name = make_name("anna")
    controller.add_user(name)
    share, _ = member.add_share("--write", "*")
    cache = controller.log_on(name, lifetime=2 * CLOCK_SKEW)
    monkeypatch.setenv("KRB5CCNAME", cache)
    with member.connect_with_ticket(node=1) as session:
        handle = session.open(share, "file", "rw", disposition="create")
        handle.lock(0, 1)
        client = connect_raw()
        assert send_ticket(client, cache) == client.connect_tree(share) == Status.SUCCESS
        wait_until(lambda: client.try_open("other") == Status.NETWORK_SESSION_EXPIRED)
        time.sleep(CLOCK_SKEW)  # Each session rounds the end of its ticket differently.
        exit_stack.callback(member.start_node, 1)
        member.terminate_node(1)
        handle.unlock(0, 1)


def test_session_awaits_a_slow_ticket(member, controller, make_name, connect_raw, monkeypatch):
    name = make_name("anna")
    controller.add_user(name)
    share, _ = member.add_share("--write", "*")
    cache = controller.log_on(name, lifetime=2 * CLOCK_SKEW)
    monkeypatch.setenv("KRB5CCNAME", cache)
    with member.connect_with_ticket() as session:
        handle = session.open(share, "file", "rw", disposition="create")
        client = connect_raw()
        assert send_ticket(client, cache) == client.connect_tree(share) == Status.SUCCESS
        wait_until(lambda: client.try_open("other") == Status.NETWORK_SESSION_EXPIRED)
        time.sleep(CLOCK_SKEW)  # Each session rounds the end of its ticket differently.
        controller.log_on(name, cache=cache)

        def add_token_slowly(*arguments):
            time.sleep(13)  # Over the 10 s in which a session must otherwise be resumed.
            return add_kerberos_token(*arguments)

        monkeypatch.setattr("godwit._setup.add_kerberos_token", add_token_slowly)
        handle.write(0, b"saved")


def test_compound_outlasts_the_expiry_of_its_ticket(member, controller, make_name, connect_raw):
    name = make_name("anna")
    controller.add_user(name)
    share, _ = member.add_share("--write", "*")
    holder, client = connect_raw(), connect_raw()
    for each, options in ((holder, {}), (client, {"lifetime": 2 * CLOCK_SKEW})):
        assert send_ticket(each, controller.log_on(name, **options)) == Status.SUCCESS
        assert each.connect_tree(share) == Status.SUCCESS
        if each is holder:
            holder_id = holder.open_file("file")
            assert holder.lock_range(holder_id) == Status.SUCCESS
    client.send_compound((Command.CREATE, encode_create("file")),
                         (Command.LOCK, encode_lock(b"\xff" * 16, 0, 1, EXCLUSIVE)),
                         (Command.WRITE, encode_write(b"\xff" * 16, 0, b"x")))
    assert [client.receive_response().status for _ in range(3)] == [
        Status.SUCCESS, Status.PENDING, Status.PENDING]
    wait_until(lambda: client.try_open("other") == Status.NETWORK_SESSION_EXPIRED)
    assert holder.close_file(holder_id) == Status.SUCCESS
    assert [client.receive_response().status for _ in range(2)] == [Status.SUCCESS] * 2


def test_disabling_a_domain_user_ends_its_sessions(member, controller, make_name, monkeypatch):
    user = make_name("alice")
    controller.add_user(user)
    share, _ = member.add_share("--write", "*")
    cache = controller.log_on(user)
    monkeypatch.setenv("KRB5CCNAME", cache)
    with member.connect_with_ticket() as session:
        handle = session.open(share, "file", "w", disposition="create")
        member.run_cli("user", "disable", f"CORP\\{user}")
        with pytest.raises(godwit.UserRevoked):
            handle.write(0, b"late")
    assert "NT_STATUS_LOGON_FAILURE" in member.run_smbclient(cache, share, "ls")
    with pytest.raises(godwit.Error, match="LOGON_FAILURE"):
        member.connect_with_ticket()
    query = ("audit", "--type=logon", "--user", f"CORP\\{user}")
    wait_until(lambda: member.run_cli(*query).stdout.count("LOGON_FAILURE") >= 2)


def test_user_that_the_domain_has_deleted_is_found_by_sid(member, controller, make_name):
    user = make_name("alice")
    sid = controller.add_user(user)
    share, _ = member.add_share("--write", "*")
    cache = controller.log_on(user)
    member.run_cli_with_ticket(cache, "ls", share)
    controller.database.deleteuser(user)
    for name in (sid, f"corp.test\\{user}"):
        member.run_cli("user", "disable", name)
        assert "NT_STATUS_LOGON_FAILURE" in member.run_smbclient(cache, share, "ls")
        member.run_cli("user", "enable", name)
    member.run_cli("user", "remove", sid)
    assert user not in member.run_cli("user", "list").stdout


def test_silent_controller_delays_no_first_logon(member, controller, make_name):
    user, team = map(make_name, ["alice", "team"])
    controller.add_user(user, [team])
    share, _ = member.add_share("--write", f"CORP\\{team}")
    cache = controller.log_on(user)
    command = [get_program_path("godwit"), "--config", member.config_path, "--node", "0",
               "share", "access", share, "CORP\\Guest", "read"]
    with controller.pause():
        lookups = [subprocess.Popen(command, stderr=subprocess.PIPE, text=True) for _ in range(12)]
        assert "NT_STATUS" not in member.run_smbclient(cache, share, f"put {SOURCE} file")
        member.run_cli_with_ticket(cache, "--node", 0, "get", f"{share}/file", "-")
        assert [lookup.poll() for lookup in lookups] == [None] * len(lookups)
        assert all("no controller" in lookup.communicate()[1] for lookup in lookups)
        member.run_cli("--node", 0, "share", "access", share, f"CORP\\{team}", "none")
    assert "NT_STATUS_ACCESS_DENIED" in member.run_smbclient(cache, share, "ls")
    member.run_cli("--node", 0, "domain", "status")


def test_new_keys_keep_tickets_for_the_previous_ones(member, controller, make_name):
    user = make_name("alice")
    controller.add_user(user)
    share, _ = member.add_share("--write", "*")

    def can_log_on(cache):
        return "blocks available" in member.run_smbclient(cache, share, "ls", node_id=1)

    caches = [controller.log_on(user)]
    for _ in range(2):
        controller.change_computer_password()
        caches.append(controller.log_on(user))
        member.join_domain()
    member.join_domain()
    member.run_cli("user", "reseal")
    assert list(map(can_log_on, caches)) == [False, True, True]
    member.join_domain("--discard-old-keys")
    assert list(map(can_log_on, caches)) == [False, False, True]


def test_restore_does_not_rejoin_a_domain_that_was_left(member, controller, make_name, tmp_path):
    user = make_name("alice")
    controller.add_user(user)
    share, _ = member.add_share("--write", "*")
    cache = controller.log_on(user)
    member.run_cli("db", "backup", tmp_path / "backup")
    member.run_cli("domain", "leave")
    try:
        member.run_cli("db", "restore", tmp_path / "backup", "--with-identities")
        assert "blocks available" not in member.run_smbclient(cache, share, "ls")
    finally:
        member.join_domain()
    assert "blocks available" in member.run_smbclient(cache, share, "ls")


def test_user_keeps_its_uid_in_a_new_cluster_directory(controller, make_name, tmp_path, exit_stack):
    cluster = MemberCluster(tmp_path / "cluster", controller)
    exit_stack.callback(cluster.stop)
    cluster.start()
    cluster.join_domain()

    def get_uid(user):
        cluster.run_cli("user", "promote", f"CORP\\{user}")
        return get_user(cluster, f"CORP\\{user}")["uid"]

    earlier_user, later_user = map(make_name, ["alice", "bob"])
    for user in (earlier_user, later_user):
        controller.add_user(user)
    get_uid(earlier_user)
    cluster.run_cli("db", "backup", tmp_path / "backup")
    expected_uid = get_uid(later_user)
    cluster.stop()
    recreate_cluster_directory(cluster, 0)
    cluster.start()
    cluster.run_cli("db", "restore", tmp_path / "backup", "--with-identities")
    assert get_uid(later_user) == expected_uid


def check_ntlm_sessions_follow_the_domain(member, controller, make_name, exit_stack):
    team = make_name("staff")
    users = {name: make_name(name) for name in ["kept", "disable", "delete", "expire", "left"]}
    for user in users.values():
        controller.add_user(user, [team])
    share, _ = member.add_share("--write", f"CORP\\{team}")
    clients = {change: RawClient(get_smb_address(member, 0)) for change in users}
    for change, client in clients.items():
        exit_stack.callback(client.close)
        status = client.log_on(users[change], PASSWORD, domain="CORP", hashed_domain="CORP")
        assert status == client.connect_tree(share) == Status.SUCCESS
    for change in ("disable", "delete"):
        controller.run_tool("user", change, users[change])
    controller.set_attribute(users["expire"], "accountExpires", 130_000_000_000_000_000)  # 2012
    controller.run_tool("group", "removemembers", team, users["left"])

    def list_connected_users():
        sessions = json.loads(member.run_cli("session", "list", "--json").stdout)
        return {change for change, user in users.items() if user in str(sessions)}

    wait_until(lambda: list_connected_users() == {"kept", "left"}, 60)
    wait_until(lambda: clients["left"].connect_tree(share) == Status.ACCESS_DENIED, 60)
    clients["kept"].open_file("file")


def test_ntlm_goes_through_winbind(member, controller, make_name, exit_stack):
    """A package has one winbindd, so this test has all that need it."""
    user, team = map(make_name, ["alice", "team"])
    controller.add_user(user, [team])
    share, directory = member.add_share("--write", f"CORP\\{team}")

    def put_file(password):
        return member.run_samba_client("smbclient", f"//{SERVER}/{share}", f"put {SOURCE} file",
                                       f"-UCORP\\{user}%{password}")

    assert "NT_STATUS_LOGON_FAILURE" in put_file(PASSWORD)
    controller.start_winbind("member")
    member.join_domain()
    assert "NT_STATUS_LOGON_FAILURE" in put_file("wrong")
    assert "NT_STATUS" not in put_file(PASSWORD)
    assert (directory / "file").stat().st_uid == get_user(member, f"CORP\\{user}")["uid"]
    check_ntlm_sessions_follow_the_domain(member, controller, make_name, exit_stack)


def test_import_takes_a_principal_name(member, controller, make_name):
    name = make_name("anna")
    controller.add_user(name)
    member.run_cli("user", "import", "-", input=f"name,disabled\n{name}@corp.test,yes\n")
    users = json.loads(member.run_cli("user", "list", "--json").stdout)
    assert [user["name"] for user in users if name in user["name"]] == [f"CORP\\{name}"]
    share, _ = member.add_share("--write", "*")
    result = member.run_cli_with_ticket(controller.log_on(name), "ls", share, check=False)
    assert result.returncode == 5


def test_disable_refuses_the_name_of_two_accounts(member, controller, make_name):
    name = make_name("anna")
    controller.add_user(name)
    member.run_cli("user", "add", f"{name}@corp.test", input=PASSWORD)
    result = member.run_cli("user", "disable", f"{name}@corp.test", check=False)
    assert result.returncode == 2
    for spelling in [f"CORP\\{name}", f"GODWIT\\{name}@corp.test"]:
        assert spelling in result.stderr
        member.run_cli("user", "disable", spelling)


def test_old_ticket_does_not_take_a_reused_name(member, controller, make_name):
    old_name, new_name = map(make_name, ["anna", "anne"])
    sid = controller.add_user(old_name)
    cache = controller.log_on(old_name)
    controller.run_tool("user", "rename", old_name, f"--samaccountname={new_name}",
                        f"--force-new-cn={new_name}", f"--upn={new_name}@corp.test")
    successor_sid = controller.add_user(old_name)
    share, _ = member.add_share("--write", "*")
    for each_cache in [controller.log_on(old_name), cache]:
        member.run_cli_with_ticket(each_cache, "ls", share)
    assert get_user(member, f"CORP\\{old_name}")["sid"] == successor_sid
    assert get_user(member, f"CORP\\{new_name}")["sid"] == sid


def test_audit_takes_every_spelling_of_a_domain_user(member, controller, make_name):
    name = make_name("anna")
    controller.add_user(name)
    share, _ = member.add_share("--write", "*")
    member.run_cli_with_ticket(controller.log_on(name), "put", SOURCE, share)
    controller.set_attribute(name, "userPrincipalName", f"{name}.berg@mail.test")

    def list_events(user):
        return json.loads(member.run_cli("audit", "--json", "--type=rename", "--user", user).stdout)

    wait_until(lambda: list_events(f"CORP\\{name}"))
    for user in [f"corp.test\\{name}", f"{name}@corp.test", f"{name}.berg@mail.test"]:
        assert len(list_events(user)) == 1
    assert not list_events(f"{name}@other.test")
    new_name = make_name("anne")
    controller.set_attribute(name, "sAMAccountName", new_name)
    assert len(list_events(f"CORP\\{new_name}")) == 1


def test_sent_change_has_an_unknown_outcome_without_a_new_ticket(
        member, controller, make_name, connect_raw, monkeypatch, exit_stack):
    name = make_name("anna")
    controller.add_user(name)
    share, directory = member.add_share("--write", "*")
    cache = controller.log_on(name, lifetime=2 * CLOCK_SKEW)
    monkeypatch.setenv("KRB5CCNAME", cache)
    put = exit_stack.enter_context(subprocess.Popen(
        [get_program_path("godwit"), "--config", member.get_kerberos_config_path(), "put", "-",
         f"{share}/file"], stdin=subprocess.PIPE, stderr=subprocess.PIPE, text=True))
    client = connect_raw()
    assert send_ticket(client, cache) == Status.SUCCESS
    assert client.connect_tree(share) == Status.SUCCESS
    wait_until(lambda: list(directory.iterdir()))
    wait_until(lambda: client.try_open("other") == Status.NETWORK_SESSION_EXPIRED)
    time.sleep(CLOCK_SKEW)  # Each session rounds the end of its ticket differently.
    assert "Kerberos ticket" in put.communicate("data")[1]
    assert put.returncode == 7
