"""DFS links, through the command line, smbclient and raw requests."""

import json
import os
import re
import struct

import pytest

from local_cluster import wait_until
from protocol.tcp_proxy import TcpProxy
from smb.raw_client import Status
from smb.samba_programs import get_smb_address, run_smbclient

GET_REFERRALS, GET_REFERRALS_EX = 0x00060194, 0x000601B0
NO_FILE = b"\xff" * 16

needs_port_445 = pytest.mark.skipif(os.geteuid() != 0, reason="referrals lead to port 445")


@pytest.fixture
def dfs_cluster(fresh_cluster, tmp_path):
    """The share `archive` has the file 2024/plan, and `data` the directory Projects."""
    (tmp_path / "archive/2024").mkdir(parents=True)
    (tmp_path / "archive/2024/plan").write_text("archived")
    fresh_cluster.run_cli("share", "add", "archive", tmp_path / "archive", "--write=*")
    fresh_cluster.run_cli("mkdir", "data/Projects")
    return fresh_cluster


@pytest.fixture
def forward_port_445(exit_stack):
    def start_proxy(address):
        target_host, port = address.rsplit(":", 1)
        host = "127.{}.{}.{}".format(*(1 + byte % 254 for byte in os.urandom(3)))
        exit_stack.callback(TcpProxy((target_host, int(port)), (host, 445)).close)
        return host

    return start_proxy


def list_links(cluster, *arguments):
    links = json.loads(cluster.run_cli("dfs", "list", "--json", *arguments).stdout)
    return {f"{link['share']}/{link['path']}": link["targets"] for link in links}


def read_text(data, offset):
    return data[offset:].decode("utf-16le").partition("\0")[0]


def get_referrals(client, path, version=4, is_extended=False):
    """Returns the consumed part of `path`, the header's flags and the targets, or a status."""
    name = (path + "\0").encode("utf-16le")
    request = struct.pack("<H", version) + name
    if is_extended:
        request = struct.pack("<HHIH", version, 0, len(name) + 2, len(name)) + name
    status, output = client.control_file(
        NO_FILE, GET_REFERRALS_EX if is_extended else GET_REFERRALS, request)
    if status != Status.SUCCESS:
        return status
    consumed_size, count, flags = struct.unpack_from("<HHI", output)
    offset, targets = 8, []
    for _ in range(count):
        entry_version, size = struct.unpack_from("<HH", output, offset)
        assert entry_version == min(version, 3)
        offsets = struct.unpack_from("<HHH", output, offset + (16 if version == 2 else 12))
        assert read_text(output, offset + offsets[0]) == name[:consumed_size].decode("utf-16le")
        targets.append(read_text(output, offset + offsets[2]))
        offset += size
    return name[:consumed_size].decode("utf-16le"), flags, targets


@needs_port_445
def test_smbclient_follows_a_link_through_any_node(dfs_cluster, forward_port_445, tmp_path):
    hosts = [forward_port_445(get_smb_address(dfs_cluster, node_id)) for node_id in range(3)]
    dfs_cluster.run_cli("dfs", "add", "data/Projects/Old", f"\\\\{hosts[0]}\\archive\\2024")
    (tmp_path / "input").write_text("new")

    def run_commands(host):
        return run_smbclient(
            dfs_cluster,
            f"ls Projects/*; get projects/old/plan {tmp_path}/output; put {tmp_path}/input a; "
            f"rename a Projects/b; del Projects/b; put {tmp_path}/input Projects/Old/{host}",
            address=f"{host}:445")

    for host in hosts:
        output = run_commands(host)
        assert "NT_STATUS" not in output and re.search(r"Old +DA?r ", output), output
        assert (tmp_path / "output").read_text() == "archived"
        assert (tmp_path / "archive/2024" / host).read_text() == "new"
    assert os.listdir(dfs_cluster.share_directory / "Projects") == ["Old"]

    (tmp_path / "archive/2024" / hosts[2]).unlink()
    dfs_cluster.kill_node(2)
    wait_until(lambda: dfs_cluster.get_active_node_ids() == {0, 1})
    wait_until(lambda: "NT_STATUS" not in run_commands(hosts[2]))
    assert (tmp_path / "archive/2024" / hosts[2]).read_text() == "new"


@pytest.mark.parametrize("version, is_extended", [(2, False), (3, False), (4, True)])
def test_referral_replaces_the_path_up_to_the_link(dfs_cluster, connect_smb, version, is_extended):
    dfs_cluster.run_cli("dfs", "add", "data/Projects/Plän😀", r"\\a\one", "//b/two/deep/")
    client = connect_smb(dfs_cluster, 1)
    assert client.connect_tree("IPC$") == Status.SUCCESS

    def refer(path):
        return get_referrals(client, path, version, is_extended)

    link = r"\host\DATA\projects\PLÄN😀"
    for path in link, link + "\\", link + r"\x\y":
        assert refer(path) == (link, 2, [r"\a\one", r"\b\two\deep"])
    for path in r"\host\data", r"\host\data\Projects", r"\host\data\absent\x":
        assert refer(path) == (r"\host\data", 3, [r"\host\data"])
    for path in "", r"\host", r"\host\archive", r"\host\absent":
        assert refer(path) == Status.NOT_FOUND


def test_links_of_a_samba_tree_work_once_the_share_is_a_root(dfs_cluster, connect_smb):
    (dfs_cluster.share_directory / "old").symlink_to(r"msdfs:first\share,invalid,second\share\x")
    (dfs_cluster.share_directory / "loop").symlink_to(".")
    dfs_cluster.run_cli("share", "refresh", "data")
    assert list_links(dfs_cluster) == {}
    dfs_cluster.run_cli("share", "set", "data", "--dfs-root", "yes")
    assert list_links(dfs_cluster) == {"data/old": [r"\\first\share", r"\\second\share\x"]}
    client = connect_smb(dfs_cluster)
    for path in "old", "old/file", "old/deep/file":
        assert client.create_file(path, 1, 7)[0] == Status.PATH_NOT_COVERED


def test_only_an_administrator_removes_a_link(dfs_cluster, connect_socket):
    dfs_cluster.run_cli("dfs", "add", "data/Projects/old", r"\\a\one")
    dfs_cluster.run_cli("user", "add", "ada", input="password of ada\n")
    dfs_cluster.run_cli("share", "access", "data", "ada", "write")
    client = connect_socket(dfs_cluster)
    assert client.log_on("ada", "password of ada") == Status.SUCCESS
    assert client.connect_tree() == Status.SUCCESS
    assert client.create_file("Projects/old", 0x10000, 7)[0] == Status.PATH_NOT_COVERED

    for path in "data/Projects", "data/Projects/old/below", "data/Projects/old/*", "data/absent":
        assert "no DFS link" in dfs_cluster.run_cli("dfs", "remove", path, check=False).stderr
    assert list(list_links(dfs_cluster, "data/Projects")) == ["data/Projects/old"]
    dfs_cluster.run_cli("dfs", "remove", "data/projects/OLD")
    assert list_links(dfs_cluster) == {}
    assert os.listdir(dfs_cluster.share_directory / "Projects") == []


def test_invalid_link_is_refused_and_changes_nothing(dfs_cluster):
    for path, target, expected in [
        ("data/link", "server", "expected"),
        ("data/link", r"\\a\b,c", "without a comma"),
        ("data/link", r"\\a\b" + r"\c" * 600, "at most 1000 bytes"),
        ("data/PROJECTS", r"\\a\b", "OBJECT_NAME_COLLISION"),
        ("data/absent/link", r"\\a\b", "OBJECT_PATH_NOT_FOUND"),
        ("data", r"\\a\b", "OBJECT_NAME_INVALID"),
        ("absent/link", r"\\a\b", "BAD_NETWORK_NAME"),
    ]:
        result = dfs_cluster.run_cli("dfs", "add", path, target, check=False)
        assert result.returncode != 0 and expected in result.stderr, result
    assert os.listdir(dfs_cluster.share_directory) == ["Projects"]
    shares = json.loads(dfs_cluster.run_cli("share", "list", "--json").stdout)
    assert not any(share["dfs_root"] for share in shares)


def test_administrator_needs_no_access_to_the_share_or_its_directories(dfs_cluster):
    directory = dfs_cluster.share_directory.with_name("personnel")
    (directory / "private").mkdir(parents=True, mode=0o700)
    dfs_cluster.run_cli("user", "add", "alice", input="secret password")
    dfs_cluster.run_cli("share", "add", "personnel", directory, "--write", "alice")
    dfs_cluster.run_cli("dfs", "add", "personnel/private/old", r"\\a\b")
    assert list(list_links(dfs_cluster)) == ["personnel/private/old"]
    dfs_cluster.run_cli("dfs", "remove", "personnel/private/old")
    assert os.listdir(directory / "private") == []


def test_link_can_be_removed_from_a_share_that_is_no_root(dfs_cluster):
    dfs_cluster.run_cli("dfs", "add", "data/Projects/old", r"\\a\b")
    dfs_cluster.run_cli("share", "set", "data", "--dfs-root", "no")
    dfs_cluster.run_cli("dfs", "remove", "data/Projects/old")
    assert os.listdir(dfs_cluster.share_directory / "Projects") == []


def test_target_decides_about_access_and_names_below_a_link(dfs_cluster, connect_smb):
    dfs_cluster.run_cli("dfs", "add", "data/Projects/old", r"\\a\b")
    dfs_cluster.run_cli("share", "access", "data", "*", "read")
    dfs_cluster.run_cli("share", "access", "data", "admin", "read")
    client, root_client = connect_smb(dfs_cluster, 0), connect_smb(dfs_cluster, 1)
    assert client.create_file("Projects/plan", 0x2, 7, 3)[0] == Status.ACCESS_DENIED
    assert root_client.connect_tree("IPC$") == Status.SUCCESS
    for name in "plan", "plan:Zone.Identifier", "\u56f3" * 100:
        assert client.create_file(f"Projects/old/{name}", 0x2, 7, 3)[0] == Status.PATH_NOT_COVERED
        referral = get_referrals(root_client, rf"\files\data\Projects\old\{name}")
        assert referral[0] == r"\files\data\Projects\old"
