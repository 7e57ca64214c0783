"""An administrator can find a busy user and limit it, over both protocols."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import wait_until
from smb.raw_client import EMPTY_BODY, UNLOCK, Command, Status, encode_lock, encode_write

BLOCK = bytes(1 << 16)


@pytest.fixture(params=["smb", "native"])
def write_block(request, fresh_cluster, connect, connect_smb):
    """Writes as the user `admin`."""
    if request.param == "native":
        file = connect(fresh_cluster, 0).open("data", "file", "rw", "rw", "create")
        return lambda: file.write(0, BLOCK)
    client = connect_smb(fresh_cluster)
    file_id = client.open_file("file")
    return lambda: client.write_data(file_id, 0, BLOCK)


def query_cli(cluster, *arguments):
    return json.loads(cluster.run_cli(*arguments, "--json").stdout)


@pytest.mark.parametrize("option, rate", [("--bytes-per-second", 10 * len(BLOCK)),
                                          ("--requests-per-second", 10)])
def test_limit_slows_a_connected_user_down(fresh_cluster, write_block, option, rate):
    write_block()
    fresh_cluster.run_cli("limit", "set", "admin", option, rate)
    start_time = time.monotonic()
    for _ in range(12):
        write_block()
    assert time.monotonic() - start_time >= 1


def test_top_names_the_busiest_user_and_client(fresh_cluster, write_block):
    with ThreadPoolExecutor() as executor:
        sample = executor.submit(query_cli, fresh_cluster, "top", "--samples", 1, "--seconds", 1)
        while not sample.done():
            write_block()
    [user] = sample.result()["users"]
    assert user["user"] == "admin" and user["mib/s"] > 0
    assert sample.result()["clients"][0]["client"].startswith("127.")


def test_limit_delays_no_echo_or_close_and_its_removal_ends_a_wait(fresh_cluster, connect_smb):
    writer, other = connect_smb(fresh_cluster), connect_smb(fresh_cluster)
    file_id, other_id = writer.open_file("file"), other.open_file("other")
    fresh_cluster.run_cli("limit", "set", "admin", "--bytes-per-second", 1)
    writer.write_data(file_id, 0, BLOCK)
    with ThreadPoolExecutor() as executor:
        write = executor.submit(writer.write_data, file_id, 0, BLOCK)
        assert other.execute_request(Command.ECHO, EMPTY_BODY).status == Status.SUCCESS
        other.close_file(other_id)
        assert query_cli(fresh_cluster, "limit", "list")[0]["bytes_per_second"] == 1
        assert not write.done()
        fresh_cluster.run_cli("limit", "remove", "admin")
        write.result()


def test_unlock_does_not_overtake_a_delayed_write(fresh_cluster, connect_leasing):
    writer, other = connect_leasing(fresh_cluster, 0), connect_leasing(fresh_cluster, 1)
    file_id, other_id = writer.open_file("file"), other.open_file("file")
    assert writer.lock_range(file_id) == Status.SUCCESS
    fresh_cluster.run_cli("limit", "set", "admin", "--bytes-per-second", len(BLOCK) // 2)
    assert writer.write_data(file_id, 0, BLOCK) == Status.SUCCESS
    writer.send_request(Command.WRITE, encode_write(file_id, 0, b"new"))
    writer.send_request(Command.LOCK, encode_lock(file_id, 0, 10, UNLOCK))
    wait_until(lambda: other.lock_range(other_id) == Status.SUCCESS)
    assert (fresh_cluster.share_directory / "file").read_bytes()[:3] == b"new"


def test_limit_set_keeps_the_other_limits_and_refuses_bad_input(fresh_cluster):
    fresh_cluster.run_cli("limit", "set", "admin", "--requests-per-second", 500)
    fresh_cluster.run_cli("limit", "set", "ADMIN", "--concurrent-requests", 32)
    for arguments in (["admin"], ["nobody", "--bytes-per-second", 1],
                      ["admin", "--requests-per-second", "many"]):
        assert fresh_cluster.run_cli("limit", "set", *arguments, check=False).returncode != 0
    assert query_cli(fresh_cluster, "limit", "list") == [
        {"user": "admin", "bytes_per_second": 0, "requests_per_second": 500,
         "concurrent_requests": 32}]
    fresh_cluster.run_cli("limit", "remove", "admin")
    assert query_cli(fresh_cluster, "limit", "list") == []
