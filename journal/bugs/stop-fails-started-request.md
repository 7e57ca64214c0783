# A stop fails a request that has had an effect

**Found by** a review (a model) of the manual and the journal.

**Symptom.** A stop or forced drain beside a failing fence gives an I/O error to a request that has had an effect; a drain leaves
its session.

**Cause.** Such a request can neither be withdrawn nor continue on another node; see [commit points](../commit-points.md).

**Fix.** An update of several fields is withdrawn between two steps, and its count of completed steps moves with its session, from
cluster version 5 on. Beside an absent node, the disconnection of a tree first closes its deleting handles one by one, which can be withdrawn.

**Tests.** `test_stop_moves_a_request_that_has_had_an_effect`, `test_moved_update_repeats_no_completed_step`,
`test_waiting_change_survives_a_move_beside_a_silent_node`.

**Open.** A creation, and a deleted file's last close that began before the silent node was suspected, wait after their commit. They need a
handle that can move while it is being opened or closed, which was not attempted. The error states truthfully that the outcome is unknown.

**Expected failure.** `test_started_close_survives_a_stop`.
