# The simulator demanded a position for a request that only an absent node knew

**Found by** a developer (a model), in a sweep of the simulator: one seed in 9,000 reported "request overtook a waiter".

**How it showed.** Two lock requests on different nodes waited for a failed node, and neither had an interim answer. Three
milliseconds after that node was declared dead, the earlier request's node was cut off. The others took its buckets
over and granted the later request. The earlier one was granted when the partition ended.

**Cause.** The checker ordered all requests that had waited for one recovery by their arrival. Order is certain only from
the interim answer, and the other nodes cannot obtain an unanswered request from a node that is cut off.

**Fix.** In the checker only. A request without an interim answer can be overtaken if its own node was absent meanwhile. A waiter
with an interim answer is checked as before.

**Failed attempt.** An exception that ended when the node learned of its absence was too short: its requests wait until it is active.

**Test.** `LockHistoryTest.DetectsUnansweredWaiterOvertakenUnlessItsNodeWasAbsent`.
