# An isolated master granted a lock that a stop had moved

**Found by** the simulator, with seed 52026428, as an overtaken waiter. On real nodes it was a double grant, with a working fence.

**Cause.** A master is cut off from its peers, but has the storage and its lease. The others take its buckets over, and a stopping node's handles are adopted at the new master. The old record still has them under the
source. When the old master reads the view that declares the source dead, it erases them, and grants its own waiter, or any request within its bound, without a witness.

**Fix.** An adoption waits while its file has a bound of an omitted node whose lease has not ended. A death must not need a witness instead: a sole member would then keep a dead node's locks until another's fence.

**Cost.** Sessions that move within about 3.5 s of a third node's silence pause until its return or the end of its lease, if it was the master of a file that it shares with them.

**Tests.** `test_isolated_master_grants_no_lock_that_a_stop_has_moved`, `AdoptionBesideReplacedMasterTest` and `unbounded.pml` with `REPLACED=1`.

## The wait ended `godwit lock`

**Found by** an independent tester (a model) of that fix: a drain or stop within 1 s of a third node's hang terminated the command of `godwit lock`, also for an unrelated file.

**Cause.** All sessions of the round stayed quiesced during the adoption's wait, which outlasts a client's lease.

**Fix.** The source has the bounds too, so it postpones its moves while one of its claims would wait, and keeps serving. Its probe also awaits every master for 0.5 s, in which a silent one is suspected.

**Cost.** One message to every master per round. A master that hangs between that probe and the adoption, normally a few milliseconds, still causes the pause.

**Test.** `HandoverBesideSilentMasterTest`, whose `HangAfterTheProbePausesNoSession` is an expected failure.
