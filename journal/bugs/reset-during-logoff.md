# A reset during a logoff reported saved data as lost

**Found by** an independent tester (a model) of the clients and commands. `Session.close` raised `SessionLost`
although the logoff had completed.

**Cause.** The node kept nothing of an ended session.

**Fix.** It retains the statuses of recent logoffs, and answers a resume with that status, or with a retryable
error while the logoff runs.

**Tests.** `test_logoff_status_survives_a_reset` in `tests/integration/protocol/test_python_outcomes.py`;
`LogOffGetsItsStatusAfterReset` in `tests/unit/client/session_test.cc`.
