"""The limit of a directory that a save has restricted applies through the shares below it."""

import copy
import os

import godwit
import pytest

from permissions.share_site import PASSWORD, UIDS, Site
from permissions.test_directory_saves import PRIVATE, create_directories, swap_directories
from smb.raw_client import RawClient, Status
from smb.samba_programs import get_smb_address
from smb.test_previous_versions import open_version
from volume_mounts import mount_tmpfs


def add_share(site, path):
    """Returns a Site whose share has its root at `path` of the share of `site`."""
    nested_site = copy.copy(site)
    nested_site.share = f"{site.share}-{path.count('/')}"
    nested_site.directory = site.directory / path
    site.cluster.run_cli("share", "add", nested_site.share, nested_site.directory, "--write", "*")
    return nested_site


@pytest.mark.parametrize("is_added_before_save", [False, True])
@pytest.mark.parametrize("root_path", ["document", "document/images", "document/images/small"])
def test_limit_applies_to_a_share_at_any_depth(root_site, root_path, is_added_before_save):
    session = create_directories(root_site, *PRIVATE)
    for path in ("new/images/small", "document/images", "document/images/small"):
        session.mkdir(root_site.share, path)
    root_site.create_file("hanna", "new/images/small/icon")
    if is_added_before_save:
        nested_site = add_share(root_site, root_path)
    swap_directories(root_site)
    if not is_added_before_save:
        nested_site = add_share(root_site, root_path)
    path = "document/images/small/icon".removeprefix(root_path + "/")
    assert nested_site.list_readers(path) == ["hanna"]
    for request in (nested_site.sessions["erik"].listdir, nested_site.sessions["erik"].stat):
        with pytest.raises(godwit.AccessDenied):
            request(nested_site.share, "")


def test_connected_share_prevents_a_save_above_it(root_site):
    session = create_directories(root_site, *PRIVATE)
    nested_site = add_share(root_site, "new/images")
    assert nested_site.list_readers("logo") == list(UIDS)
    session.rename(root_site.share, "document", "old")
    with pytest.raises(godwit.AccessDenied):
        session.rename(root_site.share, "new", "document")


def test_connected_share_follows_changes_of_the_limit(root_site):
    create_directories(root_site, *PRIVATE, "allow:erik:read")
    swap_directories(root_site)
    nested_site = add_share(root_site, "document/images")
    assert nested_site.list_readers("logo") == ["hanna", "erik"]
    with pytest.raises(godwit.AccessDenied):
        nested_site.sessions["erik"].open(nested_site.share, "logo", "w")
    with pytest.raises(godwit.AccessDenied):
        nested_site.create_file("erik", "banner")
    root_site.set_acl("document", *PRIVATE)
    assert nested_site.list_readers("logo") == ["hanna"]
    root_site.set_acl("document", "--inherit")
    assert nested_site.list_readers("logo") == list(UIDS)


def test_limit_outlasts_the_share_in_which_it_was_set(root_site):
    create_directories(root_site, *PRIVATE)
    swap_directories(root_site)
    root_site.cluster.run_cli("share", "remove", root_site.share)
    assert add_share(root_site, "document/images").list_readers("logo") == ["hanna"]


def test_limit_applies_to_a_volume_below_the_directory(root_site, exit_stack):
    create_directories(root_site, *PRIVATE)
    swap_directories(root_site)
    mount_point = root_site.directory / "document/images"
    mount_tmpfs(exit_stack, mount_point)
    (mount_point / "photo").write_bytes(b"content")
    (mount_point / "photo").chmod(0o666)
    root_site.set_acl("document", *PRIVATE, "allow:erik:read")
    root_site.cluster.run_cli("share", "refresh", root_site.share)
    assert root_site.list_readers("document/images/photo") == ["hanna", "erik"]
    with pytest.raises(godwit.AccessDenied):
        root_site.sessions["erik"].open(root_site.share, "document/images/photo", "w")


def test_limit_applies_to_previous_versions_of_the_share(start_cluster, exit_stack):
    label = "@GMT-2027.01.01-00.00.00"
    cluster = start_cluster(2, arguments=["--set", "smb.snapshot_directory=.snapshots"])
    for user, uid in UIDS.items():
        cluster.run_cli("user", "add", user, "--uid", uid, input=PASSWORD)
    site = Site(cluster, exit_stack, os.getuid(), os.getgid())
    create_directories(site, *PRIVATE, "allow:erik:traverse")
    swap_directories(site)
    snapshot = site.directory / "document/images/.snapshots" / label
    snapshot.mkdir(parents=True)
    (snapshot / "logo").write_bytes(b"content")
    share = add_share(site, "document/images").share
    for user, expected_status in (("hanna", Status.SUCCESS), ("erik", Status.ACCESS_DENIED)):
        client = RawClient(get_smb_address(cluster, 1))
        exit_stack.callback(client.close)
        assert client.log_on(user, PASSWORD) == client.connect_tree(share) == Status.SUCCESS
        assert open_version(client, "logo", label)[0] == expected_status
