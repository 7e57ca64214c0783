"""A failure says whether a change can have been applied."""

import errno

import pytest

import godwit


def test_storage_error_says_that_the_outcome_is_unknown(start_slow_cluster, connect):
    cluster, storage = start_slow_cluster(1)
    with storage.add_rule("mkdir", path="data/*", error=errno.EIO):
        result = cluster.run_cli("mkdir", "data/first", check=False)
        with pytest.raises(godwit.Error, match="may have been applied"):
            connect(cluster).mkdir("data", "second")
    assert result.returncode == 1 and "may have been applied" in result.stderr
