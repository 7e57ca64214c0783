"""A save keeps a document private if its client reaches another node between two of its steps."""

import time

import pytest

from godwit import AclEntry, Rights
from local_cluster import wait_until
from smb.samba_programs import get_smb_address, run_smbclient


@pytest.fixture
def documents_cluster(start_cluster, connect):
    """Everybody can read `new`, and only the administrator can read `plan`."""
    cluster = start_cluster()
    session = connect(cluster, 0)
    session.set_acl("data", "", [AclEntry("admin", Rights.FULL), AclEntry("Everyone", Rights.READ)])
    for name in ("plan", "new"):
        session.open("data", name, "w", disposition="create").close()
    session.set_acl("data", "plan", [AclEntry("admin", Rights.FULL)])
    return cluster


def list_principals(session):
    return [entry.principal for entry in session.get_acl("data", "plan").entries]


@pytest.mark.parametrize("keeps_backup", [True, False])
def test_session_moves_during_a_save(documents_cluster, connect, keeps_backup):
    session = connect(documents_cluster, 1)
    if keeps_backup:
        session.rename("data", "plan", "plan.bak")
    else:
        session.delete("data", "plan")
    documents_cluster.run_cli("node", "drain", 1)
    session.rename("data", "new", "plan")
    assert list_principals(session) == ["admin"]


def test_smb_client_returns_to_its_restarted_node(documents_cluster, connect):
    address = get_smb_address(documents_cluster, 1)
    run_smbclient(documents_cluster, "rename plan plan.bak", address=address)
    documents_cluster.terminate_node(1)
    documents_cluster.start_node(1)
    wait_until(lambda: get_smb_address(documents_cluster, 1) == address)
    run_smbclient(documents_cluster, "rename new plan", address=address)
    assert list_principals(connect(documents_cluster, 0)) == ["admin"]


@pytest.mark.parametrize("action", ["terminate_node", "kill_node"])
@pytest.mark.parametrize("first_step, second_step", [
    ("rename plan plan.bak", "rename new plan"), ("del plan", "rename new plan"),
    ("rename plan plan.1", "put /etc/passwd plan")])
def test_smb_client_reconnects_during_a_save(documents_cluster, connect, action, first_step,
                                             second_step):
    run_smbclient(documents_cluster, first_step, address=get_smb_address(documents_cluster, 1))
    getattr(documents_cluster, action)(1)
    run_smbclient(documents_cluster, second_step, address=get_smb_address(documents_cluster, 2))
    assert list_principals(connect(documents_cluster, 0)) == ["admin"]


def test_smb_client_reconnects_later_than_the_tunnel_cache_lasts(documents_cluster, connect):
    run_smbclient(documents_cluster, "rename plan plan.bak",
                  address=get_smb_address(documents_cluster, 1))
    documents_cluster.kill_node(1)
    time.sleep(16)
    run_smbclient(documents_cluster, "rename new plan",
                  address=get_smb_address(documents_cluster, 2))
    assert list_principals(connect(documents_cluster, 0)) == ["admin"]


def terminate_all_nodes(cluster):
    for node_id in range(3):
        cluster.terminate_node(node_id)


def kill_all_nodes(cluster):
    cluster.kill_node(0, 1, 2)


@pytest.mark.parametrize("stop_nodes", [terminate_all_nodes, kill_all_nodes])
@pytest.mark.parametrize("first_step, second_step", [
    ("rename plan plan.bak", "rename new plan"), ("del plan", "put /etc/passwd plan")])
def test_all_nodes_crash_during_a_save(documents_cluster, connect, stop_nodes, first_step,
                                       second_step):
    run_smbclient(documents_cluster, first_step, address=get_smb_address(documents_cluster, 1))
    for _ in range(2):
        stop_nodes(documents_cluster)
        documents_cluster.start()
    run_smbclient(documents_cluster, second_step, address=get_smb_address(documents_cluster, 2))
    assert list_principals(connect(documents_cluster, 0)) == ["admin"]
