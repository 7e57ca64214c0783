# A node that had paused for 3 s evicted its only peer

**Found by** the simulator.

**Symptom.** Of two nodes, one pauses for 3.2 s, and just before its return the other pauses for 1.2 s. The first then evicts the second.

**Cause.** The second sent a heartbeat before it had read the queued ones. That reported the first as evictable, and was new enough to confirm a failed link.

**Fix.** For 1.5 s after a pause of over 0.5 s, a node reports no peer as evictable.

**Cost.** A link that fails beside such a pause can last that much longer.

**Test.** `OfTwoNodesTheOneWithTheShorterPauseIsNotEvicted`.
