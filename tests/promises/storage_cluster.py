"""A cluster whose share is on godwit-slow-storage, with a separate mount for node 0. Requires
root."""

import contextlib
import os
import sys
import tempfile
from pathlib import Path

import promise_cluster

sys.path += ["tests/integration", "tests/storage"]

from slow_storage import SlowStorage  # noqa: E402


@contextlib.contextmanager
def start_storage_cluster(node_count=3, fencing="process", settings=(), thread_count=64):
    """Yields the cluster. `first_storage` is node 0's mount, and `other_storage` that of all other
    nodes."""
    promise_cluster.enter_private_namespaces()
    with tempfile.TemporaryDirectory(prefix="history-") as name:
        os.chmod(directory := Path(name), 0o755)
        cluster = promise_cluster.Cluster(directory / "cluster", node_count, fencing, settings)
        cluster.backing_directory = directory / "backing"
        with SlowStorage(
            cluster.backing_directory, cluster.data_directory, thread_count=thread_count
        ) as other, SlowStorage(
            cluster.backing_directory, directory / "first_mount", thread_count=thread_count
        ) as first:
            cluster.backing_directory.chmod(0o777)
            cluster.first_storage, cluster.other_storage = first, other
            cluster.nodes[0].prefix += [
                "unshare",
                "--mount",
                "sh",
                "-c",
                f'mount --bind {first.mount_point} {cluster.data_directory} && exec "$@"',
                "sh",
            ]
            with cluster:
                try:
                    yield cluster
                finally:
                    first.disable_rules()
                    other.disable_rules()
