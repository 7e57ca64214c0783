"""Requests that outlast a handle, a claim or a file that they use. The node must survive."""

import socket
import struct
import time

from local_cluster import wait_until
from loop_volume import LoopVolume
from smb.channel_client import ChannelClient
from smb.leasing_client import BATCH_OPLOCK, DirectoryClient
from smb.raw_client import Command, Status, encode_close
from smb.samba_programs import get_credentials
from smb.test_leases import RENAME, encode_rename, send_set_info
from smb.test_notification import encode_notify
from volume_mounts import mount_tmpfs

DIRECTORY_OPTION, DELETE_ON_CLOSE_OPTION = 0x1, 0x1000


def receive_statuses(client, count):
    return [client.receive_final_response().status for _ in range(count)]


def reset_connection(client):
    client.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    client.close()


def test_close_awaits_a_rename_on_an_inner_volume(
        fuse_support, start_cluster, connect_leasing, exit_stack):
    cluster = start_cluster(1)
    directory = mount_tmpfs(exit_stack, cluster.share_directory / "projects")
    client = connect_leasing(cluster)
    # The volume's registration makes the next request check its tree again, which a close passes.
    for _ in range(2):
        assert client.close_file(client.open_file("projects/first")) == Status.SUCCESS
    for index in range(200):
        assert client.close_file(client.open_file(f"projects/draft-{index}")) == Status.SUCCESS
        file_id = client.open_file(f"projects/draft-{index}", "rwd")
        client.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
        send_set_info(client, file_id, RENAME, encode_rename(f"projects/final-{index}"))
        client.send_request(Command.CLOSE, encode_close(file_id))
        client.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 0)
        assert receive_statuses(client, 2) == [Status.SUCCESS] * 2
        assert (directory / f"final-{index}").exists()


def test_second_rename_of_a_stream_awaits_the_first(start_slow_cluster, connect_leasing):
    cluster, storage = start_slow_cluster(1)
    client, holder = connect_leasing(cluster), connect_leasing(cluster)
    target = holder.open_leased("file:final", "RH")
    stream_id = client.open_file("file:draft", "rwd")
    with storage.add_rule("fsync", path="data/file", block=True, max_count=1) as rule:
        send_set_info(client, stream_id, RENAME, encode_rename(":copy"))
        rule.wait_until_blocked()
        send_set_info(client, stream_id, RENAME, encode_rename(":final", can_replace=True))
        assert [client.receive_response().status for _ in range(2)] == [Status.PENDING] * 2
        assert holder.take_breaks() == []
    holder.receive_break()
    assert holder.close_file(target.file_id) == Status.SUCCESS
    assert receive_statuses(client, 2) == [Status.SUCCESS] * 2


def test_oplock_on_the_inode_of_a_leased_directory(
        fuse_support, start_cluster, connect_smb, exit_stack, tmp_path):
    exit_stack.enter_context(LoopVolume(tmp_path / "image", tmp_path / "volume"))
    cluster = start_cluster(1)
    cluster.run_cli("share", "add", "scans", tmp_path / "volume", "--write=admin")
    client = connect_smb(cluster, 0, DirectoryClient)
    assert client.connect_tree("scans") == Status.SUCCESS
    inodes = set()
    for index in range(10):
        client.close_file(client.open_leased(f"{index}", "", options=DIRECTORY_OPTION).file_id)
        client.close_file(client.open_directory(f"{index}").file_id)
        inodes.add((tmp_path / f"volume/{index}").stat().st_ino)
    for index in range(10):
        client.close_file(client.open_leased(
            f"{index}", "", "d", options=DIRECTORY_OPTION | DELETE_ON_CLOSE_OPTION).file_id)
    for index in range(20):
        client.open_leased(f"{index}", oplock_level=BATCH_OPLOCK)
    assert inodes & {path.stat().st_ino for path in (tmp_path / "volume").iterdir()}
    cluster.run_cli("share", "refresh", "scans")
    assert client.take_breaks() == []


def test_slow_close_of_a_handle_that_a_lost_channel_did_not_report(
        start_slow_cluster, connect_smb, connect_socket, connect_leasing):
    cluster, storage = start_slow_cluster(1, arguments=["--set", "smb.multichannel=true"])
    first, holder = connect_smb(cluster, 0, ChannelClient), connect_leasing(cluster)
    second = connect_socket(cluster, 0, ChannelClient)
    assert second.bind_session(first, *get_credentials(cluster)) == Status.SUCCESS
    cached = holder.open_leased("file", "RH", "r")
    with storage.add_rule("open", path="data/file", block=True, max_count=1) as rule:
        second.send_open("file", access="rwd", oplock_level=0, options=DELETE_ON_CLOSE_OPTION)
        rule.wait_until_blocked()
        reset_connection(second)
        first.take_breaks()
    holder.receive_break()
    time.sleep(0.7)  # A request is slow after 0.5 s.
    assert holder.close_file(cached.file_id) == Status.SUCCESS
    wait_until(lambda: not (storage.backing_directory / "data/file").exists())
    assert first.try_open("other") == Status.SUCCESS


def test_watch_ends_when_its_handle_reconnects_at_another_node(start_slow_cluster, connect_smb):
    cluster, storage = start_slow_cluster()
    bystander = connect_smb(cluster, 1)
    for index in range(5):
        name, download = f"inbox-{index}", f"download-{index}"
        client = connect_smb(cluster, 1, DirectoryClient)
        directory = client.open_durable(name, "RH", "r", options=DIRECTORY_OPTION)
        client.send_request(Command.CHANGE_NOTIFY, encode_notify(directory.file_id))
        assert client.receive_response().status == Status.PENDING
        assert client.write_data(client.open_file(download, share=""), 0, b"x") == Status.SUCCESS
        with storage.add_rule("fsync", path=f"data/{download}", block=True) as rule:
            reset_connection(client)
            rule.wait_until_blocked()
            client = connect_smb(cluster, 0, DirectoryClient)
            assert client.reconnect_handle(name, directory).status == Status.SUCCESS
            for file_path in ["report"] * 20 + [f"{name}/letter"] + ["report"] * 20:
                assert bystander.close_file(bystander.open_file(file_path)) == Status.SUCCESS
