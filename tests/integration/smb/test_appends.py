"""A write through a handle with only append access lands at its offset, or fails."""

import pytest

from smb.raw_client import Status
from smb.test_ended_sessions import read_file

READ, APPEND, SHARE_ALL, END_OF_FILE = 0x1, 0x4, 0x7, 2**64 - 1
SUCCESS, DENIED = Status.SUCCESS, Status.ACCESS_DENIED
# The access, each write's offset, data and status, and the content, which is b"0123" at first.
CASES = {
    "at_the_end": (APPEND, [(4, b"45", SUCCESS), (END_OF_FILE, b"6", SUCCESS)], b"0123456"),
    "cached_page": (READ | APPEND, [(0, b"012345", SUCCESS)], b"012345"),
    "repeated": (READ | APPEND, [(4, b"45", SUCCESS), (4, b"45", SUCCESS)], b"012345"),
    "repeated_without_read_access": (APPEND, [(4, b"45", SUCCESS), (4, b"45", DENIED)], b"012345"),
    "reordered": (READ | APPEND, [(6, b"67", SUCCESS), (4, b"45", DENIED)], b"0123\0\00067"),
    "overwriting": (READ | APPEND, [(3, b"xx", DENIED)], b"0123"),
}


@pytest.mark.parametrize("suffix", ["", ":stream"])
@pytest.mark.parametrize("case", CASES)
def test_append_lands_at_its_offset(cluster, extended_attributes, connect_smb, path, case, suffix):
    access, writes, content = CASES[case]
    client = connect_smb(cluster)
    assert client.write_data(client.open_file(path + suffix), 0, b"0123") == SUCCESS
    file_id = client.create_file(path + suffix, access, SHARE_ALL)[1]
    for offset, data, status in writes:
        assert client.write_data(file_id, offset, data) == status
    assert read_file(client, path + suffix) == content
