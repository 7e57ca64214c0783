"""The audit log, through both protocols and the command."""

import json

import pytest

from godwit import AclEntry, Rights
from local_cluster import wait_until
from smb.samba_programs import run_smbclient

PASSWORD = "password of ada"


def query_log(cluster, *arguments):
    return json.loads(cluster.run_cli("audit", "--json", *arguments).stdout)


def wait_for_events(cluster, event_count, *arguments):
    """No request waits for its event to be written."""
    wait_until(lambda: len(query_log(cluster, *arguments)) >= event_count)
    return query_log(cluster, *arguments)


def test_log_names_who_changed_a_file_after_that_node_has_died(fresh_cluster, connect):
    cluster = fresh_cluster
    cluster.share_directory.chmod(0o777)
    cluster.run_cli("user", "add", "ada", input=PASSWORD)
    cluster.run_cli("share", "access", "data", "ada", "write")
    session = connect(cluster, 0, user="ada", password=PASSWORD)
    session.mkdir("data", "hr")
    for name in ("plan", "smb", "closed"):
        session.open("data", f"hr/{name}", "w", disposition="create").close()
    session.set_acl("data", "hr/plan", [AclEntry("Everyone", Rights.FULL)])
    session.rename("data", "hr/plan", "hr/old plan")
    session.delete("data", "hr/old plan")
    session.open("data", "hr/closed", "d", delete_on_close=True).close()
    run_smbclient(cluster, "rename hr/smb hr/renamed; del hr/renamed; del hr/absent; rmdir hr",
                  credentials=("ada", PASSWORD))
    wait_for_events(cluster, 11, "data/hr")
    cluster.kill_node(0)
    wait_until(lambda: cluster.get_active_node_ids() == {1, 2})

    *events, gap = query_log(cluster, "--node", 2, "DATA/HR")
    assert [(event["type"], event["path"], event.get("new_path")) for event in events] == [
        *(("create", path, None) for path in ("hr", "hr/plan", "hr/smb", "hr/closed")),
        ("set_acl", "hr/plan", None), ("rename", "hr/plan", "hr/old plan"),
        ("delete", "hr/old plan", None), ("delete", "hr/closed", None),
        ("rename", "hr/smb", "hr/renamed"), ("delete", "hr/renamed", None), ("delete", "hr", None),
    ]
    assert all(event["user"] == "ada" and event["client"].startswith("127.") for event in events)
    assert events[4]["detail"] == "protected allow:S-1-1-0:0x1f01ff:0x3"
    assert (gap["type"], gap["node"]) == ("gap", 0)


def test_log_has_logons_and_settings_but_no_password_and_no_gap_after_a_stop(fresh_cluster):
    cluster = fresh_cluster
    cluster.run_cli("user", "add", "ada", input=PASSWORD)
    run_smbclient(cluster, "ls", credentials=("ada", "wrong"))
    run_smbclient(cluster, "ls", credentials=("ada", PASSWORD))
    cluster.run_cli("share", "access", "data", "absent\nuser", "read", check=False)
    cluster.terminate_node(1)
    cluster.stop()
    cluster.start()

    logons = query_log(cluster, "--user", "ADA", "--since", "1h")
    assert [(event["type"], event.get("status")) for event in logons] == [
        ("logon", "LOGON_FAILURE"), ("logon", None)]
    [addition] = query_log(cluster, "--type", "user_set")
    assert addition["user"] == "admin" and 'name: "ada"' in addition["detail"]
    [line] = cluster.run_cli("audit", "--type", "share_access").stdout.splitlines()[1:]
    assert "OBJECT_NAME_NOT_FOUND" in line
    assert query_log(cluster, "--until", "1h") == []
    assert len(query_log(cluster, "--limit", 2)) == 2
    paths = list(cluster.directory.glob("storage/cluster/audit/*"))
    assert paths and not [path for path in paths if PASSWORD in path.read_text()]


@pytest.mark.parametrize("arguments", [("--since", "yesterday"), ("--limit", 0)])
def test_command_names_an_invalid_option(cluster, arguments):
    result = cluster.run_cli("audit", *arguments, check=False)
    assert result.returncode == 2 and arguments[0] in result.stderr
