# The recovery from a rollback readmitted a removed node

**Found by** an independent tester (a model) of the operator's tools.

**Cause.** The nodes' modes were only in the views, so the recovery copied those of the rolled-back log, and a new cluster directory had none.

**Fix.** A replica stores the modes (format version 3). The recovery takes the stricter mode of the replica and the log, since it cannot tell
which is later once the log has diverged, and lists the nodes. `--create-cluster` takes the modes of its host's replica.

**Test.** `test_removed_node_stays_removed_and_its_event_leaves_a_gap` in `tests/integration/test_lost_log.py`.
