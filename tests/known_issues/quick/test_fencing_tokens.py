"""A fencing token increases with every grant on its file."""

from expected_failure import expect_failure, known_issue
from test_lost_log import recreate_cluster_directory

pytestmark = known_issue


def get_lock_token(cluster):
    with cluster.connect() as session:
        handle = session.open("data", "file", "rw", disposition="open_if", fencing_tokens=True)
        return handle.lock(0, 1)


def test_token_increases_after_the_cluster_directory_is_recreated(start_cluster):
    cluster = start_cluster(1)
    for _ in range(3):  # Each start raises the generation.
        cluster.stop()
        cluster.start()
    old_token = get_lock_token(cluster)
    cluster.stop()
    recreate_cluster_directory(cluster, 0)
    cluster.start()
    new_token = get_lock_token(cluster)
    with expect_failure():
        assert new_token > old_token
