"""The file commands beside other clients, and when the storage or a local file fails."""

import errno
import os
import signal
import subprocess
import time

import pytest

from local_cluster import get_program_path, wait_until

MIB = 1 << 20


def test_put_refuses_file_that_is_opened_during_the_upload(
        cluster, shared_session, start_cli, test_directory, remote_directory, storage_directory):
    cluster.run_cli("put", "-", f"{remote_directory}/file", input="old")
    put = start_cli(cluster.config_path, "put", "-", f"{remote_directory}/file")
    wait_until(lambda: len(os.listdir(storage_directory)) == 2)
    with shared_session.open("data", f"{test_directory}/file", "rw", "rwd") as handle:
        put.communicate(b"put")
        assert put.returncode == 4
        handle.write(0, b"saved")
    assert os.listdir(storage_directory) == ["file"]
    assert (storage_directory / "file").read_text() == "saved"


@pytest.mark.parametrize(("names", "expected_count"), [
    (("Ma\u00dfe", "Masse"), 2), (("caf\u00e9", "cafe\u0301"), 2), (("notes.", "notes\uf029"), 1)])
def test_recursive_put_compares_names_as_the_share_does(
        cluster, remote_directory, storage_directory, tmp_path, names, expected_count):
    for name in names:
        (tmp_path / name).write_text("data")
    result = cluster.run_cli("put", "-r", tmp_path, f"{remote_directory}/tree", check=False)
    assert len(os.listdir(storage_directory / "tree")) == expected_count
    assert result.returncode == (0 if expected_count == 2 else 9)


@pytest.mark.parametrize(("operation", "path", "skip_count"),
                         [("create", "data/.godwit-*", 0), ("fsyncdir", "data", 0),
                          ("fsync", "cluster/intent-logs/*", 0),
                          ("fsync", "cluster/intent-logs/*", 1)])
def test_killed_put_leaves_no_temporary_file(start_slow_cluster, start_cli, connect, tmp_path,
                                             operation, path, skip_count):
    cluster, storage = start_slow_cluster(1)
    (tmp_path / "file").write_text("data")
    session = connect(cluster)
    with storage.add_rule(operation, path=path, block=True, after_effect=True,
                          skip_count=skip_count) as rule:
        put = start_cli(cluster.config_path, "put", tmp_path / "file", "data")
        rule.wait_until_blocked()
        put.kill()
        put.wait()
        time.sleep(0.5)  # The node sees the end of the connection.
    wait_until(lambda: session.listdir("data") in ([], ["file"]), 15)


def test_signaled_get_leaves_no_file(cluster, start_cli, remote_directory, storage_directory,
                                     tmp_path):
    (storage_directory / "file").touch()
    os.truncate(storage_directory / "file", 1 << 35)
    get = start_cli(cluster.config_path, "get", f"{remote_directory}/file", tmp_path)
    wait_until(lambda: any(path.stat().st_size > 0 for path in tmp_path.iterdir()))
    get.send_signal(signal.SIGUSR1)
    assert get.wait() == -signal.SIGUSR1
    assert os.listdir(tmp_path) == []


def test_mkdir_parents_reports_failed_sync(start_slow_cluster):
    cluster, storage = start_slow_cluster(1)
    cluster.run_cli("mkdir", "data/parent")
    with storage.add_rule("fsyncdir", path="data/parent", error=errno.EIO):
        assert cluster.run_cli("mkdir", "-p", "data/parent/child", check=False).returncode == 1


def test_deleted_directory_is_not_accepted(cluster, shared_session, test_directory,
                                           remote_directory, tmp_path):
    (tmp_path / "tree").mkdir()
    cluster.run_cli("mkdir", f"{remote_directory}/tree")
    with shared_session.open("data", f"{test_directory}/tree", "r", "rwd", directory=True):
        cluster.run_cli("rm", f"{remote_directory}/tree")
        for command in (["mkdir", "-p", f"{remote_directory}/tree"],
                        ["put", "-r", tmp_path / "tree", remote_directory]):
            assert cluster.run_cli(*command, check=False).returncode == 4


def test_full_standard_error_changes_no_exit_code(cluster, start_cli, remote_directory,
                                                  storage_directory, tmp_path):
    (tmp_path / "a_link").symlink_to("b_file")
    (tmp_path / "b_file").write_text("data")
    with open("/dev/full", "w") as log:
        def run_command(*arguments):
            return start_cli(cluster.config_path, *arguments, stderr=log).wait()

        assert run_command("rm", f"{remote_directory}/absent") == 3
        assert run_command("put", "-r", tmp_path, f"{remote_directory}/tree") == 9
    assert (storage_directory / "tree/b_file").exists()


def test_recursive_get_continues_after_unusable_local_path(cluster, remote_directory,
                                                           storage_directory, tmp_path):
    (storage_directory / "tree").mkdir()
    for name in (b"a" + b"\xe4" * 99, b"b", b"c"):
        (storage_directory / "tree" / os.fsdecode(name)).write_text("data")
    (tmp_path / "tree").mkdir()
    (tmp_path / "tree/b").symlink_to("b")
    result = cluster.run_cli("get", "-r", f"{remote_directory}/tree", tmp_path, check=False)
    assert result.returncode == 9
    assert (tmp_path / "tree/c").read_text() == "data"


def test_recursive_get_closes_each_file(cluster, shared_session, start_cli, test_directory,
                                        remote_directory, storage_directory, tmp_path):
    """The second file's destination is a FIFO, which blocks the command."""
    (storage_directory / "tree").mkdir()
    (tmp_path / "tree").mkdir()
    for name in "ab":
        (storage_directory / "tree" / name).write_bytes(bytes(MIB))
    os.mkfifo(tmp_path / "tree/b")
    get = start_cli(cluster.config_path, "get", "-r", f"{remote_directory}/tree", tmp_path)
    with open(tmp_path / "tree/b", "rb") as fifo:
        shared_session.open("data", f"{test_directory}/tree/a", "w", "").close()
        fifo.read()
    assert get.wait() == 0


def test_transfers_resume_while_their_pipe_is_idle(proxy, start_cli, remote_directory,
                                                   storage_directory):
    def wait_for_resume():
        relay_count = len(proxy.relays)
        proxy.reset_connections()
        wait_until(lambda: len(proxy.relays) > relay_count, 10)

    put = start_cli(proxy.config_path, "put", "-", f"{remote_directory}/file")
    put.stdin.write(bytes(MIB // 2))
    wait_for_resume()
    assert put.communicate() == (b"", b"")
    get = start_cli(proxy.config_path, "get", f"{remote_directory}/file", "-")
    first_byte = get.stdout.read(1)
    wait_for_resume()
    assert first_byte + get.communicate()[0] == bytes(MIB // 2)


def test_get_appends_to_redirected_standard_output(cluster, remote_directory, storage_directory,
                                                   tmp_path):
    (storage_directory / "file").write_text("new")
    (tmp_path / "log").write_text("old ")
    with (tmp_path / "log").open("a") as log:
        subprocess.run([get_program_path("godwit"), "--config", cluster.config_path, "get",
                        f"{remote_directory}/file", "/dev/stdout"], stdout=log, check=True)
    assert (tmp_path / "log").read_text() == "old new"


@pytest.mark.parametrize("destination", [
    "/dev/fd/1", "/proc/self/fd/1", "/dev/stderr", "link", "/proc/{pid}/fd/{descriptor}"])
def test_get_appends_to_redirected_descriptor(cluster, remote_directory, tmp_path, destination):
    cluster.run_cli("put", "-", f"{remote_directory}/file", input="new\n")
    (tmp_path / "link").symlink_to("/dev/stdout")
    (tmp_path / "log").write_text("before\n")
    with (tmp_path / "log").open("a") as log:
        subprocess.run(
            [get_program_path("godwit"), "--config", cluster.config_path, "get",
             f"{remote_directory}/file",
             destination.format(pid=os.getpid(), descriptor=log.fileno())],
            stdout=log, stderr=log, cwd=tmp_path, check=True)
        log.write("after\n")
    assert (tmp_path / "log").read_text() == "before\nnew\nafter\n"


def test_failed_open_of_put_leaves_no_temporary_file(start_slow_cluster):
    cluster, storage = start_slow_cluster(1)
    # The creation takes effect, and the node cannot find that out.
    with (storage.add_rule("create", path="data/.godwit-*", error=errno.EIO, after_effect=True),
          storage.add_rule("getattr", path="data/.godwit-*", error=errno.EIO, max_count=1)):
        assert cluster.run_cli("put", "-", "data/file", input="new", check=False).returncode == 1
    assert not list(cluster.share_directory.glob(".godwit-*"))


@pytest.mark.parametrize(("operation", "path", "expected_code"),
                         [("flush", "data/file", 0), ("fsyncdir", "data", 7)])
def test_put_reports_no_definite_failure_after_its_rename(start_slow_cluster, start_cli, operation,
                                                          path, expected_code):
    cluster, storage = start_slow_cluster(1)
    with storage.add_rule("rename", path="data/.godwit-*", block=True) as rule:
        put = start_cli(cluster.config_path, "put", __file__, "data/file")
        rule.wait_until_blocked()
        storage.add_rule(operation, path=path, error=errno.ENOSPC)
    assert put.wait() == expected_code
    assert (cluster.share_directory / "file").stat().st_size == os.stat(__file__).st_size


def test_mkdir_succeeds_without_room_for_its_creation_time(start_slow_cluster):
    cluster, storage = start_slow_cluster(1)
    with storage.add_rule("setxattr", path="data/new", error=errno.ENOSPC):
        cluster.run_cli("mkdir", "data/new")
    assert (cluster.share_directory / "new").is_dir()
