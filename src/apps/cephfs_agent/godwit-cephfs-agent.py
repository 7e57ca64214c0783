#!/usr/bin/python3
"""The fence agent that godwitd runs under fencing = "cephfs"; see docs/cephfs.md.

Standard input has one `key=value` per line:

  action=identify, path=DIRECTORY...   Prints `mount=NAME` for the client behind each directory.
  action=off, mount=NAME...            Fences those clients for good. Can be repeated.
  action=watch, path=DIRECTORY...      Keeps ceph-fuse from blocking the exit of its parent.
  action=remount, path=DIRECTORY...    Replaces the mounts behind those directories.
"""

import argparse
import contextlib
import ctypes
import json
import os
import re
import select
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

try:
    import cephfs  # type: ignore
    import rados  # type: ignore
except ImportError as import_error:
    sys.exit(f"{import_error}; install the package ceph-common")

# Ceph's default is an hour, after which a host that was cut off could send its old writes.
BLOCKLIST_SECONDS = 20 * 365 * 86400
POLL_INTERVAL_SECONDS = 0.05
MAX_THREAD_COUNT = 64
EXIT_TIMEOUT_SECONDS = 2
PR_SET_PDEATHSIG = 1
NO_CACHE_OPTION = "ceph.client_oc=false"


class AgentError(Exception):
    pass


class Client(NamedTuple):
    """One mount. Its address has a nonce, which no later mount of that host has."""

    cluster_id: str
    file_system_id: int
    address: str

    def __str__(self) -> str:
        return f"{self.cluster_id},{self.file_system_id},{self.address}"

    @staticmethod
    def parse(name: str) -> "Client":
        # With a nonce of 0, Ceph would blocklist every client of that host.
        match = re.fullmatch(r"([0-9a-f-]{36}),([0-9]+),(\S+:[0-9]+/[1-9][0-9]*)", name)
        if not match:
            raise AgentError(f"mount={name!r} is invalid; expected FSID,FS_ID,IP:PORT/NONCE")
        return Client(match[1], int(match[2]), match[3])


class Ceph:
    """A connection to the monitors, the metadata servers and the OSDs."""

    def __init__(self, name: str, configuration_path: str) -> None:
        self.configuration_path = configuration_path
        self._cluster = rados.Rados(name=name, conffile=configuration_path)
        self._cluster.conf_parse_env()
        self._cluster.connect()
        self.cluster_id = self._cluster.get_fsid()
        self._library = cephfs.LibCephFS(rados_inst=self._cluster)
        self._library.init()

    def ask_monitor(self, prefix: str, **arguments: Any) -> Any:
        return self._run_command(self._cluster.mon_command, prefix, arguments)

    def ask_osd(self, osd_id: int, prefix: str) -> Any:
        return self._run_command(
            lambda command, data: self._cluster.osd_command(osd_id, command, data), prefix, {})

    def list_sessions(self, file_system: Any) -> list[Any]:
        """Returns the sessions at all ranks of an entry of `fs dump`."""
        mds_map = file_system["mdsmap"]
        if len(mds_map["up"]) < len(mds_map["in"]):
            raise AgentError(f"file system {mds_map['fs_name']!r} has a rank without a server")
        sessions = []
        for server_id in mds_map["up"].values():
            sessions += self._run_command(
                lambda command, data: self._library.mds_command(str(server_id), command, data),
                "session ls", {})
        return sessions

    @staticmethod
    def _run_command(send: Callable[[str, bytes], Any], prefix: str, arguments: Any) -> Any:
        code, output, message = send(
            json.dumps({"prefix": prefix, "format": "json", **arguments}), b"")
        if code != 0:
            raise AgentError(f"Ceph's command {prefix!r} failed: {os.strerror(-code)}: {message}")
        return json.loads(output) if output.strip() else None


def get_session_address(session: Any) -> str:
    return "{addr}/{nonce}".format(**session["entity"]["addr"])


def find_mount(path: str, *options: str) -> Any:
    """Returns the innermost mount that contains `path`, without accessing the storage."""
    command = ["findmnt", "--json", "--list", "--nocanonicalize", *options]
    output = subprocess.run(command, stdout=subprocess.PIPE).stdout  # Empty for an empty table.
    mounts = [mount for mount in json.loads(output or "{}").get("filesystems", [])
              if Path(path).is_relative_to(mount["target"])]
    return max(reversed(mounts), key=lambda mount: len(mount["target"]), default=None)


def has_automatic_reconnection(ceph: Ceph, path: str, session: Any) -> bool:
    """Returns whether the client takes a new address after a fence, and so escapes it."""
    metadata = session["client_metadata"]
    if "kernel_version" in metadata:
        return "recover_session=clean" in find_mount(os.path.realpath(path))["options"]
    name = f"client.{metadata['entity_id']}"
    local_settings = rados.Rados(name=name, conffile=ceph.configuration_path)
    central_value = ceph.ask_monitor("config get", who=name).get("client_reconnect_stale", {})
    if "true" in (local_settings.conf_get("client_reconnect_stale"), central_value.get("value")):
        return True
    with contextlib.suppress(FileNotFoundError):  # It runs in another PID namespace.
        command_line = Path(f"/proc/{metadata['pid']}/cmdline").read_bytes()
        return bool(re.search(rb"client.reconnect.stale(?![=\0](false|0))", command_line))
    return False


def identify_client(ceph: Ceph, path: str) -> Client:
    try:
        cluster_id = os.getxattr(path, "ceph.cluster_fsid").rstrip(b"\0").decode()
        client_id = int(os.getxattr(path, "ceph.client_id").rstrip(b"\0").removeprefix(b"client"))
    except OSError as error:
        raise AgentError(f"path={path!r} is not on a usable CephFS mount: {error.strerror}")
    check_cluster_id(ceph, cluster_id)
    for file_system in ceph.ask_monitor("fs dump")["filesystems"]:
        for session in ceph.list_sessions(file_system):
            if session["id"] != client_id:
                continue
            if has_automatic_reconnection(ceph, path, session):
                raise AgentError(
                    f"the mount of path={path!r} reconnects after a fence; expected neither "
                    "recover_session=clean nor client_reconnect_stale")
            return Client(cluster_id, file_system["id"], get_session_address(session))
    raise AgentError(f"client {client_id} of path={path!r} has no session; it may be fenced")


def check_cluster_id(ceph: Ceph, cluster_id: str) -> None:
    if cluster_id != ceph.cluster_id:
        raise AgentError(f"the mount belongs to Ceph cluster {cluster_id}, but this agent is "
                         f"configured for {ceph.cluster_id}")


def list_up_osds(ceph: Ceph) -> tuple[int, list[int]]:
    """Returns the OSD map's epoch, and the IDs."""
    osd_map = ceph.ask_monitor("osd dump")
    return osd_map["epoch"], [osd["osd"] for osd in osd_map["osds"] if osd["up"]]


def wait_for_osd_map(ceph: Ceph, osd_id: int, epoch: int) -> None:
    while ceph.ask_osd(osd_id, "status")["newest_map"] < epoch:
        ceph.ask_osd(osd_id, "get_latest_osdmap")
        time.sleep(POLL_INTERVAL_SECONDS)


def has_session(ceph: Ceph, client: Client) -> bool:
    return any(get_session_address(session) == client.address
               for file_system in ceph.ask_monitor("fs dump")["filesystems"]
               if file_system["id"] == client.file_system_id
               for session in ceph.list_sessions(file_system))


def fence_clients(ceph: Ceph, clients: list[Client]) -> None:
    for client in clients:
        check_cluster_id(ceph, client.cluster_id)
    for client in clients:
        ceph.ask_monitor("osd blocklist", blocklistop="add", addr=client.address,
                         expire=float(BLOCKLIST_SECONDS))
    # Only the monitors know of it so far. Until an OSD or a metadata server has that map, it would
    # still apply a delayed request of the client.
    epoch, osd_ids = list_up_osds(ceph)
    with ThreadPoolExecutor(MAX_THREAD_COUNT) as executor:
        list(executor.map(lambda osd_id: wait_for_osd_map(ceph, osd_id, epoch), osd_ids))
    while any(has_session(ceph, client) for client in clients):
        time.sleep(POLL_INTERVAL_SECONDS)


def watch_parent(paths: list[str]) -> None:
    """A fenced or isolated ceph-fuse can leave a request unanswered for good. Not even SIGKILL ends
    a process that waits for one, so no supervisor would restart it. An abort of the connection
    fails all requests."""
    columns = "--output=TARGET,FSTYPE,MAJ:MIN"
    mounts = [find_mount(os.path.realpath(path), columns) for path in paths]
    numbers = {mount["maj:min"].split(":")[1] for mount in mounts if "fuse" in mount["fstype"]}
    if not numbers:
        return
    # Opened now, because a later mount can get the same number.
    abort_files = [os.open(f"/sys/fs/fuse/connections/{n}/abort", os.O_WRONLY) for n in numbers]
    parent = os.pidfd_open(os.getppid())
    # The signal comes when the thread that started this process ends, and that one never blocks.
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
    ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGUSR1)
    while not signal.sigtimedwait([signal.SIGUSR1], 1):
        if select.select([parent], [], [], 0)[0]:  # It had ended before the prctl.
            return
    if not select.select([parent], [], [], EXIT_TIMEOUT_SECONDS)[0]:
        for abort_file in abort_files:
            os.write(abort_file, b"1")


def disable_object_cache(mount: Any, unit_directory: Path) -> None:
    """Makes systemd add client_oc=false to the options of a ceph-fuse entry of /etc/fstab.

    A node writes with O_DIRECT, which does not update that cache. So another program that reads
    through the same mount would get outdated data from it."""
    unit = subprocess.check_output(["systemd-escape", "--path", "--suffix=mount", mount["target"]],
                                   text=True).strip()
    path = unit_directory / f"{unit}.d/godwit.conf"
    path.parent.mkdir(exist_ok=True)
    path.write_text(f"[Mount]\nOptions={mount['options'].replace('%', '%%')},{NO_CACHE_OPTION}\n")
    subprocess.run(["systemctl", "daemon-reload"], check=True)


def remount_paths(paths: list[str], unit_directory: Path) -> None:
    mounts = {}
    for path in paths:
        mount = find_mount(path, "--fstab")
        if not mount or "ceph" not in mount["fstype"]:
            raise AgentError(f"path={path!r} is not below a CephFS mount point of /etc/fstab")
        mounts[mount["target"]] = mount
    for mount_point, mount in sorted(mounts.items()):
        if "fuse" in mount["fstype"] and NO_CACHE_OPTION not in mount["options"].split(","):
            disable_object_cache(mount, unit_directory)
        if find_mount(mount_point)["target"] == mount_point:
            # Even the unit's privileged commands have a mount namespace of their own.
            subprocess.run(["umount", "--namespace=1", "--lazy", "--no-canonicalize", mount_point],
                           check=True)
        # As a child of this process, ceph-fuse would be killed with godwitd's unit.
        subprocess.run(["systemctl", "start", mount_point], check=True)


def run_action(options: argparse.Namespace, lines: list[str]) -> None:
    def get_values(key: str) -> list[str]:
        return [line.removeprefix(f"{key}=") for line in lines if line.startswith(f"{key}=")]

    action = ",".join(get_values("action"))
    if action == "remount":
        remount_paths(get_values("path"), options.unit_directory)
    elif action == "watch":
        watch_parent(get_values("path"))
    elif action == "identify":
        ceph = Ceph(options.name, options.conf)
        for path in get_values("path"):
            print(f"mount={identify_client(ceph, path)}")
        # Finds a key without the capability for the OSDs now, and not at the first fence.
        for osd_id in list_up_osds(ceph)[1][:1]:
            ceph.ask_osd(osd_id, "status")
    elif action == "off":
        clients = [Client.parse(name) for name in get_values("mount")]
        if not clients:
            raise AgentError('the node has no recorded mount, because it did not run with '
                             'fencing = "cephfs"')
        fence_clients(Ceph(options.name, options.conf), clients)
    else:
        raise AgentError(f"action={action!r} is invalid; expected identify, off, watch or remount")


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--name", default="client.godwit-fence", help="Default: %(default)s")
    parser.add_argument("--conf", default=rados.Rados.DEFAULT_CONF_FILES, metavar="FILE",
                        help="Default: /etc/ceph/ceph.conf")
    parser.add_argument("--unit-directory", type=Path, default="/run/systemd/system", metavar="DIR",
                        help="For the options of mounts. Default: %(default)s")
    options = parser.parse_args()
    try:
        run_action(options, sys.stdin.read().splitlines())
    except rados.Error as error:
        print(f"cannot connect to Ceph as {options.name}: {error}", file=sys.stderr)
        return 1
    except (AgentError, OSError, cephfs.Error, subprocess.CalledProcessError) as error:
        print(error, file=sys.stderr)
        return 1
    return 0


if __name__ == "__main__":
    sys.exit(main())
