"""A share that bypasses traverse checking, as Windows does, and one that keeps the check."""

import datetime
import json
import os

import pytest

import godwit
from permissions.share_site import PASSWORD, SOURCE, get_sid
from permissions.windows_client import (ALLOW, DACL_PART, DELETE, FULL, READ, WRITE, WRITE_DAC,
                                        CREATE, OPEN)
from smb.raw_client import RawClient, Status
from smb.samba_programs import get_smb_address, run_smbclient
from smb.test_previous_versions import open_version
from volume_mounts import mount_tmpfs


@pytest.fixture
def offer_site(site):
    """Only hanna can traverse hr and hr/2027, and erik can change hr/2027/offer."""
    site.run_smbclient("hanna", f"mkdir hr; mkdir hr/2027; put {SOURCE} hr/2027/offer")
    site.set_acl("hr/2027", "allow:hanna:full")
    site.set_acl("hr", "allow:hanna:full")
    site.set_acl("hr/2027/offer", "allow:hanna:full", "allow:erik:modify")
    return site


def test_entry_with_every_right_but_delete_keeps_the_bypass(root_site, hr_group):
    site = root_site
    site.run_smbclient("hanna", f"mkdir hr; mkdir hr/2027; put {SOURCE} hr/2027/offer")
    site.set_acl("hr", "allow:admin:full", "allow:hr:0x1E01FF", "--recursive")
    site.set_acl("hr/2027/offer", "allow:erik:read", "--inherit")
    assert site.can_read("erik", "hr/2027/offer")


def test_file_below_closed_directories_needs_only_its_own_entries(offer_site, connect_user):
    site = offer_site
    assert site.list_readers("hr/2027/offer") == ["hanna", "erik"]
    for node_id in (0, 1):
        erik = connect_user(site, "erik", node_id)
        assert erik.write_data(erik.open_handle("hr/2027/offer", WRITE), 0, b"new") == 0
        assert erik.probe_open("hr/2027", READ) == Status.ACCESS_DENIED
        assert erik.probe_open("hr/2027/new", WRITE, disposition=CREATE) == Status.ACCESS_DENIED
        assert erik.probe_open("hr/2027/absent", READ) == Status.OBJECT_NAME_NOT_FOUND


def test_administrator_switches_the_check_for_connected_sessions(offer_site):
    site = offer_site
    for value, readers in (("yes", ["hanna"]), ("no", ["hanna", "erik"])):
        site.cluster.run_cli("share", "set", site.share, "--traverse-check", value)
        assert site.list_readers("hr/2027/offer") == readers
        shares = json.loads(site.cluster.run_cli("share", "list", "--json").stdout)
        assert [share["traverse_check"] for share in shares if share["name"] == site.share] == [
            value == "yes"]
    result = site.cluster.run_cli("share", "set", site.share, "--traverse-check=on?", check=False)
    assert "expected yes or no" in result.stderr


def test_roaming_profile_root_lets_each_user_reach_only_its_own_directory(site, connect_user):
    site.run_smbclient("hanna", "mkdir profiles")
    hanna = connect_user(site, "hanna")
    # List and add a subdirectory, in this directory only; its creator gets full control.
    entries = [(ALLOW, 0, FULL, get_sid("hanna")), (ALLOW, 0, 0x100005, "S-1-5-11"),
               (ALLOW, 0xB, FULL, "S-1-3-0")]
    assert hanna.set_descriptor(hanna.open_handle("profiles", WRITE_DAC), DACL_PART,
                                dacl=entries) == Status.SUCCESS
    for user in ("erik", "lena"):
        home = f"profiles/{user}.V6"
        assert "NT_STATUS" not in site.run_smbclient(
            user, f"mkdir {home}; put {SOURCE} {home}/new; rename {home}/new {home}/ntuser.dat")
        assert site.list_readers(f"{home}/ntuser.dat") == [user]
    assert "NT_STATUS" not in site.run_smbclient(
        "erik", "del profiles/erik.V6/ntuser.dat; rmdir profiles/erik.V6")


def test_directory_without_a_stored_descriptor_is_always_checked(root_site):
    site = root_site
    site.run_smbclient("hanna", f"mkdir private; put {SOURCE} private/plan")
    site.set_acl("private/plan", "allow:Everyone:read")
    (site.directory / "private").chmod(0o700)
    site.cluster.run_cli("share", "refresh", site.share)
    assert site.list_readers("private/plan") == ["hanna"]


def test_posix_permissions_below_a_closed_directory_grant_nothing(site, connect_user):
    site.run_smbclient("hanna", f"mkdir hr; mkdir hr/old; put {SOURCE} hr/plan; "
                                f"put {SOURCE} hr/old/plan; put {SOURCE} hr/old/offer")
    assert len(site.list_readers("hr/old/plan")) == 3
    site.set_acl("hr/old/offer", "allow:erik:read")
    site.set_acl("hr", "allow:hanna:full")
    assert site.list_readers("hr/plan") == site.list_readers("hr/old/plan") == ["hanna"]
    assert site.list_readers("hr/old/offer") == ["erik"]
    erik = connect_user(site, "erik")
    for path, access, disposition in (("hr/old", READ, OPEN), ("hr/old/new", WRITE, CREATE),
                                      ("hr/old/absent/new", READ, OPEN),
                                      ("hr/old/offer", DELETE, OPEN)):
        assert erik.probe_open(path, access, disposition=disposition) == Status.ACCESS_DENIED


def test_symbolic_link_reaches_only_what_its_target_path_does(offer_site):
    site = offer_site
    (site.directory / "public").write_text("content")
    (site.directory / "hr/unstored").write_text("content")
    for name, target in (("offer", "hr/2027/offer"), ("unstored", "hr/unstored"),
                         ("hr/link", "../public"), ("hr/up", "..")):
        (site.directory / name).symlink_to(target)
    site.cluster.run_cli("share", "refresh", site.share)
    assert site.list_readers("offer") == ["hanna", "erik"]
    for path in ("unstored", "hr/link", "hr/up/public"):
        assert site.list_readers(path) == ["hanna"]


def test_volume_without_a_descriptor_below_a_closed_directory_is_refused(fuse_support, root_site,
                                                                         exit_stack):
    site = root_site
    site.run_smbclient("hanna", "mkdir hr")
    site.set_acl("hr", "allow:hanna:full")
    (mount_tmpfs(exit_stack, site.directory / "hr/archive") / "plan").write_text("content")
    site.cluster.run_cli("share", "refresh", site.share)
    assert site.list_readers("hr/archive/plan") == ["hanna"]


def test_snapshots_from_before_the_switch_keep_the_check(start_cluster, exit_stack):
    cluster = start_cluster(2, arguments=["--set", "smb.snapshot_directory=.snapshots"])
    cluster.run_cli("user", "add", "erik", input=PASSWORD)
    cluster.run_cli("share", "access", "data", "erik", "read")
    now = datetime.datetime.now(datetime.timezone.utc)
    labels = [(now + datetime.timedelta(days=days)).strftime("@GMT-%Y.%m.%d-%H.%M.%S")
              for days in (-1, 1)]
    for label in labels:
        run_smbclient(cluster, f"mkdir hr; put {SOURCE} hr/offer")
        cluster.run_cli("acl", "set", "data/hr", "allow:admin:full")
        cluster.run_cli("acl", "set", "data/hr/offer", "allow:erik:read")
        os.renames(cluster.share_directory / "hr",
                   cluster.share_directory / ".snapshots" / label / "hr")
        cluster.run_cli("share", "refresh", "data")
    erik = RawClient(get_smb_address(cluster, 1))
    exit_stack.callback(erik.close)
    assert erik.log_on("erik", PASSWORD) == erik.connect_tree() == Status.SUCCESS

    def open_versions():
        return [open_version(erik, "hr/offer", label)[0] for label in labels]

    assert open_versions() == [Status.SUCCESS] * 2
    cluster.run_cli("share", "set", "data", "--traverse-check", "yes")
    assert open_versions() == [Status.ACCESS_DENIED] * 2
    cluster.run_cli("share", "set", "data", "--traverse-check", "no")
    assert open_versions() == [Status.ACCESS_DENIED, Status.SUCCESS]
    assert erik.try_open(f".snapshots/{labels[0]}/hr/offer", "r", disposition=OPEN) == (
        Status.ACCESS_DENIED)


def test_migrated_share_keeps_the_check(offer_site):
    site = offer_site
    name = f"{site.share}-samba"
    site.cluster.run_cli("migrate", "apply", "-", "--ignore=sharesec", "--ignore=parents",
                         input=f"[{name}]\npath = {site.directory}")
    site.sessions["hanna"].open(name, "hr/2027/offer").close()
    with pytest.raises(godwit.AccessDenied):
        site.sessions["erik"].open(name, "hr/2027/offer")
