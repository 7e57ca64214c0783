# The simulator expected a request to keep its order although its master never got it

**Found by** the simulator, in one seed of 3,000: "request overtook a waiter".

**Cause.** The checker's. A cut link kept the earlier request from its master, which queued the later one and was evicted 2.4 s afterwards. A request without an
interim answer is [concurrent](../../docs/guarantees.md#promises) with one that has it. But a recovery of other buckets had ended just before that interim answer, so the
checker took both requests for ones that the same recovery had queued.

**Fix.** That rule no longer applies if the later request had its interim answer in an earlier generation than the other's first answer, and over 100 ms before it, and
if a link of the earlier request's node was cut or held meanwhile. A reviewer (a model) read the seed's log, confirmed the cause, and added the last condition.
The order itself is a [known issue](suspected-limits-of-failover.md), whose test now also loses the request instead of its interim answer.

**Cost.** The simulator can miss a wrong order of one recovery if a second one delays the first answer of the earlier request, beside such a link.

**Test.** `LockHistoryTest.DetectsUnansweredWaiterOvertakenUnlessItsLinkWasBlocked`.
