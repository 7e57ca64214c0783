"""`acl set --recursive` beside renames."""

import pytest

from local_cluster import wait_until


def test_file_that_moves_to_a_listed_directory_is_updated(start_slow_cluster, start_cli, connect):
    cluster, storage = start_slow_cluster(1)
    session = connect(cluster)
    cluster.run_cli("acl", "set", "data", "allow:Everyone:full")
    cluster.run_cli("mkdir", "-p", "data/released/old/drafts")
    for path in ["released/old/other", "released/old/drafts/plan"]:
        session.open("data", path, "w", disposition="create").close()
    with storage.add_rule("setxattr", path="data/released/old/other", block=True) as rule:
        command = start_cli(cluster.config_path, "acl", "set", "data", "-r", "allow:admin:full")
        rule.wait_until_blocked()
        session.rename("data", "released/old/drafts/plan", "released/plan")
    assert command.wait() == 0
    entries = session.get_acl("data", "released/plan").entries
    assert entries == session.get_acl("data", "released/old/other").entries


@pytest.mark.parametrize("is_renamed", [False, True])
def test_directory_that_vanishes_before_its_listing_is_no_failure(start_slow_cluster, start_cli,
                                                                  connect, is_renamed):
    cluster, storage = start_slow_cluster(1)
    session = connect(cluster)
    cluster.run_cli("acl", "set", "data", "allow:Everyone:full")
    for name in "ab":
        session.mkdir("data", name)
        session.open("data", f"{name}/plan", "w", disposition="create").close()
    with storage.add_rule("setxattr", path="data/*/plan", block=True) as rule:
        command = start_cli(cluster.config_path, "acl", "set", "data", "-r", "allow:admin:full")
        rule.wait_until_blocked()
        listed_name, unlisted_name = "ab" if rule.get_calls()[0][1].endswith("a/plan") else "ba"
        if is_renamed:
            session.rename("data", unlisted_name, "c")
        else:
            session.delete("data", f"{unlisted_name}/plan")
            session.delete("data", unlisted_name)
    assert command.wait() == 0
    if is_renamed:
        expected_entries = session.get_acl("data", f"{listed_name}/plan").entries
        assert session.get_acl("data", "c/plan").entries == expected_entries


def test_file_that_two_moves_hide_is_updated(start_slow_cluster, start_cli, connect):
    cluster, storage = start_slow_cluster(1)
    session = connect(cluster)
    cluster.run_cli("acl", "set", "data", "allow:Everyone:full")
    cluster.run_cli("mkdir", "-p", "data/a/b/c/d")
    for path in ["a/b/c/other", "a/b/c/d/plan"]:
        session.open("data", path, "w", disposition="create").close()
    with storage.add_rule("setxattr", path="data/a/b/c/other", block=True) as first_rule:
        command = start_cli(cluster.config_path, "acl", "set", "data", "-r", "allow:admin:full")
        first_rule.wait_until_blocked()
        session.rename("data", "a/b/c/d/plan", "a/b/plan")
        session.open("data", "a/new", "w", disposition="create").close()
        second_rule = storage.add_rule("setxattr", path="data/a/new", block=True)
    with second_rule:
        second_rule.wait_until_blocked()
        session.rename("data", "a/b/plan", "plan")
    assert command.wait() == 0
    assert session.get_acl("data", "plan").entries == session.get_acl("data", "a/new").entries


@pytest.mark.parametrize("move_count, exit_status", [(0, 0), (12, 0), (100, 1)])
def test_file_that_moves_hide_from_every_pass_is_updated_or_reported(
        start_slow_cluster, start_cli, connect, move_count, exit_status):
    """New files keep appearing throughout. The moves use both nodes."""
    def block_update(path):
        session.open("data", path, "w", disposition="create").close()
        return storage.add_rule("setxattr", path=f"data/{path}", block=True)

    cluster, storage = start_slow_cluster(2)
    session, mover = connect(cluster, 0), connect(cluster, 1)
    cluster.run_cli("acl", "set", "data", "allow:Everyone:full")
    cluster.run_cli("mkdir", "-p", "data/a/b")
    session.open("data", "a/b/plan", "w", disposition="create").close()
    rule = block_update("a/0")
    command = start_cli(cluster.config_path, "acl", "set", "data", "-r", "allow:admin:full")
    paths = ["a/b/plan", "plan"]
    for index in range(1, 100):
        wait_until(lambda: rule.get_fault_count() > 0 or command.poll() is not None)
        if command.poll() is not None:
            break
        # The command is between the listings of the root and of `a/b`, or has done both.
        if index <= move_count:
            (mover if index % 2 else session).rename("data", *paths)
            paths.reverse()
        with rule:
            rule = block_update(f"a/b/{index}" if index % 2 else f"a/{index}")
    rule.disable()
    assert command.wait() == exit_status
    entries = [session.get_acl("data", path).entries for path in (paths[0], "a/0")]
    assert (entries[0] == entries[1]) == (exit_status == 0)
