"""The certificate of a removed node."""

import contextlib
import os
import signal
import socket
import ssl
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import godwit

from expected_failure import expect_failure, known_issue
from local_cluster import wait_until

pytestmark = known_issue


def receive_plain_text(listener, context):
    """Returns what the first client sends after its handshake."""
    data = b""
    connection, _ = listener.accept()
    connection.settimeout(5)
    with contextlib.suppress(OSError), context.wrap_socket(connection, server_side=True) as stream:
        while segment := stream.recv(4096):
            data += segment
    return data


def test_removed_node_receives_no_password(fresh_cluster):
    """A mock server has the certificate and the address of that node."""
    pid = fresh_cluster.get_node_status(2)["pid"]
    fresh_cluster.run_cli("--node", 0, "node", "remove", 2)
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, signal.SIGKILL)
    wait_until(lambda: not Path(f"/proc/{pid}").exists())
    node_directory = fresh_cluster.directory / "nodes/2"
    paths = tomllib.loads((node_directory / "godwitd.toml").read_text())["tls"]
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(node_directory / paths["certificate"],
                            node_directory / paths["private_key"])
    settings = tomllib.loads(fresh_cluster.config_path.read_text())
    host, port = settings["nodes"][2]["address"].rsplit(":", 1)
    with socket.create_server((host, int(port))) as listener, ThreadPoolExecutor() as executor:
        listener.settimeout(30)
        plain_text = executor.submit(receive_plain_text, listener, context)
        with contextlib.suppress(godwit.Error):
            fresh_cluster.connect(2, timeout=3)
    with expect_failure():
        assert settings["password"].encode() not in plain_text.result()
