"""A cluster in the domain of a DomainController, and the clients of that domain."""

import os
import subprocess
import tomllib
import uuid

import godwit

from domain.controller import REALM, SERVER
from local_cluster import LocalCluster, get_program_path, run_program
from smb.samba_programs import get_smb_address


class MemberCluster(LocalCluster):
    def __init__(self, directory, controller):
        super().__init__(directory, node_count=2)
        self.controller = controller

    def join_domain(self, *arguments, keytab_path=None, **options):
        return self.run_cli("domain", "join", "--realm", REALM, *arguments,
                            "--keytab", keytab_path or self.controller.keytab_path, **options)

    def add_share(self, *arguments):
        """Returns its name and directory, in which everybody may create files."""
        share = uuid.uuid4().hex
        directory = self.directory / "storage" / share
        directory.mkdir()
        directory.chmod(0o777)
        self.run_cli("share", "add", share, directory, *arguments)
        return share, directory

    def get_kerberos_config_path(self):
        """Returns a client.toml that logs on with the ticket of $KRB5CCNAME."""
        text = self.config_path.read_text()
        settings = tomllib.loads(text)
        lines = [line for line in text.splitlines() if settings["password"] not in line
                 and not line.startswith("user")]
        path = self.config_path.with_name("kerberos.toml")
        path.write_text("\n".join([f'kerberos_host = "{SERVER}"', *lines]))
        return path

    def connect_with_ticket(self, node=None):
        return godwit.connect(self.get_kerberos_config_path(), node)

    def run_cli_with_ticket(self, cache, *arguments, **options):
        return run_program("godwit", "--config", self.get_kerberos_config_path(), *arguments,
                           env=os.environ | {"KRB5CCNAME": cache}, **options)

    def run_samba_client(self, program, target, commands, *arguments, node_id=0, cache=None):
        """Uses Kerberos if there is a credential `cache`, and otherwise NTLM."""
        method = ["-N", "--use-kerberos=required"] if cache else ["--use-kerberos=off"]
        host, port = get_smb_address(self, node_id).rsplit(":", 1)
        return subprocess.run(
            [program, "-s", self.controller.directory / "member/smb.conf", "-I", host, "-p", port,
             target, "-c", commands, *method, *arguments],
            env=os.environ | {"KRB5CCNAME": cache or ""}, stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True).stdout

    def run_smbclient(self, cache, share, commands, *arguments, **options):
        return self.run_samba_client("smbclient", f"//{SERVER}/{share}", commands, *arguments,
                                     cache=cache, **options)

    def run_rpcclient(self, cache, commands):
        return self.run_samba_client("rpcclient", SERVER, commands, cache=cache)

    def _run_cluster_command(self, *arguments):
        run_program(*self.controller.get_host_command("member"), get_program_path("godwit"),
                    "cluster", *arguments, "--dir", self.directory)
