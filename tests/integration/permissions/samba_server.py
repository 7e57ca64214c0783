"""Runs Debian's smbd on a directory, as the users of share_site.py."""

import contextlib
import os
import shutil
import signal
import socket
import subprocess
from pathlib import Path

import pytest

from local_cluster import wait_until
from permissions.share_site import GID, PASSWORD, UIDS

SHARE = "tree"
STATE_OPTIONS = ["private dir", "lock directory", "state directory", "cache directory",
                 "pid directory", "ncalrpc dir"]

# The mounts give smbd its accounts, and end with it.
START_SCRIPT = """set -e
mount --bind passwd /etc/passwd
mount --bind group /etc/group
for user in "$@"; do
  printf '%s\\n' "$PASSWORD" "$PASSWORD" | smbpasswd -c smb.conf -s -a "$user"
done
exec smbd --foreground --no-process-group -s "$PWD/smb.conf"
"""


@contextlib.contextmanager
def run_samba(state_directory, share_directory, ignores_system_acls):
    """Yields smbd's address."""
    search_path = f"{os.environ['PATH']}:/usr/sbin"
    if not shutil.which("smbd", path=search_path):
        pytest.skip("smbd is not installed")
    with socket.create_server(("127.0.0.1", 0)) as unused_listener:
        port = unused_listener.getsockname()[1]
    state_directory.mkdir(exist_ok=True)
    accounts = "".join(f"{user}:x:{uid}:{GID}::/:/bin/false\n" for user, uid in UIDS.items())
    (state_directory / "passwd").write_text(accounts + Path("/etc/passwd").read_text())
    (state_directory / "group").write_text(f"site:x:{GID}:\n" + Path("/etc/group").read_text())
    settings = {option: state_directory for option in STATE_OPTIONS} | {
        "log file": state_directory / "smbd.log",
        "smb ports": port,
        "interfaces": "127.0.0.1",
        "bind interfaces only": "yes",
        "disable netbios": "yes",
        "load printers": "no",
        "read only": "no",
        "vfs objects": "acl_xattr",
        "acl_xattr:ignore system acls": "yes" if ignores_system_acls else "no",
    }
    lines = "".join(f"{option} = {value}\n" for option, value in settings.items())
    (state_directory / "smb.conf").write_text(
        f"[global]\n{lines}[{SHARE}]\npath = {share_directory}\n")

    # The PID namespace ends smbd's helper processes with it.
    process = subprocess.Popen(
        ["unshare", "--mount", "--pid", "--kill-child", "bash", "-c", START_SCRIPT, "bash", *UIDS],
        cwd=state_directory, env=os.environ | {"PATH": search_path, "PASSWORD": PASSWORD},
        stdin=subprocess.DEVNULL)

    def is_listening():
        assert process.poll() is None, "smbd has exited"
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port)) == 0

    try:
        wait_until(is_listening)
        yield f"127.0.0.1:{port}"
    finally:
        process.send_signal(signal.SIGKILL)
        process.wait()
