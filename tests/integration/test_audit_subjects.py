"""An event names the resolved file and the account, and says what has happened."""

import json
import re
import signal
import subprocess
from pathlib import Path

import pytest

from local_cluster import get_program_path, wait_until
from test_audit import query_log, wait_for_events
from test_lost_log import run_daemon, take_snapshot


def list_changes(events):
    return [(event["type"], event["path"], event.get("new_path")) for event in events]


def test_changes_through_a_symbolic_link_have_the_resolved_paths(start_cluster, connect):
    cluster = start_cluster(1)
    (cluster.share_directory / "2027").mkdir()
    (cluster.share_directory / "current").symlink_to("2027")
    session = connect(cluster)
    session.mkdir("data", "current/hr")
    session.open("data", "current/plan", "w", disposition="create").close()
    session.link("data", "current/plan", "current/alias")
    session.rename("data", "current/plan", "current/budget")
    cluster.run_cli("acl", "set", "data/current/budget", "allow:Everyone:full")
    session.delete("data", "current/budget")
    session.open("data", "current/alias", "d", delete_on_close=True).close()
    assert list_changes(wait_for_events(cluster, 7, "data/2027")) == [
        ("create", "2027/hr", None), ("create", "2027/plan", None),
        ("link", "2027/plan", "2027/alias"), ("rename", "2027/plan", "2027/budget"),
        ("set_acl", "2027/budget", None), ("delete", "2027/budget", None),
        ("delete", "2027/alias", None)]


def test_deletion_on_close_is_the_last_event_of_its_name(start_cluster, connect):
    cluster = start_cluster(1)
    session = connect(cluster)
    session.open("data", "plan", "w", disposition="create").close()
    with session.open("data", "plan", "d", delete_on_close=True) as file:
        file.rename("budget")
        file.set_info(is_delete_pending=False)
    session.mkdir("data", "end")
    wait_for_events(cluster, 1, "data/end")
    assert [event["type"] for event in query_log(cluster, "data/budget")] == ["rename", "delete"]


def test_events_stay_with_the_directory_of_a_removed_share(start_cluster, connect):
    cluster = start_cluster(1)
    for name in ("bridge", "tunnel"):
        (cluster.share_directory / name).mkdir()
    cluster.run_cli("share", "add", "cad", cluster.share_directory / "bridge", "--write", "*")
    connect(cluster).mkdir("cad", "deck")
    assert len(wait_for_events(cluster, 1, "data/bridge/deck")) == 1
    cluster.run_cli("share", "remove", "cad")
    cluster.run_cli("share", "add", "cad", cluster.share_directory / "tunnel")
    assert len(query_log(cluster, "data/bridge/deck")) == 1
    assert not query_log(cluster, "data/tunnel/deck")


def test_forced_close_has_the_id_that_commands_show(start_cluster, connect):
    cluster = start_cluster(1)
    session_id = f"{connect(cluster).id:016x}"
    cluster.run_cli("session", "close", session_id)
    assert session_id in wait_for_events(cluster, 1, "--type", "force_close")[0]["detail"]


@pytest.mark.parametrize("command", ["ban", "remove"])
def test_gap_of_an_excluded_node_ends(start_cluster, command):
    cluster = start_cluster(3)
    wait_for_events(cluster, 3, "--type", "node_start")
    cluster.run_cli("node", command, 2)
    wait_until(lambda: cluster.get_active_node_ids() == {0, 1})
    wait_until(lambda: not query_log(cluster, "--type", "gap", "--since", "0s"))


def test_interrupted_recovery_from_a_rollback_leaves_a_gap(start_slow_cluster):
    cluster, storage = start_slow_cluster(1)
    cluster.stop()
    revert = take_snapshot(cluster)
    cluster.start()
    cluster.run_cli("user", "add", "ada", input="user password")
    cluster.stop()
    revert()
    assert "was rolled back" in run_daemon(cluster, 0, check=False).stderr
    with storage.add_rule("opendir", path="cluster/audit", block=True) as rule:
        process = subprocess.Popen([get_program_path("godwitd"), "--recover-from-rollback",
                                    "--config", cluster.directory / "nodes/0/godwitd.toml"])
        rule.wait_until_blocked()
        process.kill()
    assert process.wait() == -signal.SIGKILL
    run_daemon(cluster, 0, "--recover-from-rollback")
    cluster.start()
    assert "was rolled back" in cluster.run_cli("audit", "--type", "gap").stdout


def test_hook_of_the_manual_disables_a_user(start_cluster):
    cluster = start_cluster(1)
    cluster.run_cli("user", "add", "ada", input="user password")
    manual = (Path(__file__).parents[2] / "docs/data-protection.md").read_text()
    hook = re.search(r"```sh\n(#!/bin/sh\n.*?)```", manual, re.DOTALL)[1]
    hook = hook.replace("/etc/godwit/client.toml", str(cluster.config_path))
    subprocess.run(["/bin/sh", "-c", hook, "hook", "change_rate", "ada"], check=True,
                   env={"PATH": str(get_program_path("godwit").parent)})
    users = json.loads(cluster.run_cli("user", "list", "--json").stdout)
    assert [user["name"] for user in users if user["is_disabled"]] == ["ada"]
