"""The audit of changes, blocked names, and the hook for a rate of changes."""

import json
import struct

import pytest

import godwit
from local_cluster import get_program_path, wait_until
from smb.raw_client import RawClient, Status
from smb.samba_programs import get_credentials, get_smb_address, run_smbclient
from test_audit import PASSWORD, query_log, wait_for_events

BASIC_CLASS, ALLOCATION_CLASS, END_OF_FILE_CLASS = 4, 19, 20


def test_each_changing_handle_has_one_event_after_its_node_has_died(fresh_cluster):
    cluster = fresh_cluster
    names = ["written", "truncated", "shrunk", "hidden", "overwritten", "unchanged", "streamed"]
    for name in names:
        (cluster.share_directory / name).write_text("content")
    client = RawClient(get_smb_address(cluster))
    assert client.log_on(*get_credentials(cluster)) == client.connect_tree() == Status.SUCCESS
    file_ids = {name: client.create_file(name, 0x12019F, 7)[1] for name in names}
    for offset in range(3):
        assert client.write_data(file_ids["written"], offset, b"x") == Status.SUCCESS
    for name, info_class, value in [("written", BASIC_CLASS, struct.pack("<32xI4x", 2)),
                                    ("truncated", END_OF_FILE_CLASS, struct.pack("<Q", 1)),
                                    ("shrunk", ALLOCATION_CLASS, struct.pack("<Q", 0)),
                                    ("hidden", BASIC_CLASS, struct.pack("<32xI4x", 2)),
                                    ("unchanged", ALLOCATION_CLASS, struct.pack("<Q", 1 << 20))]:
        assert client.set_info(file_ids[name], info_class, value) == Status.SUCCESS
    reader_id = client.open_file("unchanged", access="r")
    assert client.write_data(reader_id, 0, b"x") == Status.ACCESS_DENIED
    commands = "; ".join(f"put /etc/passwd {name}" for name in ("overwritten", "new", "streamed:s"))
    assert "NT_STATUS" not in run_smbclient(cluster, commands + "; mkdir directory")
    wait_for_events(cluster, 8, "data")
    cluster.kill_node(0)
    client.close()
    wait_until(lambda: cluster.get_active_node_ids() == {1, 2})

    *events, _gap = query_log(cluster, "--node", 2, "data")
    assert [(event["type"], event["path"], event.get("detail")) for event in events] == [
        ("write", "written", None), ("write", "truncated", None), ("write", "shrunk", None),
        ("set_attributes", "hidden", None), ("write", "overwritten", "overwritten"),
        ("create", "new", None), ("create", "streamed:s", None),
        ("create", "directory", "directory")]


def test_blocked_name_cannot_be_added_through_any_node(fresh_cluster, connect):
    cluster = fresh_cluster
    (cluster.share_directory / "old.locky").write_text("content")
    session = connect(cluster, 1)
    file = session.open("data", "plan", "wd", share_mode="rwd", disposition="create")
    cluster.run_cli("share", "set", "data", "--block-names", "*.locky,READ?ME.txt")
    [share] = json.loads(cluster.run_cli("share", "list", "--json").stdout)
    assert share["block_names"] == ["*.locky", "READ?ME.txt"]
    commands = ["put /etc/passwd new.LOCKY", "put /etc/passwd new.locky:stream", "mkdir d.locky",
                "rename plan plan.locky", "hardlink plan read_me.TXT"]
    for command in commands:
        assert "NT_STATUS_ACCESS_DENIED" in run_smbclient(cluster, command), command
    with pytest.raises(godwit.AccessDenied):
        file.rename("plan.locky")
    events = wait_for_events(cluster, len(commands) + 1, "--type", "blocked")
    assert [event["path"] for event in events] == [
        "new.LOCKY", "new.locky", "d.locky", "plan.locky", "read_me.TXT", "plan.locky"]
    assert "NT_STATUS" not in run_smbclient(
        cluster, "put /etc/passwd old.locky; rename old.locky old.locky.txt")
    cluster.run_cli("share", "set", "data", "--block-names", "")
    file.rename("plan.locky")


@pytest.mark.parametrize("suffix", ["bat", "tmp"])
def test_existing_file_with_a_blocked_name_can_be_saved_and_moved(start_cluster, connect, suffix):
    cluster = start_cluster(1)
    session = connect(cluster)

    def save_file(path):
        with session.open("data", path, "w", disposition="create") as file:
            file.write(0, path.encode())

    save_file(f"build.{suffix}")
    cluster.run_cli("share", "set", "data", "--block-names", f"*.{suffix}")
    save_file("replacement")
    session.rename("data", "replacement", f"build.{suffix}", replace=True)
    session.rename("data", f"build.{suffix}", f"BUILD.{suffix}")
    session.rename("data", f"BUILD.{suffix}", "backup")
    session.rename("data", "backup", f"build.{suffix}")
    session.delete("data", f"build.{suffix}")
    save_file(f"build.{suffix}")
    session.mkdir("data", "tools")
    session.rename("data", f"build.{suffix}", f"tools/build.{suffix}")
    with pytest.raises(godwit.AccessDenied):
        session.rename("data", f"tools/build.{suffix}", f"tools/other.{suffix}")
    with pytest.raises(godwit.AccessDenied):
        session.link("data", f"tools/build.{suffix}", f"other.{suffix}")
    assert (cluster.share_directory / f"tools/build.{suffix}").read_text() == f"build.{suffix}"


@pytest.mark.parametrize("patterns", ["a,,b", "cad/*.exe", "*.a, *.b", "x" * 256])
def test_invalid_pattern_is_refused(cluster, patterns):
    result = cluster.run_cli("share", "set", "data", "--block-names", patterns, check=False)
    assert result.returncode != 0 and "blocked_names has pattern=" in result.stderr


def test_rate_of_changes_runs_the_hook_once(start_cluster, connect, tmp_path):
    output = tmp_path / "events"
    hook = json.dumps(["/bin/sh", "-c", f'echo "$@" >> {output}', "hook"])
    cluster = start_cluster(1, arguments=[
        "--set", f"hooks.event={hook}", "--set", "audit.max_changes_per_minute=5",
        "--set", "audit.writes=false"])
    session = connect(cluster, 0)
    for index in range(20):
        session.open("data", str(index), "w", disposition="create").close()
    [event] = wait_for_events(cluster, 1, "data")
    assert (event["type"], event["path"]) == ("change_rate", "5")
    wait_until(lambda: "change_rate" in output.read_text())
    assert [line for line in output.read_text().splitlines() if "change_rate" in line] == [
        f"change_rate admin {event['client']} data"]


def test_hook_disables_the_user(start_cluster, tmp_path):
    config_path = tmp_path / "client.toml"
    script = (f'if [ "$1" = change_rate ]; then {get_program_path("godwit")} '
              f'--config "$(readlink {config_path})" user disable -- "$2"; fi')
    hook = json.dumps(["/bin/sh", "-c", script, "hook"])
    cluster = start_cluster(2, arguments=[
        "--set", f"hooks.event={hook}", "--set", "audit.max_changes_per_minute=5"])
    config_path.symlink_to(cluster.config_path)
    cluster.share_directory.chmod(0o777)
    cluster.run_cli("user", "add", "ada", input=PASSWORD)
    cluster.run_cli("share", "access", "data", "ada", "write")
    run_smbclient(cluster, "put /etc/passwd plan;" * 6, credentials=("ada", PASSWORD))
    wait_until(lambda: "NT_STATUS" in run_smbclient(cluster, "ls", credentials=("ada", PASSWORD),
                                                    address=get_smb_address(cluster, 1)))
