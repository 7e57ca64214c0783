"""What the Python client reports after a failure is what has happened."""

import concurrent.futures
import contextlib
import errno
import os
import re
import signal
import socket
import subprocess
import sys
import threading

import pytest

import godwit
from local_cluster import BUILD_DIRECTORY, wait_until
from protocol.raw_client import get_node_address
from protocol.tcp_proxy import TcpProxy


@pytest.fixture
def connect_through_proxy(exit_stack):
    """A function (cluster) that returns a proxy for node 0, and a session through it."""

    def start_session(cluster, **options):
        host, port = get_node_address(cluster, 0)
        proxy = TcpProxy((host, port))
        exit_stack.callback(proxy.close)
        config_path = cluster.directory / f"client_{proxy.port}.toml"
        text = re.sub(r"public_addresses = \[[^]]*\]", "", cluster.config_path.read_text())
        config_path.write_text(text.replace(f"{host}:{port}", f"127.0.0.1:{proxy.port}"))
        return proxy, godwit.connect(config_path, node=0, **options)

    return start_session


@contextlib.contextmanager
def interrupt_soon():
    """Ends its block, which must wait, by KeyboardInterrupt."""
    previous_handler = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    threading.Timer(0.2, signal.pthread_kill, [threading.get_ident(), signal.SIGUSR1]).start()
    with pytest.raises(KeyboardInterrupt):
        yield
    signal.signal(signal.SIGUSR1, previous_handler)


def test_handle_block_reports_lost_writes_despite_exception(fresh_cluster, connect):
    session = connect(fresh_cluster, 0)
    with pytest.raises(godwit.SessionLost) as failure:
        with session.open("data", "file", "w", "", "create") as handle:
            handle.write(0, b"line")
            fresh_cluster.kill_node(0)
            raise EOFError
    assert isinstance(failure.value.__context__, EOFError)


def test_session_block_reports_lost_writes_despite_exception(fresh_cluster):
    with pytest.raises(godwit.SessionLost, match="data/file"), fresh_cluster.connect(0) as session:
        session.open("data", "file", "w", "", "create").write(0, b"line")
        fresh_cluster.kill_node(0)
        raise EOFError


def test_blocks_keep_exception_if_data_is_saved(fresh_cluster):
    with pytest.raises(EOFError), fresh_cluster.connect(0) as session:
        with session.open("data", "file", "w", "", "create") as handle:
            handle.flush()
            fresh_cluster.kill_node(0)
            raise EOFError


def test_close_repeats_loss_that_ended_a_generator(fresh_cluster):
    session = fresh_cluster.connect(0)

    def write_records():
        with session.open("data", "file", "w", "", "create") as handle:
            yield handle.write(0, b"record")

    writer = write_records()
    next(writer)
    fresh_cluster.kill_node(0)
    with contextlib.suppress(godwit.SessionLost):  # As the garbage collector does.
        writer.close()
    with pytest.raises(godwit.SessionLost, match="data/file"):
        session.close()


def test_close_reports_lost_creation_and_truncation(fresh_cluster):
    session = fresh_cluster.connect(0)
    for name in ("truncated", "opened"):
        session.open("data", name, "w", "", "create").close()
    for name, disposition in [("truncated", "overwrite"), ("opened", "open_if"), ("new", "create")]:
        session.open("data", name, "w", "", disposition)
    fresh_cluster.kill_node(0)
    with pytest.raises(godwit.SessionLost, match=r": 'data/new', 'data/truncated'$"):
        session.close()


def test_pending_lock_reports_no_grant_after_loss(fresh_cluster, connect):
    session = connect(fresh_cluster, 0)
    pending = session.open("data", "file", "rw", "rw", "create").lock_async(0, 1)
    wait_until(pending.done)
    fresh_cluster.kill_node(0)
    session.stat("data", "file")
    with pytest.raises(godwit.SessionLost):
        pending.result()


def test_interrupted_shared_lock_leaves_exclusive_lock(fresh_cluster, connect):
    handle, other_handle = (
        connect(fresh_cluster, node_id).open("data", "file", "rw", "rw", "open_if")
        for node_id in (0, 1))
    handle.lock(0, 10)
    fresh_cluster.pause_node(0)
    with interrupt_soon():
        handle.lock(0, 10, exclusive=False)
    fresh_cluster.resume_node(0)

    def count_locks():
        handle.stat()
        return fresh_cluster.run_cli("who", "data/file", "--json").stdout.count('"offset"')

    handle.stat()
    wait_until(lambda: count_locks() == 1)
    with pytest.raises(godwit.LockNotGranted):
        other_handle.lock(0, 10, exclusive=False)
    handle.write(0, b"data")  # A shared lock would forbid it.


def test_close_waits_for_the_release_through_an_outage(cluster, connect_through_proxy, exit_stack,
                                                       path, is_file_open):
    proxy, client = connect_through_proxy(cluster)
    client.open("data", path, "rw", "rw", "create").flush()
    proxy.close()
    proxy.relays[0].is_suspended = True
    proxy.reset_connections()
    addresses = get_node_address(cluster, 0), ("127.0.0.1", proxy.port)
    timer = threading.Timer(2, lambda: exit_stack.callback(TcpProxy(*addresses).close))
    timer.start()
    client.close()
    assert not is_file_open()
    timer.join()


def test_interrupted_close_completes_after_an_outage(cluster, connect_through_proxy, exit_stack,
                                                     path, is_file_open):
    proxy, client = connect_through_proxy(cluster)
    exit_stack.callback(client.close)
    handle = client.open("data", path, "rw", "rw", "create")
    proxy.close()
    proxy.reset_connections()
    wait_until(lambda: client._channel._connection is None)
    with interrupt_soon():
        handle.close()
    exit_stack.callback(TcpProxy(get_node_address(cluster, 0), ("127.0.0.1", proxy.port)).close)
    wait_until(lambda: not is_file_open(), 8)
    client.close()


def test_close_raises_if_the_release_is_unconfirmed(cluster, connect_through_proxy, path):
    proxy, client = connect_through_proxy(cluster, timeout=2)
    client.open("data", path, "rw", "rw", "create").flush()
    proxy.close()
    proxy.relays[0].is_suspended = True
    proxy.reset_connections()
    with pytest.raises(godwit.SessionLost, match="may still be held"):
        client.close()


@pytest.mark.parametrize("error", [0, errno.ENOSPC])
def test_logoff_status_survives_a_reset(start_slow_cluster, connect_through_proxy, error):
    cluster, storage = start_slow_cluster(1)
    proxy, client = connect_through_proxy(cluster)
    client.open("data", "file", "w", "", "create").write(0, b"saved")
    relay = proxy.relays[0]

    def reset_after_response():
        wait_until(lambda: relay.has_dropped_response)
        relay.is_reset = True

    proxy.drop_responses()
    threading.Thread(target=reset_after_response).start()
    if error:
        storage.add_rule("fsync", path="data/file", error=error)
    with pytest.raises(godwit.Error, match="DISK_FULL") if error else contextlib.nullcontext():
        client.close()
    assert relay.is_reset


@pytest.mark.parametrize("ending", [
    "os.fork() or sys.stdin.read()",
    "os.fork() or sys.stdin.read(); os._exit(0)",
    "handle.lock_async(10, 10); time.sleep(0.1)",
])
def test_session_ends_with_its_process(cluster, session, path, ending):
    program = f"""import os, sys, time, godwit
handle = godwit.connect(sys.argv[1]).open("data", sys.argv[2], "rw", "rw")
handle.lock(0, 10)
{ending}"""
    handle = session.open("data", path, "rw", "rw", "create")
    with subprocess.Popen(
        [sys.executable, "-c", program, cluster.config_path, path], stdin=subprocess.PIPE,
        env=os.environ | {"PYTHONPATH": str(BUILD_DIRECTORY / "python")}
    ) as process:
        assert process.wait() == 0
        handle.lock(0, 10, timeout=7)  # A session whose connection is reset remains for 10 s.


def test_listing_connects_share_again_after_failed_attempt(fresh_cluster, connect):
    (directory := fresh_cluster.directory / "storage/other").mkdir()
    fresh_cluster.run_cli("share", "add", "other", directory, "--write", "admin")
    session = connect(fresh_cluster, 0)
    session.listdir("other")
    fresh_cluster.run_cli("share", "access", "other", "admin", "none")
    fresh_cluster.kill_node(0)
    with pytest.raises(godwit.Error):
        session.listdir("other")
    fresh_cluster.run_cli("share", "access", "other", "admin", "write")
    assert session.listdir("other") == []


def test_failed_redirect_is_revised(fresh_cluster, connect, exit_stack):
    fresh_cluster.run_cli("node", "drain", 0)
    with fresh_cluster.connect(0) as session:
        target_id = session.node_id
    fresh_cluster.pause_node(target_id)
    command = exit_stack.enter_context(subprocess.Popen([
        BUILD_DIRECTORY / "bin/godwit", "--config", fresh_cluster.config_path, "--node", "0",
        "ls", "data"]))
    assert connect(fresh_cluster, 0).node_id != target_id
    assert command.wait() == 0


@pytest.mark.parametrize("user", ["handler", "destructor"])
def test_session_is_usable_during_the_exit(cluster, session, path, user):
    program = f"""import atexit, sys
class Writer:
    def save(self):
        self.handle.write(0, b"saved")
        self.handle.close()
writer = Writer()
{"atexit.register(writer.save)" if user == "handler" else "Writer.__del__ = Writer.save"}
import godwit
writer.handle = godwit.connect(sys.argv[1]).open("data", sys.argv[2], "w", "r", "create")"""
    subprocess.run([sys.executable, "-c", program, cluster.config_path, path], check=True,
                   env=os.environ | {"PYTHONPATH": str(BUILD_DIRECTORY / "python")})
    assert session.open("data", path, "r", "rw").read(0, 10) == b"saved"


@pytest.mark.parametrize("is_reconnecting", [False, True])
def test_no_thread_outlives_the_interpreter(start_cluster, is_reconnecting):
    """It could free its OpenSSL state concurrently with OPENSSL_cleanup."""
    cluster = start_cluster(1)
    program = f"""import os, signal, sys, threading, time
import godwit
class Reporter:
    def __del__(self, list_threads=threading.enumerate):
        print(*(thread.name for thread in list_threads()), flush=True)
reporter = Reporter()
session = godwit.connect(sys.argv[1])
if {is_reconnecting}:
    os.kill(int(sys.argv[2]), signal.SIGKILL)
    while "godwit-reconnect" not in (thread.name for thread in threading.enumerate()):
        time.sleep(0.01)"""
    process_id = cluster.get_node_status(0)["pid"]
    output = subprocess.check_output(
        [sys.executable, "-c", program, cluster.config_path, str(process_id)], text=True,
        env=os.environ | {"PYTHONPATH": str(BUILD_DIRECTORY / "python")})
    assert output == "MainThread\n"


@pytest.fixture
def written_handle(start_slow_cluster):
    """The cluster, its storage, a session, and that session's written handle of "data/file"."""
    cluster, storage = start_slow_cluster()
    session = cluster.connect(0)
    handle = session.open("data", "file", "w", "", "create")
    handle.write(0, b"data")
    return cluster, storage, session, handle


@pytest.mark.parametrize("operation", ["repeated_close", "close", "disconnect_tree"])
def test_failure_of_interrupted_close_is_reported_once(written_handle, operation):
    _, storage, session, handle = written_handle
    with storage.add_rule("fsync", path="data/file", block=True, error=errno.ENOSPC) as rule:
        with interrupt_soon():
            session.disconnect_tree("data") if operation == "disconnect_tree" else handle.close()
        rule.wait_until_blocked()
    with pytest.raises(godwit.Error, match="DISK_FULL"):
        handle.close() if operation == "repeated_close" else session.close()
    handle.close()
    session.close()


def test_close_repeats_failed_save_that_ended_a_generator(written_handle):
    _, storage, session, handle = written_handle

    def use_handle():
        with handle:
            yield

    next(generator := use_handle())
    with storage.add_rule("fsync", path="data/file", error=errno.ENOSPC):
        with contextlib.suppress(godwit.Error):  # As the garbage collector does.
            generator.close()
    with pytest.raises(godwit.Error, match="DISK_FULL"):
        session.close()


@pytest.mark.parametrize("has_moved", [False, True])
def test_close_reports_failed_save_of_forced_close(written_handle, has_moved):
    cluster, storage, session, handle = written_handle
    with storage.add_rule("fsync", path="data/file", error=errno.ENOSPC):
        cluster.run_cli("handle", "close", f"{session.id:016x}:{handle.id}", check=False)
    if has_moved:
        cluster.run_cli("node", "drain", 0)
    with pytest.raises(godwit.Error, match="DISK_FULL"):
        session.close()


@pytest.mark.parametrize("error", [0, errno.ENOSPC])
def test_concurrent_closes_have_one_outcome(written_handle, error):
    _, storage, session, _ = written_handle
    with concurrent.futures.ThreadPoolExecutor() as pool:
        with storage.add_rule("fsync", path="data/file", block=True, error=error) as rule:
            closes = [pool.submit(session.close) for _ in range(2)]
            rule.wait_until_blocked()
            assert not concurrent.futures.wait(closes, timeout=0.5).done
    for close in closes:
        assert "DISK_FULL" in str(close.exception()) if error else close.exception() is None


@pytest.mark.parametrize("is_forced", [False, True])
def test_pending_lock_reports_no_grant_after_close(cluster, connect, path, is_forced):
    session = connect(cluster, 0)
    handle = session.open("data", path, "rw", "rw", "create")
    pending = handle.lock_async(0, 1)
    wait_until(pending.done)
    if is_forced:
        cluster.run_cli("handle", "close", f"{session.id:016x}:{handle.id}")
        with pytest.raises(godwit.Error, match="FILE_CLOSED"):
            handle.stat()
    else:
        session.disconnect_tree("data")
    with pytest.raises(godwit.Error, match="FILE_CLOSED"):
        pending.result()


def test_creation_by_repeated_open_counts_as_unsaved(fresh_cluster, connect_through_proxy):
    proxy, client = connect_through_proxy(fresh_cluster)
    client.connect_tree("data")
    proxy.drop_responses()
    with concurrent.futures.ThreadPoolExecutor() as pool:
        opening = pool.submit(client.open, "data", "file", "w", "rw", "open_if")
        wait_until((fresh_cluster.share_directory / "file").exists)
        fresh_cluster.kill_node(0)
        proxy.close()
        proxy.reset_connections()
    opening.result()
    fresh_cluster.run_cli("--node", client.node_id, "session", "close", f"{client.id:016x}")
    with pytest.raises(godwit.SessionLost, match="data/file"):
        client.close()


def test_child_keeps_no_socket_of_a_connect_in_progress(cluster, tmp_path):
    program = """import os, sys, threading, godwit
threading.Thread(target=godwit.connect, args=[sys.argv[1], 0], daemon=True).start()
sys.stdin.readline()
os.fork() or sys.stdin.read()
os._exit(0)"""
    host, port = get_node_address(cluster, 0)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        config_path = cluster.directory / f"{tmp_path.name}.toml"
        config_path.write_text(cluster.config_path.read_text().replace(
            f"{host}:{port}", f"127.0.0.1:{listener.getsockname()[1]}"))
        with subprocess.Popen(
            [sys.executable, "-c", program, config_path], stdin=subprocess.PIPE, bufsize=0,
            env=os.environ | {"PYTHONPATH": str(BUILD_DIRECTORY / "python")}
        ) as process, listener.accept()[0] as connection:
            connection.settimeout(10)
            assert connection.recv(1 << 16)  # The start of the TLS handshake.
            process.stdin.write(b"\n")
            assert connection.recv(1) == b""
