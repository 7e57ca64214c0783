"""Maintenance that ends sessions."""

from expected_failure import expect_failure, known_issue
from smb.raw_client import Status

pytestmark = known_issue


def test_restart_fails_if_it_disconnects_a_client(
        without_connection_moves, start_cluster, connect_smb):
    cluster = start_cluster(2, restart=True)
    client = connect_smb(cluster, 1)
    file_id = client.open_file("file")
    exit_code = cluster.run_cli("node", "restart", 1, "--timeout", 20, check=False).returncode
    try:
        is_connected = client.write_data(file_id, 0, b"x") == Status.SUCCESS
    except ConnectionError:
        is_connected = False
    with expect_failure():
        assert is_connected or exit_code != 0
