"""The kernel's SMB client stays correct where it would otherwise trust too much."""

import godwit
import pytest

from administration.helpers import make_set_arguments
from local_cluster import wait_until
from mounts import mount_smb

PATHS = [f"database{index}" for index in range(4)]
# It does not use its descriptors between the crash and the locks.
LOCK_SCRIPT = f"""python3 - <<'END'
import contextlib, fcntl, os, time
descriptors = {{path: os.open(f"/mnt/smb/{{path}}", os.O_RDWR | os.O_CREAT) for path in {PATHS}}}
print("opened", flush=True)
while not os.path.exists("/mnt/smb/crashed"):
    time.sleep(0.2)
for path, descriptor in descriptors.items():
    with contextlib.suppress(OSError):  # An error is a right answer for a lost handle.
        fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB, 1)
        print("locked", path)
print("finished", flush=True)
time.sleep(600)
END"""
READ_SCRIPT = """python3 - <<'END'
import os, time
descriptor = os.open("/mnt/smb/file", os.O_RDONLY)
print(os.pread(descriptor, 3, 0).decode(), flush=True)
while not os.path.exists("/mnt/smb/changed"):
    time.sleep(0.2)
deadline = time.monotonic() + 10
while os.pread(descriptor, 3, 0) != b"new" and time.monotonic() < deadline:
    time.sleep(0.2)
print(os.pread(descriptor, 3, 0).decode())
END"""
WRITE_SCRIPT = """python3 - <<'END'
import os, time
descriptor = os.open("/mnt/smb/file", os.O_RDWR)
os.pread(descriptor, 10, 0)
os.pwrite(descriptor, b"X", 9)
print("written", flush=True)
while not os.path.exists("/mnt/smb/changed"):
    time.sleep(0.2)
os.fsync(descriptor)
END"""
OLD_DESCRIPTOR_SCRIPT = """python3 - <<'END'
import contextlib, os, time
descriptor = os.open("/mnt/smb/file", os.O_RDWR)
print("opened", flush=True)
while not os.path.exists("/mnt/smb/changed"):
    time.sleep(0.2)
with contextlib.suppress(OSError):
    os.pwrite(descriptor, b"old", 0)
    os.fsync(descriptor)
END"""
MAPPING_SCRIPT = """python3 - <<'END'
import mmap, os, time
mapping = mmap.mmap(os.open("/mnt/smb/file", os.O_RDWR), 10)
print(mapping[:5].decode(), flush=True)
while not os.path.exists("/mnt/smb/changed"):
    time.sleep(0.2)
deadline = time.monotonic() + 10
while mapping[:5] != b"saved" and time.monotonic() < deadline:
    time.sleep(0.2)
mapping[9:] = b"X"
mapping.flush()
END"""
# Each lookup has its own name, so that the kernel sends them concurrently.
LOOKUP_SCRIPT = """python3 - <<'END'
import os, threading, time
def look_up(index):
    try:
        os.stat(f"/mnt/smb/directory{index}")
    except OSError as error:
        print(type(error).__name__, flush=True)
print("started", flush=True)
for index in range(160):
    threading.Thread(target=look_up, args=(index,)).start()
    time.sleep(0.05)
END"""


@pytest.mark.parametrize("dialect", ["2.1", "3.1.1"])
def test_lock_after_a_crash_excludes_other_clients(start_guests, start_cluster, connect, dialect):
    [guest] = start_guests(1)
    cluster = start_cluster(3)
    mount_smb(guest, cluster, 0, options=[f"vers={dialect}"], public=True)
    session = connect(cluster, 1)
    locker = guest.start(LOCK_SCRIPT)
    wait_until(lambda: "opened" in locker.get_output(), 60)
    cluster.kill_node(0)
    (cluster.share_directory / "crashed").touch()
    wait_until(lambda: "finished" in locker.get_output(), 90)
    locked_paths = [path for path in PATHS if f"locked {path}" in locker.get_output()]
    assert dialect == "2.1" or locked_paths == PATHS
    for path in locked_paths:
        with session.open("data", path, "rw", "rwd") as handle:
            with pytest.raises(godwit.Error) as refusal:
                handle.lock(0, 1, exclusive=True, timeout=0)
            assert refusal.value.status == godwit.Status.LOCK_NOT_GRANTED


def test_cache_of_a_lost_lease_is_discarded(start_guests, start_cluster, connect):
    [guest] = start_guests(1)
    cluster = start_cluster(3)
    (cluster.share_directory / "file").write_text("old")
    mount_smb(guest, cluster, 0, public=True)
    session = connect(cluster, 1)
    with session.open("data", "file", "rw", "rwd") as handle:
        reader = guest.start(READ_SCRIPT)
        wait_until(lambda: "old" in reader.get_output(), 60)
        cluster.pause_node(0)  # The write waits until its kill timer has ended it.
        handle.write(0, b"new")
    (cluster.share_directory / "changed").touch()
    assert (reader.wait(), reader.get_output().split()) == (0, ["old", "new"])


def test_refused_reopen_discards_the_cache(start_guests, start_cluster, connect):
    [guest] = start_guests(1)
    cluster = start_cluster(3)
    (cluster.share_directory / "file").write_text("old")
    mount_smb(guest, cluster, 0, public=True)
    session = connect(cluster, 1)
    reader = guest.start(READ_SCRIPT)
    wait_until(lambda: "old" in reader.get_output(), 60)
    guest.set_link_state("down")  # Otherwise it reconnects in time, and keeps its handle.
    cluster.pause_node(0)
    with session.open("data", "file", "rw", "") as handle:
        handle.write(0, b"new")
        guest.set_link_state("up")
        (cluster.share_directory / "saved").touch()
        guest.run("until test -e /mnt/smb/saved; do sleep 0.2; done; sleep 2")  # For the reopen.
    (cluster.share_directory / "changed").touch()
    assert (reader.wait(), reader.get_output().split()) == (0, ["old", "new"])


def test_dirty_page_of_a_lost_lease_replaces_no_saved_data(start_guests, start_cluster, connect):
    [guest] = start_guests(1)
    cluster = start_cluster(3)
    (cluster.share_directory / "file").write_text("0123456789")
    mount_smb(guest, cluster, 0, public=True)
    session = connect(cluster, 1)
    writer = guest.start(WRITE_SCRIPT)
    wait_until(lambda: "written" in writer.get_output(), 60)
    guest.set_link_state("down")  # Otherwise it reconnects in time, and keeps its lease.
    cluster.pause_node(0)
    with session.open("data", "file", "rw", "rwd") as handle:
        handle.write(0, b"saved")
    guest.set_link_state("up")
    (cluster.share_directory / "changed").touch()
    expected = "saved5678X" if writer.wait() == 0 else "saved56789"
    assert (cluster.share_directory / "file").read_text() == expected
    assert guest.run("cat /mnt/smb/file; echo -n new >/mnt/smb/file") == expected
    assert (cluster.share_directory / "file").read_text() == "new"


@pytest.mark.parametrize("is_saved", [False, True])
def test_dirty_page_after_a_restart_needs_an_unchanged_file(start_guests, start_cluster, is_saved):
    [guest] = start_guests(1)
    cluster = start_cluster(1)
    path = cluster.share_directory / "file"
    path.write_text("0123456789")
    mount_smb(guest, cluster)
    writer = guest.start(WRITE_SCRIPT)
    wait_until(lambda: "written" in writer.get_output(), 60)
    cluster.stop()
    if is_saved:
        path.write_text("saved56789")
    cluster.start()
    (cluster.share_directory / "changed").touch()
    outcome = writer.wait() == 0, path.read_text()
    assert outcome == ((False, "saved56789") if is_saved else (True, "012345678X"))


@pytest.mark.parametrize("leases, option", [
    ("true", "vers=3.1.1"), ("false", "vers=3.1.1"), ("true", "vers=2.0")])
def test_old_descriptor_does_not_write_to_a_new_file(
        start_guests, start_cluster, connect, leases, option):
    [guest] = start_guests(1)
    cluster = start_cluster(3, arguments=make_set_arguments(f"smb.leases={leases}"))
    path = cluster.share_directory / "file"
    path.write_text("first")
    mount_smb(guest, cluster, 0, options=[option], public=True)
    session = connect(cluster, 1)
    writer = guest.start(OLD_DESCRIPTOR_SCRIPT)
    wait_until(lambda: "opened" in writer.get_output(), 60)
    session.open("data", "file", "r", "rwd").close()
    session.rename("data", "file", "file.1")
    with session.open("data", "file", "rw", "rwd", "create") as handle:
        handle.write(0, b"saved")
    cluster.stop()
    cluster.start()
    path.with_name("changed").touch()
    assert writer.wait() == 0
    assert path.read_text() == "saved"
    assert guest.run("cat /mnt/smb/file") == "saved"


@pytest.mark.parametrize("is_saved_after_reconnection", [False, True])
def test_mapped_page_of_a_lost_lease_replaces_no_save(
        start_guests, start_cluster, connect, is_saved_after_reconnection):
    [guest] = start_guests(1)
    cluster = start_cluster(1)
    path = cluster.share_directory / "file"
    path.write_text("0123456789")
    mount_smb(guest, cluster)
    with cluster.connect(0) as session, session.open("data", "file", "rw", "rwd"):
        writer = guest.start(MAPPING_SCRIPT)  # It gets no write caching.
        wait_until(lambda: "01234" in writer.get_output(), 60)
    cluster.stop()
    if not is_saved_after_reconnection:
        path.write_text("saved56789")
    cluster.start()
    if is_saved_after_reconnection:
        guest.run("until touch /mnt/smb/other; do sleep 0.2; done")  # It follows the reconnections.
        with connect(cluster, 0).open("data", "file", "rw", "rwd") as handle:
            handle.write(0, b"saved")
    path.with_name("changed").touch()
    assert (writer.wait(), path.read_text()) == (0, "saved5678X")


@pytest.mark.usefixtures("without_connection_moves")
def test_request_during_a_new_logon_is_not_denied(start_guests, start_cluster):
    """An unencrypted request would be."""
    [guest] = start_guests(1)
    cluster = start_cluster(3)
    mount_smb(guest, cluster, 0, public=True)
    guest.run("modprobe sch_netem; tc qdisc add dev eth0 root netem delay 250ms")
    program = guest.start(LOOKUP_SCRIPT)
    wait_until(lambda: "started" in program.get_output(), 60)
    cluster.terminate_node(0)
    assert program.wait() == 0
    assert "PermissionError" not in program.get_output()


def test_failed_overwrite_of_a_replaced_file_changes_nothing(start_guests, start_cluster):
    [guest] = start_guests(1)
    cluster = start_cluster(2)
    for node_id in (0, 1):
        mount_smb(guest, cluster, node_id, f"/mnt/node{node_id}")
    outcome = guest.run("""
        echo first >/mnt/node0/document
        exec 3</mnt/node0/document
        sed -i s/first/second/ /mnt/node1/document
        sleep 3  # Until the client looks the name up again.
        (echo third >/mnt/node0/document) 2>/dev/null && echo third || echo second
    """)
    assert (cluster.share_directory / "document").read_text() == outcome


@pytest.mark.parametrize("flag", ["", "--keep-size"])
def test_fallocate_over_holes_changes_no_data(start_guests, start_cluster, flag):
    [guest] = start_guests(1)
    cluster = start_cluster(1)
    mount_smb(guest, cluster)
    guest.run(f"""
        head -c 320K /dev/zero | tr '\\0' x >/mnt/smb/image
        fallocate --punch-hole -o 64K -l 64K /mnt/smb/image
        fallocate --punch-hole -o 192K -l 64K /mnt/smb/image
        fallocate {flag} -l 320K /mnt/smb/image || true
    """)
    data, hole = b"x" * 65536, bytes(65536)
    assert (cluster.share_directory / "image").read_bytes() == (data + hole) * 2 + data
