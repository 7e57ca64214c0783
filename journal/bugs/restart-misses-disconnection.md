# A paused `node restart` misses a disconnection

**Found by** a review (a model) of [the exit code 11](stop-disconnects-unmovable-clients.md).

**Symptom.** `godwit node restart` exits with 0 although it has disconnected a client, if it gets no status in the 2 s that follow.

**Cause.** The count of disconnections is only in the heartbeats of the process that exits.

**Open.** No fix was tried. The members would have to keep the last count of a node's previous process.

**Expected failure.** `test_paused_restart_reports_a_disconnection`.
