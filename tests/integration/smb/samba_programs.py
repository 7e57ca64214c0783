"""Runs Samba's client programs against a cluster."""

import contextlib
import os
import subprocess
import tomllib

from protocol.tcp_proxy import TcpProxy


def get_credentials(cluster):
    configuration = tomllib.loads(cluster.config_path.read_text())
    return configuration["user"], configuration["password"]


def get_smb_address(cluster, node_id=0):
    return cluster.get_node_status(node_id)["smb_address"]


def run_samba_program(program, cluster, *arguments, address=None, credentials=None, share="data"):
    """The result's `stdout` includes the standard error."""
    host, port = (address or get_smb_address(cluster)).rsplit(":", 1)
    user = "%".join(credentials or get_credentials(cluster))
    options = ["-s", "/dev/null", "-U", user]
    with contextlib.ExitStack() as stack:
        if program == "smbcacls":  # It has no option for the port.
            target_address = (host, int(port))
            host = "127.{}.{}.{}".format(*(1 + byte % 254 for byte in os.urandom(3)))
            stack.callback(TcpProxy(target_address, (host, 445)).close)
        else:
            options += ["-p", port]
        return subprocess.run([program, *options, f"//{host}/{share}", *arguments],
                              stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
                              encoding="utf-8", errors="replace")


def run_smbclient(cluster, commands, *arguments, **options):
    """Returns the output, which names the NT_STATUS of each failed command."""
    return run_samba_program("smbclient", cluster, "-c", commands, *arguments, **options).stdout
