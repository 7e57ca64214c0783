"""The analysis behind `scripts/benchmark.py --breakdown`."""

import runpy
import time
from pathlib import Path

import pytest

time_breakdown = runpy.run_path(Path(__file__).parents[2] / "scripts/time_breakdown.py")


@pytest.mark.parametrize("call_chain, expected_activity", [
    ("ffff tcp_sendmsg\nffff __x64_sys_sendto\n10ab __send", "sending"),
    ("ffff exc_page_fault\nffff __x64_sys_pwrite64", "storage"),
    ("ffff __x64_sys_readlinkat", "storage"),
    ("ffff __arm64_sys_epoll_pwait2", "polling"),
    ("ffff exc_page_fault\n3ad9 operator new", "memory"),
    ("3ad9 godwit::SendMessage", "computing")])
def test_a_sample_is_classified_by_its_system_call(call_chain, expected_activity):
    assert time_breakdown["classify_sample"](call_chain) == expected_activity


def test_slow_requests_are_charged_to_the_stall_of_their_node(tmp_path, monkeypatch):
    breakdown = time_breakdown["TimeBreakdown"]([100, 101, 102], tmp_path)
    for phase, start_seconds in (("measurement", 1), ("clean-up", 2)):
        monkeypatch.setattr(time, "monotonic", lambda: start_seconds)
        breakdown.start_phase(phase)
    monkeypatch.undo()
    with breakdown.history_path.open("w") as history:
        for send_ms in range(1000, 1100, 5):
            for client in range(3):
                kind, latency_ms = ("lock", 50) if (client, send_ms) == (2, 1095) else ("stat", 1)
                print(f"{kind} client={client} status=SUCCESS send_ms={send_ms} "
                      f"end_ms={send_ms + latency_ms}", file=history)
        print("lock client=0 queued=true status=SUCCESS send_ms=1000 end_ms=1900", file=history)
        print("close client=0 status=SUCCESS send_ms=2000 end_ms=2900", file=history)
    assert list(breakdown.describe_requests("measurement")) == [
        "measurement: end_s=0.1/0.14/0.14 requests=20/20/20 p50_ms=1/1/1 p99_ms=1/50/50",
        "p50/p99 in ms: all=1.00/50.0 stat=1.00/1.0 lock=50.00/50.0",
        "slowest 1%: lock=100%; own_node_stalled=100%"]
