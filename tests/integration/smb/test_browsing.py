"""The list of shares, and the other calls of the named pipe srvsvc."""

import re
import subprocess

import pytest

from smb.raw_client import EMPTY_BODY, Command, Status
from smb.samba_programs import get_credentials, get_smb_address


def run_on_server(program, cluster, *arguments, credentials=None):
    host, port = get_smb_address(cluster).rsplit(":", 1)
    user = "%".join(credentials or get_credentials(cluster))
    command = [program, "-s", "/dev/null", "-p", port, "-U", user, *arguments, host]
    return subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
                          text=True).stdout


def list_shares(cluster, *arguments, **options):
    output = run_on_server("smbclient", cluster, "--grepable", *arguments, "-L", **options)
    assert "IPC|IPC$|" in output, output
    return re.findall(r"^Disk\|([^|]*)", output, re.MULTILINE)


@pytest.mark.parametrize("dialect", ["SMB2_02", "SMB3_11"])
def test_lists_shares(cluster, dialect):
    assert "data" in list_shares(cluster, "-m", dialect)


def test_lists_only_the_shares_that_the_user_may_use(start_cluster, tmp_path):
    cluster = start_cluster(1)
    cluster.run_cli("user", "add", "ada", input="password of ada\n")
    # Their list needs several fragments.
    names = [f"Pläne {index:02} {'x' * 60}" for index in range(40)]
    for name in [*names, "payroll"]:
        (tmp_path / name).mkdir()
        cluster.run_cli("share", "add", name, tmp_path / name,
                        "--read", "admin" if name == "payroll" else "ada")
    assert set(list_shares(cluster, credentials=("ada", "password of ada"))) - {"data"} == {*names}
    assert list_shares(cluster, credentials=("", "")) == []


@pytest.mark.parametrize("command, expected", [
    ("netsharegetinfo DATA 1", "netname: data"),
    ("netsharegetinfo data 1005", "flags: 0x0"),
    ("netsharegetinfo data 502", "type:\t0x0"),
    ("netsharegetinfo absent 1", "WERR_NERR_NETNAMENOTFOUND"),
    ("netshareenumall 2", "path:\tC:\\"),
    ("srvinfo", "Godwit"),
    ("netdiskenum", "0x0000002e"),  # The low bits of RPC_NT_PROCNUM_OUT_OF_RANGE.
    ("enumdomains", "OBJECT_NAME_NOT_FOUND"),
    ("lsaquery", "Domain Name: WORKGROUP"),
    ("dsroledominfo", "Machine Role = [2]"),
    ("lookupnames admin", "(User: 1)"),
])
def test_answers_calls(cluster, command, expected):
    assert expected in run_on_server("rpcclient", cluster, "-c", command)


def test_invalid_pdu_breaks_only_its_pipe(cluster, connect_smb):
    client = connect_smb(cluster)
    assert client.connect_tree("IPC$") == Status.SUCCESS
    file_id = client.open_file("srvsvc")
    assert client.write_data(file_id, 0, bytes(16)) == Status.PIPE_DISCONNECTED
    assert client.lock_range(file_id) == Status.FILE_CLOSED
    assert client.close_file(file_id) == Status.SUCCESS
    assert client.close_file(file_id) == Status.FILE_CLOSED


def test_netbios_keepalive_is_ignored(cluster, connect_smb):
    client = connect_smb(cluster)
    client.socket.sendall(b"\x85\0\0\0" * 3)
    assert client.execute_request(Command.ECHO, EMPTY_BODY).status == Status.SUCCESS
