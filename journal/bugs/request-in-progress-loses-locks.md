# A request in progress cost a handle its locks in a planned stop

**Found by** an independent tester (a model) of recorded histories, with reads. For lock requests it was a stated limit.

**Symptom.** A forced drain gave the locks of 3 to 5 of 16 reading handles to waiters. A handle that waited for a second lock always lost its first.

**Cause.** A handle was retained only without a pending request for a range, and a read's reservation is one.

**Fix.** It is retained in any case, and moves or reconnects only once its requests have ended. The end of its session cancels its waiters. A
grant that no client can receive is released, unless a sequence number lets the client repeat it. That also holds after a lost connection.

**Tests.** `test_waiting_lock_request_costs_no_other_lock` in tests/integration/smb/test_retained_locks.py, and
`HandoverTest.RetainedHandleCanRepeatALockRequestThatAwaitedABreak`.
