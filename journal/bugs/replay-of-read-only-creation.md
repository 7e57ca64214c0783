# A replayed open that had created a read-only file got `ACCESS_DENIED`

**Found by** an independent tester (a model) of the fixes for ended sessions.

**Cause.** A late open's handle was kept for its replay only with the disposition `CREATE`.

**Fix.** It is kept whenever the open has created the file.

**Cost.** None measured.

**Test.** `test_replay_finds_the_file_that_its_open_if_has_created`.
