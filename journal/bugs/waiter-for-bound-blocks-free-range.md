# Waiters for a silent node's range blocked free ranges

**Found.** By an independent tester (a model) of failover: after a waiter's cancel, 6 of 24 requests behind it still waited for the fence. Testers of the
lock state and of request order had suspected two more cases from the code, and both showed: more than eight waiters blocked the ranges
between theirs, and a holder's downgrade waited behind a waiter that it blocked.

**Cause.** The master summarized the waiters that it keeps out of the queue as a scope. That only grows, is exact for eight ranges, and knows no owners.

**Fix.** It keeps them in an indexed queue for each record, and restores the others when one leaves. A request passes them by the queue's own rules,
if it is then granted at once. The index also removes a linear search for each cancel and each adopted waiter.

**Tests.** `test_cancelled_waiter_does_not_block_a_free_range` and `test_waiters_for_a_bound_delay_no_other_range_and_no_downgrade`.
