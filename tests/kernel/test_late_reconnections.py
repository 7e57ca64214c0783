"""A program's open uses the lease key of an earlier handle that the kernel has not reconnected."""

import contextlib
import socket
import threading
import tomllib

import pytest

from guest import HOST_ADDRESS
from local_cluster import wait_until
from mounts import mount_file_system, mount_smb

# The kernel reconnects its newest handle first, which is that of `other`.
SCRIPT = """python3 - <<'END'
import contextlib, os, time
def wait_for_signal(name):
    while not os.path.exists(f"{directory}/{{name}}"):
        time.sleep(0.1)
descriptor = os.open("/mnt/smb/file", os.O_RDONLY if {is_reader} else os.O_RDWR)
other_descriptor = os.open("/mnt/smb/other", os.O_RDONLY)
os.pread(descriptor, 10, 0)
if not {is_reader}:
    os.pwrite(descriptor, b"X", 9)
if {is_closed}:
    os.fsync(descriptor)
print("written", flush=True)
wait_for_signal("reconnecting")
if {is_closed}:
    os.close(descriptor)
    time.sleep(7)  # The kernel defers a close for up to 5 s.
second_descriptor = os.open("/mnt/smb/file", os.O_RDWR | os.O_SYNC)
with contextlib.suppress(OSError):
    os.pwrite(second_descriptor, b"Y", 8)
    os.close(second_descriptor)
END"""
STALE_READER_SCRIPT = """python3 - <<'END'
import contextlib, os, time
descriptor = os.open("/mnt/smb/file", os.O_RDONLY)
print("opened", flush=True)
while not os.path.exists("/mnt/smb/changed"):
    time.sleep(0.2)
while True:
    with contextlib.suppress(OSError):
        os.pread(descriptor, 5, 0)
    print("read", flush=True)
    time.sleep(1)
END"""
REOPENING_READER_SCRIPT = """python3 - <<'END'
import contextlib, os, time
descriptor = os.open("/mnt/smb/file", os.O_RDONLY)
print("opened", flush=True)
while not os.path.exists("/mnt/smb/changed"):
    time.sleep(0.2)
with contextlib.suppress(OSError):
    os.pread(descriptor, 5, 0)
try:
    print(open("/mnt/smb/file").read())
except OSError as error:
    print(f"errno={error.errno}")
END"""


class DelayingProxy:
    """Forwards SMB frames, except the reconnection of `other`."""

    def __init__(self, target_address):
        self._target_address = target_address
        self._listener = socket.create_server((HOST_ADDRESS, 0))
        self._sockets = []
        self.port = self._listener.getsockname()[1]
        self.accepts_connections = threading.Event()
        self.accepts_connections.set()
        self.has_withheld_request = threading.Event()
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def close(self):
        self._sockets.append(self._listener)
        self.close_connections()

    def close_connections(self):
        self.accepts_connections.clear()
        while self._sockets:
            with self._sockets.pop() as connection, contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)

    def _accept_connections(self):
        with contextlib.suppress(OSError):
            while True:
                client, _ = self._listener.accept()
                self.accepts_connections.wait()
                server = socket.create_connection(self._target_address)
                self._sockets += client, server
                for direction in ((client, server), (server, client)):
                    threading.Thread(target=self._forward_frames, args=direction,
                                     daemon=True).start()

    def _forward_frames(self, source, destination):
        with contextlib.suppress(OSError):
            while header := source.recv(4, socket.MSG_WAITALL):
                frame = source.recv(int.from_bytes(header, "big"), socket.MSG_WAITALL)
                if b"DH2C" in frame and "other".encode("utf-16-le") in frame:
                    self.has_withheld_request.set()
                else:
                    destination.sendall(header + frame)


@pytest.mark.parametrize("descriptor, change, expected", [
    ("dirty", "save", "saved567Y9"), ("dirty", None, "01234567YX"),
    ("closed", "save", "saved567YX"), ("reader", "save", "saved567Y9"),
    ("dirty", "replacement", "replacedY9")])
def test_open_before_a_late_reconnection_replaces_no_save(
        start_guests, start_cluster, connect, exit_stack, tmp_path, descriptor, change, expected):
    [guest] = start_guests(1)
    cluster = start_cluster(2, arguments=["--set=smb.encryption=optional"])
    path = cluster.share_directory / "file"
    path.write_text("0123456789")
    path.with_name("other").touch()
    host, port = cluster.get_node_status(0)["smb_address"].split(":")
    proxy = exit_stack.enter_context(contextlib.closing(DelayingProxy((host, int(port)))))
    client = tomllib.loads(cluster.config_path.read_text())
    mount_file_system(guest, "cifs", f"//{HOST_ADDRESS}/data", "/mnt/smb", [
        f"port={proxy.port}", f"username={client['user']}", f"password={client['password']}",
        "noserverino" if change == "replacement" else "serverino"])
    writer = guest.start(SCRIPT.format(directory=tmp_path, is_closed=descriptor == "closed",
                                       is_reader=descriptor == "reader"))
    wait_until(lambda: "written" in writer.get_output(), 60)
    proxy.close_connections()
    if change == "replacement":
        with connect(cluster, 1).open("data", "new", "rwd", "rwd", "create") as handle:
            handle.write(0, b"replaced89")
            handle.rename("file", replace=True)
    elif change == "save":
        with connect(cluster, 1).open("data", "file", "rw", "rwd") as handle:
            handle.write(0, b"saved")
    proxy.accepts_connections.set()
    assert proxy.has_withheld_request.wait(90)
    (tmp_path / "reconnecting").touch()
    assert (writer.wait(), path.read_text()) == (0, expected)


def replace_open_file(start_guests, start_cluster, connect, script):
    """Returns the guest, and the program of `script`, whose handle of the old file is lost.

    With `noserverino`, the old and the new file have one lease key.
    """
    [guest] = start_guests(1)
    cluster = start_cluster(3)
    path = cluster.share_directory / "file"
    path.write_text("first")
    mount_smb(guest, cluster, 0, options=["noserverino"], public=True)
    reader = guest.start(script)
    wait_until(lambda: "opened" in reader.get_output(), 60)
    with connect(cluster, 1).open("data", "new", "rwd", "rwd", "create") as handle:
        handle.write(0, b"saved")
        handle.rename("file", replace=True)
    cluster.stop()  # The handle would survive the stop of one node.
    cluster.start()
    path.with_name("changed").touch()
    return guest, reader


def test_stale_descriptor_fails_no_other_programs_open(start_guests, start_cluster, connect):
    guest, reader = replace_open_file(start_guests, start_cluster, connect, STALE_READER_SCRIPT)
    wait_until(lambda: "read" in reader.get_output(), 60)
    assert guest.run("cat /mnt/smb/file") == "saved"


def test_stale_descriptor_fails_no_new_open_of_its_program(start_guests, start_cluster, connect):
    _, reader = replace_open_file(start_guests, start_cluster, connect, REOPENING_READER_SCRIPT)
    assert reader.wait() == 0
    assert "saved" in reader.get_output()
