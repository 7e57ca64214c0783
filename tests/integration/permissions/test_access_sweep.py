"""Random operations on a random tree. After each, every user's access to every file is compared
with that before, through two shares with different GIDs. Only the users whom the operation names
may have gained any.

GODWIT_ACCESS_SEEDS=200 runs more seeds.
"""

import contextlib
import itertools
import os
import posixpath
import random
import subprocess

import pytest

import godwit
from permissions.share_site import GID, PASSWORD, UIDS, get_sid
from permissions.windows_client import (BACKUP_INTENT, DACL_PART, DENY, DIRECTORY, LABEL,
                                        LABEL_PART, LOW_LEVEL, READ_CONTROL, WRITE_DAC, WRITE_OWNER,
                                        WindowsClient)
from smb.raw_client import Status
from smb.samba_programs import get_credentials, get_smb_address

STEP_COUNT = 40
READ_DATA, WRITE_DATA, AUTO_INHERIT_REQUIRED = 0x1, 0x2, 0x100
DIRECTORY_MODES = (0o777, 0o777, 0o775, 0o773, 0o770, 0o755, 0o700)
FILE_MODES = (0o666, 0o664, 0o660, 0o644, 0o600, 0o1666)
POSIX_RIGHTS = ("rwx", "rwx", "rx", "-")
PRINCIPALS = (*UIDS, "hr", "Everyone", "Everyone")
RIGHTS = ("full", "modify", "modify", "read", "read,write", "traverse")
FLAGS = ("files,directories", "files,directories", "none", "files,directories,inherit-only")


class AccessSweep:
    """Each method of OPERATIONS returns {path: (reference path, users who may gain access)}. A
    path's access is compared with the earlier one of its reference path, which is itself by
    default. The reference None leaves it unchecked."""

    def __init__(self, site, clients, operator, hr_gid, seed):
        self.site, self.clients, self.operator, self.hr_gid = site, clients, operator, hr_gid
        self.random = random.Random(seed)
        # The protocols use different nodes, and a native open needs more rights.
        self.uses_smb = seed % 2 == 0
        self.name_numbers = itertools.count()
        self.history = []
        self.access = {}

    def create_tree(self, has_posix_acls):
        directories = [self.site.directory]
        for index in range(12):
            path = self.random.choice(directories) / f"entry{index}"
            if index < 5:
                path.mkdir()
                directories.append(path)
            else:
                path.write_text("content")
            os.chown(path, self.random.choice(list(UIDS.values())),
                     self.random.choice((GID, self.hr_gid)))
            path.chmod(self.random.choice(DIRECTORY_MODES if index < 5 else FILE_MODES))
            if has_posix_acls:
                self.add_posix_entries(path)
        self.site.cluster.run_cli("share", "refresh", self.site.share)

    def add_posix_entries(self, path):
        principals = [*(f"u:{uid}" for uid in UIDS.values()), f"g:{self.hr_gid}"]
        entries = [f"{prefix}{self.random.choice(principals)}:{self.random.choice(POSIX_RIGHTS)}"
                   for prefix in (("", "d:") if path.is_dir() else ("",))
                   if self.random.random() < 0.6]
        if entries:
            subprocess.run(["setfacl", "-m", ",".join(entries), path], check=True)

    def list_paths(self, is_directory, directory=""):
        return sorted(str(path.relative_to(self.site.directory))
                      for path in (self.site.directory / directory).rglob("*")
                      if path.is_dir() == is_directory and "/.godwit" not in str(path))

    def choose_path(self):
        return self.random.choice(self.list_paths(False) + self.list_paths(True))

    def make_name(self, directory):
        return posixpath.join(directory, f"name{next(self.name_numbers)}")

    def has_right(self, user, share, path, right):
        if self.uses_smb:
            status = self.clients[user, share].probe_open(path, right)
            assert status in (Status.SUCCESS, Status.ACCESS_DENIED)
            return status == Status.SUCCESS
        with contextlib.suppress(godwit.AccessDenied):
            self.site.sessions[user].open(share, path, "r" if right == READ_DATA else "w", "rwd",
                                          "open").close()
            return True
        return False

    def measure_access(self):
        return {path: {(user, share, right) for user, share in self.clients
                       for right in (READ_DATA, WRITE_DATA)
                       if self.has_right(user, share, path, right)}
                for path in self.list_paths(False)}

    def record_step(self, *arguments):
        self.history.append(arguments)

    def run_requests(self, user, *requests):
        """Runs (method, path...) until one is refused. Returns True if none is."""
        self.record_step(user, *requests)
        with contextlib.suppress(godwit.AccessDenied):
            for method, *paths in requests:
                if method == "create":
                    self.site.create_file(user, *paths)
                elif method == "replace":
                    self.site.sessions[user].rename(self.site.share, *paths, replace=True)
                else:
                    getattr(self.site.sessions[user], method)(self.site.share, *paths)
            return True
        return False

    def get_inode(self, path):
        return (self.site.directory / path).stat().st_ino

    def list_files_at(self, path):
        return [file for file in self.access if file == path or file.startswith(f"{path}/")]

    @contextlib.contextmanager
    def open_as_operator(self, path):
        file_id = self.operator.open_handle(path, READ_CONTROL | WRITE_DAC | WRITE_OWNER,
                                            BACKUP_INTENT)
        yield file_id
        assert self.operator.close_file(file_id) == Status.SUCCESS

    def grant_rights(self):
        path = self.random.choice(["", self.choose_path(), self.choose_path()])
        entries = [f"allow:{self.random.choice(PRINCIPALS)}:{self.random.choice(RIGHTS)}:"
                   f"{self.random.choice(FLAGS)}" for _ in range(2)]
        entries.append("allow:Everyone:modify" if not path else "allow:hanna:full")
        self.record_step("acl set", path, entries)
        self.site.cluster.run_cli("acl", "set", f"{self.site.share}/{path}", *entries,
                                  "allow:admin:full", check=False)
        inodes = {self.get_inode(file) for file in self.list_files_at(path)}
        return {file: (None, ()) for file in self.access
                if not path or self.get_inode(file) in inodes}

    def change_owner(self):
        path, user = self.choose_path(), self.random.choice(list(UIDS))
        self.record_step("owner", path, user)
        with self.open_as_operator(path) as file_id:
            assert self.operator.set_descriptor(file_id, 1, owner=get_sid(user)) == Status.SUCCESS
        return {file: (file, [user]) for file in self.list_files_at(path)}

    def set_label(self):
        path = self.choose_path()
        self.record_step("label", path)
        with self.open_as_operator(path) as file_id:
            assert self.operator.set_descriptor(
                file_id, LABEL_PART, sacl=[(LABEL, 0, 1, LOW_LEVEL)]) == Status.SUCCESS
        return {}

    def add_denial(self):
        path, user = self.choose_path(), self.random.choice(list(UIDS))
        self.record_step("denial", path, user)
        with self.open_as_operator(path) as file_id:
            descriptor = self.operator.query_descriptor(file_id, DACL_PART)
            # encode_descriptor has no conditions.
            entries = [entry for entry in descriptor["dacl"] if entry[0] <= DENY]
            assert self.operator.set_descriptor(
                file_id, DACL_PART, control=descriptor["control"] | AUTO_INHERIT_REQUIRED,
                dacl=[(DENY, 0, WRITE_DATA, get_sid(user)), *entries]) == Status.SUCCESS
        return {}

    def copy_tree(self):
        source = self.random.choice(self.list_paths(True))
        files = self.list_paths(False, source)
        if len(self.access) + len(files) > 20:
            return {}
        target = self.make_name(posixpath.dirname(source))
        self.record_step("backup", source, target)
        for path in [source, *self.list_paths(True, source), *files]:
            self.operator.copy_with_backup_intent(path, target + path[len(source):],
                                                  0 if path in files else DIRECTORY)
        return {target + file[len(source):]: (file, ()) for file in files}

    def add_name(self):
        """By a link or a move, its user gains no right that it lacked in the request's share."""
        user, source = self.random.choice(list(UIDS)), self.random.choice(list(self.access))
        target = self.make_name(self.random.choice(["", *self.list_paths(True)]))
        self.run_requests(user, (self.random.choice(("link", "rename")), source, target))
        self.access[target] = self.access[source] | {
            (user, share, right) for _, share in self.clients for right in (READ_DATA, WRITE_DATA)
            if (user, self.site.share, right) in self.access[source]}
        return {target: (target, set(UIDS) - {user})}

    def save_file(self):
        user, path = self.random.choice(list(UIDS)), self.random.choice(list(self.access))
        new_path = self.make_name(posixpath.dirname(path))
        self.run_requests(user, ("create", new_path), *self.random.choice((
            [("replace", new_path, path)],
            [("delete", path), ("rename", new_path, path)],
            [("delete", path), ("link", new_path, path), ("delete", new_path)],
            [("replace", path, new_path), ("create", path), ("delete", new_path)])))
        return {path: (path, [user]), new_path: (None, ())}

    def save_directory(self):
        """The new directory's file admits nobody whom a new file of the old one has not."""
        user, path = self.random.choice(list(UIDS)), self.random.choice(self.list_paths(True))
        file = self.make_name(path)
        if len(self.access) > 20 or not self.run_requests(user, ("create", file)):
            return {}
        self.access = self.measure_access()
        new_path, old_path = (self.make_name(posixpath.dirname(path)) for _ in range(2))
        new_file = new_path + file[len(path):]
        self.run_requests(user, ("mkdir", new_path), ("create", new_file),
                          ("rename", path, old_path), ("rename", new_path, path))
        moved_files = {old_path + other[len(path):]: (other, ())
                       for other in self.list_files_at(path)}
        return {**moved_files, file: (file, [user]), new_file: (None, ())}

    OPERATIONS = (grant_rights, grant_rights, change_owner, set_label, add_denial, copy_tree,
                  add_name, add_name, save_file, save_file, save_directory)

    def run_step(self):
        expectations = self.random.choice(self.OPERATIONS)(self)
        previous, self.access = self.access, self.measure_access()
        for path, access in self.access.items():
            reference, named_users = expectations.get(path, (path, ()))
            if reference is not None:
                gains = {(user, *route) for user, *route in access - previous[reference]
                         if user not in named_users}
                assert not gains, f"{path=} has {gains=} after:\n" + "\n".join(
                    map(str, self.history))


@pytest.mark.parametrize("seed", range(int(os.environ.get("GODWIT_ACCESS_SEEDS", 8))))
@pytest.mark.parametrize("has_posix_acls", [False, True])
def test_only_a_grant_or_a_move_enlarges_access(root_site, hr_group, exit_stack, seed,
                                                has_posix_acls):
    cluster, second_share = root_site.cluster, f"{root_site.share}-second"
    cluster.run_cli("share", "add", second_share, root_site.directory, "--write", "*",
                    "--gid", GID + 1)

    def connect_client(credentials, share):
        client = WindowsClient(get_smb_address(cluster, 0))
        exit_stack.callback(client.close)
        assert client.log_on(*credentials) == client.connect_tree(share) == Status.SUCCESS
        return client

    clients = {(user, share): connect_client((user, PASSWORD), share)
               for user in UIDS for share in (root_site.share, second_share)}
    operator = connect_client(get_credentials(cluster), root_site.share)
    sweep = AccessSweep(root_site, clients, operator, hr_group, seed)
    sweep.create_tree(has_posix_acls)
    sweep.access = sweep.measure_access()
    for _ in range(STEP_COUNT):
        sweep.run_step()
