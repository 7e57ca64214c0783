# A stop fails a request that has had an effect

**Found by** a review (a model) of the manual and the journal.

**Symptom.** A stop or forced drain beside a failing fence gives an I/O error to a request that has had an effect; a drain leaves
its session.

**Cause.** Such a request can neither be withdrawn nor continue on another node; see [commit points](../commit-points.md).

**Open.** Not attempted.

**Expected failure.** `test_waiting_change_survives_a_move_beside_a_silent_node`.
