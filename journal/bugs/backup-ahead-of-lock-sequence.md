# A backup had an unlock without its sequence number

**Found by** a developer (a model), in a sweep of the simulator: a restored handle's replayed unlock failed with `RANGE_NOT_LOCKED`.

**Cause.** A backup could be stored between a request's effect on the locks and the recording of its number. A debugger
showed that in seed 1141 a relocation of backups did so.

**Fix.** No backup is stored during that time. The request stores one when it ends.

**Test.** `DurableHandleTest.RestoredHandleCanReplayAnUnlockThatOverlappedABackup`.
