# A crash in a user's first connection left a home directory that admitted nobody

**Found by** an independent test of names.

**Cause.** The repair expected a directory of root. One that was created as the user passed the check of its owner, and kept mode 0600.

**Fix.** An empty directory that nobody may enter is repaired too.

**Test.** `test_connection_completes_an_interrupted_home_directory`.
