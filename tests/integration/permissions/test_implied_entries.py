"""A change of only the owner or the label stores a descriptor, but widens no access."""

import pytest

from permissions.windows_client import FULL, LABEL, LABEL_PART, LOW_LEVEL
from smb.raw_client import Status


@pytest.mark.parametrize("is_replacing", [False, True])
def test_save_that_sets_only_a_label_stays_private(root_site, connect_user, is_replacing):
    site, session = root_site, root_site.sessions["hanna"]
    site.create_file("hanna", "plan")
    site.set_acl("plan", "allow:hanna:full", "allow:admin:full")
    site.create_file("hanna", "new")
    client = connect_user(site, "hanna")
    file_id = client.open_handle("new", FULL)
    status = client.set_descriptor(file_id, LABEL_PART, sacl=[(LABEL, 0, 1, LOW_LEVEL)])
    assert status == client.close_file(file_id) == Status.SUCCESS
    if not is_replacing:
        session.rename(site.share, "plan", "plan~")
    session.rename(site.share, "new", "plan", replace=is_replacing)
    assert site.list_readers("plan") == ["hanna"]


@pytest.mark.parametrize("change", ["owner", "label"])
def test_file_stays_behind_its_closed_directory(root_site, connect_user, change):
    """Neither request sets an entry, but each gives the file a stored descriptor."""
    site = root_site
    site.sessions["hanna"].mkdir(site.share, "hr")
    site.create_file("hanna", "hr/salaries")
    site.set_acl("hr", "allow:hanna:full", "allow:admin:full")
    assert site.list_readers("hr/salaries") == ["hanna"]
    if change == "owner":
        site.administrator.set_owner(site.share, "hr/salaries", "admin")
    else:
        client = connect_user(site, "hanna")
        file_id = client.open_handle("hr/salaries", FULL)
        status = client.set_descriptor(file_id, LABEL_PART, sacl=[(LABEL, 0, 1, LOW_LEVEL)])
        assert status == client.close_file(file_id) == Status.SUCCESS
    assert site.list_readers("hr/salaries") == ["hanna"]


def test_directory_stays_behind_its_closed_parent(root_site):
    site = root_site
    site.sessions["hanna"].mkdir(site.share, "hr")
    site.sessions["hanna"].mkdir(site.share, "hr/2024")
    site.create_file("hanna", "hr/2024/salaries")
    site.set_acl("hr", "allow:hanna:full", "allow:admin:full")
    site.administrator.set_owner(site.share, "hr/2024", "admin")
    site.create_file("hanna", "hr/2024/bonuses")
    assert site.list_readers("hr/2024/salaries") == ["hanna"]
    assert site.list_readers("hr/2024/bonuses") == ["hanna"]
