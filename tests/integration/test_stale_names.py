"""Requests whose cached paths, link targets or inode numbers a direct change has outdated."""

import resource
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor, wait

import godwit
import pytest

from local_cluster import LocalCluster, run_program, wait_until
from mounted_cluster import MountedCluster
from name_helpers import get_status, read_file, write_file
from slow_storage import SlowStorage

OLD_TIME = 10**18


def read_directory(directory):
    return {path.name: path.read_bytes() for path in directory.iterdir()}


@pytest.fixture
def ext4_directory(tmp_path, exit_stack):
    """A directory on a new ext4 volume, which reuses inode numbers at once."""
    image, mount_point = tmp_path / "image", tmp_path / "volume"
    mount_point.mkdir()
    subprocess.run(["mkfs.ext4", "-q", "-I", "256", image, "32M"], check=True)
    if subprocess.run(["mount", "-o", "loop", image, mount_point]).returncode:
        pytest.skip("mounting an image needs root")
    exit_stack.callback(subprocess.run, ["umount", "--lazy", mount_point], check=True)
    (mount_point / "cad").mkdir()
    return mount_point / "cad"


CHANGES = {
    "overwrite": (lambda session: write_file(session, "project/plan", b"new"), {"plan": b"new"}),
    "create": (lambda session: write_file(session, "project/notes", b"new"),
               {"plan": b"old", "notes": b"new"}),
    "delete": (lambda session: session.delete("data", "project/plan"), {}),
    "rename": (lambda session: session.rename("data", "project/plan", "project/notes"),
               {"notes": b"old"}),
    "replace": (lambda session: session.rename("data", "source", "project/plan", replace=True),
                {"plan": b"new"}),
}


@pytest.mark.parametrize("is_network_storage", [False, True])
@pytest.mark.parametrize("change", CHANGES)
def test_change_does_not_follow_directory_out_of_share(
        request, connect, change, is_network_storage):
    if is_network_storage:
        cluster, _ = request.getfixturevalue("start_slow_cluster")(1)
    else:
        cluster = request.getfixturevalue("start_cluster")(1)
    session = connect(cluster)
    session.mkdir("data", "project")
    write_file(session, "project/plan", b"old")
    write_file(session, "source", b"new")
    project, archive = cluster.share_directory / "project", cluster.share_directory.parent / "old"
    project.rename(archive)
    shutil.copytree(archive, project)
    shutil.chown(project, archive.stat().st_uid, archive.stat().st_gid)

    apply_change, expected_files = CHANGES[change]
    apply_change(session)
    assert read_directory(archive) == {"plan": b"old"}
    assert read_directory(project) == expected_files


def test_open_follows_current_target_of_replaced_link(start_slow_cluster, connect):
    cluster, _ = start_slow_cluster(1)
    session = connect(cluster)
    for name in ("first", "second"):
        write_file(session, name, name.encode())
    link = cluster.share_directory / "current"
    link.symlink_to("first")
    cluster.run_cli("share", "refresh", "data")
    assert read_file(session, "current") == b"first"
    link.unlink()
    link.symlink_to("second")
    write_file(session, "current", b"saved")
    assert [read_file(session, name) for name in ("first", "second")] == [b"first", b"saved"]


@pytest.fixture
def link_site(cluster, shared_session, test_directory):
    """A directory with `notes`, `releases/notes` and `current`, a link to `releases/v2`."""
    for path in ("releases", "releases/v2"):
        shared_session.mkdir("data", f"{test_directory}/{path}")
    for path in ("notes", "releases/notes"):
        write_file(shared_session, f"{test_directory}/{path}", path.encode())
    directory = cluster.share_directory / test_directory
    (directory / "current").symlink_to("releases/v2")
    return directory


@pytest.mark.parametrize("target, suffix", [
    ("current/../notes", ""), ("current/..", "/notes"), ("./current//../../notes", ""),
    ("../../data/{name}/notes", ""), ("current/../../../../data/{name}/releases", "/notes"),
    ("{directory}/../../data/{name}/current/../notes", "")])
def test_link_resolves_as_on_storage(shared_session, link_site, target, suffix):
    (link_site / "link").symlink_to(target.format(name=link_site.name, directory=link_site))
    expected_content = (link_site / f"link{suffix}").read_bytes()
    assert read_file(shared_session, f"{link_site.name}/link{suffix}") == expected_content


@pytest.mark.parametrize("target", [
    "../..", "../../cluster", "current/../../../../cluster", "../../cluster/../data/{name}/notes",
    "missing/../notes", "notes/../notes"])
def test_link_without_path_inside_share_is_refused(shared_session, link_site, target):
    (link_site / "link").symlink_to(target.format(name=link_site.name))
    with pytest.raises(godwit.Error) as error:
        shared_session.open("data", f"{link_site.name}/link", "r", "rwd")
    assert error.value.status.name in ("ACCESS_DENIED", "OBJECT_PATH_NOT_FOUND")


class DescriptorLimitedCluster(LocalCluster):
    """Its nodes keep fewer than 200 descriptors of idle handles."""

    def start(self):
        run_program("godwit", "cluster", "start", "--nodes", self.node_count, "--dir",
                    self.directory, "--no-restart",
                    preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024)))


@pytest.fixture
def ext4_cluster(ext4_directory, run_new_cluster):
    cluster = run_new_cluster(DescriptorLimitedCluster, 2)
    cluster.run_cli("share", "add", "cad", ext4_directory, "--write=admin")
    return cluster


def is_inode_free(directory, inode):
    probe = directory / "probe"
    probe.touch()
    is_free = probe.stat().st_ino == inode
    probe.unlink()
    return is_free


def open_removed_file(cluster, directory, session, share_mode, **options):
    """Returns a handle of `plan`, whose inode number the next new file gets."""
    handle = session.open("cad", "plan", "rwd", share_mode, "create", **options)
    for index in range(400):
        session.open("cad", f"other{index}", "r", "r", "create")
    inode = (directory / "plan").stat().st_ino
    (directory / "plan").unlink()
    wait_until(lambda: is_inode_free(directory, inode))
    cluster.run_cli("share", "refresh", "cad")
    return handle


def test_handle_of_removed_file_does_not_delete_new_file(ext4_directory, ext4_cluster, connect):
    old_handle = open_removed_file(ext4_cluster, ext4_directory, connect(ext4_cluster, 0), "rwd",
                                   delete_on_close=True)
    session = connect(ext4_cluster, 1)
    with session.open("cad", "plan", "rw", "rwd", "create") as handle:
        handle.write(0, b"saved")
        handle.flush()
        old_handle.close()
        assert not handle.stat().is_delete_pending
    assert read_file(session, "plan", "cad") == b"saved"


def test_handle_of_removed_file_does_not_refuse_new_file(ext4_directory, ext4_cluster, connect):
    open_removed_file(ext4_cluster, ext4_directory, connect(ext4_cluster, 0), "")
    session = connect(ext4_cluster, 1)
    assert get_status(write_file, session, "unrelated", b"saved", "cad") == "SUCCESS"
    assert read_file(session, "unrelated", "cad") == b"saved"


def test_lock_of_removed_file_does_not_bind_new_file(ext4_directory, ext4_cluster, connect):
    open_removed_file(ext4_cluster, ext4_directory, connect(ext4_cluster, 0), "rwd").lock(0, 10)
    with connect(ext4_cluster, 1).open("cad", "plan", "w", "rwd", "create") as handle:
        assert get_status(handle.write, 0, b"saved") == "SUCCESS"


class DescriptorLimitedMountedCluster(MountedCluster):
    def _start_command(self, node_id, command, log_path):
        return super()._start_command(node_id, ["prlimit", "--nofile=1024", *command], log_path)


def test_no_open_gets_the_first_file_of_a_repeated_creation(
        fuse_support, ext4_directory, tmp_path, exit_stack, run_new_cluster, connect):
    """A stat shows that file and a later one misses it, as office_checker.py allows."""
    # A file of the cluster directory must not get the free inode number.
    (tmp_path / "cluster").mkdir()
    ext4_directory.with_name("cluster").symlink_to(tmp_path / "cluster")
    storages = [exit_stack.enter_context(SlowStorage(ext4_directory.parent, tmp_path / name))
                for name in ("mount0", "mount1")]
    cluster = run_new_cluster(DescriptorLimitedMountedCluster, [
        storage.mount_point for storage in storages
    ], ["cluster.fencing=command", 'cluster.fence_agent=["/bin/false"]'])
    cluster.run_cli("share", "add", "cad", cluster.directory / "storage/cad", "--write=admin")
    creator, observer, opener = (connect(cluster, node_id, timeout=20) for node_id in (0, 1, 1))
    open_removed_file(cluster, ext4_directory, creator, "rwd")
    with ThreadPoolExecutor() as executor, \
            storages[0].add_rule("create", path="cad/new", block=True, skip_count=1) as second_rule:
        with storages[0].add_rule("unlink", path="cad/new", block=True) as first_rule:
            creation = executor.submit(creator.open, "cad", "new", "rw", "rwd", "create")
            first_rule.wait_until_blocked()
            assert get_status(observer.stat, "cad", "new") == "SUCCESS"
            early_open = executor.submit(opener.open, "cad", "new", "r", "rwd")
            assert not wait([early_open], 1).done
        second_rule.wait_until_blocked()
        assert get_status(observer.stat, "cad", "new") == "OBJECT_NAME_NOT_FOUND"
        assert not creation.done()
    creation.result().write(0, b"saved")
    assert observer.stat("cad", "new").size == 5
    assert early_open.result().read(0, 5) == b"saved"


def test_handle_of_removed_file_does_not_bind_new_directory(ext4_directory, ext4_cluster, connect):
    open_removed_file(ext4_cluster, ext4_directory, connect(ext4_cluster, 0), "")
    session = connect(ext4_cluster, 1)
    session.mkdir("cad", "project")
    assert get_status(session.open, "cad", "project", "r", "rwd") == "SUCCESS"


def test_rename_to_name_of_directly_renamed_handle_is_answered(start_cluster, connect):
    cluster = start_cluster(1)
    session = connect(cluster, timeout=20)
    write_file(session, "draft", b"")
    with session.open("data", "draft", "r", "rwd"):
        (cluster.share_directory / "draft").rename(cluster.share_directory / "copy")
        cluster.run_cli("share", "refresh", "data")
        assert get_status(session.rename, "data", "copy", "draft") == "SHARING_VIOLATION"
    session.rename("data", "copy", "draft")


def test_creation_time_does_not_pass_to_other_directory(ext4_directory, ext4_cluster, connect):
    with ext4_cluster.connect(0) as session:
        session.mkdir("cad", "old")
        inode = (ext4_directory / "old").stat().st_ino
        write_file(session, "old/readme", b"", "cad")
        old_time = session.stat("cad", "old/readme").creation_time
        session.delete("cad", "old/readme")
        session.delete("cad", "old")
    wait_until(lambda: is_inode_free(ext4_directory, inode))
    session = connect(ext4_cluster, 0)
    session.mkdir("cad", "new")
    write_file(session, "new/readme", b"", "cad")
    assert session.stat("cad", "new/readme").creation_time > old_time


@pytest.mark.parametrize("change", ["create", "delete", "rename", "replace"])
def test_change_of_entries_shows_in_time_of_directory(start_slow_cluster, connect, change):
    cluster, _ = start_slow_cluster(2)
    writer, reader = connect(cluster, 0), connect(cluster, 1)
    writer.mkdir("data", "project")
    for path in ("project/plan", "source"):
        write_file(writer, path, b"")
    with writer.open("data", "project", "m", "rwd") as handle:
        handle.set_info(modification_time=OLD_TIME)

    def get_times():
        return {reader.stat("data", "project").modification_time,
                dict(reader.scandir("data"))["project"].modification_time}

    assert get_times() == {OLD_TIME}
    CHANGES[change][0](writer)
    assert get_times() == {(cluster.share_directory / "project").stat().st_mtime_ns}
