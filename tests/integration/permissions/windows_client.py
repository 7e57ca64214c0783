"""An SMB client with the requests of backup programs and of Windows' security dialogs."""

import struct

from smb.leasing_client import LeasingClient
from smb.raw_client import (Command, Status, decode_contexts, encode_contexts, encode_read,
                            encode_text)

READ, WRITE, DELETE, FULL = 0x120089, 0x120116, 0x10000, 0x1F01FF
READ_CONTROL, WRITE_DAC, WRITE_OWNER, SYSTEM_SECURITY = 0x20000, 0x40000, 0x80000, 0x1000000
OWNER_PART, GROUP_PART, DACL_PART, AUDIT_PART, LABEL_PART, BACKUP_PART = 1, 2, 4, 8, 0x10, 0x10000
DIRECTORY, BACKUP_INTENT = 0x1, 0x4000
OPEN, CREATE, OVERWRITE_IF = 1, 2, 5
ALLOW, DENY, AUDIT, LABEL = 0, 1, 2, 0x11
INHERITABLE, INHERITED, AUDIT_SUCCESS = 0x3, 0x10, 0x40
EVERYONE, LOW_LEVEL, HIGH_LEVEL = "S-1-1-0", "S-1-16-4096", "S-1-16-12288"
SECURITY_INFO = 3


def encode_sid(sid):
    authority, *parts = map(int, sid.split("-")[2:])
    return struct.pack(f"<BB6s{len(parts)}I", 1, len(parts), authority.to_bytes(6, "big"), *parts)


def decode_sid(data):
    parts = struct.unpack_from(f"<{data[1]}I", data, 8)
    return "-".join(map(str, ("S", 1, int.from_bytes(data[2:8], "big"), *parts)))


def encode_acl(entries):
    body = b"".join(struct.pack("<BBHI", kind, flags, 8 + len(encode_sid(sid)), mask)
                    + encode_sid(sid) for kind, flags, mask, sid in entries)
    return struct.pack("<HHH2x", 2, 8 + len(body), len(entries)) + body


def decode_acl(data):
    entries, offset = [], 8
    for _ in range(struct.unpack_from("<H", data, 4)[0]):
        kind, flags, size, mask = struct.unpack_from("<BBHI", data, offset)
        entries.append((kind, flags, mask, decode_sid(data[offset + 8:])))
        offset += size
    return entries


CODECS = {"owner": (encode_sid, decode_sid), "group": (encode_sid, decode_sid),
          "sacl": (encode_acl, decode_acl), "dacl": (encode_acl, decode_acl)}


def encode_descriptor(control=0, **parts):
    """Takes `owner` and `group` as SIDs, and `sacl` and `dacl` as [(type, flags, mask, SID)]."""
    control |= 0x8000 | 0x10 * ("sacl" in parts) | 0x4 * ("dacl" in parts)
    offsets, body = [], b""
    for name, (encode, _) in CODECS.items():
        offsets.append(20 + len(body) if name in parts else 0)
        body += encode(parts[name]) if name in parts else b""
    return struct.pack("<BxH4I", 1, control, *offsets) + body


def decode_descriptor(data):
    control, *offsets = struct.unpack_from("<2xH4I", data)
    parts = {name: decode(data[offset:])
             for (name, (_, decode)), offset in zip(CODECS.items(), offsets) if offset}
    return {"control": control & ~0x8014, **parts}


class WindowsClient(LeasingClient):
    def create_handle(self, path, access, options=0, disposition=OPEN, oplock_level=0, **contexts):
        """Returns the status, the file ID and the returned contexts."""
        name = encode_text(path.replace("/", "\\"))
        padded_name = name + bytes(-len(name) % 8)
        encoded = encode_contexts(contexts)
        body = struct.pack("<HxB20xI4xIIIHHII", 57, oplock_level, access, 7, disposition, options,
                           120, len(name), 120 + len(padded_name), len(encoded))
        response = self.execute_request(Command.CREATE, body + padded_name + encoded)
        return response.status, response.body[64:80], decode_contexts(response.body[88:])

    def open_handle(self, *arguments, **options):
        status, file_id, _ = self.create_handle(*arguments, **options)
        assert status == Status.SUCCESS
        return file_id

    def probe_open(self, *arguments, **options):
        """Returns the status of an open, and closes its handle."""
        status, file_id, _ = self.create_handle(*arguments, **options)
        if status == Status.SUCCESS:
            assert self.close_file(file_id) == Status.SUCCESS
        return status

    def read_data(self, file_id):
        response = self.execute_request(Command.READ, encode_read(file_id, 4096))
        assert response.status == Status.SUCCESS
        return response.body[16:]

    def list_names(self, file_id, pattern="*", output_size=65536):
        """Omits `.` and `..`."""
        names, encoded = [], encode_text(pattern)
        body = struct.pack("<HBx4x16sHHI", 33, 12, file_id, 96, len(encoded), output_size) + encoded
        while (response := self.execute_request(Command.QUERY_DIRECTORY, body)).status == 0:
            entry = response.body[8:]
            while entry:
                next_offset, size = struct.unpack_from("<I4xI", entry)
                names.append(entry[12:12 + size].decode("utf-16-le"))
                entry = entry[next_offset:] if next_offset else b""
        assert response.status in (Status.NO_MORE_FILES, Status.NO_SUCH_FILE)
        return [name for name in names if name not in (".", "..")]

    def rename_file(self, file_id, path):
        name = encode_text(path.replace("/", "\\"))
        return self.set_info(file_id, 10, struct.pack("<16xI", len(name)) + name)

    def try_query_descriptor(self, file_id, parts):
        body = struct.pack("<HBBI8xI4x16s", 41, SECURITY_INFO, 0, 4096, parts, file_id)
        return self.execute_request(Command.QUERY_INFO, body).status

    def query_descriptor(self, file_id, parts):
        return decode_descriptor(self.query_info(file_id, 0, SECURITY_INFO, parts))

    def set_descriptor(self, file_id, parts, **values):
        return self.set_info(file_id, 0, encode_descriptor(**values), SECURITY_INFO, parts)

    def copy_descriptor(self, source_id, target_id):
        """Copies the owner, group and DACL as the server has encoded them."""
        parts = OWNER_PART | GROUP_PART | DACL_PART
        descriptor = bytearray(self.query_info(source_id, 0, SECURITY_INFO, parts))
        descriptor[3] |= 0x1  # SE_DACL_AUTO_INHERIT_REQ keeps SE_DACL_AUTO_INHERITED.
        return self.set_info(target_id, 0, bytes(descriptor), SECURITY_INFO, parts)

    def copy_with_backup_intent(self, source_path, target_path, options=0):
        """Copies an entry's descriptor to a new entry, as `robocopy /B /COPYALL` does."""
        source_id = self.open_handle(source_path, READ, options | BACKUP_INTENT)
        target_id = self.open_handle(target_path, FULL, options | BACKUP_INTENT, CREATE)
        assert self.copy_descriptor(source_id, target_id) == Status.SUCCESS
        assert self.close_file(source_id) == self.close_file(target_id) == Status.SUCCESS
