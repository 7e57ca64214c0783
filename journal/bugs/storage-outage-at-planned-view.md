# A storage outage just after a planned view restarted the recovery master

**Found by** a developer (a model), in a sweep of the simulator: seed 85305 of commit `f7dc671`, "evicted without a fault".

**How it showed.** A node was drained, and the storage stalled for all nodes 6 ms after the master had read that view. The
master restarted itself 6 s later, so its clients lost their locks, although an outage of the whole storage must cost none.

**Cause.** Members learn of a planned view only from the storage. None could read it, so none sent its marker. A recovery master
that finds most members stalled blames itself. With fewer, it would have evicted those after the outage.

**Fix.** A stall evicts nobody while a member that is heard has not read the view, and is suspended or within the tolerance
after a common outage. The leases decide about that member, and the recovery repeats its request every 6 s.

**Test.** `HandoverTest.StorageOutageAtThePlannedViewEvictsNobody`.

With other seeds of its fixture, that test later failed in 13 of 500 runs, without an eviction. In 12, the outage had made nodes degraded, and their return 30 s later
moved sessions while the test unlocked. Its client follows a quarter of all moves 12 s late, and the test waits 1 s for each grant. Two of those were traced. The test now starts after those moves.
In the other run, every member had read the view before the outage, so the test's precondition failed.
