"""Measures the nodes' anonymous resident memory, each time on a new 3-node cluster."""

import argparse
import contextlib
import itertools
import json
import os
import signal
import subprocess
import time
from collections.abc import Iterator

import godwit
from local_cluster import NODE_COUNT, PROGRAM_DIRECTORY, SHARE, Cluster, run_cluster

CHURN_ROUNDS_PER_SECOND = 10
FILES_PER_CHURN_ROUND = 20
CHURN_SAMPLE_COUNT = 10


@contextlib.contextmanager
def start_benchmark(cluster: Cluster, *arguments: object) -> Iterator["subprocess.Popen[str]"]:
    command = [PROGRAM_DIRECTORY / "godwit-bench", "--config", cluster.config, *arguments]
    with subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, text=True,
                          start_new_session=True) as process:
        try:
            yield process
        finally:
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGTERM)


def measure_sessions(cluster: Cluster, session_count: int) -> str:
    """Each session makes one request and stays idle. The file `ready` signals that state."""
    stat = {"op": "stat", "path": "a"}
    lines = [
        {"op": "file", "path": "a", "size": 0},
        *(dict(stat, client=client) for client in range(session_count)),
        {"op": "open", "client": 0, "at_ms": 3000, "handle": 1, "path": "ready", "access": "w",
         "share": "", "disposition": "create"},
        *(dict(stat, client=client, at_ms=3_600_000) for client in range(session_count))]
    trace_path = cluster.directory / "sessions.jsonl"
    trace_path.write_text("\n".join(map(json.dumps, lines)))

    initial_size = cluster.get_resident_size()
    with start_benchmark(cluster, "replay", trace_path) as process:
        while not (cluster.directory / "storage" / SHARE / "ready").exists():
            if process.poll() is not None:
                raise RuntimeError(f"`godwit-bench replay` exited with code {process.returncode}")
            time.sleep(0.1)
        size = (cluster.get_resident_size() - initial_size) / session_count
    return f"{size / 1024:.1f} KiB per session, with {session_count} sessions"


def measure_records(cluster: Cluster, record_count: int) -> str:
    initial_size = cluster.get_resident_size()
    with start_benchmark(cluster, "hold", "--records", record_count) as process:
        assert process.stdout is not None
        if process.stdout.readline() != "ready\n":
            raise RuntimeError(f"`godwit-bench hold` exited with code {process.wait()}")
        size = (cluster.get_resident_size() - initial_size) / record_count
    return f"{size:.0f} B per record with one handle, with {record_count} records"


def run_churn_round(cluster: Cluster, index: int) -> None:
    """Two new sessions on different nodes share new files in a new directory. Half of the files
    are deleted; the logoff closes the others, which remain."""
    with (godwit.connect(cluster.config, node=index % NODE_COUNT) as writer,
          godwit.connect(cluster.config, node=(index + 1) % NODE_COUNT) as reader):
        writer.mkdir(SHARE, str(index))
        for file_index in range(FILES_PER_CHURN_ROUND):
            path = f"{index}/{file_index}"
            with writer.open(SHARE, f"{path}.tmp", "rwd", "rwd", "create") as output_file:
                output_file.write(0, b"x")
                output_file.rename(path)
                output_file.lock(0, 1)
                input_file = reader.open(SHARE, path, "r", "rwd")
                pending_lock = input_file.lock_async(0, 1)
            pending_lock.result()
            if file_index % 2:
                input_file.close()
                reader.delete(SHARE, path)
        reader.listdir(SHARE, str(index))


def measure_churn(cluster: Cluster, duration: int) -> str:
    start_time = time.monotonic()
    sizes: list[int] = []
    for round_index in itertools.count():
        elapsed_time = time.monotonic() - start_time
        if elapsed_time >= len(sizes) * duration / CHURN_SAMPLE_COUNT:
            sizes.append(cluster.get_resident_size())
            if len(sizes) > CHURN_SAMPLE_COUNT:
                break
        time.sleep(max(0.0, round_index / CHURN_ROUNDS_PER_SECOND - elapsed_time))
        run_churn_round(cluster, round_index)
    samples = " ".join(f"{size / 2**20:.1f}" for size in sizes)
    return (f"MiB every {duration / CHURN_SAMPLE_COUNT:g} s, over {2 * round_index} sessions and "
            f"{round_index * FILES_PER_CHURN_ROUND} files: {samples}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="0 skips a measurement.")
    parser.add_argument("--sessions", type=int, default=24_000)
    parser.add_argument("--records", type=int, default=1_000_000)
    parser.add_argument("--churn-seconds", type=int, default=600)
    arguments = parser.parse_args()
    for measure, size in ((measure_sessions, arguments.sessions),
                          (measure_records, arguments.records),
                          (measure_churn, arguments.churn_seconds)):
        if size > 0:
            with run_cluster() as cluster:
                print(measure(cluster, size), flush=True)


if __name__ == "__main__":
    main()
