# Renumbering files gave one to another user

**Found by** an independent tester (a model) of the fixes of permissions: after `2` became `3` and `1` became `2`, the last had the first
one's owner and entries.

**Cause.** The first [fix of saves with a backup](save-with-backup-publishes-file.md) took every reuse of a name for a save.

**Fix.** Only the user's own file changes, and only to what both files allow.

**Test.** `test_renumbering_gives_no_file_to_another_user`.
