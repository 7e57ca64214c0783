# A handed-off lock let its session overtake a waiter

**Found.** By an independent tester (a model) of the lock state. After a takeover, a session passed a waiter that was
queued before its lock was granted.

**Cause.** The claim had the request's queue position as its grant's version, and the new master rebuilt the record from
it.

**Fix.** The claim takes its version from the data master's resolution. Until that arrives, it follows all of that
master's waiters.

**Test.** `test_handed_off_lock_keeps_its_order_among_waiters_in_a_takeover`.
