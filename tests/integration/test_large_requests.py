"""The limits on one file, and the time of large requests. scripts/measure-stalls has more."""

import os
import struct

import pytest

import godwit
from protocol.raw_client import RawClient
from smb.leasing_client import LeasingClient
from smb.raw_client import Command, Status
from smb.samba_programs import get_credentials, get_smb_address

MAX_LINK_COUNT = 1024
MAX_RANGE_COUNT = 16_384  # Of one request.
MAX_FILE_LOCK_COUNT = 1 << 22
MAX_HANDLE_COUNT_PER_LEASE = 1024


@pytest.fixture
def smb_client(cluster, exit_stack):
    client = LeasingClient(get_smb_address(cluster, 0))
    exit_stack.callback(client.close)
    assert client.log_on(*get_credentials(cluster)) == Status.SUCCESS
    assert client.connect_tree() == Status.SUCCESS
    return client


def get_processor_time(cluster, node_id):
    with open(f"/proc/{cluster.get_node_status(node_id)['pid']}/stat") as file:
        fields = file.read().rpartition(")")[2].split()
    return int(fields[11]) / os.sysconf("SC_CLK_TCK")


def test_a_file_is_open_through_a_limited_number_of_links(cluster, test_directory, connect):
    directory = cluster.share_directory / test_directory
    (directory / "file").touch()
    for index in range(MAX_LINK_COUNT):
        os.link(directory / "file", directory / str(index))
    cluster.run_cli("share", "refresh", "data")
    session = connect(cluster, 0)
    handles = [session.open("data", f"{test_directory}/{index}", "", "rwd")
               for index in range(MAX_LINK_COUNT)]
    with pytest.raises(godwit.Error) as error:
        session.open("data", f"{test_directory}/file", "", "rwd")
    assert error.value.status == godwit.Status.INSUFFICIENT_RESOURCES
    handles[0].close()
    session.open("data", f"{test_directory}/file", "", "rwd").close()


def test_a_file_has_a_limited_number_of_locks_from_all_nodes(fresh_cluster, exit_stack):
    def lock_ranges(client, index):
        offsets = range(index * MAX_RANGE_COUNT, (index + 1) * MAX_RANGE_COUNT)
        client.send_request(lock={"handle_id": handle_ids[client],
                                  "ranges": [{"offset": each, "length": 1} for each in offsets]})
        return godwit.Status(client.receive_response().status)

    clients = [RawClient(fresh_cluster, index % 3).log_on() for index in range(6)]
    for client in clients:
        exit_stack.callback(client.socket.close)
    handle_ids = {client: client.open_file("file").open.handle_id for client in clients}
    request_count = MAX_FILE_LOCK_COUNT // MAX_RANGE_COUNT
    for index in range(request_count):
        assert lock_ranges(clients[index % len(clients)], index) == godwit.Status.SUCCESS
    assert lock_ranges(clients[0], request_count) == godwit.Status.INSUFFICIENT_RESOURCES
    clients[0].call(godwit.Status.END_OF_FILE,
                    read={"handle_id": handle_ids[clients[0]], "length": 1})


def test_a_lease_has_a_limited_number_of_handles(smb_client, test_directory):
    key = os.urandom(16)
    *handles, further_handle = (smb_client.open_leased(f"{test_directory}/file", key=key)
                                for _ in range(MAX_HANDLE_COUNT_PER_LEASE + 1))
    assert {handle.caching for handle in handles} == {"RHW"}
    assert further_handle.caching == ""


def test_a_query_of_many_attributes_by_name_takes_linear_time(cluster, test_directory, smb_client):
    file_id = smb_client.create_file(f"{test_directory}/file", 0x1B, 7, disposition=2)[1]
    try:
        for index in range(100):  # ext4 has space for few more.
            os.setxattr(cluster.share_directory / test_directory / "file", f"user.{index:03}", b"x")
    except OSError as error:
        pytest.skip(f"the temporary directory has too little space for attributes: {error}")
    names = struct.pack("<IB7s", 12, 3, b"999") * 4000 + struct.pack("<IB7s", 0, 3, b"099")
    body = struct.pack("<HBBIH2xI8x16s", 41, 1, 15, 0xF000, 104, len(names), file_id) + names
    start_time = get_processor_time(cluster, 0)
    for _ in range(100):
        response = smb_client.execute_request(Command.QUERY_INFO, body)
        assert (response.status, response.body[-5:]) == (Status.SUCCESS, b"099\0x")
    assert get_processor_time(cluster, 0) - start_time < 1.0
