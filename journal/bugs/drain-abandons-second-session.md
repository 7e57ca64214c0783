# A forced drain kept the locks of only one session of each connection

**Found by** a developer (a model), by reading the code, and reproduced.

**Symptom.** Of two sessions on one SMB connection, the second lost its locks, and its handles were not synced.

**Cause.** Closing the first session reset the connection, which abandoned the others.

**Fix.** The handles of all sessions are retained, and all are detached, before any connection is reset.

**Test.** `test_each_session_of_a_connection_keeps_its_locks` in tests/integration/smb/test_retained_locks.py.
