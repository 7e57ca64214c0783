# Two nodes redirected a lost session to each other

**Found by** a developer (a model), in a sweep of the simulator: seed 136149 of commit `f7dc671`, "no progress".

**How it showed.** A session moved from node 0 to node 3 and on to node 1 before its client arrived, and node 1 lost power. Every
resume then got the retryable status, so the client would have learned of the loss only at its own timeout.

**Cause.** Node 1's announcement had not reached node 0, which kept node 3's. An announcement was replaced only by its sender's next one,
and node 3 had no session left to announce. Node 3 in turn relied on node 0, which the token names.

**Fix.** In a view that declares a node dead, each member announces its sessions even if it has none.

**Cost.** One more message between each two members in such a view.

**Test.** `HandoverTest.SessionThatMovedTwiceIsReportedLostWithItsSecondDestination`.
