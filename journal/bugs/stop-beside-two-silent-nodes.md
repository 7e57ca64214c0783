# A stop beside two silent nodes lost its sessions

**Found by** an independent tester (a model) of the withdrawal of requests: with a failing agent, the stop took 30 s and all 27 sessions
failed.

**Cause.** Nobody has complete bounds of two nodes that fail together, so their buckets were not served until both were dead. An adoption or a
release on such a bucket would have waited, and the source therefore started no move.

**Fix.** Once the evicted nodes' leases have ended, the takeover is served with an unlimited bound for them. It grants nothing, but executes adoptions,
releases and closes. The epoch is not committed, because the survivors' contributions would afterwards count as complete bounds.

**Rejected.** Serving at the eviction: the old master could still refuse a lock whose release was acknowledged. A stop that outlasts its
30 s: the service manager would kill the daemon, which then needs the failing fence too.

**Cost.** The node that stops takes its buckets with it, and they too grant nothing until the fence.

**Tests.** `test_session_moves_while_two_masters_are_silent`, `IsolationTest.TakeoverWithoutBoundsReleasesAfterTheLeasesEndAndGrantsNothing` and
`tests/model/unbounded.pml`.
