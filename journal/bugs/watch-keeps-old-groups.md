# A watch kept the groups of its open

**Found by** an independent tester (a model) of permissions: a user who had been removed from a group was still told the names in a directory that he could no longer list.

**Cause.** Events were filtered with the token of the directory handle.

**Fix.** Each check uses the user's present token, and fails if the share no longer admits the user, or (which a tester of the fix added) if the new token
cannot list the watched directory. After a change of the token the watch overflows, since nothing orders the
pending events with that change.

**Test.** `test_watch_has_the_groups_that_its_user_has_now` in `tests/integration/permissions/test_private_files.py`.
