# A removal by path deleted a directory under its new name

**Found by** an independent tester (a model) who checked histories against the promises. A rename and a removal of one empty directory both succeeded.

**Cause.** The fix of a deadlock had dropped the removal's name lock.

**Fix.** It takes that lock again, before the addition lock, as renames do.

**Test.** `RequestByPathTest.DeletionDoesNotFollowADirectorysRename`.
