"""One file has one key on every node, and no key names two files."""

import concurrent.futures
import errno
import json
import os
import re
import signal
import subprocess
import time

import pytest

from local_cluster import get_program_path, wait_until
from slow_storage import SlowStorage
from smb.drain_helpers import run_set_up
from volume_mounts import (bind_directory, get_file_system_ids, get_outcome, get_storage_problems,
                           mount_tmpfs)


@pytest.fixture
def create_volume(fuse_support, tmp_path, exit_stack):
    """A function (name, directory_name...) that mounts a volume. Each directory has `file`."""
    def create(name, *directory_names):
        volume = mount_tmpfs(exit_stack, tmp_path / name)
        for directory_name in directory_names:
            (volume / directory_name).mkdir()
            (volume / directory_name / "file").write_text(name)
        return volume
    return create


def add_share(cluster, name, path, *arguments, **options):
    return cluster.run_cli("share", "add", name, path, "--write=admin", *arguments, **options)


def open_exclusively(session, share, path="file"):
    return session.open(share, path, "rw", share_mode="")


def read_token(cluster):
    output = cluster.run_cli("lock", "jobs/file", "--", "printenv", "GODWIT_FENCING_TOKEN")
    return tuple(map(int, output.stdout.split(":")))


def test_a_missing_directory_lends_its_id_to_no_other_volume(
        create_volume, start_cluster, connect):
    first, second = create_volume("first", "hr"), create_volume("second", "public")
    cluster = start_cluster(2)
    (first / "project").mkdir()
    add_share(cluster, "hr", first / "hr")
    add_share(cluster, "project", first / "project")
    (first / "project").rmdir()
    add_share(cluster, "public", second / "public")
    with open_exclusively(connect(cluster, 0), "hr"):
        assert get_outcome(open_exclusively, connect(cluster, 1), "public") == "SUCCESS"


def test_concurrent_additions_get_different_ids(
        fuse_support, tmp_path, start_cluster, exit_stack):
    cluster = start_cluster(2)
    storage = exit_stack.enter_context(SlowStorage(tmp_path / "backing", tmp_path / "slow"))
    local = mount_tmpfs(exit_stack, tmp_path / "local")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        with storage.add_rule("setxattr", block=True) as rule:
            addition = executor.submit(add_share, cluster, "slow", storage.mount_point)
            rule.wait_until_blocked()
            add_share(cluster, "local", local, "--node=1")
        addition.result()
    assert len(set(get_file_system_ids(cluster).values())) == 3


def test_the_id_of_a_removed_share_is_not_reused(create_volume, start_cluster, connect):
    old, new = create_volume("old", "cad"), create_volume("new", "cad")
    cluster = start_cluster(2)
    add_share(cluster, "cad", old / "cad")
    old_id = get_file_system_ids(cluster)["cad"]
    with open_exclusively(connect(cluster, 0), "cad"):
        cluster.run_cli("share", "remove", "cad")
        refusal = add_share(cluster, "cad", new / "cad", f"--file-system-id={old_id}", check=False)
        assert "was used by a removed share" in refusal.stderr
        add_share(cluster, "cad", new / "cad")
        assert open_exclusively(connect(cluster, 1), "cad").read(0, 9) == b"new"


@pytest.mark.parametrize("new_name", ["cad", "renamed"])
def test_a_share_that_is_added_again_keeps_its_locks(
        create_volume, start_cluster, connect, new_name):
    old, volume = create_volume("old"), create_volume("volume", "cad")
    cluster = start_cluster(2)
    add_share(cluster, "old", old)
    add_share(cluster, "cad", volume / "cad")
    cluster.run_cli("share", "remove", "old")
    with open_exclusively(connect(cluster, 1), "cad"):
        cluster.run_cli("share", "remove", "cad")
        add_share(cluster, "new", (volume / "cad").rename(volume / new_name))
        assert get_outcome(open_exclusively, connect(cluster, 0), "new") == "SHARING_VIOLATION"


def test_a_restore_keeps_the_ids_of_open_files(create_volume, start_cluster, connect, tmp_path):
    first, second = create_volume("first", "cad"), create_volume("second", "other", "hr")
    cluster = start_cluster(2)
    add_share(cluster, "cad", first / "cad")
    cluster.run_cli("db", "backup", tmp_path / "backup")
    cluster.run_cli("share", "remove", "cad")
    add_share(cluster, "hr", second / "hr")
    add_share(cluster, "cad", first / "cad")
    with open_exclusively(connect(cluster, 0), "cad"), open_exclusively(connect(cluster, 0), "hr"):
        cluster.run_cli("db", "restore", tmp_path / "backup", "--with-identities")
        add_share(cluster, "hr", second / "hr")
        for share in ["cad", "hr"]:
            assert get_outcome(open_exclusively, connect(cluster, 1), share) == "SHARING_VIOLATION"


@pytest.mark.parametrize("is_restore", [True, False])
def test_fencing_tokens_increase_after_a_new_registration(
        create_volume, start_cluster, tmp_path, is_restore):
    volume = create_volume("first", "jobs", "other")
    cluster = start_cluster(2)
    add_share(cluster, "jobs", volume / "jobs")
    cluster.run_cli("db", "backup", tmp_path / "backup")
    add_share(cluster, "other", volume / "other")
    token = max(read_token(cluster) for _ in range(10))
    earlier_id = get_file_system_ids(cluster)["jobs"]
    if is_restore:
        cluster.run_cli("db", "restore", tmp_path / "backup", "--with-identities")
    else:
        cluster.run_cli("share", "remove", "jobs")
        cluster.run_cli("share", "remove", "other")
        add_share(cluster, "jobs", volume / "jobs")
    assert read_token(cluster) > token
    # A disconnected durable handle has the ID in its key, although no node uses the share.
    assert not is_restore or get_file_system_ids(cluster)["jobs"] == earlier_id


@pytest.mark.parametrize("change", ["new_id", "adopted_second_mount", "added_second_mount"])
def test_fencing_tokens_increase_after_a_requested_change_of_the_id(
        fuse_support, tmp_path, exit_stack, start_cluster, change):
    mounts = [exit_stack.enter_context(SlowStorage(tmp_path / "backing", tmp_path / name))
              .mount_point for name in ("first", "second")]
    cluster = start_cluster(2)
    for name in ("jobs", "other"):
        (mounts[0] / name).mkdir()
    add_share(cluster, "other", mounts[0] / "other", "--file-system-id=10")
    if change == "new_id":
        add_share(cluster, "jobs", mounts[0] / "jobs")
    else:
        add_share(cluster, "jobs", mounts[1] / "jobs", "--file-system-id=20")

    token = max(read_token(cluster) for _ in range(10))
    if change == "added_second_mount":
        cluster.run_cli("share", "remove", "jobs")
        add_share(cluster, "jobs", mounts[1] / "jobs", "--file-system-id=10")
    else:
        cluster.run_cli("share", "set", "jobs", "--adopt-directory",
                        f"--file-system-id={20 if change == 'new_id' else 10}")
    assert read_token(cluster) > token


def change_id(cluster, share="jobs", node_id=0):
    return cluster.run_cli("share", "set", share, "--adopt-directory", "--file-system-id=20",
                           f"--node={node_id}", check=False)


# A change of the ID appends these entries to the cluster log.
VIEW_INDEX, COMMIT_INDEX = range(2)


def interrupt_id_change(cluster, storage):
    """Kills node 0 after its change of the ID has asked the nodes."""
    with concurrent.futures.ThreadPoolExecutor() as executor:
        with storage.add_rule("link", path="cluster/log/*", block=True,
                              skip_count=VIEW_INDEX) as rule:
            executor.submit(change_id, cluster)
            rule.wait_until_blocked()
            cluster.kill_node(0)


def fill_cluster_volume(storage):
    return storage.add_rule("create", path="cluster/temporary/*", error=errno.ENOSPC)


@pytest.mark.parametrize("entry_index", [VIEW_INDEX, COMMIT_INDEX])
@pytest.mark.parametrize("promise, node_id", [
    ("share_mode", 0), ("share_mode", 1), ("fencing_token", 0)])
def test_client_that_connects_during_a_change_of_the_id_keeps_its_promises(
        start_slow_cluster, create_volume, exit_stack, promise, node_id, entry_index):
    cluster, storage = start_slow_cluster(2)
    add_share(cluster, "jobs", create_volume("first", "jobs") / "jobs", "--file-system-id=10")
    session = exit_stack.enter_context(cluster.connect(node_id))
    executor = exit_stack.enter_context(concurrent.futures.ThreadPoolExecutor())
    with storage.add_rule("link", path="cluster/log/*", block=True, skip_count=entry_index) as rule:
        change = executor.submit(change_id, cluster)
        rule.wait_until_blocked()
        opening = executor.submit(session.open, "jobs", "file", "rw", share_mode="rwd",
                                  fencing_tokens=True)
        # The open may wait for the blocked entry. The promises hold in either order.
        concurrent.futures.wait([opening], timeout=0.5)
    handle = opening.result()
    assert change.result().returncode == 0 or "clients use" in change.result().stderr
    for _ in range(10):
        token = handle.lock(0, 1)
        handle.unlock(0, 1)
    if promise == "share_mode":
        other = exit_stack.enter_context(cluster.connect(1 - node_id))
        assert get_outcome(open_exclusively, other, "jobs") == "SHARING_VIOLATION"
    else:
        handle.close()
        assert read_token(cluster) > tuple(token)


def test_a_share_is_served_after_a_node_dies_during_a_change_of_its_id(
        start_slow_cluster, create_volume, exit_stack):
    cluster, storage = start_slow_cluster(3)
    add_share(cluster, "jobs", create_volume("first", "jobs") / "jobs", "--file-system-id=10")
    interrupt_id_change(cluster, storage)
    first, second = (exit_stack.enter_context(cluster.connect(node_id)) for node_id in (1, 2))
    with open_exclusively(first, "jobs"):
        assert get_outcome(open_exclusively, second, "jobs") == "SHARING_VIOLATION"


def test_a_share_is_served_after_a_change_of_its_id_has_filled_the_cluster_volume(
        start_slow_cluster, create_volume, exit_stack):
    cluster, storage = start_slow_cluster(2)
    add_share(cluster, "jobs", create_volume("first", "jobs") / "jobs", "--file-system-id=10")
    executor = exit_stack.enter_context(concurrent.futures.ThreadPoolExecutor())
    with storage.add_rule("link", path="cluster/log/*", block=True) as rule:
        change = executor.submit(change_id, cluster)
        rule.wait_until_blocked()
        exit_stack.enter_context(fill_cluster_volume(storage))
    assert "is full" in change.result().stderr
    first, second = (exit_stack.enter_context(cluster.connect(node_id)) for node_id in (0, 1))
    with open_exclusively(first, "jobs"):
        assert get_outcome(open_exclusively, second, "jobs") == "SHARING_VIOLATION"


def test_a_share_is_served_on_a_full_volume_after_an_interrupted_change_of_its_id(
        start_slow_cluster, create_volume, connect):
    with run_set_up():
        cluster, storage = start_slow_cluster(3)
        add_share(cluster, "jobs", create_volume("first", "jobs") / "jobs", "--file-system-id=10")
        interrupt_id_change(cluster, storage)
        wait_until(lambda: 0 not in cluster.get_active_node_ids())
    with fill_cluster_volume(storage):
        assert get_outcome(open_exclusively, connect(cluster, 1), "jobs") == "SUCCESS"


def test_a_node_that_hangs_during_a_change_of_the_id_delays_no_connect(
        start_slow_cluster, create_volume, exit_stack):
    with run_set_up():
        cluster, storage = start_slow_cluster(3, arguments=[
            f"--set={setting}" for setting in (
                "testing.kill_timer=false", "cluster.fencing=command",
                'cluster.fence_agent=["/bin/false"]', "2:testing.host_id=host-2")])
        add_share(cluster, "jobs", create_volume("first", "jobs") / "jobs", "--file-system-id=10")
        session = exit_stack.enter_context(cluster.connect(1))
        pid = cluster.get_node_status(2)["pid"]
        executor = exit_stack.enter_context(concurrent.futures.ThreadPoolExecutor())
        with storage.add_rule("link", path="cluster/log/*", block=True,
                              skip_count=VIEW_INDEX) as rule:
            executor.submit(change_id, cluster, node_id=2)
            rule.wait_until_blocked()
            start_time = time.monotonic()
            # Its thread in the blocked call stops only after the rule has ended.
            os.kill(pid, signal.SIGSTOP)
            exit_stack.callback(os.kill, pid, signal.SIGCONT)
    session.listdir("jobs")
    assert time.monotonic() - start_time < 2


def test_open_that_enters_a_nested_volume_during_a_restore_keeps_its_share_mode(
        create_volume, start_slow_cluster, tmp_path, exit_stack):
    cluster, storage = start_slow_cluster(2)
    path = create_volume("first", "jobs") / "jobs"
    add_share(cluster, "jobs", path)
    cluster.run_cli("db", "backup", tmp_path / "backup")
    nested = exit_stack.enter_context(SlowStorage(tmp_path / "backing", path / "nested"))
    (nested.mount_point / "file").write_text("data")
    cluster.run_cli("doctor", check=False)  # Registers the nested volume.
    first, second = (exit_stack.enter_context(cluster.connect(node_id)) for node_id in (1, 0))
    executor = exit_stack.enter_context(concurrent.futures.ThreadPoolExecutor())
    # The restore, the share's registration and a view precede the nested volume's registration.
    with storage.add_rule("link", path="cluster/log/*", block=True, skip_count=3) as commit:
        with nested.add_rule("getxattr", "listxattr", block=True, skip_count=2,
                             max_count=1) as verification:
            opening = executor.submit(open_exclusively, first, "jobs", "nested/file")
            verification.wait_until_blocked()
            restore = executor.submit(cluster.run_cli, "--node=0", "db", "restore",
                                      tmp_path / "backup", "--with-identities")
            commit.wait_until_blocked()
        # The open may wait for the blocked entry. The share mode holds in either order.
        concurrent.futures.wait([opening], timeout=1)
    restore.result()
    with opening.result():
        assert get_outcome(open_exclusively, second, "jobs", "nested/file") == "SHARING_VIOLATION"


def test_a_copy_on_another_volume_is_refused_until_it_is_adopted(
        create_volume, start_cluster, connect, exit_stack):
    first, second = create_volume("first", "hr", "public"), create_volume("second", "public")
    cluster = start_cluster(2)
    add_share(cluster, "hr", first / "hr")
    add_share(cluster, "public", first / "public")
    with open_exclusively(connect(cluster, 0), "hr"):
        subprocess.run(["cp", "--archive", first / "public", second], check=True)
        bind_directory(exit_stack, second / "public", first / "public")
        session = connect(cluster, 1)
        assert get_outcome(session.listdir, "public") == "BAD_NETWORK_NAME"
        wait_until(lambda: "different file systems" in cluster.get_node_status(1).get(
            "storage_error", ""))
        assert "different file systems" in get_storage_problems(cluster)[0]["description"]

        # That would give the open file of `hr` a second key.
        assert cluster.run_cli("share", "set", "hr", "--adopt-directory", check=False).returncode
        cluster.run_cli("share", "set", "public", "--adopt-directory")
        assert get_outcome(open_exclusively, session, "public") == "SUCCESS"
        assert get_outcome(open_exclusively, session, "hr") == "SHARING_VIOLATION"
    assert get_storage_problems(cluster) == []
    wait_until(lambda: "storage_error" not in cluster.get_node_status(1))


def test_shares_that_are_copied_to_one_volume_get_one_id(
        create_volume, start_cluster, connect, exit_stack):
    first, second = create_volume("first", "cad"), create_volume("second", "hr")
    cluster = start_cluster(2)
    add_share(cluster, "cad", first / "cad")
    add_share(cluster, "hr", second / "hr")
    subprocess.run(["cp", "--archive", second / "hr", first], check=True)
    (first / "hr/link").hardlink_to(first / "cad/file")
    bind_directory(exit_stack, first / "hr", second / "hr")
    assert get_outcome(connect(cluster).listdir, "hr") == "BAD_NETWORK_NAME"
    cluster.run_cli("share", "set", "hr", "--adopt-directory")
    with open_exclusively(connect(cluster, 0), "cad"):
        assert get_outcome(
            open_exclusively, connect(cluster, 1), "hr", "link") == "SHARING_VIOLATION"


def test_a_second_mount_of_network_storage_has_the_same_locks(
        mount_slow_storage, start_cluster, connect):
    first, second = mount_slow_storage(), mount_slow_storage()
    (first.mount_point / "cad").mkdir()
    (first.mount_point / "cad/file").touch()
    cluster = start_cluster(2)
    add_share(cluster, "all", first.mount_point)
    with first.add_rule("opendir", error=errno.EIO):
        assert add_share(cluster, "cad", second.mount_point / "cad", check=False).returncode != 0
    add_share(cluster, "cad", second.mount_point / "cad")
    with open_exclusively(connect(cluster, 0), "all", "cad/file"):
        assert get_outcome(open_exclusively, connect(cluster, 1), "cad") == "SHARING_VIOLATION"
    assert get_storage_problems(cluster) == []


@pytest.mark.parametrize("order", [1, -1], ids=["outer_first", "inner_first"])
def test_a_second_mount_of_a_subdirectory_has_the_same_locks(
        mount_slow_storage, start_cluster, connect, exit_stack, tmp_path, order):
    outer = mount_slow_storage()
    inner = exit_stack.enter_context(
        SlowStorage(outer.backing_directory / "teams/cad", tmp_path / "engineering"))
    (inner.mount_point / "file").touch()
    cluster = start_cluster(2)
    for name, storage in [("all", outer), ("cad", inner)][::order]:
        add_share(cluster, name, storage.mount_point)
    with open_exclusively(connect(cluster, 0), "all", "teams/cad/file"):
        assert get_outcome(open_exclusively, connect(cluster, 1), "cad") == "SHARING_VIOLATION"


def test_a_mount_that_is_too_large_to_compare_needs_an_explicit_id(
        mount_slow_storage, start_cluster, exit_stack, tmp_path):
    first = mount_slow_storage()
    second = exit_stack.enter_context(SlowStorage(tmp_path / "backing", tmp_path / "second"))
    for index in range(2100):
        (first.backing_directory / str(index)).touch()
    cluster = start_cluster(1)
    add_share(cluster, "first", first.mount_point)
    result = add_share(cluster, "second", second.mount_point, check=False)
    assert result.returncode != 0 and "cannot compare" in result.stderr
    add_share(cluster, "second", second.mount_point, "--file-system-id=77")


def test_a_deep_mount_of_another_capacity_gets_no_locks_of_its_own(
        mount_slow_storage, start_cluster, connect, exit_stack, tmp_path):
    """A failing `statfs` makes the capacities differ, as a quota does on CephFS or NFS."""
    outer = mount_slow_storage()
    for index in range(2100):  # More entries than `share add` searches.
        (outer.backing_directory / str(index)).touch()
    inner = exit_stack.enter_context(
        SlowStorage(outer.backing_directory / "teams/cad", tmp_path / "engineering"))
    (inner.mount_point / "file").touch()
    cluster = start_cluster(2)
    add_share(cluster, "all", outer.mount_point)
    with outer.add_rule("statfs", error=errno.EIO):
        result = add_share(cluster, "cad", inner.mount_point, check=False)
    option = f"--file-system-id={get_file_system_ids(cluster)['all']}"
    assert result.returncode != 0 and option in result.stderr
    add_share(cluster, "cad", inner.mount_point, option)
    with open_exclusively(connect(cluster, 0), "all", "teams/cad/file"):
        assert get_outcome(open_exclusively, connect(cluster, 1), "cad") == "SHARING_VIOLATION"


def test_a_third_mount_that_matches_only_the_second_is_served(
        mount_slow_storage, start_cluster, connect, exit_stack, tmp_path):
    second, third = mount_slow_storage(), mount_slow_storage()
    first = exit_stack.enter_context(
        SlowStorage(second.backing_directory / "teams/cad", tmp_path / "engineering"))
    (first.mount_point / "file").touch()
    (third.mount_point / "hr").mkdir()
    cluster = start_cluster(2)
    add_share(cluster, "cad", first.mount_point)
    add_share(cluster, "teams", second.mount_point / "teams")
    add_share(cluster, "all", third.mount_point)
    with open_exclusively(connect(cluster, 0), "cad"):
        assert get_outcome(
            open_exclusively, connect(cluster, 1), "all", "teams/cad/file") == "SHARING_VIOLATION"
    assert get_storage_problems(cluster) == []


@pytest.mark.parametrize("is_share", [False, True])
def test_a_volume_inside_a_mount_of_its_type_is_no_second_mount(
        fuse_support, start_cluster, connect, exit_stack, tmp_path, is_share):
    def mount_volume(name, mount_point):
        backing_directory = mount_tmpfs(exit_stack, tmp_path / name)
        (backing_directory / "file").write_text(name)
        return exit_stack.enter_context(SlowStorage(backing_directory, mount_point)).mount_point

    outer = mount_volume("outer", tmp_path / "mount")
    cluster = start_cluster(1)
    add_share(cluster, "all", outer)
    inner = mount_volume("inner", outer / "hr")
    assert (inner / "file").stat().st_ino == (outer / "file").stat().st_ino
    if is_share:
        add_share(cluster, "hr", inner)
    session = connect(cluster)
    with open_exclusively(session, "all") as first:
        assert first.read(0, 10) == b"outer"
        with open_exclusively(session, "all", "hr/file") as second:
            assert second.read(0, 10) == b"inner"


@pytest.mark.parametrize("obstacle", ["size", "error"])
def test_a_nested_volume_needs_an_explicit_id_beside_a_mount_that_cannot_be_searched(
        mount_slow_storage, start_cluster, connect, exit_stack, tmp_path, obstacle):
    outer = mount_slow_storage()
    for index in range(2100 if obstacle == "size" else 1):
        (outer.backing_directory / f"project-{index}").mkdir()
    cluster = start_cluster(1)
    add_share(cluster, "all", outer.mount_point)
    if obstacle == "error":
        outer.add_rule("opendir", path="project-0", error=errno.EIO)
    for share, directory in [("data", cluster.share_directory), ("all", outer.mount_point)]:
        nested = exit_stack.enter_context(SlowStorage(tmp_path / share, directory / "hr"))
        (nested.backing_directory / "file").touch()
        assert get_outcome(connect(cluster).listdir, share, "hr") == "ACCESS_DENIED"
        wait_until(lambda: "file-system-id" in cluster.get_node_status(0).get("storage_error", ""))
        add_share(cluster, "hr", nested.mount_point, f"--file-system-id={70 + len(share)}")
        assert connect(cluster).listdir(share, "hr") == ["file"]
        cluster.run_cli("share", "remove", "hr")
        assert connect(cluster).listdir(share, "hr") == ["file"]


def test_nested_mount_of_another_capacity_has_the_same_locks(
        mount_slow_storage, start_cluster, connect, exit_stack):
    """A failing `statfs` makes the capacities differ, as a quota does on CephFS or NFS."""
    outer = mount_slow_storage()
    for index in range(2100):  # More entries than `share add` searches.
        (outer.backing_directory / str(index)).touch()
    cluster = start_cluster(2)
    add_share(cluster, "all", outer.mount_point)
    inner = exit_stack.enter_context(
        SlowStorage(outer.backing_directory / "teams/cad", outer.mount_point / "engineering"))
    (inner.mount_point / "file").touch()
    session = connect(cluster, 1)
    with outer.add_rule("statfs", error=errno.EIO):
        assert get_outcome(session.listdir, "all", "engineering") == "ACCESS_DENIED"
    add_share(cluster, "cad", inner.mount_point,
              f"--file-system-id={get_file_system_ids(cluster)['all']}")
    with open_exclusively(connect(cluster, 0), "all", "teams/cad/file"):
        assert get_outcome(
            open_exclusively, session, "all", "engineering/file") == "SHARING_VIOLATION"


def test_a_share_needs_an_explicit_id_beside_a_slow_mount_of_another_capacity(
        mount_slow_storage, start_cluster, exit_stack, tmp_path):
    first = mount_slow_storage()
    second = exit_stack.enter_context(
        SlowStorage(mount_tmpfs(exit_stack, tmp_path / "backing"), tmp_path / "second"))
    for index in range(1900):  # Below the limit of entries, so the search's timeout ends it.
        (first.backing_directory / str(index)).mkdir()
    cluster = start_cluster(1)
    add_share(cluster, "first", first.mount_point)
    first.set_delay(0.005)
    result = add_share(cluster, "second", second.mount_point, check=False)
    assert result.returncode != 0 and "cannot be searched completely" in result.stderr
    add_share(cluster, "second", second.mount_point, "--file-system-id=77")
    assert len(set(get_file_system_ids(cluster).values())) == 3


def test_a_failed_call_gives_a_nested_volume_no_second_id(
        fuse_support, start_cluster, connect, tmp_path, exit_stack):
    cluster = start_cluster(2)
    storage = exit_stack.enter_context(
        SlowStorage(tmp_path / "backing", cluster.share_directory / "volume"))
    (storage.mount_point / "cad").mkdir()
    (storage.mount_point / "cad/file").touch()
    add_share(cluster, "cad", storage.mount_point / "cad")
    session = connect(cluster, 1)
    with storage.add_rule("opendir", path="cad", error=errno.EIO):
        get_outcome(session.stat, "data", "volume")
    with open_exclusively(connect(cluster, 0), "cad"):
        assert get_outcome(
            open_exclusively, session, "data", "volume/cad/file") == "SHARING_VIOLATION"


def test_a_volume_at_two_mount_points_has_one_id(
        create_volume, start_cluster, connect, exit_stack):
    volume = create_volume("volume", "cad")
    cluster = start_cluster(2)
    for name in ["a", "b"]:
        bind_directory(exit_stack, volume / "cad", cluster.share_directory / name)
    with open_exclusively(connect(cluster, 0), "data", "a/file"):
        other = connect(cluster, 1)
        assert get_outcome(open_exclusively, other, "data", "b/file") == "SHARING_VIOLATION"
        add_share(cluster, "cad", volume / "cad")
        assert get_outcome(open_exclusively, other, "cad") == "SHARING_VIOLATION"


@pytest.mark.parametrize("was_entered", [True, False])
def test_the_directory_below_a_missing_nested_mount_is_not_served(
        fuse_support, start_cluster, connect, exit_stack, was_entered):
    cluster = start_cluster(2)
    path = mount_tmpfs(exit_stack, cluster.share_directory / "volume")
    if was_entered:
        connect(cluster).listdir("data", "volume")
    else:
        assert get_storage_problems(cluster) == []
    cluster.stop()
    subprocess.run(["umount", path], check=True)
    path.chmod(0o777)
    cluster.start()
    session = connect(cluster, 0)
    assert session.listdir("data") == ["volume"]
    assert get_outcome(session.mkdir, "data", "volume/new") == "ACCESS_DENIED"
    assert get_outcome(session.delete, "data", "volume") == "ACCESS_DENIED"
    wait_until(lambda: "not mounted" in cluster.get_node_status(0).get("storage_error", ""))
    assert "not mounted" in get_storage_problems(cluster)[0]["description"]

    cluster.run_cli("share", "set", "data", "--adopt-directory")
    session.mkdir("data", "volume/new")
    assert get_storage_problems(cluster) == []
    wait_until(lambda: "storage_error" not in cluster.get_node_status(0), timeout=5)


def test_a_replaced_nested_volume_is_served_once_it_is_adopted(
        fuse_support, start_cluster, connect, exit_stack):
    cluster = start_cluster(2)
    path = mount_tmpfs(exit_stack, cluster.share_directory / "volume")
    (path / "file").write_text("old")
    with open_exclusively(connect(cluster, 0), "data", "volume/file") as old_file:
        (mount_tmpfs(exit_stack, path) / "file").write_text("new")
        session = connect(cluster, 1)
        assert get_outcome(session.listdir, "data", "volume") == "ACCESS_DENIED"
        cluster.run_cli("share", "set", "data", "--adopt-directory")
        assert open_exclusively(session, "data", "volume/file").read(0, 9) == b"new"
        assert old_file.read(0, 9) == b"old"


@pytest.mark.parametrize("share, directory", [("cad", ""), ("data", "volume/")])
def test_open_directories_never_move_below_a_nested_mount(
        fuse_support, start_cluster, connect, tmp_path, share, directory):
    cluster = start_cluster(1)
    path = cluster.share_directory / "volume"
    session = connect(cluster)
    with SlowStorage(tmp_path / "backing", path):
        add_share(cluster, "cad", path)
        session.listdir("cad")
        session.listdir("data", "volume")
    path.chmod(0o777)
    wait_until(lambda: "storage_error" in cluster.get_node_status(0), timeout=10)
    assert get_outcome(session.mkdir, share, directory + "during") != "SUCCESS"
    with SlowStorage(tmp_path / "backing", path):
        wait_until(lambda: "storage_error" not in cluster.get_node_status(0))
        session.mkdir(share, directory + "after")
    assert [entry.name for entry in (tmp_path / "backing").iterdir()] == ["after"]


def test_a_renamed_directory_keeps_its_locks_beside_its_old_share(
        create_volume, start_cluster, connect):
    volume = create_volume("volume", "cad")
    cluster = start_cluster(2)
    add_share(cluster, "cad", volume / "cad")
    with open_exclusively(connect(cluster, 1), "cad"):
        add_share(cluster, "new", (volume / "cad").rename(volume / "new"))
        assert get_outcome(open_exclusively, connect(cluster, 0), "new") == "SHARING_VIOLATION"


@pytest.mark.parametrize("arguments", [[], ["--file-system-id=1"]])
def test_a_share_that_moves_to_a_second_mount_keeps_its_locks(
        mount_slow_storage, start_cluster, connect, arguments):
    first, second = mount_slow_storage(), mount_slow_storage()
    (first.mount_point / "file").touch()
    cluster = start_cluster(2)
    add_share(cluster, "cad", first.mount_point)
    with open_exclusively(connect(cluster, 1), "cad"):
        cluster.run_cli("share", "remove", "cad")
        add_share(cluster, "new", second.mount_point, *arguments)
        assert get_outcome(open_exclusively, connect(cluster, 0), "new") == "SHARING_VIOLATION"


def test_network_storage_is_not_added_while_another_share_is_unmounted(
        fuse_support, start_cluster, tmp_path):
    cluster = start_cluster(1)
    with SlowStorage(tmp_path / "backing", tmp_path / "first"):
        add_share(cluster, "first", tmp_path / "first")
    with SlowStorage(tmp_path / "backing", tmp_path / "second"):
        result = add_share(cluster, "second", tmp_path / "second", check=False)
    assert 'share="first", whose directory is missing' in result.stderr


def test_a_second_mount_hides_no_copy(
        create_volume, mount_slow_storage, start_cluster, connect, exit_stack):
    first, second = mount_slow_storage().mount_point, mount_slow_storage().mount_point
    cluster = start_cluster(2)
    for name in ["hr", "public"]:
        (first / name).mkdir()
        add_share(cluster, name, first / name)
    add_share(cluster, "alias", second / "hr")
    volume = create_volume("volume")
    subprocess.run(["cp", "--archive", first / "public", volume], check=True)
    bind_directory(exit_stack, volume / "public", first / "public")
    assert get_outcome(connect(cluster).listdir, "public") == "BAD_NETWORK_NAME"
    cluster.run_cli("share", "set", "public", "--adopt-directory")
    ids = get_file_system_ids(cluster)
    assert ids["hr"] == ids["alias"] != ids["public"]


def test_a_copy_does_not_get_the_id_of_the_originals_open_files(
        create_volume, start_cluster, connect, exit_stack):
    old, new = create_volume("old", "cad"), create_volume("new", "cad")
    cluster = start_cluster(2)
    add_share(cluster, "cad", old / "cad")
    with open_exclusively(connect(cluster, 0), "cad"):
        subprocess.run(["cp", "--archive", old / "cad", new], check=True)
        bind_directory(exit_stack, new / "cad", old / "cad")
        session = connect(cluster, 1)
        assert get_outcome(open_exclusively, session, "cad") == "BAD_NETWORK_NAME"
        cluster.run_cli("share", "set", "cad", "--adopt-directory")
        assert get_outcome(open_exclusively, session, "cad") == "SUCCESS"


def test_the_directory_below_a_missing_bind_mount_is_not_served(
        fuse_support, start_cluster, connect, exit_stack):
    cluster = start_cluster(1)
    source, path = cluster.share_directory.with_name("scans"), cluster.share_directory / "scans"
    source.mkdir()
    bind_directory(exit_stack, source, path)
    assert get_storage_problems(cluster) == []
    connect(cluster).mkdir("data", "scans/first")
    subprocess.run(["umount", "--lazy", path], check=True)
    assert get_outcome(connect(cluster).mkdir, "data", "scans/second") == "ACCESS_DENIED"
    assert "not mounted" in get_storage_problems(cluster)[0]["description"]


def test_a_nested_volume_without_space_for_an_id_is_served_and_can_be_replaced(
        fuse_support, start_cluster, connect, exit_stack, tmp_path):
    cluster = start_cluster(2)
    path = cluster.share_directory / "volume"
    handles = []
    for node_id, name in enumerate(["old", "new"]):
        storage = exit_stack.enter_context(SlowStorage(tmp_path / name, path))
        storage.add_rule("setxattr", error=errno.ENOSPC)
        (path / name).touch()
        if handles:
            cluster.run_cli("share", "set", "data", "--adopt-directory")
        handles.append(open_exclusively(connect(cluster, node_id), "data", f"volume/{name}"))
    assert connect(cluster, 0).listdir("data", "volume") == ["new"]
    assert os.listxattr(path) == []


def test_a_directory_above_a_nested_volume_cannot_be_renamed(
        fuse_support, start_cluster, connect, exit_stack):
    cluster = start_cluster(1)
    session = connect(cluster)
    session.mkdir("data", "current")
    mount_tmpfs(exit_stack, cluster.share_directory / "current/scans")
    assert get_storage_problems(cluster) == []
    assert get_outcome(session.rename, "data", "current", "2026") == "ACCESS_DENIED"


def test_doctor_answers_for_a_thousand_shares(create_volume, start_cluster, connect):
    volume = create_volume("volume")
    cluster = start_cluster(1)
    session = connect(cluster)
    for index in range(1000):
        (volume / str(index)).mkdir()
        session.administer("share_set", create=True, name=str(index), path=str(volume / str(index)))
    result = cluster.run_cli("doctor", check=False)
    assert result.returncode == 0, result.stdout


def test_doctor_examines_every_share_on_slow_storage(
        fuse_support, start_cluster, connect, exit_stack, tmp_path):
    cluster = start_cluster(2)
    storage = exit_stack.enter_context(SlowStorage(tmp_path / "backing", tmp_path / "mount"))
    session = connect(cluster)
    for index in range(100):
        path = storage.mount_point / str(index)
        path.mkdir()
        session.administer("share_set", create=True, name=str(index), path=str(path))
    for index in (0, 50, 99):
        (storage.mount_point / str(index)).rename(storage.mount_point / f"moved{index}")
    storage.set_delay(0.005)
    report = json.loads(cluster.run_cli("doctor", "--json", check=False).stdout)
    storage.set_delay(0)
    assert sorted((problem["node"], re.findall(r'share "(\d+)"', problem["description"])[:1])
                  for problem in report["problems"]) == [
        (node_id, [name]) for node_id in (0, 1) for name in ("0", "50", "99")], report


def test_doctor_names_a_blocked_share(fuse_support, start_cluster, exit_stack, tmp_path):
    cluster = start_cluster(1)
    storage = exit_stack.enter_context(SlowStorage(tmp_path / "backing", tmp_path / "mount"))
    add_share(cluster, "cad", storage.mount_point)
    with storage.add_rule(block=True):
        output = cluster.run_cli("doctor", check=False).stdout
    assert "FAIL  storage" in output and 'share "cad" gave no answer' in output


@pytest.mark.parametrize("has_same_root_inode", [False, True])
def test_a_copy_on_network_storage_does_not_get_the_id_of_open_files(
        fuse_support, start_cluster, connect, exit_stack, tmp_path, has_same_root_inode):
    cluster = start_cluster(2)
    old = exit_stack.enter_context(SlowStorage(tmp_path / "old", tmp_path / "mount"))
    (old.mount_point / "file").touch()
    add_share(cluster, "cad", old.mount_point)
    with open_exclusively(connect(cluster, 0), "cad"):
        if has_same_root_inode:
            subprocess.run(["cp", "--archive", tmp_path / "old/file", tmp_path], check=True)
            (tmp_path / "old/file").rename(tmp_path / "original")
            (tmp_path / "file").rename(tmp_path / "old/file")
        else:
            subprocess.run(["cp", "--archive", tmp_path / "old", tmp_path / "new"], check=True)
        copy = tmp_path / ("old" if has_same_root_inode else "new")
        exit_stack.enter_context(SlowStorage(copy, tmp_path / "mount"))
        session = connect(cluster, 1)
        assert get_outcome(session.listdir, "cad") == "BAD_NETWORK_NAME"
        cluster.run_cli("share", "set", "cad", "--adopt-directory")
        assert get_outcome(open_exclusively, session, "cad") == "SUCCESS"


def test_a_node_that_gets_a_peer_adopts_no_mount(
        fuse_support, start_cluster, connect, exit_stack):
    cluster = start_cluster(1)
    cluster.run_cli("cluster", "add-node", "--dir", cluster.directory, "--host", "127.0.0.2")
    peer = exit_stack.enter_context(subprocess.Popen(
        [get_program_path("godwitd"), "--config", cluster.directory / "nodes/1/godwitd.toml"]))
    exit_stack.callback(peer.kill)
    wait_until(lambda: cluster.get_active_node_ids() == {0, 1})
    mount_tmpfs(exit_stack, cluster.share_directory)
    assert get_outcome(connect(cluster, 0).listdir, "data") == "BAD_NETWORK_NAME"
