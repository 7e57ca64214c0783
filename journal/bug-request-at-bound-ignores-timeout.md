# A request that waited for a bound could not time out

**Found.** By a review (a model) of the manual, and reproduced with a paused node whose agent fails. A cancel had no effect either.

**Cause.** The request was suspended before the queue, and its origin sent a cancel or an expiry only for a queued one. A waiter
that a takeover kept out of the queue had its cancel suspended too.

**Fix.** While a node is absent, the origin sends a *withdrawal* for such a request, and the master removes it if it is still
suspended. The master also applies a cancel or an expiry to a waiter that it keeps out. Nobody knows whether the silent node
holds the range, so the server answers a timeout with the retryable status. The libraries repeat the request until 1 s after its
timeout, and then report the timeout. `records.pml` has the withdrawal, and a mutation in which the origin decides alone.

**Failed attempts.** The retryable status alone did not help: the libraries repeated the request without a limit.

**Cost.** With the libraries' retries, a lock can time out beside a silent node that had already released the range.

**Tests.** `test_request_times_out_while_it_waits_for_a_bound`, `test_cancel_ends_a_request_that_waits_for_a_bound` and
`test_queued_waiter_times_out_after_its_master_has_become_silent`.
