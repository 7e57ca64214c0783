# A reconnection forgot the last-write time that its handle had set

**Found by** an independent tester (a model) of the SMB front end.

**Symptom.** After a reconnection through another node, the handle's next write replaced that time with the current one.

**Cause.** The state of a durable handle did not have it.

**Fix.** It has, and setting the time updates the backup before it is answered, which costs a round trip.

**Test.** `test_last_write_time_stays_fixed` in tests/integration/smb/test_durable_state.py.
