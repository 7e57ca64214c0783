"""Host names and ports of `cluster create`, the manual page and shell completion."""

import re
import subprocess
import tomllib

import pytest

from local_cluster import REPOSITORY_DIRECTORY, get_program_path, run_program


def create_cluster(directory, *hosts):
    return run_program("godwit", "cluster", "create", "--dir", directory, "--storage", "/mnt/s",
                       "--set", "cluster.fencing=cephfs", *(f"--host={host}" for host in hosts),
                       check=False)


@pytest.mark.parametrize("hosts, client_address, smb_table", [
    (["localhost"], "127.0.0.1:4455", {"port": 4456}),
    (["192.0.2.1", "192.0.2.2"], "192.0.2.1:4455", {"port": 445, "additional_port": 4456})])
def test_hosts_determine_addresses_and_the_smb_port(tmp_path, hosts, client_address, smb_table):
    assert create_cluster(tmp_path, *hosts).returncode == 0
    configuration = tomllib.loads((tmp_path / "nodes/0/godwitd.toml").read_text())
    assert configuration["nodes"][0]["client_address"] == client_address
    assert configuration["smb"] == smb_table


@pytest.mark.parametrize("key", ["additional_port", "witness_port"])
@pytest.mark.parametrize("address_key", ["client_address", "peer_address", "control_address"])
def test_smb_port_that_a_node_uses_is_refused(tmp_path, key, address_key):
    assert create_cluster(tmp_path, "localhost").returncode == 0
    path = tmp_path / "nodes/0/godwitd.toml"
    text = path.read_text()
    port = tomllib.loads(text)["nodes"][0][address_key].rsplit(":")[-1]
    path.write_text(text.replace("[smb]", f"[smb]\n{key} = {port}"))
    result = run_program("godwitd", "--config", path, "--check", check=False)
    assert result.returncode == 2 and f"smb.{key}" in result.stderr


@pytest.mark.parametrize("hosts, message", [
    (["localhost", "127.0.0.1"], "expected a unique IP address"),
    (["192.0.2.1", "localhost"], "at which the hosts reach each other"),
    (["10.0.1"], "malformed address")])
def test_unusable_hosts_are_refused(tmp_path, hosts, message):
    result = create_cluster(tmp_path, *hosts)
    assert result.returncode == 2 and message in result.stderr
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize("line, expected", [
    ("cer", ["certificate"]),
    ("--node 1 node re", ["remove", "reload", "restart"]),
    ("node restart --a", ["--all"]),
    ("--config ''", []),
    ("put ''", []),
    ("print", [])])
def test_bash_completes_commands_and_options(line, expected):
    script = (f'source "$1"; COMP_WORDS=(godwit {line}); COMP_CWORD=$((${{#COMP_WORDS[@]}} - 1));'
              '_godwit_complete "$2"; echo "${COMPREPLY[@]}"')
    output = subprocess.check_output(
        ["bash", "-c", script, "bash", REPOSITORY_DIRECTORY / "packaging/godwit.bash",
         get_program_path("godwit")], text=True)
    assert output.split() == expected


def test_manual_pages_have_the_commands_and_options():
    page = run_program("godwit", "print-manual-page").stdout
    assert ".SS \\&godwit idmap range add\n" in page and ".B \\&\\-\\-first\\-rid RID\n" in page
    daemon_page = (REPOSITORY_DIRECTORY / "packaging/godwitd.8").read_text().replace("\\-", "-")
    options = set(re.findall(r"--[a-z-]+", run_program("godwitd", "--help").stdout))
    assert set(re.findall(r"--[a-z-]+", daemon_page)) == options - {"--help", "--version"}
