# A failed link between two other nodes restarted the recovery master

**Found by** an independent test of the core, with three nodes, of which one was restarting.

**Cause.** Both ends lacked the other's marker. That is a majority, so after 6 s the master blamed itself; the link's own detection takes 9 s.

**Fix.** If the master has every marker, and several members lack one, it waits for a second timeout. The link's detection then evicts one end.

**Cost.** Such a stall with another cause is resolved after 12 s instead of 6.

**Test.** `FailedLinkBetweenOtherMembersIsLeftToItsDetection`.
