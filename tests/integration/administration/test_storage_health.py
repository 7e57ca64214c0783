"""`/health` and `doctor` examine every share and every `[smb]` key."""

import errno
import subprocess
import time

import pytest

from administration.helpers import make_set_arguments, query_cli
from administration.test_monitoring import allocate_address, send_request  # noqa: F401


@pytest.fixture
def monitored_cluster(start_cluster, allocate_address):  # noqa: F811
    address = allocate_address()
    return start_cluster(1, arguments=make_set_arguments(f"monitoring.address={address}")), address


def test_broken_mount_is_unhealthy(mount_slow_storage, monitored_cluster):
    cluster, address = monitored_cluster
    storage = mount_slow_storage()
    cluster.run_cli("share", "add", "cad", storage.mount_point)
    with storage.add_rule(error=errno.EIO):
        assert send_request(address, "/health") == (503, "storage unavailable\n")
    assert send_request(address, "/health") == (200, "ok\n")


def test_missing_mount_is_unhealthy(mount_point, monitored_cluster):
    cluster, address = monitored_cluster
    cluster.run_cli("share", "add", "cad", mount_point)
    subprocess.run(["umount", "--lazy", mount_point], check=True)
    assert send_request(address, "/health") == (503, "storage unavailable\n")


def test_missing_directory_hides_no_full_volume(mount_point, monitored_cluster):
    cluster, address = monitored_cluster
    for name in ["archive", "cad"]:
        (mount_point / name).mkdir()
        cluster.run_cli("share", "add", name, mount_point / name)
    (mount_point / "archive").rmdir()
    (mount_point / "cad/large").write_bytes(bytes(31 << 19))
    assert send_request(address, "/health")[0] == 503
    assert 'godwit_storage_available_bytes{share="cad"}' in send_request(address, "/metrics")[1]
    problems = query_cli(cluster, "doctor", exit_code=10)["problems"]
    assert any('share "cad" is full' in problem["description"] for problem in problems)


def test_doctor_compares_every_smb_key(start_cluster, allocate_address):  # noqa: F811
    settings = {"smb.additional_port": allocate_address().rsplit(":")[-1], "smb.leases": "false",
                "smb.snapshot_directory": ".snapshots",
                "smb.witness_port": allocate_address().rsplit(":")[-1]}
    cluster = start_cluster(2, arguments=make_set_arguments(
        *(f"1:{key}={value}" for key, value in settings.items())))
    problems = query_cli(cluster, "doctor", exit_code=10)["problems"]
    assert [problem["description"].split()[0] for problem in problems] == list(settings)


def test_known_blocked_volume_delays_no_request(mount_slow_storage, monitored_cluster):
    cluster, address = monitored_cluster
    storage = mount_slow_storage()
    cluster.run_cli("share", "add", "cad", storage.mount_point)
    with storage.add_rule(block=True):
        start_time = time.monotonic()
        for _ in range(12):
            assert send_request(address, "/health") == (503, "storage slow\n")
        assert time.monotonic() - start_time < 10
