"""Metrics, the health endpoint, JSON logs and hooks."""

import concurrent.futures
import contextlib
import http.client
import json
import re
import socket
import subprocess
import urllib.parse

import pytest

from administration.helpers import (
    make_set_arguments, open_file, query_cli, read_log, select_fields, write_script)
from local_cluster import REPOSITORY_DIRECTORY, wait_until

EXAMPLE_DIRECTORY = REPOSITORY_DIRECTORY / "examples/prometheus"


@pytest.fixture
def allocate_address(exit_stack):
    """A function that reserves a loopback port for a listener that sets SO_REUSEADDR."""

    def bind_socket():
        reservation = exit_stack.enter_context(socket.socket())
        reservation.bind(("127.0.0.1", 0))
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        return f"127.0.0.1:{reservation.getsockname()[1]}"

    return bind_socket


def send_request(address, path, method="GET"):
    """Returns the status code and the body; the code is None if nothing listens."""
    connection = http.client.HTTPConnection(address, timeout=10)
    try:
        connection.request(method, path)
        response = connection.getresponse()
        return response.status, response.read().decode()
    except ConnectionRefusedError:
        return None, ""
    finally:
        connection.close()


def test_example_configuration_and_rules_are_valid():
    subprocess.run(["promtool", "check", "config", "prometheus.yml"], cwd=EXAMPLE_DIRECTORY,
                   check=True)


def test_prometheus_scrapes_metrics_and_raises_an_alert(
        start_cluster, connect, allocate_address, exit_stack, tmp_path):
    targets = [allocate_address() for _ in range(3)]
    cluster = start_cluster(arguments=make_set_arguments(
        *(f"{node_id}:monitoring.address={target}" for node_id, target in enumerate(targets))))
    session = connect(cluster, 1)
    handles = [open_file(session, f"file{index}") for index in range(7)]
    rules = EXAMPLE_DIRECTORY / "alerts.yml"
    (tmp_path / "prometheus.yml").write_text(json.dumps({
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [str(rules)],
        "scrape_configs": [{"job_name": "godwit", "static_configs": [{"targets": targets}]}]}))
    address = allocate_address()
    prometheus = exit_stack.enter_context(subprocess.Popen(
        ["prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data",
         f"--web.listen-address={address}"], cwd=tmp_path))
    exit_stack.callback(prometheus.kill)

    def query_values(expression):
        path = "/api/v1/query?query=" + urllib.parse.quote(expression)
        status, body = send_request(address, path)
        samples = json.loads(body)["data"]["result"] if status == 200 else []
        return [float(sample["value"][1]) for sample in samples]

    wait_until(lambda: query_values("godwit_serving") == [1, 1, 1], timeout=60)
    assert query_values("sum(godwit_handles)") == [len(handles)]
    assert query_values("sum(godwit_files_creations_total)") == [len(handles)]
    assert query_values("min(godwit_membership_view_total)") >= [1]
    assert query_values('godwit_request_duration_seconds_count{operation="open"}') == [len(handles)]
    (mean,) = query_values('godwit_request_duration_seconds_sum{operation="open"} / 7')
    quantile = 'histogram_quantile(%d, godwit_request_duration_seconds_bucket{operation="open"})'
    assert 0 < mean <= query_values(quantile % 1)[0] <= 2 * 7 * mean
    dashboard = (EXAMPLE_DIRECTORY.parent / "grafana/dashboard.json").read_text()
    for name in re.findall(r"godwit_\w+", rules.read_text() + dashboard):
        assert query_values(name), f"a rule or a panel uses the unknown metric {name}"
    for panel in json.loads(dashboard)["panels"]:
        for target in panel["targets"]:
            expression = target["expr"].replace("$__rate_interval", "1m")
            wait_until(lambda: query_values(expression), description=expression)
    subprocess.run(["promtool", "check", "metrics"], input=send_request(targets[1], "/metrics")[1],
                   text=True, check=True)
    assert query_values('ALERTS{alertstate="firing"}') == []

    cluster.kill_node(2)
    alert = f'ALERTS{{alertname="GodwitNodeDown",instance="{targets[2]}"}}'
    wait_until(lambda: query_values(alert))


def test_http_server_has_only_two_paths(start_cluster, allocate_address):
    address = allocate_address()
    start_cluster(node_count=1, arguments=make_set_arguments(f"monitoring.address={address}"))
    assert send_request(address, "/health") == (200, "ok\n")
    assert send_request(address, "/health", "HEAD") == (200, "")
    assert send_request(address, "/godwitd.toml")[0] == 404
    assert send_request(address, "/metrics", "PUT")[0] == 405
    with pytest.raises(http.client.RemoteDisconnected):
        send_request(address, "*")
    assert send_request(address, "/metrics")[0] == 200


def test_monitoring_address_can_be_ipv6(start_cluster, exit_stack):
    try:
        reservation = exit_stack.enter_context(socket.socket(socket.AF_INET6))
        reservation.bind(("::1", 0))
    except OSError as error:
        pytest.skip(f"the host has no IPv6 loopback address: {error}")
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    address = f"[::1]:{reservation.getsockname()[1]}"
    start_cluster(1, arguments=make_set_arguments(f"monitoring.address={address}"))
    wait_until(lambda: send_request(address, "/health?source=balancer") == (200, "ok\n"))


@pytest.mark.parametrize("data", [
    b"", b"GET /health HTTP/1.1\r\n", b"\x16\x03\x01\r\n\r\n",
    b"GET /" + b"a" * 10_000 + b" HTTP/1.1\r\n\r\n"], ids=["empty", "partial", "binary", "long"])
def test_http_server_closes_the_connection_of_an_invalid_request(
        start_cluster, allocate_address, data):
    address = allocate_address()
    start_cluster(1, arguments=make_set_arguments(f"monitoring.address={address}"))
    with socket.create_connection(address.split(":"), timeout=60) as connection:
        connection.sendall(data)
        with contextlib.suppress(ConnectionResetError):
            assert connection.recv(1) == b""
    assert send_request(address, "/metrics")[0] == 200


@pytest.mark.parametrize("data", [
    b"GET /health HTTP/1.0\n\n", b"GET /health HTTP/1.1\r\nHost: node\r\n\n",
    b"GET //health HTTP/1.1\r\n\r\n"], ids=["line feeds", "last line feed", "two slashes"])
def test_http_server_answers_the_request_of_a_shell_script(start_cluster, allocate_address, data):
    address = allocate_address()
    start_cluster(1, arguments=make_set_arguments(f"monitoring.address={address}"))
    with socket.create_connection(address.split(":"), timeout=60) as connection:
        connection.sendall(data)
        response = http.client.HTTPResponse(connection)
        response.begin()
        assert response.status in (200, 503)  # A loaded host can miss the check's timeout.


def assert_condition(cluster, address, state, description):
    assert send_request(address, "/health") == (503, state + "\n")
    problems = query_cli(cluster, "doctor", exit_code=10)["problems"]
    assert any(description in problem["description"] for problem in problems), problems


def test_volume_that_fills_up_is_a_warning_and_then_a_failure(
        mount_point, start_cluster, allocate_address):
    address = allocate_address()
    cluster = start_cluster(1, arguments=make_set_arguments(f"monitoring.address={address}"))
    cluster.run_cli("share", "add", "small", mount_point)
    cluster.run_cli("config", "set", "monitoring.min_free_space_percent", 60)
    (mount_point / "first").write_bytes(bytes(8 << 20))
    warnings = query_cli(cluster, "doctor")["warnings"]
    assert any('share "small" has only 50.0% free' in entry["description"] for entry in warnings)
    assert send_request(address, "/health") == (200, "ok\n")
    assert 'godwit_storage_size_bytes{share="small"} 16777216' in send_request(
        address, "/metrics")[1]

    (mount_point / "second").write_bytes(bytes(15 << 19))
    assert_condition(cluster, address, "storage full", 'share "small" is full')
    (mount_point / "second").unlink()
    assert send_request(address, "/health") == (200, "ok\n")


def test_blocked_volume_is_named_and_takes_one_thread(
        mount_slow_storage, start_cluster, allocate_address):
    storage = mount_slow_storage()
    address = allocate_address()
    cluster = start_cluster(1, arguments=make_set_arguments(f"monitoring.address={address}"))
    cluster.run_cli("share", "add", "slow", storage.mount_point)
    with storage.add_rule("statfs", block=True) as rule:
        assert send_request(address, "/health") == (503, "storage slow\n")
        assert send_request(address, "/metrics")[0] == 200
        assert len(rule.get_calls()) == 1
        assert_condition(cluster, address, "storage slow", 'share "slow" gave no answer')
    wait_until(lambda: send_request(address, "/health") == (200, "ok\n"))


def test_metrics_and_top_tell_shares_apart(start_cluster, connect, allocate_address, exit_stack):
    address = allocate_address()
    cluster = start_cluster(2, arguments=make_set_arguments(f"0:monitoring.address={address}"))
    (cluster.directory / "storage/cad").mkdir()
    cluster.run_cli("share", "add", "Cad", cluster.directory / "storage/cad", "--write=admin")
    handle = connect(cluster, 0).open("CAD", "frame", access="rw", share_mode="rw",
                                      disposition="create")
    handle.write(0, bytes(3000))
    assert len(handle.read(1000, 5000)) == 2000
    lines = send_request(address, "/metrics")[1].splitlines()
    assert {'godwit_share_written_bytes_total{share="Cad"} 3000',
            'godwit_share_read_bytes_total{share="Cad"} 2000',
            'godwit_share_request_duration_seconds_count{share="Cad"} 3',
            'godwit_share_request_duration_seconds_count{share="data"} 0'} <= set(lines)

    handle.lock(0, 1)
    executor = exit_stack.enter_context(concurrent.futures.ThreadPoolExecutor())
    waiter = connect(cluster, 1).open("cad", "frame", access="rw", share_mode="rw")
    grant = executor.submit(waiter.lock, 0, 1, timeout=60)
    wait_until(lambda: query_cli(cluster, "who", "cad")["waiters"])
    sample = executor.submit(query_cli, cluster, "top", "--samples", 1, "--seconds", 1)
    while not sample.done():
        handle.read(0, 3000)
    top = sample.result()
    assert select_fields(top["nodes"], "handles", "waiters") == [(1, 0), (1, 1)]
    (share,) = top["shares"]
    assert share["share"].lower() == "cad" and share["requests/s"] == top["nodes"][0]["requests/s"]
    assert share["read_mib/s"] == pytest.approx(share["requests/s"] * 3000 / 2**20, abs=0.011)
    assert select_fields(top["hot_files"], "hot_file") == [("Cad/frame",)]
    assert select_fields(top["waiters"], "node", "path") == [(1, "cad/frame")]
    assert "WAITED SECONDS" in cluster.run_cli("top", "--samples", 1, "--seconds", 1).stdout
    handle.unlock(0, 1)
    grant.result()


def test_request_that_the_storage_blocks_is_reported(
        mount_slow_storage, start_cluster, connect, allocate_address):
    storage = mount_slow_storage()
    address = allocate_address()
    cluster = start_cluster(1, arguments=make_set_arguments(f"monitoring.address={address}"))
    cluster.run_cli("share", "add", "slow", storage.mount_point, "--write=admin")
    handle = connect(cluster).open("slow", "file", access="rw", share_mode="rw",
                                   disposition="create")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        with storage.add_rule("write", path="*file", block=True):
            write = executor.submit(handle.write, 0, b"data")
            wait_until(lambda: send_request(address, "/health")[1] == "requests blocked\n")
            assert_condition(cluster, address, "requests blocked", "request_count=1")
        write.result()
    wait_until(lambda: send_request(address, "/health") == (200, "ok\n"))


def test_missing_public_interface_is_reported(start_cluster, allocate_address):
    address = allocate_address()
    cluster = start_cluster(2, arguments=make_set_arguments(f"1:monitoring.address={address}"))
    path = cluster.directory / "nodes/1/godwitd.toml"
    path.write_text('public_interface = "absent0"\n' + path.read_text())
    cluster.terminate_node(1)
    cluster.start_node(1)
    wait_until(lambda: send_request(address, "/health") == (503, "interface down\n"))
    assert_condition(cluster, address, "interface down", 'public_interface="absent0" is missing')


def test_json_log_has_one_object_per_line(start_cluster, tmp_path):
    hook = write_script(tmp_path / "event", r'''printf 'a "quote"\n\033[2J\377'; exit 3''')
    cluster = start_cluster(node_count=1, arguments=make_set_arguments(
        "log_format=json", f'hooks.event=["{hook}"]'))
    wait_until(lambda: "status=3" in read_log(cluster, 0))
    cluster.stop()
    entries = [json.loads(line) for line in read_log(cluster, 0).splitlines()]
    assert all(list(entry) == ["time", "level", "node", "message"] for entry in entries)
    assert any(entry["level"] == "warning" and r'a \"quote\"\n' in entry["message"]
               for entry in entries)


def test_event_hook_follows_an_address(start_cluster, tmp_path):
    log = tmp_path / "events"
    log.touch()
    hook = write_script(tmp_path / "event", f'echo "$@" >> {log}')
    cluster = start_cluster(node_count=2, arguments=make_set_arguments(f'0:hooks.event=["{hook}"]'))
    (address,) = wait_until(lambda: cluster.get_node_status(1)["public_addresses"])
    wait_until(lambda: "startup\nrecovered\n" in log.read_text())
    log.write_text("")

    cluster.kill_node(1)
    wait_until(lambda: {f"takeip lo {address} 8", "recovered"} <= set(log.read_text().split("\n")))
    cluster.start_node(1)
    wait_until(lambda: f"releaseip lo {address} 8\n" in log.read_text())


@pytest.mark.parametrize("failure, message", [
    ("echo link is down; exit 1", "link is down"), ("sleep 60", "timeout_ms=2000")])
def test_unhealthy_node_hands_over_its_address_and_sessions(
        start_cluster, connect, allocate_address, tmp_path, failure, message):
    flag = tmp_path / "is_failing"
    hook = write_script(tmp_path / "monitor", f"if [ -e {flag} ]; then {failure}; fi")
    address = allocate_address()
    cluster = start_cluster(arguments=make_set_arguments(
        f'1:hooks.monitor=["{hook}"]', "hooks.monitor_interval_ms=100", "hooks.timeout_ms=2000",
        f"1:monitoring.address={address}"))
    handle = open_file(connect(cluster, 1), "a")
    handle.lock(0, 1)

    flag.touch()
    wait_until(lambda: cluster.get_node_status(1)["state"] == "unhealthy")
    wait_until(lambda: cluster.get_node_status(1)["public_addresses"] == [])
    assert send_request(address, "/health") == (503, "unhealthy\n")
    wait_until(
        lambda: any(lock["node"] != 1 for lock in query_cli(cluster, "who", "data/a")["locks"]))
    (problem,) = query_cli(cluster, "doctor", exit_code=10)["problems"]
    assert message in problem["description"]

    flag.unlink()
    wait_until(lambda: cluster.get_node_status(1)["public_addresses"])
    wait_until(lambda: send_request(address, "/health") == (200, "ok\n"))
    handle.unlock(0, 1)
    cluster.run_cli("node", "drain", 1)
    assert send_request(address, "/health") == (503, "drained\n")


def test_metrics_of_a_home_share_include_connections_by_user_name(
        start_cluster, connect, allocate_address):
    address = allocate_address()
    cluster = start_cluster(1, arguments=make_set_arguments(f"monitoring.address={address}"))
    (cluster.directory / "storage/homes").mkdir()
    cluster.run_cli("share", "add", "homes", cluster.directory / "storage/homes",
                    "--home-directories")
    connect(cluster).open("admin", "notes", access="rw", disposition="create").write(0, bytes(300))
    lines = send_request(address, "/metrics")[1].splitlines()
    assert 'godwit_share_written_bytes_total{share="homes"} 300' in lines
