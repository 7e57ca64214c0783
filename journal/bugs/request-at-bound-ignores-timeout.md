# A request that waited for a bound could not time out

**Found.** By a review (a model) of the manual, and reproduced with a paused node whose agent fails. A cancel had no effect either.

**Cause.** The request was suspended before the queue, and its origin sent a cancel or an expiry only for a queued one. A waiter
that a takeover kept out of the queue had its cancel suspended too.

**Fix.** While a node is absent, the origin sends a *withdrawal* for such a request, and the master removes it if it is still
suspended. The master also applies a cancel or an expiry to a waiter that it keeps out. Nobody knows whether the silent node
holds the range, so the server answers a timeout with the retryable status. `records.pml` has the withdrawal, and a mutation in which the origin decides alone.

The libraries repeated that request for up to a minute. They now repeat it once after the timeout, which covers a planned move, and then report the
retryable status. In Python that is `LockUndecided`, which programs that catch `LockNotGranted` catch too. A withdrawal is a message of its own, so it also reaches a
request that waits for a takeover after two failures.

**Failed attempts.** Reporting `LOCK_NOT_GRANTED` 1 s after the timeout: the benchmark's checker found it for ranges that nobody held, during an ordinary pause.

**Tests.** `test_request_times_out_while_it_waits_for_a_bound`, `test_cancel_ends_a_request_that_waits_for_a_bound` and
`test_queued_waiter_times_out_after_its_master_has_become_silent`.
