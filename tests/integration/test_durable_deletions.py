"""An acknowledged deletion survives races, storage errors and the failure of any nodes."""

import errno
import fcntl
import os
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from local_cluster import wait_until
from name_helpers import INTENT_LOGS, get_status, list_intents, read_file, write_file

EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2


@pytest.fixture
def pool():
    """Tests request it before their cluster, which then ends first, with its blocked calls."""
    with ThreadPoolExecutor() as executor:
        yield executor


def restart_after_crash(cluster):
    cluster.kill_node(*range(cluster.node_count))
    cluster.stop()
    cluster.start()


@pytest.mark.parametrize("method", ["path", "handle", "close", "rename", "directory"])
def test_deletion_survives_crash_of_all_nodes(fresh_cluster, connect, method):
    deleter, holder = connect(fresh_cluster, 0), connect(fresh_cluster, 1)
    deleter.mkdir("data", "plan") if method == "directory" else write_file(deleter, "plan", b"old")
    holder.open("data", "plan", "r", "rwd")
    if method == "handle":
        deleter.open("data", "plan", "d", "rwd").set_info(is_delete_pending=True)
    elif method == "close":
        deleter.open("data", "plan", "d", "rwd", delete_on_close=True).close()
    elif method == "rename":
        deleter.rename("data", "plan", "final")
        deleter.delete("data", "final")
    else:
        deleter.delete("data", "plan")
    restart_after_crash(fresh_cluster)
    session = connect(fresh_cluster, 2)
    for name in ("plan", "final"):
        assert get_status(session.open, "data", name, "r", "rwd") in (
            "OBJECT_NAME_NOT_FOUND", "DELETE_PENDING")
    wait_until(lambda: not session.listdir("data") and not list_intents(fresh_cluster))


def test_deletion_without_intent_is_not_acknowledged(start_slow_cluster, connect):
    cluster, storage = start_slow_cluster(1)
    session = connect(cluster)
    write_file(session, "plan", b"old")
    handle = session.open("data", "plan", "d", "rwd")
    with storage.add_rule("write", path=INTENT_LOGS, error=errno.ENOSPC):
        assert get_status(handle.set_info, is_delete_pending=True) == "UNEXPECTED_IO_ERROR"
    handle.set_info(is_delete_pending=True)
    restart_after_crash(cluster)
    assert get_status(read_file, connect(cluster), "plan") in (
        "OBJECT_NAME_NOT_FOUND", "DELETE_PENDING")


def test_deletions_free_space_although_the_intent_log_cannot_be_written(start_slow_cluster,
                                                                        connect):
    cluster, storage = start_slow_cluster(1)
    session = connect(cluster)
    for name in ("first", "second"):
        write_file(session, name, b"old")
    with storage.add_rule("write", path=INTENT_LOGS, error=errno.ENOSPC):
        session.delete("data", "first")
        handle = session.open("data", "second", "d", "rwd")
        assert get_status(handle.set_info, is_delete_pending=True) == "UNEXPECTED_IO_ERROR"
        assert get_status(handle.close) == "UNEXPECTED_IO_ERROR"
        assert not session.listdir("data") and not list_intents(cluster)


def test_cancelled_or_completed_deletion_is_not_repeated(fresh_cluster, connect):
    session = connect(fresh_cluster, 0)
    for name in ("kept", "archive", "replaced"):
        write_file(session, name, name.encode())
    handle = session.open("data", "kept", "d", "rwd")
    handle.set_info(is_delete_pending=True)
    handle.set_info(is_delete_pending=False)
    session.link("data", "archive", "linked")
    with session.open("data", "linked", "d", "rwd") as link:
        link.set_info(is_delete_pending=True)
    session.link("data", "archive", "linked")
    session.link("data", "replaced", "backup")
    session.open("data", "replaced", "d", "rwd").set_info(is_delete_pending=True)
    write_file(session, "temporary", b"")
    session.rename("data", "temporary", "replaced", replace=True)
    session.link("data", "backup", "replaced", replace=True)
    restart_after_crash(fresh_cluster)
    assert connect(fresh_cluster).listdir("data") == [
        "archive", "backup", "kept", "linked", "replaced"]
    assert not list_intents(fresh_cluster)


def test_deletion_survives_power_loss(tmp_path, exit_stack, start_cluster, connect):
    image, volume = tmp_path / "image", tmp_path / "volume"
    volume.mkdir()
    subprocess.run(["mkfs.ext4", "-q", "-I", "256", image, "32M"], check=True)
    if subprocess.run(["mount", "-o", "loop", image, volume]).returncode:
        pytest.skip("mounting an image needs root")
    exit_stack.callback(subprocess.run, ["umount", "--lazy", volume])
    (volume / "cad").mkdir()
    cluster = start_cluster(1)
    cluster.run_cli("share", "add", "cad", volume / "cad", "--write=admin")
    with cluster.connect() as session:
        write_file(session, "plan", b"old", "cad")
        session.delete("cad", "plan")
    descriptor = os.open(volume, os.O_RDONLY)
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
    os.close(descriptor)
    cluster.stop()
    # Another test's mount namespace can keep the volume mounted, so this reads a copy.
    copy = tmp_path / "copy"
    copy.write_bytes(image.read_bytes())
    subprocess.run(["umount", "--lazy", volume], check=True)
    subprocess.run(["mount", "-o", "loop", copy, volume], check=True)
    assert "plan" not in os.listdir(volume / "cad")


def test_deletion_outlasts_unlink_errors(start_slow_cluster, connect):
    cluster, storage = start_slow_cluster(2)
    session = connect(cluster, 0)
    session.mkdir("data", "project")
    write_file(session, "project/plan", b"old")
    reader = session.open("data", "project/plan", "r", "rwd")
    session.delete("data", "project/plan")
    with storage.add_rule("unlink", path="data/*", error=errno.EIO):
        assert get_status(reader.close) == "UNEXPECTED_IO_ERROR"
        assert get_status(session.rename, "data", "project", "moved") == "ACCESS_DENIED"
    assert get_status(read_file, session, "project/plan") == "OBJECT_NAME_NOT_FOUND"


def test_only_handle_reports_failed_deletion_and_keeps_file(start_slow_cluster, connect):
    cluster, storage = start_slow_cluster(1)
    session = connect(cluster)
    write_file(session, "plan", b"old")
    with storage.add_rule("unlink", path="data/*", error=errno.EIO):
        assert get_status(session.delete, "data", "plan") == "UNEXPECTED_IO_ERROR"
    assert read_file(session, "plan") == b"old"


def test_deletions_of_dead_node_outlast_errors_of_share_directory(start_slow_cluster, connect):
    cluster, storage = start_slow_cluster()
    holder = connect(cluster, 0)
    for index in range(4):
        write_file(holder, f"plan{index}", b"old")
        holder.open("data", f"plan{index}", "d", "rwd").set_info(is_delete_pending=True)
    with storage.add_rule("opendir", path="data", error=errno.EIO) as rule:
        cluster.kill_node(0)
        fault_count = rule.get_fault_count()
        wait_until(lambda: rule.get_fault_count() >= fault_count + 4)
    wait_until(lambda: not list((storage.backing_directory / "data").glob("plan*")), 10)


def test_directory_rename_follows_deletion_of_dead_node(pool, start_slow_cluster, connect):
    cluster, storage = start_slow_cluster()
    holder, renamer = connect(cluster, 0), connect(cluster, 1)
    for index in range(8):
        renamer.mkdir("data", f"old{index}")
        write_file(renamer, f"old{index}/plan", b"")
        holder.open("data", f"old{index}/plan", "d", "rwd").set_info(is_delete_pending=True)

    def rename_directory(index):
        wait_until(lambda: get_status(
            renamer.rename, "data", f"old{index}", f"new{index}") == "SUCCESS")

    # Each adopter's first step is to open the share's directory.
    with storage.add_rule("opendir", path="data", block=True) as rule:
        cluster.kill_node(0)
        renames = [pool.submit(rename_directory, index) for index in range(8)]
        rule.wait_until_blocked()
        time.sleep(2)
    for rename in renames:
        rename.result(30)
    assert not list((storage.backing_directory / "data").glob("*/plan"))


def test_deletion_of_dead_node_spares_new_hard_link(pool, start_slow_cluster, connect):
    cluster, storage = start_slow_cluster()
    deleter, linker = connect(cluster, 0), connect(cluster, 1)
    write_file(linker, "archive", b"saved")
    linker.link("data", "archive", "plan")
    with storage.add_rule("unlink", path="data/plan", block=True, after_effect=True) as rule:
        pool.submit(get_status, deleter.delete, "data", "plan")
        rule.wait_until_blocked()
        link = pool.submit(linker.link, "data", "archive", "plan")
        time.sleep(0.3)  # The link now waits for the name's lock.
        cluster.kill_node(0)
    link.result(30)
    linker.delete("data", "archive")
    time.sleep(1)
    assert get_status(read_file, linker, "plan") == "SUCCESS"


def test_open_with_outdated_spelling_completes_deletion(pool, start_slow_cluster, connect):
    cluster, storage = start_slow_cluster(2)
    session, reader = connect(cluster, 0), connect(cluster, 1)
    reader.listdir("data")
    with session.open("data", "plan", "wm", "rwd", "create") as handle:
        handle.set_info(is_read_only=False)  # Leaves no cached value.
    with storage.add_rule("listxattr", path="*/plan", block=True, after_effect=True,
                          max_count=1) as lookup_rule:
        opening = pool.submit(get_status, read_file, reader, "plan")
        lookup_rule.wait_until_blocked()
        session.rename("data", "plan", "PLAN", replace=True)
        handle = session.open("data", "PLAN", "d", "rwd")
        open_rule = storage.add_rule("open", "lookup", path="*/plan", block=True, max_count=1)
    with open_rule:
        open_rule.wait_until_blocked()
        handle.set_info(is_delete_pending=True)
        handle.close()
    opening.result(10)
    assert get_status(read_file, session, "plan") == "OBJECT_NAME_NOT_FOUND"


@pytest.mark.parametrize("change", ["create", "rename", "link"])
def test_directory_deletion_waits_for_new_entry(pool, start_slow_cluster, connect, change):
    cluster, storage = start_slow_cluster(2)
    deleter, creator = connect(cluster, 0), connect(cluster, 1)
    deleter.mkdir("data", "project")
    write_file(creator, "source", b"")
    directory = deleter.open("data", "project", "r", "rwd")
    # This sync is the last call before the entry is added, and locks nothing in the kernel.
    with storage.add_rule("fsyncdir", path="data", block=True, max_count=1) as rule:
        if change == "create":
            addition = pool.submit(get_status, write_file, creator, "project/plan", b"")
        else:
            addition = pool.submit(
                get_status, getattr(creator, change), "data", "source", "project/plan")
        rule.wait_until_blocked()
        deletion = pool.submit(get_status, deleter.delete, "data", "project")
        time.sleep(0.5)
    assert (addition.result(10), deletion.result(10)) == ("SUCCESS", "DIRECTORY_NOT_EMPTY")
    directory.close()


@pytest.mark.parametrize("is_close_requested", [False, True])
def test_session_releases_its_locks_after_its_deletions(
        pool, start_slow_cluster, connect, is_close_requested):
    cluster, storage = start_slow_cluster(2)
    first, second = connect(cluster, 0), connect(cluster, 1)
    write_file(second, "journal", b"")
    database = second.open("data", "database", "rw", "rw", "create")
    first.open("data", "database", "rw", "rw").lock(0, 1)
    journal = first.open("data", "journal", "rd", "rwd", delete_on_close=True)
    waiter = database.lock_async(0, 1)
    assert waiter.wait_until_queued()
    with storage.add_rule("lookup", path="data/journal", block=True) as rule:
        if is_close_requested:
            pool.submit(get_status, journal.close)
            rule.wait_until_blocked()
        pool.submit(first.close)
        rule.wait_until_blocked()
        time.sleep(0.5)
        assert not waiter.done()
    waiter.result(10)
    assert second.listdir("data") == ["database"]


def test_handle_of_removed_file_does_not_refuse_deletion_of_directory(fresh_cluster, connect):
    holder, deleter = connect(fresh_cluster, 0), connect(fresh_cluster, 1)
    holder.mkdir("data", "project")
    write_file(holder, "project/plan", b"old")
    with holder.open("data", "project/plan", "r", "rwd"):
        assert get_status(deleter.delete, "data", "project") == "DIRECTORY_NOT_EMPTY"
        (fresh_cluster.share_directory / "project/plan").unlink()
        fresh_cluster.run_cli("share", "refresh", "data")
        assert get_status(deleter.delete, "data", "project") == "SUCCESS"
    assert not (fresh_cluster.share_directory / "project").exists()


@pytest.mark.parametrize("change", ["create", "mkdir", "rename", "rename_parent"])
def test_change_follows_restoration_of_directory_deletion(
        pool, start_slow_cluster, connect, change):
    cluster, storage = start_slow_cluster(1)
    session = connect(cluster)
    write_file(session, "source", b"")
    for path in ("parent", "parent/project"):
        session.mkdir("data", path)
    session.open("data", "parent/project", "d", "rwd").set_info(is_delete_pending=True)
    cluster.kill_node(0)
    with storage.add_rule("open", path=INTENT_LOGS, error=errno.EIO):
        cluster.start_node(0)
        session = connect(cluster)
        request = pool.submit(get_status, *{
            "create": (write_file, session, "parent/project/plan", b""),
            "mkdir": (session.mkdir, "data", "parent/project/plans"),
            "rename": (session.rename, "data", "source", "parent/project/plan"),
            "rename_parent": (session.rename, "data", "parent", "moved")}[change])
        wait([request], timeout=1)
    assert (request.result(10) == "SUCCESS") == (change == "rename_parent")
    wait_until(lambda: not list_intents(cluster))
    assert not list((storage.backing_directory / "data").glob("*/project"))


def test_death_of_node_reads_no_log_of_a_live_node(start_slow_cluster, connect):
    cluster, storage = start_slow_cluster()
    session = connect(cluster, 0)
    session.open("data", "scratch", "d", "rwd", "create").set_info(is_delete_pending=True)
    connect(cluster, 2).open("data", "document", "rw", "", "create").flush()
    with storage.add_rule("open", path="cluster/intent-logs/[01].*", block=True):
        cluster.kill_node(2)
        survivor = connect(cluster, 1, timeout=10)
        wait_until(lambda: get_status(read_file, survivor, "document") == "SUCCESS", 20)
        assert survivor.listdir("data") == ["document", "scratch"]


def test_put_needs_no_space_on_cluster_volume(start_slow_cluster, connect):
    cluster, storage = start_slow_cluster(1)
    (log,) = wait_until(lambda: list(storage.backing_directory.glob(INTENT_LOGS)))
    with storage.add_rule("create", "mkdir", path="cluster/*", error=errno.ENOSPC):
        cluster.run_cli("put", "-", "data/plan", input="new")
    assert log.stat().st_size == 128 << 10
    assert connect(cluster).listdir("data") == ["plan"] and not list_intents(cluster)


def test_session_releases_its_locks_after_its_commit(pool, start_slow_cluster, connect):
    cluster, storage = start_slow_cluster(2)
    first, second = connect(cluster, 0), connect(cluster, 1)
    lock_file = second.open("data", "lock", "rw", "rw", "create")
    first.open("data", "lock", "rw", "rw").lock(0, 1)
    waiter = lock_file.lock_async(0, 1)
    assert waiter.wait_until_queued()
    with storage.add_rule("fsync", path="cluster/temporary/*", block=True) as rule:
        pool.submit(get_status, first.commit, "test", put={b"key": b"first"})
        rule.wait_until_blocked()
        pool.submit(first.close)
        time.sleep(0.5)
        assert not waiter.done()
    waiter.result(10)
    assert second.get("test", b"key") == b"first"
