# A replayed creation collides with itself after a crash

**Found by** an independent test (a model) of recorded histories.

**Symptom.** A node crashes just after creating a persistent handle's file: the client's replay gets `OBJECT_NAME_COLLISION`.

**Cause.** The file is created before its handle has a backup, so no survivor knows the create GUID.

**Fix.** The exclusive creation of a persistent handle's file or directory stores the GUID in the attribute `user.godwit.create_id`, while the file still has its creation marker. A replay that finds its GUID
opens the entry, with the usual access check, and reports it as created. An empty file with the marker and no GUID was never confirmed to anybody, so a replay by its user stores its own
under the attribute lock; of two replays only one gets it. Announcing the GUID to a backup first was rejected: it would not show whether that create or a later one has made the file.

**Cost.** One storage call per such creation, and an attribute of 32 bytes that stays on the file.

**Test.** `test_persistent_creation_is_replayed_after_a_crash`, with a crash before and after the GUID is stored.

**Open.** A handle that is only durable stores no GUID, because every save would pay that call. A directory has no safe marker, so a crash directly after its `mkdir` remains too.

**Expected failure.** `test_durable_creation_is_replayed_after_a_crash`.
