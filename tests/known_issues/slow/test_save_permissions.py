"""Saves that the rule for reused names does not recognize."""

import time

from expected_failure import expect_failure, known_issue
from permissions.test_private_files import set_acl
from permissions.test_reused_names import BASE_ENTRIES, create_private_file

pytestmark = known_issue

REUSE_TIMEOUT = 90


def test_slow_save_keeps_a_document_private(root_site):
    set_acl(root_site, "", *BASE_ENTRIES, "allow:erik:read")
    create_private_file(root_site, "plan")
    root_site.sessions["hanna"].rename(root_site.share, "plan", "plan~")
    time.sleep(REUSE_TIMEOUT + 10)
    root_site.create_file("hanna", "plan")
    readers = root_site.list_readers("plan")
    with expect_failure():
        assert readers == ["hanna"]


def test_save_after_a_rename_of_the_directory_keeps_a_document_private(root_site):
    session = root_site.sessions["hanna"]
    set_acl(root_site, "", *BASE_ENTRIES, "allow:erik:read")
    session.mkdir(root_site.share, "bundle")
    create_private_file(root_site, "bundle/plan")
    session.rename(root_site.share, "bundle", "bundle~")
    session.mkdir(root_site.share, "bundle")
    root_site.create_file("hanna", "bundle/plan")
    readers = root_site.list_readers("bundle/plan")
    with expect_failure():
        assert readers == ["hanna"]
