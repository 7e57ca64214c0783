"""One call of the recovery master on the cluster log that the storage never answers."""

import contextlib
import json
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from slow_storage import SlowStorage


@pytest.fixture
def storages(fuse_support, tmp_path, exit_stack):
    """A mount for each node, because the kernel locks a directory during a link."""
    return [exit_stack.enter_context(SlowStorage(tmp_path / "backing", tmp_path / f"mount{index}"))
            for index in range(3)]


@pytest.fixture
def cluster(storages, start_mounted_cluster, exit_stack):
    return start_mounted_cluster([storage.mount_point for storage in storages],
                                 ["cluster.fencing=command", 'cluster.fence_agent=["/bin/true"]'])


@contextlib.contextmanager
def block_append(cluster, storages):
    """Yields the IDs of the other nodes."""
    master_id = json.loads(cluster.run_cli("status", "--json").stdout)["recovery_master"]
    with storages[master_id].add_rule("link", path="*cluster/log*", block=True,
                                      max_count=1) as rule:
        yield sorted({0, 1, 2} - {master_id})
        assert rule.get_fault_count() == 1


def test_drain_ends_beside_a_blocked_view(cluster, storages):
    with block_append(cluster, storages) as (node_id, drained_id):
        cluster.run_cli("--node", node_id, "--timeout", 50, "node", "drain", drained_id,
                        timeout=55)


def test_commit_ends_beside_a_blocked_batch(cluster, storages, connect):
    with block_append(cluster, storages) as node_ids:
        cluster.run_cli("--node", node_ids[0], "user", "add", "alice", input="password", timeout=55)
        for node_id in node_ids:
            connect(cluster, node_id, user="alice", password="password")


def test_slow_append_of_a_large_restore_replaces_no_master(cluster, storages, connect, tmp_path):
    """The next master would need as long, and so the restore would never end."""
    session = connect(cluster)
    for index in range(6):
        session.commit("test", put={bytes([index]): bytes(10**6)})
    cluster.run_cli("db", "backup", tmp_path / "backup")
    master_id = cluster.get_status()["recovery_master"]
    with ThreadPoolExecutor(1) as executor:
        with storages[master_id].add_rule("write", path="*cluster/temporary*", block=True) as rule:
            restore = executor.submit(cluster.run_cli, "db", "restore", tmp_path / "backup")
            rule.wait_until_blocked()
            time.sleep(9)
        restore.result()
    assert cluster.get_status()["recovery_master"] == master_id


def test_drain_times_out_if_no_member_can_append(start_slow_cluster):
    cluster, storage = start_slow_cluster()
    with storage.add_rule("link", path="*cluster/log*", block=True):
        result = cluster.run_cli("--timeout", 5, "node", "drain", 1, check=False, timeout=45)
    assert result.returncode != 0 and "after --timeout 5, the cluster log lacks" in result.stderr
