"""A read that overlaps a write, without a lock or a share mode."""

import time
from concurrent.futures import ThreadPoolExecutor

from local_cluster import wait_until
from smb.drain_helpers import run_set_up


def test_read_beside_an_extending_write_returns_one_version(start_slow_cluster, connect):
    cluster, storage = start_slow_cluster(2)
    writer = connect(cluster, 0).open("data", "file", "rw", "rw", "create")
    writer.write(0, b"old")
    reader = connect(cluster, 1).open("data", "file", "r", "rw")
    with ThreadPoolExecutor() as executor:
        with run_set_up(), storage.add_rule("read", path="data/file", block=True,
                                            after_effect=True, max_count=1) as rule:
            read = executor.submit(reader.read, 0, 100)
            wait_until(rule.get_fault_count)
            time.sleep(0.1)  # The call has had its effect.
            writer.write(0, b"new text")
        assert read.result() in (b"old", b"new text")
