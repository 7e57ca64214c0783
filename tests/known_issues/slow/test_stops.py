"""A stop beside a failing fence, an unavailable share, or a paused command."""

import errno
import os
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from expected_failure import expect_failure, known_issue
from local_cluster import get_program_path, wait_until
from smb.drain_helpers import DISCONNECTION_EXIT_CODE
from test_moves_with_unavailable_volumes import (add_share, archive_cluster,  # noqa: F401
                                                 open_exclusively)
from test_unrelated_locks import (FILE_COUNT, confirm_death, has_unknown_outcome,  # noqa: F401
                                  prepare_close_beside_reader, stop_node_1, unfenceable_cluster,
                                  wait_for_eviction)
from volume_mounts import get_outcome

pytestmark = known_issue


def test_started_close_survives_a_stop(unfenceable_cluster, connect, exit_stack):  # noqa: F811
    """The closes begin before node 2 is suspected."""
    silent, session = connect(unfenceable_cluster, 2), connect(unfenceable_cluster, 1)
    closes = [prepare_close_beside_reader(session, silent, f"deleted{index}")
              for index in range(FILE_COUNT)]
    executor = exit_stack.enter_context(ThreadPoolExecutor(FILE_COUNT))
    unfenceable_cluster.pause_node(2)
    exit_stack.callback(unfenceable_cluster.resume_node, 2)
    outcomes = [executor.submit(close) for close in closes]
    wait_for_eviction(connect(unfenceable_cluster, 0), 2)
    stop_node_1(unfenceable_cluster)
    confirm_death(unfenceable_cluster)
    with expect_failure():
        assert not any(map(has_unknown_outcome, outcomes))


def test_stop_keeps_share_mode_in_an_unavailable_share(archive_cluster, connect):  # noqa: F811
    cluster, storages = archive_cluster
    session = connect(cluster, 1)
    for share in ("archive", "data"):
        open_exclusively(session, share)
    with (storages[0].add_rule(path="archive*", error=errno.ENOENT),
          storages[2].add_rule(path="archive*", error=errno.ENOENT)):
        os.kill(cluster.get_node_status(1)["pid"], signal.SIGTERM)
        time.sleep(20)  # A stop closes such handles after 15 s.
    other = connect(cluster, 0)
    assert get_outcome(open_exclusively, other, "data") == "SHARING_VIOLATION"
    with expect_failure():
        assert get_outcome(open_exclusively, other, "archive") == "SHARING_VIOLATION"


def test_stop_ends_share_mode_in_a_deleted_share(fresh_cluster, connect):
    directory = fresh_cluster.share_directory.with_name("archive")
    add_share(fresh_cluster, directory)
    open_exclusively(connect(fresh_cluster, 1), "archive")
    fresh_cluster.run_cli("share", "remove", "archive")
    shutil.rmtree(directory)
    pid = fresh_cluster.get_node_status(1)["pid"]
    os.kill(pid, signal.SIGTERM)
    with expect_failure():
        wait_until(lambda: not os.path.exists(f"/proc/{pid}"), 60, "the exit")


def test_paused_restart_reports_a_disconnection(
        without_connection_moves, start_cluster, connect_smb):
    cluster = start_cluster(2, restart=True)
    client = connect_smb(cluster, 1)
    file_id = client.open_file("document", share="r")  # It delays the restart.
    with subprocess.Popen([get_program_path("godwit"), "--config", cluster.config_path,
                           "--node", "0", "node", "restart", "1"]) as restart:
        wait_until(lambda: cluster.get_node_status(1)["state"] == "draining")
        restart.send_signal(signal.SIGSTOP)
        try:
            client.close_file(file_id)
            wait_until(lambda: cluster.get_node_status(1)["state"] == "active")
        finally:
            restart.send_signal(signal.SIGCONT)
    assert restart.returncode in (0, DISCONNECTION_EXIT_CODE)
    with expect_failure():
        assert restart.returncode == DISCONNECTION_EXIT_CODE
