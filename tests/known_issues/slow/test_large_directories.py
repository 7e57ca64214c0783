"""A ceph-fuse mount makes one lookup per directory at a time."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait

from expected_failure import expect_failure, known_issue

pytestmark = known_issue


def test_slow_lookup_delays_no_other_file_of_its_directory(
        start_ceph_cluster, ceph, connect, tmp_path, exit_stack):
    cluster = start_ceph_cluster(1)
    session = connect(cluster)
    client = "writer" + os.urandom(4).hex()
    ceph.mount_client(client, tmp_path / client)
    exit_stack.callback(ceph.unmount_client, client)
    share_directory = tmp_path / client / cluster.share_directory.parent.name / "data"
    for path in ("parts/slow", "parts/other", "parts/first", "plans/other"):
        (share_directory / path).parent.mkdir(exist_ok=True)
        (share_directory / path).touch()
    # A new mount has no capabilities, so it blocks only the file that it then opens.
    ceph.unmount_client(client)
    ceph.mount_client(client, tmp_path / client)
    session.stat("data", "parts/first")
    exit_stack.enter_context(open(share_directory / "parts/slow", "wb", buffering=0)).write(b"x")
    executor = exit_stack.enter_context(ThreadPoolExecutor(2))
    os.kill(ceph.get_client_pid(client), signal.SIGSTOP)
    exit_stack.callback(os.kill, ceph.get_client_pid(client), signal.SIGCONT)

    slow_request = executor.submit(session.stat, "data", "parts/slow")
    time.sleep(2)
    session.stat("data", "plans/other")
    request = executor.submit(session.stat, "data", "parts/other")
    wait([request], timeout=10)
    assert not slow_request.done()
    with expect_failure():
        assert request.done()
