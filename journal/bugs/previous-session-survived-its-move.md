# A previous session survived its move, and overwrote a save

**Found by** an independent test of recorded histories, and one of planned moves and reconnections.

**Symptom.** A logon named its previous session while that was being copied. The old session continued on the
destination with its locks, its held write replaced the new session's save, and its durable handles could not reconnect.

**Cause.** Each node was asked once. The destination had no copy yet, and the source took the move for the session's
end.

**Fix.** The request goes through [OwnerPoll](../ends-across-moves.md). The source answers at its yield, and an
abandoned session executes no held request.

**Cost.** A logon waits for a move of its previous session. The first one after a move polls twice.

**Test.** `LogonEndsItsPreviousSession` in tests/simulation/cluster/moved_end_test.cc, and tests/model/moved_end.pml.
