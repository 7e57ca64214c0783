# Concurrent `--create-cluster` commands damage a recreated log

**Found by** an independent test of [the fix that continues fencing tokens](fencing-tokens-restart.md), which caused it. No release has it.

**Symptom.** Two former members run `--create-cluster`, and one is slow. It deletes the entries that the cluster has committed meanwhile, and no node starts.
A command that had failed and was repeated also left no gap in the audit log.

**Cause.** The continuation was that of a recovery, which first deletes the entries at and after its index. Only the command that had published entry 0
recorded the gap, as its last step.

**Fix.** The index is rounded, so that all hosts publish the same entries, and none is deleted. Every command that finds the log unused records the gap
before it continues that log.

**Cost.** The audit log can have that gap twice.

**Tests.** `test_delayed_creation_spares_the_log_of_another_host`, `test_interrupted_creation_is_completed_by_its_repetition`.
