"""What clients can do while a silent node cannot be fenced."""

from concurrent.futures import ThreadPoolExecutor

from administration.helpers import make_set_arguments


def test_directories_are_renamed_once_the_nodes_lease_has_ended(start_cluster, connect):
    cluster = start_cluster(arguments=make_set_arguments(
        "testing.kill_timer=false", "cluster.fencing=command", 'cluster.fence_agent=["/bin/false"]',
        "2:testing.host_id=other"))
    session = connect(cluster, 0)
    session.mkdir("data", "old")
    assert connect(cluster, 2).listdir("data", "old") == []

    def rename_directories():
        session.rename("data", "old", "renamed")
        session.mkdir("data", "New folder")
        session.rename("data", "New folder", "Plans")

    with ThreadPoolExecutor(1) as executor:
        cluster.pause_node(2)
        try:
            executor.submit(rename_directories).result(timeout=20)
            assert session.listdir("data") == ["Plans", "renamed"]
            assert cluster.get_node_status(2)["state"] == "fencing"
        finally:
            cluster.resume_node(2)
