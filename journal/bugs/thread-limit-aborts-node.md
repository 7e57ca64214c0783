# At the system's thread limit, a logon or a move aborted the node

**Found by** a review of the design, for moves, and by a search for the same mistake, for logons. It was reproduced only in a unit test.

**Cause.** The hash of a password and the export or import of sockets started threads, and did not handle the failure. Blocked storage calls can take all threads that a container allows.

**Fix.** `RunOnHelperThreads` uses the threads that it gets, or else the calling thread.

**Cost.** At that limit a password is hashed at normal priority.

**Test.** `DerivesAKeyAtTheThreadLimit`.
