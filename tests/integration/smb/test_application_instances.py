"""An open closes other clients' handles of its application instance (MS-SMB2 3.3.5.9.13)."""

import os
import struct

import pytest

from smb.leasing_client import LeasingClient
from smb.raw_client import Command, SigningClient, Status, encode_contexts, encode_text

CONTEXT_NAME = bytes.fromhex("45BCA66AEFA7F74A9008FA462E144D74")


class InstanceClient(SigningClient, LeasingClient):
    """Each has its own client GUID."""

    def negotiate_dialect(self):
        body = struct.pack("<HHH2xI16s8xH", 36, 1, 1, 0, os.urandom(16), 0x300)
        return self.execute_request(Command.NEGOTIATE, body)

    def open_instance(self, path, instance_id, is_durable=True, access=3, share_mode=0):
        """Opens the file without a lease, by default for reading and writing without sharing."""
        contexts = struct.pack("<IHH2xHI16sH2x16s4x", 56 * is_durable, 16, 16, 32, 20,
                               CONTEXT_NAME, 20, instance_id)
        contexts += encode_contexts({"DH2Q": bytes(16) + os.urandom(16)}) * is_durable
        name = encode_text(path.replace("/", "\\"))
        padded_name = name + bytes(-len(name) % 8)
        body = struct.pack("<H22xI4xII4xHHII", 57, access, share_mode, 3, 120, len(name),
                           120 + len(padded_name), len(contexts))
        self.send_request(Command.CREATE, body + padded_name + contexts)
        return self.receive_open()


@pytest.mark.parametrize("node_id", [0, 1])
def test_only_another_client_with_the_same_id_replaces_a_handle(
        cluster, connect_smb, path, node_id):
    old_client, client = (connect_smb(cluster, each, InstanceClient) for each in (0, node_id))
    instance_id = os.urandom(16)
    handle, other_handle = (old_client.open_instance(path + suffix, instance_id)
                            for suffix in ("", "-other"))
    assert old_client.open_instance(path, instance_id).status == Status.SHARING_VIOLATION
    assert client.open_instance(path, os.urandom(16)).status == Status.SHARING_VIOLATION
    assert client.open_instance(path, instance_id).status == Status.SUCCESS
    assert old_client.write_data(handle.file_id, 0, b"old") == Status.FILE_CLOSED
    assert old_client.write_data(other_handle.file_id, 0, b"old") == Status.SUCCESS


def test_open_replaces_a_disconnected_resilient_handle(cluster, connect_smb, path):
    old_client, instance_id = connect_smb(cluster, 0, InstanceClient), os.urandom(16)
    handle = old_client.open_instance(path, instance_id)
    assert old_client.control_file(handle.file_id, 0x1401D4, bytes(8))[0] == Status.SUCCESS
    client = connect_smb(cluster, 1, InstanceClient, previous_session_id=old_client.session_id)
    assert client.try_open(path) == Status.SHARING_VIOLATION
    assert client.open_instance(path, instance_id).status == Status.SUCCESS


def test_instance_needs_no_durable_request(cluster, connect_smb, path):
    old_client, client = (connect_smb(cluster, each, InstanceClient) for each in (0, 1))
    instance_id = os.urandom(16)
    for opener, status in [(old_client, Status.SUCCESS), (old_client, Status.SHARING_VIOLATION),
                           (client, Status.SUCCESS)]:
        assert opener.open_instance(path, instance_id, is_durable=False).status == status
