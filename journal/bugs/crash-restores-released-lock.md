# A crash restored a released lock

**Found by** an independent test of moves. A waiter was granted during a move. Its client released the lock, and had it again after a crash.

**Cause.** Another waiter's repeated request copied the claim's locks, which had the grant. Its own request added it again.

**Fix.** An imported request adds its lock only if the copy lacks it.

**Test.** `LockThatWasGrantedInAMoveIsInTheBackupOnce`.
