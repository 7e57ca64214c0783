"""Users, ID mappings and shares on real clusters."""

import json
import os
import select
import threading
import tomllib
from concurrent.futures import ThreadPoolExecutor

import pytest

import godwit
from protocol.raw_client import RawClient
from smb.samba_programs import run_smbclient

PASSWORD = "correct hörse battery"


@pytest.fixture
def add_user(fresh_cluster, connect):
    """A function (name, *options) that adds a user, and returns its session on node 2."""

    def add_and_connect(name, *options):
        fresh_cluster.run_cli("--node", 0, "user", "add", name, *options, input=PASSWORD)
        return connect(fresh_cluster, 2, user=name.upper(), password=PASSWORD)

    return add_and_connect


def get_users(cluster):
    users = json.loads(cluster.run_cli("user", "list", "--json").stdout)
    return {user["name"]: user for user in users}


def write_file(session, share, path, data):
    with session.open(share, path, access="rw", disposition="overwrite_if") as handle:
        handle.write(0, data)


def test_access_changes_reach_a_connected_session(fresh_cluster, add_user):
    alice = add_user("alice")
    with pytest.raises(godwit.AccessDenied):
        alice.listdir("data")
    fresh_cluster.run_cli("share", "access", "data", "alice", "write")
    write_file(alice, "data", "file", b"text")
    fresh_cluster.run_cli("share", "access", "data", "alice", "read")
    assert alice.listdir("data") == ["file"]
    with pytest.raises(godwit.AccessDenied):
        alice.delete("data", "file")
    fresh_cluster.run_cli("user", "remove", "alice")
    with pytest.raises(godwit.AccessDenied):
        alice.listdir("data")


@pytest.mark.parametrize("command", ["remove", "disable"])
def test_removing_or_disabling_a_user_ends_its_sessions(fresh_cluster, add_user, connect, command):
    alice = add_user("alice")
    fresh_cluster.run_cli("share", "access", "data", "alice", "write")
    handle = alice.open("data", "file", access="rw", share_mode="rw", disposition="create")
    handle.lock(0, 1)
    fresh_cluster.run_cli("--node", 0, "user", command, "alice")
    with pytest.raises(godwit.SessionLost):
        handle.write(0, b"late")
    other_handle = connect(fresh_cluster, 1).open("data", "file", access="rw", share_mode="rw")
    other_handle.lock(0, 1, timeout=30)
    assert (fresh_cluster.share_directory / "file").read_bytes() == b""


def test_an_old_handle_adds_no_name_after_write_access_is_revoked(fresh_cluster, add_user, connect):
    alice = add_user("alice")
    fresh_cluster.run_cli("share", "access", "data", "alice", "write")
    handle = alice.open("data", "junk", access="rwd", share_mode="rwd", disposition="create")
    fresh_cluster.run_cli("share", "access", "data", "alice", "read")
    write_file(connect(fresh_cluster), "data", "contract", b"contract")
    for add_name in (handle.link, handle.rename):
        with pytest.raises(godwit.AccessDenied):
            add_name("contract", replace=True)
    assert (fresh_cluster.share_directory / "contract").read_bytes() == b"contract"


def test_a_share_admits_the_members_of_a_listed_group(fresh_cluster, add_user):
    alice = add_user("alice")
    fresh_cluster.run_cli("group", "add", "Engineering")
    fresh_cluster.run_cli("share", "access", "data", "GODWIT\\engineering", "write")
    fresh_cluster.run_cli("group", "add-member", "engineering", "alice", "admin")
    write_file(alice, "data", "file", b"text")
    assert get_users(fresh_cluster)["alice"]["groups"] == ["Engineering"]
    fresh_cluster.run_cli("group", "remove-member", "engineering", "alice")
    with pytest.raises(godwit.AccessDenied):
        alice.listdir("data")


def test_the_cluster_secret_is_replaced_without_losing_smb_logons(fresh_cluster):
    paths = list(fresh_cluster.directory.glob("nodes/*/cluster.secret"))
    old_secret, new_secret = paths[0].read_text(), "n" * 40 + "\n"
    for text in (old_secret + new_secret, new_secret + old_secret, new_secret):
        if text == new_secret:
            fresh_cluster.run_cli("user", "reseal")
        fresh_cluster.stop()
        for path in paths:
            path.write_text(text)
        fresh_cluster.start()
        assert "blocks available" in run_smbclient(fresh_cluster, "ls")


def test_only_administrators_administer(fresh_cluster, add_user):
    alice = add_user("alice")
    with pytest.raises(godwit.AccessDenied, match="not an administrator"):
        alice.administer("user_set", name="alice", is_administrator=True)
    fresh_cluster.run_cli("user", "promote", "alice")
    assert alice.get("settings", b"key") is None
    fresh_cluster.run_cli("user", "demote", "alice")
    with pytest.raises(godwit.AccessDenied):
        alice.get("settings", b"key")
    result = fresh_cluster.run_cli("user", "remove", "admin", check=False)
    assert result.returncode == 5 and "last administrator" in result.stderr


def test_users_on_the_write_list_change_each_others_files(fresh_cluster, add_user, connect):
    sessions = [connect(fresh_cluster), add_user("alice"), add_user("bob")]
    fresh_cluster.run_cli("share", "access", "data", "*", "write")
    for creator, editor in zip(sessions, sessions[1:]):
        creator.mkdir("data", "project")
        write_file(creator, "data", "project/draft", b"first")
        write_file(editor, "data", "project/draft", b"second")
        editor.rename("data", "project/draft", "project/final")
        assert (fresh_cluster.share_directory / "project/final").read_bytes() == b"second"
        editor.delete("data", "project/final")
        editor.delete("data", "project")


@pytest.mark.skipif(os.geteuid() != 0, reason="only a daemon that runs as root changes its UID")
def test_files_are_accessed_as_the_mapped_uid(fresh_cluster, add_user):
    alice, bob = add_user("alice"), add_user("bob", "--uid", 4321, "--sid", "S-1-5-21-7")
    fresh_cluster.run_cli("share", "access", "data", "*", "write")
    write_file(alice, "data", "allocated", b"")
    write_file(bob, "data", "explicit", b"")
    fresh_cluster.run_cli("idmap", "set", "S-1-5-21-7", 4322)
    write_file(bob, "data", "remapped", b"")
    owners = {path.name: path.stat().st_uid for path in fresh_cluster.share_directory.iterdir()}
    assert owners == {"allocated": get_users(fresh_cluster)["alice"]["uid"],
                      "explicit": 4321, "remapped": 4322}

    (fresh_cluster.share_directory / "allocated").chmod(0o600)
    write_file(alice, "data", "allocated", b"private")
    with pytest.raises(godwit.AccessDenied):
        bob.open("data", "allocated", access="r")


@pytest.mark.skipif(os.geteuid() != 0, reason="only a daemon that runs as root changes its UID")
def test_modifying_a_program_clears_its_set_id_bits(fresh_cluster, add_user):
    alice = add_user("alice")
    fresh_cluster.run_cli("share", "access", "data", "alice", "write")
    paths = [fresh_cluster.share_directory / name for name in ("written", "resized", "overwritten")]
    for path in paths:
        path.write_bytes(b"program")
        path.chmod(0o6777)
    alice.open("data", "written", access="w").write(0, b"other")
    alice.open("data", "resized", access="w").truncate(1)
    alice.open("data", "overwritten", access="w", disposition="overwrite")
    assert [path.stat().st_mode & 0o7777 for path in paths] == [0o777] * 3


def test_each_file_system_gets_its_own_id(mount_point, start_cluster):
    cluster = start_cluster(1)
    directories = {
        "a": mount_point / "a", "b": cluster.directory / "storage" / "b", "c": mount_point / "c"}
    for name, directory in directories.items():
        directory.mkdir()
        cluster.run_cli("share", "add", name, directory)
    with cluster.connect() as session:
        ids = {each.name: each.file_system_id for each in session.administer("share_list").shares}
    assert ids == {"data": 0, "a": 1, "b": 0, "c": 1}

    (mount_point / "d").mkdir()
    result = cluster.run_cli(
        "share", "add", "d", mount_point / "d", "--file-system-id=2", check=False)
    assert result.returncode != 0 and "file_system_id=1" in result.stderr


def test_a_share_is_added_and_removed_online(fresh_cluster, connect):
    directory = fresh_cluster.directory / "storage" / "cad"
    directory.mkdir()
    session = connect(fresh_cluster, 2)
    fresh_cluster.run_cli("--node", 0, "share", "add", "CAD", directory, "--write", "admin")
    write_file(session, "cad", "frame", b"text")
    assert (directory / "frame").read_bytes() == b"text"
    shares = json.loads(fresh_cluster.run_cli("share", "list", "--json").stdout)
    assert [share["name"] for share in shares] == ["CAD", "data"]
    fresh_cluster.run_cli("share", "remove", "cad")
    with pytest.raises(godwit.Error, match="NETWORK_NAME"):
        session.listdir("cad")
    result = fresh_cluster.run_cli("share", "add", "all", directory.parent, check=False)
    assert result.returncode == 2 and "overlaps the cluster directory" in result.stderr


def test_passwords_are_never_stored_or_logged(fresh_cluster, add_user, connect):
    add_user("alice")
    fresh_cluster.run_cli("user", "password", "alice", input="\ufeffchanged password\r\n")
    connect(fresh_cluster, user="alice", password="changed password")
    with pytest.raises(godwit.AccessDenied):
        connect(fresh_cluster, user="alice", password=PASSWORD)
    fresh_cluster.stop()

    secrets = [
        PASSWORD,
        "changed password",
        tomllib.loads(fresh_cluster.config_path.read_text())["password"],
        next(fresh_cluster.directory.rglob("cluster.secret")).read_text().strip(),
    ]
    for pattern in ("nodes/*/*.log", "nodes/*/state/*", "storage/cluster/log/*"):
        data = b"".join(path.read_bytes() for path in fresh_cluster.directory.glob(pattern))
        assert data and not any(secret.encode() in data for secret in secrets)


def test_each_sid_gets_one_uid_when_24_nodes_race(start_cluster, connect):
    cluster = start_cluster(24)
    sessions = [connect(cluster, node_id) for node_id in range(24)]
    barrier = threading.Barrier(len(sessions), timeout=60)

    def allocate_uids(session):
        mappings = set()
        for round_index in range(20):
            sid = f"S-1-5-21-{round_index}-{session.node_id % 3}"
            barrier.wait()
            mappings.add((sid, session.administer("id_map_get", sid=sid, allocate=True).uid))
        return mappings

    with ThreadPoolExecutor(len(sessions)) as pool:
        mappings = set().union(*pool.map(allocate_uids, sessions))
    first_uid = min(uid for _, uid in mappings)
    assert sorted(uid for _, uid in mappings) == list(range(first_uid, first_uid + 60))
    listed = json.loads(cluster.run_cli("idmap", "list", "--json").stdout)
    assert mappings < {(mapping["sid"], mapping["uid"]) for mapping in listed}


def test_logons_and_locks_succeed_during_a_flood_of_wrong_passwords(fresh_cluster, connect):
    handle = connect(fresh_cluster, 0).open("data", "file", access="rw", disposition="create")
    unanswered_counts = []
    for _ in range(10):
        clients = [RawClient(fresh_cluster).negotiate_version() for _ in range(100)]
        poller = select.poll()
        for index, client in enumerate(clients):
            poller.register(client.socket, select.POLLIN)
            credentials = client.get_credentials() | {"password": f"wrong {index}"}
            client.send_request(session_setup=credentials)

        fresh_cluster.connect(0, retry=False).close()
        handle.lock(0, 1)
        handle.unlock(0, 1)
        unanswered_counts.append(len(clients) - len(poller.poll(0)))

        for client in clients:
            with client.socket:
                assert client.receive_response().status == godwit.Status.LOGON_FAILURE
        if unanswered_counts[-1] == len(clients):
            break
    # A logon or lock that queued behind a failure would follow its answer in every round.
    assert max(unanswered_counts) == 100
