"""The replay of a persistent handle's creation."""

import os
import struct

from expected_failure import expect_failure, known_issue
from local_cluster import wait_until
from smb.raw_client import Status
from smb.test_persistent_handles import PERSISTENT, REPLAY, PersistentClient

pytestmark = known_issue

CREATE = 2


def test_replayed_creation_succeeds_after_a_crash(start_slow_cluster, connect_smb):
    cluster, storage = start_slow_cluster()
    cluster.run_cli("share", "set", "data", "--continuously-available", "yes")
    options = {"disposition": CREATE, "oplock_level": 0,
               "DH2Q": struct.pack("<II8x16s", 0, PERSISTENT, os.urandom(16))}
    with storage.add_rule("create", path="data/file", block=True, after_effect=True) as rule:
        connect_smb(cluster, 1, PersistentClient).send_open("file", **options)
        rule.wait_until_blocked()
        cluster.kill_node(1)
    wait_until(lambda: cluster.get_node_status(1)["state"] == "down")
    client = connect_smb(cluster, 0, PersistentClient)
    client.send_open("file", flags=REPLAY, **options)
    status = client.receive_open().status
    with expect_failure():
        assert status == Status.SUCCESS
