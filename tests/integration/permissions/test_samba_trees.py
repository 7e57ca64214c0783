"""Godwit and Samba serve each other's trees with the same answers."""

import os
import re

import pytest

from godwit import AclEntry, Rights
from permissions.samba_server import SHARE, run_samba
from permissions.share_site import PASSWORD, SOURCE, UIDS, get_sid
from smb.samba_programs import run_samba_program

DIRECTORY_ACLS = {"hr": {"hanna": "FULL"}, "eng": {"lena": "FULL", "erik": "READ"}}
EXPECTED_ANSWERS = {
    "hr": {"hanna": "list read write create"},
    "eng": {"erik": "list read", "lena": "list read write create"},
    "eng/read_only": "RA",
    "eng/hidden": "H",
    "creation time": "Sat Feb  3 04:05:06 2001",
}


class Server:
    """Samba's client programs, aimed at smbd if `address` is set, and otherwise at the cluster."""

    def __init__(self, site, address=None):
        self._cluster = site.cluster
        self._options = {"address": address, "share": SHARE if address else site.share}

    def run_program(self, program, user, *arguments):
        result = run_samba_program(program, self._cluster, *arguments, credentials=(user, PASSWORD),
                                   **self._options)
        return result.returncode == 0 and "NT_STATUS" not in result.stdout, result.stdout

    def check_program(self, *arguments):
        is_successful, output = self.run_program(*arguments)
        assert is_successful, output
        return output

    def write_tree(self):
        for directory, rights in DIRECTORY_ACLS.items():
            owner = next(iter(rights))
            entries = [f"ACL:{get_sid(user)}:ALLOWED/OI|CI/{rights[user]}" for user in rights]
            self.check_program("smbclient", owner, "-c", f"mkdir {directory}")
            self.check_program("smbcacls", owner, directory, "--numeric",
                               "--set", ",".join(["REVISION:1", *entries]))
            self.check_program("smbclient", owner, "-c", f"put {SOURCE} {directory}/document")
        self.check_program(
            "smbclient", "lena", "-c",
            f"cd eng; put {SOURCE} read_only; put {SOURCE} hidden; setmode read_only +r; "
            "setmode hidden +h; setmode hidden -a; utimes document 2001:02:03-04:05:06 -1 -1 -1")

    def read_answers(self):
        def find_field(path, pattern):
            # Its query for a short name fails.
            output = self.run_program("smbclient", "lena", "-c", f"allinfo {path}")[1]
            return re.search(pattern, output)[1]

        answers = {path: find_field(path, r"attributes: (\w*)")
                   for path in ("eng/read_only", "eng/hidden")}
        answers["creation time"] = find_field("eng/document", r"create_time: +(.* \d{4})")
        for directory in DIRECTORY_ACLS:
            commands = {"list": f"ls {directory}/*",
                        "read": f"get {directory}/document /dev/null",
                        "write": f"put {SOURCE} {directory}/document",
                        "create": f"mkdir {directory}/new; rmdir {directory}/new"}
            allowed = {user: [name for name, command in commands.items()
                              if self.run_program("smbclient", user, "-c", command)[0]]
                       for user in UIDS}
            answers[directory] = {user: " ".join(names) for user, names in allowed.items() if names}
        assert not self.run_program("smbclient", "lena", "-c", f"put {SOURCE} eng/read_only")[0]
        return answers

    def read_descriptors(self):
        return [self.check_program("smbcacls", "lena", path, "--numeric")
                for path in ("eng", "eng/document")]


@pytest.mark.parametrize("ignores_system_acls", [False, True])
@pytest.mark.parametrize("writer", ["samba", "godwit"])
def test_both_servers_give_the_same_answers(root_site, monkeypatch, writer, ignores_system_acls):
    monkeypatch.setenv("TZ", "UTC")
    state_directory = root_site.cluster.directory.parent / f"samba-{root_site.share}"
    with run_samba(state_directory, root_site.directory, ignores_system_acls) as address:
        servers = {"samba": Server(root_site, address), "godwit": Server(root_site)}
        servers[writer].write_tree()
        assert servers["godwit"].read_descriptors() == servers["samba"].read_descriptors()
        for name in sorted(servers, key=lambda name: name == writer):
            assert servers[name].read_answers() == EXPECTED_ANSWERS, name
    assert root_site.sessions["erik"].stat(root_site.share, "eng/read_only").is_read_only


@pytest.mark.parametrize("entries", [
    ["allow:{}:modify"], ["allow:{}:read,write:none", "allow:{}:modify:files,inherit-only"],
    ["deny:{}:delete:none", "allow:{}:modify"]])
def test_samba_renames_a_colleagues_file_with_the_right_to_modify(root_site, entries):
    site = root_site
    site.administrator.mkdir(site.share, "team")
    for templates in (["allow:{}:read,write"], entries):
        site.cluster.run_cli("acl", "set", f"{site.share}/team", "allow:admin:full",
                             f"allow:{get_sid('hanna')}:modify",
                             *(template.format(get_sid("erik")) for template in templates))
    site.create_file("hanna", "team/plan")
    state_directory = site.cluster.directory.parent / f"samba-{site.share}"
    with run_samba(state_directory, site.directory, ignores_system_acls=False) as address:
        Server(site, address).check_program("smbclient", "erik", "-c", "rename team/plan team/old")


def write_samba_tree(site, ignores_system_acls):
    state_directory = site.cluster.directory.parent / f"samba-{site.share}"
    with run_samba(state_directory, site.directory, ignores_system_acls) as address:
        Server(site, address).write_tree()


@pytest.mark.parametrize("ignores_system_acls", [False, True])
def test_chmod_supersedes_sambas_descriptor(root_site, ignores_system_acls):
    write_samba_tree(root_site, ignores_system_acls)
    assert root_site.list_readers("eng/document") == ["erik", "lena"]
    (root_site.directory / "eng/document").chmod(0o600)
    assert root_site.list_readers("eng/document") == ["lena"]


def test_chmod_supersedes_a_descriptor_whose_digest_has_no_space(root_site):
    site, path = root_site, root_site.directory / "file"
    site.create_file("hanna", "file")
    entries = [AclEntry(get_sid("hanna"), Rights.FULL), AclEntry(get_sid("erik"), Rights.READ)]
    for index in range(150):  # ext4 has space for about 105.
        entries.append(AclEntry(f"S-1-5-21-1-2-3-{1000 + index}", Rights.READ))
        site.sessions["hanna"].set_acl(site.share, "file", entries)
        if os.getxattr(path, "security.NTACL")[0] == 1:
            break
    else:
        pytest.skip("the temporary directory has more space for extended attributes than ext4")
    assert site.list_readers("file") == ["hanna", "erik"]
    state_directory = site.cluster.directory.parent / f"samba-{site.share}"
    with run_samba(state_directory, site.directory, ignores_system_acls=False) as address:
        assert (Server(site, address).check_program("smbcacls", "hanna", "file", "--numeric") ==
                site.run_smbcacls("hanna", "file"))
    path.chmod(0o600)
    assert site.list_readers("file") == ["hanna"]


def test_chmod_of_a_directory_without_digest_is_not_bypassed(root_site):
    write_samba_tree(root_site, ignores_system_acls=True)
    root_site.set_acl("eng/document", "allow:Everyone:read")
    assert root_site.list_readers("eng/document") == ["hanna", "erik", "lena"]
    (root_site.directory / "eng").chmod(0o740)
    root_site.cluster.run_cli("share", "refresh", root_site.share)
    assert "hanna" not in root_site.list_readers("eng/document")


def test_chmod_takes_write_access_from_a_descriptor_without_digest(root_site):
    write_samba_tree(root_site, ignores_system_acls=True)
    (root_site.directory / "eng/document").chmod(0o444)
    assert "NT_STATUS" in root_site.run_smbclient("lena", f"put {SOURCE} eng/document")
    assert root_site.list_readers("eng/document") == ["erik", "lena"]


@pytest.mark.parametrize("change", ["save", "owner"])
def test_chmod_of_a_file_without_digest_outlasts_a_change(root_site, change):
    site, lena = root_site, root_site.sessions["lena"]
    write_samba_tree(site, ignores_system_acls=True)
    os.chown(site.directory / "eng/document", -1, 0)
    (site.directory / "eng/document").chmod(0o660)
    assert site.list_readers("eng/document") == ["lena"]
    if change == "save":
        site.create_file("lena", "eng/new")
        lena.rename(site.share, "eng/new", "eng/document", replace=True)
    else:
        lena.set_owner(site.share, "eng/document", "lena")
    assert site.list_readers("eng/document") == ["lena"]


def test_write_sets_the_archive_attribute_that_samba_cleared(root_site):
    root_site.create_file("hanna", "file")
    path = root_site.directory / "file"
    os.utime(path, (0, 0))
    hidden = bytes.fromhex("00 00 0500 0500 0000 01000000 02000000 0000000000000000")
    os.setxattr(path, "user.DOSATTRIB", hidden)
    with root_site.sessions["hanna"].open(root_site.share, "file", "w", "rwd") as handle:
        assert "attributes: H (2)" in root_site.run_smbclient("erik", "allinfo file")
        handle.write(0, b"new")
    assert "attributes: HA (22)" in root_site.run_smbclient("erik", "allinfo file")


def test_attributes_of_the_first_release_survive_a_change(root_site):
    """Version 0.1.0 kept the read-only attribute in the mode, and the rest in its own format."""
    root_site.create_file("hanna", "file")
    path = root_site.directory / "file"
    path.chmod(0o466)
    os.setxattr(path, "user.godwit.attributes", bytes.fromhex("08 02 11 00ca9a3b00000000"))
    assert "NT_STATUS" not in root_site.run_smbclient("erik", "setmode file +s")
    assert "attributes: RHSA" in root_site.run_smbclient("erik", "allinfo file")
    assert root_site.sessions["erik"].stat(root_site.share, "file").creation_time == 10**9
    assert os.listxattr(path) == ["user.DOSATTRIB"]
    assert "NT_STATUS" not in root_site.run_smbclient("erik", "setmode file -r")
    root_site.sessions["hanna"].open(root_site.share, "file", "w").close()
