import os
import re

import pytest

from local_cluster import wait_until
from smb.samba_programs import get_smb_address, run_smbclient

SIGNING = "--option=client smb3 signing algorithms="
CIPHER = "--option=client smb3 encryption algorithms="
PROTOCOL_ARGUMENTS = {
    "2.0.2": ["-m", "SMB2_02"],
    "2.0.2 from SMB 1": ["-m", "SMB2_02", "--option=client min protocol=NT1"],
    "2.1": ["-m", "SMB2_10"],
    "3.0": ["-m", "SMB3_00"],
    "3.0.2": ["-m", "SMB3_02"],
    "multi-protocol": ["--option=client min protocol=NT1"],
    "cmac": [SIGNING + "AES-128-CMAC"],
    "hmac": [SIGNING + "HMAC-SHA256"],
    "aes-128-ccm": [CIPHER + "AES-128-CCM"],
    "aes-256-ccm": [CIPHER + "AES-256-CCM"],
    "aes-128-gcm": ["--client-protection=encrypt", CIPHER + "AES-128-GCM"],
    "aes-256-gcm": ["--client-protection=encrypt", CIPHER + "AES-256-GCM"],
}


@pytest.mark.parametrize("protocol", PROTOCOL_ARGUMENTS)
def test_puts_renames_lists_gets_and_deletes(cluster, test_directory, tmp_path, protocol):
    content = os.urandom(5_000_001)
    (tmp_path / "input").write_bytes(content)
    commands = f"put {tmp_path}/input a; rename a Plän😀; ls; get PLÄN😀 {tmp_path}/output; del P*"
    output = run_smbclient(cluster, commands, "-D", test_directory, *PROTOCOL_ARGUMENTS[protocol])
    assert re.search(r"Plän😀 +A +5000001", output), output
    assert (tmp_path / "output").read_bytes() == content
    assert not os.listdir(cluster.share_directory / test_directory)


def test_lists_each_entry_of_a_large_directory_once(cluster, test_directory):
    names = [f"f{index:05}{'x' * (index % 200)}" for index in range(12_000)]
    for name in names:
        (cluster.share_directory / test_directory / name).touch()
    output = run_smbclient(cluster, "ls", "-D", test_directory)
    assert re.findall(r"^  (\S+)", output, re.MULTILINE) == [".", "..", *names]


@pytest.mark.parametrize("fault", ["kill_node", "pause_node"])
def test_works_at_the_same_address_after_a_failover(fresh_cluster, tmp_path, fault):
    address = get_smb_address(fresh_cluster, 1)
    (tmp_path / "input").write_text("saved")
    run_smbclient(fresh_cluster, f"put {tmp_path}/input file", address=address)
    getattr(fresh_cluster, fault)(1)

    def get_file():
        commands = f"get file {tmp_path}/output"
        return "getting file" in run_smbclient(fresh_cluster, commands, address=address)

    wait_until(lambda: fresh_cluster.get_active_node_ids() == {0, 2})
    wait_until(get_file)
    assert (tmp_path / "output").read_text() == "saved"
