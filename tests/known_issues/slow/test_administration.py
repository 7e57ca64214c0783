"""Wrong or partial answers of the administrator's tools."""

import secrets
import subprocess

from samba.dcerpc import srvsvc

from administration.helpers import make_set_arguments, write_script
from expected_failure import expect_failure, known_issue
from local_cluster import wait_until
from loop_volume import LoopVolume
from smb.test_computer_management import connect_pipe, enumerate_entries

pytestmark = known_issue


def test_listed_file_ids_are_distinct(start_memory_cluster, connect):
    """Among 320,000 hashes of 32 bits, all are distinct with a probability of 7 in a million."""
    cluster = start_memory_cluster()
    for session_index in range(320):
        session = connect(cluster, session_index % 3)
        for index in range(1000):
            session.open("data", f"{session_index}-{index}", "r", "rwd", "open_if")
    entries = enumerate_entries(connect_pipe(srvsvc.srvsvc, cluster), "File", 2, None, None)
    assert len(entries) == 320_000
    with expect_failure():
        assert len({entry.fid for entry in entries}) == len(entries)


def test_doctor_blames_no_node_for_a_blocked_volume(fresh_cluster, tmp_path, exit_stack):
    volume = exit_stack.enter_context(LoopVolume(tmp_path / "image", tmp_path / "volume"))
    fresh_cluster.run_cli("share", "add", "second", volume.mount_point)
    fresh_cluster.run_cli("doctor")
    subprocess.run(["fsfreeze", "--freeze", volume.mount_point], check=True)
    exit_stack.callback(subprocess.run, ["fsfreeze", "--unfreeze", volume.mount_point], check=True)
    output = fresh_cluster.run_cli("doctor", check=False).stdout
    fresh_cluster.run_cli("session", "list")  # It fails if a node is silent.
    with expect_failure():
        assert "it did not answer" not in output


def test_fence_tests_outlast_a_new_secret(start_cluster, tmp_path):
    def has_warning():
        return "no test has fenced" in cluster.run_cli("doctor", check=False).stdout

    def install_secrets(*lines):
        for path in cluster.directory.glob("nodes/*/cluster.secret"):
            path.write_text("\n".join(lines))
        cluster.run_cli("node", "restart", "--all")

    agent = write_script(tmp_path / "agent", "true")
    cluster = start_cluster(2, restart=True, arguments=make_set_arguments(
        "cluster.fencing=command", f'cluster.fence_agent=["{agent}"]'))
    for node_id in range(2):
        pid = cluster.get_node_status(node_id)["pid"]
        write_script(agent, f"grep -qx nodename={node_id} && kill -KILL {pid}")
        cluster.run_cli("node", "drain", node_id)
        cluster.run_cli("fence", "test", node_id)
        wait_until(lambda: cluster.get_node_status(node_id)["state"] == "drained")
        cluster.run_cli("node", "enable", node_id)
    assert not has_warning()
    old_secret = (cluster.directory / "nodes/0/cluster.secret").read_text().strip()
    new_secret = secrets.token_hex(32)
    install_secrets(old_secret, new_secret)
    install_secrets(new_secret, old_secret)
    cluster.run_cli("user", "reseal")
    install_secrets(new_secret)
    with expect_failure():
        assert not has_warning()
