"""Set-up for the tests of forced drains and stops of node 1."""

import contextlib

from smb.raw_client import Status

RANGE = (0, 10)


def stop_node(cluster):
    cluster.terminate_node(1)


def drain_node(cluster):
    cluster.run_cli("node", "drain", 1, "--force")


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
