"""A creation with the lease key of another file is refused, and leaves no file."""

import os

import pytest

from name_helpers import write_file
from smb.raw_client import Status


@pytest.mark.parametrize("operation", ["lookup", "create"])
def test_key_becomes_used_during_the_creation(start_slow_cluster, connect, connect_leasing,
                                              operation):
    cluster, storage = start_slow_cluster(1)
    client, session, key = connect_leasing(cluster, 0), connect(cluster), os.urandom(16)
    session.mkdir("data", "project")
    write_file(session, "other", b"")
    cluster.run_cli("share", "refresh", "data")
    with storage.add_rule(operation, path="data/project/new", block=True) as rule:
        client.send_open("project/new", key=key)
        rule.wait_until_blocked()
        assert client.open_leased("other", key=key).caching == "RHW"
    assert client.receive_open().status == Status.INVALID_PARAMETER
    assert session.listdir("data", "project") == []
    write_file(session, "project/new", b"")
