"""The bound on a node's name cache."""

import os
import re
import time
from pathlib import Path

from expected_failure import expect_failure, known_issue
from name_helpers import get_status

pytestmark = known_issue

CACHE_LIMIT_MIB, NAME_COUNT = 256, 600_000


def read_memory_mib(pid):
    return int(re.search(r"RssAnon:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) >> 10


def test_large_directories_stay_within_the_name_cache(start_memory_cluster, connect):
    cluster = start_memory_cluster()
    session, pid = connect(cluster, 0), cluster.get_node_status(0)["pid"]
    for node_id in (1, 2):
        cluster.terminate_node(node_id)
    initial_memory_mib = read_memory_mib(pid)
    for name in ("a", "b", "c"):
        session.mkdir("data", name)
        for index in range(NAME_COUNT):
            os.mknod(f"{cluster.share_directory}/{name}/{index:0200}")
    cluster.run_cli("share", "refresh", "data")
    for name in ("a", "b", "c"):
        assert get_status(session.stat, "data", f"{name}/absent") == "OBJECT_NAME_NOT_FOUND"
    time.sleep(30)  # The allocator returns the scans' buffers.
    with expect_failure():
        assert read_memory_mib(pid) - initial_memory_mib < 2 * CACHE_LIMIT_MIB
