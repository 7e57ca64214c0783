"""What a client caches under a lease is current, and stays so until a break."""

import struct

import pytest

from smb.leasing_client import Break
from smb.raw_client import Status

OVERWRITE = 4


def test_delayed_open_gets_no_lease_with_an_outdated_size(start_slow_cluster, connect_leasing):
    cluster, storage = start_slow_cluster(2)
    client, third_client, writer = (connect_leasing(cluster, node_id) for node_id in (0, 0, 1))
    writer_id = writer.open_file("log")
    assert writer.write_data(writer_id, 0, b"header") == Status.SUCCESS
    with storage.add_rule("open", path="data/log", block=True, max_count=1) as rule:
        client.send_open("log")
        rule.wait_until_blocked()
        assert writer.write_data(writer_id, 6, b"record") == writer.close_file(writer_id) == 0
        # This open gets the caching back that the write has taken from the node.
        third_client.close_file(third_client.open_leased("log", access="").file_id)
    response = client.receive_final_response()
    lease_state = response.body[-16]
    assert lease_state == 0 or response.body[48:56] == struct.pack("<Q", 12)


@pytest.mark.parametrize("node_id", [0, 1])
def test_overwrite_breaks_the_lease_of_a_removed_stream(cluster, connect_leasing, path, node_id):
    holder, saver = connect_leasing(cluster, 0), connect_leasing(cluster, node_id)
    saver.close_file(saver.open_file(f"{path}:tags"))
    handle = holder.open_leased(f"{path}:tags", "R", access="")
    assert handle.caching == "R"
    saver.open_file(path, disposition=OVERWRITE)
    assert holder.take_breaks() == [Break(handle.key, "R", "", False)]
