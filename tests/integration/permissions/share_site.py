"""A share with three users, who reach it through both protocols."""

import os
import uuid

import godwit

from smb.samba_programs import run_samba_program, run_smbclient

PASSWORD = "user password"
UIDS = {"hanna": 20001, "erik": 20002, "lena": 20003}
GID = 20000
UNPRIVILEGED_ID = 20100
SOURCE = "/etc/passwd"  # Any regular file, for smbclient's put.


def get_sid(user):
    return f"S-1-22-1-{UIDS[user]}"


class Site:
    def __init__(self, cluster, exit_stack, uid, gid):
        self.cluster = cluster
        self.share = uuid.uuid4().hex
        self.directory = cluster.directory / "storage" / self.share
        self.directory.mkdir()
        os.chown(self.directory, uid, gid)
        self.directory.chmod(0o777)
        cluster.run_cli("share", "add", self.share, self.directory, "--write", "*")
        self.administrator = exit_stack.enter_context(cluster.connect(0))
        # SMB uses node 0, so the protocols meet only on the storage.
        self.sessions = {
            user: exit_stack.enter_context(cluster.connect(1, user=user, password=PASSWORD))
            for user in UIDS
        }

    def create_file(self, user, path, content=b"content"):
        with self.sessions[user].open(self.share, path, "w", disposition="create") as handle:
            handle.write(0, content)

    def set_acl(self, path, *arguments):
        self.cluster.run_cli("acl", "set", f"{self.share}/{path}", *arguments)

    def run_smbclient(self, user, commands):
        return run_smbclient(self.cluster, commands, credentials=(user, PASSWORD), share=self.share)

    def run_smbcacls(self, user, path, *arguments):
        result = run_samba_program("smbcacls", self.cluster, path, "--numeric", *arguments,
                                   credentials=(user, PASSWORD), share=self.share)
        assert result.returncode == 0, result.stdout
        return result.stdout

    def can_read(self, user, path):
        """Asserts that both protocols agree."""
        output = self.run_smbclient(user, f"get {path} /dev/null")
        try:
            self.sessions[user].open(self.share, path, share_mode="rwd").close()
        except godwit.AccessDenied:
            assert "NT_STATUS_ACCESS_DENIED" in output
            return False
        assert "NT_STATUS" not in output
        return True

    def list_readers(self, path):
        return [user for user in UIDS if self.can_read(user, path)]
