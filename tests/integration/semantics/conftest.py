"""Runs each test with its actors on one connection, on one node, and on different nodes."""

import contextlib

import pytest

from semantics.actor import CONTENT, SUCCESS, Actor

ACTOR_COUNT = 5
NODE_IDS_BY_PLACEMENT = {
    "one_connection": [0],
    "one_node": [0] * ACTOR_COUNT,
    "across_nodes": [0, 1, 2, 0, 1],
}


@pytest.fixture(scope="session")
def sessions_by_placement(cluster):
    with contextlib.ExitStack() as stack:
        yield {
            placement: [stack.enter_context(cluster.connect(node_id)) for node_id in node_ids]
            for placement, node_ids in NODE_IDS_BY_PLACEMENT.items()
        }


@pytest.fixture(params=NODE_IDS_BY_PLACEMENT)
def actors(request, sessions_by_placement, test_directory, exit_stack):
    """Actors in a directory that contains only "file", with CONTENT."""
    sessions = sessions_by_placement[request.param]
    actors = [
        Actor(sessions[index % len(sessions)], test_directory, exit_stack)
        for index in range(ACTOR_COUNT)
    ]
    actors[0].create_file("file", CONTENT)
    return actors


@pytest.fixture
def open_handles(actors):
    """Gives each actor a handle of "file" that can read and write, and denies nothing."""
    for actor in actors:
        assert actor.open("rw/rwd") == SUCCESS


@pytest.fixture
def a(actors):
    return actors[0]


@pytest.fixture
def b(actors):
    return actors[1]


@pytest.fixture
def c(actors):
    return actors[2]
