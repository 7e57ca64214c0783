"""Random requests through two nodes, whose results are compared with a model of the file.

Each node has a handle that writes, and that is idle while the other changes the file, so whatever
its host has cached is outdated. GODWIT_STORAGE_STEPS sets the number of requests.
"""

import collections
import contextlib
import os
import random
import struct

import godwit

from smb.raw_client import Command, Control, RawClient, Status, encode_read
from smb.samba_programs import get_credentials, get_smb_address

BASIC_CLASS, STANDARD_CLASS, END_OF_FILE_CLASS, HIDDEN, ARCHIVE = 4, 5, 20, 0x2, 0x20
MAX_OFFSET, MAX_STREAM_OFFSET = 9000, 300
REFUSED_OFFSET = 64 << 20
REQUESTS = ["write", "write", "append", "refused_write", "resize", "resize", "zero", "read", "read",
            "query", "write_stream", "read_stream", "set_attributes", "set_acl", "reopen"]


def apply_write(content, offset, data):
    content.extend(bytes(max(0, offset - len(content))))
    content[offset:offset + len(data)] = data


class Model:
    def __init__(self):
        self.content, self.stream, self.is_hidden, self.acl = bytearray(), bytearray(), False, None
        self.sizes = collections.deque([0], maxlen=5)


class Client:
    """Each request asserts its result, and applies its effect to the model."""

    def __init__(self, cluster, node_id, session, path, model, generator, refuse_writes):
        self.session, self.path, self.model, self.generator = session, path, model, generator
        self.refuse_writes = refuse_writes
        self.smb = RawClient(get_smb_address(cluster, node_id))
        self.smb.socket.settimeout(120)
        assert self.smb.log_on(*get_credentials(cluster)) == Status.SUCCESS
        assert self.smb.connect_tree() == Status.SUCCESS
        self.file_id = self.smb.open_file(path, "rwm")
        self.stream_id = self.smb.open_file(f"{path}:stream")
        self.log = session.open("data", path, "a", "rwd")

    def select_offset(self):
        """A host can have cached any of the recent sizes."""
        return self.generator.choice([*self.model.sizes, self.generator.randrange(MAX_OFFSET),
                                      self.generator.randrange(MAX_OFFSET)]) % (4 * MAX_OFFSET)

    def read_data(self, file_id):
        response = self.smb.execute_request(Command.READ, encode_read(file_id, 1 << 16))
        assert response.status in (Status.SUCCESS, Status.END_OF_FILE)
        return response.body[16:] if response.status == Status.SUCCESS else b""

    def run_write(self):
        offset = self.select_offset()
        data = self.generator.randbytes(self.generator.randint(1, 5000))
        assert self.smb.write_data(self.file_id, offset, data) == Status.SUCCESS
        apply_write(self.model.content, offset, data)

    def run_append(self):
        data = self.generator.randbytes(self.generator.randint(1, 100))
        self.log.write(0, data)
        self.model.content += data

    def run_refused_write(self):
        with self.refuse_writes(self.path):
            assert self.smb.write_data(self.file_id, REFUSED_OFFSET, b"x") != Status.SUCCESS

    def run_resize(self):
        size = self.select_offset()
        status = self.smb.set_info(self.file_id, END_OF_FILE_CLASS, struct.pack("<Q", size))
        assert status == Status.SUCCESS
        self.model.content = self.model.content[:size].ljust(size, b"\0")

    def run_zero(self):
        start, end = sorted([self.select_offset(), self.select_offset()])
        status, _ = self.smb.control_file(self.file_id, Control.SET_ZERO_DATA,
                                          struct.pack("<QQ", start, end))
        assert status == Status.SUCCESS
        self.model.content[start:end] = bytes(len(self.model.content[start:end]))

    def run_read(self):
        assert self.read_data(self.file_id) == self.model.content[:1 << 16]

    def run_query(self):
        [size] = struct.unpack_from("<8xQ", self.smb.query_info(self.file_id, STANDARD_CLASS))
        [attributes] = struct.unpack_from("<32xI", self.smb.query_info(self.file_id, BASIC_CLASS))
        assert (size, bool(attributes & HIDDEN)) == (len(self.model.content), self.model.is_hidden)
        assert self.session.stat("data", self.path).size == size
        assert self.model.acl in (None, self.session.get_acl("data", self.path))

    def run_write_stream(self):
        offset, data = self.generator.randrange(MAX_STREAM_OFFSET), self.generator.randbytes(10)
        assert self.smb.write_data(self.stream_id, offset, data) == Status.SUCCESS
        apply_write(self.model.stream, offset, data)

    def run_read_stream(self):
        assert self.read_data(self.stream_id) == self.model.stream

    def run_set_attributes(self):
        self.model.is_hidden = self.generator.random() < 0.5
        value = struct.pack("<32xI4x", ARCHIVE | HIDDEN * self.model.is_hidden)
        assert self.smb.set_info(self.file_id, BASIC_CLASS, value) == Status.SUCCESS

    def run_set_acl(self):
        rights = self.generator.choice([godwit.Rights.READ, godwit.Rights.MODIFY])
        self.session.set_acl("data", self.path, [godwit.AclEntry("admin", godwit.Rights.FULL),
                                                 godwit.AclEntry("Everyone", rights)])
        self.model.acl = self.session.get_acl("data", self.path)
        assert self.model.acl.entries[1].rights == rights

    def run_reopen(self):
        assert self.smb.close_file(self.file_id) == Status.SUCCESS
        self.file_id = self.smb.open_file(self.path, "rwm")


def run_sweep(cluster, connect, step_count, refuse_writes=lambda path: contextlib.nullcontext()):
    """In the context `refuse_writes(path)`, the storage refuses a write at REFUSED_OFFSET."""
    model, generator, history = Model(), random.Random(1), collections.deque(maxlen=30)
    with contextlib.ExitStack() as stack:
        clients = []
        for node_id in range(2):
            clients.append(Client(cluster, node_id, connect(cluster, node_id, timeout=120), "sweep",
                                  model, generator, refuse_writes))
            stack.callback(clients[-1].smb.close)
        for _ in range(int(os.environ.get("GODWIT_STORAGE_STEPS", step_count))):
            node_id, request = generator.randrange(2), generator.choice(REQUESTS)
            history.append(f"{node_id=} {request=} size={len(model.content)}")
            try:
                getattr(clients[node_id], f"run_{request}")()
            except (AssertionError, godwit.Error) as error:
                error.add_note("\n".join(history))
                raise
            if len(model.content) != model.sizes[-1]:
                model.sizes.append(len(model.content))
        for client in clients:
            client.run_read()
            client.run_read_stream()
            client.run_query()
