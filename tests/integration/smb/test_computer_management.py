"""The calls of srvsvc, wkssvc and lsarpc that Windows' administration tools make."""

import re
import struct
import time

import pytest
from samba import WERRORError, credentials, param
from samba.dcerpc import lsa, security, srvsvc, wkssvc

import godwit
from administration.helpers import make_set_arguments, query_cli, select_fields
from local_cluster import wait_until
from smb.raw_client import EMPTY_BODY, Command, RawClient, Status, encode_text
from smb.samba_programs import get_credentials, get_smb_address
from smb.test_browsing import run_on_server

PASSWORD = "user password"
ACCESS_DENIED, INVALID_PARAMETER, RETRY, CLIENT_NOT_FOUND, FILE_NOT_FOUND = 5, 87, 1237, 2312, 2314
ALL_ENTRIES = 0xFFFFFFFF


def connect_pipe(interface, cluster, node_id=0, user=None):
    host, port = get_smb_address(cluster, node_id).rsplit(":", 1)
    settings = param.LoadParm()
    settings.load("/dev/null")
    settings.set("smb ports", port)
    account = credentials.Credentials()
    account.guess(settings)
    account.set_kerberos_state(credentials.DONT_USE_KERBEROS)
    account.parse_string("%".join((user, PASSWORD) if user else get_credentials(cluster)))
    return interface(f"ncacn_np:{host}", settings, account)


def get_error(call, *arguments):
    with pytest.raises(WERRORError) as error:
        call(*arguments)
    return error.value.args[0]


def enumerate_entries(pipe, kind, level, *filters):
    """`kind` is File, Sess or Conn."""
    request = getattr(srvsvc, f"Net{kind}InfoCtr")()
    request.level = level
    request.ctr = getattr(srvsvc, f"Net{kind}Ctr{level}")()
    response = getattr(pipe, f"Net{kind}Enum")(None, *filters, request, ALL_ENTRIES, 0)[0]
    return response.ctr.array or []


@pytest.fixture
def office(start_cluster):
    cluster = start_cluster(3)
    for user in ("erik", "lena"):
        cluster.run_cli("user", "add", user, input=PASSWORD)
        cluster.run_cli("share", "access", "data", user, "write")
    cluster.share_directory.chmod(0o777)
    return cluster


@pytest.fixture
def erik(office, connect_socket):
    client = connect_socket(office, 1)
    assert client.log_on("erik", PASSWORD) == client.connect_tree() == Status.SUCCESS
    return client


def test_files_of_every_node_are_listed_and_closed_through_any_node(office, erik, connect):
    session = connect(office, 2, user="lena", password=PASSWORD)
    session.mkdir("data", "plans")
    native_handle = session.open("data", "plans/Größe", "w", disposition="create")
    file_id = erik.open_file("budget", share="")
    assert erik.lock_range(file_id) == Status.SUCCESS

    pipe = connect_pipe(srvsvc.srvsvc, office)
    files = {entry.path: entry for entry in enumerate_entries(pipe, "File", 3, None, None)}
    assert {path: (entry.user, entry.permissions, entry.num_locks) for path, entry in files.items()
            } == {r"data\budget": ("erik", 3, 1), r"data\plans\Größe": ("lena", 2, 0)}
    budget_id = files[r"data\budget"].fid
    for filters in ((r"DATA\bud", None), (None, "ERIK")):
        assert [entry.fid for entry in enumerate_entries(pipe, "File", 2, *filters)] == [budget_id]
    assert r"data\budget" in run_on_server("rpcclient", office, "-c", "netfileenum 3")

    other_pipe = connect_pipe(srvsvc.srvsvc, office, 2)
    assert other_pipe.NetFileGetInfo(None, budget_id, 3).user == "erik"
    other_pipe.NetFileClose(None, budget_id)
    assert erik.write_data(file_id, 0, b"late") == Status.FILE_CLOSED
    assert get_error(pipe.NetFileClose, None, budget_id) == FILE_NOT_FOUND
    session.open("data", "budget", share_mode="").close()
    native_handle.write(0, b"content")
    wait_until(lambda: "admin" in office.run_cli("audit", "--type", "force_close").stdout)


def test_file_id_survives_the_move_of_its_session(office, connect):
    session = connect(office, 2, user="lena", password=PASSWORD)
    handle = session.open("data", "plan", "w", disposition="create")
    pipe = connect_pipe(srvsvc.srvsvc, office)
    [entry] = enumerate_entries(pipe, "File", 2, None, None)
    office.terminate_node(2)
    connect_pipe(srvsvc.srvsvc, office, 1).NetFileClose(None, entry.fid)
    with pytest.raises(godwit.Error, match="FILE_CLOSED"):
        handle.write(0, b"late")


def test_list_without_a_silent_node_is_refused_until_its_death(start_cluster, connect):
    # Nothing can fence node 1, so it stays silent until an administrator confirms its death.
    cluster = start_cluster(arguments=make_set_arguments(
        "testing.kill_timer=false", "cluster.fencing=command", 'cluster.fence_agent=["/bin/false"]',
        "1:testing.host_id=other"))
    for node_id, name in ((1, "budget"), (2, "plan")):
        connect(cluster, node_id).open("data", name, "w", disposition="create")
    pipe = connect_pipe(srvsvc.srvsvc, cluster)
    cluster.pause_node(1)
    assert get_error(enumerate_entries, pipe, "File", 3, None, None) == RETRY
    assert get_error(enumerate_entries, pipe, "Conn", 1, "data") == RETRY
    assert pipe.NetShareGetInfo(None, "data", 2).current_users == 0
    wait_until(lambda: cluster.get_node_status(1)["state"] == "fencing")
    cluster.kill_paused_node(1)
    cluster.run_cli("--node", 0, "node", "confirm-dead", 1)
    wait_until(lambda: cluster.get_node_status(1)["state"] == "down")
    [entry] = enumerate_entries(pipe, "File", 3, None, None)
    assert entry.path == r"data\plan"


def test_share_flags_report_access_based_enumeration(office, erik):
    pipe = connect_pipe(srvsvc.srvsvc, office, user="erik")
    path = encode_text(r"\\server\data")
    request = struct.pack("<H2xHH", 9, 72, len(path)) + path
    for setting, expected_flags in (("yes", 0x800), ("no", 0)):
        office.run_cli("share", "set", "data", "--access-based-enumeration", setting)
        response = erik.execute_request(Command.TREE_CONNECT, request)
        assert response.status == Status.SUCCESS
        assert struct.unpack_from("<4xI", response.body) == (expected_flags,)
        assert pipe.NetShareGetInfo(None, "DATA", 1005).dfs_flags == expected_flags
        assert pipe.NetShareGetInfo(None, "IPC$", 1005).dfs_flags == 0


def test_connections_of_every_node_are_listed_and_counted(office, erik, connect):
    for share in ("data", "DATA"):
        assert erik.connect_tree(share) == Status.SUCCESS
        erik.open_file(f"budget-{erik.tree_id}")
    lena = connect(office, 2, user="lena", password=PASSWORD)
    lena.listdir("data")
    pipe = connect_pipe(srvsvc.srvsvc, office)
    connections = enumerate_entries(pipe, "Conn", 1, "Data")
    assert sorted((entry.user, entry.num_open) for entry in connections) == [
        ("erik", 2), ("lena", 0)]
    assert {entry.conn_id for entry in enumerate_entries(pipe, "Conn", 0, "data")} == {
        entry.conn_id for entry in connections}
    [client_name] = [entry.share for entry in connections if entry.user == "erik"]
    assert ("erik", "data") in [(entry.user, entry.share) for entry in
                                enumerate_entries(pipe, "Conn", 1, rf"\\{client_name}")]
    for qualifier in ("absent", r"\\other"):
        assert enumerate_entries(pipe, "Conn", 1, qualifier) == []
    assert pipe.NetShareGetInfo(None, "data", 2).current_users == 2
    lena.close()
    wait_until(lambda: pipe.NetShareGetInfo(None, "data", 502).current_users == 1)


def test_sessions_are_listed_and_closed(office, erik):
    erik.open_file("budget")
    pipe = connect_pipe(srvsvc.srvsvc, office)
    for level in (1, 2, 502):
        [entry] = enumerate_entries(pipe, "Sess", level, None, "erik")
        assert (entry.user, entry.num_open) == ("erik", 1)
    client_name = "\\\\" + erik.socket.getsockname()[0]
    entries = enumerate_entries(pipe, "Sess", 10, client_name, None)
    assert "erik" in [entry.user for entry in entries]
    assert enumerate_entries(pipe, "Sess", 0, r"\\other", None) == []

    assert get_error(pipe.NetSessDel, None, None, None) == INVALID_PARAMETER
    assert get_error(pipe.NetSessDel, None, None, "lena") == CLIENT_NOT_FOUND
    pipe.NetSessDel(None, client_name, "erik")
    assert enumerate_entries(pipe, "File", 3, None, None) == []


def test_closing_a_guest_ends_no_other_session_of_its_host(office, erik, exit_stack):
    office.run_cli("share", "set", "data", "--guests", "yes")
    guest = RawClient(get_smb_address(office, 1))
    exit_stack.callback(guest.close)
    assert guest.log_on() == Status.SUCCESS
    erik.open_file("budget")
    pipe = connect_pipe(srvsvc.srvsvc, office)
    [entry] = [entry for entry in enumerate_entries(pipe, "Sess", 1, None, None) if not entry.user]
    assert entry.client == erik.socket.getsockname()[0]
    pipe.NetSessDel(None, "\\\\" + entry.client, entry.user)
    users = {entry.user for entry in enumerate_entries(pipe, "Sess", 1, None, None)}
    assert users == {"admin", "erik"}


def test_administrator_can_end_its_own_session(office, erik):
    run_on_server("rpcclient", office, "-c", "netsessdel '' admin")
    assert erik.execute_request(Command.ECHO, EMPTY_BODY).status == Status.SUCCESS
    assert office.get_active_node_ids() == {0, 1, 2}


def test_each_call_needs_its_role(office, erik):
    file_id = erik.open_file("budget")
    [entry] = enumerate_entries(connect_pipe(srvsvc.srvsvc, office), "File", 2, None, None)
    pipe = connect_pipe(srvsvc.srvsvc, office, user="lena")
    administrator_calls = [(pipe.NetShareGetInfo, None, "data", 2), (pipe.NetSrvGetInfo, None, 102),
                           (pipe.NetShareGetInfo, None, "data", 502)]
    for call in [(enumerate_entries, pipe, "File", 3, None, None),
                 (enumerate_entries, pipe, "Sess", 10, None, None),
                 (enumerate_entries, pipe, "Conn", 1, "data"),
                 (pipe.NetFileGetInfo, None, entry.fid, 3), (pipe.NetFileClose, None, entry.fid),
                 (pipe.NetSessDel, None, None, "erik"), *administrator_calls]:
        assert get_error(*call) == ACCESS_DENIED
    assert erik.write_data(file_id, 0, b"content") == Status.SUCCESS

    office.run_cli("group", "add", "support")
    office.run_cli("group", "add-member", "support", "lena")
    office.run_cli("group", "grant", "support", "help-desk")
    pipe.NetFileClose(None, entry.fid)
    assert erik.write_data(file_id, 0, b"late") == Status.FILE_CLOSED
    assert [get_error(*call) for call in administrator_calls] == [ACCESS_DENIED] * 3


def test_share_shows_its_path_and_lists(office):
    office.run_cli("share", "access", "data", "*", "read")
    office.run_cli("share", "access", "data", "admin", "none")
    share = connect_pipe(srvsvc.srvsvc, office).NetShareGetInfo(None, "data", 502)
    assert share.path == "C:" + str(office.share_directory).replace("/", "\\")
    entries = [(str(entry.trustee), entry.access_mask) for entry in share.sd_buf.sd.dacl.aces]
    assert [mask for _, mask in entries] == [0x1F01FF, 0x1F01FF, 0x1200A9]
    assert entries[2][0] == "S-1-5-11"


def test_server_describes_itself(cluster):
    pipe = connect_pipe(srvsvc.srvsvc, cluster)
    assert abs(pipe.NetRemoteTOD(None).elapsed - time.time()) < 60
    assert pipe.NetSrvGetInfo(r"\\files", 102).server_name == "files"
    pipe = connect_pipe(wkssvc.wkssvc, cluster)
    for level in (100, 101, 102):
        workstation = pipe.NetWkstaGetInfo(r"\\files", level)
        assert (workstation.server_name, workstation.domain_name) == ("files", "WORKGROUP")
    assert "WORKGROUP (2)" in run_on_server("rpcclient", cluster, "-c", "wkssvc_getjoininformation")


def test_open_policy_3_returns_a_revision_and_a_handle(cluster):
    # No server name, empty attributes, an access mask, and version 1 with its revision 1.
    arguments = b"".join(value.to_bytes(4, "little")
                         for value in (0, 24, 0, 0, 0, 0, 0, 0x801, 1, 1, 1, 0))
    response = connect_pipe(lsa.lsarpc, cluster).request(130, arguments)
    assert response[:16] == bytes([1, 0, 0, 0]) * 3 + bytes(4)
    assert len(response) == 40 and any(response[16:36]) and response[36:] == bytes(4)


@pytest.mark.parametrize("sid, name, kind", [
    (security.SID_WORLD, r"\Everyone", 5),
    (security.SID_CREATOR_OWNER, r"\CREATOR OWNER", 5),
    (security.SID_NT_SYSTEM, r"NT AUTHORITY\SYSTEM", 5),
    (security.SID_NT_AUTHENTICATED_USERS, r"NT AUTHORITY\Authenticated Users", 5),
    (security.SID_NT_NETWORK_SERVICE, r"NT AUTHORITY\NETWORK SERVICE", 5),
    (security.SID_NT_NTLM_AUTHENTICATION, r"NT AUTHORITY\NTLM Authentication", 5),
    (security.SID_NT_TRUSTED_INSTALLER, r"NT SERVICE\TrustedInstaller", 5),
    (security.SID_BUILTIN_ADMINISTRATORS, r"BUILTIN\Administrators", 4),
    (security.SID_BUILTIN_BACKUP_OPERATORS, r"BUILTIN\Backup Operators", 4),
    (security.SID_BUILTIN, "BUILTIN", 3),
    ("S-1-15-2-1", r"APPLICATION PACKAGE AUTHORITY\ALL APPLICATION PACKAGES", 5),
    ("S-1-16-12288", r"Mandatory Label\High Mandatory Level", 10),
])
def test_well_known_principal_resolves_with_and_without_its_domain(cluster, sid, name, kind):
    output = run_on_server("rpcclient", cluster, "-c", f"lookupsids {sid}")
    assert output.strip() == f"{sid} {name} ({kind})"
    for text in (name.lstrip("\\").upper(), name.split("\\")[-1]):
        quoted = f'"{text}"'
        output = run_on_server("rpcclient", cluster, "-c", f"lookupnames {quoted}")
        assert re.findall(r"S-1-[-\d]+", output) == [sid]


def test_well_known_name_in_another_domain_does_not_resolve(cluster):
    output = run_on_server("rpcclient", cluster, "-c", r"lookupnames BUILTIN\SYSTEM")
    assert "NONE_MAPPED" in output


def test_every_file_of_a_large_session_is_listed(office, erik):
    names = {f"{index:0200}" for index in range(2000)}  # Several pages.
    for name in names:
        erik.open_file(name)
    entries = enumerate_entries(connect_pipe(srvsvc.srvsvc, office), "File", 3, None, None)
    assert sorted(entry.path.removeprefix("data\\") for entry in entries) == sorted(names)


def test_who_shows_the_mode_and_locks_of_a_stream(office, erik):
    assert erik.lock_range(erik.open_file("plan:notes", access="rw", share="r")) == Status.SUCCESS
    report = query_cli(office, "who", "data/plan")
    assert select_fields(report["handles"], "access", "share_mode") == [("rw", "r")]
    assert len(report["locks"]) == 1


@pytest.mark.parametrize("name", ["ERIK", "GODWIT\\erik", "erik@godwit"])
def test_sessions_are_selected_by_any_form_of_a_name(office, erik, name):
    assert office.run_cli("session", "list", "--user", name).stdout.count("erik") == 1
