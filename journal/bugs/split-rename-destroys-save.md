# A rename of two steps destroyed a save under its new name

**Found by** an independent tester (a model) who checked histories against the promises. A client opened the new name between the link and the unlink.
The unlink failed, and the rollback removed the saved name. Without hard links, the rename replaced a save in its placeholder even without an error.

**Cause.** An open of an existing name takes no name lock.

**Fix.** Such an open waits for that lock, and starts again if the name is gone. The placeholder has the creation marker, which has that effect too.
The link is undone only if the storage denies the unlink; after other errors the rename's intent completes it.

**Test.** `SplitRenameTest.SaveUnderTheNewNameSurvivesTheSecondStep`.
