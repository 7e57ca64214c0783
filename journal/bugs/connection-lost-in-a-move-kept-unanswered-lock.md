# A connection that was lost in a move left a lock that nobody knew

**Found by** an independent test of planned moves and reconnections.

**Symptom.** The reconnected handle held a lock whose grant was never sent, and the replay waited for it.

**Cause.** Only the repeated request undid such a grant, and its frame was lost with the connection.

**Fix.** A moved waiter carries its range, and the session's end releases each grant without a request.

**Test.** `LostConnectionKeepsNoLockThatWasNotAnswered` in tests/simulation/cluster/moved_end_test.cc.
