"""Times that clients set, as both protocols and the command line report them."""

import json
import os
import struct

import pytest

from smb.raw_client import Status

BASIC_CLASS = 4
TIMES = struct.Struct("<Q8xq16x")  # The creation and last-write times.
SECOND = 10**9
UNIX_EPOCH_IN_TICKS = 116_444_736_000_000_000
YEAR_2300 = 10_413_792_000 * SECOND


@pytest.fixture
def wide_timestamps(cluster, test_directory):
    directory = cluster.share_directory / test_directory
    os.utime(directory, ns=(0, YEAR_2300))
    if directory.stat().st_mtime_ns != YEAR_2300:
        pytest.skip("the temporary directory's file system cannot store the year 2300")


def test_times_outside_1678_to_2262_survive(cluster, connect, connect_smb, path, wide_timestamps):
    client = connect_smb(cluster, 0)
    file_id = client.open_file(path, "m")
    with connect(cluster, 1).open("data", path, access="m") as file:
        file.set_info(access_time=YEAR_2300 + 1, modification_time=YEAR_2300)
        assert client.set_info(file_id, BASIC_CLASS, TIMES.pack(1, 0)) == Status.SUCCESS
        info = file.stat()
    assert (info.creation_time, info.access_time, info.modification_time) == (
        (1 - UNIX_EPOCH_IN_TICKS) * 100, YEAR_2300 + 1, YEAR_2300)
    assert TIMES.unpack(client.query_info(file_id, BASIC_CLASS)) == (
        1, UNIX_EPOCH_IN_TICKS + YEAR_2300 // 100)
    output = cluster.run_cli("stat", "--json", f"data/{path}").stdout
    assert json.loads(output)["modification_time_ns"] == YEAR_2300


def test_writes_leave_the_time_unchanged_between_minus_1_and_minus_2(cluster, connect_smb, path):
    client = connect_smb(cluster)
    file_id = client.open_file(path, "wm")
    os.utime(cluster.share_directory / path, (0, 0))
    for time, is_unchanged in ((-1, True), (-2, False)):
        assert client.set_info(file_id, BASIC_CLASS, TIMES.pack(0, time)) == Status.SUCCESS
        client.write_data(file_id, 0, b"x")
        assert ((cluster.share_directory / path).stat().st_mtime == 0) == is_unchanged
