"""Moves of connections whose unread input exceeds their user's memory."""

import threading
from concurrent.futures import ThreadPoolExecutor

from expected_failure import expect_failure, known_issue
from smb.raw_client import EMPTY_BODY, Command, Status, encode_write
from smb.test_connection_moves import MovingAddress

pytestmark = known_issue

CLIENT_COUNT = 24
PIPELINE_DEPTH = 3
WRITE_SIZE = 1 << 20


def upload_file(client, file_id):
    """Returns True if all writes have succeeded."""
    try:
        for _ in range(PIPELINE_DEPTH):
            client.send_request(Command.WRITE, encode_write(file_id, 0, bytes(WRITE_SIZE)),
                                WRITE_SIZE)
        statuses = []
        while len(statuses) < PIPELINE_DEPTH:
            if (status := client.receive_response().status) != Status.PENDING:
                statuses.append(status)
    except ConnectionError:
        return False
    return set(statuses) == {Status.SUCCESS}


def test_uploads_beyond_the_memory_budget_survive_moves(start_cluster, connect_smb):
    cluster = start_cluster(2, arguments=["--set=memory_budget_mib=16"])
    address, has_failed, is_finished = MovingAddress(cluster), threading.Event(), threading.Event()
    clients = [connect_smb(cluster, 1) for _ in range(CLIENT_COUNT)]
    file_ids = [client.open_file(f"file{index}") for index, client in enumerate(clients)]
    for client in clients:
        client.execute_request(Command.ECHO, EMPTY_BODY)  # It grants further credits.

    def repeat_uploads(client, file_id):
        while not is_finished.is_set():
            if not upload_file(client, file_id):
                return has_failed.set()

    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        uploads = executor.map(repeat_uploads, clients, file_ids)
        try:
            assert not has_failed.wait(5)  # The uploads alone cause no failure.
            for _ in range(100):
                if not has_failed.is_set():
                    address.move()
        finally:
            is_finished.set()
    list(uploads)
    with expect_failure():
        assert not has_failed.is_set()
