"""Every release opens what the first one stored, and refuses a format that it does not know.

Never regenerate a sample: add one for each new format version. Three nodes of release 0.1.0 wrote
this one. It has their cluster directory, with zeros as host and boot IDs, a backup, and node 0's
state directory.
"""

import contextlib
import re
import shutil
import sqlite3
from pathlib import Path

import pytest

from administration.helpers import query_cli, read_log, select_fields

PASSWORD = "sample password"  # Of both users.


@pytest.fixture
def sample_directory(tmp_path):
    shutil.unpack_archive(Path(__file__).with_name("samples") / "format_version_1.tar.xz", tmp_path)
    return tmp_path


def use_sample_password(cluster):
    text = cluster.config_path.read_text()
    cluster.config_path.write_text(re.sub("password = .*", f'password = "{PASSWORD}"', text))


def check_sample_contents(cluster):
    for node_id in cluster.get_active_node_ids():
        with cluster.connect(node_id) as session:
            assert dict(session.items("test")) == {b"in log": b"", b"in snapshot": b"\x00\xff"}
    cluster.connect(user="JÖRG", password=PASSWORD).close()
    assert cluster.run_cli("idmap", "get", "S-1-5-21-7-8-9-1104").stdout == "1001\n"
    shares = select_fields(query_cli(cluster, "share", "list"), "path", "write_list", "read_list")
    assert shares == [("/tmp/godwit-sample/storage/data", ["admin"], ["Jörg"])]
    assert select_fields(query_cli(cluster, "share", "list"), "traverse_check") == [(True,)]


def test_cluster_starts_from_version_1_files(start_cluster, sample_directory):
    cluster = start_cluster(3)
    cluster.stop()
    for source, destination in [("cluster", "storage/cluster"), ("state", "nodes/0/state"),
                                ("state", "nodes/2/state")]:
        shutil.rmtree(cluster.directory / destination)
        shutil.copytree(sample_directory / source, cluster.directory / destination)
    # The sample's nodes ran on another host, so only an administrator can confirm their death.
    for path in list(cluster.directory.glob("storage/cluster/incarnations/*.host")):
        path.with_suffix(".dead").touch()
    replica_path = cluster.directory / "nodes/2/state/replica.sqlite"
    with contextlib.closing(sqlite3.connect(replica_path)) as replica:
        assert replica.execute("PRAGMA user_version").fetchall() == [(1,)]
        replica.execute("PRAGMA user_version = 99")
    use_sample_password(cluster)

    cluster.start()
    assert cluster.get_node_status(1)["state"] == "drained"
    assert cluster.get_active_node_ids() == {0, 2}
    check_sample_contents(cluster)
    assert "replica" not in read_log(cluster, 0)
    assert "format_version=99 is unknown; expected format_version<=3" in read_log(cluster, 2)


def test_restore_accepts_only_a_known_version(start_cluster, sample_directory):
    cluster = start_cluster(1)
    backup_path, later_path = sample_directory / "backup", sample_directory / "later"
    later_path.write_bytes(b"\x08\x63" + backup_path.read_bytes().removeprefix(b"\x08\x01"))
    result = cluster.run_cli("db", "restore", later_path, check=False)
    assert result.returncode == 2 and "has format_version=99" in result.stderr

    cluster.run_cli("db", "restore", backup_path, "--with-identities")
    use_sample_password(cluster)
    check_sample_contents(cluster)
