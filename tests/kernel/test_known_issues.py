"""Defects of the kernel's SMB client that the server does not avoid."""

import tempfile
import time
from pathlib import Path

import pytest

from domain.controller import SERVER, DomainController
from domain.member_cluster import MemberCluster
from expected_failure import expect_failure, known_issue
from local_cluster import wait_until
from mounts import mount_file_system, mount_smb
from smb.samba_programs import get_smb_address
from test_unprotected_requests import run_mapping_beside_saves

pytestmark = known_issue

INCREMENT_COUNT, FILE_COUNT = 20, 3000
COUNTER_SCRIPT = f"""python3 - <<'END'
import fcntl, os
descriptors = [os.open(f"/mnt/{{index}}/counter", os.O_RDWR) for index in range(2)]
for index in range({INCREMENT_COUNT}):
    descriptor = descriptors[index % 2]
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    value = int(os.pread(descriptor, 8, 0)) + 1
    os.pwrite(descriptor, b"%08d" % value, 0)
    fcntl.flock(descriptor, fcntl.LOCK_UN)
print(value)
END"""
LISTING_SCRIPT = """python3 - <<'END'
import os, time
entries = os.scandir("/mnt/smb/directory")
names = {next(entries).name}
print("started", flush=True)
while not os.path.exists("/mnt/smb/crashed"):
    time.sleep(0.2)
try:
    print(len(names | {entry.name for entry in entries}))
except OSError:
    print("error")
END"""
REPLACEMENT_SCRIPT = """python3 - <<'END'
import os, time
descriptor = os.open("/mnt/smb/file", os.O_RDONLY)
print("opened", flush=True)
while not os.path.exists("/mnt/smb/replaced"):
    time.sleep(0.2)
time.sleep(3)  # Beyond the mount's attribute cache.
print(open("/mnt/smb/file").read())
END"""
MAPPING_SCRIPT = """python3 - <<'END'
import mmap, os, time
mapping = mmap.mmap(os.open("/mnt/smb/file", os.O_RDWR), 10)
print("mapped", flush=True)
while not os.path.exists("/mnt/smb/broken"):
    time.sleep(0.2)
mapping[9:] = b"X"
print("stored", flush=True)
while not os.path.exists("/mnt/smb/changed"):
    time.sleep(0.2)
mapping.flush()
END"""
APPEND_SCRIPT = """python3 - <<'END'
import os
for _ in range(5):
    os.stat("/mnt/0/log")
    with open("/mnt/1/log", "ab") as log:
        log.write(b"new")
    with open("/mnt/0/log", "r+b", 0) as log:
        print(log.read().count(0))
END"""
SYNCHRONOUS_WRITE_SCRIPT = """python3 - <<'END'
import os
descriptor = os.open("/mnt/smb/file", os.O_WRONLY | {open_flags})
try:
    os.pwritev(descriptor, [b"new"], 4, {write_flags})
except OSError:
    print("error")
END
umount /mnt/smb"""
TICKET_LIFETIME = 30


def test_linux_6_12_loses_no_update_under_a_lock(linux_6_12, start_guests, start_cluster):
    [guest] = start_guests(1)
    cluster = start_cluster(2)
    (cluster.share_directory / "counter").write_bytes(b"0" * 8)
    for node_id in range(2):
        mount_smb(guest, cluster, node_id, f"/mnt/{node_id}", ["hard"])
    counter = guest.start(COUNTER_SCRIPT)
    assert counter.wait() == 0 or "Input/output error" in counter.get_output()
    with expect_failure():
        assert counter.get_output() == f"{INCREMENT_COUNT}\n"


def test_linux_6_12_writer_reads_no_zeros_after_an_append(linux_6_12, start_guests, start_cluster):
    [guest] = start_guests(1)
    cluster = start_cluster(1)
    (cluster.share_directory / "log").write_bytes(b"old")
    for index in range(2):
        mount_smb(guest, cluster, 0, f"/mnt/{index}", ["hard"])
    zero_counts = guest.run(APPEND_SCRIPT).split()
    with expect_failure():
        assert zero_counts == ["0"] * 5


@pytest.mark.parametrize("open_flags, write_flags", [("os.O_SYNC", "0"), ("0", "os.RWF_SYNC")])
def test_linux_6_12_synchronous_write_succeeds_and_keeps_its_page(
        linux_6_12, start_guests, start_cluster, open_flags, write_flags):
    [guest] = start_guests(1)
    cluster = start_cluster(1)
    (cluster.share_directory / "file").write_bytes(b"old old old")
    mount_smb(guest, cluster, options=["hard"])
    output = guest.run(
        SYNCHRONOUS_WRITE_SCRIPT.format(open_flags=open_flags, write_flags=write_flags))
    with expect_failure():
        assert (output, (cluster.share_directory / "file").read_bytes()) == ("", b"old new old")


def test_listing_is_complete_or_fails_after_a_crash(start_guests, start_cluster):
    [guest] = start_guests(1)
    cluster = start_cluster(3)
    (cluster.share_directory / "directory").mkdir()
    for index in range(FILE_COUNT):
        (cluster.share_directory / f"directory/file-{index:020}").touch()
    mount_smb(guest, cluster, options=["hard"], public=True)
    lister = guest.start(LISTING_SCRIPT)
    wait_until(lambda: "started" in lister.get_output(), 60)
    cluster.kill_node(0)
    (cluster.share_directory / "crashed").touch()
    assert lister.wait() == 0
    with expect_failure():
        assert lister.get_output().split()[-1] in (str(FILE_COUNT), "error")


def test_open_of_a_replaced_name_reads_the_new_file(start_guests, start_cluster, connect):
    [guest] = start_guests(1)
    cluster = start_cluster(1)
    (cluster.share_directory / "file").write_text("old")
    (cluster.share_directory / "replacement").write_text("new")
    mount_smb(guest, cluster, options=["hard"])
    reader = guest.start(REPLACEMENT_SCRIPT)
    wait_until(lambda: "opened" in reader.get_output(), 60)
    session = connect(cluster)
    session.rename("data", "replacement", "file", replace=True)
    session.mkdir("data", "replaced")
    assert reader.wait() == 0
    with expect_failure():
        assert reader.get_output().split() == ["opened", "new"]


def test_dirty_mapping_without_a_lease_replaces_no_save(start_guests, start_cluster, connect):
    [guest] = start_guests(1)
    cluster = start_cluster(1)
    (cluster.share_directory / "file").write_text("0123456789")
    mount_smb(guest, cluster, options=["hard"])
    session = connect(cluster)
    with session.open("data", "file", "rw", "rwd") as handle:
        writer = guest.start(MAPPING_SCRIPT)
        wait_until(lambda: "mapped" in writer.get_output(), 60)
        handle.write(0, b"first")  # It breaks the lease.
        time.sleep(2)
        session.mkdir("data", "broken")
        wait_until(lambda: "stored" in writer.get_output(), 60)
        handle.write(0, b"saved")
    session.mkdir("data", "changed")
    assert writer.wait() == 0
    with expect_failure():
        assert (cluster.share_directory / "file").read_text() == "saved5678X"


def test_mapping_of_a_locked_file_replaces_no_save(start_guests, start_cluster, connect):
    [guest] = start_guests(1)
    cluster = start_cluster(1)
    content = run_mapping_beside_saves(guest, cluster, connect(cluster), has_lock=True)
    with expect_failure():
        assert content == "saved5678X"


def test_lock_outlasts_the_last_ticket(start_guests, connect, exit_stack, monkeypatch):
    [guest] = start_guests(1)
    # The path of a Unix socket below it has at most 107 bytes.
    directory = Path(exit_stack.enter_context(tempfile.TemporaryDirectory()))
    controller = DomainController(directory, exit_stack)
    for name, value in controller.environment.items():
        monkeypatch.setenv(name, value)
    controller.write_samba_config("member", {"security": "ads", "netbios name": "FILES"})
    controller.add_user("alice")
    cluster = MemberCluster(directory / "cluster", controller)
    exit_stack.callback(cluster.stop)
    cluster.start()
    cluster.join_domain()
    share, share_directory = cluster.add_share("--write", "*")
    (share_directory / "file").touch()
    (share_directory / "file").chmod(0o666)
    handle = connect(cluster, 1).open(share, "file", "rw", "rwd")
    guest.run(f"cat >/etc/krb5.conf <<'END'\n{(directory / 'krb5.conf').read_text()}\nEND\n"
              "sed -i '/libdefaults/a default_ccache_name = FILE:/tmp/ticket' /etc/krb5.conf")
    ticket = Path(controller.log_on("alice", TICKET_LIFETIME).removeprefix("FILE:")).read_bytes()
    expiry_time = time.monotonic() + TICKET_LIFETIME
    guest.run(f"echo {ticket.hex().upper()} | basenc --base16 --decode >/tmp/ticket")
    host, port = get_smb_address(cluster).split(":")
    mount_file_system(guest, "cifs", f"//{SERVER}/{share}", "/mnt/smb",
                      ["sec=krb5", f"ip={host}", f"port={port}", "hard"])
    holder = guest.start("exec 3<>/mnt/smb/file; flock 3; echo locked; sleep 600")
    wait_until(lambda: "locked" in holder.get_output())
    request = handle.lock_async(0, 10)
    assert request.wait_until_queued(10)
    time.sleep(max(0, expiry_time + 2 - time.monotonic()))
    guest.start("ls /mnt/smb")  # The mount disconnects when it learns of the expiry.
    time.sleep(25)
    with expect_failure():
        assert not request.done()
