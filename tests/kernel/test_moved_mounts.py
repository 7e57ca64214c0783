"""The kernel's SMB client notices nothing while its address keeps moving."""

import pytest

from local_cluster import wait_until
from mounts import mount_smb
from namespace_cluster import NamespaceCluster
from smb.test_connection_moves import MovingAddress

MOVE_COUNT = 20
# The second mount does not move. It breaks the leases of the first, and tests its lock.
WORK_SCRIPT = """python3 - {stop_path} <<'END'
import fcntl, itertools, os, pathlib, sys
moving, fixed = pathlib.Path("/mnt/moving"), pathlib.Path("/mnt/fixed")
locked = os.open(moving / "locked", os.O_RDWR | os.O_CREAT)
rival = os.open(fixed / "locked", os.O_RDWR)
fcntl.flock(locked, fcntl.LOCK_EX)
log = os.open(moving / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
print("started", flush=True)
for index in itertools.count():
    data = os.urandom(1 << 20)
    (moving / "temporary").write_bytes(data)
    (moving / "temporary").rename(moving / f"saved{{index}}")
    assert (fixed / f"saved{{index}}").read_bytes() == data
    (fixed / f"other{{index}}").write_bytes(data)
    assert (moving / f"other{{index}}").read_bytes() == data
    (moving / f"other{{index}}").unlink()
    assert f"saved{{index}}" in os.listdir(moving)
    (moving / f"saved{{index}}").unlink()
    os.write(log, b"%d " % index)
    os.fsync(log)
    try:
        fcntl.flock(rival, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except (BlockingIOError, PermissionError):
        pass
    else:
        sys.exit("the lock is lost")
    if os.path.exists(sys.argv[1]):
        break
print(index + 1)
END"""


@pytest.mark.parametrize("backend", ["loopback", "interface"])
def test_programs_continue(start_guests, start_cluster, run_new_cluster, tmp_path, backend):
    [guest] = start_guests(1)
    if backend == "loopback":
        cluster = start_cluster(3)
    else:
        cluster = run_new_cluster(NamespaceCluster, "192.0.2.{}/24")
        cluster.attach_link(guest.machine.pid, "tap0")
        guest.run("ip address add 192.0.2.2/24 dev eth0")
    moving = MovingAddress(cluster)
    mount_smb(guest, cluster, 1, "/mnt/moving", public=True)
    mount_smb(guest, cluster, 2, "/mnt/fixed")
    program = guest.start(WORK_SCRIPT.format(stop_path=tmp_path / "stop"))
    wait_until(lambda: "started" in program.get_output(), 60)
    log_path = cluster.share_directory / "log"
    with moving.keep_moving() as moves:
        wait_until(lambda: program.poll() is not None or (
            len(moves) >= MOVE_COUNT and len(log_path.read_text().split()) >= 5), 120)
    (tmp_path / "stop").touch()
    assert program.wait() == 0, program.get_output()
    round_count = int(program.get_output().split()[-1])
    assert log_path.read_text().split() == list(map(str, range(round_count)))
    assert "0 session 0 share reconnects" in guest.run("cat /proc/fs/cifs/Stats")
