"""Random trees are deleted and restored, and must then equal the deleted ones for every user."""

import os
import random
import stat

import pytest

import godwit
from godwit import AclEntry, Rights
from permissions.share_site import GID, PASSWORD, SOURCE, UIDS, Site
from permissions.test_recycle_bin import enable_bin, get_user_path
from permissions.test_recycle_bin_entries import (add_share, mount_project, mount_volume,
                                                  remove_share_on_exit)

OTHER_ENTRIES = [
    [], [AclEntry("erik", Rights.READ)], [AclEntry("lena", Rights.MODIFY)],
    [AclEntry("Everyone", Rights.READ)],
    [AclEntry("erik", Rights.FULL, is_denying=True), AclEntry("Everyone", Rights.FULL)]]


class RandomTree:
    """The directory `path` in the site's share, all of which hanna may delete."""

    def __init__(self, site, path, seed):
        self.site, self.path, self.random = site, path, random.Random(seed)
        self.session = site.sessions["hanna"]
        self.directories = []
        self.create_directory(path, depth=0)
        site.cluster.run_cli("share", "refresh", site.share)

    def create_directory(self, path, depth):
        self.session.mkdir(self.site.share, path)
        self.directories.append(path)
        for index in range(self.random.randrange(0 if depth else 3, 5)):
            child = f"{path}/{self.random.choice(['plan', 'Büro', 'a.b'])}{index}"
            kind = self.random.choice(["file", "link", *["directory"] * (3 - depth)])
            if kind == "directory":
                self.create_directory(child, depth + 1)
            elif kind == "link":
                (self.site.directory / child).symlink_to("absent")
            else:
                self.site.create_file("hanna", child, child.encode())
                if self.random.random() < 0.5:
                    self.set_random_acl(child)
        self.change_directory(path)

    def set_random_acl(self, path):
        entries = [*self.random.choice(OTHER_ENTRIES), AclEntry("hanna", Rights.FULL)]
        self.session.set_acl(self.site.share, path, entries)

    def change_directory(self, path):
        directory = self.site.directory / path
        change = self.random.choice(["acl", "acl", "mode", "stream", "attributes"])
        if change == "acl":
            self.set_random_acl(path)
        elif change == "mode":
            directory.chmod(self.random.choice([0o700, 0o2700, 0o750, 0o711, 0o1777]))
            self.site.cluster.run_cli("share", "refresh", self.site.share)
        else:
            command = f"put {SOURCE} {path}:notes" if change == "stream" else f"setmode {path} +h"
            assert "NT_STATUS" not in self.site.run_smbclient("hanna", command)

    def delete_temporary_files(self):
        """Gives the bin copies of directories, which then change."""
        for path in self.random.sample(self.directories, (len(self.directories) + 1) // 2):
            self.site.create_file("hanna", f"{path}/draft")
            self.session.delete(self.site.share, f"{path}/draft")
            [draft] = self.site.directory.rglob("draft")
            self.session.delete(self.site.share, str(draft.relative_to(self.site.directory)))
            self.change_directory(path)

    def list_paths(self):
        """Each directory precedes its entries."""
        root = self.site.directory / self.path
        return [self.path] + sorted(str(path.relative_to(self.site.directory))
                                    for path in root.rglob("*"))

    def can_open(self, user, path, access):
        try:
            self.site.sessions[user].open(self.site.share, path, access, "rwd").close()
        except godwit.AccessDenied:
            return False
        return True

    def describe_entry(self, path):
        file = self.site.directory / path
        if file.is_symlink():
            return os.readlink(file)
        status = file.stat()
        info = self.session.stat(self.site.share, path)
        return {
            "owner": (status.st_uid, status.st_gid), "mode": stat.filemode(status.st_mode),
            "content": file.read_bytes() if file.is_file() else None,
            "streams": [os.getxattr(file, key) for key in os.listxattr(file) if "notes" in key],
            "is_hidden": "attributes: H" in self.site.run_smbclient("hanna", f"allinfo {path}"),
            "creation_time": info.creation_time // 100,  # The unit of stored times.
            "acl": self.session.get_acl(self.site.share, path),
            "access": {(user, access): self.can_open(user, path, access)
                       for user in UIDS for access in "rwd"}}

    def describe_entries(self):
        return {path: self.describe_entry(path) for path in self.list_paths()}

    def delete_entries(self, share, share_path):
        """Uses both protocols and nodes. `share` has its root at `share_path`."""
        cluster = self.site.cluster
        with cluster.connect(0, user="hanna", password=PASSWORD) as other_session:
            for path in reversed(self.list_paths()):
                session = self.random.choice([self.session, other_session])
                relative_path = path.removeprefix(share_path)
                form = self.random.choice(["path", "on close", "pending", "smb"])
                if form == "smb" and share == self.site.share:
                    is_directory = path in self.directories
                    self.site.run_smbclient("hanna", f"{'rmdir' if is_directory else 'del'} {path}")
                elif form == "on close":
                    session.open(share, relative_path, "d", delete_on_close=True).close()
                elif form == "pending":
                    with session.open(share, relative_path, "d") as file:
                        file.set_info(is_delete_pending=True)
                else:
                    session.delete(share, relative_path)
                assert not os.path.lexists(self.site.directory / path)


def check_restoration(site, exit_stack, layout, seed):
    enable_bin(site)
    share, prefix = site.share, "" if layout == "root" else "inner/"
    if layout == "volume":
        mount_volume(site, exit_stack, "inner")
    elif layout == "project":
        prefix = mount_project(site, exit_stack) + "/"
    elif layout == "share":
        site.sessions["hanna"].mkdir(site.share, "inner")
        share = add_share(site, exit_stack, "inner", 30)
    remove_share_on_exit(site, exit_stack)
    tree = RandomTree(site, f"{prefix}tree", seed)
    if layout != "share":
        tree.delete_temporary_files()
    expected = tree.describe_entries()
    tree.delete_entries(share, prefix if layout == "share" else "")

    [copy] = (site.directory / prefix / get_user_path("hanna")).glob("*/tree")
    copy_path = str(copy.relative_to(site.directory))
    for path in expected:
        assert not tree.can_open("erik", copy_path + path.removeprefix(tree.path), "r")
    tree.session.rename(site.share, copy_path, tree.path)
    assert tree.list_paths() == list(expected)
    for path, description in expected.items():
        assert tree.describe_entry(path) == description, path


@pytest.mark.parametrize("layout", ["root", "share", "volume", "project"])
@pytest.mark.parametrize("seed", range(int(os.environ.get("RECYCLE_SEED_COUNT", 3))))
def test_restored_tree_equals_the_deleted_one(root_site, exit_stack, layout, seed):
    check_restoration(root_site, exit_stack, layout, f"{layout}-{seed}")


def test_restored_tree_keeps_its_signed_descriptors(restricted_root_cluster, exit_stack):
    check_restoration(Site(restricted_root_cluster, exit_stack, 0, GID), exit_stack, "root", 0)
