# A move can pause its sessions for seconds

**Found by** the tests of moves.

**Symptom.** A move pauses its clients for up to 4 s if a segment is lost just before it, or a third node hangs during it. `godwit
lock` then ends its command.

**Cause.** Linux cannot restore a socket's round-trip estimate, so its first retransmission is late. An adoption waits for a
master that hangs after the move's probe, until its lease has ended.

**Fix.** The destination transmits unacknowledged output again during the import, if it fits three quarters of the initial congestion window:
about 10 KiB. That covers the responses of all but reads and listings. Tests: `ImportRepeatsALostSegment`,
`OutputWhoseAcknowledgementIsLostArrivesOnce`.

**Open.** More cannot be repeated: Linux ignores a segment that acknowledges more than it has sent, so the socket would hang with a full
window. No socket option sets the estimate. [The wait for the master](replaced-master-grants-adopted-lock.md) protects P1.

**Expected failures.** `ImportedSocketKeepsItsRoundTripEstimate`, `HangAfterTheProbePausesNoSession`.
