# A failback delayed a busy session's locks for up to 16 s at a time

**Found by** an independent tester (a model) of operation. With one blocked flush, the session's unlocks of a healthy file, and so other nodes' waiters, waited 0.5,
1, 2, 4 and 8 s.

**Cause.** Each round quiesces the session until it is idle or a doubling timeout expires, also where the move is optional.

**Fix.** After two failed rounds, a serving node leaves a session out while it has a slow request or a sync in progress.

**Rejected.** A lower limit of the timeout: a session whose requests all take longer would never return.

**Cost.** None. The two rounds still delay the session by 0.5 and 1 s, and a drain's rounds are unchanged.

**Test.** `test_failback_does_not_keep_delaying_a_session_with_a_blocked_file`.

## Beside an unfenced node

**Found by** an independent tester (a model) of planned moves, after [failbacks had been enabled there](failback-waits-for-fence.md). A blocking lock
request without a queue position caused the same delays, and `godwit node enable` failed until the fence.

**Cause.** A lock request never counts as slow, and a failback does not withdraw it. The postponed move counted as pending.

**Fix.** While a node is absent, such a request makes its session busy. Once the evicted nodes' leases have ended, no command waits for a postponed move.

**Tests.** `test_failback_does_not_keep_delaying_a_session_whose_lock_request_waits` and
`test_enable_does_not_wait_for_a_session_that_waits_for_the_fence`.
