# A node whose replica had not loaded took a stopped cluster over

**Found by** an independent test of [the fix that removed the load's timeout](slow-replica-hides-rollback.md), which caused it. All nodes had crashed, and the first to start had a blocked local disk. It became the recovery master and admitted the others. The first commit took 34 s, where 0.4.0 took 9 s, and ended only with that master's eviction. The node then had to be fenced.

**Cause.** Only the admission to a running cluster waited for the load. A takeover did not.

**Fix.** A takeover waits for it too. That includes the earlier rule that such a node has no host fenced. The same commit now takes 0.6 s.

**Cost.** After a stop of all nodes, the first view follows the load instead of overlapping it.

**Test.** `NodeThatIsNotReadyLeavesAStoppedClusterToTheOthers`.
