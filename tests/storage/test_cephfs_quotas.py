"""A directory quota of CephFS, through ceph-fuse."""

import os

import pytest

from local_cluster import wait_until
from quota_checks import MIB, add_writer, fill_share, get_space


@pytest.mark.parametrize("share_mode", ["", "rw"], ids=["buffered", "direct"])
def test_writes_stop_at_the_quota_of_the_share(start_ceph_cluster, connect, share_mode):
    cluster = start_ceph_cluster(1)
    cluster.share_directory.chmod(0o777)
    os.setxattr(cluster.share_directory, "ceph.quota.max_bytes", b"%d" % (4 * MIB))
    add_writer(cluster, "limited", 20001)
    assert get_space(cluster, "limited") == (4 * MIB, 4 * MIB)
    assert 0 < fill_share(cluster, connect, "limited", share_mode) <= 4 * MIB
    wait_until(lambda: get_space(cluster, "limited")[1] <= MIB)
