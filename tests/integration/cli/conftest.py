import subprocess
import tomllib

import pytest

from local_cluster import get_program_path
from protocol.tcp_proxy import TcpProxy


@pytest.fixture
def remote_directory(test_directory):
    """A new, empty directory of the shared cluster, as SHARE/PATH."""
    return f"data/{test_directory}"


@pytest.fixture
def storage_directory(cluster, test_directory):
    """The same directory on the storage."""
    return cluster.share_directory / test_directory


@pytest.fixture
def start_cli(exit_stack):
    """A function (config_path, *arguments) that starts `godwit` with pipes for its streams."""

    def start_process(config_path, *arguments, stderr=subprocess.PIPE):
        process = exit_stack.enter_context(subprocess.Popen(
            [get_program_path("godwit"), "--config", config_path, *map(str, arguments)],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=stderr, bufsize=0))
        exit_stack.callback(process.kill)
        return process

    return start_process


@pytest.fixture
def proxy(cluster, tmp_path):
    """A proxy for node 0. Its `config_path` names no other address."""
    config = tomllib.loads(cluster.config_path.read_text())
    host, port = config["nodes"][0]["address"].split(":")
    tcp_proxy = TcpProxy((host, int(port)))
    tcp_proxy.config_path = tmp_path / "proxy.toml"
    tcp_proxy.config_path.write_text(f"""
        user = "{config['user']}"
        password = "{config['password']}"
        ca_file = "{cluster.directory / config['ca_file']}"
        public_addresses = ["127.0.0.1:{tcp_proxy.port}"]""")
    yield tcp_proxy
    tcp_proxy.close()
