# Clients saw entries that a `chmod` had limited

**Found by** an independent tester (a model) of desktop use, by reading. A program that copied them to its new version, as `ReplaceFile` does, made the file public again.

**Cause.** A query returned the stored descriptor, although the POSIX permissions limited it.

**Fix.** It returns the limited one, on which changes were already based.

**Cost.** The stored entries show again only when the POSIX permissions allow them.

**Test.** `test_copy_of_the_visible_entries_does_not_undo_a_chmod`.

**Regression.** The limited entries omitted a group that has its rights through `Authenticated Users`, so a copy of them locked it out
(`test_visible_entries_keep_a_group_that_authenticated_users_include`). Counting that principal for every Unix ID was tried and undone: a tester (a model)
showed that guests can have such an ID, and then read a saved document. It also made saves with a backup drop that principal (`test_save_with_a_backup_keeps_authenticated_users`).
With that rule restored, both cases of this test fail: the user outside the team loses access.

**Second fix.** That principal now counts only for SIDs that no guest's token can have: those of accounts, and UIDs other than the guest's. A GID is replaced by its group's SID. It adds
entries to an intersection, and has no part in deciding whether a file needs one (`test_save_of_a_document_for_authenticated_users_admits_no_guests_gid`).
