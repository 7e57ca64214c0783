"""The kernel's SMB client across a node's crash, and with a file that the storage blocks."""

import pytest

from local_cluster import wait_until
from mounts import mount_smb

# It opens files, waits for the crash, opens others, and appends through the old descriptors.
APPEND_SCRIPT = """python3 - <<'END'
import contextlib, os, time
old_descriptors = [os.open(f"/mnt/smb/log{index}", os.O_RDWR) for index in range(8)]
print("opened", flush=True)
while not os.path.exists("/mnt/smb/crashed"):
    time.sleep(0.2)
new_descriptors = [os.open(f"/mnt/smb/part{index}", os.O_RDWR) for index in range(80)]
for descriptor in old_descriptors:
    with contextlib.suppress(OSError):  # An error is a right answer for a lost handle.
        os.lseek(descriptor, 0, os.SEEK_END)
        os.write(descriptor, b"new")
        os.fsync(descriptor)
END"""


def test_old_descriptor_refers_to_no_other_file_after_a_crash(start_guests, start_cluster):
    [guest] = start_guests(1)
    cluster = start_cluster(3)
    expected = {f"log{index}": (b"old", b"oldnew") for index in range(8)}
    expected |= {f"part{index}": (bytes(5000),) for index in range(80)}
    for name, contents in expected.items():
        (cluster.share_directory / name).write_bytes(contents[0])
    mount_smb(guest, cluster, 0, public=True)
    writer = guest.start(APPEND_SCRIPT)
    wait_until(lambda: "opened" in writer.get_output(), 60)
    cluster.kill_node(0)
    (cluster.share_directory / "crashed").touch()
    assert writer.wait() == 0, writer.get_output()
    for name, contents in expected.items():
        assert (cluster.share_directory / name).read_bytes() in contents, name


@pytest.mark.parametrize("dialect", ["3.0", "3.1.1"])
def test_blocked_file_stops_no_other_file(start_guests, start_slow_cluster, dialect):
    [guest] = start_guests(1)
    cluster, storage = start_slow_cluster(1)
    (cluster.share_directory / "large").write_bytes(b"x" * (16 << 20))
    (cluster.share_directory / "other").write_text("content")
    mount_smb(guest, cluster, options=[f"vers={dialect}"])
    assert "encrypted" in guest.run("cat /proc/fs/cifs/DebugData").lower()

    # The rename is the second request of a compound.
    with (storage.add_rule("read", path="data/large", block=True) as read_rule,
          storage.add_rule("rename", path="data/renamed", block=True) as rename_rule):
        guest.run("mkdir /mnt/smb/new; touch /mnt/smb/new/file")
        reader = guest.start("dd if=/mnt/smb/large bs=16M iflag=direct status=none | wc -c")
        read_rule.wait_until_blocked()
        assert guest.run("cat /mnt/smb/other") == "content"
        renamer = guest.start("mv /mnt/smb/new/file /mnt/smb/renamed")
        rename_rule.wait_until_blocked()
        guest.run("sleep 2")  # Beyond the time of the interim responses.
    assert (reader.wait(), reader.get_output().strip()) == (0, str(16 << 20))
    assert renamer.wait() == 0
    assert "0 session 0 share reconnects" in guest.run("cat /proc/fs/cifs/Stats")
