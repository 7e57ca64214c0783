# Clients saw entries that a `chmod` had limited

**Found by** an independent tester (a model) of desktop use, by reading. A program that copied them to its new version, as `ReplaceFile` does, made the file public again.

**Cause.** A query returned the stored descriptor, although the POSIX permissions limited it.

**Fix.** It returns the limited one, on which changes were already based.

**Cost.** The stored entries show again only when the POSIX permissions allow them.

**Test.** `test_copy_of_the_visible_entries_does_not_undo_a_chmod`.

**Regression.** A tester (a model) found that the limited entries omitted a group that had its rights through `Authenticated Users`. The intersection now counts that
principal for every account but a guest's (`test_visible_entries_keep_a_group_that_authenticated_users_include`).
