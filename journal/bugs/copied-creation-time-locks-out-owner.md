# A save that copies the creation time locked the document's owner out

**Found by** an independent tester (a model) of the SMB front end. `ReplaceFile` saves in that way.

**Cause.** Only a file that was newer than the document counted as its new version, so this one got the intersection of the permissions.

**Fix.** An equal creation time counts too, unless it is the file's own birth time.

**Cost.** None measured.

**Test.** `test_save_that_keeps_a_backup_leaves_a_colleague_its_access[True]`.
