"""What an administrator has withdrawn stays withdrawn."""

import json
import re
import tomllib
from concurrent.futures import ThreadPoolExecutor

import pytest

import godwit
from local_cluster import wait_until
from protocol.raw_client import RawClient
from protocol.tcp_proxy import TcpProxy
from test_persistent import find_files_with, get_log_directory

# The request, the command that undoes it, and the listing with a text that shows its effect.
CHANGES = {
    "group_member": ({"group": "hr", "users": ["erik"], "is_member": True},
                     ["group", "remove-member", "hr", "erik"], ["user", "list"], "hr"),
    "setting_set": ({"key": "help_desk_group", "value": "hr"},
                    ["config", "unset", "help_desk_group"], ["config", "list"], " hr"),
    "node_mode": ({"node_id": 2, "mode": "DRAINED"}, ["node", "enable", 2], ["status"], "drain"),
}


@pytest.mark.parametrize("name", CHANGES)
def test_change_is_not_repeated_after_a_lost_session(fresh_cluster, exit_stack, name):
    def has_effect():
        return text in cluster.run_cli("--node", 1, *listing).stdout

    cluster, (fields, undo, listing, text) = fresh_cluster, CHANGES[name]
    cluster.run_cli("group", "add", "hr")
    cluster.run_cli("user", "add", "erik", input="secret")
    settings = cluster.config_path.read_text()
    address = tomllib.loads(settings)["nodes"][0]["address"]
    proxy = TcpProxy((address.split(":")[0], int(address.split(":")[1])))
    exit_stack.callback(proxy.close)
    path = cluster.directory / "proxied.toml"
    settings = re.sub(r"(?m)^public_addresses.*", "", settings)
    path.write_text(settings.replace(address, f"127.0.0.1:{proxy.port}"))
    session = exit_stack.enter_context(godwit.connect(str(path), node=0))
    session.echo()

    proxy.drop_responses()
    proxy.close()  # The session cannot resume.
    with ThreadPoolExecutor() as executor:
        change = executor.submit(session.administer, name, **fields)
        wait_until(has_effect)
        cluster.run_cli("--node", 1, *undo)
        cluster.kill_node(0)
        assert isinstance(change.exception(), godwit.SessionLost)
    assert not has_effect()


def test_qualified_name_is_the_same_account(start_cluster):
    cluster = start_cluster(1)
    cluster.run_cli("user", "import", "-", input="name,password\nalice@godwit,secret")
    cluster.run_cli("user", "import", "-", input="name,password\nalice,secret")
    assert cluster.run_cli("group", "add", "alice@workgroup", check=False).returncode != 0
    users = json.loads(cluster.run_cli("user", "list", "--json").stdout)
    assert [user["name"] for user in users] == ["admin", "alice"]
    cluster.run_cli("user", "disable", "alice")
    with pytest.raises(godwit.Error, match="LOGON_FAILURE"):
        cluster.connect(user="alice@godwit", password="secret")


@pytest.fixture
def help_desk_cluster(start_cluster):
    cluster = start_cluster(1)
    cluster.share_directory.chmod(0o777)
    cluster.run_cli("user", "import", "-", input="name,password,groups\nerik,secret,support")
    cluster.run_cli("share", "access", "data", "erik", "write")
    cluster.run_cli("config", "set", "help_desk_group", "support")
    return cluster


def test_help_desk_role_stays_with_its_sid(help_desk_cluster, connect):
    cluster = help_desk_cluster
    cluster.run_cli("group", "remove", "support")
    cluster.run_cli("group", "add", "support")
    cluster.run_cli("group", "add-member", "support", "erik")
    session = connect(cluster, user="erik", password="secret")
    with pytest.raises(godwit.AccessDenied):
        session.administer("inspect")
    cluster.run_cli("config", "set", "help_desk_group", "support")
    session.administer("inspect")


def test_help_desk_group_of_a_file_is_bound_before_its_first_use(start_cluster, connect):
    cluster = start_cluster(1, arguments=["--set", "help_desk_group=support"])
    cluster.run_cli("group", "add", "support")
    wait_until(lambda: find_files_with(get_log_directory(cluster), b"help-desk/support"))
    cluster.run_cli("group", "remove", "support")
    cluster.run_cli("user", "import", "-", input="name,password,groups\nerik,secret,support")
    with pytest.raises(godwit.AccessDenied):
        connect(cluster, user="erik", password="secret").administer("inspect")


def test_disabled_user_cannot_write_during_its_own_query(help_desk_cluster):
    cluster = help_desk_cluster
    client = RawClient(cluster)
    client.settings |= {"user": "erik", "password": "secret"}
    handle_id = client.log_on().open_file("ledger").open.handle_id
    client.send_request(admin={"inspect": {"subject": "HOT_FILES", "duration_ms": 10_000}})
    client.call(echo={})  # The query has begun.
    cluster.run_cli("user", "disable", "erik")
    client.call(godwit.Status.FILE_CLOSED, write={"handle_id": handle_id}, data=b"late")


def test_ban_does_not_readmit_the_certificate_of_a_removed_node(fresh_cluster):
    fresh_cluster.run_cli("node", "remove", 2)
    fresh_cluster.run_cli("node", "ban", 2)
    assert "banned" not in fresh_cluster.run_cli("status").stdout
