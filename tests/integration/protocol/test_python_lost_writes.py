"""Session.close raises exactly if written data may not be saved."""

import concurrent.futures
import errno
import time

import pytest

import godwit


@pytest.mark.parametrize("has_new_session", [False, True])
def test_close_reports_unflushed_writes_of_a_lost_session(fresh_cluster, has_new_session):
    session = fresh_cluster.connect(1)
    handles = {
        name: session.open("data", name, "rw", "r", "create", write_through=name == "through")
        for name in ("unsaved", "flushed", "closed", "through", "reported")
    }
    for handle in handles.values():
        handle.write(0, b"data")
    handles["flushed"].flush()
    handles["closed"].close()
    fresh_cluster.kill_node(1)
    with pytest.raises(godwit.SessionLost):
        handles["reported"].flush()
    if has_new_session:
        session.echo()
    with pytest.raises(godwit.SessionLost, match=r"1 file\(s\) were saved: 'data/unsaved'$"):
        session.close()
    session.close()


def test_close_reports_a_failed_sync(start_slow_cluster):
    cluster, storage = start_slow_cluster(1)
    session = cluster.connect()
    session.open("data", "file", "rw", disposition="create").write(0, b"data")
    with storage.add_rule("fsync", path="data/file", error=errno.ENOSPC):
        with pytest.raises(godwit.Error, match="DISK_FULL"):
            session.close()


def test_close_waits_for_a_slow_sync(start_slow_cluster):
    cluster, storage = start_slow_cluster(1)
    session = cluster.connect()
    session.open("data", "file", "rw", disposition="create").write(0, b"data")
    with concurrent.futures.ThreadPoolExecutor() as pool:
        with storage.add_rule("fsync", path="data/file", block=True) as rule:
            close = pool.submit(session.close)
            rule.wait_until_blocked()
            time.sleep(4)  # Beyond the silence after which the client would try to resume.
            assert not close.done()
        close.result()
