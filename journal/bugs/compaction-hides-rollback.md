# A compaction erased the proof of a rollback

**Found by** an independent tester (a model) of the operator's tools. After a revert of the storage, a node that had been down
served the old log and took 300 commits. The other replicas then counted as old, and were discarded with the only copy of every commit
since the storage's snapshot.

**Cause.** Any index below a snapshot was taken as part of this log's history.

**Fix.** A snapshot has the latest 500,000 transaction IDs, which are random, and every batch has one. A compacted replica is in the
history only if the snapshot has its IDs. If it is too old to tell, or a recovery has already decided against it, it is written to a
backup before it is rebuilt. A list of the log's writers would also have worked, but only for logs of this release.

The node that finds a rollback also reports it in the cluster directory, which stops other nodes from starting and committing, and
keeps the recovery from running on an older replica. What was committed to the rolled-back log before that goes into a backup; it used
to be discarded.

The first version wrote these files through the record loop's storage, which blocks writes until the node has a lease, so a joiner hung. They go through the
control loop's.

**Not fixable here.** A replica is written 0.1 s after a commit. If all nodes crash within that time and the storage is then reverted, no
copy exists. The commit was synced to the storage as promised, and the revert loses the files saved in that time as well.

**Cost.** One more lookup per batch. A node with an old replica reads the snapshot twice.

**Tests.** `test_compaction_keeps_the_proof_of_a_rollback`, `test_reported_rollback_stops_a_node_without_proof` and
`test_recovery_needs_the_latest_reported_replica` in `tests/integration/test_lost_log.py`.
