"""Measures where the nodes' time goes during a workload, and which requests are the slowest."""

import collections
import contextlib
import re
import statistics
import subprocess
import time
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from threading import Event
from typing import NamedTuple

SAMPLES_PER_SECOND = 199
# A pass over all threads takes at most a fifth of one core.
THREAD_PASS_PAUSE_FACTOR = 4
MIN_THREAD_PASS_PAUSE_SECONDS = 0.05
# The activity of a sample in each system call. All other calls are those of the storage.
SYSTEM_CALL_ACTIVITIES = {
    "sending": "send.*",
    "receiving": "recv.*|accept4",
    "polling": "epoll.*|sched_yield",
    "waking": "futex|write|read|timerfd.*|clone3?|exit",
    "memory": "madvise|mmap|munmap|mprotect|brk"}
ACTIVITIES = ("computing", *SYSTEM_CALL_ACTIVITIES, "storage", "awaiting_core", "awaiting_storage")
# The kernel functions in which a thread waits for work, not for the storage.
IDLE_WAIT_CHANNELS = re.compile("^0$|futex|poll|timerfd|wait_intr|sigtimedwait|nanosleep")
STALL_PERIOD_MS = 5
STALL_FACTOR = 3  # Of a period's median latency over the whole measurement's.
HISTORY_LINE = re.compile(r"(\w+) client=(\d+) .*send_ms=(\S+) end_ms=(\S+)")


class Activity(NamedTuple):
    process_id: int
    thread_name: str
    name: str  # One of ACTIVITIES.


class Request(NamedTuple):
    kind: str
    node_index: int
    send_ms: float
    latency_ms: float


def get_percentile(values: Iterable[float], percent: int) -> float:
    ordered = sorted(values)
    return ordered[(len(ordered) * percent + 99) // 100 - 1]


def format_spread(values: Iterable[float]) -> str:
    """Returns the values of the median node, of the 90th percentile and of the last."""
    ordered = sorted(values)
    return "/".join(f"{round(get_percentile(ordered, percent), 2):g}" for percent in (50, 90, 100))


def format_shares(counts: collections.Counter[str]) -> str:
    return " ".join(f"{name}={100 * count / counts.total():.0f}%"
                    for name, count in counts.most_common() if 200 * count >= counts.total())


def classify_sample(call_chain: str) -> str:
    if call := re.search(r"__(?:x64|arm64)_sys_(\w+)", call_chain):
        return next((activity for activity, pattern in SYSTEM_CALL_ACTIVITIES.items()
                     if re.fullmatch(pattern, call[1])), "storage")
    return "memory" if "page_fault" in call_chain else "computing"


def read_running_times(profile_path: Path) -> collections.Counter[Activity]:
    """Returns microseconds, for all processes of the host."""
    text = subprocess.check_output(
        ["perf", "script", "--input", profile_path, "--fields", "comm,pid,ip,sym"], text=True,
        stderr=subprocess.DEVNULL)
    times = collections.Counter[Activity]()
    for sample in text.strip().split("\n\n"):
        heading, _, call_chain = sample.strip().partition("\n")
        thread_name, process_id = heading.rsplit(maxsplit=1)
        times[Activity(int(process_id), thread_name, classify_sample(call_chain))] += (
            10**6 // SAMPLES_PER_SECOND)
    return times


def read_threads(process_ids: list[int]) -> Iterator[tuple[int, Path, str, int, str]]:
    """Yields each thread's process, directory, name, run queue delay in us, and wait channel."""
    for process_id in process_ids:
        for thread in Path(f"/proc/{process_id}/task").glob("*"):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                yield (process_id, thread, (thread / "comm").read_text().strip(),
                       int((thread / "schedstat").read_text().split()[1]) // 1000,
                       (thread / "wchan").read_text())


def measure_waiting_times(process_ids: list[int], stop: Event) -> collections.Counter[Activity]:
    """Returns microseconds. A thread that exits loses its delay since the previous pass."""
    times = collections.Counter[Activity]()
    pass_time, start_cpu_time = time.monotonic(), time.thread_time()
    delays = {thread: delay for _, thread, _, delay, _ in read_threads(process_ids)}
    while not stop.wait(max(THREAD_PASS_PAUSE_FACTOR * (time.thread_time() - start_cpu_time),
                            MIN_THREAD_PASS_PAUSE_SECONDS)) or not times:
        previous_time, pass_time, start_cpu_time = pass_time, time.monotonic(), time.thread_time()
        for process_id, thread, name, delay, wait_channel in read_threads(process_ids):
            times[Activity(process_id, name, "awaiting_core")] += delay - delays.get(thread, 0)
            delays[thread] = delay
            if not IDLE_WAIT_CHANNELS.search(wait_channel):
                times[Activity(process_id, name, "awaiting_storage")] += round(
                    1e6 * (pass_time - previous_time))
    return times


def read_requests(history_path: Path, node_count: int) -> Iterator[Request]:
    """Omits the lock requests that waited for another client."""
    with history_path.open() as history:
        for line in history:
            if "queued=true" not in line and (fields := HISTORY_LINE.match(line)):
                kind = "create" if "created=true" in line else fields[1]
                yield Request(kind, int(fields[2]) % node_count, float(fields[3]),
                              float(fields[4]) - float(fields[3]))


def group_latencies(requests: Sequence[Request],
                    keys: Iterable[object]) -> dict[object, list[float]]:
    groups = collections.defaultdict(list)
    for request, key in zip(requests, keys):
        groups[key].append(request.latency_ms)
    return groups


def describe_phase(requests: Sequence[Request], start_ms: float) -> str:
    nodes = group_latencies(requests, (request.node_index for request in requests)).values()
    end_times = {request.node_index: request.send_ms + request.latency_ms - start_ms
                 for request in sorted(requests, key=lambda item: item.send_ms + item.latency_ms)}
    return (f"end_s={format_spread(end_ms / 1000 for end_ms in end_times.values())} "
            f"requests={format_spread(map(len, nodes))} "
            f"p50_ms={format_spread(map(statistics.median, nodes))} "
            f"p99_ms={format_spread(get_percentile(node, 99) for node in nodes)}")


def describe_slowest_requests(requests: Sequence[Request]) -> Iterator[str]:
    """A slow request is charged to a stall if most others of its period were slow too."""
    latencies = [request.latency_ms for request in requests]
    median, threshold = statistics.median(latencies), get_percentile(latencies, 99)
    periods = [request.send_ms // STALL_PERIOD_MS for request in requests]
    node_periods = [(period, request.node_index) for period, request in zip(periods, requests)]
    period_latencies = group_latencies(requests, periods) | group_latencies(requests, node_periods)
    stalls = {key for key, values in period_latencies.items()
              if statistics.median(values) > STALL_FACTOR * median}
    kinds, causes = collections.Counter[str](), collections.Counter[str]()
    for request, key in zip(requests, node_periods):
        if request.latency_ms >= threshold:
            kinds[request.kind] += 1
            causes["all_nodes_stalled" if key[0] in stalls else
                   "own_node_stalled" if key in stalls else "alone"] += 1
    groups = {"all": latencies} | group_latencies(requests, (request.kind for request in requests))
    yield "p50/p99 in ms: " + " ".join(
        f"{kind}={statistics.median(values):.2f}/{get_percentile(values, 99):.1f}"
        for kind, values in groups.items())
    yield f"slowest 1%: {format_shares(kinds)}; {format_shares(causes)}"


class TimeBreakdown:
    """Needs root and `perf`. It keeps its files in `directory`."""

    def __init__(self, process_ids: list[int], directory: Path) -> None:
        self.history_path = directory / "history"  # For `godwit-bench --history`.
        self._profile_path = directory / "perf.data"
        self._process_ids = process_ids
        self._phase_starts_ms: dict[str, float] = {}
        self._waiting_times = collections.Counter[Activity]()

    def start_phase(self, name: str) -> None:
        self._phase_starts_ms[name] = 1000 * time.monotonic()

    def record_activities(self, stop: Event) -> None:
        with subprocess.Popen(
                ["perf", "record", "--all-cpus", "-g", "--event", "cpu-clock", "--freq",
                 str(SAMPLES_PER_SECOND), "--quiet", "--no-buildid", "--output",
                 self._profile_path, "cat"], stdin=subprocess.PIPE):
            self._waiting_times = measure_waiting_times(self._process_ids, stop)

    def describe_activities(self, request_count: int) -> Iterator[str]:
        host_times = collections.Counter[str]()
        thread_times = collections.defaultdict[str, collections.Counter[str]](collections.Counter)
        node_times = collections.Counter[int]()
        running_times = read_running_times(self._profile_path)
        for (process_id, thread_name, _), duration in running_times.items():
            if process_id in self._process_ids:
                host_times["nodes"] += duration
                node_times[process_id] += duration
            else:
                host_times[thread_name if process_id else "idle"] += duration
        for (process_id, thread_name, name), duration in (
                running_times + self._waiting_times).items():
            if process_id in self._process_ids:
                thread_times[thread_name][name] += duration
        yield (f"host: {format_shares(host_times)}; "
               f"node_cpu_s={format_spread(duration / 1e6 for duration in node_times.values())}")
        for thread_name, times in sorted(thread_times.items()):
            if times.total() >= request_count:
                yield f"{thread_name} threads, us per request: " + " ".join(
                    f"{name}={times[name] / request_count:.1f}" for name in ACTIVITIES
                    if times[name])

    def describe_requests(self, measured_phase: str) -> Iterator[str]:
        """A request belongs to the phase in which it was sent."""
        requests = list(read_requests(self.history_path, len(self._process_ids)))
        starts_ms = list(self._phase_starts_ms.values())
        for name, start_ms, end_ms in zip(self._phase_starts_ms, starts_ms, starts_ms[1:]):
            if phase := [request for request in requests if start_ms <= request.send_ms < end_ms]:
                yield f"{name}: {describe_phase(phase, start_ms)}"
                if name == measured_phase:
                    yield from describe_slowest_requests(phase)
                    return
