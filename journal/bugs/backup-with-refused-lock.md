# A backup had a lock that was refused

**Found by** an independent test of crashes under load. A durable handle that polled for a colleague's range was lost in a crash, or was restored with a persistent handle's lock.

**Cause.** To share a round trip, a backup showed a requested lock as granted. A restoration ignored the other guards.

**Fix.** A backup gets a lock only after its grant. No orphan is restored with a lock that an enforced guard has.

**Cost.** A durable handle's granted lock takes the record's round trip and then the backup's. So `lock_shared_file` has 2 serial round trips in [the budgets](../../docs/budgets.md), against a target of 1. A refusal takes no backup message any more. Native handles have no backups.

**Not built.** A backup could mark the requested lock as tentative, and the guard could drop it if it conflicts. That would save the round trip, but needs a new format of backups and guards.

**Test.** `RefusedLockInProgressIsNotInTheBackup`, `OrphanIsNotRestoredWithTheLockOfAnEnforcedOne`.
