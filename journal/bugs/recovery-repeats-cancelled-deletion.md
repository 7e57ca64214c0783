# A recovery from a rollback deleted a saved file

**Found by** an independent tester (a model) of upgrades, backups and permissions. The snapshot had the intent of a deletion that
its client cancelled later, and the nodes completed it at their start.

**Cause.** `--recover-from-rollback` left the reverted intents.

**Fix.** It removes those of deletions, before any node can start. Those of renames stay: if the share was reverted too, one can be the only
way back to a document's name.

**Test.** `test_recovery_does_not_repeat_a_cancelled_deletion`.
