"""Effects of `share set --adopt-directory` on earlier backups and on disconnected handles."""

import pytest

from local_cluster import wait_until
from smb.leasing_client import LeasingClient
from smb.raw_client import Status
from smb.samba_programs import get_credentials, get_smb_address
from test_file_system_ids import add_share, change_id, read_token
from volume_mounts import get_outcome, mount_tmpfs


@pytest.fixture
def jobs_cluster(fuse_support, tmp_path, exit_stack, start_cluster):
    """Three nodes, and the share `jobs` on a volume of its own, with file system ID 10."""
    volume = mount_tmpfs(exit_stack, tmp_path / "volume")
    cluster = start_cluster(3)
    add_share(cluster, "jobs", volume, "--file-system-id=10")
    (volume / "file").write_text("data")
    return cluster


def test_fencing_tokens_increase_after_a_restore_that_undoes_a_change_of_the_id(
        jobs_cluster, tmp_path):
    jobs_cluster.run_cli("db", "backup", tmp_path / "backup")
    assert change_id(jobs_cluster).returncode == 0
    token = max(read_token(jobs_cluster) for _ in range(10))
    jobs_cluster.run_cli("db", "restore", tmp_path / "backup", "--with-identities")
    assert read_token(jobs_cluster) > token


@pytest.mark.parametrize("adoption_count", [17, 35])
def test_restored_share_is_served_after_many_adoptions(
        jobs_cluster, connect, tmp_path, adoption_count):
    jobs_cluster.run_cli("db", "backup", tmp_path / "backup")
    for _ in range(adoption_count):
        jobs_cluster.run_cli("share", "set", "jobs", "--adopt-directory")
    jobs_cluster.run_cli("db", "restore", tmp_path / "backup", "--with-identities")
    assert get_outcome(connect(jobs_cluster, 0).listdir, "jobs") == "SUCCESS"


def connect_to_jobs(cluster, node_id, exit_stack, **options):
    client = LeasingClient(get_smb_address(cluster, node_id))
    exit_stack.callback(client.close)
    client.log_on(*get_credentials(cluster), **options)
    client.connect_tree("jobs")
    return client


def test_change_of_the_id_keeps_durable_handle_of_a_crashed_node(jobs_cluster, exit_stack):
    client = connect_to_jobs(jobs_cluster, 2, exit_stack)
    handle = client.open_durable("file", "RWH")
    client.lock_range(handle.file_id, 0, 100)
    jobs_cluster.kill_node(2)
    wait_until(lambda: jobs_cluster.get_node_status(2)["state"] == "down")
    result = change_id(jobs_cluster)
    successor = connect_to_jobs(jobs_cluster, 1, exit_stack, previous_session_id=client.session_id)
    assert successor.reconnect_handle("file", handle).status == Status.SUCCESS
    assert "clients use its file system" in result.stderr
