# A rename whose unlink kept failing blocked its directory's listing

**Found by** an independent tester (a model) of the fixes of names, with an injected `EBUSY`. Both names and the listing gave an I/O error.

**Cause.** A rename by link and unlink was undone only after a denial, because others may have seen its new name. Otherwise its intent blocked
both names until the unlink succeeded.

**Fix.** After a second of failures the recovery removes the new name instead, if the storage confirms the old one and a second link. A failing change of case is abandoned in the
same way. An open that has waited for the new name starts again: it would otherwise follow the file to its old name, and could truncate it.

**Failed attempts.** At first that open was kept only from the old name. An independent tester (a model) of the fix renamed the file again, and the open followed it there and
overwrote it. Such an open now follows no rename. The undo at first followed 12 failures of one node, which took 13 s on slow storage, because all nodes take turns. A second tester saved the new name through a bind mount, and lost both
versions, because opens recognized that name by its path. They now compare its hash, and the recovery blocks the file too. A rename of the directory through another mount does not wait, and leaves both names.

**Rejected.** Undoing in the request after a definite error covers neither `EIO` nor a crash between the calls.

**Cost.** A stat can have seen the new name of a rename that is undone. If neither name can be removed, both still give an error.

**Tests.** `test_save_through_another_mount_follows_the_undo_of_a_rename`, `test_slow_storage_does_not_postpone_the_undo_of_a_rename`, `test_unlink_that_keeps_failing_leaves_the_directory_listable`, `SaveUnderTheNewNameOfAnUndoneRenameKeepsTheSource` and
`OpenOfAnUndoneNameDoesNotFollowALaterRename`.
