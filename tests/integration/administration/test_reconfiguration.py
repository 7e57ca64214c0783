"""Cluster-wide settings, reloads, restarts, certificates and fence tests on running clusters."""

import json
import os
import re
import shutil
import signal
import socket
import ssl
import subprocess
import tomllib

import pytest

from administration.helpers import make_set_arguments, open_file, query_cli, read_log, write_script
from local_cluster import run_program, wait_until


def get_setting(cluster, key, node_id):
    settings = query_cli(cluster, "--node", node_id, "config", "list")
    return next((entry["value"], entry["source"]) for entry in settings if entry["key"] == key)


def edit_configuration(cluster, node_id, prefix):
    """Returns the file's previous text."""
    path = cluster.directory / f"nodes/{node_id}/godwitd.toml"
    text = path.read_text()
    path.write_text(prefix + "\n" + text)
    return text


def count_starts(cluster, node_id):
    return read_log(cluster, node_id).count("started: version=")


def can_log_on_without_encryption(cluster, node_id):
    host, port = cluster.get_node_status(node_id)["smb_address"].split(":")
    password = tomllib.loads(cluster.config_path.read_text())["password"]
    command = ["smbclient", f"//{host}/data", "-p", port, "-m", "SMB2_10", "-Uadmin", "-c", "ls"]
    result = subprocess.run(command, capture_output=True, timeout=60,
                            env=os.environ | {"PASSWD": password})
    return result.returncode == 0


def fetch_certificate(cluster, node_id, ca_file):
    address = tomllib.loads(cluster.config_path.read_text())["nodes"][node_id]["address"]
    host, port = address.split(":")
    context = ssl.create_default_context(cafile=ca_file)
    with context.wrap_socket(socket.create_connection((host, int(port)), 10),
                             server_hostname="godwit") as connection:
        return connection.getpeercert()["serialNumber"]


def test_setting_is_in_force_everywhere_and_outlasts_restarts(fresh_cluster):
    cluster = fresh_cluster
    assert can_log_on_without_encryption(cluster, 1)
    cluster.terminate_node(2)
    cluster.run_cli("config", "set", "smb.encryption", "required")
    assert not can_log_on_without_encryption(cluster, 1)
    assert count_starts(cluster, 1) == 1

    shutil.rmtree(cluster.directory / "nodes/2/state")
    cluster.start_node(2)
    assert get_setting(cluster, "smb.encryption", 2) == ("required", "cluster")
    cluster.stop()
    cluster.start()
    assert not can_log_on_without_encryption(cluster, 0)

    cluster.run_cli("config", "unset", "smb.encryption")
    assert get_setting(cluster, "smb.encryption", 2) == ("preferred", "node")
    assert can_log_on_without_encryption(cluster, 0)


@pytest.mark.parametrize("key, value, message", [
    ("smb.encryption", "always", 'smb.encryption is "always"; expected one of'),
    ("hooks.timeout_ms", "0", "expected an integer from 1 to"),
    ("hooks.timeout_ms", "1\nmonitor = ['/bin/false']", "expected an integer from 1 to"),
    ("hooks.monitor", '["/bin/false"]', "is no cluster-wide setting"),
])
def test_invalid_setting_is_refused(cluster, key, value, message):
    result = cluster.run_cli("config", "set", key, value, check=False)
    assert result.returncode == 2 and message in result.stderr
    assert {entry["source"] for entry in query_cli(cluster, "config", "list")} == {"node"}


def test_reload_applies_a_hook_and_names_the_keys_that_need_a_restart(fresh_cluster, tmp_path):
    cluster = fresh_cluster
    hook = write_script(tmp_path / "monitor", "exit 1")
    text = edit_configuration(cluster, 1, f'log_format = "json"\nhooks.monitor = ["{hook}"]')
    assert query_cli(cluster, "node", "reload") == [
        {"id": 0, "restart_keys": []}, {"id": 1, "restart_keys": ["log_format"]},
        {"id": 2, "restart_keys": []}]
    wait_until(lambda: cluster.get_node_status(1)["state"] == "unhealthy")
    warnings = query_cli(cluster, "doctor", exit_code=10)["warnings"]
    assert [entry["node"] for entry in warnings if "log_format" in entry["description"]] == [1]

    (cluster.directory / "nodes/1/godwitd.toml").write_text(text)
    os.kill(cluster.get_node_status(1)["pid"], signal.SIGHUP)
    wait_until(lambda: cluster.get_node_status(1)["state"] == "active")
    assert count_starts(cluster, 1) == 1


@pytest.mark.parametrize("action", ["reload", "restart"])
def test_invalid_file_leaves_the_daemon_running(fresh_cluster, action):
    edit_configuration(fresh_cluster, 2, 'log_level = "debug"\nlog_levle = "info"')
    result = fresh_cluster.run_cli("node", action, 2, check=False)
    assert result.returncode == 2 and "log_levle" in result.stderr
    assert get_setting(fresh_cluster, "log_level", 2) == ("info", "node")
    problems = query_cli(fresh_cluster, "doctor", exit_code=10)["problems"]
    assert [(problem["check"], problem["node"]) for problem in problems] == [("configuration", 2)]
    assert "stopping" not in read_log(fresh_cluster, 2)


def test_rolling_restart_loads_every_key_and_keeps_handles(fresh_cluster, connect):
    handle = open_file(connect(fresh_cluster, 1), "document", share_mode="")
    edit_configuration(fresh_cluster, 1, 'log_format = "json"')
    fresh_cluster.run_cli("node", "restart", "--all")
    assert [count_starts(fresh_cluster, node_id) for node_id in range(3)] == [2, 2, 2]
    assert json.loads(read_log(fresh_cluster, 1).splitlines()[-1])["node"] == 1
    handle.write(0, b"still open")
    assert fresh_cluster.run_cli("get", "data/document", "-", check=False).returncode == 4


def test_renewed_certificates_are_used_without_a_restart(fresh_cluster):
    ca_file = fresh_cluster.directory / "tls/ca.pem"
    old_serial_number = fetch_certificate(fresh_cluster, 1, ca_file)
    fresh_cluster.run_cli("certificate", "renew", "--dir", fresh_cluster.directory)
    assert fetch_certificate(fresh_cluster, 1, ca_file) != old_serial_number
    assert count_starts(fresh_cluster, 1) == 1


def test_certificate_of_another_authority_is_not_loaded(fresh_cluster, cluster):
    for name in ("node.pem", "node.key"):
        shutil.copy(cluster.directory / "nodes/1" / name, fresh_cluster.directory / "nodes/1")
    result = fresh_cluster.run_cli("node", "reload", check=False)
    assert result.returncode == 2 and "tls.ca_certificate accepts" in result.stderr
    assert fetch_certificate(fresh_cluster, 1, fresh_cluster.directory / "tls/ca.pem")


def test_authority_is_replaced_without_the_removed_node(start_cluster, connect, tmp_path):
    cluster = start_cluster(4, restart=True)
    handle = open_file(connect(cluster, 0), "document")
    ca_file = cluster.directory / "tls/ca.pem"
    old_ca_file = shutil.copy(ca_file, tmp_path)
    cluster.run_cli("node", "remove", 3)
    wait_until(lambda: "node=3, which is removed" in read_log(cluster, 0))

    command = ("certificate", "replace-authority", "--dir", cluster.directory)
    assert cluster.run_cli(*command, "--finish", check=False).returncode == 2
    cluster.run_cli(*command)
    assert fetch_certificate(cluster, 1, old_ca_file) == fetch_certificate(cluster, 1, ca_file)
    cluster.run_cli(*command, "--finish")
    for node_id, rejecting_file in ((1, old_ca_file), (3, ca_file)):
        with pytest.raises(ssl.SSLCertVerificationError):
            fetch_certificate(cluster, node_id, rejecting_file)
    # Its new connections test the credentials that the others have reloaded.
    cluster.run_cli("node", "restart", 1)
    handle.write(0, b"still open")


def test_authority_replacement_waits_until_the_hosts_have_their_files(fresh_cluster, tmp_path):
    copy = tmp_path / "office"
    shutil.copytree(fresh_cluster.directory, copy,
                    ignore=shutil.ignore_patterns("storage", "state"))
    config = ("--config", copy / "client.toml")

    def replace_authority(*arguments):
        return run_program("godwit", *config, "certificate", "replace-authority", "--dir", copy,
                           *arguments, check=False)

    def copy_files():
        for node_id in range(3):
            for name in ("ca.pem", "node.pem", "node.key"):
                shutil.copy(copy / f"nodes/{node_id}/{name}",
                            fresh_cluster.directory / f"nodes/{node_id}")

    assert "nodes [0,1,2] do not have their new files" in replace_authority().stderr
    certificate = (copy / "nodes/0/node.pem").read_text()
    assert replace_authority("--finish").returncode == 1
    assert (copy / "nodes/0/node.pem").read_text() == certificate
    copy_files()
    assert "replace-authority --finish" in replace_authority("--finish").stderr
    copy_files()
    assert "node reload" in replace_authority("--finish").stderr
    copy_files()
    run_program("godwit", *config, "node", "reload")
    assert fetch_certificate(fresh_cluster, 2, copy / "tls/ca.pem")
    assert (copy / "tls/ca.pem").read_text().count("BEGIN CERTIFICATE") == 1


def test_fence_test_passes_only_if_the_agent_stops_the_node(start_cluster, tmp_path):
    agent = write_script(tmp_path / "agent", "echo wrong password; exit 1")
    cluster = start_cluster(arguments=make_set_arguments(
        "cluster.fencing=command", f'cluster.fence_agent=["{agent}"]'))

    def assert_test_fails(message):
        result = cluster.run_cli("fence", "test", 2, check=False)
        assert result.returncode == 1 and message in result.stderr, result.stderr

    def get_fencing_warnings():
        warnings = query_cli(cluster, "doctor")["warnings"]
        return [entry["description"] for entry in warnings if entry["check"] == "fencing"]

    assert_test_fails("first run `godwit node drain 2`")
    cluster.run_cli("node", "drain", 2)
    assert_test_fails("wrong password")
    write_script(agent, "true")
    assert_test_fails("node 2 still writes to the storage")
    assert "nodes [0,1,2]" in get_fencing_warnings()[0]

    write_script(agent, f"grep -qx nodename=2 && kill -KILL {cluster.get_node_status(2)['pid']}")
    cluster.run_cli("fence", "test", 2)
    cluster.start_node(2)
    assert "nodes [0,1]" in get_fencing_warnings()[0]


def test_node_without_fence_parameters_is_refused_or_reported(start_cluster, tmp_path):
    agent = write_script(tmp_path / "agent", "true")
    cluster = start_cluster(2, arguments=make_set_arguments(
        "cluster.fencing=command", f'cluster.fence_agent=["{agent}"]',
        "nodes.0.fence_parameters.plug=a"))
    problems = query_cli(cluster, "doctor", exit_code=10)["problems"]
    assert [(problem["check"], problem["node"]) for problem in problems] == [("fencing", 1)]

    host = cluster.get_node_status(0)["public_addresses"][0].rsplit(".", 1)[0] + ".50"
    command = ("cluster", "add-node", "--dir", cluster.directory, "--host", host)
    result = cluster.run_cli(*command, check=False)
    assert result.returncode == 2 and "nodes.2.fence_parameters" in result.stderr
    assert not (cluster.directory / "nodes/2").exists()
    cluster.run_cli(*command, "--set", "nodes.2.fence_parameters.plug=c")


def delete_node_table(cluster, retired_id, edited_ids):
    for node_id in edited_ids:
        path = cluster.directory / f"nodes/{node_id}/godwitd.toml"
        tables = re.split(r"(?m)^(?=\[\[|\[(?!nodes))", path.read_text())
        path.write_text("".join(table for table in tables if f"\nid = {retired_id}\n" not in table))


def test_overrides_select_nodes_by_id_after_a_retirement(start_cluster):
    cluster = start_cluster(3)
    cluster.stop()
    delete_node_table(cluster, 0, [1, 2])
    command = ("cluster", "add-node", "--dir", cluster.directory, "--host", "127.0.0.200",
               *make_set_arguments("cluster.fencing=command", 'cluster.fence_agent=["/bin/true"]',
                                   "nodes.1.fence_parameters.plug=b", "3:log_level=debug"))
    assert "nodes.3.fence_parameters" in cluster.run_cli(*command, check=False).stderr
    cluster.run_cli(*command, "--set", "nodes.3.fence_parameters.plug=d")
    configuration = tomllib.loads((cluster.directory / "nodes/3/godwitd.toml").read_text())
    assert configuration["log_level"] == "debug"
    assert {node["id"]: node.get("fence_parameters") for node in configuration["nodes"]} == {
        1: {"plug": "b"}, 2: None, 3: {"plug": "d"}}


def test_retired_node_is_reported_until_it_is_fenced(start_cluster):
    cluster = start_cluster(2, arguments=make_set_arguments(
        "cluster.fencing=command", 'cluster.fence_agent=["/bin/false"]', "0:testing.host_id=other"))
    cluster.kill_node(0)
    wait_until(lambda: cluster.get_node_status(0)["state"] == "fencing", 30)
    cluster.run_cli("--node", 1, "--timeout", 2, "node", "remove", 0, "--force", check=False)
    delete_node_table(cluster, 0, [1])
    cluster.terminate_node(1)
    cluster.start_node(1)

    def list_states():
        return [(node["id"], node["state"]) for node in cluster.get_status()["nodes"]]

    assert list_states() == [(0, "fencing"), (1, "active")]
    problems = query_cli(cluster, "doctor", exit_code=10)["problems"]
    assert ("nodes", 0) in [(problem["check"], problem["node"]) for problem in problems]
    cluster.run_cli("node", "confirm-dead", 0)
    wait_until(lambda: list_states() == [(1, "active")])


def test_restart_of_all_nodes_continues_after_one_that_was_unhealthy(start_cluster):
    cluster = start_cluster(2, arguments=make_set_arguments(
        '0:hooks.monitor=["/bin/false"]', "hooks.monitor_interval_ms=1000"))
    wait_until(lambda: cluster.get_node_status(0)["state"] == "unhealthy")
    cluster.run_cli("node", "restart", "--all")
    assert [count_starts(cluster, node_id) for node_id in range(2)] == [2, 2]
