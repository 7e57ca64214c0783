# A planned stop lost an editor's durable handle

**Found by** a review (by a model) of the manual, which stated it, and reproduced.

**Symptom.** On network storage, a handle that shared nothing and had changed its file could not reconnect after SIGTERM, so its client lost its cached writes.

**Cause.** Such a handle has no backup, because its writes can die with its host. A stop synced them, but stored no backup afterwards.

**Fix.** The sync makes the handle eligible for a backup again. After a crash it is still not restored, because that would hide lost writes.

**Test.** `test_changed_handle_that_shares_nothing_survives_a_stop` in tests/integration/smb/test_durable_state.py.
