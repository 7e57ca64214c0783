"""A file or share that the storage blocks does not stop its connection."""

import pytest

from godwit import Status
from protocol.raw_client import TREE_ID, RawClient

MIB = 1 << 20


@pytest.mark.parametrize("request_count, size", [(64, MIB), (2000, 1)])
def test_other_requests_pass_blocked_reads(start_slow_cluster, request_count, size):
    cluster, storage = start_slow_cluster(1)
    (cluster.share_directory / "blocked").write_bytes(bytes(MIB))
    client = RawClient(cluster).log_on()
    blocked_id, other_id = (client.open_file(name).open.handle_id for name in ("blocked", "other"))
    ranges = {"handle_id": other_id, "ranges": [{"length": 1}]}
    client.call(lock=ranges)
    with storage.add_rule("read", path="data/blocked", block=True):
        for _ in range(request_count):
            client.send_request(read={"handle_id": blocked_id, "length": size})
        client.call(echo={})
        client.call(unlock=ranges)
        client.call(write={"handle_id": other_id}, data=bytes(MIB))
    for _ in range(request_count):
        assert len(client.receive_response().data) == size


def test_blocked_tree_connect_delays_only_the_requests_of_its_tree(start_slow_cluster):
    cluster, storage = start_slow_cluster(1)
    (storage.mount_point / "archive").mkdir()
    cluster.run_cli("share", "add", "archive", storage.mount_point / "archive", "--write", "*")
    client = RawClient(cluster).log_on()
    with storage.add_rule(path="archive*", block=True) as rule:
        request_ids = [client.send_request(tree_connect={"tree_id": 2, "share": "archive"}),
                       client.send_request(stat={"tree_id": 2})]
        rule.wait_until_blocked()
        client.call(stat={"tree_id": TREE_ID})
    responses = [client.receive_response() for _ in request_ids]
    assert [(response.id, response.status) for response in responses] == [
        (request_id, Status.SUCCESS) for request_id in request_ids]
