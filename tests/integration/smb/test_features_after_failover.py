"""A desktop's features work at its address after the node that configured them has died."""

from samba.dcerpc import srvsvc

from local_cluster import wait_until
from smb.samba_programs import get_smb_address, run_smbclient
from smb.test_computer_management import PASSWORD, connect_pipe, enumerate_entries
from smb.test_connection_moves import find_holder

VERSION = "@GMT-2026.02.01-08.30.00"


def test_versions_blocked_names_traversal_and_roles_survive(start_cluster, tmp_path):
    cluster = start_cluster(arguments=["--set", "smb.snapshot_directory=.snapshots"])
    snapshot = cluster.share_directory / ".snapshots" / VERSION
    snapshot.mkdir(parents=True)
    (snapshot / "plan").write_text("old plan")
    source = tmp_path / "source"
    source.write_text("the offer")
    cluster.run_cli("--node", 0, "user", "add", "erik", input=PASSWORD)
    for arguments in (["share", "access", "data", "erik", "write"],
                      ["share", "set", "data", "--block-names", "*.locky"],
                      ["group", "add", "support"], ["group", "add-member", "support", "erik"],
                      ["group", "grant", "support", "help-desk"],
                      ["acl", "set", "data", "allow:Everyone:full"], ["mkdir", "data/hr"],
                      ["put", source, "data/plan"], ["put", source, "data/hr/offer"],
                      ["acl", "set", "data/hr", "allow:admin:full"],
                      ["acl", "set", "data/hr/offer", "allow:erik:read"]):
        cluster.run_cli("--node", 0, *arguments)
    address = get_smb_address(cluster, 0)
    cluster.kill_node(0)
    wait_until(lambda: find_holder(cluster, address) in (1, 2))

    def run_commands(commands):
        return run_smbclient(cluster, commands, address=address, credentials=("erik", PASSWORD))

    assert "old plan" in run_commands(f"get {VERSION}/plan -")
    assert "the offer" in run_commands("get hr/offer -")
    assert "NT_STATUS_ACCESS_DENIED" in run_commands("ls hr/*")
    assert "NT_STATUS" not in run_commands(f"put {source} note")
    assert "NT_STATUS_ACCESS_DENIED" in run_commands(f"put {source} note.locky")
    wait_until(lambda: "note.locky" in cluster.run_cli("audit", "--type", "blocked").stdout)
    pipe = connect_pipe(srvsvc.srvsvc, cluster, find_holder(cluster, address), "erik")
    assert "erik" in [entry.user for entry in enumerate_entries(pipe, "Sess", 10, None, None)]
