# A replayed creation collides with itself after a crash

**Found by** an independent test (a model) of recorded histories.

**Symptom.** A node crashes just after creating a persistent handle's file: the client's replay gets `OBJECT_NAME_COLLISION`.

**Cause.** The file is created before its handle has a backup, so no survivor knows the create GUID.

**Open.** The same after a connection's reset is fixed. Accepting an empty file with the creation marker would cover only a crash
before the marker is cleared, and could give one exclusive creation to two clients of one user. The GUID has to reach the backup's node before the file
is created, at one more round trip. That was not built.

**Expected failure.** `test_persistent_creation_is_replayed_after_a_crash`.
