"""A forced close finds a session that is moving, and reports what it did."""

import concurrent.futures
import os
import runpy
import signal
import subprocess
import time

import pytest

from administration.helpers import open_file, query_cli, read_log
from local_cluster import REPOSITORY_DIRECTORY, get_program_path, is_process_stopped, wait_until

INJECTOR_PATH = REPOSITORY_DIRECTORY / "tests/fault/runner/injector.py"


@pytest.mark.parametrize("target", ["handle", "session"])
def test_forced_close_succeeds_while_two_nodes_have_the_session(
        start_cluster, connect, exit_stack, tmp_path, target):
    cluster = start_cluster(2)
    cluster.terminate_node(0)
    control = runpy.run_path(str(INJECTOR_PATH))["create_control"](tmp_path / "control")
    source = exit_stack.enter_context(subprocess.Popen(
        [get_program_path("godwitd-instrumented"), "--config",
         cluster.directory / "nodes/0/godwitd.toml"],
        env=os.environ | {"GODWIT_FAULT_CONTROL": str(tmp_path / "control")}))
    exit_stack.callback(source.kill)
    wait_until(lambda: cluster.get_active_node_ids() == {0, 1})
    administrator, operator = connect(cluster, 1), connect(cluster, 1)
    handle = open_file(connect(cluster, 0), "file", share_mode="")
    (entry,) = query_cli(cluster, "who", "data/file")["handles"]
    fields = {"session_id": int(entry["session"], 16)}
    if target == "handle":
        fields["handle_id"] = handle.id

    control.signal_at_event(signal.SIGSTOP, "handover.yielded")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        executor.submit(cluster.run_cli, "--node=1", "node", "drain", 0)
        wait_until(lambda: is_process_stopped(source.pid))
        close = executor.submit(administrator.administer, "force_close", **fields)
        wait_until(lambda: "action=force_close" in read_log(cluster, 1))
        source.send_signal(signal.SIGCONT)
        assert close.exception() is None
    open_file(operator, "file", share_mode="").close()


def test_move_awaits_the_save_of_a_forced_close(start_slow_cluster, connect):
    cluster, storage = start_slow_cluster()
    session, administrator = connect(cluster, 0), connect(cluster, 1)
    handle = session.open("data", "file", "w", "", "create")
    handle.write(0, b"saved")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        with storage.add_rule("fsync", path="data/file", block=True) as rule:
            close = executor.submit(administrator.administer, "force_close",
                                    session_id=session.id, handle_id=handle.id)
            rule.wait_until_blocked()
            drain = executor.submit(cluster.run_cli, "--node", 1, "node", "drain", 0)
            time.sleep(0.7)  # A move that did not wait would complete meanwhile.
        close.result()
        drain.result()
    session.close()
