# Concurrent calls of `Session.close` reported unreleased locks

**Found by** an independent tester (a model) of the fixes to the clients. On a healthy node, one of two threads
got `SessionLost` in 12 of 200 sessions.

**Cause.** Each sent a logoff, and the first to finish failed the other's.

**Fix.** They share one logoff and its outcome.

**Tests.** `test_concurrent_closes_have_one_outcome` in `tests/integration/protocol/test_python_outcomes.py`.
