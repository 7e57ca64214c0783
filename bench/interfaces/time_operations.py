"""Times each operation through the C++ client, the Python client and the command line.

Prints a Markdown table. One client uses node 0 of a new 3-node cluster, one operation at a time.
"""

import functools
import resource
import statistics
import subprocess
import sys
import time
from collections.abc import Callable, Iterator, Sized
from typing import NamedTuple

import godwit
from local_cluster import SHARE, Cluster, run_cluster, run_program

FAST_REPEAT_COUNT = 200
COMMAND_REPEAT_COUNT = 15
SLOW_REPEAT_COUNT = 3
TRANSFER_SIZES = {"4 KiB": 4 << 10, "128 MiB": 128 << 20}
DIRECTORY_SIZES = (10, 100_000)
SLOW_OPERATIONS = ("start process", "write 128 MiB", "read 128 MiB", "list 100000")

# A name, and a function of the repetition's index.
Operation = tuple[str, Callable[[int], object]]


class Timing(NamedTuple):
    median_time: float
    mean_cpu_time: float


def check_size(result: Sized, expected_size: int) -> None:
    if len(result) != expected_size:
        raise RuntimeError(f"the result has size={len(result)}; expected {expected_size}")


def generate_python_operations(cluster: Cluster) -> Iterator[Operation]:
    yield "start process", lambda _: subprocess.run([sys.executable, "-c", "import godwit"],
                                                    check=True)
    yield "connect + close", lambda _: godwit.connect(cluster.config, node=0).close()
    with godwit.connect(cluster.config, node=0) as session:
        handle = session.open(SHARE, "python/file", "rw", disposition="create")

        def lock_and_unlock(_: int) -> None:
            handle.lock(0, 1)
            handle.unlock(0, 1)

        yield "open + close", lambda _: session.open(SHARE, "10/0").close()
        yield "lock + unlock", lock_and_unlock
        yield "stat", lambda _: session.stat(SHARE, "10/0")
        for label, size in TRANSFER_SIZES.items():
            data = b"x" * size
            yield f"write {label}", lambda _: handle.write(0, data)
            yield f"read {label}", lambda _: check_size(handle.read(0, size), size)
        for size in DIRECTORY_SIZES:
            yield f"list {size}", lambda _: check_size(session.listdir(SHARE, str(size)), size)
        yield "mkdir", lambda index: session.mkdir(SHARE, f"python/a{index}")
        yield "rename", lambda index: session.rename(SHARE, f"python/{index}", f"python/b{index}")
        yield "delete", lambda index: session.delete(SHARE, f"python/b{index}")
        yield "commit", lambda index: session.commit("python", put={b"%d" % index: b"value"})
        yield "get key", lambda index: check_size(session.get("python", b"%d" % index) or b"", 5)


def generate_command_operations(cluster: Cluster) -> Iterator[Operation]:
    """Each includes the start of a process and of a session."""
    run = functools.partial(run_program, "godwit", "--config", cluster.config, "--node", 0)
    directory = f"{SHARE}/cli"
    local_path = cluster.directory / "local-file"
    yield "start process", lambda _: run_program("godwit", "--version")
    yield "lock + unlock", lambda _: run("lock", f"{directory}/0", "--", "true")
    yield "stat", lambda _: run("stat", f"{SHARE}/10/0")
    for label, size in TRANSFER_SIZES.items():
        local_path.write_bytes(b"x" * size)
        yield f"write {label}", lambda _: run("put", local_path, f"{directory}/file")
        yield f"read {label}", lambda _: run("get", f"{directory}/file", local_path)
    for size in DIRECTORY_SIZES:
        yield f"list {size}", lambda _: run("ls", f"{SHARE}/{size}")
    yield "mkdir", lambda index: run("mkdir", f"{directory}/a{index}")
    yield "rename", lambda index: run("mv", f"{directory}/{index}", f"{directory}/b{index}")
    yield "delete", lambda index: run("rm", f"{directory}/b{index}")
    yield "commit", lambda index: run("db", "put", "cli", index, "value")
    yield "get key", lambda index: check_size(run("db", "get", "cli", index), 5)


def get_cpu_time() -> float:
    children = resource.getrusage(resource.RUSAGE_CHILDREN)
    return time.process_time() + children.ru_utime + children.ru_stime


def time_operations(operations: Iterator[Operation], repeat_count: int) -> dict[str, Timing]:
    timings = {}
    for name, operation in operations:
        durations = []
        start_cpu_time = get_cpu_time()
        for index in range(SLOW_REPEAT_COUNT if name in SLOW_OPERATIONS else repeat_count):
            start_time = time.perf_counter()
            operation(index)
            durations.append(time.perf_counter() - start_time)
        cpu_time = get_cpu_time() - start_cpu_time
        timings[name] = Timing(statistics.median(durations), cpu_time / len(durations))
    return timings


def time_cpp_operations(cluster: Cluster) -> dict[str, Timing]:
    lines = run_program("godwit-time-operations", cluster.config).decode().splitlines()
    rows = (line.split("\t") for line in lines)
    return {name: Timing(*map(float, times)) for name, *times in rows}


def create_files(cluster: Cluster) -> None:
    file_counts = {str(size): size for size in DIRECTORY_SIZES}
    file_counts |= dict.fromkeys(("cpp", "python", "cli"), FAST_REPEAT_COUNT)
    for name, file_count in file_counts.items():
        directory = cluster.directory / "storage" / SHARE / name
        directory.mkdir()
        for index in range(file_count):
            (directory / str(index)).touch(exist_ok=False)


def format_timing(timing: Timing | None) -> str:
    if timing is None:
        return ""
    return "{:g} ({:g})".format(*(float(f"{seconds * 1000:.3g}") for seconds in timing))


def main() -> None:
    with run_cluster() as cluster:
        create_files(cluster)
        columns = {
            "C++": time_cpp_operations(cluster),
            "Python": time_operations(generate_python_operations(cluster), FAST_REPEAT_COUNT),
            "Command": time_operations(generate_command_operations(cluster), COMMAND_REPEAT_COUNT)}
    print(f"| Median ms (client's CPU ms) | {' | '.join(columns)} |\n|---|--:|--:|--:|")
    for name in columns["Python"]:
        cells = (format_timing(timings.get(name)) for timings in columns.values())
        print(f"| {name} | {' | '.join(cells)} |")


if __name__ == "__main__":
    main()
