"""Samba's shares that admit more users, or lose a protection unnoticed, after `godwit migrate`."""

import os

import pytest

from expected_failure import expect_failure, known_issue
from name_helpers import get_status, write_file

pytestmark = known_issue


@pytest.fixture
def migrate_share(start_cluster, connect, tmp_path):
    """A function (path) that migrates the share `old`, and returns a session of the user bob."""
    if os.geteuid() != 0:
        pytest.skip("files of several users need root")

    def migrate(path):
        cluster = start_cluster(1)
        cluster.run_cli("user", "add", "bob", input="password")
        config_path = tmp_path / "smb.conf"
        config_path.write_text(f"[old]\npath = {path}\nread only = no\n")
        cluster.run_cli("migrate", "apply", config_path, "--ignore=parents", check=False)
        return connect(cluster, user="bob", password="password")

    return migrate


def test_migration_admits_no_user_without_a_directory(migrate_share, tmp_path):
    directory = tmp_path / "share"
    directory.mkdir()
    status = get_status(write_file, migrate_share(directory / "%U"), "file", b"new", "old")
    with expect_failure():
        assert status != "SUCCESS"
