"""When clients see the changes that are made directly on the storage."""
import pytest

import godwit
from administration.helpers import make_set_arguments, query_cli


@pytest.fixture
def sessions(fresh_cluster, connect):
    """Returns a session on each node. Every node has cached `old/` with the file `old/first`."""
    fresh_cluster.run_cli("share", "set", "data", "--max-cache-age", "3600")
    sessions = [connect(fresh_cluster, node_id) for node_id in range(3)]
    sessions[0].mkdir("data", "old")
    sessions[0].open("data", "old/first", "w", disposition="create").close()
    for session in sessions:
        assert list_names(session, "") == ["old"] and list_names(session, "old") == ["first"]
    return sessions


def list_names(session, path):
    return sorted(session.listdir("data", path))


def change_directly(cluster):
    (cluster.share_directory / "old").rename(cluster.share_directory / "new")
    (cluster.share_directory / "new/Second").write_text("content")


def assert_change_is_visible(session):
    assert list_names(session, "") == ["new"]
    assert list_names(session, "new") == ["Second", "first"]
    assert session.stat("data", "NEW/SECOND").size == 7
    with pytest.raises(godwit.NotFound):
        session.stat("data", "old/first")


def test_refresh_reaches_every_node(fresh_cluster, sessions):
    sessions[0].open("data", "kept", "w", disposition="create").close()
    assert list_names(sessions[1], "") == ["kept", "old"]
    change_directly(fresh_cluster)
    (fresh_cluster.share_directory / "kept").unlink()
    # A listing reads a directory's times from the storage, and so omits `old`.
    assert list_names(sessions[1], "") == ["kept"]
    fresh_cluster.run_cli("share", "refresh", "data")
    for session in sessions:
        assert_change_is_visible(session)


def test_max_cache_age_of_zero_applies_to_existing_sessions(fresh_cluster, sessions):
    fresh_cluster.run_cli("share", "set", "data", "--max-cache-age", "0")
    assert query_cli(fresh_cluster, "share", "list")[0]["max_cache_age_seconds"] == 0
    change_directly(fresh_cluster)
    for session in sessions:
        assert_change_is_visible(session)


def test_exclusive_share_shows_a_direct_change_only_after_a_refresh(fresh_cluster, sessions):
    assert query_cli(fresh_cluster, "share", "list")[0]["storage_access"] == "shared"
    fresh_cluster.run_cli(
        "share", "set", "data", "--max-cache-age", "0", "--storage-access", "exclusive")
    assert query_cli(fresh_cluster, "share", "list")[0]["storage_access"] == "exclusive"
    (fresh_cluster.share_directory / "direct").touch()
    assert list_names(sessions[1], "") == ["old"]
    fresh_cluster.run_cli("share", "refresh", "data")
    assert list_names(sessions[1], "") == ["direct", "old"]

    fresh_cluster.run_cli("share", "set", "data", "--storage-access", "shared")
    (fresh_cluster.share_directory / "later").touch()
    assert list_names(sessions[1], "") == ["direct", "later", "old"]
    result = fresh_cluster.run_cli("share", "set", "data", "--storage-access", "own", check=False)
    assert result.returncode != 0 and "expected shared or exclusive" in result.stderr


def test_refresh_reports_a_silent_node(start_cluster):
    cluster = start_cluster(arguments=make_set_arguments(
        "testing.kill_timer=false", "cluster.fencing=command", 'cluster.fence_agent=["/bin/false"]',
        "2:testing.host_id=other"))
    cluster.pause_node(2)
    result = cluster.run_cli("--node", "0", "share", "refresh", "data", check=False)
    cluster.resume_node(2)
    assert result.returncode == 9 and "no answer from node 2" in result.stderr


def test_invalid_arguments_are_refused(cluster):
    assert query_cli(cluster, "share", "list")[0]["max_cache_age_seconds"] == 10
    result = cluster.run_cli("share", "refresh", "absent", check=False)
    assert result.returncode != 0 and 'share="absent" does not exist' in result.stderr
    result = cluster.run_cli("share", "set", "data", "--max-cache-age", "86401", check=False)
    assert result.returncode != 0 and "expected 0 to 86400" in result.stderr
