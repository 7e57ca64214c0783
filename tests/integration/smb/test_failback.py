"""A failback that cannot complete does not affect SMB clients."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

from local_cluster import wait_until
from smb.drain_helpers import connect_at_public_address
from smb.raw_client import RawClient, Status
from smb.samba_programs import get_credentials, get_smb_address


def is_redirecting(cluster, address):
    """Returns True if a new native session at `address` is sent to node 1."""
    with connect_at_public_address(cluster, address) as session:
        return session.node_id == 1


def test_logon_succeeds_while_a_native_session_cannot_return(start_slow_cluster, exit_stack):
    cluster, storage = start_slow_cluster(3)
    address = get_smb_address(cluster, 1)
    cluster.run_cli("node", "drain", 1)
    session = exit_stack.enter_context(connect_at_public_address(cluster, address))
    handle = session.open("data", "file", "w", disposition="create")
    handle.write(0, b"content")
    executor = exit_stack.enter_context(ThreadPoolExecutor())
    with storage.add_rule("fsync", path="data/file", block=True) as rule:
        flush = executor.submit(handle.flush)
        rule.wait_until_blocked()
        cluster.run_cli("--timeout", 2, "node", "enable", 1, check=False)
        wait_until(lambda: is_redirecting(cluster, address))
        with contextlib.closing(RawClient(address)) as client:
            assert client.log_on(*get_credentials(cluster)) == Status.SUCCESS
            assert client.connect_tree() == Status.SUCCESS
    flush.result()
    wait_until(lambda: get_smb_address(cluster, 1) == address)
    handle.close()
