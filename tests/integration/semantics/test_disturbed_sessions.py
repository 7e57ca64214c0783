"""The other tests of this package pass with a move or a reconnection before each request.

They run at the same time on shared sessions, so that one disturbance serves a request of each.
"""

import collections
import contextlib
import importlib
import inspect
import itertools
import os
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from godwit._channel import Channel
from local_cluster import wait_until
from protocol.test_python_reconnection import connect_through_proxy, proxy  # noqa: F401
from semantics.actor import CONTENT, SUCCESS, Actor

# A test's further requests wait for no disturbance. Only those with a loop have so many.
MAX_DISTURBANCE_COUNT = int(os.environ.get("MAX_DISTURBANCE_COUNT", 45))
# For each actor, whether its session is disturbed.
PLACEMENTS = {"all": [True] * 5, "even": [True, False] * 2 + [True],
              "odd": [False, True] * 2 + [False]}


class RequestGate:
    """Holds each request of a test's own thread back until after the next disturbance."""

    def __init__(self):
        self._condition = threading.Condition()
        self._thread_state = threading.local()
        self._running_count = self._waiting_count = 0
        self.disturbance_count = 0

    def start_test(self, executor, run_test):
        def run_counted():
            self._thread_state.remaining_count = MAX_DISTURBANCE_COUNT
            try:
                run_test()
            finally:
                self.release_thread()

        with self._condition:
            self._running_count += 1
        return executor.submit(run_counted)

    def release_thread(self):
        """Exempts the calling thread from now on."""
        if getattr(self._thread_state, "remaining_count", 0) > 0:
            self._thread_state.remaining_count = 0
            with self._condition:
                self._running_count -= 1
                self._condition.notify_all()

    def wait_for_disturbance(self):
        if getattr(self._thread_state, "remaining_count", 0) <= 1:
            return self.release_thread()
        self._thread_state.remaining_count -= 1
        with self._condition:
            self._waiting_count += 1
            earlier_count = self.disturbance_count
            self._condition.notify_all()
            self._condition.wait_for(lambda: self.disturbance_count > earlier_count)

    def run_disturbances(self, disturb):
        """Returns when no test waits for another."""
        with self._condition:
            try:
                while self._running_count > 0:
                    self._condition.wait_for(lambda: self._waiting_count == self._running_count)
                    disturb()
                    self._waiting_count = 0
                    self.disturbance_count += 1
                    self._condition.notify_all()
            except BaseException:
                self.wait_for_disturbance = lambda: None
                self.disturbance_count += 1
                self._condition.notify_all()
                raise


@pytest.fixture
def gate(monkeypatch):
    request_gate = RequestGate()

    def delay_method(method):
        def call_method(*arguments, **options):
            request_gate.wait_for_disturbance()
            return method(*arguments, **options)

        monkeypatch.setattr(Channel, method.__name__, call_method)

    for method in (Channel.submit, Channel.execute, Channel.execute_once):
        delay_method(method)
    return request_gate


@pytest.fixture
def cluster(start_memory_cluster):
    return start_memory_cluster()


def list_parameter_sets(function):
    """Expands the `parametrize` marks of `function`."""
    choices = []
    for mark in getattr(function, "pytestmark", []):
        assert mark.name == "parametrize", f"{function.__name__} has the unsupported {mark=}"
        names = [name.strip() for name in mark.args[0].split(",")]
        choices.append([
            dict(zip(names, row.values if isinstance(row, type(pytest.param())) else
                     row if len(names) > 1 else [row], strict=True)) for row in mark.args[1]])
    return [dict(collections.ChainMap(*parts)) for parts in itertools.product(*choices)]


def list_tests():
    """Returns each module, function and parameters of the tests that have actors."""
    modules = [importlib.import_module(f"semantics.{path.stem}")
               for path in sorted(Path(__file__).parent.glob("test_*.py"))]
    return [(module, function, parameters)
            for module in modules for name, function in vars(module).items()
            if name.startswith("test_") and {"a", "b", "actors"} & set(
                inspect.signature(function).parameters)
            for parameters in list_parameter_sets(function)]


def run_test(cluster, connect, sessions, gate, module, function, parameters):
    """Provides the fixtures of conftest.py and of `module`."""
    with contextlib.ExitStack() as cleanup:
        directory = uuid.uuid4().hex
        sessions[0].mkdir("data", directory)
        actors = [Actor(session, directory, cleanup) for session in sessions]
        actors[0].create_file("file", CONTENT)
        arguments = {"cluster": cluster, "connect": connect, "actors": actors,
                     **dict(zip("abc", actors)), **parameters}
        arguments["outsider"] = arguments["c"]  # Each actor has its own session.
        if hasattr(module, "pytestmark"):
            assert module.pytestmark.args == ("open_handles",)
            assert [actor.open("rw/rwd") for actor in actors] == [SUCCESS] * len(actors)
        function(**{name: arguments[name] for name in inspect.signature(function).parameters})
        gate.release_thread()


def check_tests(cluster, connect, sessions, gate, disturb):
    tests = list_tests()
    with ThreadPoolExecutor(len(tests)) as executor:
        outcomes = [gate.start_test(
            executor, lambda test=test: run_test(cluster, connect, sessions, gate, *test))
                    for test in tests]
        gate.run_disturbances(disturb)
    for (_, function, parameters), outcome in zip(tests, outcomes):
        if error := outcome.exception():
            raise AssertionError(f"{function.__name__} has failed with {parameters=}") from error
    assert len(tests) > 100 and gate.disturbance_count >= MAX_DISTURBANCE_COUNT - 1


@pytest.mark.parametrize("placement", PLACEMENTS)
def test_tests_pass_with_a_move_before_each_request(cluster, connect, gate, placement):
    sessions = [connect(cluster, 1 if is_moved else 2) for is_moved in PLACEMENTS[placement]]
    moved_session = sessions[PLACEMENTS[placement].index(True)]

    def move_sessions():
        is_at_home = gate.disturbance_count % 2 == 0
        cluster.run_cli("--node", 2, "node", "drain" if is_at_home else "enable", 1)
        moved_session.echo()
        assert (moved_session.node_id == 1) != is_at_home

    check_tests(cluster, connect, sessions, gate, move_sessions)


def test_tests_pass_with_a_reconnection_before_each_request(
        cluster, connect, gate, proxy, connect_through_proxy):  # noqa: F811
    sessions = [connect_through_proxy() for _ in PLACEMENTS["all"]]

    def reset_connections():
        relay_count = len(proxy.relays)
        proxy.reset_connections()
        wait_until(lambda: len(proxy.relays) >= relay_count + len(sessions))

    check_tests(cluster, connect, sessions, gate, reset_connections)
