# A failed sync and a power loss undo an acknowledged deletion

**Found by** the simulator, once it [required deletions to survive power losses](../strict-checks.md), in 1 of 45,000 seeds.

**Symptom.** A client deletes a file that it has open, and gets success. Its close unlinks the file, but the directory's sync fails, so that close gets an I/O error.
If the storage then loses power before another sync of that directory, the file returns.

**Cause.** `LinkRemover::CompleteDeletion` ends the intent after a failed sync, because a repeated sync can succeed without storing the removal. Nothing replays
the deletion afterwards.

**Open.** No fix was tried. The intent could stay until a later change of the directory has been synced, but without birth times its replay must not remove a
new file that has the same name and inode number.

**Expected failure.** `DeletionSurvivesAFailedSyncAndAPowerLoss`.
