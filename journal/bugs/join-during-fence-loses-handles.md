# A join during a fence lost durable handles

**Found by** an independent test of the core. A quarter of the handles were lost without a conflict.

**Cause.** The joiner took buckets for which the silent node could send it no backups. The backups' holders could not know what it would grant.

**Fix.** The joiner rebuilds its buckets at the death, and [validates](../guard-validation.md) the holders' guards.

**Cost.** One more takeover of that node's buckets. It needs cluster version 5.

**Test.** `GuardReachesAMasterThatHasJoinedDuringTheFence`, `MasterRejectsAGuardWithoutWhichItHasServed`.
