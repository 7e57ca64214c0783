# A lossy recovery master evicted a node that had paused before

**Found by** an independent test of the known issues: 2 s after another node's pause of 0.5 s, the master lost 45% of its packets, and evicted a healthy node.

**Cause.** Of a failed link's ends, the one with more late links is evicted. The pause had made the healthy nodes' own link late for 15 s, so the counts tied, and the master won.

**Fix.** A heartbeat states the time since its sender's previous one. Lateness that this, or a pause of the receiver, explains counts only if it repeats. A heartbeat of 0.4.0 lacks the field, and counts as before.

**Cost.** A few bytes per heartbeat. If nothing but one link has failed, the tie still favors the master, because its ends cannot be told apart.

**Test.** `LossyMasterEvictsNoNodeThatHasPausedBefore`.
