"""Changes of accounts that exceed one request or an ordinary transaction."""

import pytest

from administration.helpers import query_cli

FILLER_ROWS = [f"user{index},,,," for index in range(200)]  # They fill one request.


def import_users(cluster, tmp_path, rows):
    header = "name,password,groups,uid,administrator"
    (tmp_path / "staff.csv").write_text("\n".join([header, *rows]))
    return cluster.run_cli("user", "import", tmp_path / "staff.csv", check=False)


@pytest.mark.parametrize("first_row, last_row, message", [
    ("alice,,support,,", "support,,,,", "already exists"),
    ("alice,,,2001,", "bob,,,02001,", "2001"),
    ("hanna,,,,no", "admin,,,,no", "last administrator"),
])
def test_import_changes_nothing_if_rows_of_two_requests_conflict(
        start_cluster, tmp_path, first_row, last_row, message):
    cluster = start_cluster(1)
    cluster.run_cli("user", "add", "hanna", "--admin", input="secret\n")
    users = query_cli(cluster, "user", "list")
    result = import_users(cluster, tmp_path, [first_row, *FILLER_ROWS, last_row])
    assert result.returncode != 0 and message in result.stderr
    assert query_cli(cluster, "user", "list") == users


def test_import_keeps_an_administrator_who_can_log_on(start_cluster, tmp_path):
    cluster = start_cluster(1)
    result = import_users(cluster, tmp_path, ["hanna,,,,yes", "admin,,,,no"])
    assert "last administrator" in result.stderr
    assert import_users(cluster, tmp_path, ["hanna,secret,,,yes", "admin,,,,no"]).returncode == 0


def test_user_is_removed_from_lists_of_several_mebibytes(start_cluster, tmp_path, connect):
    cluster = start_cluster(2)
    names = [f"{index:0250}" for index in range(1000)]
    assert import_users(cluster, tmp_path, [f"{name},,,," for name in names]).returncode == 0
    session = connect(cluster)
    for index in range(16):
        session.administer("share_set", create=True, name=f"share{index}",
                           path=str(cluster.share_directory), read_list=names)
    assert cluster.run_cli("user", "remove", names[0], check=False).returncode == 0
    shares = query_cli(cluster, "--node=1", "share", "list")
    assert [share["read_list"] for share in shares[1:]] == [names[1:]] * 16
