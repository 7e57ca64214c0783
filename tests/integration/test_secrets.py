"""No secret reaches a log or a message, at any log level."""

from local_cluster import run_program, wait_until
from protocol.raw_client import RawClient

FENCE_PASSWORD = "fence-password-4711"


def test_debug_logs_and_status_have_no_secret(start_cluster):
    settings = ["log_level=debug", "cluster.fencing=command", "2:testing.host_id=other",
                'cluster.fence_agent=["/bin/sh", "-c", "cat; exit 1"]',
                f"nodes.2.fence_parameters.password={FENCE_PASSWORD}"]
    cluster = start_cluster(arguments=[f"--set={setting}" for setting in settings])
    cluster.run_cli("user", "add", "alice", input="user-password\n")
    client = RawClient(cluster).log_on()
    client.reset_connection()
    RawClient(cluster).resume_session(client)
    cluster.kill_node(2)
    wait_until(lambda: "nodename=2" in cluster.run_cli("status").stdout)
    text = cluster.run_cli("status").stdout
    cluster.stop()

    text += "".join(path.read_text() for path in cluster.directory.glob("nodes/*/*.log"))
    node_directory = cluster.directory / "nodes/0"
    for secret in [FENCE_PASSWORD, "user-password", client.settings["password"],
                   client.resume_token.hex(),
                   (node_directory / "cluster.secret").read_text().strip(),
                   (node_directory / "node.key").read_text().splitlines()[1]]:
        assert secret not in text


def test_an_unquoted_password_is_not_printed(tmp_path):
    path = tmp_path / "client.toml"
    path.write_text("password = 987654321\n")
    error = run_program("godwit", "--config", path, "status", check=False).stderr
    assert "password is not a string" in error and "987654321" not in error
