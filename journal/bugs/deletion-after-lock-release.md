# A session's deletion landed after its lock was given away

**Found by** an independent tester (a model) who checked recorded histories. A client's connection ended during the close of its delete-on-close journal. The next holder of
its database lock wrote a new journal, which that close then deleted.

**Cause.** An ending session waited for its changes before it released its locks, but did not count a close as one.

**Fix.** A close that deletes counts as a change, and a session with locks closes its deleting handles before the others.

**Test.** `test_session_releases_its_locks_after_its_deletions` in `tests/integration/test_durable_deletions.py`.
