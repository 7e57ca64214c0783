"""Set-up for the tests of forced drains and stops of node 1."""

import contextlib
import re

import godwit
from smb.raw_client import Status

RANGE = (0, 10)
DISCONNECTION_EXIT_CODE = 11


def connect_at_public_address(cluster, smb_address):
    """Returns a native session whose client knows no other address."""
    text = cluster.config_path.read_text()
    entry = re.search(f'"{re.escape(smb_address.split(":")[0])}:[0-9]+"', text).group()
    path = cluster.directory / "one_address.toml"
    text = re.sub(r"public_addresses = \[.*?\]", f"public_addresses = [{entry}]", text,
                  flags=re.DOTALL)
    path.write_text(text.partition("[[nodes]]")[0])
    return godwit.connect(path)


def stop_node(cluster):
    cluster.terminate_node(1)


def drain_node(cluster, node_id=1, *options):
    result = cluster.run_cli(*options, "node", "drain", node_id, "--force", check=False)
    assert result.returncode in (0, DISCONNECTION_EXIT_CODE), result.stderr


def open_and_lock(client, native_session, **contexts):
    """Returns a handle with a lock but without caching, and a native request that awaits it."""
    other_handle = native_session.open("data", "file", "rw", "rwd", "open_if")
    handle = client.open_leased("file", **contexts)
    assert client.lock_range(handle.file_id, *RANGE) == Status.SUCCESS
    waiter = other_handle.lock_async(*RANGE, timeout=60)
    assert waiter.wait_until_queued(timeout=30)
    return handle, waiter


@contextlib.contextmanager
def run_set_up():
    """Keeps a failed set-up from counting as the expected failure."""
    try:
        yield
    except AssertionError as error:
        raise RuntimeError("the set-up failed") from error
