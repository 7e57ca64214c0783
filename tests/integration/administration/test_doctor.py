"""Makes each check of `godwit doctor` fail."""

import os
import resource
import subprocess

import pytest

from administration.helpers import make_set_arguments, query_cli, select_fields, write_script
from local_cluster import get_program_path, wait_until


def assert_only_problem(cluster, check, node_id, description):
    problems = query_cli(cluster, "--node", 0, "doctor", exit_code=10)["problems"]
    assert select_fields(problems, "check", "node") == [(check, node_id)], str(problems)
    assert description in problems[0]["description"]
    assert problems[0]["remedy"]


@pytest.fixture
def degraded_cluster(fresh_cluster):
    """Node 2 is down."""
    fresh_cluster.kill_node(2)
    wait_until(lambda: fresh_cluster.get_node_status(2)["state"] == "down")
    return fresh_cluster


@pytest.fixture
def start_daemon(degraded_cluster, exit_stack):
    """A function that starts node 2 with the options of subprocess.Popen."""

    def start_process(**options):
        configuration = degraded_cluster.directory / "nodes/2/godwitd.toml"
        process = exit_stack.enter_context(
            subprocess.Popen([get_program_path("godwitd"), "--config", configuration], **options))
        exit_stack.callback(process.kill)
        wait_until(lambda: degraded_cluster.get_active_node_ids() == {0, 1, 2})

    return start_process


@pytest.mark.parametrize("day_offset", [-30, 5000])
def test_member_whose_calendar_has_left_the_certificates_accepts_a_joiner(
        degraded_cluster, start_daemon, faulty_environment, tmp_path, day_offset):
    step_path = tmp_path / "step"
    step_path.touch()
    start_daemon(env=faulty_environment | {"CLOCK_OFFSET_SECONDS": str(min(day_offset, 0) * 86400),
                                           "CLOCK_STEP_FILE": str(step_path)})
    os.truncate(step_path, max(day_offset, 0) * 86400)
    degraded_cluster.kill_node(1)
    degraded_cluster.start_node(1)
    degraded_cluster.run_cli("--node", 1, "db", "put", "settings", "key", "value")
    assert degraded_cluster.get_active_node_ids() == {0, 1, 2}


def test_new_cluster_passes(fresh_cluster):
    directory = fresh_cluster.directory / "storage/cluster/incarnations"
    names = set(os.listdir(directory))
    lines = fresh_cluster.run_cli("doctor").stdout.splitlines()
    assert [line.split() for line in lines] == [["ok", check] for check in (
        "nodes", "storage", "fencing", "clocks", "certificates", "descriptors", "configuration")]
    assert set(os.listdir(directory)) <= names


def test_stopped_node(degraded_cluster):
    assert_only_problem(degraded_cluster, "nodes", 2, '"down"')
    output = degraded_cluster.run_cli("doctor", check=False).stdout
    assert "FAIL  nodes" in output and "fix: start its daemon" in output


def test_missing_share_directory(start_cluster):
    cluster = start_cluster(node_count=1)
    cluster.share_directory.rmdir()
    assert_only_problem(cluster, "storage", 0, 'share "data": No such file')


def test_incoherent_storage(degraded_cluster, start_daemon, faulty_environment):
    start_daemon(env=faulty_environment | {"HIDE_CHALLENGE": "1"})
    assert_only_problem(degraded_cluster, "storage", 0, "does not see the data that node 2 wrote")


@pytest.mark.parametrize("offset, description", [("30", "s ahead of"), ("-30", "s behind")])
def test_clock_offset(degraded_cluster, start_daemon, faulty_environment, offset, description):
    start_daemon(env=faulty_environment | {"CLOCK_OFFSET_SECONDS": offset})
    assert_only_problem(degraded_cluster, "clocks", 2, description)


def test_missing_fence_agent(start_cluster, tmp_path):
    agent = tmp_path / "agent"
    cluster = start_cluster(node_count=1, arguments=make_set_arguments(
        "cluster.fencing=command", f'cluster.fence_agent=["{agent}"]'))
    assert_only_problem(cluster, "fencing", 0, f'"{agent}": No such file')
    write_script(agent, "true")
    cluster.run_cli("doctor")


def test_disabled_kill_timer(start_cluster):
    cluster = start_cluster(arguments=make_set_arguments("1:testing.kill_timer=false"))
    assert_only_problem(cluster, "fencing", 1, "[testing]")


def test_certificate_in_use_expires_soon(degraded_cluster, start_daemon):
    directory = degraded_cluster.directory
    certificate = directory / "nodes/2/node.pem"
    original = certificate.read_bytes()
    for command in (
        "req -new -key nodes/2/node.key -subj /CN=node-2 -addext subjectAltName=DNS:godwit "
        "-out csr",
        "x509 -req -in csr -copy_extensions copy -days 10 -CA tls/ca.pem -CAkey tls/ca.key "
        "-out nodes/2/node.pem",
    ):
        subprocess.run(["openssl", *command.split()], cwd=directory, check=True)
    start_daemon()
    certificate.write_bytes(original)
    assert_only_problem(degraded_cluster, "certificates", 2, "tls.certificate is valid only until")


def test_low_descriptor_limit(degraded_cluster, start_daemon):
    start_daemon(preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024)))
    assert_only_problem(degraded_cluster, "descriptors", 2, "1024 open files")


def test_different_setting(start_cluster):
    cluster = start_cluster(arguments=make_set_arguments("0:records.pipeline_depth=2"))
    assert_only_problem(cluster, "configuration", 0, 'records.pipeline_depth is "2", but')


def test_different_cluster_secret(degraded_cluster, start_daemon):
    (degraded_cluster.directory / "nodes/2/cluster.secret").write_text("x" * 32)
    start_daemon()
    assert_only_problem(degraded_cluster, "configuration", 2, 'cluster.secret_file is "digest')


@pytest.mark.parametrize("operation", ["getxattr", "create"])
def test_blocked_volume_is_no_silent_node(mount_slow_storage, start_cluster, operation):
    """`getxattr` blocks the check of a share's directory, and `create` the probe of its volume."""
    storage = mount_slow_storage()
    cluster = start_cluster(2)
    cluster.run_cli("share", "add", "second", storage.mount_point)
    with storage.add_rule(operation, block=True):
        problems = query_cli(cluster, "doctor", exit_code=10)["problems"]
    assert {problem["check"] for problem in problems} == {"storage"}, problems
    assert {problem["node"] for problem in problems
            if "has not examined its volumes" in problem["description"]} == {0, 1}
