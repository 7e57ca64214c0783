"""The timeout of a lease break: whom it affects, and what an expired holder can still change.

Each test runs its generated cases on separate files at once, so that they share one timeout."""

import itertools
import struct
import time
from concurrent.futures import ThreadPoolExecutor

from smb.leasing_client import OPLOCK_BREAK, encode_caching
from smb.raw_client import Command, Control, Status, encode_write

BREAK_TIMEOUT = 35
END_OF_FILE_CLASS, OVERWRITE_IF = 20, 5
SAVED_DATA, BLOCK = b"newer save", bytes(1 << 16)


def encode_control(file_id, code, data):
    return struct.pack("<H2xI16sII12xII4x", 57, code, file_id, 120, len(data), 4096, 1) + data


def encode_change(client, file_id, change):
    """Returns the command and the body of a request that would destroy SAVED_DATA."""
    if change == "write":
        return Command.WRITE, encode_write(file_id, 0, b"stale")
    if change == "resize":
        header = struct.pack("<HBBIH6x", 33, 1, END_OF_FILE_CLASS, 8, 96)
        return Command.SET_INFO, header + file_id + struct.pack("<Q", 1)
    if change == "zero":
        zeroed_range = struct.pack("<QQ", 0, 5)
        return Command.IOCTL, encode_control(file_id, Control.SET_ZERO_DATA, zeroed_range)
    source_key = client.control_file(file_id, Control.REQUEST_RESUME_KEY)[1][:24]
    chunk = struct.pack("<I4xQQI4x", 1, 6, 0, 4)
    return Command.IOCTL, encode_control(file_id, Control.COPY_CHUNKS_WRITE, source_key + chunk)


def encode_acknowledgement(notification):
    return struct.pack("<H6x16sI8x", 36, notification.key, encode_caching(notification.retained))


def run_concurrently(check_case, cases):
    with ThreadPoolExecutor(len(cases)) as executor:
        for future in [executor.submit(check_case, *case) for case in cases]:
            future.result()


def test_outdated_cache_changes_nothing(fresh_cluster, connect_leasing):
    def check_case(first_break, change, saver_node_id):
        name = f"{first_break}-{change}-{saver_node_id}"
        path = fresh_cluster.share_directory / name
        path.write_bytes(b"first plan")
        holder = connect_leasing(fresh_cluster, 0)
        saver = connect_leasing(fresh_cluster, saver_node_id)
        saver.socket.settimeout(None)
        handle = holder.open_leased(name)
        assert handle.caching == "RHW"
        if first_break == "handle":
            assert saver.try_open(name, "r", "r") == Status.SHARING_VIOLATION
        file_id = saver.open_file(name)
        assert saver.write_data(file_id, 0, SAVED_DATA) == saver.close_file(file_id) == 0
        breaks = holder.take_breaks()
        if first_break == "handle":
            assert breaks[0].retained == "RW"
            holder.execute_request(OPLOCK_BREAK, encode_acknowledgement(breaks.pop(0)))
        assert breaks[0].needs_acknowledgement and "W" not in breaks[0].retained

        if change == "overwrite":
            holder.send_open(name, key=handle.key, disposition=OVERWRITE_IF)
            assert holder.receive_open().status == Status.INVALID_PARAMETER, name
            holder.execute_request(OPLOCK_BREAK, encode_acknowledgement(breaks[0]))
        else:
            # One segment has both, because Linux does not await the first response.
            requests = [encode_change(holder, handle.file_id, change),
                        (OPLOCK_BREAK, encode_acknowledgement(breaks[0]))]
            frames = [holder.encode_request(*request) for request in requests]
            holder.socket.sendall(b"".join(struct.pack(">I", len(each)) + each for each in frames))
            response = min((holder.receive_final_response() for _ in frames),
                           key=lambda each: each.message_id)
            assert response.status == Status.UNEXPECTED_IO_ERROR, name
        assert path.read_bytes() == SAVED_DATA, name
        assert holder.write_data(handle.file_id, 0, b"later") == Status.SUCCESS, name

    run_concurrently(check_case, list(itertools.product(
        ["write", "handle"], ["write", "resize", "zero", "copy", "overwrite"], [0, 1])))


def test_only_a_silent_holder_loses_its_lease(start_slow_cluster, connect_leasing):
    cluster, storage = start_slow_cluster(2)

    def check_case(activity):
        holder, other = connect_leasing(cluster, 0), connect_leasing(cluster, 1)
        handle, unrelated_id = holder.open_leased(activity), holder.open_file(f"{activity}.other")
        assert handle.caching == "RHW"
        other.send_open(activity)
        notification = holder.receive_break()
        end_time = time.monotonic() + BREAK_TIMEOUT + 3
        if activity == "unrelated_writes":
            with ThreadPoolExecutor() as executor:
                other.socket.settimeout(None)
                opening = executor.submit(other.receive_open)
                while not opening.done():
                    assert holder.write_data(unrelated_id, 0, b"x") == Status.SUCCESS
                    time.sleep(0.5)
            assert opening.result().status == Status.SUCCESS
            return
        if activity == "blocked_write":
            with storage.add_rule("write", path=f"data/{activity}", block=True) as rule:
                holder.send_request(Command.WRITE, encode_write(handle.file_id, 0, b"x"))
                rule.wait_until_blocked()
                time.sleep(end_time - time.monotonic())
            assert holder.receive_final_response().status == Status.SUCCESS
        while time.monotonic() < end_time:
            assert holder.write_data(handle.file_id, 0, b"x") == Status.SUCCESS
            time.sleep(1)
        assert holder.write_data(handle.file_id, 0, b"last") == Status.SUCCESS
        holder.acknowledge_break(notification)
        assert other.receive_final_response().body[48:56] == struct.pack("<Q", 4), activity

    run_concurrently(check_case, [["slow_writes"], ["blocked_write"], ["unrelated_writes"]])


def test_write_back_that_waits_for_memory_keeps_its_lease(start_cluster, connect_leasing):
    cluster = start_cluster(1, arguments=["--set=memory_budget_mib=16"])
    holder, other, *uploaders = [connect_leasing(cluster) for _ in range(6)]
    handle = holder.open_leased("file")
    for uploader in uploaders:  # Their incomplete frames take the user's part, and its overdraft.
        uploader.socket.sendall(struct.pack(">I", 2 << 20))
    other.send_open("file")
    notification = holder.receive_break()
    time.sleep(0.5)
    holder.socket.settimeout(None)
    data = bytes(1 << 20)
    with ThreadPoolExecutor() as executor:
        executor.submit(holder.send_request, Command.WRITE, encode_write(handle.file_id, 0, data),
                        len(data))
        time.sleep(BREAK_TIMEOUT + 1.5)
        assert (cluster.share_directory / "file").stat().st_size == 0
        for uploader in uploaders:
            uploader.close()
    assert holder.receive_final_response().status == Status.SUCCESS
    holder.acknowledge_break(notification)
    assert other.receive_final_response().body[48:56] == struct.pack("<Q", len(data))


def test_rate_limit_delays_no_acknowledgement(fresh_cluster, connect_leasing):
    holder, other = connect_leasing(fresh_cluster, 0), connect_leasing(fresh_cluster, 1)
    handle, unrelated_id = holder.open_leased("file"), holder.open_file("unrelated")
    fresh_cluster.run_cli("--node", 0, "limit", "set", "admin", "--bytes-per-second", 1)
    # Its debt of 18 hours blocks each later request of this node's `admin`.
    assert holder.write_data(unrelated_id, 0, BLOCK) == Status.SUCCESS
    holder.send_request(Command.WRITE, encode_write(unrelated_id, 0, b"queued"))
    other.send_open("file")
    notification = holder.receive_break()
    assert holder.receive_final_response().status == Status.SUCCESS
    assert holder.write_data(handle.file_id, 0, b"cached") == Status.SUCCESS
    holder.acknowledge_break(notification)
    assert other.receive_final_response().body[48:56] == struct.pack("<Q", 6)
