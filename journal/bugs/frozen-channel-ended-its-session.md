# The loss of a frozen channel ended its session

**Found by** the fault tests of multichannel sessions, whose checker excused it.

**Symptom.** A channel that was lost during the milliseconds of a move ended its session, with all handles that were not durable.

**Cause.** The move can have copied a request that only that channel could continue, so every frozen channel counted as essential.

**Fix.** Only a channel with a waiting lock or a partly executed compound does. For those, the destination would have to cancel or
undo a request whose frame never arrives; that remains open.

**Test.** `test_session_outlives_a_frozen_channel` in tests/integration/smb/test_connection_move_faults.py.
