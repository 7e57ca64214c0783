"""SMB clients in an administrator's queries and forced closes."""

import pytest

from administration.helpers import query_cli
from smb.raw_client import EXCLUSIVE, Status


def test_administrator_closes_a_handle_and_a_session(cluster, connect_smb, path):
    holder, waiter = connect_smb(cluster, 1), connect_smb(cluster, 2)
    holder_file_id, waiter_file_id = holder.open_file(path), waiter.open_file(path)
    assert holder.lock_range(holder_file_id) == Status.SUCCESS
    assert waiter.lock_range(waiter_file_id, flags=EXCLUSIVE) == Status.PENDING
    answer = query_cli(cluster, "who", f"data/{path}")

    cluster.run_cli("handle", "close", answer["locks"][0]["handle"])
    assert holder.write_data(holder_file_id, 0, b"x") == Status.FILE_CLOSED

    cluster.run_cli("session", "close", answer["waiters"][0]["session"])
    assert query_cli(cluster, "who", f"data/{path}")["handles"] == []
    with pytest.raises(ConnectionResetError):
        waiter.receive_response()  # The grant, unless the reset has discarded it.
        waiter.receive_response()
