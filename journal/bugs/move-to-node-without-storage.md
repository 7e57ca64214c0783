# Sessions moved to a node that had just lost the storage

**Found by** a reviewer (a model) of the tests: one accepted the lost sessions.

**Cause.** Such a node keeps its lease for 3 s. It accepted the sessions, and was then evicted.

**Fix.** The destination answers the commit only after a renewal that began later. If its lease expires first, it refuses, and the
source continues the sessions.

**Cost.** One more renewal for each round of a move.

**Test.** `HandoverTest.SourceIsNotEvictedWhileTheDestinationsStorageStalls`, which now requires every session.
