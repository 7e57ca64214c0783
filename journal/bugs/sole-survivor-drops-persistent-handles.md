# A sole survivor discards persistent handles

**Found by** an independent test (a model) of failovers.

**Symptom.** Of three nodes, one restarts at the moment when another hangs: its persistent handles lose their locks at once.

**Cause.** The survivor takes over records that the silent node may have served, and so discards their guards.

**Open.** Keeping them [is unsafe](../guard-validation.md) without a proof that it has not. The survivor cannot tell a paused node from one that was cut off, has read
the death in the log, and lacked the backup. Enforcing the guard without restoring it would pass the test, but only delay the others.

**Expected failure.** `test_persistent_locks_outlast_a_restart_beside_a_paused_node`.
