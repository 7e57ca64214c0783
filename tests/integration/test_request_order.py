"""The order of requests whose master fails."""

import time
from concurrent.futures import ThreadPoolExecutor

import godwit
import pytest

from administration.helpers import open_file
from local_cluster import wait_until
from name_helpers import get_status
from namespace_cluster import NamespaceCluster

MASTER_ID = 2
REQUEST_INTERVAL = 0.3  # Far more than the 50 ms within which requests are concurrent.


@pytest.fixture
def hosts(exit_stack, tmp_path):
    if not NamespaceCluster.is_supported():
        pytest.skip("the test needs root, to create network namespaces")
    cluster = NamespaceCluster(tmp_path, "192.0.2.{}/24")
    exit_stack.callback(cluster.stop)
    exit_stack.callback(cluster.print_logs)
    cluster.start()
    return cluster


def inspect_record(session, path):
    file = {"share": "data", "path": path}
    return session.administer("inspect", subject="RECORD", file=file).record


def create_file_of_master(session, master_id=MASTER_ID):
    """Returns the path of a new file whose master is `master_id`."""
    for index in range(100):
        open_file(session, f"file{index}").close()
        if inspect_record(session, f"file{index}").location_master == master_id:
            return f"file{index}"
    raise RuntimeError(f"node_id={master_id} is the master of no file")


@pytest.fixture
def handles(hosts, connect):
    """Handles of nodes 0, 1 and 1, of a file whose master is MASTER_ID."""
    sessions = [connect(hosts, node_id) for node_id in (0, 1, 1)]
    path = create_file_of_master(sessions[0])
    return [open_file(session, path) for session in sessions]


def is_granted(request):
    try:
        request.result(20)
    except godwit.LockNotGranted:
        return False
    return True


@pytest.mark.parametrize("link", [(MASTER_ID, 0), (0, MASTER_ID)], ids=["answer", "request"])
def test_order_counts_from_the_interim_answer(hosts, handles, link):
    earlier, holder, later = handles
    holder.lock(0, 1)
    hosts.drop_tcp_packets(*link)
    earlier_request = earlier.lock_async(0, 1, timeout=15)
    time.sleep(REQUEST_INTERVAL)
    later_request = later.lock_async(0, 1)
    assert later_request.wait_until_queued(10)
    hosts.set_link_state(MASTER_ID, "down")
    holder.unlock(0, 1)
    assert is_granted(later_request)
    assert not earlier_request.done()
    later.unlock(0, 1)
    assert is_granted(earlier_request)


def test_delegate_grants_nothing_ahead_of_a_queued_request_whose_master_fails(hosts, handles):
    delegate, requester, _ = handles
    for _ in range(100):
        delegate.lock(0, 1)
        delegate.unlock(0, 1)
    delegate.lock(0, 1)
    request = requester.lock_async(0, 1)
    assert request.wait_until_queued(10)
    hosts.set_link_state(MASTER_ID, "down")
    delegate.unlock(0, 1)
    assert not is_granted(delegate.lock_async(0, 1, timeout=0))
    assert is_granted(request)


def test_deletion_survives_the_loss_of_the_last_opens_grant(hosts, connect):
    deleter, opener = connect(hosts, 0), connect(hosts, 1)
    path = create_file_of_master(deleter)
    opener.listdir("data")
    handle = deleter.open("data", path, "d", "rwd", delete_on_close=True)
    sequence_number = inspect_record(deleter, path).sequence_number

    def has_master_granted_open():
        record = inspect_record(deleter, path)
        return record.data_master == MASTER_ID and record.sequence_number > sequence_number

    hosts.drop_tcp_packets(MASTER_ID, 1)
    with ThreadPoolExecutor() as executor:
        status = executor.submit(get_status, opener.open, "data", path, "r", "rwd")
        wait_until(has_master_granted_open)
        handle.close()
        hosts.set_link_state(MASTER_ID, "down")
        assert status.result() == "OBJECT_NAME_NOT_FOUND"
    assert get_status(deleter.open, "data", path, "r", "rwd") == "OBJECT_NAME_NOT_FOUND"
