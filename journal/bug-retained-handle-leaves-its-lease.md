# A retained handle left its lease

**Found by** an independent tester (a model) of the [retention of locks](bug-restart-releases-smb-locks.md).

**Symptom.** After a forced drain, another handle with the same lease key could not reconnect beside the retained handle's lock. The retained
one reconnected under any path, and its writes broke the caching that its own client got with that key.

**Cause.** Only the locked handle was retained, and it belonged to no lease afterwards.

**Fix.** All handles of the lease are retained, once their backups are withdrawn. Each joins the lease of its key when it reconnects, after the usual check of its path.

**Cost.** Those other handles must reconnect within 14 s too.

**Test.** `test_handles_of_one_lease_reconnect_into_one_lease` in tests/integration/smb/test_retained_locks.py.
