# The loss of a frozen channel ended its session

**Found by** the fault tests of multichannel sessions, whose checker excused it.

**Symptom.** A channel that was lost during the milliseconds of a move ended its session, with all handles that were not durable.

**Cause.** The move can have copied a request that only that channel could continue, so every frozen channel counted as essential.

**Fix.** The destination cancels or undoes each lock request whose frame has not arrived, and the source cancels it if the move is
aborted.

**Second fix.** The session still ended, as in 3 of 325 cases under load, if the channel had a partly executed compound, or if its socket
was closed during the export. Such a channel now moves without its socket. The node that keeps the session continues its frames, and then
handles the loss as outside a move. A destination of release 0.4.0 ends the session as before.

**Test.** `test_session_outlives_a_frozen_channel` in tests/integration/smb/test_connection_move_faults.py.
