"""A compound that deletes or renames a file has the outcome of its separate requests."""

import errno
import shutil
import struct

import pytest

from local_cluster import wait_until
from smb.raw_client import Command, Status, encode_close, encode_create, encode_text
from smb.test_attribute_compounds import OPEN, QUERY_ATTRIBUTES, RELATED_FILE_ID, execute_compound

RENAME_CLASS = 10
DISPOSITION_CLASS = 13
DELETION = (DISPOSITION_CLASS, b"\1")
ECHO = (Command.ECHO, struct.pack("<H2x", 4))


def encode_rename(path):
    name = encode_text(path.replace("/", "\\"))
    return RENAME_CLASS, struct.pack("<16xI", len(name)) + name


def encode_requests(path, change, access="d"):
    info_class, value = change
    return [(Command.CREATE, encode_create(path, access, disposition=OPEN)),
            (Command.SET_INFO, struct.pack("<HBBIH6x16s", 33, 1, info_class, len(value), 96,
                                           RELATED_FILE_ID) + value),
            (Command.CLOSE, encode_close(RELATED_FILE_ID))]


def get_statuses(client, requests):
    return [status for status, _ in execute_compound(client, requests)]


@pytest.mark.parametrize("name, access, is_deleted", [
    ("file", "d", True), ("file", "r", False), ("read_only", "d", False), ("empty", "d", True),
    ("full", "d", False), ("absent", "d", True), ("file:stream", "d", False)])
def test_statuses_equal_those_of_separate_requests(cluster, connect_smb, test_directory, name,
                                                   access, is_deleted):
    client = connect_smb(cluster)
    statuses = []
    # With an ECHO after the CLOSE, each request is executed by itself.
    for index, suffix in enumerate(([], [ECHO])):
        prefix = f"{test_directory}/{index}"
        directory = cluster.share_directory / prefix
        for path in ("empty", "full/child"):
            (directory / path).mkdir(parents=True)
        cluster.run_cli("share", "refresh", "data")
        client.close_file(client.open_file(f"{prefix}/file:stream"))
        client.close_file(client.open_file(f"{prefix}/read_only", attributes=1))
        requests = encode_requests(f"{prefix}/{name}", DELETION, access)
        statuses.append(get_statuses(client, requests + suffix)[:len(requests)])
        assert (directory / name.partition(":")[0]).exists() != is_deleted
    assert statuses[0] == statuses[1]


def test_close_returns_the_attributes(cluster, connect_smb, test_directory):
    (cluster.share_directory / test_directory / "file").write_text("content")
    requests = encode_requests(f"{test_directory}/file", DELETION)
    requests[-1] = (Command.CLOSE, struct.pack("<HH4x16s", 24, QUERY_ATTRIBUTES, RELATED_FILE_ID))
    status, body = execute_compound(connect_smb(cluster), requests)[-1]
    assert status == Status.SUCCESS
    assert struct.unpack_from("<2xH44xQ", body.ljust(60, b"\0")) == (QUERY_ATTRIBUTES, 7)


def test_deletion_of_the_only_handle_writes_no_intent(start_slow_cluster, connect_smb):
    cluster, storage = start_slow_cluster(1)
    client = connect_smb(cluster)
    # The removal of a file that is more private than its directory has an intent of its own.
    client.close_file(client.open_file("file"))
    with storage.add_rule("write", path="cluster/intent-logs/*") as rule:
        assert get_statuses(client, encode_requests("file", DELETION)) == [Status.SUCCESS] * 3
        assert not rule.get_calls()
    assert not (cluster.share_directory / "file").exists()


def test_failed_unlink_fails_the_request_that_deletes(start_slow_cluster, connect_smb):
    cluster, storage = start_slow_cluster(1)
    (cluster.share_directory / "file").touch()
    client = connect_smb(cluster)
    with storage.add_rule("unlink", path="data/file", error=errno.EIO):
        statuses = get_statuses(client, encode_requests("file", DELETION))
    assert statuses == [Status.SUCCESS, Status.UNEXPECTED_IO_ERROR, Status.SUCCESS]
    assert client.try_open("file", share="", disposition=OPEN) == Status.SUCCESS


def test_deletion_of_an_open_file_survives_the_crash_of_all_nodes(start_cluster, connect_smb):
    cluster = start_cluster(1)
    client = connect_smb(cluster)
    connect_smb(cluster).open_file("file")
    assert get_statuses(client, encode_requests("file", DELETION)) == [Status.SUCCESS] * 3
    assert (cluster.share_directory / "file").exists()
    cluster.kill_node(0)
    cluster.start_node(0)
    wait_until(lambda: not (cluster.share_directory / "file").exists())


@pytest.mark.parametrize("is_compound", [True, False])
@pytest.mark.parametrize("change", [DELETION, encode_rename("project/notes")])
def test_change_does_not_follow_a_directory_that_was_verified_before_it_was_sent(
        start_slow_cluster, connect_smb, change, is_compound):
    cluster, _ = start_slow_cluster(1)
    project, archive = cluster.share_directory / "project", cluster.share_directory.parent / "old"
    replacement = cluster.share_directory.parent / "new"
    project.mkdir()
    (project / "plan").touch()
    shutil.copytree(project, replacement)
    client = connect_smb(cluster)
    file_id = client.open_file("project/plan", "d")
    project.rename(archive)
    replacement.rename(project)
    if is_compound:
        assert get_statuses(client, encode_requests("project/plan", change)) == [Status.SUCCESS] * 3
        assert not (project / "plan").exists()
    else:
        client.set_info(file_id, *change)
        client.close_file(file_id)
        assert (project / "plan").exists()
    assert [path.name for path in archive.iterdir()] == ["plan"]
