"""Checks of a share whose storage enforces a quota."""

import re
import subprocess

import godwit
import pytest

MIB = 1 << 20
PASSWORD = "Test-Passw0rd"


def add_writer(cluster, user, uid):
    cluster.run_cli("user", "add", user, f"--uid={uid}", input=f"{PASSWORD}\n")
    cluster.run_cli("share", "access", "data", user, "write")


def fill_share(cluster, connect, user, share_mode="rw"):
    """Writes and flushes until DISK_FULL, checks the flushed data, and returns its size."""
    session = connect(cluster, user=user, password=PASSWORD, timeout=60)
    file = session.open("data", user, access="w", share_mode=share_mode, disposition="create")
    size = 0
    with pytest.raises(godwit.Error, match="DISK_FULL"):
        while size < 64 * MIB:
            file.write(size, b"x" * MIB)
            file.flush()
            size += MIB
    try:
        file.close()
    except godwit.Error as error:  # It reports a lost write again.
        assert error.status == godwit.Status.DISK_FULL
    with session.open("data", user) as reader:
        assert all(reader.read(offset, MIB) == b"x" * MIB for offset in range(0, size, MIB))
    return size


def get_space(cluster, user):
    """Returns the total and the available bytes that `user` sees over SMB."""
    host, port = cluster.get_node_status(0)["smb_address"].rsplit(":", 1)
    listing = subprocess.check_output(["smbclient", "-s", "/dev/null", f"//{host}/data", "-p", port,
                                       "-U", f"{user}%{PASSWORD}", "-c", "ls"], text=True)
    total_count, size, available_count = map(int, re.search(
        r"(\d+) blocks of size (\d+)\. (\d+) blocks available", listing).groups())
    return total_count * size, available_count * size
