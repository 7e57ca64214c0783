"""A handle of a replaced file, whose session moves to a node that never had the file open."""

import pytest

import godwit
from local_cluster import wait_until


@pytest.mark.parametrize("cluster_fixture", ["start_cluster", "start_ceph_cluster"])
def test_moved_handle_keeps_the_old_content(request, connect, cluster_fixture):
    cluster = request.getfixturevalue(cluster_fixture)(3)
    saver, session = connect(cluster, 0), connect(cluster, 1)

    def save_document(content):
        with saver.open("data", "temporary", access="w", disposition="create") as file:
            file.write(0, content)
        saver.rename("data", "temporary", "document", replace=True)

    save_document(b"old")
    with session.open("data", "document", access="rw", share_mode="rwd") as file:
        file.lock(0, 3)
        file.write(0, b"O")
        file.flush()
        save_document(b"new")
        cluster.run_cli("node", "drain", 1)
        with pytest.raises(godwit.DeletePending):  # The last close would discard it.
            file.write(1, b"L")
        assert file.read(0, 10) == b"Old"
        assert session.node_id != 1
        assert file.stat().is_delete_pending
        file.unlock(0, 3)
    assert (cluster.share_directory / "document").read_bytes() == b"new"
    wait_until(lambda: not (cluster.share_directory / ".godwit:links").exists())
