"""A silent node may delay the requests that do not conflict with its clients for about 0.3 s."""

import time
from concurrent.futures import ThreadPoolExecutor

from administration.helpers import read_log
from expected_failure import expect_failure, known_issue
from local_cluster import wait_until
from smb.raw_client import Status

pytestmark = known_issue


def test_durable_lock_does_not_wait_for_a_backup_among_three_nodes(
        fresh_cluster, connect_leasing, exit_stack):
    def lock_file(client, handle):
        status = client.lock_range(handle.file_id)
        return client.receive_response().status if status == Status.PENDING else status

    clients = [connect_leasing(fresh_cluster, 0) for _ in range(24)]
    handles = [client.open_durable(f"file{index}") for index, client in enumerate(clients)]
    time.sleep(5)  # Each handle gets its further backups.
    fresh_cluster.pause_node(2)
    exit_stack.callback(fresh_cluster.resume_node, 2)
    wait_until(lambda: any("suspecting node 2" in read_log(fresh_cluster, node_id)
                           for node_id in range(2)))
    start_time = time.monotonic()
    with ThreadPoolExecutor(len(clients)) as executor:
        assert set(executor.map(lock_file, clients, handles)) == {Status.SUCCESS}
    with expect_failure():
        assert time.monotonic() - start_time < 1.5
