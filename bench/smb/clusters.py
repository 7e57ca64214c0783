"""Runs a Godwit cluster or a Samba cluster on loopback addresses, with equal security settings.

Each exports one directory as SHARE, to guests and to USER, who must sign. Both functions yield the
nodes' SMB addresses.
"""

import contextlib
import json
import os
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

PROGRAM_DIRECTORY = Path(__file__).resolve().parents[2] / "build" / "release" / "bin"
SHARE = "bench"
USER = "nobody"
PASSWORD = "comparison"
START_TIMEOUT = 300
STOP_TIMEOUT = 60

SAMBA_CONFIGURATION = """
[global]
clustering = {is_clustered}
netbios name = COMPARISON
interfaces = {address}/8
bind interfaces only = yes
smb ports = 445
disable netbios = yes
disable spoolss = yes
load printers = no
multicast dns register = no
server multi channel support = no
server signing = mandatory
kernel change notify = no
posix locking = no
[{share}]
path = {share_directory}
guest ok = yes
read only = no
"""

# With realtime scheduling, many ctdbd processes on one host starve smbd.
CTDB_CONFIGURATION = """
[logging]
location = file:/var/log/ctdb.log
[cluster]
node address = {address}
cluster lock = {lock_path}
[legacy]
realtime scheduling = false
"""


class Deployment(NamedTuple):
    share_directory: Path
    node_count: int
    cores: str  # Of all nodes together, in the syntax of taskset.
    samba_root: Path


def run_command(*command: object, standard_input: str = "") -> str:
    return subprocess.run([str(argument) for argument in command], input=standard_input,
                          stdout=subprocess.PIPE, text=True, check=True, timeout=900).stdout


def wait_until_listeners_close() -> None:
    """The processes of a killed PID namespace keep their ports for a while."""
    deadline = time.monotonic() + STOP_TIMEOUT
    while listeners := run_command("ss", "--no-header", "--listening", "--tcp", "--numeric"):
        if time.monotonic() > deadline:
            raise TimeoutError(f"still listening after {STOP_TIMEOUT} s:\n{listeners}")
        time.sleep(0.2)


@contextlib.contextmanager
def run_godwit(directory: Path, deployment: Deployment) -> Iterator[list[str]]:
    program = PROGRAM_DIRECTORY / "godwit"
    client = [program, "--config", directory / "client.toml"]
    # As with Samba, only a client that asks for it is encrypted; a signed one would be too.
    run_command("taskset", "--cpu-list", deployment.cores, program, "cluster", "start",
                "--dir", directory, "--nodes", deployment.node_count,
                "--no-restart", "--set", "smb.encryption=optional")
    try:
        run_command(*client, "user", "add", USER, standard_input=PASSWORD)
        run_command(*client, "share", "add", SHARE, deployment.share_directory, "--guests", "write")
        run_command(*client, "share", "access", SHARE, "*", "write")
        status = json.loads(run_command(*client, "status", "--json"))
        yield [node["smb_address"] for node in status["nodes"]]
    finally:
        run_command(program, "cluster", "stop", "--dir", directory)


@contextlib.contextmanager
def run_samba(directory: Path, deployment: Deployment, mode: str) -> Iterator[list[str]]:
    """`mode` is the argument of samba-node."""
    addresses = [f"127.0.1.{index + 1}" for index in range(deployment.node_count)]
    with contextlib.ExitStack() as stack:
        stack.callback(wait_until_listeners_close)
        processes = {}
        for address in addresses:
            node = directory / address
            for name in ("etc/ctdb", "etc/samba"):
                (node / name).mkdir(parents=True)
            (node / "etc/ctdb/nodes").write_text("\n".join(addresses) + "\n")
            (node / "etc/ctdb/ctdb.conf").write_text(
                CTDB_CONFIGURATION.format(address=address, lock_path=directory / "cluster.lock"))
            (node / "etc/samba/smb.conf").write_text(SAMBA_CONFIGURATION.format(
                address=address, share=SHARE, share_directory=deployment.share_directory,
                is_clustered=mode != "standalone"))
            processes[node] = stack.enter_context(subprocess.Popen(
                ["taskset", "--cpu-list", deployment.cores, "unshare", "--pid", "--mount-proc",
                 "--kill-child", Path(__file__).with_name("samba-node"), mode],
                cwd=node, env=os.environ | {"USER": USER, "PASSWORD": PASSWORD,
                                            "SAMBA_ROOT": str(deployment.samba_root)}))
            stack.callback(processes[node].kill)

        deadline = time.monotonic() + START_TIMEOUT
        for node, process in processes.items():
            while not (node / "ready").exists():
                if process.poll() is not None or time.monotonic() > deadline:
                    log = "".join(path.read_text() for pattern in ("ctdb.log", "samba/log.smbd")
                                  for path in (node / "var/log").glob(pattern))
                    raise RuntimeError(f"Samba node {node.name} did not start:\n{log}")
                time.sleep(0.2)
        yield [f"{address}:445" for address in addresses]
