# A backup had a lock that was refused

**Found by** an independent test of crashes under load. A durable handle that polled for a colleague's range was lost in a crash, or was restored with a persistent handle's lock.

**Cause.** To share a round trip, a backup showed a requested lock as granted. A restoration ignored the other guards.

**Fix.** A backup gets a lock only after its grant. No orphan is restored with a lock that an enforced guard has.

**Cost.** A durable handle's granted lock takes the record's round trip and then the backup's. A refusal takes no backup message any more.

**Test.** `RefusedLockInProgressIsNotInTheBackup`, `OrphanIsNotRestoredWithTheLockOfAnEnforcedOne`.
