# A replayed creation collides with itself after a crash

**Found by** an independent test (a model) of recorded histories.

**Symptom.** A node crashes just after creating a persistent handle's file: the client's replay gets `OBJECT_NAME_COLLISION`.

**Cause.** The file is created before its handle has a backup, so no survivor knows the create GUID.

**Fix.** The exclusive creation of a persistent handle's file or directory stores the GUID in the attribute `user.godwit.create_id`, while the file still has its creation marker. A replay that finds its GUID
opens the entry, with the usual access check, and reports it as created. An empty file with the marker and no GUID was never confirmed to anybody, so a replay by its user stores its own
under the attribute lock; of two replays only one gets it. Announcing the GUID to a backup first was rejected: it would not show whether that create or a later one has made the file.

**Regressions**, found by an independent tester (a model). The first version confirmed a file without the attributes, and a directory without the permissions, that the create had requested. It also reported as created
a file that another client had written since. An incomplete file is now overwritten, which stores what is missing. A file that has data after the grant collides, and so does a directory whose create has a descriptor or
attributes. A replay after the handle's use still opens its own file again while that is empty; no client sends one.

**Cost.** One storage call per such creation, and an attribute of 32 bytes that stays on the file.

**Tests.** `test_persistent_creation_is_replayed_after_a_crash`, with a crash before and after the GUID is stored; `test_replayed_creation_stores_its_attributes`,
`test_replayed_creation_collides_with_another_clients_data` and `test_replay_confirms_no_directory_without_its_attributes`.

**Open.** A handle that is only durable stores no GUID, because every save would pay that call. A directory has no safe marker, so a crash directly after its `mkdir` remains too.

**Expected failure.** `test_durable_creation_is_replayed_after_a_crash`.
