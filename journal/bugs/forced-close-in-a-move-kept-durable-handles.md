# A forced close or a disabled user's revocation in a move kept durable handles

**Found by** an independent test of planned moves and reconnections, and one of recorded histories.

**Symptom.** The connection was reset, but a persistent handle kept its lock and could reconnect. `session close`
reported that the session was not found.

**Cause.** The source reset the connection at once, so the destination saw only a lost connection. It did not check an
imported session's user, and moves of connections did not count as departures.

**Fix.** A forced close waits for the move and is repeated by [OwnerPoll](../ends-across-moves.md). An import revokes a
session whose user is inactive.
So does the adoption of a disconnected handle.

**Test.** `ForcedCloseEndsTheDurableHandle` and `DisabledUserLoses…` in
tests/simulation/cluster/moved_end_test.cc.
