# The guard of a persistent handle blocked a reported hand-off, and its master aborted

**Found by** an independent test of the core: a node undid the lock of a client that had disconnected, handed it off, and crashed.

**Cause.** The undo released the lock before its backup changed. The guard's barrier then kept the successor waiting, and `CompleteHandOff` found no predecessor.

**Fix.** The undo is an ordinary unlock, which changes the backup first. Independently, a reported hand-off or adoption ends each guard that conflicts with its lock.

**Test.** `OrphanGuardTest.EnforcedGuardDoesNotBlockAHandOff`.
