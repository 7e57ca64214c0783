"""A durable handle whose writes are lost is not restored after its node's death."""

import errno

import godwit
import pytest

from smb.raw_client import Status


def test_handle_with_lost_writes_is_not_restored(start_slow_cluster, connect_leasing, connect):
    cluster, storage = start_slow_cluster(3)
    old_client = connect_leasing(cluster, 0)
    handles = {path: old_client.open_durable(path) for path in ("lost", "intact")}
    for handle in handles.values():
        assert old_client.write_data(handle.file_id, 0, b"new") == Status.SUCCESS
    # A hard link syncs the file, and breaks no lease.
    with storage.add_rule("fsync", path="data/lost", error=errno.EIO, max_count=1):
        with pytest.raises(godwit.Error, match="UNEXPECTED_IO_ERROR"):
            connect(cluster, 0).link("data", "lost", "link")
    cluster.kill_node(0)
    client = connect_leasing(cluster, 1)
    statuses = {path: client.reconnect_handle(path, handle).status
                for path, handle in handles.items()}
    assert statuses == {"lost": Status.OBJECT_NAME_NOT_FOUND, "intact": Status.SUCCESS}
