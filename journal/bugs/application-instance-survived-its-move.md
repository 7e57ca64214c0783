# A replaced application instance kept its handle through a move

**Found by** an independent test of planned moves and reconnections, and one of recorded histories.

**Symptom.** The new instance's open succeeded, but the old handle went on writing on the destination.

**Cause.** The source marked a handle that it had already copied, and the destination was asked before its import.

**Fix.** The request goes through [OwnerPoll](../ends-across-moves.md), and awaits the end of the handle's move.
Restorations of orphans count as departures too.

**Test.** `NewApplicationInstanceClosesTheHandle` in tests/simulation/cluster/moved_end_test.cc.
