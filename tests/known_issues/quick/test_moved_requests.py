"""Requests that a client has sent without waiting, when its connection moves."""

from expected_failure import expect_failure, known_issue
from smb.raw_client import Command, Status, encode_close
from smb.test_connection_moves import RENAME_CLASS
from smb.test_moved_handles import encode_new_name, encode_set_info, moving  # noqa: F401

pytestmark = known_issue


def test_pipelined_close_follows_a_rename_that_waits(
        fresh_cluster, moving, connect_leasing):  # noqa: F811
    client, other = connect_leasing(fresh_cluster, 1), connect_leasing(fresh_cluster, 2)
    file_id = client.open_file("file", "rd")
    handle = other.open_leased("file", "RH", access="r")
    client.send_request(Command.SET_INFO,
                        encode_set_info(file_id, RENAME_CLASS, encode_new_name("renamed")))
    client.send_request(Command.CLOSE, encode_close(file_id))
    other.receive_break()
    moving.move()
    assert other.close_file(handle.file_id) == Status.SUCCESS
    statuses = [client.receive_final_response().status for _ in range(2)]
    with expect_failure():
        assert statuses == [Status.SUCCESS] * 2
