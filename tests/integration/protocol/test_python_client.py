"""The Python client's own behavior, without failures."""

import gc
import random
import shutil
import signal
import ssl
import threading

import pytest

import godwit
from godwit.proto.client_pb2 import Request
from local_cluster import wait_until

MIB = 1 << 20


@pytest.mark.parametrize("data_type", [bytes, bytearray])
@pytest.mark.parametrize("size", [0, 1, 127, 128, 16383, 16384, MIB, MIB + 1, 20 * MIB + 3])
def test_transfer_of_any_size(session, path, size, data_type):
    data = data_type(random.Random(size).randbytes(size))
    with session.open("data", path, "rw", disposition="create") as handle:
        assert handle.write(5, data) == size
        assert handle.read(5, size) == data
        assert handle.read(5, 2**50) == data


def test_call_returns_data_of_largest_read(session, path):
    data = random.Random(0).randbytes(MIB)
    with session.open("data", path, "rw", disposition="create") as handle:
        handle.write(0, data)
        assert session.call(Request(read={"handle_id": handle.id, "length": MIB})).data == data


def test_largest_value_is_not_decoded_as_a_read(session):
    value = random.Random(0).randbytes(MIB)
    session.commit("largest-value", put={b"": value})
    assert session.get("largest-value", b"") == value


def test_interrupt_within_a_frame_does_not_corrupt_the_file(session, path, monkeypatch):
    """The rest of a partly sent write must not be taken from the next request."""
    write_plaintext = ssl.SSLObject.write

    def interrupt_data(tls, data):
        if len(data) == MIB:
            monkeypatch.undo()
            raise KeyboardInterrupt
        return write_plaintext(tls, data)

    with session.open("data", path, "rw", disposition="create") as handle:
        monkeypatch.setattr(ssl.SSLObject, "write", interrupt_data)
        with pytest.raises(KeyboardInterrupt):
            handle.write(0, b"a" * MIB)
        handle.write(MIB, b"b" * MIB)
        assert set(handle.read(0, MIB)) in ({0}, set(b"a"))


def test_interrupt_does_not_discard_another_response(session, path, monkeypatch):
    read_plaintext = ssl.SSLObject.read

    def interrupt_after_read(*arguments):
        if threading.current_thread() is not threading.main_thread():
            return read_plaintext(*arguments)
        monkeypatch.undo()
        read_plaintext(*arguments)
        raise KeyboardInterrupt

    with session.open("data", path, "rw", disposition="create") as handle:
        pending = handle.lock_async(0, 1)
        monkeypatch.setattr(ssl.SSLObject, "read", interrupt_after_read)
        with pytest.raises(KeyboardInterrupt):
            pending.result()
            session.echo()  # In case the monitor thread has received the grant.
        handle.lock(1, 1)
        handle.unlock(1, 1)  # Acknowledges all earlier responses.
        assert pending.done()


def test_large_read_reports_conflict_in_later_part(session, path):
    holder = session.open("data", path, "rw", "rw", "create")
    holder.truncate(8 * MIB)
    holder.lock(6 * MIB, 1)
    with pytest.raises(godwit.LockConflict):
        session.open("data", path, "r", "rw").read(0, 8 * MIB)


def test_commit_refuses_none_as_new_value(session):
    with pytest.raises(TypeError, match="put is None"):
        session.commit("settings", put={b"key": None})


def test_exception_has_exact_status_and_names_path(session, path):
    with pytest.raises(godwit.NotFound, match=path) as raised:
        session.open("data", f"{path}/child")
    assert raised.value.status == godwit.Status.OBJECT_PATH_NOT_FOUND


@pytest.mark.parametrize("parameter", ["access", "share_mode", "disposition"])
def test_invalid_open_argument(session, path, parameter):
    with pytest.raises(ValueError, match=f"{parameter}='z'"):
        session.open("data", path, **{parameter: "z"})


def test_handle_keeps_session_alive(cluster, path, is_file_open):
    handle = cluster.connect().open("data", path, "w", disposition="create")
    gc.collect()
    handle.write(0, b"text")
    assert is_file_open()
    del handle
    gc.collect()
    wait_until(lambda: not is_file_open(), timeout=5)


def test_close_releases_handles_before_it_returns(cluster, path, is_file_open):
    with cluster.connect() as client:
        handle = client.open("data", path, disposition="create")
    assert not is_file_open()
    with pytest.raises(godwit.SessionLost):
        handle.read(0, 1)
    with pytest.raises(godwit.SessionLost):
        client.echo()


def test_other_thread_uses_session_during_lock_wait(session, path):
    holder, waiter = (
        session.open("data", path, "rw", "rw", "open_if", fencing_tokens=True) for _ in range(2))
    first_token = holder.lock(0, 1)
    timer = threading.Timer(0.2, lambda: (holder.write(1, bytes(8 * MIB)), holder.unlock(0, 1)))
    timer.start()
    assert waiter.lock(0, 1, timeout=30) > first_token
    timer.join()


def test_interrupted_lock_request_is_withdrawn(session, path):
    holder, waiter = (session.open("data", path, "rw", "rw", "open_if") for _ in range(2))
    holder.lock(0, 1)
    previous_handler = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    threading.Timer(0.2, signal.pthread_kill, [threading.get_ident(), signal.SIGUSR1]).start()
    with pytest.raises(KeyboardInterrupt):
        waiter.lock(0, 1, timeout=None)
    signal.signal(signal.SIGUSR1, previous_handler)
    holder.unlock(0, 1)
    holder.lock(0, 1, timeout=5)


def test_transactions(session, test_directory):
    database = f"test_{test_directory}"
    entries = {b"key%05d" % index: b"value" for index in range(3000)}
    session.commit(database, compare={b"empty": None}, put=entries | {b"empty": b""})
    with pytest.raises(godwit.CompareFailed):
        session.commit(database, compare={b"empty": None}, delete=[b"empty"])
    assert session.get(database, b"empty") == b""
    assert session.get(database, b"absent") is None
    assert dict(session.items(database, b"key")) == entries


def test_oversized_request_fails_and_keeps_session(session):
    session_id = session.id
    with pytest.raises(godwit.Error, match="expected at most"):
        session.commit("oversized", put={b"key": bytes(3 * MIB)})
    session.echo()
    assert session.id == session_id


def test_config_with_byte_order_mark_and_crlf(cluster):
    config_path = cluster.directory / "windows.toml"
    config_path.write_text(cluster.config_path.read_text(), "utf-8-sig", newline="\r\n")
    with godwit.connect(config_path, node=2) as client:
        assert client.node_id == 2


def test_changed_ca_file_is_loaded_again(cluster, tmp_path):
    config_path = shutil.copy(cluster.config_path, tmp_path)
    shutil.copytree(cluster.directory / "tls", tmp_path / "tls")
    godwit.connect(config_path).close()
    for tls_path in (tmp_path / "tls").iterdir():
        tls_path.write_text("invalid")
    with pytest.raises(godwit.ConfigError, match="ca_file"):
        godwit.connect(config_path)


@pytest.mark.parametrize(
    ("first_line", "expected"),
    [("usr = 1", "unknown key 'usr'"), ("user", "line 1")],
)
def test_config_error_names_file_and_cause(cluster, first_line, expected):
    config_path = cluster.directory / "invalid.toml"
    config_path.write_text(f"{first_line}\n{cluster.config_path.read_text()}")
    with pytest.raises(godwit.ConfigError, match=f"invalid.toml: .*{expected}"):
        godwit.connect(config_path)
