"""Runs a temporary 3-node cluster from the build directory, and reads its resource usage."""

import contextlib
import dataclasses
import http.client
import json
import re
import socket
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

PROGRAM_DIRECTORY = Path(__file__).resolve().parents[2] / "build/release/bin"
NODE_COUNT = 3
SHARE = "data"


@dataclasses.dataclass
class Cluster:
    directory: Path
    config: Path
    process_ids: list[int]
    smb_addresses: list[str]
    monitoring_addresses: list[str]

    def get_event_count(self, name: str) -> int:
        """Returns the sum of all nodes' counters `godwit_NAME_total`."""
        count = 0
        for address in self.monitoring_addresses:
            with contextlib.closing(http.client.HTTPConnection(address)) as connection:
                connection.request("GET", "/metrics")
                metrics = connection.getresponse().read().decode()
            count += sum(map(int, re.findall(rf"^godwit_{name}_total (\d+)$", metrics, re.M)))
        return count

    def get_resident_size(self) -> int:
        """Returns the bytes of anonymous memory that all nodes have resident."""
        statuses = (Path(f"/proc/{pid}/status").read_text().split() for pid in self.process_ids)
        return sum(int(words[words.index("RssAnon:") + 1]) << 10 for words in statuses)


def run_program(name: str, *arguments: object) -> bytes:
    command = [str(PROGRAM_DIRECTORY / name), *map(str, arguments)]
    return subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout


def find_free_addresses(count: int) -> list[str]:
    with contextlib.ExitStack() as stack:
        servers = [stack.enter_context(socket.create_server(("127.0.0.1", 0)))
                   for _ in range(count)]
        addresses = ["{}:{}".format(*server.getsockname()) for server in servers]
    return addresses


@contextlib.contextmanager
def run_cluster() -> Iterator[Cluster]:
    addresses = find_free_addresses(NODE_COUNT)
    with tempfile.TemporaryDirectory(prefix="godwit-", dir="/dev/shm") as directory:
        try:
            run_program("godwit", "cluster", "start", "--dir", directory, "--nodes", NODE_COUNT,
                        "--no-restart", *(f"--set={node_id}:monitoring.address={address}"
                                          for node_id, address in enumerate(addresses)))
            config = Path(directory, "client.toml")
            status = json.loads(run_program("godwit", "--config", config, "status", "--json"))
            yield Cluster(Path(directory), config, [node["pid"] for node in status["nodes"]],
                          [node["smb_address"] for node in status["nodes"]], addresses)
        finally:
            run_program("godwit", "cluster", "stop", "--dir", directory)
