"""What a client caches under a lease is current, and stays so until a break."""

import struct

from smb.raw_client import Status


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
