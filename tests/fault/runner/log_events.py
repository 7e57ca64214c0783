"""Completes the fault file with what only the nodes' logs show."""

import contextlib
import json
import re
import threading
from typing import NamedTuple

from .programs import read_boot_clock

POLL_INTERVAL = 0.1
RECOVERY_PATTERN = re.compile(r" (view: generation=|suspecting node |recovery complete: )")
VIEW_PATTERN = re.compile(r" view: generation=(\d+) .* evicted=\[(.*)\]")
MOVE_PATTERN = re.compile(r" (?:handed sessions over: destination=(\d+)|releasing public address )")
ADDRESS_PATTERN = re.compile(r" took public address (\S+)")
HANDOVER_PATTERN = re.compile(r" handed SMB connections over: destination=(\d+)")
RELEASE_PATTERN = re.compile(r" releasing public address (\S+)")

# A move is logged at its end, which follows its start by at most the handover's timeout.
MAX_MOVE_TIME_NS = 5 * 10**9


class LogEvent(NamedTuple):
    """A line that was written between the two times. Its own is unusable, as clocks can step."""

    start_ns: int
    end_ns: int
    node_id: int
    line: str


@contextlib.contextmanager
def record_log_events(nodes, addresses, fault_path):
    """Follows the logs during the block. `addresses` are the public ones, in configured order."""
    is_stopped = threading.Event()
    events = []

    def follow_logs(logs):
        start_ns = read_boot_clock()
        while not is_stopped.wait(POLL_INTERVAL):
            read_ns = read_boot_clock()
            for node, log in zip(nodes, logs):
                lines = log.read().decode(errors="replace").splitlines()
                end_ns = read_boot_clock()
                events.extend(LogEvent(start_ns, end_ns, node.id, line) for line in lines)
            start_ns = read_ns

    with contextlib.ExitStack() as stack:
        logs = [stack.enter_context((node.directory / "godwitd.log").open("a+b")) for node in nodes]
        thread = threading.Thread(target=follow_logs, args=(logs,))
        thread.start()
        try:
            yield
        finally:
            is_stopped.set()
            thread.join()
    faults = [json.loads(line) for line in fault_path.read_text().splitlines()]
    for fault in faults:
        fault["addresses"] = sorted(map(addresses.index, find_held_addresses(fault, events)))
    entries = [*faults, *list_recoveries(events), *list_evictions(events), *list_moves(events)]
    entries += [entry for node in nodes for entry in list_restarts(node, events)]
    fault_path.write_text("".join(json.dumps(entry) + "\n" for entry in entries))


def list_address_gains(events):
    """Yields (event, node_id, address). A destination has the address's connections before it takes
    the address, and only their source logs that."""
    destinations = {}  # By source.
    for event in events:
        if match := ADDRESS_PATTERN.search(event.line):
            yield event, event.node_id, match[1]
        elif match := HANDOVER_PATTERN.search(event.line):
            destinations[event.node_id] = int(match[1])
        elif (match := RELEASE_PATTERN.search(event.line)) and event.node_id in destinations:
            yield event, destinations.pop(event.node_id), match[1]


def find_held_addresses(fault, events):
    """Returns the public addresses that the nodes of `fault` may have held during it."""
    node_ids = {*fault["nodes"], *fault.get("smb_nodes", ()), *fault.get("storage_nodes", ())}
    gain_times, gained_addresses = {}, set()
    for event, node_id, address in list_address_gains(events):
        is_gained = node_id in node_ids
        if event.end_ns >= fault["start_ns"]:
            if is_gained and event.start_ns <= fault.get("stop_ns", fault["end_ns"]):
                gained_addresses.add(address)
        elif is_gained:
            gain_times[address] = event.end_ns
        elif address in gain_times and event.start_ns > gain_times[address]:
            del gain_times[address]
    return gain_times.keys() | gained_addresses


def list_recoveries(events):
    """A drain or a false suspicion also causes one."""
    times = {event[:2] for event in events if RECOVERY_PATTERN.search(event.line)}
    return [
        {"name": "recovery", "is_recovery": True, "start_ns": start_ns, "end_ns": end_ns}
        for start_ns, end_ns in sorted(times)
    ]


def list_evictions(events):
    """Returns an entry for each time from a node's eviction until it is declared dead."""
    entries, open_entries, last_generation = [], {}, 0
    for event in events:
        for entry in open_entries.values():
            entry["end_ns"] = event.end_ns
        match = VIEW_PATTERN.search(event.line)
        if not match or int(match[1]) <= last_generation:
            continue
        last_generation = int(match[1])
        node_ids = {int(text) for text in re.findall(r"\d+", match[2])}
        for node_id in node_ids - open_entries.keys():
            entry = {"name": "eviction", "is_recovery": True, "evicted_nodes": [node_id]}
            open_entries[node_id] = entry | {"start_ns": event.start_ns, "end_ns": event.end_ns}
            entries.append(open_entries[node_id])
        open_entries = {node_id: open_entries[node_id] for node_id in node_ids}
    return entries


def list_moves(events):
    return [
        make_move("move", event.start_ns - MAX_MOVE_TIME_NS, event.end_ns)
        | ({"destination": int(match[1])} if match[1] else {})
        for event in events
        if (match := MOVE_PATTERN.search(event.line))
    ]


def list_restarts(node, events):
    """A node refuses connections from its exit until it has completed its first recovery."""
    recoveries = [
        event for event in events if event.node_id == node.id and "recovery complete" in event.line
    ]
    return [
        make_move("restart", exit_ns, end_times[0])
        for exit_ns in node.exit_times
        if (end_times := [event.end_ns for event in recoveries if event.start_ns > exit_ns])
    ]


def make_move(name, start_ns, end_ns):
    return {"name": name, "is_move": True, "start_ns": start_ns, "end_ns": end_ns}
