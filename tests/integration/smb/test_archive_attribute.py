"""Each change that an incremental backup must see sets the archive attribute."""

import struct

import pytest

from smb.raw_client import Status

BASIC_CLASS = 4
ARCHIVE = 0x20
NORMAL = 0x80
WRITE_TIME = 132_000_000_000_000_000


def set_basic_info(client, file_id, write_time=0, attributes=0):
    value = struct.pack("<16xq8xI4x", write_time, attributes)
    assert client.set_info(file_id, BASIC_CLASS, value) == Status.SUCCESS


def query_basic_info(client, path):
    """Returns the last-write time and the attributes."""
    file_id = client.create_file(path, 0x80, 7)[1]
    values = struct.unpack_from("<16xQ8xI", client.query_info(file_id, BASIC_CLASS))
    client.close_file(file_id)
    return values


@pytest.mark.parametrize("change", ["restored_time", "fixed_time", "stream", "rename", "link"])
def test_change_sets_it(cluster, connect_smb, shared_session, extended_attributes, path, change):
    editor, backup = connect_smb(cluster, 0), connect_smb(cluster, 1)
    file_id = editor.open_file(path, "rwm")
    set_basic_info(editor, file_id, WRITE_TIME, NORMAL)
    editor.close_file(file_id)
    assert query_basic_info(backup, path) == (WRITE_TIME, NORMAL)

    if change in ("rename", "link"):
        getattr(shared_session, change)("data", path, f"{path}.new")
        path += ".new"
    else:
        file_id = editor.open_file(path + (":stream" if change == "stream" else ""), "rwm")
        if change == "fixed_time":
            set_basic_info(editor, file_id, -1)
        assert editor.write_data(file_id, 0, b"new") == Status.SUCCESS
        if change == "restored_time":
            set_basic_info(editor, file_id, WRITE_TIME)
        editor.close_file(file_id)
    assert query_basic_info(backup, path) == (WRITE_TIME, ARCHIVE)
