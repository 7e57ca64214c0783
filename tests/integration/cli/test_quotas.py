"""The errors of `godwit quota` and of scheduled snapshots. tests/storage and tests/kernel have
storage that supports them."""

import os

import pytest


@pytest.mark.parametrize("arguments, message", [
    (("quota", "set", "data", "1G"), "enforces no quotas of directories"),
    (("quota", "set", "data/absent", "1G"), 'path="absent": OBJECT_NAME_NOT_FOUND'),
    (("quota", "set", "data/../cluster", "1G"), "OBJECT_PATH_SYNTAX_BAD"),
    (("quota", "set", "absent", "1G"), 'share="absent" does not exist'),
    (("quota", "list", "absent"), 'share="absent" does not exist'),
    (("quota", "set", "data", "8000P"), "limit_bytes="),
    *((("quota", "set", "data", size), f'SIZE "{size}" is invalid')
      for size in ("", "G", "1.5G", "1X", "1GG", "99999P")),
    (("share", "set", "data", "--hourly-snapshots", 24), "only CephFS has scheduled snapshots"),
    (("share", "set", "data", "--recycle-days", 9999), "recycle_days=9999 is invalid")])
def test_refusal_names_its_cause(cluster, arguments, message):
    result = cluster.run_cli(*arguments, check=False)
    assert result.returncode != 0 and message in result.stderr
    assert ".godwit:quotas" not in os.listdir(cluster.share_directory)


def test_share_without_quotas_lists_none(cluster):
    assert cluster.run_cli("quota", "list", "data", "--json").stdout == "[]\n"
