# The loss of a frozen channel ended its session

**Found by** the fault tests of multichannel sessions, whose checker excused it.

**Symptom.** A channel that was lost during the milliseconds of a move ended its session, with all handles that were not durable.

**Cause.** The move can have copied a request that only that channel could continue, so every frozen channel counted as essential.

**Fix.** The destination cancels or undoes each lock request whose frame has not arrived, and the source cancels it if the move is
aborted. The session still ends if the channel has a partly executed compound, whose handles nobody could report, or if its socket is
closed at the instant of the export.

**Test.** `test_session_outlives_a_frozen_channel` in tests/integration/smb/test_connection_move_faults.py.
