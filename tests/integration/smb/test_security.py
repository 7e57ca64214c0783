"""Logon, signing, encryption and guest access."""

import struct

import pytest

from smb.raw_client import EMPTY_BODY, Command, Status, encode_create, encode_ntlm_response
from smb.samba_programs import get_credentials, run_smbclient


@pytest.mark.parametrize("user", ["admin", "unknown", "guest"])
def test_wrong_credentials_give_no_session(cluster, connect_socket, user):
    client = connect_socket(cluster)
    assert client.log_on(user, "wrong") == Status.LOGON_FAILURE
    assert client.connect_tree() == Status.USER_SESSION_DELETED


@pytest.mark.parametrize("hashed_domain, expected", [
    ("Workgroup", Status.SUCCESS), ("WORKGROUP", Status.SUCCESS), ("", Status.SUCCESS),
    ("Other", Status.LOGON_FAILURE),
])
def test_response_may_hash_a_domain_variant(cluster, connect_socket, hashed_domain, expected):
    status = connect_socket(cluster).log_on(*get_credentials(cluster), domain="Workgroup",
                                            hashed_domain=hashed_domain)
    assert status == expected


def test_name_guest_without_a_password_is_the_guest(start_cluster):
    cluster = start_cluster(1)
    assert "ACCESS_DENIED" in run_smbclient(cluster, "ls", credentials=("GUEST", ""))
    cluster.run_cli("share", "set", "data", "--guests", "yes")
    assert "blocks available" in run_smbclient(cluster, "ls", credentials=("GUEST", ""))
    assert "ACCESS_DENIED" in run_smbclient(cluster, "mkdir new", credentials=("GUEST", ""))


def test_truncated_ntlm_attribute_is_refused(cluster, connect_socket):
    client = connect_socket(cluster)
    client.negotiate_dialect()
    client.request_challenge()
    token = encode_ntlm_response("admin", bytes(44) + struct.pack("<HH", 2, 100))
    assert client.send_token(token).status == Status.INVALID_PARAMETER


def test_anonymous_session_can_sign_with_its_zero_key(cluster, connect_socket):
    client = connect_socket(cluster)
    assert client.log_on() == Status.SUCCESS
    client.session_key = bytes(16)
    assert client.connect_tree("IPC$") == Status.SUCCESS
    client.session_key = b"\1" * 16
    assert client.connect_tree("IPC$") == Status.ACCESS_DENIED


def test_ntlmv1_is_refused(cluster):
    assert "LOGON_FAILURE" in run_smbclient(cluster, "ls", "--option=client ntlmv2 auth=no")


def test_user_name_without_a_response_is_refused(cluster, connect_socket):
    client = connect_socket(cluster)
    client.negotiate_dialect()
    client.request_challenge()
    assert client.connect_tree() == Status.USER_SESSION_DELETED
    assert client.send_token(encode_ntlm_response("admin", b"")).status == Status.LOGON_FAILURE


def test_smb_1_is_refused(cluster):
    output = run_smbclient(cluster, "ls", "--option=client min protocol=NT1", "-m", "NT1")
    assert "protocol negotiation failed" in output


def test_unsigned_and_altered_requests_have_no_effect(cluster, connect_smb, test_directory, path):
    client = connect_smb(cluster)
    client.send_frame(client.encode_request(Command.CREATE, encode_create(path))[:-2] + b"x\0")
    assert client.receive_response().status == Status.ACCESS_DENIED
    client.session_key = None
    assert client.try_open(path) == Status.ACCESS_DENIED
    assert not list((cluster.share_directory / test_directory).iterdir())


def test_repeated_request_closes_the_connection(cluster, connect_smb):
    client = connect_smb(cluster)
    request = client.encode_request(Command.ECHO, EMPTY_BODY)
    client.send_frame(request)
    assert client.receive_response().status == Status.SUCCESS
    client.send_frame(request)
    with pytest.raises(ConnectionError):
        client.receive_response()


def test_session_belongs_to_its_connection_and_user(cluster, connect_smb, connect_socket, path):
    owner, guest = connect_smb(cluster), connect_socket(cluster)
    assert guest.log_on(previous_session_id=owner.session_id) == Status.SUCCESS
    guest.session_id, guest.tree_id = owner.session_id, owner.tree_id
    assert guest.try_open(path) == Status.USER_SESSION_DELETED
    assert owner.try_open(path) == Status.SUCCESS


def test_signing_can_be_optional(start_cluster, connect_smb):
    client = connect_smb(start_cluster(1, arguments=["--set", "smb.signing=optional"]))
    client.session_key = bytes(16)
    assert client.try_open("file") == Status.ACCESS_DENIED
    client.session_key = None
    assert client.try_open("file") == Status.SUCCESS


def test_required_encryption_excludes_clients_that_cannot_encrypt(start_cluster, connect_socket):
    cluster = start_cluster(1, arguments=["--set", "smb.encryption=required"])
    assert "blocks available" in run_smbclient(cluster, "ls")
    assert "blocks available" in run_smbclient(cluster, "ls", "-m", "SMB3_02")
    assert "ACCESS_DENIED" in run_smbclient(cluster, "ls", "-m", "SMB2_10")
    assert connect_socket(cluster).log_on(*get_credentials(cluster)) == Status.ACCESS_DENIED
    assert connect_socket(cluster).log_on() == Status.ACCESS_DENIED


def test_guests_get_only_the_access_that_the_share_gives_them(start_cluster, connect_socket):
    cluster = start_cluster(1)
    cluster.share_directory.chmod(0o777)
    (cluster.share_directory / "file").touch()
    (cluster.share_directory / "file").chmod(0o666)
    guest = connect_socket(cluster)
    assert guest.log_on() == Status.SUCCESS
    assert guest.connect_tree() == Status.ACCESS_DENIED

    cluster.run_cli("share", "set", "data", "--guests", "yes")
    cluster.run_cli("share", "access", "data", "*", "none")
    assert guest.connect_tree() == Status.SUCCESS
    assert guest.try_open("file", "w") == Status.ACCESS_DENIED
    maximum_access = guest.query_info(guest.open_file("file", "*"), info_class=8)
    assert struct.unpack("<I", maximum_access) == (0x1200A9,)

    cluster.run_cli("share", "access", "data", "*", "write")
    assert guest.try_open("file", "w") == Status.ACCESS_DENIED
    cluster.run_cli("share", "set", "data", "--guests", "write")
    assert guest.try_open("file", "w") == Status.SUCCESS
    assert "blocks available" in run_smbclient(cluster, "ls", credentials=("", ""))
    cluster.run_cli("share", "set", "data", "--guests", "no")
    assert guest.try_open("file", "r") == Status.ACCESS_DENIED


@pytest.mark.parametrize("name", ["müller", "yıldız", "田中", "ștefan", "οδυσσέας", "გიორგი"])
def test_a_user_with_a_non_ascii_name_logs_on(cluster, name):
    cluster.run_cli("user", "add", name, input="password")
    cluster.run_cli("share", "access", "data", name, "read")
    assert "blocks available" in run_smbclient(cluster, "ls", credentials=(name, "password"))


@pytest.mark.parametrize("name, expected", [
    ("GODWIT/admin", "blocks available"), ("admin@godwit", "blocks available"),
    ("CORP/admin", "LOGON_FAILURE"), ("admin@corp.example", "LOGON_FAILURE")])
def test_a_user_of_another_domain_is_not_the_local_user(cluster, name, expected):
    credentials = name, get_credentials(cluster)[1]
    assert expected in run_smbclient(cluster, "ls", "--use-kerberos=off", credentials=credentials)
