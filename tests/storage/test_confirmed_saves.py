"""A flush, close or rename succeeds only if the storage has the data, and fails only for a loss."""

import contextlib
import errno
import os
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor, wait

import godwit
import pytest

from local_cluster import wait_until
from loop_volume import LoopVolume
from slow_storage import SlowStorage

BLOCK_SIZE = 4096


def get_status_name(function, *arguments, **options):
    try:
        function(*arguments, **options)
    except godwit.Error as error:
        return error.status.name
    return "SUCCESS"


def add_share(cluster, volume):
    (volume.mount_point / "cad").mkdir()
    cluster.run_cli("share", "add", "cad", volume.mount_point / "cad", "--write=admin")


@pytest.fixture
def network_share(mount_slow_storage, start_cluster, exit_stack):
    """A cluster of two nodes, and the SlowStorage of its share `cad`."""
    storage = mount_slow_storage()
    cluster = start_cluster(2)
    exit_stack.callback(storage.disable_rules)
    add_share(cluster, storage)
    return cluster, storage


@pytest.mark.parametrize("operation", ["flush", "write"])
def test_loss_before_the_second_write_fails_the_handle(network_share, connect, operation):
    cluster, storage = network_share
    file = connect(cluster, 0).open("cad", "file", "rw", "", "create")
    file.write(0, b"a" * BLOCK_SIZE)
    (storage.backing_directory / "cad/file").write_bytes(bytes(BLOCK_SIZE))
    with storage.add_rule(operation, path="cad/file", error=errno.ENOSPC, max_count=1):
        assert get_status_name(file.write, BLOCK_SIZE, b"b") == "DISK_FULL"
    assert get_status_name(file.truncate, 1) == "DISK_FULL"
    assert get_status_name(file.flush) == "DISK_FULL"
    assert get_status_name(file.close) == "DISK_FULL"


def test_refused_write_after_overlapping_writes_can_be_repeated(network_share, connect):
    cluster, storage = network_share
    with connect(cluster, 0).open("cad", "file", "w", "", "create") as file:
        for offset, data in [(0, b"aaaa"), (4, b"bbbb"), (2, b"cc"), (8, b"dddd")]:
            file.write(offset, data)
        file.truncate(10)
        with storage.add_rule("write", path="cad/file", error=errno.ENOSPC):
            assert get_status_name(file.write, 10, b"e") == "DISK_FULL"
        file.write(10, b"e")
    assert (storage.backing_directory / "cad/file").read_bytes() == b"aaccbbbbdde"


def assert_close_of_reader_fails_writer(cluster, storage, connect, share):
    writer = connect(cluster, 0).open(share, "file", "rw", "rwd", "create")
    reader = connect(cluster, 0).open(share, "file", "r", "rwd")
    writer.write(0, b"new")
    assert reader.read(0, 3) == b"new"
    with ThreadPoolExecutor() as executor, storage.add_rule(
        "flush", path=f"{share}/file", error=errno.EIO, block=True, max_count=1
    ) as rule:
        reader.close()
        rule.wait_until_blocked()
        flush = executor.submit(get_status_name, writer.flush)
        wait([flush], timeout=0.5)  # Its own sync succeeds meanwhile.
    assert flush.result() == "UNEXPECTED_IO_ERROR"
    assert get_status_name(writer.close) == "UNEXPECTED_IO_ERROR"


def test_loss_that_the_close_of_a_reader_receives_fails_the_writer(network_share, connect):
    assert_close_of_reader_fails_writer(*network_share, connect, "cad")


def test_close_after_a_flush_awaits_no_call_and_passes_a_loss_on(network_share, connect):
    cluster, storage = network_share
    saver = connect(cluster, 0).open("cad", "file", "rw", "rwd", "create")
    writer = connect(cluster, 0).open("cad", "file", "rw", "rwd")
    saver.write(0, b"one")
    saver.flush()
    writer.write(3, b"two")
    with storage.add_rule(
        "flush", path="cad/file", error=errno.EIO, block=True, max_count=1
    ) as rule:
        saver.close()
        rule.wait_until_blocked()
    assert get_status_name(writer.close) == "UNEXPECTED_IO_ERROR"


def test_loss_is_reported_only_when_every_node_knows_it(network_share, connect):
    cluster, storage = network_share
    first, second = (connect(cluster, node_id).open("cad", "file", "rw", "rwd", "open_if")
                     for node_id in range(2))
    for file in (first, second):
        file.write(0, b"new")
    with ThreadPoolExecutor() as executor, storage.add_rule(
        "fsync", path="cad/file", error=errno.EIO, block=True, max_count=1
    ) as rule:
        flush = executor.submit(get_status_name, first.flush)
        rule.wait_until_blocked()
        cluster.pause_node(1)
        rule.disable()
        is_answered_early = bool(wait([flush], timeout=1.3).done)
        cluster.resume_node(1)
    assert not is_answered_early
    assert flush.result() == "UNEXPECTED_IO_ERROR"
    for file in (first, second):
        assert get_status_name(file.close) == "UNEXPECTED_IO_ERROR"


def test_rename_syncs_an_overwrite_without_write_access(network_share, connect):
    cluster, storage = network_share
    (storage.mount_point / "cad/draft").write_bytes(b"old")
    with (storage.add_rule("fsync", "rename", path="cad/draft") as rule,
          connect(cluster, 0).open("cad", "draft", "r", "rwd", "overwrite")):
        connect(cluster, 1).rename("cad", "draft", "final")
        assert [operation for operation, _ in rule.get_calls()] == ["fsync", "rename"]


@pytest.mark.parametrize("is_killed", [True, False])
def test_unsynced_writes_of_a_stopped_cluster(tmp_path, exit_stack, start_cluster, connect,
                                              is_killed):
    """A rename syncs those of killed nodes, and a node that stops syncs its own."""
    volume = exit_stack.enter_context(LoopVolume(tmp_path / "image", tmp_path / "volume"))
    cluster = start_cluster(1)
    add_share(cluster, volume)
    file = connect(cluster).open("cad", "temporary", "w", "", "create")
    file.flush()
    file.write(0, b"new")
    if is_killed:
        cluster.kill_node(0)
        cluster.start_node(0)
        connect(cluster).rename("cad", "temporary", "document")
        cluster.kill_node(0)
    else:
        cluster.stop()
    volume.cut_power()
    path = volume.mount_point / "cad" / ("document" if is_killed else "temporary")
    assert path.read_bytes() == b"new"


def test_flush_does_not_confirm_what_another_handle_has_lost(tmp_path, exit_stack, start_cluster,
                                                             connect):
    if os.geteuid() != 0:
        pytest.skip("mounting a tmpfs needs root")
    pool = tmp_path / "pool"
    pool.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=48m", "tmpfs", pool], check=True)
    exit_stack.callback(subprocess.run, ["umount", "--lazy", pool], check=True)
    volume = exit_stack.enter_context(LoopVolume(pool / "image", tmp_path / "volume"))
    cluster = start_cluster(2)
    add_share(cluster, volume)
    first = connect(cluster, 0).open("cad", "file", "rw", "rw", "create")
    first.flush()
    # Only the free blocks of the volume have no space in the pool.
    subprocess.run(["fallocate", "--length=32MiB", pool / "image"], check=True)
    subprocess.run(["fstrim", volume.mount_point], check=True)
    with contextlib.suppress(OSError):
        (pool / "filler").write_bytes(bytes(48 << 20))
    first.write(0, b"x" * (1 << 20))
    assert get_status_name(first.flush) != "SUCCESS"
    (pool / "filler").unlink()

    second = connect(cluster, 1).open("cad", "file", "rw", "rw")
    assert get_status_name(second.flush) != "SUCCESS"
    assert get_status_name(first.close) != "SUCCESS"
    with contextlib.suppress(godwit.Error):
        assert b"x" not in second.read(1 << 19, BLOCK_SIZE)


def test_remount_fails_no_handle_whose_writes_are_synced(fuse_support, tmp_path, exit_stack,
                                                         start_cluster, connect):
    requests = {"write": lambda file: file.write(0, b"later"), "flush": lambda file: file.flush(),
                "truncate": lambda file: file.truncate(2)}
    cluster = start_cluster(1)
    with SlowStorage(tmp_path / "backing", tmp_path / "mount") as storage:
        add_share(cluster, storage)
        session = connect(cluster)
        files = {name: session.open("cad", name, "rw", "rwd", "create")
                 for name in [*requests, "idle"]}
        for file in files.values():
            file.write(0, b"saved")
            file.flush()
    wait_until(lambda: "storage_error" in cluster.get_node_status(0))
    for name, request in requests.items():
        assert get_status_name(request, files[name]) == "UNEXPECTED_IO_ERROR"

    exit_stack.enter_context(SlowStorage(tmp_path / "backing", tmp_path / "mount"))
    wait_until(lambda: "storage_error" not in cluster.get_node_status(0))
    files.pop("idle").close()
    for name, file in files.items():
        file.write(0, b"later")
        file.flush()
        session.rename("cad", name, f"{name}.new")
        file.close()


def test_flush_of_a_directory_syncs_it(network_share, connect):
    cluster, storage = network_share
    connect(cluster, 0).mkdir("cad", "directory")
    with (storage.add_rule("fsyncdir", path="cad/directory") as rule,
          connect(cluster, 0).open("cad", "directory", "rw", "rwd", directory=True) as directory):
        directory.flush()
        assert len(rule.get_calls()) == 1


def test_flush_of_a_local_directory_succeeds(shared_session, test_directory):
    with shared_session.open("data", test_directory, "rw", "rwd", directory=True) as directory:
        directory.flush()


def test_extension_of_a_shared_file_survives_its_host(start_ceph_cluster, ceph, connect):
    cluster = start_ceph_cluster(2)
    reader = connect(cluster, 0)
    file = connect(cluster, 1).open("data", "file", "rw", "rwd", "create")
    file.flush()
    file.truncate(BLOCK_SIZE)
    os.kill(ceph.get_client_pid(cluster.clients[1]), signal.SIGKILL)
    cluster.kill_node(1)
    wait_until(lambda: reader.administer("cluster_status").nodes[1].state == "down", timeout=45)
    assert reader.open("data", "file", "r", "rwd").info.size == BLOCK_SIZE


def test_loss_that_a_deferred_close_receives_fails_the_writer(start_slow_cluster, connect):
    """A close on the mount of the cluster directory is deferred behind the file's other calls."""
    cluster, storage = start_slow_cluster(1)
    writer = connect(cluster).open("data", "file", "rw", "rwd", "create")
    reader = connect(cluster).open("data", "file", "r", "rwd")
    writer.write(0, b"new")
    with storage.add_rule("flush", path="data/file", error=errno.EIO, max_count=1):
        with ThreadPoolExecutor() as executor, storage.add_rule("read", path="data/file",
                                                                block=True) as rule:
            read = executor.submit(writer.read, 0, 3)
            rule.wait_until_blocked()
            reader.close()
            wait([read], timeout=0.2)  # The node closes the descriptor meanwhile.
        assert get_status_name(writer.close) == "UNEXPECTED_IO_ERROR"


def test_fenced_mount_does_not_confirm_a_discarded_size(ceph, tmp_path, exit_stack, start_cluster,
                                                        connect):
    """Only the share is on CephFS, so that the node outlives the fence."""
    client, mount_point = "save" + os.urandom(4).hex(), tmp_path / "mount"
    ceph.mount_client(client, mount_point)
    exit_stack.callback(ceph.unmount_client, client)
    (mount_point / client).mkdir()
    cluster = start_cluster(1)
    cluster.run_cli("share", "add", "cad", mount_point / client, "--write=admin")
    file = connect(cluster).open("cad", "file", "rw", "", "create")
    file.flush()
    file.truncate(BLOCK_SIZE)
    ceph.evict_client(client)
    with ThreadPoolExecutor() as executor:
        try:
            wait_until(lambda: "storage_error" in cluster.get_node_status(0))
            close = executor.submit(get_status_name, file.close)
            wait([close], timeout=10)
        finally:
            # A fenced ceph-fuse can block calls until it ends, instead of failing them.
            os.kill(ceph.get_client_pid(client), signal.SIGKILL)
    assert close.result() == "UNEXPECTED_IO_ERROR"
