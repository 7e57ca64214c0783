"""The monitoring endpoint."""

import socket

import pytest

from expected_failure import expect_failure, known_issue

pytestmark = known_issue


def test_monitoring_address_can_be_ipv6(start_cluster):
    try:
        with socket.create_server(("::1", 0), family=socket.AF_INET6) as listener:
            port = listener.getsockname()[1]
    except OSError as error:
        pytest.skip(f"the host has no IPv6 loopback address: {error}")
    with expect_failure():
        start_cluster(1, arguments=[f"--set=0:monitoring.address=[::1]:{port}"])
