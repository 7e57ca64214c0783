"""Clients that pipeline requests, and observers that time the echoes of another client."""

import collections
import contextlib
import multiprocessing
import os
import signal
import struct
import subprocess
import time
import types
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import godwit
from local_cluster import NODE_COUNT, PROGRAM_DIRECTORY, SHARE, Cluster
from protocol import raw_client as native
from smb import raw_client as smb
from smb.leasing_client import LeasingClient

Request = dict[str, Any]
SmbRequest = tuple[int, bytes]

ECHO_INTERVAL = 0.002
RESPONSE_TIMEOUT = 120
# For the work that follows a request's response, or a disconnection.
SETTLING_TIME = 0.5


def observe_node(cluster: Any, node_id: int, longest_echo: Any) -> None:
    """Runs in its own process, until the connection ends."""
    with contextlib.suppress(OSError):
        client = native.RawClient(cluster, node_id).log_on()
        while True:
            start_time = time.monotonic()
            client.call(echo={})
            longest_echo.value = max(longest_echo.value, time.monotonic() - start_time)
            time.sleep(ECHO_INTERVAL)


class Load:
    """One case's cluster. `statuses` counts the responses since the last measurement began."""

    def __init__(self, cluster: Cluster, scale: float) -> None:
        self.cluster = cluster
        self.share_directory = cluster.directory / "storage" / SHARE
        self.statuses: collections.Counter[str] = collections.Counter()
        self._scale = scale
        self._paths = types.SimpleNamespace(config_path=cluster.config, directory=cluster.directory)
        self._longest_echoes: list[Any] = [multiprocessing.Value("d") for _ in range(NODE_COUNT)]
        self._observers = {
            node_id: multiprocessing.Process(target=observe_node, args=(self._paths, node_id, echo))
            for node_id, echo in enumerate(self._longest_echoes)}
        for observer in self._observers.values():
            observer.start()

    def close(self) -> None:
        for observer in self._observers.values():
            observer.kill()

    def scale_count(self, count: int) -> int:
        return max(1, round(count * self._scale))

    @contextlib.contextmanager
    def measure(self, description: str) -> Iterator[None]:
        """Prints a table row. Raises ConnectionError if a node has failed."""
        time.sleep(SETTLING_TIME)
        self.statuses.clear()
        for echo in self._longest_echoes:
            echo.value = 0
        start_time = time.monotonic()
        try:
            yield
        except OSError as error:
            self.statuses[type(error).__name__] += 1
        duration = time.monotonic() - start_time
        time.sleep(SETTLING_TIME)
        for node_id in self._observers:
            with contextlib.suppress(OSError):
                native.RawClient(self._paths, node_id).negotiate_version()
        time.sleep(SETTLING_TIME)
        is_serving = all(observer.is_alive() for observer in self._observers.values())
        stall = f"{max(echo.value for echo in self._longest_echoes) * 1000:.0f}"
        statuses = ", ".join(f"{count:,} {name}" for name, count in self.statuses.items())
        print(f"| {description} | {stall if is_serving else 'NODE FAILED'} | {duration:.1f} | "
              f"{statuses} |", flush=True)
        if not is_serving:
            warnings = [line for path in sorted(self.cluster.directory.glob("nodes/*/*.log"))
                        for line in path.read_text().splitlines() if " info " not in line]
            raise ConnectionError("\n".join(["a node has failed; the logs have:", *warnings]))

    def run_cli(self, *arguments: object) -> None:
        command = [PROGRAM_DIRECTORY / "godwit", "--config", self.cluster.config, *arguments]
        result = subprocess.run(list(map(str, command)), capture_output=True)
        self.statuses[f"exit code {result.returncode}"] += 1

    def stop_observer(self, node_id: int) -> None:
        self._observers.pop(node_id).kill()

    def kill_node(self, node_id: int) -> None:
        self.stop_observer(node_id)
        os.kill(self.cluster.process_ids[node_id], signal.SIGKILL)

    def connect_native(self, node_id: int = 0) -> Any:
        client = native.RawClient(self._paths, node_id).log_on()
        client.socket.settimeout(RESPONSE_TIMEOUT)
        return client

    def connect_smb(self, node_id: int = 0) -> Any:
        settings = native.load_settings(self._paths)
        client = LeasingClient(self.cluster.smb_addresses[node_id])
        client.log_on(settings["user"], settings["password"])
        client.connect_tree()
        client.socket.settimeout(RESPONSE_TIMEOUT)
        return client

    def call_native(self, client: Any, requests: Iterable[Request], depth: int = 128) -> list[Any]:
        """Sends `depth` requests at once. Returns the final responses in the requests' order."""
        pending = list(requests)
        responses: list[Any] = []
        for start in range(0, len(pending), depth):
            batch = pending[start:start + depth]
            client.socket.sendall(b"".join(client.encode_request(**each) for each in batch))
            while len(responses) < start + len(batch):
                response = client.receive_response()
                if response.status != godwit.Status.PENDING:
                    self.statuses[godwit.Status(response.status).name] += 1
                    responses.append(response)
        return sorted(responses, key=lambda response: int(response.id))

    def call_smb(self, client: Any, requests: Iterable[SmbRequest], depth: int = 64) -> list[bytes]:
        """As call_native. Returns the bodies."""
        pending = list(requests)
        responses: list[Any] = []
        for start in range(0, len(pending), depth):
            batch = pending[start:start + depth]
            for command, body in batch:
                client.send_request(command, body, len(body))
            while len(responses) < start + len(batch):
                frame = client.receive_frame()
                status, message_id = struct.unpack_from("<8xI12xQ", frame)
                if status != smb.Status.PENDING:
                    self.statuses[f"{status:#x}" if status else "SUCCESS"] += 1
                    responses.append((message_id, frame[smb.HEADER.size:]))
        return [body for _, body in sorted(responses)]


def run_in_parallel(clients: Sequence[Any], function: Callable[[Any], object]) -> None:
    with ThreadPoolExecutor(len(clients)) as executor:
        list(executor.map(function, clients))
