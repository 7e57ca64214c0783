"""A handle keeps its access when its node must open its file again."""

import pytest

from name_helpers import get_status
from permissions.share_site import UNPRIVILEGED_ID, Site


@pytest.mark.parametrize("change", ["attribute", "acl", "chmod"])
def test_handle_of_an_unprivileged_daemon_keeps_write_access(
        unprivileged_cluster, exit_stack, change):
    site = Site(unprivileged_cluster, exit_stack, UNPRIVILEGED_ID, UNPRIVILEGED_ID)
    file = site.administrator.open(site.share, "file", "wm", "rwd", "create")
    path = site.directory / "file"
    file.write(0, b"saved")
    if change == "attribute":
        file.set_info(is_read_only=True)
    elif change == "acl":
        site.administrator.set_acl(site.share, "file", [])
    else:
        path.chmod(0o444)
    exit_stack.callback(site.cluster.run_cli, "node", "enable", 0)
    site.cluster.run_cli("node", "drain", 0)
    if change == "chmod":  # The daemon itself has lost write access.
        assert get_status(file.write, 0, b"x") == "ACCESS_DENIED"
        assert (path.read_bytes(), path.stat().st_mode & 0o7777) == (b"saved", 0o444)
        path.chmod(0o644)
    assert get_status(file.write, 0, b"x") == "SUCCESS"
    assert get_status(file.close) == "SUCCESS" and path.read_bytes() == b"xaved"
