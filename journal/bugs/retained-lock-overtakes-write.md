# A drained session's write landed after its lock was released

**Found by** an independent tester (a model) of recorded histories.

**Symptom.** A session locked a database, and the storage blocked its write to the journal. After a forced drain, another client got the lock and saved the journal.
The old write then replaced that.

**Cause.** The [retention](restart-releases-smb-locks.md) took the locked handle out of its session, so it did not await that session's changes.

**Fix.** Until those changes have ended, the retention session neither moves nor ends, and its handles do not reconnect.

**Cost.** A blocked change or open delays the reconnection of its session's locked handles, as it does with write caching.

**Test.** `test_lock_outlasts_a_write_to_another_file` in tests/integration/smb/test_retained_locks.py.
