# A retained handle left its lease

**Found by** an independent tester (a model) of the [retention of locks](restart-releases-smb-locks.md).

**Symptom.** After a forced drain, another handle with the same lease key could not reconnect beside the retained handle's lock. The retained
one's writes broke the caching that its own client got with that key.

**Cause.** Only the locked handle was retained, and it belonged to no lease afterwards.

**Fix.** All handles of the lease are retained, once their backups are withdrawn. Each joins the lease of its key when it reconnects.

**Failed attempt.** A check of the reconnection's path refused Linux's client after another client's rename, of which it cannot know.

**Cost.** Those other handles must reconnect within 14 s too.

**Test.** `test_handles_of_one_lease_reconnect_into_one_lease` in tests/integration/smb/test_retained_locks.py.
