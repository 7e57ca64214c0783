"""Files whose attributes have more names than the 64 KiB that Linux can list."""

import contextlib
import os

import pytest

from smb.raw_client import Command, RawClient, Status, encode_create
from smb.samba_programs import get_credentials, get_smb_address

FILE_SYSTEM_LIMITATION = 0xC0000427
DISPOSITION_CLASS = 13


@pytest.fixture
def cluster(start_memory_cluster):
    cluster = start_memory_cluster()
    (cluster.share_directory / "plan").write_bytes(b"saved")
    try:
        os.setxattr(cluster.share_directory / "plan", "user.test", b"")
    except OSError as error:
        pytest.skip(f"tmpfs has no extended attributes: {error}")
    return cluster


@pytest.fixture
def client(cluster):
    with contextlib.closing(RawClient(get_smb_address(cluster, 0))) as client:
        assert client.log_on(*get_credentials(cluster)) == client.connect_tree() == Status.SUCCESS
        yield client


def test_stream_beyond_the_limit_is_refused_without_an_effect(cluster, client):
    for index in range(400):
        client.send_request(Command.CREATE, encode_create(f"plan:{index:0200}"))
        while (status := int.from_bytes(client.receive_frame()[8:12], "little")) == Status.PENDING:
            pass
        if status != Status.SUCCESS:
            break
    assert status == FILE_SYSTEM_LIMITATION
    keys = os.listxattr(cluster.share_directory / "plan")
    assert sum(key.startswith("user.DosStream.") for key in keys) == index > 250


def test_file_beyond_the_limit_is_usable_and_can_lose_streams(cluster, client, connect):
    path = cluster.share_directory / "plan"
    for index in range(300):
        os.setxattr(path, f"user.DosStream.{index:0200}:$DATA", b"\0")
    session = connect(cluster, 1)
    assert session.listdir("data") == ["plan"]
    with session.open("data", "plan") as file:
        assert file.read(0, 10) == b"saved"
    for index in range(10):
        file_id = client.open_file(f"plan:{index:0200}", "d")
        assert client.set_info(file_id, DISPOSITION_CLASS, b"\1") == Status.SUCCESS
        assert client.close_file(file_id) == Status.SUCCESS
    assert sum(key.startswith("user.DosStream.") for key in os.listxattr(path)) == 290
