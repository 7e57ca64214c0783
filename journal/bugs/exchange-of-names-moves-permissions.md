# An exchange of two names gave a private file to another user

**Found by** an independent tester (a model) of the SMB front end. It was a regression of [the fix for saves with a backup](save-with-backup-locks-out-owner.md).

**Cause.** A rename counted as a save if the file's change time was recent, and the exchange's own first rename had set that time.

**Fix.** The creation time or the last-write time must be recent.

**Cost.** A save that sets both times of its new version back gets only the intersection of the permissions.

**Test.** `test_exchange_of_names_gives_no_old_file_to_another_user`.
