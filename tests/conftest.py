"""Fixtures that start clusters and sessions, and end them even if the test fails."""

import contextlib
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
import uuid
from pathlib import Path

import pytest

from ceph_storage import MAX_REQUEST_AGE, CephCluster, CephStorage
from local_cluster import BUILD_DIRECTORY, LocalCluster, run_cluster
from mounted_cluster import MountedCluster
from slow_storage import SlowStorage

sys.path.insert(0, str(BUILD_DIRECTORY / "python"))

# The errors of subprocesses, futures and sockets, of pytest-timeout, and of wait_until.
TIMEOUT_PATTERN = re.compile(r"[\w.]*Timeout\w*\b|Failed: Timeout|AssertionError: timeout=")
DEADLOCK_PREFIX = "not tested, because Ceph has deadlocked: "


def pytest_configure():
    # KeyboardInterrupt runs the fixtures' finalizers; SIGTERM's default action would not.
    signal.signal(signal.SIGTERM, signal.default_int_handler)


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item, call):
    """Skips a test that has timed out because Ceph's metadata server deadlocked; see cephfs.md."""
    report = (yield).get_result()
    ceph = getattr(item, "funcargs", {}).get("ceph")
    if call.when != "call" or not report.failed or not ceph or not call.excinfo:
        return
    if not TIMEOUT_PATTERN.match(call.excinfo.exconly()) or not ceph.list_blocked_requests(1):
        return
    time.sleep(MAX_REQUEST_AGE)
    if deadlock := ceph.find_deadlock():
        report.outcome = "skipped"
        report.longrepr = (str(item.path), item.location[1], DEADLOCK_PREFIX + deadlock)


def list_deadlock_skips(config):
    reporter = config.pluginmanager.get_plugin("terminalreporter")
    return [report.nodeid for report in (reporter.stats.get("skipped", ()) if reporter else ())
            if DEADLOCK_PREFIX in str(report.longrepr)]


def pytest_sessionfinish(session):
    """A deadlock outlasts its test, and so could hide the timeouts of later ones."""
    if len(list_deadlock_skips(session.config)) > 1:
        session.exitstatus = pytest.ExitCode.TESTS_FAILED


def pytest_terminal_summary(terminalreporter, config):
    if test_ids := list_deadlock_skips(config):
        terminalreporter.section("Ceph has deadlocked; more than one skip fails the run", red=True)
        terminalreporter.write_line("\n".join(test_ids))


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    """A 3-node cluster that tests share. They must not stop its nodes or reconfigure it."""
    with run_cluster(tmp_path_factory.mktemp("cluster")) as shared_cluster:
        yield shared_cluster


@pytest.fixture
def exit_stack():
    """Exits the contexts entered through it, in reverse order, when the test ends."""
    with contextlib.ExitStack() as stack:
        yield stack


@pytest.fixture
def run_new_cluster(tmp_path_factory, exit_stack):
    """A function (cluster_class, ...) that starts a cluster for this test, in a new directory."""
    return lambda cluster_class, *arguments, **options: exit_stack.enter_context(
        run_cluster(tmp_path_factory.mktemp("cluster"), cluster_class, *arguments, **options)
    )


@pytest.fixture
def without_connection_moves(monkeypatch):
    """The test's new clusters disconnect SMB clients in a stop, as without CAP_NET_ADMIN."""
    monkeypatch.setattr(LocalCluster, "common_settings", ["smb.connection_moves=false"])


@pytest.fixture
def start_cluster(run_new_cluster):
    """A function that starts a cluster for this test alone; it takes LocalCluster's options."""
    return lambda node_count=3, **options: run_new_cluster(LocalCluster, node_count, **options)


@pytest.fixture
def memory_directory(exit_stack):
    """A directory on tmpfs, for a cluster whose deadlines must not depend on the host's disk."""
    return Path(exit_stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))


@pytest.fixture
def start_memory_cluster(memory_directory, exit_stack):
    """A function that starts one 3-node cluster in `memory_directory`."""
    return lambda: exit_stack.enter_context(run_cluster(memory_directory))


@pytest.fixture
def fresh_cluster(start_cluster):
    """A 3-node cluster for this test alone, in which a node that exits stays down."""
    return start_cluster()


@pytest.fixture
def connect(exit_stack):
    """A function (cluster, node=None) that returns a session, which is closed after the test."""
    import godwit

    def close_session(session):
        with contextlib.suppress(godwit.SessionLost):  # Many tests end a node before a flush.
            session.close()

    def start_session(cluster, node=None, **options):
        session = cluster.connect(node, **options)
        exit_stack.callback(close_session, session)
        return session

    return start_session


@pytest.fixture(scope="session")
def shared_session(cluster):
    with cluster.connect() as session:
        yield session


@pytest.fixture
def test_directory(shared_session):
    """The name of a new, empty directory in the share `data` of the shared cluster."""
    name = uuid.uuid4().hex
    shared_session.mkdir("data", name)
    return name


@pytest.fixture
def mount_point(tmp_path):
    """The root of a file system of 16 MiB."""
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16m", "tmpfs", tmp_path]).returncode:
        pytest.skip("mounting a tmpfs needs root")
    yield tmp_path
    if tmp_path.is_mount():
        subprocess.run(["umount", "--lazy", tmp_path], check=True)


@pytest.fixture(scope="session")
def faulty_environment(tmp_path_factory):
    """Environment variables that preload faulty_host.c."""
    library = tmp_path_factory.mktemp("preload") / "faulty_host.so"
    source = Path(__file__).parent / "integration/faulty_host.c"
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", library, source], check=True)
    return os.environ | {"LD_PRELOAD": str(library)}


@pytest.fixture(scope="session")
def fuse_support():
    if os.geteuid() != 0 or not os.access("/dev/fuse", os.W_OK):
        pytest.skip("mounting a FUSE file system needs root and /dev/fuse")


@pytest.fixture
def mount_slow_storage(fuse_support, tmp_path_factory, exit_stack):
    """A function that returns a new SlowStorage; it takes that class's optional arguments.

    All mounts of one test show the same backing directory.
    """
    backing_directory = tmp_path_factory.mktemp("backing")
    return lambda **options: exit_stack.enter_context(
        SlowStorage(backing_directory, tmp_path_factory.mktemp("mount"), **options)
    )


@pytest.fixture
def start_mounted_cluster(run_new_cluster):
    """A function (storage_directories, settings) that starts a MountedCluster."""
    return lambda *arguments, **options: run_new_cluster(MountedCluster, *arguments, **options)


@pytest.fixture
def start_slow_cluster(fuse_support, tmp_path_factory, exit_stack):
    """A function like `start_cluster` that returns (cluster, SlowStorage).

    All nodes share one mount, which has the directories `cluster` and `data`, and no delay yet.
    """
    def start(node_count=3, **options):
        directory = tmp_path_factory.mktemp("cluster")
        storage = SlowStorage(directory / "backing", directory / "storage")
        exit_stack.enter_context(storage)
        cluster = exit_stack.enter_context(run_cluster(directory, node_count=node_count, **options))
        exit_stack.callback(storage.disable_rules)  # A node in a blocked call cannot exit.
        return cluster, storage

    return start


@pytest.fixture(scope="session")
def ceph(fuse_support, tmp_path_factory):
    """A CephStorage that tests share. They must not stop or reconfigure its servers."""
    with CephStorage(tmp_path_factory.mktemp("ceph")) as storage:
        yield storage


@pytest.fixture
def start_ceph_cluster(ceph, run_new_cluster):
    """A function (node_count=3, **options) that starts a CephCluster in a new directory."""
    return lambda node_count=3, **options: run_new_cluster(CephCluster, ceph, node_count, **options)
