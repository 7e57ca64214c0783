"""Runs godwit-bench, at small sizes, against real clusters."""

import errno
import json
import os
import random
import subprocess
import sys
import time
import urllib.request

import pytest

import godwit
from local_cluster import (BUILD_DIRECTORY, REPOSITORY_DIRECTORY, get_program_path, run_program,
                           wait_until)
from mounted_cluster import select_loopback_subnet

OFFICE_SIZES = "--clients 30 --handles 120 --hot-clients 9 --files 1010 --rate 1000"
SMALL_OFFICE = f"office-peak {OFFICE_SIZES}"


def run_bench(cluster, *arguments, **options):
    return run_program("godwit-bench", "--config", cluster.config_path, *arguments, **options)


def get_report(cluster, *arguments):
    result = run_bench(cluster, *arguments, "--json")
    report = json.loads(result.stdout)
    assert (report["violation_count"], report["error_count"]) == (0, 0), result.stderr
    return report


@pytest.fixture
def cluster(fresh_cluster):
    """A run over SMB adds users, which the cluster that all tests share must not get."""
    return fresh_cluster


@pytest.fixture
def test_directory(cluster):
    cluster.run_cli("mkdir", "data/test")
    return "test"


@pytest.fixture(params=["native", "smb"])
def protocol(request):
    return ["--protocol", request.param, "--users", "3"]


@pytest.fixture
def start_bench(exit_stack):
    def start_process(cluster, *arguments):
        command = [get_program_path("godwit-bench"), "--config", cluster.config_path, *arguments]
        process = exit_stack.enter_context(
            subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        )
        exit_stack.callback(process.kill)
        return process

    return start_process


@pytest.fixture
def write_trace(tmp_path):
    def write_lines(lines):
        path = tmp_path / "trace.jsonl"
        path.write_text("".join(json.dumps(line) + "\n" for line in lines))
        return path

    return write_lines


WORKLOADS = {
    "hot-file": ("--clients 6 --held-ranges 20", "lock unlock", "requests_per_client"),
    "hot-open": ("--clients 6 --handles 10 --root-handles 20", "open close", "requests_per_client"),
    "hot-queue": ("--clients 6", "lock unlock", "handoff_ms"),
    "private-files": ("--clients 6 --files 30", "open close lock unlock", "requests_per_client"),
    "assembly-storm": ("--clients 6 --files 20", "open read", "load_time_ms"),
    "first-listing": ("--clients 6 --files 20", "list", "entries_per_second"),
    "bulk-io": ("--file-size 8388608", "open read write", "mib_per_second"),
    "save-storm": ("--clients 6 --readers 6 --files 300 --rate 100",
                   "open close read write flush stat list delete rename", "saves_per_second"),
    "shared-database": ("--clients 6 --writers 2 --rate 3000 --file-size 65536",
                        "open close lock unlock read write", "unrelated_latency_ms"),
    "record-updates": ("--clients 6 --files 2 --records 4 --rate 300", "lock read write unlock",
                       "grant_time_ms"),
    "persistent": ("--clients 6", "commit get", "commits_per_second"),
    "echo": ("--clients 6 --servers 2", "echo", "requests_per_second"),
    "open-loop-echo": ("--clients 6 --servers 2 --rate 2000", "echo", "requests_per_second"),
    "tls-echo": ("--clients 6 --servers 2", "echo", "requests_per_second"),
    "stream": ("", "write", "mib_per_second"),
    "tls-stream": ("", "write", "mib_per_second"),
}


SMB_WORKLOADS = list(WORKLOADS)[:list(WORKLOADS).index("persistent")]
FURTHER_CLIENT_COUNTS = {"save-storm": 6, "shared-database": 24}


@pytest.mark.parametrize("workload, protocol_name", [
    *((name, "native") for name in WORKLOADS), *((name, "smb") for name in SMB_WORKLOADS)])
def test_workload_runs_without_violation(cluster, workload, protocol_name):
    sizes, operations, result_field = WORKLOADS[workload]
    report = get_report(cluster, "run", workload, *sizes.split(), "--warmup", 0, "--duration", 1,
                        "--protocol", protocol_name, "--users", 3)
    assert report["request_count"] > 0
    client_count = 6 if "--clients" in sizes else 1
    assert report["client_count"] == client_count + FURTHER_CLIENT_COUNTS.get(workload, 0)
    assert set(report["latency_ms"]) <= set(operations.split())
    # A reader that races with a save can have opened either version.
    assert not report.get("unchecked_count") or workload == "save-storm"
    assert report[result_field]


def test_tls_echo_waits_for_the_handshake_of_a_slow_server(cluster, faulty_environment):
    arguments = "run tls-echo --clients 1 --servers 1 --warmup 0 --duration 0.1".split()
    run_bench(cluster, *arguments, env=faulty_environment | {"READ_DELAY_MS": "150"})


def test_office_peak_follows_its_mix_and_reuses_its_data_set(cluster, protocol):
    arguments = ["run", *SMALL_OFFICE.split(), *protocol, "--warmup", 0.5, "--duration", 2]
    get_report(cluster, *arguments, "--share-directory", "")
    report = get_report(cluster, *arguments, "--seed", 2)
    mix = report["mix_percent"]
    mix["lock"] += mix.pop("unlock")
    expected_mix = {"open": 25.7, "close": 18, "stat": 18, "list": 2, "read": 16, "write": 4,
                    "lock": 15, "rename": 0.7, "delete": 0.7}
    assert mix == pytest.approx(expected_mix, abs=1.5)
    assert report["open_not_found_percent"] == pytest.approx(25, abs=2)
    assert report["handle_count"]["end"] == pytest.approx(120, abs=20)
    assert set(report["open_latency_ms"]) == {"absent", "created", "first", "repeated"}


@pytest.mark.parametrize("leases", ["yes", "no"])
def test_smb_clients_ask_for_leases_and_acknowledge_breaks(start_cluster, leases):
    address = f"{select_loopback_subnet()}.1:9100"
    cluster = start_cluster(1, arguments=["--set", f"monitoring.address={address}"])
    get_report(cluster, "run", *SMALL_OFFICE.split(), "--duration", 1, "--protocol", "smb",
               "--users", 3, "--leases", leases)
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    metrics = opener.open(f"http://{address}/metrics").read().decode()
    assert ("leases_breaks_total" in metrics) == (leases == "yes")
    assert "leases_break_timeouts_total" not in metrics


@pytest.mark.parametrize("options, is_durable", [
    ("", True), ("--durable no", False), ("--leases no", False)])
def test_smb_clients_get_durable_handles_and_close_them(cluster, options, is_durable):
    arguments = "run assembly-storm --clients 3 --files 4 --warmup 0 --duration 0.1 --protocol smb"
    report = get_report(cluster, *arguments.split(), *options.split(), "--users", 1)
    assert (report["durable_percent"], report["timeout_count"]) == (100 * is_durable, 0)
    holders = cluster.run_cli("who", "data/godwit-bench/assembly-storm/0.prt", "--json").stdout
    assert json.loads(holders)["handles"] == []


def test_saves_and_assembly_loads_run_beside_the_office(cluster, protocol):
    options = "--save-rate 20 --assembly-users 2 --warmup 0.2 --duration 1"
    report = get_report(cluster, "run", *SMALL_OFFICE.split(), *options.split(), *protocol)
    saves, assembly = report["saves"], report["assembly"]
    assert report["client_count"] == 30 and "flush" not in report["mix_percent"]
    assert saves["save_time_ms"]["max"] > saves["latency_ms"]["rename"]["p50"]
    assert assembly["request_count"] == 2 * 300 * 2
    assert assembly["load_time_ms"]["max"] > 100 * assembly["latency_ms"]["open"]["p50"]


def test_record_updates_run_beside_the_office(cluster, protocol):
    options = "--update-rate 100 --warmup 0.2 --duration 1"
    updates = get_report(cluster, "run", *SMALL_OFFICE.split(), *options.split(),
                         *protocol)["updates"]
    assert set(updates["latency_ms"]) == {"lock", "read", "write", "unlock"}
    assert (updates["violation_count"], updates["unchecked_count"]) == (0, 0)
    assert updates["update_time_ms"]["max"] > updates["grant_time_ms"]["max"]


def test_an_error_in_a_concurrent_workload_fails_the_run(start_slow_cluster):
    cluster, storage = start_slow_cluster(1)
    storage.add_rule("read", path="*/7.prt", error=errno.EIO)
    result = run_bench(
        cluster, "run", *SMALL_OFFICE.split(), *"--assembly-users 1 --duration 0.1 --json".split(),
        "--share-directory", storage.backing_directory / "data", check=False)
    report = json.loads(result.stdout)
    assert (result.returncode, report["error_count"]) == (1, 0)
    assert report["assembly"]["error_count"] == 1


def test_smb_clients_are_ordinary_users_in_a_deep_tree(cluster):
    get_report(cluster, "run", *SMALL_OFFICE.split(), "--protocol", "smb", "--users", 2,
               "--warmup", 0, "--duration", 0.2)
    users = json.loads(cluster.run_cli("user", "list", "--json").stdout)
    assert {user["name"]: user["is_administrator"] for user in users} == {
        "admin": True, "godwit-bench-0": False, "godwit-bench-1": False}
    paths = list(cluster.share_directory.rglob("*.doc"))
    assert len(paths) == 1010
    assert max(len(path.relative_to(cluster.share_directory).parts) for path in paths) >= 7
    if os.geteuid() == 0:
        assert all("security.NTACL" in os.listxattr(path) for path in (paths[0], paths[0].parent))


def test_saves_in_one_directory_leave_only_documents_and_backups(cluster, protocol):
    arguments = "--clients 3 --readers 20 --files 1 --tree single --rate 0 --warmup 0 --duration 1"
    get_report(cluster, "run", "save-storm", *arguments.split(), *protocol)
    names = {path.name for path in cluster.share_directory.glob("godwit-bench/saves-*/[!r]*")}
    assert names == {"Report 0.doc", "Tender 0.docx", "Budget 1.xlsx", "Plan 2.dwg", "Plan 2.bak"}


def test_an_error_fails_the_run(start_slow_cluster, protocol):
    cluster, storage = start_slow_cluster(1)
    storage.add_rule("read", path="*.prt", error=errno.EIO)
    arguments = "run assembly-storm --clients 1 --files 1 --duration 0.1 --json".split()
    result = run_bench(cluster, *arguments, *protocol, check=False)
    report = json.loads(result.stdout)
    assert (result.returncode, report["error_count"], report["violation_count"]) == (1, 1, 0)
    assert "error: read client=0" in result.stderr


def test_a_request_that_was_never_sent_counts_as_slow(start_slow_cluster, start_bench):
    cluster, storage = start_slow_cluster(1)
    arguments = "--clients 1 --handles 0 --hot-clients 0 --files 1 --rate 1000 --warmup 0"
    with storage.add_rule("lookup", "open", path="*.doc", block=True) as rule:
        process = start_bench(cluster, "run", "office-peak", *arguments.split(), "--duration", "1",
                              "--json", "--share-directory", storage.backing_directory / "data")
        rule.wait_until_blocked()
        time.sleep(6.1)  # The run's duration, and the 5 s after which it gives up.
    report = json.loads(process.communicate()[0])
    assert report["unsent_count"] > 800 > 10 > report["request_count"]
    assert report["latency_ms"]["stat"]["p50"] > 5000


needs_release_build = pytest.mark.skipif(
    BUILD_DIRECTORY.name != "release", reason="scripts/benchmark.py runs the release build")


@needs_release_build
@pytest.mark.parametrize("storage", ["tmpfs", "slow", "cephfs"])
def test_the_benchmark_script_reports_costs(request, storage):
    if storage != "tmpfs":
        request.getfixturevalue("fuse_support")
    workload = "private-files --clients 4 --files 8 --duration 1 --protocol smb"
    output = subprocess.check_output(
        [sys.executable, REPOSITORY_DIRECTORY / "scripts/benchmark.py", "--storage", storage,
         "--nodes", "2", workload], text=True)
    fields = dict(field.split("=") for field in output.removeprefix(f"{workload}: ").split())
    assert {"open", "node_cpu_us_per_request", "stolen_percent"} <= set(fields)
    assert ("storage_calls_per_request" in fields) == ("storage_calls_by_kind" in fields)
    # A CephFS client with capabilities may need no request of the metadata server.
    if storage != "cephfs":
        assert ("storage_calls_per_request" in fields) == (storage == "slow")
        assert ("open:" in fields.get("storage_calls_by_kind", "")) == (storage == "slow")


@needs_release_build
def test_a_suite_ends_with_the_figures_of_its_target(fuse_support):
    suite = ("slow", "open-loop-echo --clients 4 --servers 2 --rate 100 --duration 0.2 --warmup 0",
             {"small": f"{SMALL_OFFICE} --protocol smb --users 2 --warmup 0 --duration 1 "
                       "--save-rate 10 --assembly-users 1"})
    program = (f"import benchmark; benchmark.SUITES['small'] = benchmark.Suite{suite}; "
               "exit(benchmark.main())")
    output = subprocess.check_output(
        [sys.executable, "-B", "-c", program, "--suite", "small", "--nodes", "2"], text=True,
        cwd=REPOSITORY_DIRECTORY / "scripts")
    name, *fields = output.splitlines()[-1].split()
    values = dict(field.split("=") for field in fields)
    assert name == "small:"
    assert list(values) == [
        "served_per_second", "open_ms", "lock_ms", "save_time_ms", "load_time_ms",
        "storage_call_ms", "generator_delay_ms", "echo_p99_ms", "storage_calls_per_request",
        "node_cpu_us_per_request", "timeout_count", "unsent_count", "error_count",
        "violation_count", "max_worker_cpu_percent", "stolen_percent"]
    assert float(values["storage_call_ms"].split("/")[0]) >= 0.5


def select_host_options(host_count):
    """Returns the options of the coordinator, and those of the other hosts."""
    address = f"{select_loopback_subnet()}.1:4470"
    return ["--hosts", str(host_count), "--listen", address], ["--join", address]


def test_hosts_divide_the_clients_and_share_one_report(cluster, start_bench, protocol):
    listen, join = select_host_options(3)
    arguments = ["--workers", "1", *protocol, "run", *SMALL_OFFICE.split(), "--duration", "1"]
    for is_reused in (False, True):
        others = [start_bench(cluster, *join, *arguments) for _ in range(2)]
        result = run_bench(cluster, *listen, *arguments, "--json", "--by-node")
        assert [(other.communicate(timeout=60)[0], other.returncode) for other in others] == [
            ("", 0)] * 2
        assert ("creating" in result.stderr) != is_reused
        report = json.loads(result.stdout)
        assert (report["violation_count"], report["error_count"]) == (0, 0)
        assert report["handle_count"]["start"] > 100  # One host has about 40.
        assert sum(node["request_count"] for node in report["nodes"]) == report["request_count"]


def test_hosts_with_different_workloads_do_not_start(cluster, start_bench):
    listen, join = select_host_options(2)
    other = start_bench(cluster, *join, "run", "hot-file", "--clients", "7")
    result = run_bench(cluster, *listen, "run", "hot-file", "--clients", "6", check=False)
    assert "this host has clients=7" in other.communicate(timeout=60)[1]
    assert (result.returncode, other.returncode, result.stdout) == (2, 2, "")


def test_another_smb_server_needs_no_configuration(cluster):
    cluster.run_cli("user", "add", "alice", input="Test-Passw0rd\n")
    cluster.run_cli("share", "access", "data", "alice", "write")
    servers = [f"--smb-server={node['smb_address']}" for node in cluster.get_status()["nodes"]]
    result = run_program(
        "godwit-bench", "run", *SMALL_OFFICE.split(), "--duration", 1, "--json", *servers,
        "--smb-user=alice", "--smb-password=Test-Passw0rd", "--share-directory",
        cluster.share_directory)
    report = json.loads(result.stdout)
    assert report["request_count"] > 0 == report["violation_count"] == report["error_count"]


@pytest.mark.parametrize("fault", ["kill_node", "pause_node"])
# A lost client reclaims no durable handle, whose lock would stop the queue until it expires.
@pytest.mark.parametrize(
    "workload", [SMALL_OFFICE, "hot-queue --clients 9 --durable no"],
    ids=["office-peak", "hot-queue"]
)
def test_node_failure_under_load_causes_no_violation(
    fresh_cluster, start_bench, workload, fault, protocol
):
    master_id = fresh_cluster.get_status()["recovery_master"]
    arguments = f"run {workload} --warmup 0 --duration 7 --timeline-ms 500 --json".split()
    process = start_bench(fresh_cluster, *arguments, *protocol)
    assert any("running" in line for line in process.stderr)
    time.sleep(1)

    getattr(fresh_cluster, fault)(master_id)

    output, diagnostics = process.communicate()
    assert process.returncode == 1 and "sessions were lost" in diagnostics, diagnostics
    report = json.loads(output)
    assert report["violation_count"] == 0, diagnostics
    assert report["lost_session_count"] == report["client_count"] / 3
    assert report["error_count"] == report["status_counts"].get("USER_SESSION_DELETED", 0)
    assert sum(period["request_count"] for period in report["timeline"]) == report["request_count"]


@pytest.mark.parametrize("fault, duration", [("kill", 3), ("pause", 8)])
def test_recovery_verifies_every_record(fresh_cluster, fault, duration, protocol):
    arguments = (
        f"--records 300 --failed-node 1 --fault {fault} --warmup 0 --duration {duration} --json"
    )
    result = run_bench(fresh_cluster, "run", "recovery", *f"{OFFICE_SIZES} {arguments}".split(),
                       *protocol)
    report = json.loads(result.stdout)
    assert report["record_counts"] == {"enforced": 200, "released": 100}
    assert report["waiter_counts"]["granted"] == report["waiter_counts"]["sent"]
    assert report["fault_to_first_grant_ms"] > (2000 if fault == "pause" else 0)
    assert report["reconnected_client_count"] == 10
    assert [recovery["removed_nodes"] for recovery in report["recoveries"]] == [[1]]
    assert fresh_cluster.get_active_node_ids() == {0, 2}


@pytest.mark.parametrize("killed_id, expected_exit_code", [(1, 0), (2, 1)])
def test_failover_accepts_an_external_failure_of_the_failed_node_only(
    fresh_cluster, start_bench, killed_id, expected_exit_code
):
    arguments = f"run failover {OFFICE_SIZES} --failed-node 1 --fault external --duration 4 --json"
    process = start_bench(fresh_cluster, *arguments.split())
    assert any("running" in line for line in process.stderr)
    fresh_cluster.kill_node(killed_id)
    output, diagnostics = process.communicate()
    assert process.returncode == expected_exit_code, diagnostics
    assert ("fault_to_first_grant_ms" in json.loads(output)) == (killed_id == 1)


def test_failover_reconnects_at_the_public_address(fresh_cluster, start_bench):
    wait_until(lambda: all(len(node["public_addresses"]) == 1
                           for node in fresh_cluster.get_status()["nodes"]))
    arguments = f"{OFFICE_SIZES} --protocol smb --public-addresses --users 3 --duration 2"
    process = start_bench(fresh_cluster, "run", "failover", "--json", *arguments.split())
    output, diagnostics = process.communicate()
    assert process.returncode == 0, diagnostics
    assert json.loads(output)["reconnected_client_count"] > 0


@pytest.mark.parametrize("noise", ["flood", "bulk", "scan"])
def test_noisy_neighbor_runs_beside_the_office(cluster, noise):
    arguments = f"--noise {noise} --neighbor-files 500 --users 3 --warmup 0 --duration 1"
    report = get_report(cluster, "run", "noisy-neighbor", *f"{OFFICE_SIZES} {arguments}".split())
    assert report["neighbor"]["request_count"] > 0
    assert (report["neighbor"]["written_mib_per_second"] > 0) == (noise == "bulk")
    for name in ("same_node_latency_ms", "other_nodes_latency_ms"):
        assert all(report[name][phase]["p99"] > 0 for phase in ("before", "during"))


def test_overload_reports_the_rate_of_its_surge(cluster):
    arguments = "--surge-rate 2000 --users 3 --warmup 0 --duration 1"
    report = get_report(cluster, "run", "overload", *f"{OFFICE_SIZES} {arguments}".split())
    assert report["peak_requests_per_second"] > 1200
    assert 0 < report["surge_requests_per_second"] < 3000
    assert all(phase["p99"] > 0 for phase in report["normal_latency_ms"].values())


@pytest.mark.parametrize("event, affected_count", [("logon", 30), ("crash", 10)])
def test_logon_storm_serves_every_affected_client(cluster, event, affected_count):
    arguments = f"--event {event} --users 3 --warmup 0 --duration 3 --json"
    result = run_bench(cluster, "run", "logon-storm", *f"{OFFICE_SIZES} {arguments}".split())
    report = json.loads(result.stdout)
    assert (report["affected_client_count"], report["unserved_client_count"]) == (affected_count, 0)
    assert (report["reclaimed_handle_count"] > 0) == (event == "crash")


@pytest.mark.skipif(os.geteuid() != 0, reason="TCP_REPAIR needs CAP_NET_ADMIN")
@pytest.mark.parametrize("has_moves", ["true", "false"])
def test_rolling_restart_fails_unless_the_connections_move(start_cluster, has_moves):
    cluster = start_cluster(2, arguments=["--set", f"smb.connection_moves={has_moves}"])
    wait_until(lambda: all(node["public_addresses"] for node in cluster.get_status()["nodes"]))
    arguments = ["run", "rolling-restart", *OFFICE_SIZES.split(), "--users", 3, "--duration", 10]
    if has_moves == "true":
        assert get_report(cluster, *arguments)["longest_wait_ms"] > 0
    else:
        assert run_bench(cluster, *arguments, check=False).returncode != 0


def test_replay_skips_lines_of_refused_handles_and_locks(
    cluster, test_directory, write_trace, protocol
):
    path = f"{test_directory}-absent/a/b.dat"
    open_line = {"op": "open", "path": path, "access": "rw", "share": "r", "disposition": "open"}
    lock_line = {"op": "lock", "handle": 1, "offset": 2**63, "exclusive": True, "timeout_ms": 0}
    client_lines = [
        {**open_line, "handle": 1, "at_ms": 100},
        {**open_line, "handle": 2},
        {"op": "read", "handle": 2, "offset": 0, "length": 1},
        {"op": "close", "handle": 2},
        {**lock_line, "length": 2},
        {**lock_line, "length": 1},
        {"op": "unlock", "handle": 1, "offset": 2**63, "length": 1},
        {"op": "write", "handle": 1, "offset": 4000, "length": 2**20 + 1, "delay_ms": 100},
        {"op": "read", "handle": 1, "offset": 0, "length": 8192},
        {"op": "close", "handle": 1},
        {"op": "stat", "path": f"{test_directory}/absent"},
    ]
    trace = write_trace(
        [{"op": "file", "path": path, "size": 4096}]
        + [{"client": 4, **line} for line in client_lines]
    )
    report = get_report(cluster, "replay", trace, *protocol)
    assert report["status_counts"] == {
        "SUCCESS": 6, "SHARING_VIOLATION": 1, "LOCK_NOT_GRANTED": 1, "OBJECT_NAME_NOT_FOUND": 1
    }
    assert report["duration_s"] >= 0.2
    assert (cluster.share_directory / path).stat().st_size == 4001 + 2**20


def test_replay_sets_up_a_file_that_exists_in_another_case(cluster, test_directory, write_trace):
    for name in ["FILE", "file"]:
        path = f"{test_directory}/{name}"
        lines = [{"op": "file", "path": path, "size": 1}, {"client": 0, "op": "stat", "path": path}]
        get_report(cluster, "replay", write_trace(lines))
    assert [path.name for path in (cluster.share_directory / test_directory).iterdir()] == ["FILE"]


def generate_client_lines(generator, paths, temporary_path):
    """Yields lines that contend with other clients for `paths`."""
    for _ in range(60):
        path = generator.choice(paths)
        yield {
            "op": "open", "handle": 0, "path": generator.choice([path, path.upper()]),
            "access": generator.choice(["r", "rw", "rw", ""]),
            "share": generator.choice(["r", "rw", "rwd", "rwd", "rwd"]),
            "disposition": generator.choice(["open", "open", "open_if", "create", "overwrite_if"]),
        }
        for _ in range(3):
            byte_range = {"offset": generator.randrange(40), "length": generator.randrange(20)}
            yield {"op": "lock", "handle": 0, **byte_range, "exclusive": generator.random() < 0.5,
                   "timeout_ms": generator.choice([0, 5, 20])}
            yield {"op": generator.choice(["read", "write"]), "handle": 0,
                   "offset": generator.randrange(60), "length": generator.randrange(20)}
            if generator.random() < 0.8:
                yield {"op": "unlock", "handle": 0, **byte_range}
        yield {"op": "close", "handle": 0}
        operation = generator.choice(["stat", "stat", "delete", "rename"])
        if operation == "rename":
            yield {"op": "open", "handle": 0, "path": temporary_path, "access": "w", "share": "",
                   "disposition": "overwrite_if"}
            yield {"op": "write", "handle": 0, "offset": 0, "length": 50}
            yield {"op": "close", "handle": 0}
            yield {"op": "rename", "path": temporary_path, "new_path": path,
                   "replace": generator.random() < 0.5}
        else:
            yield {"op": operation, "path": path}


@pytest.mark.parametrize("seed", range(3))
def test_random_contention_causes_no_violation(
    cluster, test_directory, write_trace, seed, protocol
):
    generator = random.Random(seed)
    paths = [f"{test_directory}/file{index}" for index in range(4)]
    lines = [{"op": "file", "path": path, "size": 30} for path in paths]
    for client in range(9):
        client_lines = generate_client_lines(generator, paths, f"{test_directory}/{client}.tmp")
        lines += [{"client": client, **line} for line in client_lines]
    report = get_report(cluster, "replay", write_trace(lines), *protocol)
    assert {"SHARING_VIOLATION", "LOCK_NOT_GRANTED"} <= set(report["status_counts"])
    assert report["unchecked_count"] < report["request_count"] / 2


def test_data_changed_behind_the_cluster_is_a_violation(
    cluster, test_directory, write_trace, start_bench, protocol
):
    path = f"{test_directory}/file"
    trace = write_trace([
        {"op": "file", "path": path, "size": 0},
        {"client": 0, "op": "open", "handle": 0, "path": path, "access": "rw", "share": ""},
        {"client": 0, "op": "write", "handle": 0, "offset": 0, "length": 2},
        {"client": 0, "op": "read", "handle": 0, "offset": 0, "length": 2, "delay_ms": 2000},
    ])
    process = start_bench(cluster, "replay", trace, "--json", *protocol)
    stored_path = cluster.share_directory / path
    wait_until(lambda: stored_path.exists() and stored_path.read_bytes(), description="the write")
    stored_path.write_bytes(b"\0\0")
    output, diagnostics = process.communicate()
    assert (process.returncode, json.loads(output)["violation_count"]) == (1, 1)
    assert f'wrong content: read client=0 path="{path}"' in diagnostics


def test_invalid_trace_changes_nothing(cluster, test_directory, write_trace):
    trace = write_trace([{"op": "file", "path": f"{test_directory}/a", "size": 1}, {"op": "stat"}])
    result = run_bench(cluster, "replay", trace, check=False)
    assert result.returncode == 2
    assert 'line 2: field "client" is missing' in result.stderr
    assert not (cluster.share_directory / test_directory / "a").exists()


def test_hold_keeps_each_record_on_its_node_until_sigterm(fresh_cluster, connect, start_bench):
    def is_held(index):
        try:
            session.open("data", f"hold/{index // 1000}/{index}", "r", "rwd").close()
        except godwit.SharingViolation:
            return True
        return False

    session = connect(fresh_cluster, 0)
    process = start_bench(fresh_cluster, "hold", "--records", "1010")
    assert process.stdout.readline() == "ready\n"
    indexes = range(990, 1010)
    assert all(is_held(index) for index in indexes)

    fresh_cluster.kill_node(1)
    wait_until(lambda: not is_held(1), description="the release of node 1's records")
    assert [is_held(index) for index in indexes] == [index % 3 != 1 for index in indexes]

    process.terminate()
    assert process.wait() == 0
    assert not any(is_held(index) for index in indexes)
