# Requests wait 3 s for a silent node without a conflict

**Found by** an independent test (a model) of failovers.

**Symptom.** A silent node delayed a durable handle's locks. It delays a directory's deletion, and if degraded also compatible opens, for
3 s instead of 0.3 s.

**Cause.** A durable handle's lock awaits its backup, which can be on that node. A degraded node never counts as absent, but still
gets records, so their recall waits for its eviction. The deletion's wait was not traced; it probably recalls that node's cached
names.

**Fix.** An origin [bypasses](../silent-node-at-peak.md#bypassing-a-suspected-nodes-backups) the backups of a suspected node. The test is `BackupBypassTest`.

**Open.** The others.

**Expected failures.**
`test_directory_deletion_does_not_wait_for_a_drained_node`, `test_reader_does_not_wait_for_a_reader_of_a_degraded_node`,
`test_reader_does_not_wait_for_a_silent_reader`.
