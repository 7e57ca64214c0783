# A stop did not write the replica

**Found by** an independent tester (a model) of upgrades and backups: after a commit and an immediate `cluster stop`, a rollback of the storage
went undetected, and the commit was lost.

**Cause.** A replica is written 0.1 s after a commit, and the exit did not wait.

**Fix.** It waits for that write for up to 0.4 s, which leaves a blocked local disk no way to prevent the node's proof of death.

**Test.** `test_replica_of_a_stopped_node_has_the_last_commit`.
