import contextlib
import os
import tempfile
import uuid
from pathlib import Path

import pytest

from domain.controller import DomainController
from domain.member_cluster import MemberCluster


@pytest.fixture(scope="package")
def controller():
    if os.geteuid() != 0:
        pytest.skip("a domain controller needs root")
    with contextlib.ExitStack() as stack:
        # The path of a Unix socket below it has at most 107 bytes.
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="godwit-")))
        domain_controller = DomainController(directory, stack)
        domain_controller.write_samba_config("member", {
            "security": "ads", "netbios name": "FILES", "disable netbios": "yes",
            "idmap config * : range": "100000-199999",
        })
        monkeypatch = stack.enter_context(pytest.MonkeyPatch.context())
        for name, value in domain_controller.environment.items():
            monkeypatch.setenv(name, value)
        yield domain_controller


@pytest.fixture(scope="package")
def member(controller):
    """A cluster of two nodes that has joined the domain. Tests leave it so."""
    cluster = MemberCluster(controller.directory / "cluster", controller)
    try:
        cluster.start()
        cluster.join_domain()
        yield cluster
    finally:
        cluster.print_logs()
        cluster.stop()


@pytest.fixture
def make_name():
    """A function that returns a name with the given prefix, which no other test uses."""
    suffix = uuid.uuid4().hex[:6]
    return lambda prefix: f"{prefix}-{suffix}"
