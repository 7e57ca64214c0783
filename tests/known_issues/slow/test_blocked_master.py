"""A call of the recovery master that the storage never answers."""

import subprocess

from expected_failure import expect_failure, known_issue

pytestmark = known_issue


def test_drain_ends_beside_a_blocked_append(start_slow_cluster):
    cluster, storage = start_slow_cluster()
    with storage.add_rule("link", path="*cluster/log*", block=True, max_count=1) as rule:
        try:
            cluster.run_cli("--timeout", 10, "node", "drain", 1, check=False, timeout=45)
            has_ended = True
        except subprocess.TimeoutExpired:
            has_ended = False
        assert rule.get_fault_count() == 1
    with expect_failure():
        assert has_ended
