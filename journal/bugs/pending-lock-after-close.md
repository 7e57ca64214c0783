# `PendingLock.result` reported a lock of a closed handle

**Found by** an independent tester (a model) of the fixes to the clients. It was a suspicion: after
`disconnect_tree`, or after another call had got `FILE_CLOSED`.

**Cause.** It checked only for a lost session and for `Handle.close`.

**Fix.** The session's state records these two events too.

**Tests.** `test_pending_lock_reports_no_grant_after_close` in
`tests/integration/protocol/test_python_outcomes.py`.
