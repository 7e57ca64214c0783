"""A last-write time that a handle has set before it writes."""

import os

import pytest


@pytest.mark.parametrize("cluster_fixture", ["start_cluster", "start_ceph_cluster"])
def test_time_survives_writes_a_move_and_the_close(request, connect, cluster_fixture):
    cluster = request.getfixturevalue(cluster_fixture)(2)
    time = 1_500_000_000 * 10**9
    with connect(cluster, 1).open("data", "copy", "wm", "", "create") as file:
        file.set_info(modification_time=time)
        file.write(0, bytes(1 << 20))
        cluster.run_cli("node", "drain", 1)
        for offset in range(3):
            file.write(offset, b"x")
    assert connect(cluster, 0).stat("data", "copy").modification_time == time


@pytest.mark.parametrize("size", [0, 4096])
def test_size_change_on_cephfs_sets_the_current_time(start_ceph_cluster, connect, size):
    cluster = start_ceph_cluster(1)
    session = connect(cluster)
    with session.open("data", "file", "m", "", "create") as file:
        creation_time = file.info.creation_time
        file.set_info(modification_time=10**18)
    with session.open("data", "file", "w", "") as file:
        file.truncate(size)
    assert session.stat("data", "file").modification_time >= creation_time - 10**9


def test_cephfs_keeps_the_nearest_time_that_it_can_represent(start_ceph_cluster, connect):
    session = connect(start_ceph_cluster(1))
    with session.open("data", "file", "m", "", "create") as file:
        for seconds, expected in [(-86400, 0), (5 * 10**9, 2**32 - 1)]:
            file.set_info(modification_time=seconds * 10**9)
            assert file.stat().modification_time == expected * 10**9


@pytest.mark.parametrize("earlier_times", [[], [5 * 10**18]])
def test_saved_time_survives_the_eviction_of_its_writer(start_ceph_cluster, connect, earlier_times):
    cluster = start_ceph_cluster(2)
    writer, reader = connect(cluster, 1), connect(cluster, 0, timeout=60)
    paths, times = [f"file{index}" for index in range(8)], set()
    for path in paths:
        with writer.open("data", path, "wm", "", "create") as file:
            file.write(0, b"x")
            file.flush()
            for modification_time in [*earlier_times, 10**18]:
                file.set_info(modification_time=modification_time)
            if path in paths[::2]:
                file.write(1, b"y")
            file.flush()
    cluster.kill_node(1)
    for path in paths:
        with reader.open("data", path, "r", "") as file:
            file.read(0, 1)
            times.add(file.stat().modification_time)
    assert times == {10**18}
    assert {info.modification_time for _, info in reader.scandir("data")} == {10**18}


def test_saved_time_survives_an_eviction_long_after_the_last_write(start_ceph_cluster, connect):
    """The file's previous time does not tell when it was written, as in a migrated tree."""
    cluster = start_ceph_cluster(2)
    writer, reader = connect(cluster, 1), connect(cluster, 0, timeout=60)
    paths = [f"file{index}" for index in range(8)]
    for path in paths:
        with writer.open("data", path, "wm", "", "create") as file:
            file.write(0, b"x")
            file.flush()
            os.utime(cluster.storage_directories[1] / "data" / path, (1.5e9, 1.5e9))
            file.set_info(modification_time=10**18)
            file.flush()
    cluster.kill_node(1)
    for path in paths:
        with reader.open("data", path, "r", "") as file:
            file.read(0, 1)
            assert file.stat().modification_time == 10**18
    assert any((cluster.share_directory / path).stat().st_mtime_ns > 10**18 for path in paths)

    os.utime(cluster.share_directory / paths[0], (1.2e9, 1.2e9))  # As `cp -p` does.
    with reader.open("data", paths[0], "r", "") as file:
        assert file.stat().modification_time == 12 * 10**17


def assert_change_ends_set_time(session, path, change):
    with session.open("data", path.name, "wm", "", "create") as file:
        file.write(0, b"old")
        write_time = file.stat().modification_time
        file.set_info(modification_time=10**18)
    disposition = "overwrite" if change == "overwrite" else "open"
    with session.open("data", path.name, "w", "", disposition) as file:
        if change == "write":
            file.write(0, b"new")
        elif change == "truncate":
            file.truncate(1)
        if change == "direct_write":
            path.write_bytes(b"new")
        else:  # As if the clock of the node's host were behind.
            os.utime(path, ns=(write_time, write_time))
        assert file.stat().modification_time >= write_time


def test_change_of_data_on_cephfs_ends_a_set_time(start_ceph_cluster, connect):
    cluster = start_ceph_cluster(1)
    for change in ("write", "truncate", "overwrite", "direct_write"):
        assert_change_ends_set_time(connect(cluster), cluster.share_directory / change, change)
