"""Deletions on a full volume that has both the cluster directory and the share."""

import contextlib
import os
import subprocess

import godwit
import pytest

from local_cluster import LocalCluster
from name_helpers import get_status


def fill_volume(path):
    with path.open("ab", buffering=0) as file, contextlib.suppress(OSError):
        while file.write(bytes(4096)):
            pass


@pytest.fixture
def small_cluster(tmp_path, exit_stack):
    storage = tmp_path / "storage"
    storage.mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16m", "tmpfs", storage]).returncode:
        pytest.skip("mounting a tmpfs needs root")
    exit_stack.callback(subprocess.run, ["umount", "--lazy", storage])
    cluster = LocalCluster(tmp_path, 1)
    exit_stack.callback(cluster.stop)
    cluster.start()
    return cluster


def create_private_files(cluster, file_count):
    directory = cluster.share_directory
    directory.chmod(0o775)  # Files of mode 0644 count as private in it.
    names = [f"file{index}" for index in range(file_count)]
    for name in names:
        (directory / name).write_bytes(b"content")
        (directory / name).chmod(0o644)
    cluster.run_cli("share", "refresh", "data")
    return names


def delete_on_full_volume(cluster, session, name):
    fill_volume(cluster.share_directory / "filler")  # Another program takes the freed space.
    return get_status(session.delete, "data", name)


def test_deletions_of_private_files_free_a_full_volume(small_cluster, connect):
    names = create_private_files(small_cluster, 600)
    session = connect(small_cluster)
    statuses = []
    for name in names:
        statuses.append(delete_on_full_volume(small_cluster, session, name))
        assert not (small_cluster.share_directory / name).exists(), statuses[-1]
    assert set(statuses) == {"SUCCESS"}


@pytest.mark.parametrize("uses_disposition", [False, True])
def test_node_without_a_log_deletes_a_private_file(small_cluster, connect, uses_disposition):
    [name] = create_private_files(small_cluster, 1)
    path = small_cluster.share_directory / name
    small_cluster.stop()
    filler = small_cluster.share_directory / "filler"
    fill_volume(filler)
    os.truncate(filler, filler.stat().st_size - (64 << 10))  # A log needs 128 KiB.
    small_cluster.start()
    session = connect(small_cluster)
    fill_volume(small_cluster.share_directory / "filler")
    with pytest.raises(godwit.Error, match="UNEXPECTED_IO_ERROR"):
        if uses_disposition:
            with session.open("data", name, "d") as file:
                file.set_info(is_delete_pending=True)
        else:
            session.delete("data", name)
    assert not path.exists()
    (small_cluster.share_directory / "filler").unlink()
    session.open("data", name, "w", disposition="create").close()
    assert path.stat().st_mode & 0o777 == 0o644


def test_private_deletions_leave_space_for_other_intents(small_cluster, connect):
    shared_path = small_cluster.share_directory / "shared"
    shared_path.touch()
    shared_path.chmod(0o664)
    names = create_private_files(small_cluster, 300)
    session = connect(small_cluster)
    for name in names:
        delete_on_full_volume(small_cluster, session, name)
    fill_volume(small_cluster.share_directory / "filler")
    with session.open("data", "shared", "d") as file:
        file.set_info(is_delete_pending=True)
