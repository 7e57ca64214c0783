"""A program of the kernel's SMB client continues after a crash of all nodes."""

import contextlib

import godwit
import pytest

from local_cluster import wait_until
from mounts import mount_smb
from smb.leasing_client import LeasingClient
from smb.raw_client import Status
from smb.samba_programs import get_credentials, get_smb_address

# Each file has a write on the storage, a cached one and a lock, which the client grants itself
# unless another client has the file open.
WRITER_SCRIPT = """python3 - <<'END'
import fcntl, os, time
def wait_for_signal(name):
    while not os.path.exists(f"{directory}/{{name}}"):
        time.sleep(0.1)
descriptors = [os.open(f"/mnt/smb/{{name}}", os.O_RDWR | os.O_CREAT) for name in {names}]
for descriptor in descriptors:
    os.write(descriptor, b"synced,")
    os.fsync(descriptor)
    os.write(descriptor, b"cached,")
    fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, 100)
print("written", flush=True)
wait_for_signal("restarted")
os.rename("/mnt/smb/renamed", "/mnt/smb/renamed.1")
# Nothing shows that the other client of `shared` has not had its lock in between.
try:
    os.write(descriptors[-1], b"never")
except OSError:
    fcntl.lockf(descriptors[-1], fcntl.LOCK_UN, 1, 100)
    fcntl.lockf(descriptors[-1], fcntl.LOCK_EX, 1, 100)
for descriptor in descriptors:
    os.write(descriptor, b"later")
    os.fsync(descriptor)
print("continued", flush=True)
time.sleep(600)
END"""
# The client sends its locks and its cached writes concurrently, so there are several files.
LOCKER_SCRIPT = """python3 - <<'END'
import fcntl, os, time
writers = [os.open(f"/mnt/smb/{{name}}", os.O_RDWR | os.O_CREAT) for name in {names}]
for descriptor in [*writers, os.open("/mnt/smb/lock", os.O_RDONLY)]:
    fcntl.flock(descriptor, fcntl.LOCK_EX)
for descriptor in writers:
    os.write(descriptor, b"cached")
print("written", flush=True)
time.sleep(600)
END"""
# Prints the number of write requests for 100 writes.
CACHING_SCRIPT = """
    count_writes() { awk '/^Writes:/ {print $2}' /proc/fs/cifs/Stats | tail -n 1; }
    start_count=$(count_writes)
    python3 -c 'with open("/mnt/smb/file", "r+b", 0) as f: [f.write(b"x") for _ in range(100)]'
    echo $(($(count_writes) - start_count))
"""


def crash_cluster(cluster):
    cluster.kill_node(*range(cluster.node_count))
    cluster.stop()
    cluster.start()


def test_only_writer_keeps_its_writes_and_locks(start_guests, start_cluster, connect, tmp_path):
    names = ["private", "renamed", "read", "shared"]
    [guest] = start_guests(1)
    cluster = start_cluster(2)
    mount_smb(guest, cluster)
    with cluster.connect(1) as session, session.open("data", "shared", "rw", "rwd", "create"):
        writer = guest.start(WRITER_SCRIPT.format(directory=tmp_path, names=names))
        wait_until(lambda: "written" in writer.get_output(), 60)
    guest.set_link_state("down")
    crash_cluster(cluster)
    session = connect(cluster, 1)
    with session.open("data", "read", "r", "rwd") as reader:
        assert reader.read(0, 100) == b"synced,"
        guest.set_link_state("up")
        guest.run("until stat -f /mnt/smb; do sleep 0.2; done")
        (tmp_path / "restarted").touch()
        wait_until(lambda: "continued" in writer.get_output() or writer.poll() is not None, 90)
    assert "continued" in writer.get_output()
    for name in ("private", "renamed.1", "read", "shared"):
        with session.open("data", name, "rw", "rwd") as handle:
            assert handle.read(0, 50) == b"synced,cached,later", name
            with pytest.raises(godwit.Error) as refusal:
                handle.lock(100, 1, exclusive=True, timeout=0)
            assert refusal.value.status == godwit.Status.LOCK_NOT_GRANTED, name


def test_locker_keeps_its_writes_and_locks_after_a_caching_reader(
        start_guests, start_cluster, connect):
    names = ["first", "second", "third"]
    [guest] = start_guests(1)
    cluster = start_cluster(1)
    (cluster.share_directory / "lock").write_text("data")
    mount_smb(guest, cluster, options=["hard"])
    locker = guest.start(LOCKER_SCRIPT.format(names=names))
    wait_until(lambda: "written" in locker.get_output(), 60)
    guest.set_link_state("down")
    crash_cluster(cluster)
    with contextlib.closing(LeasingClient(get_smb_address(cluster))) as reader:
        assert reader.log_on(*get_credentials(cluster)) == reader.connect_tree() == Status.SUCCESS
        for name in names:
            assert reader.close_file(reader.open_leased(name, access="r").file_id) == Status.SUCCESS
    guest.set_link_state("up")
    guest.run("until stat -f /mnt/smb; do sleep 0.2; done; sleep 5; sync")
    assert [(cluster.share_directory / name).read_text() for name in names] == ["cached"] * 3
    for name in [*names, "lock"]:
        with connect(cluster).open("data", name, "r", "rwd") as handle:
            with pytest.raises(godwit.Error, match="LOCK_NOT_GRANTED"):
                handle.lock(0, 1, exclusive=True, timeout=0)


def test_open_on_a_later_connection_gets_write_caching(start_guests, start_cluster):
    """A break precedes that open, and the client applies it to the open."""
    [guest] = start_guests(1)
    cluster = start_cluster(1)
    (cluster.share_directory / "file").write_text("old")
    mount_smb(guest, cluster)
    crash_cluster(cluster)
    guest.run("until stat -f /mnt/smb; do sleep 0.2; done")
    assert int(guest.run(CACHING_SCRIPT)) == 1
    assert guest.run("grep -c '^OplockBreaks: [1-9]' /proc/fs/cifs/Stats") == "1\n"
