# After a crash in a creation, the creator could not write the file

**Found by** an independent test of permissions.

**Cause.** Where the POSIX permissions refuse the user, the daemon creates the file as root. Only the owner's UID could complete an interrupted file.

**Fix.** As for a directory, whoever may add the entry completes such a file of root by repeating the creation. It is empty, so that gives nobody more than an absent name would.

**Test.** `test_user_repeats_a_creation_that_the_daemon_has_made_as_root`.
