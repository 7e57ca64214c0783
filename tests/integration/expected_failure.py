"""Strict expected failures, for the known issues in README.md."""

import contextlib

import pytest


class KnownIssueError(Exception):
    """An assertion of the correct behavior has failed."""


known_issue = pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="see README.md")


@contextlib.contextmanager
def expect_failure():
    """Encloses the assertion that a known issue breaks. Any other failure fails the test."""
    try:
        yield
    except AssertionError as error:
        raise KnownIssueError(str(error)) from error
