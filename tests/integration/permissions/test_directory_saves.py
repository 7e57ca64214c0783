"""A directory that takes the name of a private one keeps its files private."""

import godwit
import pytest

from permissions.share_site import UIDS

PRIVATE = ("allow:hanna:full", "allow:admin:full")


def create_directories(site, *document_entries):
    session = site.sessions["hanna"]
    site.set_acl("", "allow:Everyone:full")
    for directory in ("document", "new", "new/images"):
        session.mkdir(site.share, directory)
    site.create_file("hanna", "new/images/logo")
    site.set_acl("document", *document_entries)
    return session


def swap_directories(site, backup_name="old"):
    site.sessions["hanna"].rename(site.share, "document", backup_name)
    site.sessions["hanna"].rename(site.share, "new", "document")


def test_limit_applies_at_any_depth_and_to_a_second_save(root_site):
    session = create_directories(root_site, *PRIVATE)
    swap_directories(root_site)
    assert root_site.list_readers("document/images/logo") == ["hanna"]
    session.mkdir(root_site.share, "new")
    root_site.create_file("hanna", "new/text")
    swap_directories(root_site, "older")
    assert root_site.list_readers("document/text") == ["hanna"]


def test_reader_of_old_directory_cannot_change_new_files(root_site):
    create_directories(root_site, *PRIVATE, "allow:erik:read")
    swap_directories(root_site)
    assert root_site.list_readers("document/images/logo") == ["hanna", "erik"]
    erik = root_site.sessions["erik"]
    with pytest.raises(godwit.AccessDenied):
        erik.open(root_site.share, "document/images/logo", "w")
    with pytest.raises(godwit.AccessDenied):
        erik.delete(root_site.share, "document/images/logo")
    with pytest.raises(godwit.AccessDenied):
        root_site.create_file("erik", "document/images/banner")
    root_site.create_file("hanna", "document/text")
    assert root_site.list_readers("document/text") == ["hanna", "erik"]


def test_right_to_traverse_old_directory_reads_no_new_file(root_site):
    create_directories(root_site, *PRIVATE, "allow:erik:traverse")
    swap_directories(root_site)
    assert root_site.list_readers("document/images/logo") == ["hanna"]


def test_change_of_owner_keeps_the_limit_and_inheritance_ends_it(root_site):
    create_directories(root_site, *PRIVATE)
    swap_directories(root_site)
    root_site.administrator.set_owner(root_site.share, "document", "erik")
    assert root_site.list_readers("document/images/logo") == ["hanna", "erik"]
    root_site.set_acl("document", "--inherit")
    assert root_site.list_readers("document/images/logo") == list(UIDS)


def test_new_entries_that_do_not_inherit_keep_the_limit(root_site):
    create_directories(root_site, *PRIVATE)
    swap_directories(root_site)
    root_site.set_acl("document", *PRIVATE)
    assert root_site.list_readers("document/images/logo") == ["hanna"]
    root_site.run_smbcacls("hanna", "document", "--add",
                           f"ACL:S-1-22-1-{UIDS['erik']}:ALLOWED/OI|CI/READ")
    assert root_site.list_readers("document/images/logo") == ["hanna", "erik"]


def test_entries_that_were_set_on_new_directory_apply(root_site):
    create_directories(root_site, *PRIVATE)
    root_site.set_acl("new", *PRIVATE, "allow:erik:read", "--recursive")
    swap_directories(root_site)
    assert root_site.list_readers("document/images/logo") == ["hanna", "erik"]


@pytest.mark.parametrize("removal", ["rename", "delete"])
@pytest.mark.parametrize("has_stored_descriptors", [False, True])
def test_directory_that_is_created_again_stays_private(root_site, removal, has_stored_descriptors):
    site, session = root_site, root_site.sessions["hanna"]
    if has_stored_descriptors:
        create_directories(site, *PRIVATE)
    else:
        session.mkdir(site.share, "document")
        (site.directory / "document").chmod(0o711)
        site.cluster.run_cli("share", "refresh", site.share)
    if removal == "rename":
        session.rename(site.share, "document", "old")
    else:
        session.delete(site.share, "document")
    session.mkdir(site.share, "document")
    site.create_file("hanna", "text")
    session.rename(site.share, "text", "document/text")
    assert site.list_readers("document/text") == ["hanna"]


def test_directory_that_replaces_a_shared_one_stays_shared(root_site):
    create_directories(root_site, "--inherit")
    swap_directories(root_site)
    assert root_site.list_readers("document/images/logo") == list(UIDS)


def test_limit_applies_to_listings_stats_and_symbolic_links(root_site):
    create_directories(root_site, *PRIVATE)
    (root_site.directory / "link").symlink_to("document/images")
    root_site.cluster.run_cli("share", "refresh", root_site.share)
    erik = root_site.sessions["erik"]
    assert erik.listdir(root_site.share, "new/images") == ["logo"]
    swap_directories(root_site)
    for request, path in ((erik.listdir, "document/images"), (erik.stat, "document/images/logo"),
                          (erik.open, "link/logo")):
        with pytest.raises(godwit.AccessDenied):
            request(root_site.share, path)


def restrict_document(site, has_stored_descriptors, mode):
    """Lets only hanna change `document`, and her group read it if `mode` does."""
    if has_stored_descriptors:
        site.set_acl("document", *PRIVATE, *(["allow:Everyone:read"] if mode & 0o044 else []))
    else:
        (site.directory / "document").chmod(mode)
        site.cluster.run_cli("share", "refresh", site.share)


@pytest.mark.parametrize("mode", [0o600, 0o644], ids=oct)
@pytest.mark.parametrize("has_stored_descriptors", [False, True])
@pytest.mark.parametrize("step", ["rename", "mkdir"])
def test_directory_that_takes_the_name_of_a_private_file_is_private(
        root_site, step, has_stored_descriptors, mode):
    site, session = root_site, root_site.sessions["hanna"]
    if has_stored_descriptors:
        site.set_acl("", "allow:Everyone:full")
    session.mkdir(site.share, "new")
    site.create_file("hanna", "new/text")
    site.create_file("hanna", "document")
    restrict_document(site, has_stored_descriptors, mode)
    session.rename(site.share, "document", "old")
    if step == "rename":
        session.rename(site.share, "new", "document")
    else:
        session.mkdir(site.share, "document")
        session.rename(site.share, "new/text", "document/text")
    assert site.list_readers("document/text") == (list(UIDS) if mode & 0o044 else ["hanna"])
    with pytest.raises(godwit.AccessDenied):
        site.sessions["erik"].open(site.share, "document/text", "w")
    site.create_file("hanna", "document/second")
    session.rename(site.share, "document/second", "document/text", replace=True)
    session.delete(site.share, "document/text")
    session.delete(site.share, "document")


@pytest.mark.parametrize("mode", [0o700, 0o744, 0o755], ids=oct)
@pytest.mark.parametrize("has_stored_descriptors", [False, True])
def test_file_that_takes_the_name_of_a_private_directory_is_private(
        root_site, has_stored_descriptors, mode):
    site, session = root_site, root_site.sessions["hanna"]
    if has_stored_descriptors:
        site.set_acl("", "allow:Everyone:full")
    session.mkdir(site.share, "document")
    is_readable = mode == 0o755
    restrict_document(site, has_stored_descriptors,
                      mode if is_readable or not has_stored_descriptors else 0o700)
    session.rename(site.share, "document", "old")
    site.create_file("hanna", "document")
    assert site.list_readers("document") == (list(UIDS) if is_readable else ["hanna"])
    with pytest.raises(godwit.AccessDenied):
        site.sessions["erik"].open(site.share, "document", "w")


def test_reader_of_old_directory_with_only_a_mode_cannot_change_new_files(root_site):
    site, session = root_site, root_site.sessions["hanna"]
    for directory in ("document", "new"):
        session.mkdir(site.share, directory)
    site.create_file("hanna", "new/text")
    site.sessions["erik"].open(site.share, "new/text", "w").close()
    restrict_document(site, False, 0o755)
    swap_directories(site)
    assert site.list_readers("document/text") == list(UIDS)
    with pytest.raises(godwit.AccessDenied):
        site.sessions["erik"].open(site.share, "document/text", "w")


def test_limit_applies_to_a_share_below_the_directory(root_site):
    create_directories(root_site, *PRIVATE)
    swap_directories(root_site)
    share = f"{root_site.share}-images"
    root_site.cluster.run_cli(
        "share", "add", share, root_site.directory / "document/images", "--write", "*")
    with pytest.raises(godwit.AccessDenied):
        root_site.sessions["erik"].open(share, "logo")
