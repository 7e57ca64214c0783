# Two kinds of request wait for a failing fence

**Found by** an independent test (a model) of failovers.

**Symptom.** While a fence fails, a non-blocking lock on that node's range, and any open with an application instance ID, get no
answer.

**Cause.** Only a lock that may wait has a timer. An open with an instance ID asks every node for earlier handles.

**Fix.** Such a lock is withdrawn, and gets the retryable error, within 0.5 s once the fence is 11 s later than the end of that node's lease. Both clients repeat it only once. Until then it waits,
so that a failover within P3's 15 s gives it an exact answer. The open stops waiting for a node whose lease has ended, unless a member has a backup of one of that node's handles with this instance ID:
only a backup can continue such a handle.

**A bug of the first fix.** It also withdrew the nodes' own name locks. A deletion took that for a reuse of its inode number, and ended without its unlink (simulator seed 67092).
Only a client's lock is withdrawn now, and only a refusal shows a reuse. `FailedFenceEndsAClientsNonblockingLockButNoNameLock` tests it.

**Cost.** The open still waits 3.5 s for any silent node,
because only that node knows the instance IDs of its handles without a backup.

**Tests.** `test_requests_that_may_not_wait_are_answered`, `test_application_instance_ends_the_backup_of_an_unfenced_node` and `tests/storage/test_unrelated_requests.py`.
