"""A join that creates the computer account, and changes of that account's password."""

import json
import os
import subprocess

import pytest

from domain.controller import DNS_DOMAIN, PASSWORD, REALM
from domain.member_cluster import MemberCluster
from local_cluster import get_program_path, run_program


class OwnAccountCluster(MemberCluster):
    def join_as(self, user, *arguments, password=PASSWORD):
        return run_program(
            *self.controller.get_host_command("member"), get_program_path("godwit"),
            "--config", self.config_path, "domain", "join", "--realm", REALM, "--user", user,
            "--controller", f"dc.{DNS_DOMAIN}", *arguments, input=password + "\n", check=False)

    def get_key_versions(self):
        return json.loads(self.run_cli("domain", "status", "--json").stdout)["key_versions"]

    def can_log_on(self, cache, host, node_id):
        output = self.run_samba_client("smbclient", f"//{host}.{DNS_DOMAIN}/IPC$", "logoff",
                                       cache=cache, node_id=node_id)
        return "logoff successful" in output


@pytest.fixture
def cluster(controller, make_name, exit_stack):
    cluster = OwnAccountCluster(controller.directory / make_name("cluster"), controller)
    exit_stack.callback(cluster.stop)
    cluster.start()
    return cluster


def request_ticket(controller, host):
    cache = controller.log_on("Administrator")
    subprocess.run(["kvno", f"cifs/{host}.{DNS_DOMAIN}"], check=True, capture_output=True,
                   env=os.environ | {"KRB5CCNAME": cache})
    return cache


def test_join_creates_the_account_and_rotation_interrupts_no_logon(cluster, controller):
    result = cluster.join_as("Administrator")
    assert result.returncode == 0, result.stderr
    [version] = cluster.get_key_versions()
    first_ticket = request_ticket(controller, "godwit")
    assert cluster.can_log_on(first_ticket, "godwit", 0)

    cluster.run_cli("domain", "rotate-password")
    assert cluster.get_key_versions() == [version, version + 1]
    for cache in (first_ticket, request_ticket(controller, "godwit")):
        assert cluster.can_log_on(cache, "godwit", 0) and cluster.can_log_on(cache, "godwit", 1)

    cluster.kill_node(0)
    cluster.run_cli("--node", "1", "domain", "rotate-password")
    assert cluster.can_log_on(request_ticket(controller, "godwit"), "godwit", 1)
    assert not cluster.can_log_on(first_ticket, "godwit", 1)


def test_rotation_after_a_rename_of_the_account_uses_the_new_salt(cluster, controller, make_name):
    name = make_name("salt").upper()
    assert cluster.join_as("Administrator", "--name", name).returncode == 0
    # The controller keeps the salt of the account's name at its last change of password.
    controller.set_attribute(f"{name}$", "sAMAccountName", f"X{name}$")
    controller.database.setpassword(f"(sAMAccountName=X{name}$)", PASSWORD)
    controller.set_attribute(f"X{name}$", "sAMAccountName", f"{name}$")
    keytab_path = controller.directory / f"{name}.keytab"
    controller.run_tool("domain", "exportkeytab", str(keytab_path), f"--principal={name}$")
    cluster.join_domain(keytab_path=keytab_path)
    cluster.run_cli("domain", "rotate-password")
    assert cluster.can_log_on(request_ticket(controller, name), name, 0)


def test_join_names_what_is_wrong_and_spares_another_servers_account(
        cluster, member, controller, make_name):
    def get_error(*arguments, **options):
        result = cluster.join_as(*arguments, **options)
        assert result.returncode != 0
        return result.stderr

    name, user = make_name("server"), make_name("alice")
    controller.add_user(user)
    assert "Preauthentication failed" in get_error("Administrator", password="wrong")
    assert "permissions" in get_error(user, "--name", name)
    assert "at most 15" in get_error("Administrator", "--name", "x" * 16)
    assert "either --user or --keytab" in get_error("Administrator", "--keytab", "/etc/passwd")
    assert "already has the account FILES$" in get_error("Administrator", "--name", "files")
    member.run_cli("domain", "status")

    controller.database.newcomputer(name.upper())
    result = cluster.join_as("Administrator", "--name", name, "--reuse-account")
    assert result.returncode == 0, result.stderr
    assert cluster.can_log_on(request_ticket(controller, name), name, 1)


def test_user_remove_takes_a_principal_name(member, controller, make_name):
    name = make_name("anna")
    controller.add_user(name)
    member.run_cli("user", "enable", f"{name}@{DNS_DOMAIN}")
    assert name in member.run_cli("user", "list").stdout
    member.run_cli("user", "remove", f"{name}@{DNS_DOMAIN}")
    assert name not in member.run_cli("user", "list").stdout
    assert member.run_cli("user", "remove", f"{name}@{DNS_DOMAIN}", check=False).returncode == 3


def test_rotation_without_a_controller_reports_no_denial(cluster, controller, make_name):
    assert cluster.join_as("Administrator", "--name", make_name("files")).returncode == 0
    with controller.pause():
        result = cluster.run_cli("domain", "rotate-password", check=False)
    assert result.returncode == 1, result.stderr
    cluster.run_cli("domain", "rotate-password")
