# A request that waits for a bound cannot time out

**Found.** By a review (a model) of the manual, and reproduced with a paused node whose agent fails. This is open.

**Cause.** The request is suspended before the queue, and its origin sends a cancel or an expiry only for a queued one.

**Fix.** None. Nobody knows whether the silent node holds the range, so a refusal could lack a cause, and after the
retryable error the client repeats the request and waits again. A cancel could remove the suspended operation; that was
not built.

**Test.** `test_request_times_out_while_it_waits_for_a_bound`, which is expected to fail.
