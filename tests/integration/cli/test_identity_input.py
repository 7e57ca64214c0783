"""Names, passwords and imports in the forms in which administrators really supply them."""

import json
import subprocess

import pytest

from local_cluster import get_program_path

HEADER = "name,password,groups,uid,administrator\n"
ROWS = 'Jörg,"pass, word","cad, hr",7001,no\nzoë,,cad,7002,TRUE\n'
EXPECTED_USERS = {"Jörg": (7001, ["cad", "hr"], False), "zoë": (7002, ["cad"], True)}


def list_users(cluster):
    users = json.loads(cluster.run_cli("user", "list", "--json").stdout)
    return {user["name"]: (user["uid"], user["groups"], user["is_administrator"])
            for user in users if user["name"] != "admin"}


def import_file(cluster, directory, content, command="user"):
    (directory / "input").write_bytes(content.encode() if isinstance(content, str) else content)
    return cluster.run_cli(command, "import", directory / "input", check=False)


@pytest.mark.parametrize("content", [
    HEADER + ROWS,
    ("\ufeff" + HEADER + ROWS + ",,,,\n").replace("\n", "\r\n"),
    (HEADER + ROWS).replace("\n", "\r"),
    'sep=;\nName ;UID;Groups;Password;Administrator;\n\nJörg;7001;"cad;hr";pass, word;No;\n'
    " zoë;7002 ;cad;;yes;",
    "name\tpassword\tgroups\tuid\tadministrator\nJörg\tpass, word\tcad,hr\t7001\t0\n"
    "zoë\t\tcad\t7002\t1\n",
], ids=["plain", "excel", "carriage_returns", "semicolons", "tabs"])
def test_each_form_of_a_csv_file_gives_the_same_users(start_cluster, connect, tmp_path, content):
    cluster = start_cluster(1)
    for _ in range(2):
        assert import_file(cluster, tmp_path, content).returncode == 0
        assert list_users(cluster) == EXPECTED_USERS
    connect(cluster, user="jörg", password="pass, word")


@pytest.mark.parametrize("content, cause", [
    ((HEADER + ROWS).encode("utf-16"), "UTF-16"),
    ((HEADER + ROWS).encode("cp1252"), "Windows-1252"),
    ("Staff list\n" + HEADER + ROWS, 'column "staff list"'),
    (HEADER + ROWS + "JÖRG,x\n", 'row 4: name="JÖRG" is also in row 2'),
    (HEADER + ROWS + "bob,x,,7.0E+03\n", 'row 4: uid="7.0E+03"'),
    (HEADER + ROWS + "bob,x,cad,hr,7003,no\n", "row 4 has a value in column 6"),
    (HEADER + ROWS + 'bob,"x\n', "row 4 has a misplaced quotation mark"),
    (HEADER + "".join(f"user{index}\n" for index in range(500)) + "a/b\n", 'user="a/b"'),
    (HEADER, "nothing to import"),
], ids=range(9))
def test_an_invalid_csv_file_imports_nothing(start_cluster, tmp_path, content, cause):
    cluster = start_cluster(1)
    result = import_file(cluster, tmp_path, content)
    assert result.returncode == 2 and cause in result.stderr
    assert list_users(cluster) == {}


def test_a_whole_firm_is_imported_and_admitted_through_a_group(start_cluster, connect, tmp_path):
    cluster = start_cluster(1)
    rows = "".join(f"user{index},,staff;team{index % 300}\n" for index in range(30_000))
    content = f"name,password,groups\n{rows}last,password,staff\n"
    assert import_file(cluster, tmp_path, content).returncode == 0
    cluster.run_cli("share", "access", "data", "staff", "read")
    assert connect(cluster, user="last", password="password").listdir("data") == []
    assert len({uid for uid, _, _ in list_users(cluster).values()}) == 30_001


def test_imported_mappings_and_ranges_give_accounts_their_ids(start_cluster, tmp_path):
    cluster = start_cluster(1)
    dump = "USER HWM 3002\r\nUID 3001 S-1-5-21-7-1104\r\nGID 3001 S-1-5-21-7-513\r\n"
    assert import_file(cluster, tmp_path, dump, command="idmap").returncode == 0
    cluster.run_cli("idmap", "range", "add", "S-1-5-21-8", 100_000, 199_999)
    users = "name,sid\nalice,S-1-5-21-7-1104\nbob,S-1-5-21-8-1105\n"
    assert import_file(cluster, tmp_path, users).returncode == 0
    cluster.run_cli("group", "add", "staff", "--sid", "S-1-5-21-7-513")
    assert list_users(cluster) == {"alice": (3001, [], False), "bob": (101_105, [], False)}
    assert json.loads(cluster.run_cli("group", "list", "--json").stdout)[0]["gid"] == 3001


@pytest.mark.parametrize("name, password, cause", [
    ("\ufeffalice", "password\n".encode(), "byte order mark"),
    ("alice", "password \n".encode(), "trailing space"),
    ("alice", "password\r\n".encode("utf-16"), "UTF-16"),
], ids=["name", "space", "utf16"])
def test_user_add_names_the_cause_of_a_refusal(cluster, tmp_path, name, password, cause):
    (tmp_path / "password").write_bytes(password)
    with open(tmp_path / "password") as password_file:
        result = cluster.run_cli("user", "add", name, stdin=password_file, check=False)
    assert result.returncode == 2 and cause in result.stderr


@pytest.mark.parametrize("names, loop", [
    ("alice\nbob\n", "{loop} < names"), ("alice\nbob\ncarol\n", "cat names | {loop}")])
def test_a_shell_loop_does_not_take_the_next_name_as_a_password(cluster, tmp_path, names, loop):
    (tmp_path / "names").write_text(names)
    script = loop.format(loop='while read name; do "$0" --config "$1" user add "$name"; done')
    result = subprocess.run(["bash", "-c", script, get_program_path("godwit"), cluster.config_path],
                            cwd=tmp_path, capture_output=True, text=True)
    assert "shell loop" in result.stderr
    assert "alice" not in list_users(cluster)
