"""Creation times on storage that reports no birth time."""

import os

import pytest

OLD_TIME = 1_500_000_000 * 10**9


@pytest.mark.parametrize("change", ["write", "overwrite", "time"])
def test_change_of_an_existing_file_keeps_it(start_slow_cluster, connect, change):
    cluster, _ = start_slow_cluster(2)
    (cluster.share_directory / "file").write_bytes(b"old")
    os.utime(cluster.share_directory / "file", ns=(OLD_TIME, OLD_TIME))
    editor, reader = connect(cluster, 0), connect(cluster, 1)
    assert reader.stat("data", "file").creation_time == OLD_TIME
    with editor.open("data", "file", "m" if change == "time" else "w", "",
                     "overwrite" if change == "overwrite" else "open") as file:
        if change == "time":
            file.set_info(modification_time=OLD_TIME + 10**9)
        else:
            file.write(0, b"new")
    assert reader.stat("data", "file").creation_time == OLD_TIME


@pytest.mark.parametrize("is_directory", [False, True])
def test_new_entry_keeps_it(start_slow_cluster, connect, is_directory):
    cluster, _ = start_slow_cluster(1)
    session = connect(cluster)
    with session.open("data", "entry", "r", "rwd", "create", directory=is_directory) as file:
        creation_time = file.info.creation_time
    os.utime(cluster.share_directory / "entry", ns=(OLD_TIME, OLD_TIME))
    cluster.run_cli("share", "refresh", "data")
    assert session.stat("data", "entry").creation_time == creation_time
