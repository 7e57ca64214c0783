# The recovery from a rollback accepted a replica that was still empty

**Found by** an independent tester (a model) of the operator's tools. All nodes crashed 0.1 s after a host with an empty disk had joined, and
the storage was reverted. Both nodes reported the same `replica_index`. The recovery on the new host dropped every commit since the snapshot.

**Cause.** That index is the later of the replica's last batch and its last view. The view was stored before the batches, in a transaction of its
own, and also while the node was still reading them from the log. A local disk with space for only the view had the same effect, without a time limit.

**Fix.** A view is stored once the log is applied through it, and after its batches. A new replica first gets only the cluster ID and the nodes' modes.

**Cost.** One more transaction when a replica is rebuilt.

**Tests.** `AReplicaThatHasNotStoredTheBatchesCannotRecover` and `AReplicaThatHasNotReadTheBatchesCannotRecover` in `RollbackTest`.
