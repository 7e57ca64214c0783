# A node without an intent log removed a file whose deletion it had failed

**Found by** an independent test of the known issues.

**Cause.** The link stayed delete-pending after the failed write of its intent, so that the deletion could free a full volume. That also applied to a share with free space.

**Fix.** A node whose log is absent or has just failed first tries to write it, and refuses the deletion with that error before it has any effect. Only a share whose own volume is full keeps the old behavior.

Cancelling the deletion after the failed write did not work: a cancellation needs a stored end, because the intent may have reached the storage. So the first error of a working log, or that of another opener's log, still gives `UNEXPECTED_IO_ERROR` for a deletion that takes effect.

**Test.** `test_deletion_through_a_node_without_a_log_leaves_the_file` and `DeletionsAreRefusedWithoutAnEffectWhileTheIntentLogKeepsFailing`.
