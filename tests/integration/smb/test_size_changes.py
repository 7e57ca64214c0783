"""A size change that was decided on an earlier state of its file does not destroy a later one."""

import struct
from concurrent.futures import ThreadPoolExecutor

import pytest

from smb.raw_client import Command, Status

ALLOCATION_CLASS, END_OF_FILE_CLASS, STANDARD_CLASS = 19, 20, 5


def test_cached_size_fails_after_a_timeout_and_a_save(cluster, connect_leasing, connect, path):
    holder = connect_leasing(cluster, 0)
    handle = holder.open_leased(path)
    assert handle.caching == "RHW"
    with connect(cluster, 1).open("data", path, "rw", "rwd") as other_handle:  # It takes 35 s.
        other_handle.write(0, b"saved data")
    statuses = [holder.set_info(handle.file_id, info_class, struct.pack("<Q", 2))
                for info_class in (END_OF_FILE_CLASS, ALLOCATION_CLASS)]
    assert (cluster.share_directory / path).read_bytes() == b"saved data"
    assert statuses == [Status.UNEXPECTED_IO_ERROR] * 2


@pytest.mark.parametrize("name, operation", [("file", "setattr"), ("file:a", "setxattr")])
def test_allocation_size_does_not_extend_a_truncated_file(
        start_slow_cluster, connect_leasing, name, operation):
    cluster, storage = start_slow_cluster(2)
    truncator, allocator = connect_leasing(cluster, 0), connect_leasing(cluster, 1)
    truncator_id, allocator_id = truncator.open_file(name), allocator.open_file(name)
    assert truncator.write_data(truncator_id, 0, b"x" * 100) == Status.SUCCESS
    with ThreadPoolExecutor() as executor:
        with storage.add_rule(operation, path="data/file", block=True) as rule:
            truncation = executor.submit(truncator.set_info, truncator_id, END_OF_FILE_CLASS,
                                         bytes(8))
            rule.wait_until_blocked()
            allocator.send_request(Command.SET_INFO, struct.pack(
                "<HBBIH6x16sQ", 33, 1, ALLOCATION_CLASS, 8, 96, allocator_id, 50))
            assert allocator.receive_response().status == Status.PENDING
        assert truncation.result() == allocator.receive_response().status == Status.SUCCESS
    assert struct.unpack_from("<8xQ", allocator.query_info(allocator_id, STANDARD_CLASS)) == (0,)
