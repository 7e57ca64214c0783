import contextlib
import functools
import os

import pytest

from smb.leasing_client import LeasingClient
from smb.raw_client import RawClient, Status
from smb.samba_programs import get_credentials, get_smb_address


@pytest.fixture
def connect_socket(exit_stack):
    """A function (cluster, node_id=0) that returns a RawClient that has sent nothing."""
    return lambda cluster, node_id=0, client_class=RawClient: exit_stack.enter_context(
        contextlib.closing(client_class(get_smb_address(cluster, node_id)))
    )


@pytest.fixture
def connect_smb(connect_socket):
    """Like `connect_socket`, but the administrator has connected to the share `data`."""

    def connect(cluster, node_id=0, client_class=RawClient, **options):
        client = connect_socket(cluster, node_id, client_class)
        assert client.log_on(*get_credentials(cluster), **options) == Status.SUCCESS
        assert client.connect_tree() == Status.SUCCESS
        return client

    return connect


@pytest.fixture
def connect_leasing(connect_smb):
    return functools.partial(connect_smb, client_class=LeasingClient)


@pytest.fixture
def path(test_directory):
    """The path of a file that does not exist yet in the shared cluster."""
    return f"{test_directory}/file"


@pytest.fixture
def extended_attributes(cluster, test_directory):
    try:
        os.setxattr(cluster.share_directory / test_directory, "user.test", b"")
    except OSError as error:
        pytest.skip(f"the temporary directory has no extended attributes: {error}")
