# A disconnected handle survived the disabling of its user

**Found by** an independent tester (a model), as a lead.

**Symptom.** After `user disable` and `user enable`, a durable handle that had been disconnected before reconnected.

**Cause.** A change of identities ended only sessions, and such a handle has none.

**Fix.** Each node also discards that user's durable handles and backups.

**Test.** `test_disabling_a_user_ends_its_disconnected_handles` in tests/integration/smb/test_retained_locks.py.
