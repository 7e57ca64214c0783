"""Seeds that show rows of docs/known-issues.md.

A change of the server's timing changes what a seed does. If one passes without a fix, find another.
"""

import pytest

from local_cluster import run_program


def check_seed(seed):
    result = run_program("godwit-sim", "--seed", seed, check=False)
    assert result.returncode == 0, result.stdout[-1000:] + result.stderr[-1000:]


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="a report has claims for a takeover that this node does not have")
def test_node_that_catches_up_with_several_views_does_not_abort():
    check_seed(561082071)
