"""A storage outage that begins between the steps of a connection move."""

from expected_failure import expect_failure, known_issue
from test_limit_sweep import run_sweep

pytestmark = known_issue

OUTAGE_DURATION = 15  # Linux retransmits a segment after about 13 s, and next after 26 s.


def test_moved_clients_continue_at_the_end_of_an_outage(fuse_support):
    results = run_sweep("--desktops=20", "--handles=40", "--users=3", "--storage=20",
                        "--edit-interval=1", f"--outage={OUTAGE_DURATION}", "drain@10", "drain@12")
    assert len(results) == 2
    with expect_failure():
        assert max(result["max_latency_s"] for result in results) < OUTAGE_DURATION + 5
