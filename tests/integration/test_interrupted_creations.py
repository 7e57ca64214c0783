"""A client repeats a creation whose node has died before it stored the permissions."""

import os
from concurrent.futures import ThreadPoolExecutor

import godwit
import pytest

from name_helpers import get_status


@pytest.mark.parametrize("operation", ["create", "mkdir"])
def test_repeated_creation_inherits_permissions(start_slow_cluster, connect, operation):
    def create_entry(session, path):
        session.open("data", path, "w", "rwd", "open_if", directory=operation == "mkdir").close()

    try:
        cluster, storage = start_slow_cluster(2)
        creator, survivor = connect(cluster, 0, retry=False), connect(cluster, 1)
        creator.mkdir("data", "project")
        creator.set_acl("data", "project", [godwit.AclEntry("Everyone", godwit.Rights.FULL)])
        rule = storage.add_rule(operation, path="data/project/new", block=True, after_effect=True)
        with ThreadPoolExecutor() as executor, rule:
            executor.submit(get_status, create_entry, creator, "project/new")
            rule.wait_until_blocked()
            cluster.kill_node(0)
    except AssertionError as error:
        raise RuntimeError("the set-up failed") from error
    for path in ("project/new", "project/other"):
        assert get_status(create_entry, survivor, path) == "SUCCESS"
    assert survivor.get_acl("data", "project/new") == survivor.get_acl("data", "project/other")


def test_user_repeats_a_creation_that_the_daemon_has_made_as_root(
        fuse_support, start_cluster, connect):
    cluster = start_cluster(1)
    cluster.run_cli("user", "add", "hanna", "--uid=20001", input="password of hanna\n")
    cluster.run_cli("share", "access", "data", "hanna", "write")
    cluster.run_cli("acl", "set", "data", "allow:admin:full", "allow:hanna:modify")
    (cluster.share_directory / "new").touch()
    (cluster.share_directory / "new").chmod(0o1600)  # As the interrupted creation leaves it.
    session = connect(cluster, user="hanna", password="password of hanna")
    assert get_status(session.open, "data", "new") == "ACCESS_DENIED"
    for path in ("new", "other"):
        session.open("data", path, "w", disposition="overwrite_if").close()
    assert session.get_acl("data", "new") == session.get_acl("data", "other")


def test_connection_completes_an_interrupted_home_directory(fuse_support, start_cluster, connect):
    cluster = start_cluster(1)
    cluster.run_cli("user", "add", "hanna", "--uid=20001", input="password of hanna\n")
    (home := cluster.share_directory.with_name("homes") / "hanna").mkdir(parents=True)
    os.chown(home, 20001, -1)
    home.chmod(0o600)  # As the interrupted creation leaves it.
    cluster.run_cli("share", "add", "homes", home.parent, "--home-directories")
    session = connect(cluster, user="hanna", password="password of hanna")
    session.open("homes", "notes", "w", disposition="create").close()
