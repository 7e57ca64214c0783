# A master's own request preceded an older one that it had not read

**Found by** a developer (a model), in a sweep of the simulator: 1 of about 100,000 seeds, "request overtook a waiter".

**How it showed.** A master's storage stalled for 2 s, so it could not read a view, and held another node's lock request of that view. Its own client then
asked for the same lock, 2 s later than the other, and was granted first. Neither request had an interim answer, and no node had failed.

**Cause.** The later request was already suspended for its registration when the held one was delivered. Suspended operations precede
those that a master sorts by their arrival.

**Fix.** While no node is absent and only its own operations are suspended, a master sorts those with a delayed request too.

**Test.** `SuspicionTest.DelayedRequestPrecedesTheMastersLaterOneThatAwaitsItsRegistration`.
