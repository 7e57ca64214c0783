"""An SMB 3.0 client whose connections can be the channels of one session."""

import hmac
import itertools
import os
import struct

from Cryptodome.Cipher import AES

from smb.leasing_client import LeasingClient, LinuxClient
from smb.raw_client import Command, RawClient, SigningClient, Status, answer_challenge

MULTICHANNEL, ENCRYPTION = 0x8, 0x40
BINDING = 0x1
NTLM_NEGOTIATE = b"NTLMSSP\0" + struct.pack("<II16x", 1, 0x201)
TRANSFORM_HEADER = struct.Struct("<4s16s16sI2xHQ")


class ChannelClient(LeasingClient, SigningClient):
    capabilities = MULTICHANNEL

    def __init__(self, address):
        super().__init__(address)
        self.client_guid = os.urandom(16)
        self.server_guid = self.server_capabilities = None

    def negotiate_dialect(self, dialect=0x300):
        body = struct.pack("<HHH2xI16s8xH", 36, 1, 1, self.capabilities, self.client_guid, dialect)
        response = self.execute_request(Command.NEGOTIATE, body)
        self.server_guid, self.server_capabilities = struct.unpack_from("<8x16sI", response.body)
        return response

    def prepare_binding(self, first):
        """Negotiates, and takes the IDs and the signing key of the session of `first`."""
        self.client_guid = first.client_guid
        assert self.negotiate_dialect().status == Status.SUCCESS
        self.session_id, self.session_key = first.session_id, first.session_key
        self.tree_id = first.tree_id

    def start_binding(self, first):
        """Sends the first step of NTLM, and returns the response."""
        self.prepare_binding(first)
        self.send_binding(NTLM_NEGOTIATE)
        return self.receive_response()

    def finish_binding(self, first_response, user, password):
        token, channel_key = answer_challenge(first_response.body[32:40], user, password)
        self.send_binding(token)
        self.session_key = channel_key
        return self.receive_response().status

    def bind_session(self, first, user, password):
        response = self.start_binding(first)
        if response.status != Status.MORE_PROCESSING_REQUIRED:
            return response.status
        return self.finish_binding(response, user, password)

    def send_binding(self, token):
        body = struct.pack("<HB9xHH8x", 25, BINDING, 88, len(token)) + token
        self.send_request(Command.SESSION_SETUP, body)


class LinuxChannelClient(ChannelClient, LinuxClient):
    pass


class EncryptingTransport(RawClient):
    """Uses AES-128-CCM once `cipher_key` is set, and records the server's nonces."""

    _nonces = itertools.count()  # For all channels.

    def __init__(self, address):
        super().__init__(address)
        self.cipher_key, self.received_nonces = None, []

    def send_frame(self, payload):
        if self.cipher_key:
            nonce = next(self._nonces).to_bytes(11, "little")
            header = TRANSFORM_HEADER.pack(b"\xfdSMB", b"", nonce, len(payload), 1, self.session_id)
            ciphertext, tag = self._create_cipher(b"ServerIn ", header).encrypt_and_digest(payload)
            payload = header[:4] + tag + header[20:] + ciphertext
        super().send_frame(payload)

    def receive_frame(self):
        frame = super().receive_frame()
        is_lease_break = frame.startswith(b"\xfeSMB") and frame[24:32] == b"\xff" * 8
        if not self.cipher_key or is_lease_break:
            return frame
        header, ciphertext = frame[:TRANSFORM_HEADER.size], frame[TRANSFORM_HEADER.size:]
        self.received_nonces.append(header[20:31])
        cipher = self._create_cipher(b"ServerOut", header)
        return cipher.decrypt_and_verify(ciphertext, header[4:20])

    def _create_cipher(self, context, header):
        key_input = b"\0\0\0\1SMB2AESCCM\0\0" + context + b"\0\0\0\0\x80"
        key = hmac.digest(self.cipher_key, key_input, "sha256")[:16]
        return AES.new(key, AES.MODE_CCM, nonce=header[20:31]).update(header[20:])


class EncryptingClient(ChannelClient, EncryptingTransport):
    capabilities = MULTICHANNEL | ENCRYPTION

    def start_encryption(self, session_key):
        self.cipher_key, self.session_key = session_key, None
