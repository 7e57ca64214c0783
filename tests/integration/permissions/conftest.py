import contextlib
import itertools
import os
import shutil
import tempfile
import uuid
from pathlib import Path

import pytest

from local_cluster import LocalCluster, get_program_path, run_program
from permissions.share_site import GID, PASSWORD, UIDS, UNPRIVILEGED_ID, Site
from permissions.windows_client import WindowsClient
from smb.raw_client import Status
from smb.samba_programs import get_smb_address

HR_GIDS = itertools.count(21000)  # A removed group keeps its GID.


class UnprivilegedCluster(LocalCluster):
    """Runs copies of the programs, which may be in a private directory, as UNPRIVILEGED_ID."""

    def __init__(self, directory):
        super().__init__(directory / "cluster", node_count=2)
        self._program_directory = directory
        for name in ("godwit", "godwitd"):
            shutil.copy(get_program_path(name), directory)
        os.chown(directory, UNPRIVILEGED_ID, UNPRIVILEGED_ID)

    def _run_cluster_command(self, *arguments):
        run_program(self._program_directory / "godwit", "cluster", *arguments,
                    "--dir", self.directory, cwd="/",
                    user=UNPRIVILEGED_ID, group=UNPRIVILEGED_ID, extra_groups=[])


class RootCluster(LocalCluster):
    def __init__(self, directory):
        super().__init__(directory / "cluster", node_count=2)


class RestrictedRootCluster(RootCluster):
    """Lacks CAP_SYS_ADMIN, so it can write only user attributes, like a daemon on NFS."""

    def _run_cluster_command(self, *arguments):
        run_program(shutil.which("setpriv"), "--bounding-set=-sys_admin",
                    get_program_path("godwit"), "cluster", *arguments, "--dir", self.directory)


def run_site_cluster(cluster_class):
    if os.geteuid() != 0:
        pytest.skip("files of several users need root")
    # Unlike pytest's temporary directories, other users can reach this one.
    with tempfile.TemporaryDirectory(prefix="godwit-") as name:
        directory = Path(name)
        directory.chmod(0o755)
        try:
            os.setxattr(directory, "user.test", b"")
        except OSError as error:
            pytest.skip(f"the temporary directory has no extended attributes: {error}")
        cluster = cluster_class(directory)
        try:
            cluster.start()
            for user, uid in UIDS.items():
                cluster.run_cli("user", "add", user, "--uid", uid, input=PASSWORD)
            yield cluster
        finally:
            cluster.print_logs()
            cluster.stop()


@pytest.fixture(scope="package")
def root_cluster():
    yield from run_site_cluster(RootCluster)


@pytest.fixture
def restricted_root_cluster():
    yield from run_site_cluster(RestrictedRootCluster)


@pytest.fixture(scope="package")
def unprivileged_cluster():
    yield from run_site_cluster(UnprivilegedCluster)


@pytest.fixture
def connect_user(exit_stack):
    """A function (site, user, node_id=0) that returns a WindowsClient in the site's share."""

    def connect(site, user, node_id=0):
        client = WindowsClient(get_smb_address(site.cluster, node_id))
        exit_stack.enter_context(contextlib.closing(client))
        assert client.log_on(user, PASSWORD) == client.connect_tree(site.share) == Status.SUCCESS
        return client

    return connect


@pytest.fixture
def grant_role(exit_stack):
    """A function (cluster, user, role) that returns the name of a new group with both."""

    def grant(cluster, user, role):
        group = uuid.uuid4().hex
        cluster.run_cli("group", "add", group)
        exit_stack.callback(cluster.run_cli, "group", "remove", group, check=False)
        cluster.run_cli("group", "add-member", group, user)
        cluster.run_cli("group", "grant", group, role)
        return group

    return grant


@pytest.fixture
def hr_group(root_cluster, exit_stack):
    """The GID of the group `hr`, whose members are hanna and lena."""
    gid = next(HR_GIDS)
    root_cluster.run_cli("group", "add", "hr", "--gid", gid)
    exit_stack.callback(root_cluster.run_cli, "group", "remove", "hr")
    for user in ("hanna", "lena"):
        root_cluster.run_cli("group", "add-member", "hr", user)
    return gid


@pytest.fixture
def root_site(root_cluster, exit_stack):
    """A new share of a daemon that runs as root."""
    return Site(root_cluster, exit_stack, 0, GID)


@pytest.fixture(params=["root", "unprivileged"])
def site(request, exit_stack):
    """A new share of a daemon that runs as root, and then of one that does not."""
    owner = (0, GID) if request.param == "root" else (UNPRIVILEGED_ID, UNPRIVILEGED_ID)
    return Site(request.getfixturevalue(f"{request.param}_cluster"), exit_stack, *owner)
