# A paused master restored a lease that other clients had passed

**Found by** a developer (a model), in a sweep of the simulator: one seed in 12,000 reported "a write lease was restored after another open".

**Symptom.** A handle's node died while the node with its backup was paused. Another client wrote the file. The handle then reconnected with write caching and a stale cache.

**Cause.** A master may restore a lease because it has seen every operation since the holder's death, which it checks by the bucket's last move. This one
learned first that its buckets return and then of the death, so it saw no move after the death. But another master had served the record meanwhile.

**Fix.** A node whose return the others have not confirmed restores nothing.

**Cost.** Those handles cannot reconnect, as after any other move of their record.

**Test.** `DurableHandleTest.PausedMasterRestoresNoLeaseThatAnotherOpenHasPassed`.
