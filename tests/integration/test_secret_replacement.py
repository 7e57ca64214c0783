"""Neither a command nor its instructions bring a replaced cluster secret back."""

import re
import secrets
import tomllib

import pytest

from administration.helpers import make_set_arguments, write_script
from local_cluster import run_program, wait_until


def replace_secret(cluster, node_id):
    (cluster.directory / f"nodes/{node_id}/cluster.secret").write_text(secrets.token_hex(32) + "\n")


def add_node(cluster, host="127.0.0.200", **options):
    return run_program("godwit", "cluster", "add-node", "--dir", cluster.directory,
                       "--host", host, **options)


def test_adding_a_node_needs_one_secret_and_replaces_none(start_cluster):
    cluster = start_cluster(2)
    cluster.stop()
    assert "Copy only" in add_node(cluster).stdout
    replace_secret(cluster, 1)
    result = add_node(cluster, check=False)
    assert result.returncode == 1 and "expected the current secret" in result.stderr
    assert not (cluster.directory / "nodes/3").exists()


def test_enabled_node_has_the_files_that_were_installed_during_its_ban(start_cluster):
    cluster = start_cluster(2)
    cluster.run_cli("--node", 0, "node", "ban", 1)
    [log_path] = cluster.directory.glob("nodes/1/*.log")
    wait_until(lambda: log_path.read_text().count(" started: ") == 2)
    for options in ([], ["--finish"]):
        cluster.run_cli("certificate", "replace-authority", "--dir", cluster.directory, *options)
    cluster.run_cli("--node", 0, "node", "enable", 1)
    wait_until(lambda: cluster.get_active_node_ids() == {0, 1})
    cluster.run_cli("--node", 1, "--timeout", 10, "db", "list")


def test_doctor_reports_a_secret_that_decrypts_no_password(start_cluster):
    cluster = start_cluster(1)
    assert "decrypts" not in cluster.run_cli("doctor", check=False).stdout
    cluster.stop()
    replace_secret(cluster, 0)
    cluster.start()
    result = cluster.run_cli("doctor", check=False)
    assert result.returncode == 10 and 'decrypts the password of user="admin"' in result.stdout


@pytest.mark.parametrize("edited_ids", [(0, 1), (1,)])
def test_node_is_added_after_another_was_retired(start_cluster, edited_ids):
    cluster = start_cluster(2)
    cluster.stop()
    for node_id in edited_ids:
        path = cluster.directory / f"nodes/{node_id}/godwitd.toml"
        tables = re.split(r"(?m)^(?=\[)", path.read_text())
        path.write_text("".join(table for table in tables if "\nid = 0\n" not in table))
    replace_secret(cluster, 1)
    for host in ("127.0.0.200", "127.0.0.201"):
        add_node(cluster, host)
    directory = cluster.directory / "nodes"
    nodes = tomllib.loads((directory / "3/godwitd.toml").read_text())["nodes"]
    assert [node["id"] for node in nodes] == [1, 2, 3]
    assert len({(directory / f"{node_id}/cluster.secret").read_text() for node_id in (1, 3)}) == 1


def test_fence_tests_outlast_a_new_secret(start_cluster, tmp_path):
    def has_warning():
        return "no test has fenced" in cluster.run_cli("doctor", check=False).stdout

    def install_secrets(*lines):
        for path in cluster.directory.glob("nodes/*/cluster.secret"):
            path.write_text("\n".join(lines))
        cluster.run_cli("node", "restart", "--all")

    agent = write_script(tmp_path / "agent", "true")
    cluster = start_cluster(2, restart=True, arguments=make_set_arguments(
        "cluster.fencing=command", f'cluster.fence_agent=["{agent}"]'))
    for node_id in range(2):
        pid = cluster.get_node_status(node_id)["pid"]
        write_script(agent, f"grep -qx nodename={node_id} && kill -KILL {pid}")
        cluster.run_cli("node", "drain", node_id)
        cluster.run_cli("fence", "test", node_id)
        wait_until(lambda: cluster.get_node_status(node_id)["state"] == "drained")
        cluster.run_cli("node", "enable", node_id)
    assert not has_warning()
    old_secret = (cluster.directory / "nodes/0/cluster.secret").read_text().strip()
    new_secret = secrets.token_hex(32)
    install_secrets(old_secret, new_secret)
    install_secrets(new_secret, old_secret)
    assert not has_warning()
    cluster.run_cli("user", "reseal")
    install_secrets(new_secret)
    assert not has_warning()
