# The close of a restored handle did not sync its attributes

**Found by** a review (a model) of the code.

**Symptom.** A handle without write access, or a directory's, sets times or permissions, and its node crashes. After its restoration, its close succeeds without a sync, so a power loss of the storage can undo the change.

**Cause.** No backup records unsynced attributes, and a restoration synced only files that were open for writing.

**Fix.** A restored handle that may change attributes counts as having unsynced ones.

**Cost.** One sync at the close of such a handle.

**Test.** `RestorationTest.CloseOfARestoredHandleSyncsItsAttributes`.
