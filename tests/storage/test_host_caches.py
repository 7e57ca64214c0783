"""Two hosts change one file, each through a FUSE mount with its own cached size."""

import errno
import random
from concurrent.futures import ThreadPoolExecutor

import godwit
import pytest

SETTINGS = ["cluster.fencing=command", 'cluster.fence_agent=["/bin/false"]']


@pytest.fixture
def mounts(mount_slow_storage):
    return [mount_slow_storage() for _ in range(2)]


@pytest.fixture
def files(mounts, start_mounted_cluster, connect):
    cluster = start_mounted_cluster([mount.mount_point for mount in mounts], SETTINGS)
    return [connect(cluster, node_id).open("data", "database", "rw", "rw", "open_if")
            for node_id in range(2)]


def test_failed_write_keeps_what_another_host_appends_meanwhile(mounts, files, exit_stack):
    executor = exit_stack.enter_context(ThreadPoolExecutor(1))
    files[0].write(0, b"first")
    with mounts[0].add_rule("write", path="data/database", error=errno.EDQUOT, block=True) as rule:
        failed_write = executor.submit(files[0].write, 5, b"lost")
        rule.wait_until_blocked()
        files[1].write(9, b"saved")
        files[1].flush()
    with pytest.raises(godwit.Error, match="DISK_FULL"):
        failed_write.result()
    assert (mounts[0].backing_directory / "data/database").read_bytes() == b"first\0\0\0\0saved"


def test_random_requests_with_failing_writes_match_a_model(mounts, files):
    generator, content = random.Random(1), bytearray()
    for _ in range(400):
        node_id = generator.randrange(2)
        offset = generator.choice([len(content), generator.randrange(len(content) + 5000)])
        data = generator.randbytes(generator.randint(1, 9000))
        match generator.choice(["write", "write", "failed_write", "truncate", "read"]):
            case "write":
                files[node_id].write(offset, data)
                content = content.ljust(offset, b"\0")
                content[offset:offset + len(data)] = data
            case "failed_write":
                with mounts[node_id].add_rule("write", path="data/database", error=errno.ENOSPC):
                    with pytest.raises(godwit.Error, match="DISK_FULL"):
                        files[node_id].write(offset, data)
            case "truncate":
                files[node_id].truncate(offset // 2)
                content = content[:offset // 2].ljust(offset // 2, b"\0")
            case "read":
                assert files[node_id].read(0, len(content) + 1) == content
        assert (mounts[0].backing_directory / "data/database").read_bytes() == content
