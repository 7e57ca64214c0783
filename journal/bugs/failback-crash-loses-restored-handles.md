# A crash during a failback lost the handles that an earlier crash had restored

**Found by** [a recorded history](../independent-check-of-speed-work.md), which lost 75 handles, and then by a sweep in the simulator.

**Symptom.** A node crashes, its clients reconnect through another, and it rejoins. If it crashes again within their timeout, between the yield of
their connections and the storage of its own backups, the handles are lost. That window lasts about three round trips.

**Cause.** In that window the source's backups count for the destination. A master skipped such a backup if it had an orphan with that ID, which was meant
to be one from the destination's own backup. But since [restorations send no removal](../reconnection-storm.md#processor-time), the orphan of the first crash
stays until it expires. Before that change only the holders of copies kept one.

**Fix.** The master skips only the handles that the same view has made orphans. The guard of a move that arrives in a report also erases an older
orphan, which it would otherwise validate.

**Cost.** None.

**Test.** `FailbackTest` kills the destination, the source or another node at each step of the join and of the move. Without the fix,
13 of 60 kills of the destination lost 4 to 48 of 48 handles. `GODWIT_SWEEP_FACTOR=15` ran 1,440 trials with it.
