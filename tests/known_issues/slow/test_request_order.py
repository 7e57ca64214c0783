"""P3's request order."""

import time

import pytest

from expected_failure import expect_failure, known_issue
from local_cluster import wait_until
from test_request_order import MASTER_ID, REQUEST_INTERVAL, handles, hosts  # noqa: F401

pytestmark = known_issue


@pytest.mark.parametrize("link", [(MASTER_ID, 0), (0, MASTER_ID)], ids=["answer", "request"])
def test_earlier_request_keeps_its_position_beside_a_failed_link(
        hosts, handles, link):  # noqa: F811
    earlier, holder, later = handles
    holder.lock(0, 1)
    hosts.drop_tcp_packets(*link)
    earlier_request = earlier.lock_async(0, 1, timeout=15)
    time.sleep(REQUEST_INTERVAL)
    later_request = later.lock_async(0, 1)
    assert later_request.wait_until_queued(10)
    hosts.set_link_state(MASTER_ID, "down")
    holder.unlock(0, 1)
    wait_until(lambda: earlier_request.done() or later_request.done())
    with expect_failure():
        assert not later_request.done()
