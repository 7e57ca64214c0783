"""The time during which no node has a lease counts against no client's deadline."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import wait_until
from smb.raw_client import UNLOCK, Status, answer_challenge
from smb.test_disconnected_handles import open_and_share

LEASE_DURATION = 3


def read_log(cluster, node_id):
    return "".join(path.read_text() for path in cluster.directory.glob(f"nodes/{node_id}/*.log"))


def test_logon_in_an_outage_keeps_the_other_session_of_its_connection(
        start_slow_cluster, connect_smb):
    cluster, storage = start_slow_cluster(1, arguments=["--set=cluster.confirm_lease=false"])
    client = connect_smb(cluster)
    file_id = client.open_file("file")
    assert client.lock_range(file_id) == Status.SUCCESS
    first_session = client.session_id, client.session_key
    client.session_id, client.session_key = 0, None
    token, _ = answer_challenge(client.request_challenge(), "", "", "", "")
    with ThreadPoolExecutor() as pool, storage.add_rule(block=True):
        time.sleep(LEASE_DURATION + 1)
        logon = pool.submit(client.send_token, token)
        time.sleep(7)  # A logon on a connection of its own waits for 5 s.
        storage.disable_rules()
    assert logon.result().status == Status.SUCCESS
    client.session_id, client.session_key = first_session
    assert client.lock_range(file_id, flags=UNLOCK) == Status.SUCCESS


@pytest.mark.parametrize("is_stop", [False, True], ids=["drain", "stop"])
def test_move_outlasts_an_outage(start_slow_cluster, connect_smb, is_stop):
    cluster, storage = start_slow_cluster()
    client = connect_smb(cluster, 1)
    file_id = client.open_file("file")  # A lock would make a stop wait anyway.
    for node_id in (0, 2):
        connect_smb(cluster, node_id)
    pid = cluster.get_node_status(1)["pid"]
    view_count = read_log(cluster, 1).count("view: generation")

    def has_reached_step():
        log = read_log(cluster, 1)
        return log.count("view: generation") > view_count if is_stop else "handed SMB" in log

    storage.set_delay(0.02)  # The outage must begin before the next entry of the log is stored.
    with ThreadPoolExecutor() as pool:
        if is_stop:
            os.kill(pid, signal.SIGTERM)
        else:
            pool.submit(cluster.run_cli, "--node", 2, "node", "drain", 1, check=False)
        wait_until(has_reached_step)
        with storage.add_rule(block=True):
            time.sleep(36 if is_stop else 20)  # A stop has 30 s, and a moved address 15 s.
            storage.set_delay(0)
    wait_until(lambda: not cluster.get_node_status(1)["public_addresses"], 60)
    assert client.lock_range(file_id) == Status.SUCCESS


def test_durable_handle_outlasts_an_outage(start_slow_cluster, connect_leasing):
    cluster, storage = start_slow_cluster(1)
    old_client, other = connect_leasing(cluster), connect_leasing(cluster)
    handle, other_file_id = open_and_share(old_client, other, "file")
    with storage.add_rule(block=True):
        time.sleep(LEASE_DURATION)
        old_client.close()
        time.sleep(17)  # Its grace period is 14 s.
    assert other.lock_range(other_file_id) == Status.LOCK_NOT_GRANTED
    assert connect_leasing(cluster).reconnect_handle("file", handle).status == Status.SUCCESS
