"""Runs each fault and each command on a cluster with a loaded node, and checks the promises.

Every handle and lock must survive unless the manual allows its end, a dead node's locks must be
released within 15 s, and no healthy node may be evicted. It prints one line of JSON per event.
On FUSE, EVENT@N starts a storage outage at the event's call with index N on the cluster log.
Run it as root. The exit status is 1 after a violation or a delay.
"""

import argparse
import asyncio
import json
import os
import random
import resource
import shutil
import signal
import sys
from pathlib import Path
from time import monotonic

sys.dont_write_bytecode = True
TEST_DIRECTORY = Path(__file__).resolve().parents[1]
os.environ.setdefault("GODWIT_BUILD", str(
    TEST_DIRECTORY.parent / "build" / os.environ.get("PRESET", "release")))
sys.path += [str(TEST_DIRECTORY / name) for name in ("integration", "promises", "storage")]

from desktop_load import DesktopLoad  # noqa: E402
from limit_cluster import start_limit_cluster  # noqa: E402
from limit_events import LimitEvents  # noqa: E402

DESKTOP_TIMEOUT = 60  # Seconds after which Windows gives up a request.
FENCE_PATTERN = r"running the fence agent for node (\d+)"
BACKUP_DELAY = 3.5  # After it, each durable handle has all its backups.


def check_nodes(events, start_time):
    cluster, load = events.cluster, events.load
    for node_id in cluster.list_evicted_ids(start_time) - events.failed_node_ids:
        if node_id not in events.stopped_node_ids:
            load.report_violation(f"node {node_id} was evicted")
    for event_time, _, node_id in cluster.list_log_events(FENCE_PATTERN):
        if event_time >= start_time and int(node_id) not in events.failed_node_ids:
            load.report_violation(f"node {node_id} was fenced")
    for node in cluster.nodes:
        for exit_time, code in node.exits:
            if exit_time >= start_time and node.id not in (
                    events.failed_node_ids | events.stopped_node_ids):
                load.report_violation(f"node {node.id} exited with {code}")


async def run_event(load, name, options):
    """Returns the event's result. If that has `is_fatal`, the cluster has not recovered."""
    cluster, result = load.cluster, {"event": name}
    events = LimitEvents(load, options.outage)
    load.reset_results()
    start_time = monotonic()
    load.start_waiters()
    load.is_active = True
    await asyncio.sleep(BACKUP_DELAY)
    cluster.storage.take_call_counts()
    event_time = monotonic()
    event_name, _, step_index = name.partition("@")
    outage = asyncio.create_task(events.stall_at_step(int(step_index))) if step_index else None
    try:
        try:
            await getattr(events, f"run_{event_name}")()
        except RuntimeError as error:
            load.report_violation(str(error))
        load.record_maximum("event_s", monotonic() - event_time)
        await asyncio.to_thread(cluster.wait_until_settled)
        if outage and "outage_step" in load.statistics:
            await outage
        elif outage:
            outage.cancel()  # The event has fewer steps.
        load.is_active = False
        await load.wait_until_idle()
        load.record_maximum("settled_s", monotonic() - event_time)
        result["storage_calls"] = dict(cluster.storage.take_call_counts())
        for desktop in load.desktops:
            load.record_maximum("max_latency_s", desktop.client.max_latency)
        outage_duration = options.outage if outage or "stall" in name else 0
        if load.statistics["max_latency_s"] > DESKTOP_TIMEOUT + outage_duration:
            load.report_delay(f"a request took over {DESKTOP_TIMEOUT} s")
        with cluster.storage.suspend_delay():
            await load.check_state()
    except Exception as error:
        load.report_violation(f"the cluster has not recovered: {error!r}"[:600])
        result["is_fatal"] = True
    check_nodes(events, start_time)
    return result | {"violations": load.violations, "delays": load.delays, **load.statistics,
                     "load_average": round(os.getloadavg()[0])}


async def run_events(cluster, names, options):
    load = DesktopLoad(cluster, options.desktops, options.handles, options.users,
                       options.edit_interval)
    with cluster.storage.suspend_delay():
        await load.start_desktops()
    is_correct = True
    for name in names:
        result = await run_event(load, name, options)
        print(json.dumps(result), flush=True)
        is_correct &= not result["violations"] and not result["delays"]
        if "is_fatal" in result:
            break
    return is_correct


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("events", nargs="*", help=f"default: {' '.join(LimitEvents.list_names())}")
    parser.add_argument("--storage", default="5", help="milliseconds per call, or cephfs")
    parser.add_argument("--desktops", type=int, default=1250, help="of the loaded node")
    parser.add_argument("--handles", type=int, default=5000, help="of the loaded node")
    parser.add_argument("--users", type=int, default=12, help="the desktops take them in turn")
    parser.add_argument("--edit-interval", type=float, default=10,
                        help="mean seconds between two edits of one desktop")
    parser.add_argument("--set", action="append", default=[], help="a setting of every node")
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--single-host", action="store_true", help="one mount, `process` fencing")
    parser.add_argument("--outage", type=float, default=60, help="seconds of a storage outage")
    parser.add_argument("--sample", type=int, help="runs only so many events, in random order")
    parser.add_argument("--seed", type=int, default=0, help="selects the sample")
    parser.add_argument("--log-directory", type=Path, help="receives the nodes' logs")
    return parser.parse_args()


def main():
    options = parse_options()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Stops the storage's servers too.
    names = options.events or LimitEvents.list_names()
    if options.sample:
        names = random.Random(options.seed).sample(names, options.sample)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with start_limit_cluster(options.storage, options.nodes, options.single_host,
                             options.set) as cluster:
        try:
            return 0 if asyncio.run(run_events(cluster, names, options)) else 1
        finally:
            for node in cluster.nodes if options.log_directory else ():
                options.log_directory.mkdir(parents=True, exist_ok=True)
                shutil.copy(node.directory / "godwitd.log",
                            options.log_directory / f"{node.id}.log")


if __name__ == "__main__":
    sys.exit(main())
