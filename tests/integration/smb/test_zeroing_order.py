"""A request that zeroes a range follows a blocked write that extends the file into it."""

import struct
from concurrent.futures import ThreadPoolExecutor, wait

from local_cluster import wait_until
from smb.raw_client import Command, Control, Status, encode_write
from smb.test_blocked_changes import SAVE_TIME, mounted_cluster  # noqa: F401
from smb.test_ended_sessions import read_file


def test_zeroing_follows_a_blocked_write_beyond_the_end(mounted_cluster, connect_smb):
    cluster, storage = mounted_cluster
    old_client = connect_smb(cluster, 0)
    old_client.open_file("locked", share="")
    old_file_id = old_client.open_file("empty")
    with (ThreadPoolExecutor() as executor,
          storage.add_rule("write", path="data/empty", block=True, max_count=1) as rule):
        old_client.send_request(Command.WRITE, encode_write(old_file_id, 0, b"stale"))
        rule.wait_until_blocked()
        client = connect_smb(cluster, 1, previous_session_id=old_client.session_id)
        zeroing = executor.submit(client.control_file, client.open_file("empty"),
                                  Control.SET_ZERO_DATA, struct.pack("<QQ", 0, 100))
        wait([zeroing], SAVE_TIME)
    assert zeroing.result()[0] == Status.SUCCESS
    wait_until(lambda: client.try_open("locked") == Status.SUCCESS)
    assert b"stale" not in read_file(client, "empty")
