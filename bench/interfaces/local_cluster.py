"""Runs a temporary 3-node cluster from the build directory, and reads its resource usage."""

import contextlib
import dataclasses
import json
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

    def get_resident_size(self) -> int:
        """Returns the bytes of anonymous memory that all nodes have resident."""
        statuses = (Path(f"/proc/{pid}/status").read_text().split() for pid in self.process_ids)
        return sum(int(words[words.index("RssAnon:") + 1]) << 10 for words in statuses)


def run_program(name: str, *arguments: object) -> bytes:
    command = [str(PROGRAM_DIRECTORY / name), *map(str, arguments)]
    return subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout


@contextlib.contextmanager
def run_cluster() -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory(prefix="godwit-", dir="/dev/shm") as directory:
        try:
            run_program("godwit", "cluster", "start", "--dir", directory, "--nodes", NODE_COUNT,
                        "--no-restart")
            config = Path(directory, "client.toml")
            status = json.loads(run_program("godwit", "--config", config, "status", "--json"))
            yield Cluster(Path(directory), config, [node["pid"] for node in status["nodes"]],
                          [node["smb_address"] for node in status["nodes"]])
        finally:
            run_program("godwit", "cluster", "stop", "--dir", directory)
