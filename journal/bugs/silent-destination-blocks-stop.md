# One failed destination cost a stopping node all its other sessions

**Found by** an independent tester (a model) of the core at 24 nodes: 98 of 120 sessions lost their locks.

**Cause.** A round waited for a destination to which it had yielded sessions until that node's death, and no other round could start. With a failing fence, the stop's 30 s ran out.

**Fix.** From that node's eviction on, only its own sessions wait.

**Cost.** None measured.

**Test.** `UnfencedHandoverTest.LaterRoundsDoNotWaitForTheDeathOfADestination`.
