"""Clients that move or reconnect after each request get the answers of undisturbed ones.

FIRST_SEED and SCENARIO_COUNT in the environment select other scenarios. Each sends the same random
requests to two groups of clients, in two directories. All scenarios share those clients, so that
one disturbance follows a request of each.
"""

import collections
import dataclasses
import operator
import os
import random
import struct
import time

import pytest

from protocol.raw_client import reset_socket
from smb.leasing_client import OPLOCK_BREAK, encode_acknowledgement
from smb.pipelining_client import PipeliningClient
from smb.raw_client import FAIL_IMMEDIATELY, UNLOCK, Command, Status
from smb.request_generator import (DELETE_ON_CLOSE, HANDLE_KINDS, PERSISTENT, Open, Request,
                                   describe_grant, describe_response, encode_handle_request,
                                   encode_open, generate_open, generate_value, get_guid)
from smb.test_connection_moves import MovingAddress

FIRST_SEED = int(os.environ.get("FIRST_SEED", 0))
SCENARIO_COUNT = int(os.environ.get("SCENARIO_COUNT", 150))
STEP_COUNT = 30
DISTURBED_INDEXES = (0, 1)  # Of the clients. The third is at another node.
RELATED_FILE_ID = b"\xff" * 16
ANSWER_TIMEOUT = 20

Handle = collections.namedtuple("Handle", "client_index file_id path")


class Directory:
    """The state of one scenario in one group."""

    def __init__(self, share_directory, root):
        self.root, self.path = root, share_directory / root
        self.handles = {}  # By the step that has opened each.
        self.pending = {}  # (step, kind, request) by client index and message ID.
        self.key_names = {}  # Of its leases and oplocks.
        self.answers = []
        self.grants = set()  # Also the breaks of handle caching alone.
        self.breaks = set()  # Each key's name with "R" or "W", or with an oplock's new level.
        self.delays_acknowledgements = False
        self.unanswered_breaks = []
        (self.path / "d").mkdir(parents=True)
        for name in ("a", "d/x"):
            (self.path / name).write_bytes(name[-1].encode() * 30)
        for path in (self.path, *self.path.rglob("*")):
            path.chmod(0o777)

    def send_request(self, clients, step, request):
        client = clients[request.client_index]
        if request.kind == "cancel":
            [(_, message_id)] = [key for key, entry in self.pending.items()
                                 if entry[0] == request.step]
            client.cancel_request(client.async_ids[message_id])
            return
        parts = []
        if request.open:
            self.key_names[get_guid(self.root, request.open.lease_name)] = request.open.lease_name
            parts.append(("open", Command.CREATE,
                          encode_open(self.root, request.open, get_guid(self.root, step))))
        if request.kind != "open":
            file_id = RELATED_FILE_ID if request.open else self.handles[request.step].file_id
            for kind in [request.kind] + ["close"] * bool(request.open):
                parts.append(
                    (kind, *encode_handle_request(self.root, kind, request.value, file_id)))
        for message_id, part in zip(client.send_compound(*(part[1:] for part in parts)), parts):
            self.pending[request.client_index, message_id] = step, part[0], request
        if request.kind == "close":
            del self.handles[request.step]

    def take_responses(self, clients):
        for (index, message_id), (step, kind, request) in list(self.pending.items()):
            if not (response := clients[index].responses.pop(message_id, None)):
                continue
            del self.pending[index, message_id]
            if kind == "break":
                continue
            self.answers.append(f"{step} {kind}: {describe_response(self.root, kind, *response)}")
            if response[0] == Status.SUCCESS and kind == "open":
                self.grants.add((step, describe_grant(response[1])))
            if response[0] == Status.SUCCESS and request.kind == "open":
                self.handles[step] = Handle(index, response[1][64:80], request.open.path)
                self.key_names[response[1][64:80]] = f"oplock {step}"
            elif response[0] == Status.SUCCESS and request.kind == "rename" and not request.open:
                if ":" not in request.value[0] and request.step in self.handles:
                    handle = self.handles[request.step]
                    self.handles[request.step] = handle._replace(path=request.value[0])

    def record_break(self, client_index, notification):
        name = self.key_names[notification.key]
        if notification.previous is None:
            self.breaks.add((name, notification.retained))
        else:
            for kind in set(notification.previous) - set(notification.retained):
                (self.grants if kind == "H" else self.breaks).add((name, kind))
        if notification.needs_acknowledgement:
            self.unanswered_breaks.append((client_index, notification))

    def acknowledge_breaks(self, clients):
        while self.unanswered_breaks and not self.delays_acknowledgements:
            index, notification = self.unanswered_breaks.pop(0)
            message_id = clients[index].send_request(OPLOCK_BREAK,
                                                     encode_acknowledgement(notification))
            self.pending[index, message_id] = None, "break", Request(index, "break")

    def is_idle(self, clients):
        """Returns True if each request waits for a lock or a delayed acknowledgement."""
        return self.unanswered_breaks or all(
            kind == "lock" and message_id in clients[index].async_ids
            for (index, message_id), (_, kind, _) in self.pending.items())

    def list_files(self):
        """Also returns the contents of its files in the recycle bin, whose names have times."""
        recycled_paths = self.path.parent.glob(f"#recycle/*/*/{self.root}/**/*")
        return (sorted((str(path.relative_to(self.path)), path.is_file() and path.read_bytes())
                       for path in self.path.rglob("*")),
                sorted(path.read_bytes() for path in recycled_paths if path.is_file()))


class Group:
    def __init__(self, cluster, name, clients):
        self.clients = clients
        self.directories = [Directory(cluster.share_directory, f"{name}{index}")
                            for index in range(SCENARIO_COUNT)]

    def receive_events(self):
        """Returns True if nothing has arrived, and no request is in progress."""
        breaks = [(index, notification) for index, client in enumerate(self.clients)
                  for notification in client.receive_messages()]
        has_input = breaks or any(client.responses for client in self.clients)
        for directory in self.directories:
            directory.take_responses(self.clients)
        for index, notification in breaks:
            [directory] = [each for each in self.directories if notification.key in each.key_names]
            directory.record_break(index, notification)
        for directory in self.directories:
            directory.acknowledge_breaks(self.clients)
        return not has_input and all(each.is_idle(self.clients) for each in self.directories)


class Scenario:
    def __init__(self, seed, directories, is_reconnected):
        self.directories = directories
        self.history = [f"{seed=}"]
        self._random = random.Random(seed)
        self._is_reconnected = is_reconnected
        # Whether an open gets a lease depends on the nodes that have recently used its file.
        self.has_equal_leases = True

    def generate_request(self, step):
        random, directory = self._random, self.directories[0]
        waiters = sorted((entry[0], key[0]) for key, entry in directory.pending.items())
        if waiters and random.random() < 0.15:
            waiter_step, index = random.choice(waiters)
            return Request(index, "cancel", step=waiter_step)
        index, draw = random.choice([0, 0, 1, 2]), random.random()
        is_persistent = self._is_reconnected and index in DISTURBED_INDEXES
        if not directory.handles or draw < (0.6 if len(directory.handles) < 3 else 0.15):
            return Request(index, "open", open=generate_open(random, index, is_persistent))
        if draw > 0.88:
            kind = random.choice(["query", "write", "read", "rename", "delete"])
            opening = generate_open(random, index, is_persistent)
            if not opening.caching:  # An oplock's break could precede the file ID that it names.
                opening = dataclasses.replace(opening, oplock_level=0)
            request = Request(index, kind, generate_value(random, kind, step), opening)
        else:
            handle_step = random.choice(sorted(directory.handles))
            kind = random.choice(HANDLE_KINDS)
            request = Request(directory.handles[handle_step].client_index, kind,
                              generate_value(random, kind, step), step=handle_step)
        # See journal/bugs/move-breaks-lease-beside-lock.md.
        self.has_equal_leases &= request.kind != "lock"
        return self._restrict_request(request) if self._is_reconnected else request

    def _restrict_request(self, request):
        """Avoids what a reconnection is documented to end; see smb-caching.md."""
        if request.open and request.open.options & DELETE_ON_CLOSE:
            opening = dataclasses.replace(request.open, options=0)
            request = dataclasses.replace(request, open=opening)
        if request.kind == "lock" and request.value[2] != UNLOCK:
            return dataclasses.replace(request, value=(*request.value[:2],
                                                       request.value[2] | FAIL_IMMEDIATELY))
        if request.kind == "list":
            return dataclasses.replace(request, value=1)
        # A client cannot know the path of a handle whose file another handle has renamed.
        is_alone = not request.open and len(self.directories[0].handles) == 1
        if request.kind in ("delete", "link") or (request.kind == "rename" and not is_alone):
            return dataclasses.replace(request, kind="query")
        return request

    def list_events(self):
        """Returns those of both directories since the last check."""
        has_equal_grants = self.directories[0].grants == self.directories[1].grants
        compares_breaks = self.has_equal_leases and has_equal_grants
        return [sorted(each.answers) + sorted(map(str, each.breaks)) * compares_breaks
                for each in self.directories]

    def has_equal_events(self):
        return operator.eq(*self.list_events())

    def check_events(self):
        actual, expected = self.list_events()
        assert actual == expected, "\n".join([*self.history, f"{actual=}", f"{expected=}"])
        self.history += actual
        self.has_equal_leases &= self.directories[0].grants == self.directories[1].grants
        for directory in self.directories:
            directory.answers, directory.grants, directory.breaks = [], set(), set()


def wait_for_events(groups, predicate):
    """Returns when the groups are idle and `predicate` is true, or after a timeout."""
    deadline = time.monotonic() + ANSWER_TIMEOUT
    while time.monotonic() < deadline:
        if all([group.receive_events() for group in groups]) and predicate():
            return


def compare_groups(groups, disturb, is_reconnected=False):
    """`disturb` affects the first group."""
    scenarios = [Scenario(FIRST_SEED + index, directories, is_reconnected) for index, directories
                 in enumerate(zip(*(group.directories for group in groups)))]
    for step in range(STEP_COUNT):
        for scenario in scenarios:
            request = scenario.generate_request(step)
            scenario.history.append(f"{step}: {request}")
            for group, directory in zip(groups, scenario.directories):
                # Such an open moves while it waits. A move would wait for a deletion.
                directory.delays_acknowledgements = (
                    not is_reconnected and request.kind == "open"
                    and not request.open.options & DELETE_ON_CLOSE)
                directory.send_request(group.clients, step, request)
        wait_for_events(groups, lambda: True)
        disturb()
        for directory in groups[0].directories + groups[1].directories:
            directory.delays_acknowledgements = False
        wait_for_events(groups, lambda: all(map(Scenario.has_equal_events, scenarios)))
        for scenario in scenarios:
            scenario.check_events()
    for scenario in scenarios:
        actual, expected = (directory.list_files() for directory in scenario.directories)
        assert actual == expected, "\n".join(scenario.history)
    assert any(directory.handles for directory in groups[0].directories)
    assert any(scenario.has_equal_leases for scenario in scenarios)


@pytest.fixture
def cluster(start_memory_cluster):
    return start_memory_cluster()


@pytest.fixture
def create_group(cluster, connect_smb):
    return lambda name, node_ids: Group(
        cluster, name, [connect_smb(cluster, node_id, PipeliningClient) for node_id in node_ids])


@pytest.mark.skipif(os.geteuid() != 0, reason="TCP_REPAIR needs CAP_NET_ADMIN")
@pytest.mark.parametrize("recycle_days", [0, 7])
def test_moved_clients_get_the_same_answers(cluster, create_group, recycle_days):
    cluster.run_cli("share", "set", "data", "--recycle-days", recycle_days)
    moving = MovingAddress(cluster)
    groups = [create_group("moved", [1, 1, 2]), create_group("plain", [0, 0, 2])]
    compare_groups(groups, moving.move)
    assert any(each.list_files()[1] for each in groups[0].directories) == (recycle_days > 0)


def reconnect_handles(client, client_index, directories):
    requests = {}
    for directory in directories:
        for step, handle in directory.handles.items():
            if handle.client_index == client_index:
                guid = get_guid(directory.root, step)
                body = encode_open(directory.root, Open(handle.path), guid,
                                   DH2C=handle.file_id + guid + struct.pack("<I", PERSISTENT))
                requests[client.send_request(Command.CREATE, body)] = directory, step
    while not requests.keys() <= client.responses.keys():
        assert client.receive_messages() == []
    for message_id, (directory, step) in requests.items():
        status, body = client.responses.pop(message_id)
        assert status == Status.SUCCESS, f"{directory.root=} {step=}"
        directory.handles[step] = directory.handles[step]._replace(file_id=body[64:80])


def test_reconnected_clients_get_the_same_answers(cluster, create_group, connect_smb):
    cluster.run_cli("share", "set", "data", "--continuously-available", "yes")
    groups = [create_group("moved", [1, 1, 2]), create_group("plain", [0, 0, 2])]
    node_ids = random.Random(FIRST_SEED)

    def reconnect_clients():
        for index in DISTURBED_INDEXES:
            previous = groups[0].clients[index]
            reset_socket(previous.socket)
            previous.close()
            client = groups[0].clients[index] = connect_smb(
                cluster, node_ids.randrange(3), PipeliningClient,
                previous_session_id=previous.session_id)
            reconnect_handles(client, index, groups[0].directories)

    compare_groups(groups, reconnect_clients, is_reconnected=True)
