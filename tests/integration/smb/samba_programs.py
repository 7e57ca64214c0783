"""Runs Samba's client programs against a cluster."""

import subprocess
import tomllib


def get_credentials(cluster):
    configuration = tomllib.loads(cluster.config_path.read_text())
    return configuration["user"], configuration["password"]


def get_smb_address(cluster, node_id=0):
    return cluster.get_node_status(node_id)["smb_address"]


def run_samba_program(program, cluster, *arguments, address=None, credentials=None, share="data"):
    """The result's `stdout` includes the standard error."""
    host, port = (address or get_smb_address(cluster)).rsplit(":", 1)
    user = "%".join(credentials or get_credentials(cluster))
    command = [program, "-s", "/dev/null", f"//{host}/{share}", "-p", port, "-U", user, *arguments]
    return subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
                          encoding="utf-8", errors="replace")


def run_smbclient(cluster, commands, *arguments, **options):
    """Returns the output, which names the NT_STATUS of each failed command."""
    return run_samba_program("smbclient", cluster, "-c", commands, *arguments, **options).stdout
