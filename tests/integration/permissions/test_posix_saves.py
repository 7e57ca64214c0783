"""A save of a document that has only POSIX permissions locks none of its writers out."""

import os
import subprocess

import pytest

from permissions.share_site import GID, UIDS

PRIMARY_GID = 20513  # Samba gives a file its creator's group, which no user here has.


def create_document(site, gid, mode=None):
    path = site.directory / "plan"
    path.write_text("content")
    os.chown(path, UIDS["hanna"], gid)
    if mode is not None:
        path.chmod(mode)
    site.cluster.run_cli("share", "refresh", site.share)


def save_as_each_member(site, expected_readers):
    """Saves as Office does, and as Emacs does."""
    for user, uses_temporary_file in (("hanna", True), ("lena", True), ("hanna", False),
                                      ("lena", False)):
        session = site.sessions[user]
        session.open(site.share, "plan", "w").close()
        session.rename(site.share, "plan", "old")
        site.create_file(user, "new" if uses_temporary_file else "plan")
        if uses_temporary_file:
            session.rename(site.share, "new", "plan")
        session.delete(site.share, "old")
    assert site.list_readers("plan") == expected_readers


@pytest.mark.parametrize("has_share_group", [False, True])
def test_save_in_a_directory_with_a_descriptor(root_site, hr_group, has_share_group):
    create_document(root_site, GID if has_share_group else hr_group, 0o660)
    root_site.set_acl("", "allow:Everyone:modify", "allow:admin:full")
    save_as_each_member(root_site, list(UIDS) if has_share_group else ["hanna", "lena"])


@pytest.mark.parametrize("mode, expected_readers", [(0o770, ["hanna", "lena"]),
                                                    (0o755, list(UIDS))])
def test_save_keeps_the_named_entries_of_a_posix_acl(root_site, hr_group, mode, expected_readers):
    os.chown(root_site.directory, 0, 0)
    root_site.directory.chmod(mode)
    subprocess.run(["setfacl", "-m", f"g:{hr_group}:rwx,d:g:{hr_group}:rwx", root_site.directory],
                   check=True)
    create_document(root_site, PRIMARY_GID)
    save_as_each_member(root_site, expected_readers)


def test_save_in_a_public_directory_keeps_the_group(root_site, hr_group):
    create_document(root_site, hr_group, 0o660)
    save_as_each_member(root_site, ["hanna", "lena"])
    status = (root_site.directory / "plan").stat()
    assert (status.st_gid, status.st_mode & 0o777) == (hr_group, 0o660)


def test_save_keeps_those_who_are_in_both_groups(root_site, hr_group):
    os.chown(root_site.directory, 0, GID)
    root_site.directory.chmod(0o770)
    create_document(root_site, hr_group, 0o660)
    save_as_each_member(root_site, ["hanna", "lena"])


@pytest.mark.parametrize("mode, expected_readers", [(0o2770, ["hanna", "lena"]),
                                                    (0o2775, list(UIDS))])
def test_save_without_extended_attributes(root_site, hr_group, exit_stack, mode, expected_readers):
    site = root_site
    site.share, site.directory = f"{site.share}-ramfs", site.directory / "ramfs"
    site.directory.mkdir()
    if subprocess.run(["mount", "-t", "ramfs", "ramfs", site.directory]).returncode:
        pytest.skip("mounting a ramfs needs CAP_SYS_ADMIN")
    exit_stack.callback(subprocess.run, ["umount", "--lazy", site.directory], check=True)
    os.chown(site.directory, 0, hr_group)
    site.directory.chmod(mode)
    site.cluster.run_cli("share", "add", site.share, site.directory, "--write", "*", "--gid", GID)
    create_document(site, GID, 0o660)
    save_as_each_member(site, expected_readers)
