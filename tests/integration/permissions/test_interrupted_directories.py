"""A root daemon that stores descriptors in user.NTACL is killed during a mkdir."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from name_helpers import get_status
from permissions.share_site import PASSWORD, UIDS
from slow_storage import SlowStorage


@pytest.fixture
def interrupt_mkdir(fuse_support, restricted_root_cluster, exit_stack):
    """A function that kills node 0 after `skip_count` + 1 changes of hanna's new directory `plans`.

    With `is_private`, it takes the name of a private one.
    It returns the sessions on node 1 by user, and the directory's path on the storage.
    """
    def interrupt(skip_count, is_private=False):
        cluster = restricted_root_cluster
        base_directory = cluster.directory.parent
        storage = exit_stack.enter_context(
            SlowStorage(base_directory / "backing", base_directory / "mount"))
        exit_stack.callback(cluster.stop)
        root = storage.mount_point / "team"
        root.mkdir()
        cluster.run_cli("share", "add", "team", root, "--write", "*")
        cluster.run_cli("acl", "set", "team", "allow:admin:full", "allow:hanna:modify",
                        "allow:erik:modify")
        creator = exit_stack.enter_context(
            cluster.connect(0, user="hanna", password=PASSWORD, retry=False))
        if is_private:
            creator.mkdir("team", "plans")
            cluster.run_cli("acl", "set", "team/plans", "allow:admin:full", "allow:hanna:modify")
            creator.rename("team", "plans", "old")
        rule = storage.add_rule("mkdir", "setattr", "setxattr", path="team/plans", block=True,
                                after_effect=True, skip_count=skip_count, max_count=1)
        with ThreadPoolExecutor() as executor, rule:
            executor.submit(get_status, creator.mkdir, "team", "plans")
            rule.wait_until_blocked()
            cluster.kill_node(0)
        sessions = {
            user: exit_stack.enter_context(cluster.connect(1, user=user, password=PASSWORD))
            for user in UIDS
        }
        return sessions, root / "plans"

    return interrupt


def open_directory(session, disposition):
    session.open("team", "plans", "r", "rwd", disposition, directory=True).close()


@pytest.mark.parametrize("skip_count", range(7))
def test_owner_completes_a_directory_with_a_user_attribute(interrupt_mkdir, skip_count):
    sessions, _ = interrupt_mkdir(skip_count)
    get_status(open_directory, sessions["erik"], "open")  # This caches the incomplete directory.
    # Before its chown, only a repeated creation identifies the directory's owner.
    open_directory(sessions["hanna"], "open" if skip_count > 0 else "open_if")
    for user in ("erik", "hanna"):
        assert get_status(sessions[user].mkdir, "team", f"plans/{user}") == "SUCCESS"
    assert get_status(sessions["lena"].mkdir, "team", "plans/lena") == "ACCESS_DENIED"


@pytest.mark.parametrize("skip_count, mode", [(4, 0o700), (6, 0o1600)])
def test_completion_keeps_a_direct_chmod(interrupt_mkdir, skip_count, mode):
    sessions, path = interrupt_mkdir(skip_count)
    path.chmod(mode)
    get_status(open_directory, sessions["hanna"], "open_if")
    assert get_status(sessions["erik"].mkdir, "team", "plans/erik") == "ACCESS_DENIED"
    assert path.stat().st_mode & 0o7777 == mode


@pytest.mark.parametrize("skip_count", [0, 2, 4])
def test_completed_directory_with_a_private_name_is_private(interrupt_mkdir, skip_count):
    sessions, _ = interrupt_mkdir(skip_count, is_private=True)
    open_directory(sessions["hanna"], "open_if")
    sessions["hanna"].open("team", "plans/salaries", "w", disposition="create").close()
    assert get_status(sessions["erik"].open, "team", "plans/salaries") == "ACCESS_DENIED"
