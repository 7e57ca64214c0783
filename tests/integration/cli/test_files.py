"""The commands that use files, and what all commands share."""

import io
import json
import os
import pty
import random
import select
import shlex
import signal
import subprocess
from pathlib import Path

import pytest

from local_cluster import get_program_path, run_program, wait_until

MIB = 1 << 20


@pytest.mark.parametrize("size", [0, 1, MIB, 9 * MIB + 7])
def test_put_and_get_preserve_contents(cluster, remote_directory, tmp_path, size):
    data = random.Random(size).randbytes(size)
    (tmp_path / "part").write_bytes(data)
    (tmp_path / "output").mkdir()
    cluster.run_cli("--node", 0, "put", tmp_path / "part", remote_directory)
    cluster.run_cli("--node", 1, "get", f"{remote_directory}/part", cwd=tmp_path / "output")
    assert (tmp_path / "output" / "part").read_bytes() == data


def test_mkdir_mv_ls_stat_rm(cluster, remote_directory, storage_directory):
    for _ in range(2):
        cluster.run_cli("mkdir", "-p", f"{remote_directory}/a/b")
    cluster.run_cli("put", "-", f"{remote_directory}/note", input="text")
    cluster.run_cli("mv", f"{remote_directory}/note", f"{remote_directory}/a/")
    entries = json.loads(cluster.run_cli("ls", f"{remote_directory}/a", "--json").stdout)
    assert [(entry["name"], entry["type"]) for entry in entries] == [
        ("b", "directory"), ("note", "file")]
    note = f"{remote_directory}/A/NOTE"
    assert json.loads(cluster.run_cli("stat", note, "--json").stdout)["size"] == 4
    assert cluster.run_cli("get", note, "-").stdout == "text"
    cluster.run_cli("rm", note, f"{remote_directory}/a/b", f"{remote_directory}/a")
    assert os.listdir(storage_directory) == []


def test_ls_returns_every_page(cluster, remote_directory, storage_directory):
    names = sorted(str(index) for index in range(2500))
    for name in names:
        (storage_directory / name).touch()
    entries = json.loads(cluster.run_cli("ls", remote_directory, "--json").stdout)
    assert [entry["name"] for entry in entries] == names


def test_control_characters_are_escaped(cluster, remote_directory, storage_directory):
    (storage_directory / "a\x9b2Jb").touch()
    assert '"a\\x9b2Jb"' in cluster.run_cli("ls", remote_directory).stdout
    error = cluster.run_cli("stat", f"{remote_directory}/\x1b[2J\n", check=False).stderr
    assert "\\x1b[2J\\n" in error and "\x1b" not in error


@pytest.mark.parametrize("command, expected_exit_code", [
    ("get {0}", 1),
    ("ls", 2),
    ("ls {0}/../..", 2),
    ("mv {0}/a other/a", 2),
    ("lock --offset=-1 {0}/a -- true", 2),
    ("lock {0}/a", 2),
    ("get {0}/a ''", 2),
    ("put - {0}", 2),
    ("db backup -", 2),
    ("ls {0}/absent", 3),
    ("ls absent", 3),
    ("put absent {0}", 3),
    ("mv {0}/a {0}/b", 6),
    ("mv --force {0}/a {0}/b", 0),
    ("mv {0}/a {1}/c", 0),
])
def test_exit_code(cluster, remote_directory, storage_directory, tmp_path, command,
                   expected_exit_code):
    for name in "ab":
        (storage_directory / name).touch()
    arguments = shlex.split(command.format(remote_directory, remote_directory.upper()))
    result = cluster.run_cli(*arguments, check=False, cwd=tmp_path, input="")
    assert result.returncode == expected_exit_code, result.stderr


@pytest.mark.parametrize("command, expected_message", [
    ("node enable ''", 'ID: "" is invalid'),
    ("--timeout '' status", '--timeout: "" is invalid'),
    ("--node 65536 status", "expected an integer from 0 to 65535"),
    ("lock --offset 18446744073709551616 absent/a -- true", "expected an integer"),
    ("share set absent --guests 7", "expected yes or no"),
    ("user lsit", 'unexpected argument "lsit"'),
    ("-- --", "subcommand is required"),
])
def test_invalid_argument_is_named(cluster, command, expected_message):
    result = cluster.run_cli(*shlex.split(command), check=False)
    assert result.returncode == 2 and expected_message in result.stderr


def test_number_with_leading_zero_is_decimal(cluster, shared_session, test_directory):
    with shared_session.open("data", f"{test_directory}/file", "rw", "rw", "create") as handle:
        handle.lock(10, 1)
        result = cluster.run_cli("lock", "--nonblock", "--offset", "010", "--length", 1,
                                 f"data/{test_directory}/file", "--", "true", check=False)
    assert result.returncode == 4, result.stderr


def test_backslash_separates_names(cluster, remote_directory, tmp_path):
    directory = f"{remote_directory}/a/b".replace("/", "\\")
    cluster.run_cli("mkdir", "-p", directory)
    cluster.run_cli("put", "-", f"{directory}\\note", input="text")
    cluster.run_cli("get", f"{directory}\\note", tmp_path)
    local_path = (tmp_path / "note").rename(tmp_path / "a\\note")
    assert cluster.run_cli("put", local_path, remote_directory, check=False).returncode == 2


def test_full_output_device_is_reported(cluster, remote_directory, storage_directory):
    for index in range(500):  # The listing exceeds the output buffer.
        (storage_directory / str(index)).touch()
    command = [get_program_path("godwit"), "--config", cluster.config_path, "ls", remote_directory]
    with open("/dev/full", "w") as output:
        result = subprocess.run(command, stdout=output, stderr=subprocess.PIPE, text=True)
    assert result.returncode == 1 and "No space left" in result.stderr


def test_put_over_open_file_changes_nothing(cluster, shared_session, test_directory,
                                            remote_directory, storage_directory):
    (storage_directory / "file").write_text("old")
    with shared_session.open("data", f"{test_directory}/file", share_mode="r"):
        result = cluster.run_cli("put", "-", f"{remote_directory}/file", input="new", check=False)
    assert result.returncode == 4, result.stderr
    assert os.listdir(storage_directory) == ["file"]
    assert (storage_directory / "file").read_text() == "old"


def test_killed_put_changes_nothing(cluster, start_cli, remote_directory, storage_directory):
    (storage_directory / "file").write_text("old")
    process = start_cli(cluster.config_path, "put", "-", f"{remote_directory}/file")
    process.stdin.write(bytes(8 * MIB))
    assert len(os.listdir(storage_directory)) == 2
    process.kill()
    wait_until(lambda: os.listdir(storage_directory) == ["file"])
    assert (storage_directory / "file").read_text() == "old"


def test_failed_get_changes_nothing(cluster, shared_session, test_directory, remote_directory,
                                    storage_directory, tmp_path):
    (storage_directory / "file").write_bytes(bytes(8 * MIB))
    (tmp_path / "file").write_text("old")
    with shared_session.open("data", f"{test_directory}/file", share_mode="r") as handle:
        handle.lock(7 * MIB, 1, exclusive=True)
        result = cluster.run_cli("get", f"{remote_directory}/file", tmp_path, check=False)
    assert result.returncode == 4, result.stderr
    assert os.listdir(tmp_path) == ["file"]
    assert (tmp_path / "file").read_text() == "old"


def test_terminated_get_leaves_no_file(cluster, start_cli, remote_directory, storage_directory,
                                       tmp_path):
    (storage_directory / "file").touch()
    os.truncate(storage_directory / "file", 1 << 35)
    get = start_cli(cluster.config_path, "get", f"{remote_directory}/file", tmp_path)
    wait_until(lambda: any(path.stat().st_size > 0 for path in tmp_path.iterdir()))
    get.terminate()
    assert get.wait() == -signal.SIGTERM
    assert os.listdir(tmp_path) == []


def get_receive_queue_size(pid):
    """Returns the number of unread bytes in the TCP sockets of a process."""
    targets = {os.readlink(path) for path in Path(f"/proc/{pid}/fd").iterdir()}
    rows = map(str.split, Path("/proc/net/tcp").read_text().splitlines())
    return sum(int(row[4].partition(":")[2], 16) for row in rows if f"socket:[{row[9]}]" in targets)


def test_blocked_get_leaves_no_response_unread(cluster, start_cli, remote_directory,
                                               storage_directory):
    """A node resets a connection whose receive buffer has been full for 60 s."""
    data = random.Random(0).randbytes(12 * MIB)
    (storage_directory / "file").write_bytes(data)
    get = start_cli(cluster.config_path, "get", f"{remote_directory}/file", "-")
    output = io.BufferedReader(get.stdout)
    for offset in range(0, len(data), MIB):
        output.peek(1)  # The command is now in a write that exceeds the pipe's capacity.
        assert get_receive_queue_size(get.pid) < 1024  # The answer to an echo can remain.
        assert output.read(MIB) == data[offset:offset + MIB]
    assert output.read() == b"" and get.wait() == 0


def test_get_keeps_symbolic_link_and_mode(cluster, remote_directory, storage_directory, tmp_path):
    (storage_directory / "file").write_text("new")
    target = tmp_path / "target"
    target.touch(mode=0o700)
    (tmp_path / "link").symlink_to(target)
    cluster.run_cli("get", f"{remote_directory}/file", tmp_path / "link")
    assert (target.read_text(), target.stat().st_mode & 0o777) == ("new", 0o700)


def test_transfers_survive_connection_resets(proxy, start_cli, remote_directory):
    chunks = [random.Random(index).randbytes(3 * MIB) for index in range(8)]
    put = start_cli(proxy.config_path, "put", "-", f"{remote_directory}/file")
    for chunk in chunks:
        put.stdin.write(chunk)
        proxy.reset_connections()
    assert put.communicate() == (b"", b"") and put.returncode == 0
    get = start_cli(proxy.config_path, "get", f"{remote_directory}/file", "-")
    first_byte = get.stdout.read(1)
    proxy.reset_connections()
    assert first_byte + get.communicate()[0] == b"".join(chunks)
    assert len(proxy.relays) > 4


def test_long_transfer_shows_progress_on_terminal(cluster, start_cli, remote_directory, exit_stack):
    terminal, device = (exit_stack.enter_context(open(end, "r+b", 0)) for end in pty.openpty())
    put = start_cli(cluster.config_path, "put", "-", f"{remote_directory}/file", stderr=device)
    wait_until(lambda: put.stdin.write(bytes(MIB)) and select.select([terminal], [], [], 0.2)[0])
    assert b"MiB/s" in terminal.read(1000)


def run_with_config(cluster, tmp_path, edit_text):
    text = cluster.config_path.read_text().replace("tls/", f"{cluster.directory}/tls/")
    (tmp_path / "client.toml").write_text(edit_text(text))
    return run_program("godwit", "--config", tmp_path / "client.toml", "ls", "data", check=False)


@pytest.mark.parametrize("old, new, expected_exit_code, expected_message", [
    ('password = "', 'password = "x', 5, "password"),
    ("user =", "name =", 2, "client.toml"),
    ("ca.pem", "absent.pem", 2, "absent.pem"),
    ("user =", 'server_name = "other"\nuser =', 7, "mismatch"),
])
def test_invalid_config(cluster, tmp_path, old, new, expected_exit_code, expected_message):
    result = run_with_config(cluster, tmp_path, lambda text: text.replace(old, new))
    assert result.returncode == expected_exit_code
    assert expected_message in result.stderr


def test_config_with_bom_and_crlf(cluster, tmp_path):
    result = run_with_config(cluster, tmp_path, lambda text: "\ufeff" + text.replace("\n", "\r\n"))
    assert result.returncode == 0, result.stderr
