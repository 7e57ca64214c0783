# `PendingLock.result` reported a lock that was known to be lost

**Found by** an independent tester (a model) of the clients and commands. It returned normally after the
session had continued on another node and another client had the lock.

**Cause.** It returned the stored response.

**Fix.** It and `lock` check the handle's epoch and whether it is closed.

**Tests.** `test_pending_lock_reports_no_grant_after_loss` in
`tests/integration/protocol/test_python_outcomes.py`.
