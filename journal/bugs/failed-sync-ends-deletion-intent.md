# A failed sync and a power loss undo an acknowledged deletion

**Found by** the simulator, once it [required deletions to survive power losses](../strict-checks.md), in 1 of 45,000 seeds.

**Symptom.** A client deletes a file that it has open, and gets success. Its close unlinks the file, but the directory's sync fails, and then its reopening. That
close gets an I/O error. If the storage then loses power before another sync of that directory, the file returns.

**Cause.** `LinkRemover::RemoveLinkDurably` skips the sync if it cannot open the parent, as if that were gone. The name is absent, so the intent ends.

**Fix.** `OpenCachedParent` returns its error. If that is transient and the name is absent, the deletion keeps its intent and is repeated.

**Cost.** None without an error.

**Test.** `DeletionSurvivesAFailedSyncAndAPowerLoss`.
