# A later waiter overtakes a request without an interim answer

**Found by** a review (a model) of the manual and the journal.

**Symptom.** A later lock request is granted first if a failed link loses the earlier one or its interim answer, and the file's
master then fails.

**Cause.** Only the failed master knew the order.

A waiter that moves from a node whose lease ends before the adoption loses its position too. That is the limit of the promise for every waiter: keeping
the position would [hold all later ones back](request-waits-for-two-failed-nodes.md) until a fence, which can fail.

**Open.** [No fix exists](../limits-of-failover.md#request-order-counts-from-the-interim-answer) for a lost request: to put it first, a master
would have to hear from every node before it queues or grants any other, and P3 forbids that a silent node delays those. Clocks or relayed
copies would only shorten the interval in which a request is overtaken.

**Expected failure.** `test_earlier_request_keeps_its_position_beside_a_failed_link`.
