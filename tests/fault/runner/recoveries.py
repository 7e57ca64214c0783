"""Records when the nodes begin a recovery, which a drain or a false suspicion also causes."""

import contextlib
import json
import re
import threading

from .programs import read_boot_clock

POLL_INTERVAL = 0.1
RECOVERY_PATTERN = re.compile(rb" (view: generation=|suspecting node |recovery complete: )")
VIEW_PATTERN = re.compile(rb" view: generation=(\d+) .* evicted=\[(\d?)")


@contextlib.contextmanager
def record_recoveries(nodes, fault_path):
    """Follows the logs during the block. Their own times are unusable, since clocks can step."""
    is_stopped = threading.Event()
    intervals = []

    def follow_logs(logs):
        start_ns = read_boot_clock()
        generation, has_evicted_node = 0, False
        while not is_stopped.wait(POLL_INTERVAL):
            read_ns = read_boot_clock()
            text = b"".join(log.read() for log in logs)
            views = [(int(number), bool(node_id)) for number, node_id in VIEW_PATTERN.findall(text)]
            generation, has_evicted_node = max([(generation, has_evicted_node), *views])
            # The recovery from a failure lasts until that node is declared dead.
            if has_evicted_node or RECOVERY_PATTERN.search(text):
                intervals.append({"start_ns": start_ns, "end_ns": read_boot_clock()})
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
    with fault_path.open("a") as file:
        for interval in intervals:
            print(json.dumps({"name": "recovery", "is_recovery": True, **interval}), file=file)
