# A request waits for one failed node after another

**Found.** By the scenario `isolation-staggered-failures`. Each node's locks are released within 15 s of its own fault,
but a request can be pending for 18.5 s. This is open.

**Cause.** The request waits for the first node's bound, delegation or name lock. Meanwhile the second node's clients
wait for the same, and that node fails. What it may hold then delays the request until its death.

**Fix.** Only in part. A master no longer registers an operation that waits for a bound, and a request that a live lock
refuses no longer waits for a bound. Afterwards the scenario passed 4 of 6 runs, and the late requests were opens of
renamed files.

**Failed attempts.** The retryable error does not help, because clients repeat the request. An exact answer needs the
master's own clients' grants to be replicated, which was not tried.

**Test.** `test_refusal_by_a_live_holder_does_not_wait_for_a_silent_node`; the scenario keeps its `unmet_rule`.
