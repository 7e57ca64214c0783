# A flush ended a handle's durability

**Found by** an independent test of known issues. An exclusive handle on network storage did not survive a crash after a flush.

**Cause.** A flush counted as an unsynced change.

**Fix.** A flush that no change overlaps clears that state, and stores the backup.

**Cost.** Such a flush, and the next write, each await the backup's node.

**Test.** `FlushLetsAnExclusiveHandleSurviveOnNetworkStorage`.
