# The recovery from a rollback lost the last acknowledged transactions

**Found by** independent tests of the known limits and of the operator's tools. All nodes were killed directly after `user remove`, the cluster directory was reverted, and the removed user logged on after the recovery. After a `db restore` of 3 million entries, the same happened despite a clean stop.

**Cause.** A replica was written 100 ms after the acknowledgement, without a sync, and a stop waited only 400 ms for it.

**Fix.** A member answers a commit's apply step once its replica has synced the batch. SQLite's progress handler tells a slow write from a stalled one. After 2 s without progress, or half of the step's timeout, the replica is lagging, and no commit waits for it until it has caught up. A stop waits while the write progresses.

**Rejected.** A timeout that grows with the batch's size would be a guess about the disk. Disabling a replica after one stall would discard the proof of a rollback until the next start.

**Cost.** One synced SQLite transaction on every node's local disk per commit, and a delay of up to 4 s when a disk stalls. The simulator's draw of the write delay now selects the stall timeout, so its seeds are unchanged.

**Tests.** `ACommitIsInEveryReplicaWhenItIsAcknowledged`, `AStalledReplicaDelaysOnlyOneCommitAndCatchesUp`, `ASlowReplicaDelaysTheStopButCostsNoEviction`.
