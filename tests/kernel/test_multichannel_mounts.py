"""The kernel's SMB client with the mount option `multichannel`."""

import subprocess

import pytest

from local_cluster import wait_until
from mounts import mount_smb
from smb.test_connection_moves import MovingAddress
from test_moved_mounts import WORK_SCRIPT

CHANNEL_COUNT = 4
# A program that keeps its descriptor through a failure between its two steps.
WRITER_SCRIPT = """python3 - {directory} <<'END'
import os, pathlib, sys, time
file = os.open("/mnt/moving/file", os.O_RDWR | os.O_CREAT)
for step in range(2):
    for index in range(16):
        os.pwrite(file, bytes([step]) * 65536, (16 * step + index) * 65536)
    os.fsync(file)
    print(f"step {{step}}", flush=True)
    while not pathlib.Path(sys.argv[1], "continue").exists():
        time.sleep(0.05)
assert os.pread(file, 1 << 22, 0) == bytes(1 << 20) + bytes([1]) * (1 << 20)
END"""


def list_channel_ports(moving):
    """Returns the client's port of each connection to the address."""
    output = subprocess.check_output(["ss", "-Htn", "state", "established", "src", moving.address],
                                     text=True)
    return [line.split()[-1].rsplit(":", 1)[1] for line in output.splitlines()]


@pytest.fixture
def mounted(start_guests, start_cluster):
    [guest] = start_guests(1)
    # Linux opens further channels only to port 445.
    cluster = start_cluster(arguments=["--set=smb.multichannel=true", "--set=smb.port=445"])
    moving = MovingAddress(cluster)
    mount_smb(guest, cluster, 1, "/mnt/moving", ["hard", "multichannel",
                                                 f"max_channels={CHANNEL_COUNT}"], public=True)
    assert f"Extra Channels: {CHANNEL_COUNT - 1}" in guest.run("cat /proc/fs/cifs/DebugData")
    return guest, cluster, moving


def test_all_channels_follow_their_address(mounted, tmp_path):
    guest, cluster, moving = mounted
    mount_smb(guest, cluster, 2, "/mnt/fixed")
    ports = set(list_channel_ports(moving))
    program = guest.start(WORK_SCRIPT.format(stop_path=tmp_path / "stop"))
    wait_until(lambda: "started" in program.get_output(), 60)
    log_path = cluster.share_directory / "log"
    with moving.keep_moving() as moves:
        wait_until(lambda: program.poll() is not None or (
            len(moves) >= 10 and len(log_path.read_text().split()) >= 3), 120)
    (tmp_path / "stop").touch()
    assert program.wait() == 0, program.get_output()
    assert len(ports) == CHANNEL_COUNT and set(list_channel_ports(moving)) == ports
    assert "0 session 0 share reconnects" in guest.run("cat /proc/fs/cifs/Stats")


@pytest.mark.parametrize("failure", ["channel", "node"])
def test_descriptor_survives_a_failure(mounted, tmp_path, failure):
    guest, cluster, moving = mounted
    program = guest.start(WRITER_SCRIPT.format(directory=tmp_path))
    wait_until(lambda: "step 0" in program.get_output(), 60)
    ports = list_channel_ports(moving)
    if failure == "node":
        cluster.kill_node(1)
    else:
        subprocess.run(["ss", "-K", "src", moving.address, "dport", "=", ports[-1]], check=True,
                       capture_output=True)

    def has_reconnected():
        # An idle mount may not reconnect. The requests take the channels in turn.
        state = guest.run("for _ in {1..8}; do stat -f /mnt/moving || true; done\n"
                          "cat /proc/fs/cifs/DebugData")
        new_ports = set(list_channel_ports(moving)) - set(ports)
        return len(new_ports) == CHANNEL_COUNT and "DISCONNECTED" not in state

    wait_until(has_reconnected, 60)  # Linux fails an uncached write into a reset socket.
    (tmp_path / "continue").touch()
    assert program.wait() == 0, program.get_output()
    assert (cluster.share_directory / "file").read_bytes() == bytes(1 << 20) + b"\1" * (1 << 20)
