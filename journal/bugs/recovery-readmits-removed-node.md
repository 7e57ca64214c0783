# The recovery from a rollback readmitted a removed node

**Found by** an independent tester (a model) of the operator's tools.

**Cause.** The nodes' modes were only in the views, so the recovery copied those of the rolled-back log, and a new cluster directory had none.

**Fix.** A replica stores the modes (format version 3). The recovery takes the stricter mode of the replica and the log, since it cannot tell
which is later once the log has diverged, and lists the nodes. `--create-cluster` takes the modes of its host's replica.

A tester of this fix found two faults. The stricter modes could exclude every node, so the recovering node now keeps its replica's mode. And a compaction still hid a
rollback that had lost only views, so each change of a mode is now followed by a transaction.

**Tests.** `test_recovery_leaves_its_own_node_able_to_start`, `test_compaction_does_not_hide_a_lost_removal` and `test_removed_node_stays_removed_and_its_event_leaves_a_gap` in `tests/integration/test_lost_log.py`.
