"""The test file system itself: other tests rely on its counts and faults."""

import errno
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest


@pytest.fixture
def storage(mount_slow_storage):
    return mount_slow_storage()


def test_names_data_owners_and_attributes_reach_the_backing_directory(storage):
    (storage.mount_point / "directory").mkdir()
    path = storage.mount_point / "directory/old"
    path.write_bytes(b"data" * 2**19)
    os.chown(path, 1234, 5678)
    path.chmod(0o640)
    os.setxattr(path, "user.key", b"value")
    os.utime(path, ns=(1, 2))
    path = path.rename(storage.mount_point / "new")
    os.link(path, storage.mount_point / "link")
    (storage.mount_point / "symlink").symlink_to("new")

    for root in (storage.mount_point, storage.backing_directory):
        status = (root / "symlink").stat()
        assert (status.st_uid, status.st_gid, status.st_mode) == (1234, 5678, 0o100640)
        assert (status.st_mtime_ns, status.st_nlink) == (2, 2)
        assert os.listxattr(root / "new") == ["user.key"]
        assert os.getxattr(root / "new", "user.key") == b"value"
        assert (root / "link").read_bytes() == b"data" * 2**19
        assert sorted(os.listdir(root)) == ["directory", "link", "new", "symlink"]


def test_a_listing_of_several_replies_is_complete(storage):
    names = {f"file-{index}" for index in range(3000)}
    for name in names:
        (storage.backing_directory / name).touch()
    assert sorted(os.listdir(storage.mount_point)) == sorted(names)


def test_an_open_file_outlives_its_name(storage):
    path = storage.mount_point / "file"
    with path.open("w+b", buffering=0) as file:
        path.unlink()
        file.write(b"data")
        assert os.pread(file.fileno(), 4, 0) == b"data"


def test_nothing_is_cached(mount_slow_storage):
    first, second = (mount_slow_storage().mount_point / "file" for _ in range(2))
    assert not first.exists()
    second.write_bytes(b"old")
    with first.open("rb") as file:
        assert os.pread(file.fileno(), 9, 0) == b"old"
        second.write_bytes(b"longer")
        assert os.pread(file.fileno(), 9, 0) == b"longer"
    second.unlink()
    assert not first.exists()


def test_calls_outside_the_cluster_directory_are_counted(storage):
    for name in ("cluster", "data"):
        (storage.backing_directory / name).mkdir()
        (storage.mount_point / name / "directory").mkdir()
    assert storage.take_statistics() == ({"lookup": 2, "mkdir": 1}, 1)
    assert storage.take_statistics() == ({}, 0)


def test_a_call_takes_at_least_the_delay(storage):
    storage.set_delay(0.05)
    start_time = time.monotonic()
    assert not (storage.mount_point / "file").exists()
    assert time.monotonic() - start_time >= 0.05


def test_lookups_in_one_directory_run_in_parallel(storage):
    with ThreadPoolExecutor(20) as executor, storage.add_rule("lookup", block=True) as rule:
        for index in range(20):
            executor.submit(os.path.exists, storage.mount_point / str(index))
        rule.wait_until_blocked(20)
    assert storage.take_statistics().peak_concurrency == 20


@pytest.mark.parametrize("after_effect", [False, True])
def test_a_call_fails_before_or_after_its_effect(storage, after_effect):
    rule = storage.add_rule("mkdir", path="match*", error=errno.EIO, after_effect=after_effect,
                            skip_count=1, max_count=1)
    for name in ("other", "match1"):
        (storage.mount_point / name).mkdir()
    with pytest.raises(OSError) as error:
        (storage.mount_point / "match2").mkdir()
    (storage.mount_point / "match3").mkdir()
    assert error.value.errno == errno.EIO
    assert (storage.backing_directory / "match2").exists() == after_effect
    assert rule.get_calls() == [("mkdir", f"match{number}") for number in (1, 2, 3)]
    assert rule.get_fault_count() == 1


@pytest.mark.parametrize("after_effect", [False, True])
def test_a_call_blocks_before_or_after_its_effect(storage, after_effect):
    (storage.mount_point / "old").touch()
    rule = storage.add_rule("rename", path="new", block=True, after_effect=after_effect)
    with ThreadPoolExecutor() as executor, rule:
        rename = executor.submit((storage.mount_point / "old").rename, storage.mount_point / "new")
        rule.wait_until_blocked()
        assert (storage.backing_directory / "new").exists() == after_effect
        assert not rename.done()
    rename.result()
    assert os.listdir(storage.backing_directory) == ["new"]


@pytest.mark.parametrize("fault, size, content", [("shorten", 2, b"da"), ("discard", 4, b"")])
def test_a_write_is_shortened_or_discarded(storage, fault, size, content):
    storage.add_rule("write", **{fault: True})
    with (storage.mount_point / "file").open("wb", buffering=0) as file:
        assert file.write(b"data") == size
    assert (storage.backing_directory / "file").read_bytes() == content


def test_a_fraction_of_the_calls_fails(storage):
    rule = storage.add_rule("getattr", error=errno.EIO, probability=0.25)
    failure_count = sum(not os.path.exists(storage.mount_point) for _ in range(1000))
    assert 200 < failure_count == rule.get_fault_count() < 300


def test_an_unknown_operation_is_refused(storage):
    with pytest.raises(ValueError, match="fdatasync"):
        storage.add_rule("fdatasync")


def test_nodes_share_one_mount(start_slow_cluster, connect):
    cluster, storage = start_slow_cluster(2)
    rule = storage.add_rule("write", path="data/*")
    with connect(cluster, 0).open("data", "file", access="w", disposition="create") as file:
        file.write(0, b"data")
    assert connect(cluster, 1).open("data", "file").read(0, 4) == b"data"
    assert ("write", "data/file") in rule.get_calls()
