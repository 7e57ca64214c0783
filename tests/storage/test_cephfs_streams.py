"""Named streams on CephFS, which limits a file's extended attributes to 64 KiB."""

import contextlib

from smb.raw_client import RawClient, Status
from smb.samba_programs import get_credentials, get_smb_address


def test_stream_of_more_than_half_the_limit_can_be_changed(start_ceph_cluster):
    cluster = start_ceph_cluster(1)
    with contextlib.closing(RawClient(get_smb_address(cluster, 0))) as client:
        assert client.log_on(*get_credentials(cluster)) == client.connect_tree() == Status.SUCCESS
        file_id = client.open_file("file:stream")
        assert client.write_data(file_id, 0, bytes(40000)) == Status.SUCCESS
        assert client.write_data(file_id, 0, b"x") == Status.SUCCESS
