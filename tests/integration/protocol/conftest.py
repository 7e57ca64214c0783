import pytest

import godwit
from protocol.raw_client import RawClient


@pytest.fixture
def connect_raw(cluster, exit_stack):
    """A function (node_id=0) that returns a RawClient without a session."""

    def connect_client(node_id=0):
        client = RawClient(cluster, node_id)
        exit_stack.callback(client.socket.close)
        return client

    return connect_client


@pytest.fixture
def session(cluster, connect):
    """The administrator's session on node 1."""
    return connect(cluster, 1)


@pytest.fixture
def path(test_directory):
    """The path of a file that does not exist yet."""
    return f"{test_directory}/file"


@pytest.fixture
def is_file_open(session, path):
    """A function that tells whether any session has `path` open."""

    def check_file():
        try:
            session.open("data", path, share_mode="").close()
        except godwit.SharingViolation:
            return True
        return False

    return check_file
