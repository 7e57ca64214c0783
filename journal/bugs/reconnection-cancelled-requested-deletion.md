# A reconnection cancelled a deletion that its client had requested

**Found by** an independent test of [the fix for drained delete-on-close
handles](connection-lost-in-a-move-deleted-next-save.md), which caused it. It was never released.

**Symptom.** A client set the disposition on a delete-on-close handle, and reconnected it after a stop. The file could be
opened and saved again, and the handle's close deleted that save.

**Cause.** The reconnection undid the disconnection's delete-pending state, and could not tell it from the client's.

**Fix.** The disconnection records its own in `Durability.has_provisional_deletion`.

**Test.** `test_reconnection_keeps_the_deletion_that_its_client_has_requested` in
tests/integration/smb/test_forced_drain.py.
