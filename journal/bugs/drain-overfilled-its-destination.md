# A drain brought a node more clients than it allows

**Found by** an independent test of the limits, and one of planned moves and reconnections.

**Symptom.** The destination ran out of descriptors and was evicted, so all clients of both nodes lost their locks.
Native sessions moved, but could not connect.

**Cause.** No import checked a limit.

**Fix.** The probe's answer has the free connections, sessions, handles, locks and memory, and the commit checks them
again. A refused address tries two further nodes. Moves leave a sixteenth of the connections free.

**Test.** `AddressGoesToANodeWithFreeConnections` and `SessionsBeyondTheFreeConnectionsStay` in
tests/simulation/cluster/maintenance_test.cc, and `test_full_destination_refuses_the_connections`.
