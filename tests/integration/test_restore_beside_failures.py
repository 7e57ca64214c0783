"""A restore that cannot complete beside a failed node changes nothing."""

import pytest

from administration.helpers import make_set_arguments
from local_cluster import wait_until


@pytest.mark.parametrize("is_evicted", [True, False])
def test_restore_beside_an_unfenced_node_keeps_the_shares(start_cluster, exit_stack, tmp_path,
                                                          is_evicted):
    cluster = start_cluster(arguments=make_set_arguments(
        "testing.kill_timer=false", "cluster.fencing=command", 'cluster.fence_agent=["/bin/false"]',
        "2:testing.host_id=other"))
    cluster.run_cli("--node", 0, "put", "-", "data/plan", input="content")
    cluster.run_cli("db", "backup", tmp_path / "backup")
    (tmp_path / "later").mkdir()
    cluster.run_cli("share", "add", "later", tmp_path / "later")
    cluster.pause_node(2)
    exit_stack.callback(cluster.resume_node, 2)
    with cluster.connect(0) as session:
        wait_until(lambda: not is_evicted
                   or session.administer("cluster_status").nodes[2].state == "fencing")
    result = cluster.run_cli("--node", 0, "db", "restore", tmp_path / "backup", "--with-identities",
                             check=False)
    assert cluster.run_cli("--node", 0, "get", "data/plan", "-", check=False).stdout == "content"
    assert result.returncode != 0 and "a node has failed and is not fenced" in result.stderr
