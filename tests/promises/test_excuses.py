"""Each excuse of the checkers applies to what the manual allows, and to nothing beside it."""

from types import SimpleNamespace

import pytest

from continuity_checker import is_answer_late, may_cause_retry
from handle_survival import KNOWN_ISSUE, explain_failure, explain_timeout
from promise_checker import Report, bound_sessions, has_order_of_arrival
from promise_clients import SessionRecord
from promise_cluster import Fault
from session_hosts import Placements


def make_fault(name, start, *node_ids, **fields):
    return Fault(name, start, node_ids, end=start + 5, node_count=5, **fields)


def make_session(protocol="smb", is_public=False):
    """It is on node 0 until the time 100."""
    session = SessionRecord("client", protocol, 0, is_public)
    session.last_alive, session.lost, session.loss_reason = 99.9, 100.1, "reset"
    return session


KILL = make_fault("kill", 100, 0)
SECOND_KILL = make_fault("kill", 100.5, 1)
SUSPICION = Fault("suspicion", 100.5, end=100.5, suspect_id=1)
STOP = make_fault("SIGTERM restart", 99, smb_node_ids=(1,))


@pytest.mark.parametrize("other_faults, change_time, expected", [
    ([], 99, None),
    ([SECOND_KILL], 90, None),
    ([SECOND_KILL, make_fault("kill", 101, 2)], 90, None),
    ([SUSPICION], 90, None),
    ([STOP], 98, None),
    ([SECOND_KILL], 98, KNOWN_ISSUE),
    ([SUSPICION], 98, KNOWN_ISSUE),
    ([make_fault("kill", 100, 1, 2, 3)], 90, "failure of all or over 3 nodes"),
    ([make_fault("kill", 103.1, 1)], 90, "further failure during the reconnection"),
])
def test_unchanged_handle_must_survive_three_failures(other_faults, change_time, expected):
    handle = SimpleNamespace(session=make_session(), is_persistent=False)
    attempts = [SimpleNamespace(reconnects=handle, sent=103, answered=104)]
    faults = [KILL, *other_faults]
    assert explain_failure(attempts, faults, faults, 80, change_time, False) == expected


@pytest.mark.parametrize("loss_start, expected", [
    (99, "failure before the backup"), (90, None), (99.9, None)])
def test_only_concurrent_packet_loss_delays_a_backup(loss_start, expected):
    handle = SimpleNamespace(session=make_session(), is_persistent=False)
    attempts = [SimpleNamespace(reconnects=handle, sent=103, answered=104)]
    faults = [make_fault("packet loss", loss_start), KILL]
    assert explain_failure(attempts, faults, faults, 99.5, 0, False) == expected


@pytest.mark.parametrize("fault, timeout, expected", [
    (KILL, 0, True), (SUSPICION, 0, False), (SUSPICION, 1, True)])
def test_suspicion_fails_only_a_lock_with_a_timeout(fault, timeout, expected):
    operation = SimpleNamespace(sent=100, answered=101, timeout=timeout)
    assert may_cause_retry(fault, operation, 0) == expected


@pytest.mark.parametrize("is_persistent, has_crashed, may_be_only_cached, timeout", [
    (False, False, False, 14), (False, False, True, 60), (False, True, False, 60),
    (True, False, False, 60)])
def test_grace_period_is_no_general_timeout(
        is_persistent, has_crashed, may_be_only_cached, timeout):
    handle = SimpleNamespace(session=make_session(), is_persistent=is_persistent)
    handle.session.has_crashed, handle.session.host_ids = has_crashed, {0}
    assert not explain_timeout(handle, 0, timeout - 1, False, may_be_only_cached)
    assert explain_timeout(handle, 0, timeout + 1, False, may_be_only_cached)


@pytest.mark.parametrize("protocol", ["smb", "native"])
@pytest.mark.parametrize("moves, failed_moves, is_excused", [
    ([], [], False),
    ([(100, 0, 2)], [], False),
    ([(100, 2, 1)], [], False),
    ([(90, 0, 1)], [], False),
    ([(100, 0, 1)], [], True),
    ([(99.95, 0, 2), (100, 2, 1)], [], True),
    ([], [(103, 0, 1)], True),
])
def test_session_ends_only_with_a_node_that_had_it(protocol, moves, failed_moves, is_excused):
    session, report = make_session(protocol, is_public=True), Report()
    Placements(5, [(1, 0, 0)], moves, failed_moves, []).assign_hosts([session])
    drain = make_fault("drain", 99, smb_node_ids=(0,), is_handover=True)
    bound_sessions([session], [drain, make_fault("kill", 100, 1)], report)
    assert bool(report.violations) != is_excused


@pytest.mark.parametrize("faults, expected", [
    ([make_fault("long pause", 99, 1)], True),
    ([make_fault("short pause", 100.5, suspect_id=1)], True),
    ([], False),
    ([make_fault("long pause", 99, 0)], False),
    ([make_fault("long pause", 99, 1), make_fault("packet loss", 98)], False),
])
def test_requests_that_wait_for_a_paused_node_keep_their_order(faults, expected):
    waiter = SimpleNamespace(session=make_session(), node_ids=(0, 0), sent=100)
    assert has_order_of_arrival(waiter, SimpleNamespace(sent=101, answered=103), faults) == expected


def test_only_a_failure_restarts_the_deadline_of_an_answer():
    operation = SimpleNamespace(sent=90, answered=106, timeout=0)
    assert is_answer_late(operation, [STOP, SUSPICION])
    assert not is_answer_late(operation, [KILL])
