# A session's commit landed after its lock was given away

**Found by** an independent tester (a model), as a lead, and then reproduced with a blocked sync of the log.

**Cause.** An ending session waited for its changes of files, but not for its transactions. The next holder of its lock could read the old value.

**Fix.** A commit counts as a change of its session.

**Cost.** Such a session keeps its locks for as long as a silent node delays its commit.

**Test.** `test_session_releases_its_locks_after_its_commit` in `tests/integration/test_durable_deletions.py`.
