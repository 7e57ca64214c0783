"""Project quotas match a model, on XFS."""

import pytest

from mounts import STORAGE_MOUNT_POINT
from quota_sweep import SEEDS, QuotaSweep


@pytest.mark.timeout(600)
@pytest.mark.parametrize("seed", SEEDS)
def test_quotas_match_a_model(start_guests, start_guest_cluster, connect, seed):
    (guest,) = start_guests(1)
    guest.run(f"""
        modprobe -a loop xfs
        mkdir -p {STORAGE_MOUNT_POINT}
        truncate -s 320M /srv/image
        mkfs.xfs -q /srv/image
        mount -o loop,prjquota /srv/image {STORAGE_MOUNT_POINT}
    """)
    cluster = start_guest_cluster([guest])
    sessions = [connect(cluster, timeout=60)]
    QuotaSweep(cluster, sessions, f"{STORAGE_MOUNT_POINT}/data", is_cephfs=False).run(seed)
