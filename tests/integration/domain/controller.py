"""An Active Directory domain controller (Samba) on a loopback address of its own. Requires root."""

import contextlib
import os
import secrets
import signal
import socket
import subprocess
from pathlib import Path

from local_cluster import wait_until

REALM, DOMAIN, DNS_DOMAIN = "CORP.TEST", "CORP", "corp.test"
DOMAIN_SID = "S-1-5-21-11-22-33"
PASSWORD = "Domain-passw0rd"
SERVER = f"files.{DNS_DOMAIN}"
ACCOUNT = "FILES$"
CLOCK_SKEW = 5  # In seconds.
STATE_OPTIONS = ["private dir", "state directory", "cache directory", "lock directory",
                 "pid directory", "ncalrpc dir", "binddns dir"]


def list_descendants(pid):
    children = [int(child) for path in Path(f"/proc/{pid}/task").glob("*/children")
                for child in path.read_text().split()]
    return [*children, *(each for child in children for each in list_descendants(child))]


def kill_namespace(process):
    """Kills the first process of its PID namespace, so that `process` exits after all others."""
    children = Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text().split()
    with contextlib.suppress(ProcessLookupError):
        os.kill(int(children[0]) if children else process.pid, signal.SIGKILL)


class DomainController:
    def __init__(self, directory, exit_stack):
        self.directory = directory
        self.address = "127.{}.{}.{}".format(*(1 + byte % 254 for byte in os.urandom(3)))
        self.environment = {"KRB5_CONFIG": str(directory / "krb5.conf")}
        self._exit_stack = exit_stack
        self._write_host_files()
        self.config_path = self.write_samba_config("dc", {
            "server role": "dc", "netbios name": "DC", "prefork children": 1,
            "interfaces": f"{self.address}/8", "bind interfaces only": "yes",
            "server services": "s3fs rpc ldap cldap kdc winbindd dns", "disable netbios": "yes",
            "vfs objects": "dfs_samba4 acl_xattr xattr_tdb",
            "xattr_tdb:file": directory / "dc/xattr.tdb",
        }, shares={"sysvol": "sysvol", "netlogon": f"sysvol/{DNS_DOMAIN}/scripts"})
        self.run_tool("domain", "provision", "--server-role=dc", f"--realm={REALM}",
                      f"--domain={DOMAIN}", f"--domain-sid={DOMAIN_SID}",
                      f"--adminpass={PASSWORD}", "--host-name=dc", f"--host-ip={self.address}")
        subprocess.run(["/usr/sbin/samba_spnupdate", f"--configfile={self.config_path}"],
                       check=True)
        self.database = self._open_database()
        self._create_computer_account()
        self._process = self.start_daemon("dc", "/usr/sbin/samba", self.config_path)
        wait_until(self._is_listening, timeout=120)

    def write_samba_config(self, host, options, shares={}):
        directory = self.directory / host
        (directory / "run").mkdir(parents=True)
        options = {"workgroup": DOMAIN, "realm": REALM, "log file": directory / "samba.log",
                   **dict.fromkeys(STATE_OPTIONS, directory / "state"), **options}
        (directory / "state").mkdir(mode=0o755)
        lines = ["[global]", *(f"{name} = {value}" for name, value in options.items())]
        for name, path in shares.items():
            lines += [f"[{name}]", f"path = {directory / 'state' / path}", "read only = no"]
        (directory / "smb.conf").write_text("\n".join(lines) + "\n")
        return directory / "smb.conf"

    def get_host_command(self, host):
        """Returns the prefix of a command that uses the domain's DNS and the host's winbind."""
        script = ('mount --bind "$0/resolv.conf" /etc/resolv.conf && mkdir -p /run/samba && '
                  'mount --bind "$0/$1/run" /run/samba && shift && exec "$@"')
        return ["/usr/bin/unshare", "--mount", "sh", "-c", script, str(self.directory), host]

    def start_daemon(self, host, program, config_path):
        """All of its processes end with the result."""
        log = self._exit_stack.enter_context(open(self.directory / host / "output.log", "a"))
        process = subprocess.Popen(
            [*self.get_host_command(host), "unshare", "--pid", "--fork", "--kill-child", program,
             "--foreground", "--no-process-group", f"--configfile={config_path}"],
            stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=os.environ | self.environment)
        self._exit_stack.enter_context(process)
        self._exit_stack.callback(kill_namespace, process)
        return process

    def start_winbind(self, host):
        """Samba's join changes the computer account's password, and so `keytab_path`."""
        config_path = self.directory / host / "smb.conf"
        subprocess.run([*self.get_host_command(host), "net", "-s", config_path, "ads", "join",
                        "--no-dns-updates", f"-UAdministrator%{PASSWORD}", f"dnshostname={SERVER}"],
                       env=os.environ | self.environment, check=True)
        self._export_keytab()
        self.start_daemon(host, "/usr/sbin/winbindd", config_path)
        command = [*self.get_host_command(host), "wbinfo", "--ping-dc"]
        wait_until(lambda: subprocess.run(command, capture_output=True).returncode == 0, 60)

    @contextlib.contextmanager
    def pause(self):
        """The controller accepts connections meanwhile, and answers nothing."""
        pids = list_descendants(self._process.pid)

        def send_signal(number):
            for pid in pids:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, number)

        send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            send_signal(signal.SIGCONT)

    def run_tool(self, *arguments):
        subprocess.run(["samba-tool", *arguments, f"--configfile={self.config_path}"],
                       check=True, capture_output=True)

    def add_user(self, name, groups=()):
        """Returns its SID. Groups that do not exist are added."""
        self.database.transaction_start()
        self.database.newuser(name, PASSWORD)
        for group in groups:
            self.add_member(group, name)
        self.database.transaction_commit()
        return self.get_sid(name)

    def add_member(self, group, member):
        if not self._find_account(group):
            self.database.newgroup(group)
        self.database.add_remove_group_members(group, [member])

    def get_sid(self, name):
        [account] = self._find_account(name)
        return self.database.schema_format_value("objectSid", account["objectSid"][0]).decode()

    def set_attribute(self, name, attribute, value):
        [account] = self._find_account(name)
        self.database.modify_ldif(
            f"dn: {account.dn}\nchangetype: modify\nreplace: {attribute}\n{attribute}: {value}\n")

    def change_computer_password(self):
        """Afterwards `keytab_path` has only the new keys."""
        self.database.setpassword(f"(sAMAccountName={ACCOUNT})", f"Aa1-{secrets.token_hex(16)}")
        self._export_keytab()

    def log_on(self, name, lifetime=None, cache=None):
        """Returns a credential cache that has the user's ticket for SERVER."""
        cache = cache or f"FILE:{self.directory}/{secrets.token_hex(4)}.ccache"
        options = {"env": os.environ | self.environment | {"KRB5CCNAME": cache},
                   "check": True, "capture_output": True, "text": True}
        # The controller refuses a ticket-granting ticket that is about to expire.
        arguments = ["-l", f"{lifetime}s", "-S", f"cifs/{SERVER}"] if lifetime else []
        subprocess.run(["kinit", *arguments, name], input=PASSWORD, **options)
        subprocess.run(["kvno", f"cifs/{SERVER}"], **options)
        return cache

    def _export_keytab(self):
        self.keytab_path = self.directory / f"{secrets.token_hex(4)}.keytab"
        self.run_tool("domain", "exportkeytab", str(self.keytab_path), f"--principal={ACCOUNT}")

    def _write_host_files(self):
        (self.directory / "resolv.conf").write_text(f"nameserver {self.address}\n")
        (self.directory / "krb5.conf").write_text(
            f"[libdefaults]\ndefault_realm = {REALM}\ndns_lookup_kdc = false\nrdns = false\n"
            f"dns_canonicalize_hostname = false\nudp_preference_limit = 1\n"
            f"clockskew = {CLOCK_SKEW}\n[realms]\n{REALM} = {{\nkdc = {self.address}\n"
            f"kpasswd_server = {self.address}\n}}\n")

    def _open_database(self):
        from samba import auth, param, samdb

        parameters = param.LoadParm(filename_for_non_global_lp=str(self.config_path))
        return samdb.SamDB(parameters.samdb_url(), session_info=auth.system_session(),
                           lp=parameters)

    def _create_computer_account(self):
        self.database.newcomputer("FILES", service_principal_name_list=[f"cifs/{SERVER}"])
        workstation_trust_account, aes_encryption_types = 0x1000, 0x18
        self.set_attribute(ACCOUNT, "msDS-SupportedEncryptionTypes", aes_encryption_types)
        self.change_computer_password()
        self.set_attribute(ACCOUNT, "userAccountControl", workstation_trust_account)

    def _find_account(self, name):
        return self.database.search(self.database.domain_dn(), attrs=["objectSid"],
                                    expression=f"(sAMAccountName={name})")

    def _is_listening(self):
        assert self._process.poll() is None, (self.directory / "dc/output.log").read_text()
        for port in (53, 88, 135, 389, 445):
            with socket.socket() as probe:
                if probe.connect_ex((self.address, port)) != 0:
                    return False
        return True
