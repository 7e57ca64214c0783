"""TLS, authentication, authorization and the confinement of paths."""

import socket
import ssl
import uuid
from functools import partial

import pytest

import godwit
from godwit.proto.admin_pb2 import AdminRequest
from local_cluster import wait_until
from protocol.raw_client import get_node_address, load_settings

PASSWORD = "correct pässword"


@pytest.fixture
def user(session):
    """The name of a new user who is not an administrator."""
    name = f"user{uuid.uuid4().hex[:12]}"
    session.administer("user_set", name=name, create=True, password=PASSWORD)
    return name


@pytest.fixture
def user_session(cluster, connect, user):
    """A session on another node than the administrator's."""
    return connect(cluster, 2, user=user, password=PASSWORD)


@pytest.fixture
def create_share(cluster, session, test_directory):
    """A function that exports the test's directory with the given lists, and returns its name."""

    def export_directory(**lists):
        directory = str(cluster.share_directory / test_directory)
        session.administer("share_set", name=test_directory, create=True, path=directory, **lists)
        return test_directory

    return export_directory


def test_tls_1_2_is_refused(cluster):
    context = ssl.create_default_context(
        cafile=cluster.directory / load_settings(cluster)["ca_file"]
    )
    context.maximum_version = ssl.TLSVersion.TLSv1_2
    with socket.create_connection(get_node_address(cluster, 0)) as connection:
        with pytest.raises(ssl.SSLError, match="PROTOCOL_VERSION"):
            context.wrap_socket(connection, server_hostname="godwit")


def test_client_refuses_certificate_of_another_cluster(cluster, start_cluster):
    other_cluster = start_cluster(1)
    other_ca_path = other_cluster.directory / load_settings(other_cluster)["ca_file"]
    config_path = cluster.directory / "other_ca.toml"
    config_text = cluster.config_path.read_text()
    config_path.write_text(
        config_text.replace(load_settings(cluster)["ca_file"], str(other_ca_path))
    )
    with pytest.raises(godwit.ConnectionFailed, match="certificate verify failed"):
        godwit.connect(config_path)


def test_wrong_password_and_unknown_user_fail_alike(cluster, user):
    for name, password in [(user, PASSWORD.upper()), (user, ""), ("absent", PASSWORD), ("", "")]:
        with pytest.raises(godwit.AccessDenied) as raised:
            cluster.connect(user=name, password=password)
        assert raised.value.status == godwit.Status.LOGON_FAILURE


def test_logs_have_no_password_and_no_forged_line(cluster, user_session):
    with pytest.raises(godwit.AccessDenied):
        cluster.connect(user="name\nforged line", password=PASSWORD)

    def read_logs():
        return "".join(path.read_text() for path in cluster.directory.glob("nodes/*/*.log"))

    wait_until(lambda: 'logon failed: user="name\\nforged line"' in read_logs())
    assert PASSWORD not in read_logs()
    assert load_settings(cluster)["password"] not in read_logs()


def test_only_administrators_administer(session, user, user_session):
    for field in AdminRequest.DESCRIPTOR.fields:
        with pytest.raises(godwit.AccessDenied):
            user_session.administer(field.name)

    session.administer("user_set", name=user, is_administrator=True)
    assert len(user_session.administer("cluster_status").nodes) == 3
    session.administer("user_set", name=user, is_administrator=False)
    with pytest.raises(godwit.AccessDenied):
        user_session.administer("cluster_status")


def test_read_list_permits_no_change(session, user, user_session, create_share, path):
    with session.open("data", path, "w", disposition="create") as handle:
        handle.write(0, b"text")
    share = create_share(read_list=[user])
    reader = user_session.open(share, "file", "r", "rwd")
    changes = [
        *(partial(user_session.open, share, "file", access, "rwd") for access in "wadm"),
        partial(user_session.open, share, "file", "r", "rwd", "overwrite"),
        partial(user_session.open, share, "new", disposition="open_if"),
        partial(user_session.mkdir, share, "new"),
        partial(user_session.rename, share, "file", "new"),
        partial(user_session.link, share, "file", "new"),
        partial(user_session.delete, share, "file"),
        partial(reader.link, "new"),
        partial(reader.truncate, 0),
        partial(reader.set_info, is_read_only=True),
    ]
    for change in changes:
        with pytest.raises(godwit.AccessDenied):
            change()
    assert reader.read(0, 10) == b"text"
    assert user_session.listdir(share) == ["file"]


def test_share_changes_apply_to_connected_sessions(session, user, user_session, create_share):
    share = create_share()
    set_access = partial(session.administer, "share_access", share=share)
    with pytest.raises(godwit.AccessDenied):
        user_session.listdir(share)
    set_access(user=user, access="WRITE")
    user_session.mkdir(share, "first")
    set_access(user=user, access="NONE")
    set_access(user="*", access="READ")
    with pytest.raises(godwit.AccessDenied):
        user_session.mkdir(share, "second")
    assert user_session.listdir(share) == ["first"]
    set_access(user="*", access="NONE")
    with pytest.raises(godwit.AccessDenied):
        user_session.listdir(share)
    session.administer("share_remove", name=share)
    with pytest.raises(godwit.Error, match="NETWORK_NAME_DELETED"):
        user_session.listdir(share)


def test_removed_user_does_not_get_rights_of_successor(session, user, user_session, create_share):
    share = create_share(write_list=["*"])
    assert user_session.listdir(share) == []
    session.administer("user_remove", name=user)
    # The client logs on again by itself, so the same password would make it the successor.
    session.administer("user_set", name=user, create=True, password="other", is_administrator=True)
    with pytest.raises(godwit.AccessDenied):
        user_session.listdir(share)
    with pytest.raises(godwit.AccessDenied):
        user_session.administer("cluster_status")


@pytest.mark.parametrize(
    "escape", ["../../outside", "..\\..\\outside", "absolute", "relative", "parent/outside"]
)
def test_path_cannot_leave_share(cluster, session, test_directory, escape):
    outside_path = cluster.share_directory.parent / "outside"
    outside_path.write_text("secret")
    outside_path.chmod(0o666)
    directory = cluster.share_directory / test_directory
    (directory / "absolute").symlink_to(outside_path)
    (directory / "relative").symlink_to("../../outside")
    (directory / "parent").symlink_to("../..")
    for disposition in ("open", "overwrite_if"):
        with pytest.raises(godwit.Error):
            session.open("data", f"{test_directory}/{escape}", "rw", "rw", disposition)
    assert outside_path.read_text() == "secret"
