"""A cluster in a domain."""

from domain.conftest import controller, member  # noqa: F401
from domain.controller import PASSWORD
from expected_failure import expect_failure, known_issue
from local_cluster import wait_until
from smb.raw_client import Status

pytestmark = known_issue


def test_ntlm_session_ends_after_the_domain_disables_its_user(
        member, controller, connect_socket):  # noqa: F811
    controller.add_user("alice")
    controller.start_winbind("member")
    member.join_domain()
    share, _ = member.add_share("--write", "*")
    client = connect_socket(member)
    assert client.log_on("alice", PASSWORD, domain="CORP", hashed_domain="CORP") == Status.SUCCESS
    assert client.connect_tree(share) == Status.SUCCESS
    controller.run_tool("user", "disable", "alice")
    with expect_failure():
        wait_until(lambda: client.try_open("file") != Status.SUCCESS, 60, "a refusal")
