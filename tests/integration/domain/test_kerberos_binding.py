"""A domain user adds a channel to an SMB session with Kerberos."""

import contextlib

import gssapi

from domain.member_cluster import MemberCluster
from domain.test_domain import SESSION_KEY, create_context, send_ticket
from smb.channel_client import ChannelClient
from smb.raw_client import Status
from smb.samba_programs import get_smb_address


def test_only_the_sessions_user_binds(controller, make_name, tmp_path, exit_stack, monkeypatch):
    monkeypatch.setattr(MemberCluster, "common_settings", ["smb.multichannel=true"])
    cluster = MemberCluster(tmp_path / "cluster", controller)
    exit_stack.callback(cluster.stop)
    cluster.start()
    cluster.join_domain()
    owner, stranger = map(make_name, ["alice", "bob"])
    first, refused, second = (
        exit_stack.enter_context(contextlib.closing(ChannelClient(get_smb_address(cluster))))
        for _ in range(3))
    for user in (owner, stranger):
        controller.add_user(user)
    first.negotiate_dialect()
    assert send_ticket(first, controller.log_on(owner)) == Status.SUCCESS

    for channel, user, expected in ((refused, stranger, Status.ACCESS_DENIED),
                                    (second, owner, Status.SUCCESS)):
        context = create_context(controller.log_on(user))
        channel.prepare_binding(first)
        channel.send_binding(context.step())
        channel.session_key = None
        response = channel.receive_response()
        assert response.status == expected
    context.step(response.body[8:])
    second.session_key = gssapi.raw.inquire_sec_context_by_oid(context, SESSION_KEY)[0][:16]
    assert second.connect_tree("IPC$") == Status.SUCCESS
