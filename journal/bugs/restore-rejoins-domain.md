# A restore undid `domain leave`

**Found by** an independent tester (a model) of upgrades, backups and permissions. After `db restore --with-identities`, the domain's users logged on again.

**Cause.** A restore supplies the domain's record if the cluster has none, and the leave deleted it.

**Fix.** The leave stores an empty record.

**Test.** `test_restore_does_not_rejoin_a_domain_that_was_left`.
