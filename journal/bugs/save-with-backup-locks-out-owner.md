# A colleague's save with a backup locked the owner out

**Found by** an independent tester (a model) of the fixes of fencing and permissions: the document named its owner, and the directory
admitted her through a group.

**Cause.** Such a save [only intersected](renumbering-moves-permissions.md) the two lists, by account.

**Fix.** The user's own file counts as a replacement if it is newer than the document, and has just been changed.

**Test.** `test_save_that_keeps_a_backup_leaves_a_colleague_its_access`.
