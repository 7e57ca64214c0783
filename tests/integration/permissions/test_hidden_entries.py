"""Access-based enumeration."""

import os
import re

import pytest

from local_cluster import wait_until
from permissions.share_site import PASSWORD, SOURCE, UIDS, get_sid
from permissions.windows_client import (ALLOW, CREATE, DIRECTORY, FULL, READ, WRITE,
                                        encode_descriptor)
from smb.raw_client import Status
from smb.samba_programs import get_smb_address, run_smbclient
from smb.test_notification import (ADDED, MODIFIED, NAME_FILTER, REMOVED, RENAMED_FROM, RENAMED_TO,
                                   SECURITY_FILTER, SIZE_FILTER, collect_events,
                                   start_watch)

MAX_PATH_SIZE = 4095
PRIVATE = encode_descriptor(control=0x1000, dacl=[(ALLOW, 3, FULL, get_sid("hanna"))])


@pytest.fixture
def hiding_site(site):
    site.cluster.run_cli("share", "set", site.share, "--access-based-enumeration", "yes")
    return site


def create_private(client, path, options=0):
    assert client.probe_open(path, READ, options, CREATE, SecD=PRIVATE) == Status.SUCCESS


def list_names(site, connect_user, user, path=""):
    """Asserts that both protocols agree, through both nodes."""
    names = site.sessions[user].listdir(site.share, path)
    for node_id in (0, 1):
        client = connect_user(site, user, node_id)
        assert client.list_names(client.open_handle(path, READ)) == names
    return names


def test_listing_omits_what_the_user_cannot_read(site, connect_user):
    hanna = connect_user(site, "hanna")
    site.create_file("hanna", "public")
    create_private(hanna, "salaries")
    create_private(hanna, "hr", DIRECTORY)
    for name, target in (("to-public", "public"), ("to-salaries", "salaries"), ("to-absent", "x")):
        (site.directory / name).symlink_to(target)
    site.cluster.run_cli("share", "refresh", site.share)
    assert len(list_names(site, connect_user, "erik")) == 6

    site.cluster.run_cli("share", "set", site.share, "--access-based-enumeration", "yes")
    assert list_names(site, connect_user, "erik") == ["public", "to-public"]
    assert list_names(site, connect_user, "hanna") == [
        "hr", "public", "salaries", "to-public", "to-salaries"]
    assert "NT_STATUS_NO_SUCH_FILE" in site.run_smbclient("erik", "ls salaries")
    assert len(site.administrator.listdir(site.share)) == 6

    site.set_acl("salaries", "allow:erik:read")
    site.set_acl("public", "allow:erik:write")
    assert list_names(site, connect_user, "erik") == ["salaries", "to-salaries"]
    site.cluster.run_cli("share", "set", site.share, "--access-based-enumeration", "no")
    assert len(list_names(site, connect_user, "erik")) == 6


def test_file_whose_descriptor_the_daemon_cannot_read_is_hidden(hiding_site, connect_user):
    site = hiding_site
    site.create_file("hanna", "public")
    (site.directory / "foreign").touch(0o600)
    os.setxattr(site.directory / "foreign", "user.NTACL", b"unknown")
    site.cluster.run_cli("share", "refresh", site.share)
    assert list_names(site, connect_user, "erik") == ["public"]


def test_small_pages_skip_long_runs_of_hidden_entries(root_site, connect_user):
    site = root_site
    site.cluster.run_cli("share", "set", site.share, "--access-based-enumeration", "yes")
    visible_indexes = (0, 1, 2500, 2501, 4000)
    for index in range(5000):
        (site.directory / f"{index:04}").touch(0o644 if index in visible_indexes else 0o600)
    site.cluster.run_cli("share", "refresh", site.share)
    expected = [f"{index:04}" for index in visible_indexes]
    erik = connect_user(site, "erik")
    assert erik.list_names(erik.open_handle("", READ), output_size=24) == expected
    assert erik.list_names(erik.open_handle("", READ), "3*") == []
    assert list_names(site, connect_user, "erik") == expected


@pytest.mark.parametrize("has_stored_descriptors", [False, True])
def test_watch_gets_no_event_of_a_hidden_file(hiding_site, connect_user, has_stored_descriptors):
    site = hiding_site
    if has_stored_descriptors:
        site.set_acl("", *(f"allow:{user}:full" for user in UIDS))
    erik, hanna = connect_user(site, "erik", 0), connect_user(site, "hanna", 1)
    session = site.sessions["hanna"]
    file_id, _ = start_watch(erik, "", is_recursive=True, change_filter=NAME_FILTER | SIZE_FILTER)

    create_private(hanna, "hr", DIRECTORY)
    site.create_file("hanna", "hr/offer")
    create_private(hanna, "salaries")
    handle = hanna.open_handle("salaries", WRITE)
    assert hanna.write_data(handle, 0, b"content") == hanna.close_file(handle) == Status.SUCCESS
    session.rename(site.share, "salaries", "bonuses")
    session.delete(site.share, "bonuses")
    site.create_file("hanna", "draft")
    session.rename(site.share, "draft", "plan")
    session.delete(site.share, "plan")
    assert collect_events(erik, file_id, 5) == [
        (ADDED, "draft"), (MODIFIED, "draft"), (RENAMED_FROM, "draft"), (RENAMED_TO, "plan"),
        (REMOVED, "plan")]


def test_watch_overflows_if_a_rename_hides_a_file(hiding_site, connect_user):
    site = hiding_site
    create_private(connect_user(site, "hanna"), "salaries")
    site.create_file("hanna", "new")
    erik = connect_user(site, "erik")
    start_watch(erik, "")
    site.sessions["hanna"].rename(site.share, "new", "salaries", replace=True)
    assert erik.receive_response().status == Status.NOTIFY_ENUM_DIR


def test_watch_sees_a_grant_that_closely_follows_another_change(hiding_site, connect_user):
    site = hiding_site
    hanna, erik = connect_user(site, "hanna", 1), connect_user(site, "erik")
    create_private(hanna, "salaries")
    file_id, _ = start_watch(erik, "", change_filter=SECURITY_FILTER)
    handle = hanna.open_handle("salaries", FULL)
    for user in ("lena", "erik"):
        assert hanna.set_descriptor(handle, 4, dacl=[(ALLOW, 0, READ, get_sid(user))]) == 0
    assert collect_events(erik, file_id, 1) == [(MODIFIED, "salaries")]


def test_settings_hold_after_a_move_and_after_a_crash(start_cluster, connect):
    cluster = start_cluster(3)
    cluster.run_cli("user", "add", "erik", input=PASSWORD)
    cluster.run_cli("share", "access", "data", "erik", "read")
    cluster.run_cli("share", "set", "data", "--access-based-enumeration", "yes")
    run_smbclient(cluster, f"mkdir hr; mkdir hr/erik; put {SOURCE} hr/erik/offer; "
                           f"put {SOURCE} hr/erik/review")
    for path in ("hr/erik/offer", "hr/erik"):
        cluster.run_cli("acl", "set", f"data/{path}", "allow:erik:read")
    for path in ("hr/erik/review", "hr"):
        cluster.run_cli("acl", "set", f"data/{path}", "allow:admin:full")
    session = connect(cluster, 2, user="erik", password=PASSWORD)
    assert session.listdir("data", "hr/erik") == ["offer"]
    cluster.terminate_node(2)
    assert session.listdir("data", "hr/erik") == ["offer"]
    cluster.start_node(2)
    wait_until(lambda: cluster.get_active_node_ids() == {0, 1, 2})
    cluster.kill_node(0)
    for node_id in (1, 2):
        output = run_smbclient(cluster, "ls hr/erik/*; ls", credentials=("erik", PASSWORD),
                               address=get_smb_address(cluster, node_id))
        assert re.findall(r"^  (\w+)", output, re.MULTILINE) == ["offer"]


def test_recursive_change_by_an_administrator_reaches_hidden_files(hiding_site, connect_user):
    site = hiding_site
    create_private(connect_user(site, "hanna"), "salaries")
    site.set_acl("", "allow:admin:full", "allow:lena:read", "--recursive")
    assert site.list_readers("salaries") == ["lena"]


def test_directory_at_the_maximum_path_size_is_listed(root_site):
    site, hanna = root_site, root_site.sessions["hanna"]
    site.cluster.run_cli("share", "set", site.share, "--access-based-enumeration", "yes")
    parent = ""
    while (name_size := MAX_PATH_SIZE - len(f"{site.directory}/{parent}/f")) > 250:
        parent += "d" * 200
        hanna.mkdir(site.share, parent)
        parent += "/"
    directory, empty_directory = parent + "d" * name_size, parent + "e" * (name_size + 2)
    for path in (directory, empty_directory):
        hanna.mkdir(site.share, path)
    site.create_file("hanna", f"{directory}/f")
    assert hanna.listdir(site.share, directory) == ["f"]
    assert hanna.listdir(site.share, empty_directory) == []
    hanna.rename(site.share, f"{directory}/f", "f")
