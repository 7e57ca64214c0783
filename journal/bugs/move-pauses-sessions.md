# A move can pause its sessions for seconds

**Found by** the tests of moves.

**Symptom.** A move pauses its clients for up to 4 s if a segment is lost just before it, or a third node hangs during it. `godwit
lock` then ends its command.

**Cause.** Linux cannot restore a socket's round-trip estimate, so its first retransmission is late. An adoption waits for a
master that hangs after the move's probe, until its lease has ended.

**Open.** No socket option sets the estimate. [The wait for the master](replaced-master-grants-adopted-lock.md) protects P1.

**Expected failures.** `ImportedSocketKeepsItsRoundTripEstimate`, `HangAfterTheProbePausesNoSession`.
