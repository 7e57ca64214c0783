# A ban or removal released the locks of disconnected handles

**Found by** an independent test of recorded histories, and one of planned moves and reconnections.

**Symptom.** Another client got a resilient handle's lock after 1 s instead of 120 s.

**Cause.** Only a forced drain handed such handles over, and a node with them counted as drained.

**Fix.** Every drain hands them over, and is complete only without them.

**Test.** `DrainHandsDisconnectedHandlesOver` in tests/simulation/cluster/maintenance_test.cc.
