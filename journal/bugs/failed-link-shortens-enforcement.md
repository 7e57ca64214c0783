# A failed link shortened a persistent handle's enforcement

**Found by** an independent test of the core. Half of the locks were released 2 s after the eviction of their node.

**Cause.** The 12 s counted from the last heartbeat on the failed link, which precedes the eviction by 10 s.

**Fix.** A master that sees an eviction over 8 s after the last heartbeat enforces for 14.7 s from that, which is the most that P3 allows.
Masters with a working link still count from the last heartbeat that they have received.

**Test.** `EnforcementAfterAFailedLinkLastsAsLongAsTheReleaseTimeAllows`.
