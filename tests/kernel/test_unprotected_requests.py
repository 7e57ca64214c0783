"""The kernel's SMB client writes pages that no lease protects, and races its own reconnections."""

import subprocess
import time

from local_cluster import wait_until
from mounts import mount_smb

MAPPING_SCRIPT = """python3 - <<'END'
import mmap, os, time
mapping = mmap.mmap(os.open("/mnt/smb/file", os.O_RDWR), 10)
print("mapped", flush=True)
while not os.path.exists("/mnt/smb/broken"):
    time.sleep(0.2)
print(mapping[:5].decode(), flush=True)
while not os.path.exists("/mnt/smb/changed"):
    time.sleep(0.2)
mapping[9:] = b"X"
mapping.flush()
END"""
SYNC_SCRIPT = """python3 - <<'END'
import errno, fcntl, os, threading
def sync_file(index):
    descriptor = os.open(f"/mnt/smb/file{index}", os.O_RDWR | os.O_CREAT)
    print("opened", flush=True)
    while True:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_UN)
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            os.pwrite(descriptor, b"x", 0)
            os.fsync(descriptor)
        except OSError as error:
            print(errno.errorcode[error.errno], flush=True)
for index in range(4):
    threading.Thread(target=sync_file, args=(index,)).start()
END"""
APPEND_SCRIPT = """python3 - <<'END'
import contextlib, os
for _ in range(2):
    descriptor = os.open("/mnt/smb/log", os.O_WRONLY | os.O_APPEND | os.O_DSYNC)
    for _ in range(3):
        with contextlib.suppress(OSError):
            os.write(descriptor, b"new,")
    with contextlib.suppress(OSError):
        os.close(descriptor)
END
umount /mnt/smb"""
RESET_COUNT = 100


def run_mapping_beside_saves(guest, cluster, session, has_lock):
    """Returns the mapped bytes on the storage. With `has_lock`, the saver locks another page."""
    (cluster.share_directory / "file").write_text("0123456789".ljust(8192 if has_lock else 10))
    mount_smb(guest, cluster, options=["hard"])
    with session.open("data", "file", "rw", "rwd") as handle:
        writer = guest.start(MAPPING_SCRIPT)
        wait_until(lambda: "mapped" in writer.get_output(), 60)
        handle.write(0, b"first")  # It breaks the lease.
        if has_lock:
            handle.lock(4096, 1)
        time.sleep(2)
        session.mkdir("data", "broken")
        wait_until(lambda: "first" in writer.get_output(), 60)
        handle.write(0, b"saved")
    session.mkdir("data", "changed")
    assert writer.wait() == 0
    return (cluster.share_directory / "file").read_text().rstrip()


def test_mapping_without_a_lease_replaces_no_saved_data(start_guests, start_cluster, connect):
    [guest] = start_guests(1)
    cluster = start_cluster(1)
    content = run_mapping_beside_saves(guest, cluster, connect(cluster), has_lock=False)
    assert content == "saved5678X"


def test_sync_during_a_reconnection_keeps_its_descriptor(linux_6_12, start_guests, start_cluster,
                                                         connect, exit_stack):
    [guest] = start_guests(1)
    cluster = start_cluster(1)
    session = connect(cluster)
    # The client sends the locks of these files, because it has no write caching.
    for index in range(2):
        exit_stack.enter_context(session.open("data", f"file{index}", "rw", "rwd", "create"))
    mount_smb(guest, cluster, options=["hard", "cache=none"])
    writer = guest.start(SYNC_SCRIPT)
    wait_until(lambda: writer.get_output().count("opened") == 4, 60)
    for _ in range(RESET_COUNT):
        subprocess.run(["ss", "--kill", "--tcp", "dst", guest.address], check=True,
                       capture_output=True)
        time.sleep(1)
        assert "EBADF" not in writer.get_output()


def test_linux_6_12_synchronous_write_keeps_its_page(linux_6_12, start_guests, start_cluster):
    """Such a write may fail, but must change only its own bytes."""
    [guest] = start_guests(1)
    cluster = start_cluster(1)
    writes = [(4, 3), (0, 3), (4000, 200), (100, 20000), (8192, 5000), (16384, 40000)]
    for index in range(len(writes)):
        (cluster.share_directory / str(index)).write_bytes(b"o" * 100000)
    mount_smb(guest, cluster, options=["hard"])
    for index, (offset, length) in enumerate(writes):
        guest.run(f"head -c {length} /dev/zero | tr '\\0' n | dd of=/mnt/smb/{index} bs={length} "
                  f"seek={offset} iflag=fullblock conv=notrunc oflag=sync,seek_bytes || true")
    guest.run("umount /mnt/smb")
    for index, (offset, length) in enumerate(writes):
        expected = (b"o" * offset + b"n" * length).ljust(100000, b"o")
        assert (cluster.share_directory / str(index)).read_bytes() == expected, (offset, length)


def test_linux_6_12_synchronous_append_after_an_error_keeps_its_page(
        linux_6_12, start_guests, start_cluster):
    [guest] = start_guests(1)
    cluster = start_cluster(1)
    (cluster.share_directory / "log").write_bytes(b"old,")
    mount_smb(guest, cluster, options=["hard"])
    guest.run(APPEND_SCRIPT)
    assert (cluster.share_directory / "log").read_bytes() == b"old," + b"new," * 6
