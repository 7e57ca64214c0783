"""What an observer of the network sees of a client that has its default settings."""

import contextlib
import socket
from concurrent.futures import ThreadPoolExecutor

import pytest

from smb.raw_client import SigningClient, Status
from smb.samba_programs import get_credentials, get_smb_address, run_smbclient

CONTENT = b"the content of the file\n" * 100


def forward_bytes(source, destination):
    """Returns the bytes, once `source` has closed."""
    forwarded = b""
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            forwarded += data
            destination.sendall(data)
        destination.shutdown(socket.SHUT_WR)
    return forwarded


def capture_copy(cluster, directory, *arguments):
    """Puts and gets a file through a relay. Returns the bytes of both directions."""
    (directory / "input").write_bytes(CONTENT)
    host, port = get_smb_address(cluster).rsplit(":", 1)
    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor(2) as pool:
        listener.settimeout(30)
        output = pool.submit(run_smbclient, cluster,
                             f"put {directory}/input file; get file {directory}/output", *arguments,
                             address=f"127.0.0.1:{listener.getsockname()[1]}")
        with listener.accept()[0] as client, socket.create_connection((host, port)) as server:
            responses = pool.submit(forward_bytes, server, client)
            streams = forward_bytes(client, server), responses.result()
    assert (directory / "output").read_bytes() == CONTENT, output.result()
    return streams


@pytest.mark.parametrize("dialect", ["SMB3_00", "SMB3_02", "SMB3_11"])
def test_smb_3_is_encrypted_by_default(cluster, test_directory, tmp_path, dialect):
    for stream in capture_copy(cluster, tmp_path, "-D", test_directory, "-m", dialect):
        assert len(stream) > len(CONTENT) and b"content" not in stream


@pytest.mark.parametrize("dialect, algorithm", [
    ("SMB3_02", "AES-128-CMAC"), ("SMB3_11", "AES-128-CMAC"), ("SMB3_11", "HMAC-SHA256")])
def test_optional_encryption_leaves_signing(start_cluster, tmp_path, dialect, algorithm):
    cluster = start_cluster(1, arguments=["--set", "smb.encryption=optional"])
    option = f"--option=client smb3 signing algorithms={algorithm}"
    for stream in capture_copy(cluster, tmp_path, option, "-m", dialect):
        assert CONTENT in stream


@pytest.mark.parametrize("capabilities, expected",
                         [(0, Status.SUCCESS), (0x40, Status.ACCESS_DENIED)])
def test_signing_suffices_only_for_a_client_that_cannot_encrypt(cluster, capabilities, expected):
    with contextlib.closing(SigningClient(get_smb_address(cluster))) as client:
        client.capabilities = capabilities
        assert client.log_on(*get_credentials(cluster)) == Status.SUCCESS
        assert client.connect_tree() == expected
