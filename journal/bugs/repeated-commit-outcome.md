# A repeated commit reported that nothing had changed

**Found by** a model that read the manual for stated limits. By reasoning: `DISK_FULL` or
`UNEXPECTED_IO_ERROR` for a commit that a client had repeated in a new session says nothing of the first copy,
which can still commit. It was shown with scripted servers only.

**Cause.** The libraries passed the repetition's status on.

**Fix.** For a repeated change, both report those statuses, and refusals that precede its execution, as a lost
session with an unknown outcome.

**Tests.** `test_failure_of_repeated_commit_has_unknown_outcome` in
`tests/integration/protocol/test_python_scripted_server.py`; `FailureOfRepeatedCommitHasUnknownOutcome` in
`tests/unit/client/session_test.cc`.
