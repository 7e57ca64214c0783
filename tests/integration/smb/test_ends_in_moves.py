"""Each request that ends or revokes an SMB session or handle, at each step of its move."""

import contextlib
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from administration.helpers import query_cli
from local_cluster import is_process_stopped, wait_until
from protocol.raw_client import reset_socket
from smb.raw_client import EMPTY_BODY, Command, Status
from smb.test_application_instances import InstanceClient
from smb.test_connection_move_faults import DESTINATION_STEPS, SOURCE_STEPS, control  # noqa: F401
from smb.test_connection_moves import MovingAddress

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="TCP_REPAIR needs CAP_NET_ADMIN")

PASSWORD = "the owner's password"


class Owner:
    """A user at the moving address, whose handle of a file with its name shares nothing."""

    def __init__(self, cluster, administrator, connect_socket, name, is_durable):
        self.name, self._administrator = name, administrator
        administrator.administer("user_set", name=name, create=True, password=PASSWORD)
        administrator.administer("share_access", share="data", user=name, access="WRITE")
        (cluster.share_directory / name).touch()
        (cluster.share_directory / name).chmod(0o666)
        self.client, self._other, self._successor = (
            connect_socket(cluster, node_id, InstanceClient) for node_id in (1, 2, 2))
        for client in (self.client, self._other):
            assert client.log_on(name, PASSWORD) == client.connect_tree() == Status.SUCCESS
        self._instance_id = os.urandom(16)
        self.handle = self.client.open_instance(name, self._instance_id, is_durable)
        assert self.handle.status == Status.SUCCESS
        [entry] = query_cli(cluster, "--node", 2, "who", f"data/{name}")["handles"]
        self._handle_id = int(entry["handle"].split(":")[1])

    def log_on_again(self):
        assert self._successor.log_on(self.name, PASSWORD, self.client.session_id) == Status.SUCCESS

    def close_session(self):
        self._administrator.administer("force_close", session_id=self.client.session_id)

    def close_handle(self):
        self._administrator.administer("force_close", session_id=self.client.session_id,
                                       handle_id=self._handle_id)

    def replace_instance(self):
        handle = self._other.open_instance(self.name, self._instance_id)
        assert handle.status == self._other.close_file(handle.file_id) == Status.SUCCESS

    def disable_user(self):
        self._administrator.administer("user_set", name=self.name, is_disabled=True)

    def remove_user(self):
        self._administrator.administer("user_remove", name=self.name)

    def log_off(self):
        assert self.client.execute_request(Command.LOGOFF, EMPTY_BODY).status == Status.SUCCESS

    def disconnect_tree(self):
        response = self.client.execute_request(Command.TREE_DISCONNECT, EMPTY_BODY)
        assert response.status == Status.SUCCESS

    def reset_connection(self):
        reset_socket(self.client.socket)
        self.client.close()

    def end_and_write(self, end):
        end(self)
        with contextlib.suppress(OSError):
            assert self.client.write_data(self.handle.file_id, 0, b"late") != Status.SUCCESS


# These two keep a durable handle.
DISCONNECTIONS = [Owner.log_on_again, Owner.reset_connection]
ENDS = [*DISCONNECTIONS, Owner.close_session, Owner.close_handle, Owner.replace_instance,
        Owner.disable_user, Owner.remove_user, Owner.log_off, Owner.disconnect_tree]


@pytest.mark.parametrize("step", SOURCE_STEPS + DESTINATION_STEPS)
def test_ended_handle_writes_nothing_and_is_released(
        control, start_memory_cluster, connect, connect_socket, connect_smb, step):  # noqa: F811
    cluster = start_memory_cluster()
    MovingAddress(cluster)
    administrator, bystander = connect(cluster, 2), connect_smb(cluster, 1)
    file_id = bystander.open_file("bystander", share="")
    owners = [Owner(cluster, administrator, connect_socket, end.__name__, end not in DISCONNECTIONS)
              for end in ENDS]
    pids = [node["pid"] for node in cluster.get_status()["nodes"]]
    control.signal_at_event(signal.SIGSTOP, f"handover.{step}")
    with ThreadPoolExecutor(len(ENDS) + 1) as executor:
        outcomes = [executor.submit(cluster.run_cli, "--node", 2, "node", "drain", 1)]
        [pid] = wait_until(lambda: list(filter(is_process_stopped, pids)))
        outcomes += map(executor.submit, [Owner.end_and_write] * len(ENDS), owners, ENDS)
        time.sleep(0.1)  # The other nodes receive the requests meanwhile.
        os.kill(pid, signal.SIGCONT)
    for outcome in outcomes:
        outcome.result()
    assert bystander.write_data(file_id, 0, b"x") == Status.SUCCESS
    for owner in owners:
        wait_until(lambda owner=owner: bystander.try_open(owner.name, share="") == Status.SUCCESS,
                   description=f"the release after {owner.name}")
        assert (cluster.share_directory / owner.name).read_bytes() == b"", owner.name
