# Requests waited 3 s for a silent node without a conflict

**Found by** an independent test (a model) of failovers.

**Symptom.** A silent node delayed a durable handle's locks and a directory's deletion, and if degraded also compatible opens, for
3 s instead of 0.3 s.

| Request | Cause | Fix | Test |
|---|---|---|---|
| A durable handle's lock | It awaited a backup on that node | Among five or more members, the origin [bypasses](../silent-node-at-peak.md#bypassing-a-suspected-nodes-backups) that node | `BackupBypassTest` |
| A directory's deletion | The parent's new master did not know whether the silent one had the directory in a cached path | [Bounds name the parents](../silent-node-at-peak.md#bounds-of-claims-and-holds) in which a node has a hold | `BoundedUseTest` |
| A compatible open | A degraded node never counts as absent, so the recall of a record from it waited for its eviction | No record migrates to it, and those that it has are recalled | `ReaderDoesNotWaitForAReaderOfADegradedNode` |

**Cost.** A degraded node's remaining clients pay a round trip for operations on their private files, until they get a delegation or are drained.

**Open.** In a cluster of three or four nodes, a lock still awaits its backups until the eviction. The chosen design cannot avoid that, but the journal entry above lists one that could.

**Expected failure.** `test_durable_lock_does_not_wait_for_a_backup_among_three_nodes`.
