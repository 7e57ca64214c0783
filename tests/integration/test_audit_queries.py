"""A query of the audit log shows every event of its subject and period, or a gap."""

import datetime
import json
import os
import time
import unicodedata
from concurrent.futures import ThreadPoolExecutor

from local_cluster import wait_until
from smb.raw_client import RawClient, Status
from smb.samba_programs import get_credentials, get_smb_address
from test_audit import query_log, wait_for_events


def get_time():
    return datetime.datetime.now(datetime.timezone.utc).isoformat()


def list_types(cluster, *arguments):
    return {event["type"] for event in query_log(cluster, *arguments)}


def test_every_spelling_of_a_path_or_user_matches(start_cluster, connect):
    cluster = start_cluster(1)
    cluster.run_cli("share", "add", "büro", cluster.share_directory, "--write", "*")
    session = connect(cluster)
    session.mkdir("büro", "hr")
    for name, share, path in [("a", "büro", "./hr/a"), ("b", "büro", "public/../hr/b"),
                              ("c", unicodedata.normalize("NFD", "BÜRO"), "hr/c")]:
        session.open("büro", f"hr/{name}", "w", disposition="create").close()
        session.delete(share, path)
    [sid] = {event["sid"] for event in wait_for_events(cluster, 3, "--type", "delete")}
    for name in "abc":
        assert list_types(cluster, f"büro/hr/{name}", "--type", "delete") == {"delete"}
    assert not query_log(cluster, "büro/public", "--type", "delete")
    for user in ["GODWIT\\admin", "Admin@godwit", sid]:
        assert len(query_log(cluster, "--user", user, "--type", "delete")) == 3


def test_misspelled_type_is_an_error(cluster):
    result = cluster.run_cli("audit", "--type", "deletion", check=False)
    assert result.returncode == 2
    assert 'type="deletion" is invalid' in result.stderr and " delete," in result.stderr


def test_removed_events_are_a_gap_in_their_own_period(start_cluster, connect):
    cluster = start_cluster(1, arguments=["--set", "audit.max_size_mib=1"])
    session = connect(cluster)
    session.open("data", "plan", "w", disposition="create").close()
    session.delete("data", "plan")
    wait_for_events(cluster, 1, "data/plan")
    end_time = get_time()
    prefix = "./" * 1000
    session.open("data", "0", "w", disposition="create").close()
    for index in range(500):  # About 2 MiB of events.
        session.rename("data", f"{prefix}{index}", f"{prefix}{index + 1}")
    wait_until(lambda: list_types(cluster, "data/plan") == {"gap"})
    assert list_types(cluster, "data/plan", "--until", end_time) == {"gap"}


def test_crash_is_a_gap_from_the_last_event_until_the_restart(start_cluster):
    cluster = start_cluster(2)
    wait_for_events(cluster, 2, "--type", "node_start")
    cluster.kill_node(0)
    wait_until(lambda: cluster.get_active_node_ids() == {1})
    crash_time = get_time()
    assert list_types(cluster, "data", "--since", crash_time) == {"gap"}
    cluster.start_node(0)
    wait_for_events(cluster, 1, "--type", "node_start", "--since", crash_time)
    assert list_types(cluster, "data", "--since", crash_time) == {"gap"}
    wait_until(lambda: not list_types(cluster, "data", "--since", get_time()))


def test_period_has_the_events_of_a_node_that_started_with_its_clock_behind(start_cluster, connect):
    cluster = start_cluster(1)
    cluster.stop()
    # To the next process, its predecessor's segment lies in the future.
    [segment] = cluster.directory.glob("storage/cluster/audit/*")
    future_time = datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(seconds=4)
    os.utime(segment, (future_time.timestamp(),) * 2)
    segment.rename(segment.with_name(
        f"{future_time:%Y-%m-%dT%H:%M:%S.%f}Z_{segment.name.partition('_')[2]}"))
    cluster.start()
    wait_until(lambda: time.time() > future_time.timestamp() + 0.1)
    start_time = get_time()
    session = connect(cluster)
    session.open("data", "plan", "w", disposition="create").close()
    session.delete("data", "plan")
    wait_for_events(cluster, 2, "data/plan")
    assert list_types(cluster, "data/plan", "--since", start_time) == {"create", "delete"}


def test_period_has_the_events_before_a_backward_step_of_the_clock(start_cluster, connect):
    cluster = start_cluster(1)
    session = connect(cluster)
    session.open("data", "plan", "w", disposition="create").close()
    session.delete("data", "plan")
    cluster.stop()
    [segment] = cluster.directory.glob("storage/cluster/audit/*")
    *lines, end_line = segment.read_text().splitlines(keepends=True)
    late_event = {"time": "2001-01-01T00:00:00.000000Z", "node": 0, "type": "logon"}
    segment.write_text("".join(lines + [json.dumps(late_event) + "\n"] * 20_000 + [end_line]))
    cluster.start()
    assert list_types(cluster, "data/plan", "--since", "1h") == {"create", "delete"}


def test_change_that_a_stop_interrupts_is_a_gap(start_slow_cluster, connect):
    cluster, storage = start_slow_cluster(1)
    (cluster.share_directory / "plan").touch()
    session = connect(cluster, timeout=1)
    log_directory = cluster.directory / "backing/cluster/audit"
    with ThreadPoolExecutor() as executor:
        with storage.add_rule("unlink", path="data/plan", block=True) as rule:
            executor.submit(session.delete, "data", "plan")
            rule.wait_until_blocked()
            stop = executor.submit(cluster.stop)
            wait_until(lambda: any("segment_end" in path.read_text()
                                   for path in log_directory.iterdir()), 40)
        stop.result()
    cluster.start()
    assert not (cluster.share_directory / "plan").exists()
    assert list_types(cluster, "data/plan") == {"gap"}


def test_refused_logon_with_the_right_password_is_recorded(start_cluster):
    cluster = start_cluster(1, arguments=["--set", "smb.encryption=required"])
    cluster.run_cli("user", "add", "erik", input="secret")
    client = RawClient(cluster.get_node_status(0)["smb_address"])
    assert client.log_on("erik", "secret") == Status.ACCESS_DENIED
    client.close()
    [event] = wait_for_events(cluster, 1, "--user", "erik", "--type", "logon")
    assert event["status"] == "ACCESS_DENIED" and "encrypt" in event["detail"]


def test_path_matches_changes_through_overlapping_shares(start_cluster, connect):
    cluster = start_cluster(1)
    session = connect(cluster)
    for name in ("hr", "hr/pay", "hr2"):
        session.mkdir("data", name)
    for share, path in [("staff", "hr"), ("other", "hr2")]:
        cluster.run_cli("share", "add", share, cluster.share_directory / path, "--write", "*")
    for share, path in [("staff", "pay/a"), ("data", "hr/pay/b"), ("other", "c")]:
        session.open(share, path, "w", disposition="create").close()
        session.delete(share, path)
    wait_for_events(cluster, 3, "--type", "delete")
    for path, expected_names in [("data/HR/pay/a", "a"), ("staff/pay/b", "b"), ("data", "abc"),
                                 ("data/hr", "ab"), ("staff", "ab"), ("data/hr/other", "")]:
        events = query_log(cluster, path, "--type", "delete")
        assert "".join(event["path"][-1] for event in events) == expected_names, path


def test_limit_keeps_a_gap_that_overlaps_the_events_shown(start_cluster, connect):
    cluster = start_cluster(2)
    wait_for_events(cluster, 2, "--type", "node_start")
    cluster.kill_node(0)
    wait_until(lambda: cluster.get_active_node_ids() == {1})
    session = connect(cluster, 1)
    for name in "ab":
        session.open("data", name, "w", disposition="create").close()
        session.delete("data", name)
    wait_for_events(cluster, 3, "--type", "delete")
    assert list_types(cluster, "--type", "delete", "--limit", "1") == {"delete", "gap"}


def test_file_includes_its_streams(start_cluster, exit_stack):
    cluster = start_cluster(1)
    client = RawClient(get_smb_address(cluster, 0))
    exit_stack.callback(client.close)
    client.log_on(*get_credentials(cluster))
    client.connect_tree()
    file_id = client.open_file("plan:notes", "rwd")
    disposition_class = 13
    assert client.set_info(file_id, disposition_class, b"\1") == Status.SUCCESS
    wait_for_events(cluster, 1, "--type", "delete")
    assert list_types(cluster, "data/plan", "--type", "delete") == {"delete"}
    assert not query_log(cluster, "data/pla")
