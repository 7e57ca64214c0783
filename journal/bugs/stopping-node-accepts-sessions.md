# A node accepted sessions between its stop's last check and its exit

**Found by** an independent tester (a model) of the core at 24 nodes. Two overlapping SIGTERMs lost sessions with their locks, without any fault.

**Cause.** A round kept the destination that it had planned, and only checked that it was still a member. That node imported sessions while it flushed its replica and audit log.

**Fix.** A stopping node imports nothing, and a source copies only to a node that still serves.

**Cost.** Such a round is repeated after 0.5 s.

**Test.** `HandoverTest.NodeAcceptsNoSessionBetweenItsStopAndItsExit`.
