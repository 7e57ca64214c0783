"""Saves that keep a document private although their new file has an unusual history."""

import pytest

from smb.drain_helpers import run_set_up
from permissions.share_site import UIDS


def create_document(site, has_stored_descriptors):
    if has_stored_descriptors:
        site.set_acl("", "allow:admin:full", *(f"allow:{user}:full" for user in UIDS))
    site.create_file("hanna", "plan")
    site.set_acl("plan", "allow:hanna:full", "allow:admin:full")


@pytest.mark.parametrize("has_stored_descriptors", [False, True])
@pytest.mark.parametrize("operation, source", [("rename", "staging/new"), ("link", "new")])
def test_replacement_stays_private(root_site, has_stored_descriptors, operation, source):
    site, session = root_site, root_site.sessions["hanna"]
    create_document(site, has_stored_descriptors)
    session.mkdir(site.share, "staging")
    site.create_file("hanna", source)
    getattr(session, operation)(site.share, source, "plan", replace=True)
    assert site.list_readers("plan") == ["hanna"]


@pytest.mark.parametrize("has_stored_descriptors", [False, True])
def test_save_that_keeps_the_owner_stays_private(root_site, has_stored_descriptors):
    site, session = root_site, root_site.administrator
    create_document(site, has_stored_descriptors)
    session.open(site.share, "new", "w", disposition="create").close()
    session.set_owner(site.share, "new", "hanna")
    session.rename(site.share, "plan", "plan~")
    session.rename(site.share, "new", "plan")
    assert session.get_acl(site.share, "plan").owner == "hanna"
    assert site.list_readers("plan") == ["hanna"]


def test_directory_that_is_saved_by_two_renames_stays_private(root_site):
    site, session = root_site, root_site.sessions["hanna"]
    with run_set_up():
        site.set_acl("", "allow:Everyone:full")
        for directory in ("document", "new"):
            session.mkdir(site.share, directory)
            site.create_file("hanna", f"{directory}/text")
        for path in ("document/text", "document"):
            site.set_acl(path, "allow:hanna:full", "allow:admin:full")
        assert site.list_readers("document/text") == ["hanna"]
        session.rename(site.share, "document", "old")
        session.rename(site.share, "new", "document")
    assert site.list_readers("document/text") == ["hanna"]
