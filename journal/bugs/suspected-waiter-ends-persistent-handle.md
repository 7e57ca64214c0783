# A suspected waiter ended a persistent handle

**Found by** an independent test of the core. A standby's node paused for 1 s while the handle's node crashed. The standby got the lock at once.

**Cause.** No guard started if an absent member's bound conflicted, since that member could take itself for the master.

**Fix.** The bound matters only if an absent member can act as the master. Then the guard starts, and that member [validates](../guard-validation.md) it.

**Test.** `SuspectedWaiterDoesNotPreventAGuard`, `SuspectedMasterValidatesTheGuardOfItsSuccessor`.
