"""A last-write time that a handle has set before it writes."""

import pytest


@pytest.mark.parametrize("cluster_fixture", ["start_cluster", "start_ceph_cluster"])
def test_time_survives_writes_a_move_and_the_close(request, connect, cluster_fixture):
    cluster = request.getfixturevalue(cluster_fixture)(2)
    time = 1_500_000_000 * 10**9
    with connect(cluster, 1).open("data", "copy", "wm", "", "create") as file:
        file.set_info(modification_time=time)
        file.write(0, bytes(1 << 20))
        cluster.run_cli("node", "drain", 1)
        for offset in range(3):
            file.write(offset, b"x")
    assert connect(cluster, 0).stat("data", "copy").modification_time == time
