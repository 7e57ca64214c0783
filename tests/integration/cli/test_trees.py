"""`get -r` and `put -r`."""

import os

CONTENTS = {"a.txt": b"a", "empty": None, "sub": None, "sub/deep": None,
            "sub/deep/zoë.bin": bytes(range(256)) * 9000, "sub/zero": b""}


def create_tree(directory, contents):
    directory.mkdir()
    for name, data in contents.items():
        (directory / name).mkdir() if data is None else (directory / name).write_bytes(data)
    return directory


def read_tree(directory):
    return {str(path.relative_to(directory)): None if path.is_dir() else path.read_bytes()
            for path in directory.rglob("*")}


def test_tree_survives_a_round_trip_and_a_repeated_copy(
        cluster, remote_directory, storage_directory, tmp_path):
    source = create_tree(tmp_path / "cad", CONTENTS)
    cluster.run_cli("put", "-r", f"{source}/", remote_directory)
    assert read_tree(storage_directory / "cad") == CONTENTS
    (source / "a.txt").write_bytes(b"new")
    cluster.run_cli("put", "-r", ".", remote_directory, cwd=source)
    cluster.run_cli("get", "-r", f"{remote_directory}/CAD", tmp_path / "copy")
    assert read_tree(tmp_path / "copy") == CONTENTS | {"a.txt": b"new"}


def test_put_reports_each_entry_that_it_cannot_copy(
        cluster, remote_directory, storage_directory, tmp_path):
    source = create_tree(tmp_path / "cad", {"A": b"upper", "a": b"lower", "b\\c": b"", "z": b"z"})
    (source / "loop").symlink_to(".")
    os.mkfifo(source / "pipe")
    result = cluster.run_cli("put", "-r", source, remote_directory, check=False)
    assert result.returncode == 9 and len(result.stderr.splitlines()) == 4
    assert "ignores letter case" in result.stderr
    assert read_tree(storage_directory / "cad") == {"A": b"upper", "z": b"z"}


def test_get_continues_after_a_file_that_is_in_use(
        cluster, connect, test_directory, remote_directory, tmp_path):
    cluster.run_cli("put", "-r", create_tree(tmp_path / "cad", CONTENTS), remote_directory)
    with connect(cluster).open("data", f"{test_directory}/cad/a.txt", access="rw", share_mode=""):
        result = cluster.run_cli("get", "-r", f"{remote_directory}/cad", tmp_path / "copy",
                                 check=False)
    assert result.returncode == 9 and "cad/a.txt" in result.stderr
    assert set(read_tree(tmp_path / "copy")) == set(CONTENTS) - {"a.txt"}


def test_directory_is_not_copied_without_the_option(
        cluster, remote_directory, storage_directory, tmp_path):
    source = create_tree(tmp_path / "cad", CONTENTS)
    assert cluster.run_cli("put", source, remote_directory, check=False).returncode != 0
    assert read_tree(storage_directory) == {}


def test_get_of_a_path_that_ends_in_dots_stays_in_the_destination(
        cluster, remote_directory, storage_directory, tmp_path):
    contents = {"parts": None, "plan": b"remote"}
    create_tree(storage_directory / "cad", contents)
    local = create_tree(tmp_path / "local", {"output": None, "plan": b"local"})
    cluster.run_cli("get", "-r", f"{remote_directory}/cad/parts/./..", local / "output")
    assert (local / "plan").read_bytes() == b"local"
    assert read_tree(local / "output/cad") == contents
