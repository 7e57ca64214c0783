"""A handle keeps its access when its node must open its file again."""

import pytest

from name_helpers import get_status
from permissions.share_site import UNPRIVILEGED_ID, Site


@pytest.mark.parametrize("change", [
    "attribute", "acl",
    pytest.param("chmod", marks=pytest.mark.xfail(
        strict=True, raises=AssertionError, reason="the daemon itself has lost write access"))])
def test_handle_of_an_unprivileged_daemon_keeps_write_access(
        unprivileged_cluster, exit_stack, change):
    site = Site(unprivileged_cluster, exit_stack, UNPRIVILEGED_ID, UNPRIVILEGED_ID)
    file = site.administrator.open(site.share, "file", "wm", "rwd", "create")
    if change == "attribute":
        file.set_info(is_read_only=True)
    elif change == "acl":
        site.administrator.set_acl(site.share, "file", [])
    else:
        (site.directory / "file").chmod(0o444)
    exit_stack.callback(site.cluster.run_cli, "node", "enable", 0)
    site.cluster.run_cli("node", "drain", 0)
    assert get_status(file.write, 0, b"x") == "SUCCESS"
